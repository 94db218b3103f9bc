# A slow link from a relay to the replicas stopped its clients

**Found by** an independent, model-run test of the clients.

**Symptom.** With a round trip of 600 ms from the relays to the randomness replicas, no client delivered anything in a flush of 45 s, although its own path to the replicas was intact.

**Cause.** The relay answers 503 when its evaluation times out. The clients took that for an overload of the replicas, and retried at that relay without a limit.

**Fix.** After a second consecutive 503, a client asks a replica.

**Tests.** `relay_that_keeps_answering_503_is_bypassed`, and its counterpart in `slow-links.test.ts`.

**Cost.** In a lasting overload, the replicas also get direct requests, under the clients' usual backoff.
