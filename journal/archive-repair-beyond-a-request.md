# A slow repair of the archive never finished

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A file of 14.5 MB was deleted from the bucket, and uploads ran at 60 kB/s. Every `epoch expire` failed after its timeout, the file stayed missing, and the verdict was healthy.

**Cause.** The repair ran in the request's handler, which is dropped with the request. The background task still listed the epoch as archived.

**Fix.** A repair that fails or is dropped removes the epoch from that list, and wakes the task. `status` then shows `archive_pending` or `archive_failing`.

**Test.** `repair_that_an_expiry_has_not_finished_continues_without_it` in `crates/query/tests/api/archive.rs`.

**Cost.** The interrupted file is uploaded again from its start. As after a crash, its parts stay on S3 until a lifecycle rule aborts them.
