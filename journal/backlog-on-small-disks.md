# A relays' backlog overshot the disk reserve

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** On small volumes, a backlog of random tags took the disks to 0 bytes, and the metadata group lost its majority. With 440 MiB free, a draining epoch
that had stored nothing "exceeded its share". The drain timeout then deleted confirmed reports.

| Cause | Fix |
|---|---|
| Free space was measured every 200 ms, and the credit of 32 MiB per shard ignored it | Each log write is subtracted at once. A leader takes an intake only while its backlog, times 4, fits into its part of the space above half of the reserve. |
| The shards' logs took whatever the reserve file released | They leave 1/256 of the reserve to the metadata and the node state |
| A collector charged each attempt to the epoch's share, also a refused one | It charges disk space at the commit |
| An epoch above its share stopped at half of the reserve while it drained, not at a third | The reserve of a drain is 2/9, so that 1.5 times it is a third |
| A measurement that hung froze the figure, and with it the release of the reserve file | It counts as failed after 10 s, and the checks run on the tick |

The first version still let 4.5 MB pass a limit of 2 MB: one frame held many intakes, and the log shows an entry only after the next poll. It also made equal
disks pause in turn before they had heard of each other, which cost an election. A pause now waits 500 ms.

**Tests.** `directed_tests/disk_space.rs`, and `refused_reports_do_not_count_toward_the_share_of_disk_space` in the collector.

**Cost.** Below twice the reserve, the shards of an epoch share a credit of an eighth of it. A backlog that does not fit needs larger volumes, and until then all metrics
of its epoch wait: a verdict per metric would tell a relay what an envelope holds.
