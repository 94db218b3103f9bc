# A replica that paused at its largest never resumed

**Found by** the fault simulation, after an unrelated change had shifted its timing.

**Symptom.** Three equal disks filled during the reveal of a large group. Two nodes finished first and had 32 MB free again. The third paused with 130 kB free, a log of 15 MB and an obsolete checkpoint of 12 MB, and stayed paused.

**Cause.** A node below its reserve pauses once the others have space. Only a checkpoint would have shrunk its replicas, and that needs space first.

**Fix.** A leader tells a low follower how large each shard is, provided that it replicates to a majority with free space. If the difference would end the pause, the follower replaces its replicas of that epoch by empty ones, and downloads snapshots.
Letting a paused replica continue was rejected: with 130 kB it can write neither its log nor a checkpoint. The same rule covers a follower whose missed log has filled its disk.

**Test.** `paused_replica_whose_log_fills_the_disk_is_replaced_by_a_snapshot`.

**Cost.** The node has no vote in that epoch until it has caught up. Before, it could still vote in an emergency.
