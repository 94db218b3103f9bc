# `status` advised giving up a slow disk that the majority needed

**Found by** an independent, model-run test of the cluster.

**Symptom.** With one node down and slow fsyncs on a second, `status` listed `no_quorum` and `shard_unavailable`. For a node that was up, their remedies offered only `recover`.
`disk_failing` advised starting that node without its data directory. Either step can lose acknowledged reports, although a majority of the disks is intact.

**Cause.** The remedies knew only nodes that are down and disks that are lost.

**Fix.** They say that a slow or full disk is not lost, and reserve `recover` for a majority that is lost for good. `disk_failing` says to keep the data directory while anything is unavailable.
The remedies still name `recover` while all nodes are up, because nodes that have started with empty disks need it.

**Tests.** `remedies_for_a_slow_disk_that_the_majority_needs_keep_its_data`.

**Cost.** None.
