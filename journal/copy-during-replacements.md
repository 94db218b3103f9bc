# A copied directory marks an epoch while nodes are replaced

**Found by** seed 42734 of the simulation. It is not fixed, and was not shown with real processes.

**Symptom.** During the second of two node replacements, a node started on a copy of its directory. The cluster raised `old_disk_voted` and marked an epoch, although the faults were within the tolerance.

**Cause.** Not diagnosed.

**Test.** `known_issue_copy_during_replacements_marks_an_epoch` runs that seed, so a change of the simulation's schedule can make it pass without a fix.
