# A recovery during a close raised `result_diverged`

**Found by** a simulation of repeated recoveries, in 1 of 120 seeds.

**Symptom.** Two nodes lost their logs while an epoch closed. After `recover` from the third, which lagged, a critical incident told the operator to suspect their hardware and to erase them.

**Cause.** They had already written result files, with reports that the survivor lacked. Any file with another digest than the committed one counted as a divergence.

**Fix.** In an epoch that is marked incomplete, a file is evidence only if a replica wrote it since the node's start and was not discarded before the close. The others are removed without an incident.

**Test.** `result_file_of_a_replica_that_the_recovery_replaced_is_no_divergence`.

**Cost.** A real divergence in a marked epoch goes unreported if its node restarts before the incident commits.

**A regression.** `diverged_replica_first_disputes_the_close_and_then_is_an_incident` failed under another schedule: the diverged node restarted before its incident was committed, and its own
`undecodable_data` had marked the epoch. That mark now excuses no file. In an epoch with another mark, such a restart still loses the incident, although the majority's results are served.
`known_issue_restart_hides_a_divergence_in_a_marked_epoch` shows it, and `divergence_is_reported_after_a_restart` is its control.
