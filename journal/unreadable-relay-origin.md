# An error while reading a relay's origin counted as a lost disk

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** One failed `stat` of `spool-anchor` at the start gave an intact disk a new ID. On two neighbors, that marks the open epochs.

**Cause.** Any error led to creating the anchor again, which changes its inode, and a missing origin on either side of the comparison meant a loss.

**Fix.** Only a missing anchor is created. An unknown origin is handled like a boot: the relay keeps its ID and the recorded origin, and waits until a collector and its peers have checked the disk's version.

**Test.** `unreadable_origin_requires_a_synchronization_but_is_no_loss` in `crates/spool/tests/spool/files.rs`.

**Cost.** None.
