# Relays ignored the cluster after an old copy of a disk had voted

**Found by** an independent, model-run test of the fixes for restored disks.

**Symptom.** After `node accept-disk` on a backup that was three epochs old, no relay took uploads and no epoch closed for about three more epochs.

**Cause.** A relay ignores a directive whose metadata version is below the stored one, because collectors lag. The old copy continued with its old version. Only `recover` starts a new generation.

**Fix.** A relay reports the version that it has stored. A leader that can commit has the highest version of its history, so a higher one in the same generation proves that commits are lost. The leader then continues above it, and marks the open epochs. This needs no other evidence, so it also covers a rollback that no node has noticed. A higher generation is left alone: there the relay is right to ignore the cluster.

If the lost commits registered metrics, the relays' batches wait, and [`metrics_lost`](metric-lost-by-an-old-copy.md) asks the operator to register them again.

**Tests.** `version_continues_above_that_of_a_relay_only_within_its_generation` and `metric_that_only_a_relay_remembers_is_reported_without_a_recovery` in `crates/cluster/src/metadata/relays/tests.rs`.

**Cost.** A field in the relay's report, and a metadata change from cluster version 4. Relays of 0.3.0 do not report their version.
