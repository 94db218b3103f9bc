# A command's answer did not match what the report log had

**Found by** an independent, model-run test, and the first symptom also by a model-run reading of the history.

**Symptoms.**

1. `rows hide` and `metrics retire` succeeded during an outage of the store. After the loss of all disks both were undone, without a mark.
2. All nodes returned from old copies 8 s before the store. A row that was hidden and logged before the loss was published again, for good.
3. The store wrote a metric's snapshot, answered 500, and went down. `metrics apply` was rejected with 422, and the metric was registered later.

**Causes.** A command succeeded at its commit. The merge let a snapshot override the nodes' facts only if its version was not lower, and the restored nodes had committed versions of their own meanwhile.
The leader rejected a repeated command, although its first write might have taken effect.

**Fixes.**

1. A command still applies at its commit, so a row is hidden at once. It succeeds only once the leader's last snapshot has its facts. Otherwise it answers 503 and says that the outcome is unknown.
   Logging first, as for a metric, was the alternative. Then no row could be hidden during an outage.
2. A restarted leader that goes on without the store records its version. The merge compares the snapshot with that version, and not with the current one.
   The alternative was to commit and serve nothing until the store returns. That would also stop the reads of closed epochs after a power cut that takes the store down too.
3. A failure of the store rejects no command.

The first version also confirmed a command if the last known snapshot had equal facts. An independent, model-run test hid a row, showed it with a write of unknown outcome, and hid it again, which succeeded wrongly.
Each command now gets a snapshot of its own version or a later one.

**Tests.** `earlier_snapshot_confirms_no_command_while_a_later_write_may_have_taken_effect`, `command_succeeds_only_once_the_loss_of_all_disks_cannot_undo_it`, `restored_nodes_adopt_a_logged_command_although_they_start_before_the_store` and `registration_whose_write_may_have_taken_effect_is_not_rejected`.

**Costs.** Each command waits for one write to the store. During an outage, every command that changes the metadata reports an unknown outcome, except `recover` and `epoch force-close`. The first two fixes need version 6 on all nodes.

**What remains.** Between such a restore and the return of the store, closed epochs are served with the hidden rows of the old copies.
`known_issue_restored_nodes_serve_their_old_settings_until_the_store_returns` is expected to fail.
