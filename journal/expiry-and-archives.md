# An expiry or an overwrite lost archived results

**Found by** a review of the journal, the tests and the documents' limits, and an independent, model-run test of the queries.

**Symptom.** Three cases. Node 1 expired an epoch that node 2 had failed to write to its own archive. An epoch with a lost result file expired although its archived file was gone.
A node replaced a complete archive in the storage class GLACIER by one with fewer rows.

**Cause.** Each took missing evidence as good news. A node checked only its own archive. A manifest with more reports than the cluster ended the check before the files were looked at.
A 403 for GET counted as a missing object.

**Fix.** Each node lists its unarchived epochs as a cause of the verdict, which needs no replicated state. An expiry waits 3 s for those to spread, and refuses while another node lists an epoch, is down or is starting.
A second test found that a node listed nothing during the backoff after a failed expiry, so the list now follows the view in a loop of its own. The files are always checked. HEAD, which works in every storage class, decides whether an object exists.

**Tests.** `expiry_waits_for_the_archive_of_every_node` in `crates/asterism/tests/cluster/archives.rs`; `archive_keeps_the_results_that_the_cluster_has_lost`, `epoch_that_closes_during_a_backoff_is_listed_as_pending` and `offline_manifest_is_not_overwritten` in `crates/query/tests/api`.

**Cost.** An expiry takes 3 s longer, and needs `--allow-unarchived` while a node is down. A node of release 0.3.0 lists no epochs, so its archive is not protected during an upgrade.
