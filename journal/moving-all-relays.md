# Moving two relays at once marks a complete epoch

**Found by** an independent, model-run test, and shown with real processes. It is not fixed.

**Symptom.** Three relays were stopped with SIGTERM, and started on copies of their `data/`. All 110 reports counted, but the epoch was marked incomplete.

**Cause.** A copied directory counts as a lost disk, and two neighbors that lose their disks mark the open epochs.

**Why it is not fixed.** A marker of a clean stop, with a collector that knows no later version of the disk, looks like enough evidence. But relays that start again on the original directories confirm uploads without reaching
a collector, as they promise during an outage of the cluster. Restoring the copies then loses those uploads, and leaves the same marker and versions as a move. The mark would become a silent loss.
The [runbook](../docs/relay-operations.md#restart-add-remove-or-replace-a-relay) moves one relay at a time.

**Tests.** `known_issue_move_of_two_neighboring_relays_at_once_marks_the_epoch`, and its control `move_of_one_relay_marks_nothing`.
