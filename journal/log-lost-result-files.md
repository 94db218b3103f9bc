# A result file that the report log had lost was never uploaded again

**Found by** an independent, model-run test.

**Symptom.** The objects of a closed epoch disappeared from `results/`, while all nodes had the files. The cluster stayed healthy. After a later loss of all disks, the final results were gone.

**Cause.** The leader believed the list in the last snapshot. An upload also took any existing part for its own, and did not check the file's digest.

**Fix.** The leader lists `results/` when it starts to lead, and every 10 minutes. It uploads each file again that lacks a part, and deletes the objects of expired epochs that no snapshot names.
An upload hashes the file. Only if the digest is right does it count, and does it replace a part that has other content.

**Tests.** `result_files_that_the_store_has_lost_are_uploaded_again` and `damaged_part_from_an_interrupted_upload_is_replaced_before_the_close`. On real processes the epoch now has its 100 reports after the recovery.

**Cost.** One listing for each 1,000 parts. It does not read them, so a part whose content changes later is not found.
