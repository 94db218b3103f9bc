# A volume without free inodes blocked a deletion

**Found by** an independent, model-run test of the cluster.

**Symptom.** Another program took the last inodes of one node's volume. The node kept a closed epoch's sealed data, and no cause named its disk. With all nodes affected, the only cause was `no_quorum`.

**Cause.** While the tombstone is unsaved, a deletion first creates a marker file. And the measurement of free space read only the blocks.

**Fix.** If the marker cannot be created, the deletion renames the sync marker of the epoch's log to it. A volume without a free inode has no free space, so the rules and causes of a full disk apply, in relays too.
Some file systems report no free inodes although they have no limit, so the creation of an unnamed file must fail as well.

**Tests.** `test_one_volume_without_inodes` in `checker/scenarios/test_disks.py`.

**Cost.** Such a node pauses its replicas at once, instead of at its next new file.

**Not fixed.** If a majority has no inodes, the epoch stays `closing`, with `disk_full`, because each result file needs an inode. In one run it closed within 5 s after inodes were freed.
The reserve would have to hold spare files, which was not attempted. `test_known_issue_epoch_does_not_close_without_inodes` shows it. A user quota, which `statvfs` does not show, raises no disk cause either.
