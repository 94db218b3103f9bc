# A rebuild needed space for two copies

**Found by** an independent, model-run test of the cluster.

**Symptom.** After one flipped bit in a log, a node whose volume was 60% full never finished its rebuild.

**Cause.** The discarded files stayed until the new replicas had caught up. Those used up the free space, and paused.

**Fix.** Below twice the reserve, the old files are deleted as soon as each of their groups has a leader, which shows that a majority has the data.

A later test found the same for a replica that only lags: it kept its checkpoint until it had the whole snapshot, and filled its disk again and again. If a snapshot
would use over half of the reserve, and the leader has a majority without that replica, it is now rebuilt. The first version also did that on a disk that was briefly full,
and a simulation seed then lost a shard's majority to one further erased disk.

**Tests.** `rebuild_fits_into_a_disk_that_is_more_than_half_full` and `lagging_replica_catches_up_without_space_for_two_copies`.

**Cost.** On such a disk, the damaged files are gone before the rebuild ends. No command reads them. A lagging replica that is rebuilt has no vote until it has caught up.
