# The retry of a failed Rust `record` counted twice after a restart

**Found by** a review of the code.

**Symptom.** The fsync of the store's directory failed after the rename. `record` returned the error and the application exited. Its next run recorded the value again, and sent two reports.

**Cause.** `record` retracted the measurement only in memory, until the next save.

**Fix.** `record` saves the retraction before it returns the error, [like the TypeScript client](typescript-record-rejects-after-its-write.md). If that save has no effect either, the next pass retries it.
A store that takes the first write and no other before the exit still keeps the measurement.

The C client is not affected: `asterism_record` does not save, and a failed save leaves the measurement queued.

**Test.** `retry_of_a_record_that_fails_after_its_write_counts_once_after_a_restart`.

**Cost.** One more attempt to save after a failed `record`.
