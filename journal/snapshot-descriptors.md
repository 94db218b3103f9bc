# A snapshot's sender kept every file open

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** In the simulation, rebuilding a replica with 100 MiB of rows raised its peers' open files from 168 to 269. A large epoch could thus exhaust the open-file limit.

**Cause.** Open handles kept a snapshot's files readable after a later checkpoint had removed them. Rows take one file per 2 MiB, and each attempt had its own handles for 30 s.

**Fix.** A transfer pins a shard's files, which defers their removal, and opens one for each chunk. The metadata's one file stays open instead, so that no transfer delays the erasure of a key.

**Tests.** `sender_of_a_snapshot_does_not_keep_each_file_open` and `pinned_file_is_removed_only_after_its_last_pin_and_a_commit`.

**Cost.** One `open` per chunk. A sender that reopens its replica after an I/O error forgets the pins, so the download may start over.
