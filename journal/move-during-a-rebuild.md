# A directory that moves during a rebuild marks a complete epoch

**Found by** the fault simulation, in seeds 10495, 13390 and 14568 of commit 2cfb8cc. It is not fixed, and was not shown with real processes.

**Symptom.** One of three nodes discarded a damaged replica. Before its rebuild had finished, a second node stopped, and started on a moved directory.
That node raised `old_disk_voted` and marked the shard's epoch incomplete. Every acknowledged report was counted.

**Cause.** The shard has no leader when the moved node starts, and the first node is no voter with a log, so it [counts as a lost witness](copy-without-a-witness.md).
An old copy could lack entries that only those two had, and a moved directory has the same signs as an old copy.
The simulation exempts this mark only if faults overlap. These seeds inject one at a time, but a node is ready while it rebuilds a shard, so the next fault can start.

**Why it is not fixed.** Without the mark, the same sequence with an old copy would lose reports silently.
A possible fix, not tried, is to omit the mark if the third node has heard the moved disk's last run until its end, and the copy has the logs of its last ping.
Entries after that ping remain in doubt, so a stopping node would have to send its final log positions.

**Tests.** `known_issue_move_during_the_rebuild_of_a_witness_marks_a_complete_epoch`, and its control `restart_during_the_rebuild_of_a_witness_marks_no_epoch`.
