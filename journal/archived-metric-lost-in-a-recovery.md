# Restored result files emptied a metric's archive file

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A recovery lost a metric's registration. The operator registered it again and restored the result files of a closed epoch. The metric's archived file, the only readable copy of its rows, was replaced by an empty one.

**Cause.** The archive compared only the epoch's totals before it rewrote an epoch. Those of restored files include the metrics whose rows [are not served](lost-close.md).

**Fix.** It also compares each metric. It keeps the epoch's files if one has more reports than the cluster, or belongs to a metric that the cluster lacks. A differentially private metric has no totals in the manifest,
so its file is kept if the cluster has none of its reports and the file is larger than an empty export.

**Test.** `archive_keeps_a_metric_that_the_cluster_has_lost_despite_equal_totals`.

**Cost.** The check of an incomplete epoch reads each metric's counters.
