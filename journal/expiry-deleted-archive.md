# `epoch expire` deleted an archive within the report log's prefix

**Found by** an independent, model-run test.

**Symptom.** The log was at `production/`, and the archive at `production/results/`. The expiry verified the archive, and then deleted it. No copy of the results remained.

**Cause.** The log deleted everything below `results/EPOCH/`, which is also the archive's layout.

**Fix.** A deletion removes only keys that have one of the log's three forms (`report-log/src/keys.rs`), in buckets and in directories. Refusing such an archive was the alternative.
It was rejected because two endpoints or mounts can name one location, so no comparison of the configurations is reliable, and because it would protect no other program's files.

**Tests.** `late_object_of_a_closed_epoch_is_deleted_and_foreign_objects_stay`, `only_the_forms_of_the_log_are_its_keys`, and the comparison of both real stores with the memory store. On real processes the archive keeps its 2 files.

**Cost.** A copy of a log object under another name, such as `KEY.bak`, is no longer deleted at the close.
