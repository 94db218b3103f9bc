# A node on a full volume wrote no vote

**Found by** an independent, model-run test of the core. Release 0.3.0 did not have this bug.

**Symptom.** Another program filled one node's volume, or took its inodes, and a second node died. No shard elected a leader, so no read of the open epoch succeeded.
With all volumes full, a pause of 5 s or a restart had the same effect.

**Cause.** A write to a shard's log must leave 1/256 of the reserve to the metadata, or it is postponed. Only a failed write of the metadata or the node state released the reserve file, and none had failed.
A volume without inodes counted as having no space, although an append needs no inode.

**Fix.** A postponed write releases half of the reserve file's base size, once, if it then fits and the node's replicas are not paused. The limit ignores inodes.

**Test.** `shards_elect_leaders_with_the_votes_of_full_disks`. With real processes, all four original cases were readable at the first attempt, after 3 s.

**Cost.** Another program can take that part, by default 16 MiB, before the close needs it.

## The second election

**Found by** an independent, model-run test of that fix. If the other program took the released part too, the next vote was postponed with 1.8 MiB free.

**Fix.** What the reserve file holds above its remainder counts toward the margin, because a failed write of the metadata releases it. The logs then leave only 64 KiB.
Without that file, a write leaves at most 64 times its size, so a vote still fits.

**Test.** `test_node_votes_in_each_election_with_less_space_than_its_margin` in the checker.

**Not fixed.** A program that leaves no space at all gets the whole reserve file within about a minute, as in 0.3.0, because each failed save of the node state releases a part.
Smaller parts would only delay that within an epoch of a day. The logs, the node state and the result files would have to be written into preallocated blocks, which was not attempted.
It is a [stated limit](limits-of-disks-and-clocks.md).
