# A lagging node stalled without space for the log that it missed

**Found by** an independent, model-run review of [the fix for rebuilds](rebuild-space.md).

**Symptom.** A node with a smaller volume than its peers returned after 1.2 million reports, with 200 to 250 MiB free and a reserve of 128 MiB. Its free space fell to 27 to 42 MiB,
and it stopped catching up. `disk_low` and `redundancy_reduced` were reported. No data was lost.

**Cause.** The node caught up from the log, and paused only 500 ms after its disk was low. A paused replica did not truncate its log, and wrote no checkpoint below half of the reserve.

**Failed attempts.** Checkpoints of paused replicas came too late: with 6 shards the node stalled at 2 to 38 MiB. So did it, at 36 MiB, when all replicas wrote early checkpoints
together, provided that the whole log fitted into the free space once more.

**Fix.** The node acts before its disk is low. Once a log exceeds the space above the reserve, the replica with its oldest entry writes a checkpoint, one at a time, and only if that leaves a quarter of the reserve.
Meanwhile a follower drops appends of committed entries, as it does on a low disk and when its unapplied entries exceed its part of the space. A paused replica truncates its log.

**Test.** `lagging_replica_catches_up_without_space_for_the_log_that_it_missed`. With real processes, 3 or 6 shards and 200 or 250 MiB free, the node caught up in 12 of 12 runs, 6 of them with the final code.

**Cost.** Just above the reserve, each replica writes a checkpoint per 32 MiB of the shared log. A dropped append waits for the next heartbeat.
A node with less than half of its reserve free still writes no checkpoint, and waits for space.

**The needed follower.** An independent, model-run test of this fix found that a low follower which the majority needs takes the missed log without these limits. It fills its volume, and the epoch closes only after that has grown.
Applying the limits to such a follower did not help: with real processes and 125 MiB free for 155 MiB of log, it still stalled at 3 MiB. The [resource budget](resource-budget.md) has the fix.
