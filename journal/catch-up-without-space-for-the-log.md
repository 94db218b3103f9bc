# A lagging node stalls without space for the log that it missed

**Found by** an independent, model-run review of [the fix for rebuilds](rebuild-space.md). This bug is open.

**Symptom.** A node with a smaller volume than its peers returned after 1.2 million reports, with 200 to 250 MiB free and a reserve of 128 MiB. Its free space fell to 27 to 42 MiB,
and it stopped catching up. `disk_low` and `redundancy_reduced` were reported. No data was lost.

**Cause.** The node catches up from the log, and pauses only 500 ms after its disk is low. A paused replica does not truncate its log, and writes no checkpoint below half of the reserve.

**Attempt.** A follower with a low disk dropped appends at once, and a paused replica wrote a checkpoint and truncated its log. That passed the test below, and one run with
real processes and 3 shards. With 6 shards the node still stalled, at 38 MiB. When only the replica with the oldest entries wrote a checkpoint, it stalled too, after the free space had fallen to 2 MiB.
Neither version was kept, because the added checkpoints use the reserve of every paused node.

**Workaround.** Grow the volume, or erase the node's data while the other replicas are healthy. After an erasure it caught up from snapshots in 8 s, on the same volume.

**Test.** `known_issue_lagging_replica_stalls_without_space_for_the_log_that_it_missed`.
