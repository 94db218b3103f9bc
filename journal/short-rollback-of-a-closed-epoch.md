# A short rollback stayed unmarked if its epoch closed before the witness returned

**Found by** a model-written simulation of [a lost sync marker](lost-sync-marker.md). It was not shown with real processes.

**Symptom.** Node 1 lost the last 500 ms of a log while node 3 lagged and the other nodes crashed. After its wait of 8 minutes, it closed the epoch with node 3.
Acknowledged reports were missing, and the epoch stayed unmarked when node 2 returned.

**Cause.** A witness saves positions once a second. For a shorter loss, it compares its log with the end of the voters' logs, which the record of the unwitnessed start has for each group.
That record dropped the groups of an epoch at its close.

**Fix.** The record keeps each group that has such an end until the witnesses have checked it. Only the groups that ran during the quarantine have one, so the record does not grow with later epochs.

**Test.** `loss_of_the_last_writes_marks_a_closed_epoch_when_a_late_witness_returns`, with a lost marker and with a block snapshot.

**Cost.** Those groups stay in `node-state` and in the pings while a witness is down. No format changes.
