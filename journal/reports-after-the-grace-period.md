# A report was accepted after the grace period

**Found by** an independent, model-run test under crashes, in which a report that was first sent 1.3 s late got 204.

**Cause.** A collector refused direct reports only once it had read the committed end of the grace period. That commit waits for the election of a metadata leader, while the shards keep committing.

**Fix.** A collector also refuses them once both its confirmed clock and the majority's wall clock have passed that time. The answer is 503, because only committed metadata may make a sender discard a report.

**Tests.** `epoch_past_its_grace_period_takes_only_envelopes_until_its_close_is_committed` in `crates/collector/tests/collector/mixing.rs`, and the simulation's `collector_refuses_direct_reports_after_the_grace_period_without_the_committed_close`.

**Cost.** A late sender may get one 503 before its 410. The refusal starts within one tick, 50 ms.
