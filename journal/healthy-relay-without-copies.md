# A relay without its copies answered 200

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** While one relay hung, the disks of all three were replaced in turn, each after `/healthz` of the previous one was 200. The epoch closed as incomplete with 120 of 180 confirmed reports.

**Cause.** The health check ignored a peer that does not answer, so that a relay that boots or joins beside a dead one is healthy. After a lost disk, that peer may have the only copies.

**Fix.** The cluster tells a relay whether its lost disk had envelopes that are not restored yet. If so, `/healthz` is 503 until every neighbor has answered or is removed. The field is optional, so the releases interoperate.

**Tests.** `empty_relay_is_not_synchronized_until_a_peer_that_was_down_has_restored_its_copies` in `crates/spool/tests/spool/copies.rs`, and `empty_disk_does_not_drain_for_a_peer_that_is_down` in the simulation.

**Cost.** Such a relay still confirms uploads, but a balancer that follows `/healthz` sends it none until the neighbor returns or is removed.
