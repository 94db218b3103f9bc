# Another metric took the place of a lost one, and its reports were discarded without a mark

**Found by** an independent, model-run test of restored disks.

**Symptom.** An epoch started while `metrics_lost` was listed, and the operator then registered an unrelated metric. The 240 confirmed reports of the lost one did not count, and the epoch was complete.

**Cause.** The cluster knows only [the number of lost metrics](metric-lost-by-an-old-copy.md), so any registration releases the relays' batches. Only the epochs up to the discovery were marked.

**Fix.** In a cluster with relays, a registration while metrics are missing marks the open epochs that have started. The rule applies from cluster version 4.
Another such test found that it also marked after `recover`, when the relays list no lost metric. It now needs an incident of a rollback or of lost envelopes, which the discovery of a lost metric records.

**Test.** `registration_while_a_metric_is_lost_marks_the_open_epoch` in `crates/cluster/src/metadata/relays/tests.rs`.

**Cost.** The cluster cannot tell the right metric from another. If the operator registers it only after a rollover, the new epoch is marked although it is complete.

**With the report log,** a metric is [logged before it commits](logged-facts.md), so none is lost. Without one the cost stays: the relays report the same count whichever metric was lost.
