# A transient read error hid a result file until the next start

**Found by** an independent, model-run test of the core.

**Symptom.** Reads of `results/` failed with EIO for 7 s on all nodes. The closed epoch then answered 503 although every file was intact, and `status` advised a restore.

**Cause.** One EIO made a node forget the file, so that it is downloaded again. The retries of one query reached every holder, and nothing read the files again.

**Fix.** The scrub keeps reading such a file, and the node serves it again once all its checksums match.

**Test.** `result_files_return_after_a_transient_read_error_on_every_holder`.

**Cost.** None. The epoch is unreadable until the scrub's next pass.
