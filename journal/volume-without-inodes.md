# A volume without free inodes blocked a deletion

**Found by** an independent, model-run test of the cluster.

**Symptom.** Another program took the last inodes of one node's volume. The node kept a closed epoch's sealed data, and no cause named its disk. With all nodes affected, the only cause was `no_quorum`.

**Cause.** While the tombstone is unsaved, a deletion first creates a marker file. And the measurement of free space read only the blocks.

**Fix.** If the marker cannot be created, the deletion renames the sync marker of the epoch's log to it. A volume without a free inode has no free space, so the rules and causes of a full disk apply, in relays too.
Some file systems report no free inodes although they have no limit, so the creation of an unnamed file must fail as well.

If a majority had no inodes, the epoch still stayed `closing`, because each result file needs one. A node now keeps 256 empty files per base size of its reserve file, and releases them with it.
Below 768 free inodes, each counts as that part of the base size, so the released ones admit no new reports. A failed save that lacks inodes releases 4 files, and none of the reserve's bytes.
Counting every free inode that way was rejected, because it would shrink volumes that are formatted for large files.

**Tests.** `test_one_volume_without_inodes` and `test_epoch_closes_without_inodes` in `checker/scenarios/test_disks.py`.

**Cost.** A node with fewer than 768 free inodes counts as low, and pauses its replicas. Each storage node has 256 more files, or 512 with relays.

**Limits.** A program that keeps creating files can take the released inodes, as it can take released blocks. A user quota, which `statvfs` does not show, raises no disk cause.
