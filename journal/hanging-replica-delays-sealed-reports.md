# A hanging randomness replica delays sealed reports

**Found by** an independent, model-run test of the clients.

**Symptom.** While replicas hung, sessions of 10 s did not send reports that were already sealed, and those were dropped at the close.

**Cause.** The preparation of measurements precedes sending, and has the transport's timeout of 30 s. Without relays it has no hedge.

**Attempt.** Commit `d469084` sent sealed reports beside a slow replica request, which delivered them. It was reverted, because an independent, model-run test found three regressions:

- A slow concurrent report blocked the next step of the preparation, so a new single value expired.
- In TypeScript, two requests to a hanging collector each selected the next URL, which led back to that collector.
- On a slow link, a concurrent upload took the relay for frozen, and was repeated at a second relay.

**Second attempt.** Commit `aaacf85` aborted a replica request after 5 s if a sealed report was due, sent the report, and repeated the request. It was reverted too, after another such test:

- Each Oblivious HTTP report left within 0.15 s of a request from the client's own address (24 of 24 in Rust, 6 of 6 in TypeScript). In Rust, consecutive reports also arrived 5 s apart, which linked them.
- With one replica that took 6 s and one that hung, the repeated request went to the hanging one. New measurements missed a session of 20 s in 4 of 4 cases, which had taken 12 s.
- With mixing relays, replicas that took 6 s and a frozen relay, the upload replaced an evaluation that would have succeeded, so the session obtained no randomness.

Sending sealed reports before the preparation was rejected. A hanging collector or relay would then block the preparation although the replicas are healthy, and every session with a refused upload would have two.

**Tests.** `known_issue_hanging_replica_delays_a_sealed_report` in `hanging_replicas.rs` and `delivery.test.ts` is expected to fail, and so is `known_issue_hanging_replicas_delay_an_upload_to_a_relay`, with mixing relays.
`sealed_report_does_not_abort_a_slow_replica_request` and `hanging-replicas.test.ts` fail with the second attempt.
