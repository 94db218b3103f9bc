# A check of the shards waited for a collector, or for free space

**Found by** an independent, model-run test.

**Symptom.** With storage-only nodes and the one collector down, an epoch was still `closing` after 90 s. And after a power cut, nodes just below `disk_reserve_mib` answered 503 to every read for 668 s, although reads had worked before it.

**Cause.** A check submits each stream's last objects again. Only a collector could encode their reports, and the shards refused them on low disks unless the epoch was closing.

**Fix.** A node without a collector encodes them with every layer sealed, so that the shards open them. Only a rebuild's input is subject to the check of free space.

**Tests.** `check_and_close_need_no_collector` and `check_after_a_joint_restart_ends_although_the_disks_are_below_their_reserve`. On real processes the epoch closed 2 s after its grace period, and reads worked 4 s after the restart.

**Cost.** Those few objects are encoded on the consensus thread, and can use a part of the reserve. A rebuild still needs a collector.
