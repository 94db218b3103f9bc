# A directory that moved during a rebuild marked a complete epoch

**Found by** the fault simulation, in seeds 10495, 13390 and 14568 of commit 2cfb8cc. It was not shown with real processes.

**Symptom.** One of three nodes discarded a damaged replica. Before its rebuild had finished, a second node stopped, and started on a moved directory.
That node raised `old_disk_voted` and marked the shard's epoch incomplete. Every acknowledged report was counted.

**Cause.** The shard has no leader when the moved node starts, and the first node is no voter with a log, so it [counts as a lost witness](copy-without-a-witness.md).
An old copy could lack entries that only those two had, and a moved directory has the same signs as an old copy.
The simulation exempts this mark only if faults overlap. These seeds inject one at a time, but a node is ready while it rebuilds a shard, so the next fault can start.

**Fix.** A witness without its replica can still bound what it has acknowledged. It remembers the end of each log that its process has removed. What it lost before that process started
is covered if it has heard the other node since, because each ping has that node's log positions, and a copy with lower ones is rejected.
So the witness counts as intact if a voter has a log as recent as the removed one, and either the copy knows the removed identity or the witness has heard such a ping. The copy then supports only a leader with that log.

The third node's evidence was rejected: it cannot tell two simultaneous crashes from a partition behind which the two continued.

**Tests.** `move_during_the_rebuild_of_a_witness_marks_no_epoch` and `move_during_the_rebuild_of_an_empty_disk_marks_no_epoch`.
`old_copy_beside_a_discarded_replica_marks_its_epoch` and `copy_whose_witness_returns_with_an_empty_disk_marks_its_epoch` show that a real loss is still marked.

**Cost.** None in the formats.

**Limit.** The epochs are still marked if no node has the evidence: the witness lost its log, or restarted after discarding it, while the moved node was down. The same holds if the removed log was longer than every voter's.
`known_issue_move_while_the_witness_loses_its_log_marks_the_epoch` shows the first case.
No rule can omit that mark. In `old_copy_that_looks_like_a_move_marks_its_epoch`, the third node also hears the witness after the other node has stopped, and that node returns with a copy from its stop.
But the two have acknowledged reports in between, behind a partition, and no remaining disk shows it.
The simulation therefore exempts the started epochs that a moved node has not deleted while it is unverified, if another node has been damaged before.
