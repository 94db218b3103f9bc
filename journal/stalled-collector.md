# One collector throttled every relay

**Found by** an independent, model-run test of [the fix for slow links](slow-relay-link.md).

**Symptom.** One of three collectors received only small packets. The cluster then counted 25 reports per second, and a value was missing 11 minutes after its 50th receipt.

**Cause.** That collector passed its health checks, so it got every third batch. Each timeout quartered the congestion window, which all collectors share.

**Fix.** A relay avoids a collector at which a request has failed after a second or more, while it has another healthy one. The backoff is 30 s, and doubles up to 8 minutes if the stall repeats.
A success does not end it, because small batches do succeed there. If the link itself is slow, all collectors are avoided alike, and the window works as before.

**Test.** `relay_avoids_a_healthy_collector_whose_requests_stall_unless_it_is_the_last` in `crates/relay/tests/failover.rs`.

**Cost.** After one slow failure, a relay spreads its requests over the other collectors for 30 s. Each trial of a collector that still stalls delays one step by the request timeout.
