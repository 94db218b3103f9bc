# A recovery during a close raised `result_diverged`

**Found by** a simulation of repeated recoveries, in 1 of 120 seeds.

**Symptom.** Two nodes lost their logs while an epoch closed. After `recover` from the third, which lagged, a critical incident told the operator to suspect their hardware and to erase them.

**Cause.** They had already written result files, with reports that the survivor lacked. Any file with another digest than the committed one counted as a divergence.

**Fix.** In an epoch that is marked incomplete, a file is evidence only if a replica of this node wrote it and was not discarded before the close. The others are removed without an incident.

**Test.** `result_file_of_a_replica_that_the_recovery_replaced_is_no_divergence`.

**A regression.** At first, only the process knew which files its replicas had written. So a restart hid a real divergence in a marked epoch, which
`diverged_replica_first_disputes_the_close_and_then_is_an_incident` showed under another schedule. `node-state` now lists those files. A file leaves the list when its replica, log or disk is discarded, or its history has forked.
`divergence_in_a_marked_epoch_is_reported_after_a_restart` tests that.

**Cost.** `node-state` has file version 5, and is saved after each result file. A crash between the two writes still hides a divergence in a marked epoch, if the epoch closes before the node returns.
