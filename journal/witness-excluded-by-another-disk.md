# A ping of another disk ended a snapshot's wait for its witness

**Found by** the fault simulation, in seed 9631 of commit 95d895a. It was not shown with real processes.

**Symptom.** A node ran on a new disk, and was then restored from a block snapshot of its earlier one. It voted at once, although its witness was down.
When the witnesses returned, `old_disk_voted` was raised and the epochs were marked. Reports that only a witness had could be lost.

**Cause.** A peer that heard the node's last run [excludes the witnesses that were down then](rollback-detection.md). It did not check which disk that run had used.

**Fix.** Only a ping of the same disk excludes a witness. Otherwise the peer answers as it does after its own restart.

**Tests.** `ping_of_another_disk_excludes_no_witness_of_a_snapshot`. The seed passes at that commit with the fix.
Seed 12690 had the same cause, and a witness discarded its intact data. At commit 2cfb8cc it passes, and fails again without the comparison of the disks.

**Cost.** Such a snapshot waits up to 8 minutes for a witness that is down. No format changes.
