# An incomplete epoch expired without being archived

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Two clusters had the same archive location by mistake. The second lost a result file, and then expired that epoch with none of its rows in the archive.

**Cause.** A manifest with more reports than an incomplete epoch counted as that epoch's complete copy. Nothing in it identifies the cluster, and two clusters can have the same schedule and metrics.

**Fix.** The node keeps those files, and writes its own results to `EPOCH/_remaining/` before they can expire. That needs no identifier, so it also works with the manifests of earlier releases.

**Test.** `incomplete_epoch_is_archived_beside_the_larger_one_of_another_cluster`.

**Cost.** After a real loss, the remaining rows are archived twice, so a recursive glob must exclude `_remaining`. [A later fix](archive-of-another-cluster.md) protects other results in `_remaining/` too.
