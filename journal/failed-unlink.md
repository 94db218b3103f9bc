# One file that could not be removed stopped all deletions

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** If the removal of one file of a closed epoch kept failing, the node also kept the epoch's other files, and the sealed data of every later epoch.

**Cause.** A step ended at its first error, and the failed deletion stayed at the front of the queue.

**Fix.** A step removes or at least empties every file that it can, and then reports the first failure with its path. Other deletions run while a failed one waits for its retry.
The epoch with that file stays `pending`.

**Test.** `file_that_cannot_be_removed_delays_no_other_deletion`.

**Cost.** None.
