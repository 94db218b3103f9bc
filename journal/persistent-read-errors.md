# A bad sector was retried forever

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** If every read of `node-state` or a log segment failed with `EIO`, the node exited at each start. With such a checkpoint it ran, but its replica never recovered.

**Cause.** Only a wrong checksum counted as damage, and every I/O error as transient.

**Fix.** A read that fails with `EIO` is repeated 30 times, a second apart, and the file then counts as damaged. Treating the first error as damage was rejected: one
outage of shared storage would discard every replica of a group. For the same reason, a running node first checks that the group has a majority on disks that report no failure.
A starting node cannot ask its peers, so it checks that it can read some other file.

The scrub does not wait for a log segment: after any failed read, it replaces the log by checkpoints. That discards no replica, so a transient error costs only those checkpoints, and a snapshot for a lagging follower.
A segment stays while a replica has yet to apply one of its entries that has left the entry cache. If that holds on every node, reads fail until the errors end.
Of 60 simulated runs with all segments unreadable, 5 kept a segment with a cache of 2 KiB, and none with 64 MiB. All 5 were healthy within 7 s of the errors' end, and discarded nothing.

**Tests.** `file_with_a_bad_sector_is_rebuilt_from_the_peers`, `read_errors_that_end_discard_nothing`, `unreadable_log_segments_are_replaced_while_their_reads_fail` and `read_errors_of_log_segments_that_end_discard_no_replica`.

**Cost.** Such a start takes 30 s longer. A log that is unreadable for that long on a starting majority, while their other files are readable, needs `recover` like a wrong checksum.
