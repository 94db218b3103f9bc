# A failed start named no path

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Restored result files were in a directory that only root could read. The node exited with `I/O error on : Permission denied`.

**Cause.** The error of the recursive listing carried the path of its root, which is empty.

**Fix.** It carries the directory that cannot be listed, or the stray entry that cannot be renamed.

**Test.** `failed_start_names_the_directory_that_cannot_be_listed`.

**Cost.** None.
