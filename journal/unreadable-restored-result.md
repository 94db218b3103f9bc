# A transient read error turned a restored result file into a divergence

**Found by** a review of the code, which suspected that an unreadable file blocks the restore of its epoch.

**Symptom.** In the simulation, reads of the restored files of a [lost close](lost-close.md) failed with `EIO` for 15 s. The node then reported the critical incident `result_diverged`.

**Cause.** A file that became readable again was added as if a replica had just written it. It no longer counted as restored, so its other digest meant a divergence, and such a file is deleted.

**Fix.** The file keeps its origin. So does that of a discarded replica.

A file that cannot be opened, as without permission, does delay its epoch's restore. That stays: the node logs the path and retries, and the file may be intact.

**Test.** `restored_result_files_take_effect_after_a_transient_read_error`.

**Cost.** None.
