# A truncated backup replaced intact results for good

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After `recover`, the operator restored the result files of a [lost close](lost-close.md), one of them truncated. The epoch became unreadable, and had 19 of its 24 rows after `force-close`.

**Cause.** A node reported a restored file by the digest in its name. The metadata replaces a shard's file only once.

**Fix.** A node reports an epoch's restored files only after the scrub has read all of them whole. It omits the damaged ones, so a later restore can still replace those shards' files.

**Test.** `truncated_backup_replaces_no_result_file`.

**Cost.** A restore takes effect after the scrub has reached its epoch, at up to 20 MiB/s and with the latest epoch first.
