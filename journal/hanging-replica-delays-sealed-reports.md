# A hanging randomness replica delays sealed reports

**Found by** an independent, model-run test of the clients.

**Symptom.** While replicas hung, sessions of 10 s did not send reports that were already sealed, and those were dropped at the close.

**Cause.** The preparation of measurements precedes sending, and has the transport's timeout of 30 s. Without relays it has no hedge.

**Attempt.** Commit `d469084` sent sealed reports beside a slow replica request, which delivered them. It was reverted, because an independent, model-run test found three regressions:

- A slow concurrent report blocked the next step of the preparation, so a new single value expired.
- In TypeScript, two requests to a hanging collector each selected the next URL, which led back to that collector.
- On a slow link, a concurrent upload took the relay for frozen, and was repeated at a second relay.

**Fix.** If a sealed report is due, a request for the keys or an evaluation is aborted after 5 s. The client sends the report, and then repeats the request. Nothing is concurrent, and nothing changes while the replicas answer in time.
The next interruption needs an acknowledgement, so failing reports cannot starve a slow preparation. An interruption is no failure, so it expires nothing by the local clock and does not demote a forwarding relay.

Sending sealed reports before the preparation was rejected. A hanging collector or relay would then block the preparation although the replicas are healthy, and every session with a refused upload would have two.

**Tests.** `hanging_replicas.rs`, `hanging-replicas.test.ts`, and "a hanging replica does not delay a sealed report" in `delivery.test.ts`. They include the three regressions.

**Cost.** With a sealed report and replicas that take over 5 s, the preparation takes 5 s and one report longer, and a session can have a second upload. If the application exits meanwhile, its new measurements wait for the next session.

**Still open.** A single value without randomness prevents the interruption, because it would expire if the report were slow and the application exited. Without concurrency one of the two must wait:
`known_issue_hanging_replica_delays_a_sealed_report_beside_a_single_value`.
