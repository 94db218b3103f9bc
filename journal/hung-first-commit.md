# A disk that hung in a journal's first write blocked the close

**Found by** an independent, model-run test of [the fix for hung disks](hung-relay-disk.md).

**Symptom.** One relay's fsync hung in the first commit of a journal. Its successor never drained, so the epoch did not close.

**Cause.** Ownership was reviewed only for files with pending envelopes. That journal had none yet on its writer, which kept claiming it, so the successor waited with its copy.

**Fix.** A hung disk also gives up the files without pending envelopes.

**Test.** `disk_that_hangs_in_the_first_write_of_a_journal_keeps_no_peer_from_draining` in `crates/spool/tests/spool/stalls.rs`.

**Cost.** None.
