# A new metric showed the rows of one that a recovery had lost

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After `recover` from a node that had missed a registration, the next registered metric had the lost metric's rows, final and unmarked. In an open epoch its own reports stayed sealed.

**Cause.** Shards and result files name a metric by its index. The recovery shortened the list, and repaired it only from shards that had lost their majority.

**Fix.** Each node stores [a copy of the metadata](epoch-unknown-to-the-survivor.md), and the recovery takes the latest metric list that continues the survivor's. In result files from a backup, the indexes beyond that list are not served.

**Test.** `epoch_and_metric_that_only_a_node_without_metadata_knows_are_kept`.

**Cost.** That of the stored copy.
