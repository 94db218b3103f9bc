# A hanging randomness replica delays sealed reports

**Found by** an independent, model-run test of the clients.

**Symptom.** While replicas hung, sessions of 10 s did not send reports that were already sealed, and those were dropped at the close.

**Cause.** The preparation of measurements precedes sending, and has the transport's timeout of 30 s. Without relays it has no hedge.

**Attempt.** Commit `d469084` sent sealed reports beside a slow replica request, which delivered them. It was reverted, because an independent, model-run test found three regressions:

- A slow concurrent report blocked the next step of the preparation, so a new single value expired.
- In TypeScript, two requests to a hanging collector each selected the next URL, which led back to that collector.
- On a slow link, a concurrent upload took the relay for frozen, and was repeated at a second relay.

**Test.** `known_issue_hanging_replica_delays_a_sealed_report` in `delivery.test.ts` is expected to fail.
