# A rebuild needed space for two copies

**Found by** an independent, model-run test of the cluster.

**Symptom.** After one flipped bit in a log, a node whose volume was 60% full never finished its rebuild.

**Cause.** The discarded files stayed until the new replicas had caught up. Those used up the free space, and paused.

**Fix.** Below twice the reserve, the old files are deleted as soon as each of their groups has a leader, which shows that a majority has the data.

**Test.** `rebuild_fits_into_a_disk_that_is_more_than_half_full`.

**Cost.** On such a disk, the damaged files are gone before the rebuild ends. No command reads them.
