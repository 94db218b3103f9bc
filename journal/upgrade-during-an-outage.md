# An upgrade during an outage of the store lost reports without a mark

**Found by** an independent, model-run test.

**Symptom.** Release 0.4.0-dev acknowledged 40 reports while the store was down. The nodes were upgraded, and then lost their disks. `recover` gave 60 of 100 clients, unmarked.

**Cause.** That release recorded such a gap in the metadata and at the randomness replicas. This one no longer asks the replicas, and took the last snapshot for complete.

**Fix.** `recover` marks the started, open epochs unless the snapshot or a survivor's metadata is from after the upgrade. Asking the replicas again would avoid the false marks, but would bring back their protocol for one transition, and upgraded replicas do not have it.

**Test.** `test_recovery_marks_the_gap_of_an_outage_that_began_before_the_upgrade`, with the binary of that release.

**Cost.** If the metadata's majority is lost before the upgrade is complete, the open epochs are marked although they may be exact. A `recover` with release 0.4.0-dev itself marks only a real gap.
