# An old copy gave a lost epoch no record after its grace period

**Found by** an independent, model-run test of restored disks.

**Symptom.** A node returned from a copy that lacked an epoch, after that epoch's grace period, and its witness was lost. The epoch had 50 acknowledged reports.
It answered 404 and was absent from `/v1/epochs`. Only the incident `old_disk_voted` named it.

**Cause.** The leader never creates an epoch after its grace period, and an incident marked only existing records. [`recover`](unmarked-recovery.md) had the same mistake.
So had the mark for [a relay's later metadata version](relays-after-a-rollback.md), which named only the open epochs.

**Fix.** Each skipped epoch that a loss incident names gets a closed, incomplete record without results. A new change adds it below `next_epoch`, so the incident may arrive before or after the skip.
The nodes' tombstones already contain such an epoch. A relay's later version also names the skipped epochs since the first open one.

**Rejected.** `CreateEpoch` works only before the skip, and the leader can advance the time before it has the node's report.

**Tests.** `old_copy_marks_the_epochs_that_it_lacks_after_their_grace_period` in the simulation, `skipped_epochs_get_a_record_only_if_a_relay_has_a_lost_version`,
and `loss_incident_adds_only_the_skipped_epochs_between_the_first_and_the_current_one`.
The seeded simulations accept such a record only for an epoch of an unverified disk that no node has stored, and still compare its counts with the acknowledged reports.

**Cost.** A metadata change of cluster version 4. Before that version, the record waits for the upgrade. The epochs in which the cluster was down are marked too, because a copy cannot tell them from lost ones. That also extends [the false mark of a move](move-during-a-rebuild.md).

**Limit.** An incident names at most the last 256 epochs. Those before the cluster's first record get none, because `node accept-disk` at a first start names epochs from before the cluster existed.
