# A retired metric's confirmed reports were discarded in the next epoch

**Found by** an independent, model-run test of the relays.

**Symptom.** A relay that was cut off from the collectors during `metrics retire` listed the metric in the next epoch, and confirmed 50 reports. The epoch closed with none of them, unmarked.

**Cause.** The metric's last epoch was the last created one. Collectors sign the next epoch's configuration as soon as its key is reserved, up to a week before its creation.

**Fix.** From cluster version 4, the last epoch is the last one with a key, created or reserved.

**Test.** `retired_metric_is_accepted_in_the_epoch_whose_key_is_reserved` in `crates/cluster/src/metadata/relays/tests.rs`.

**Cost.** With relays, the cluster accepts a retired metric for one more epoch. A retirement from before the upgrade keeps its last epoch.
