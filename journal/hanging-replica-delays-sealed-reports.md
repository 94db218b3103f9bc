# A hanging randomness replica delays sealed reports

**Found by** an independent, model-run test of the clients.

**Symptom.** While replicas hung, sessions of 10 s did not send reports that were already sealed, and those were dropped at the close. The Rust client with mixing relays was not affected.

**Cause.** The preparation of measurements precedes sending, and has the transport's timeout of 30 s. Without relays it has no hedge.

**Not fixed,** and not attempted. A fix must send beside the preparation, or before it without adding an upload to a session.

**Test.** `known_issue_hanging_replica_delays_a_sealed_report` in `delivery.test.ts` is expected to fail.
