# The loss of a shard's last entry and the sync marker stayed unmarked

**Found by** an independent, model-run test of the nodes, with real processes.

**Symptom.** Node 3 lagged. Nodes 1 and 2 acknowledged one batch of 20 reports and were killed. Node 1's log lost that write and its marker.
Nodes 1 and 3 served after 8 minutes. When node 2 returned, the epoch had 101 of 121 reports and no mark.

**Cause.** A witness that has not saved the lost positions compares its stored commit index with the end of the voters' logs. A commit index is stored only with the group's next record, so it never covers the last entry.
Only for a copy did the witness also count entries that may be uncommitted. The test of [a lost marker](lost-sync-marker.md) lost several entries of each shard, which hid this.

**Fix.** The node state has the risk `LostMarker`. It waits like `Remounted`, and the record of an unwitnessed start reports it as `Copied`, so that witnesses of every release apply the stricter comparison.

**Test.** `loss_of_the_last_entry_and_the_marker_marks_the_epoch_when_a_late_witness_returns`.

**Cost.** A complete epoch is marked if a marker is lost, the witness stays down for over 8 minutes, and its log ends with reports that were never acknowledged: `known_issue_lost_marker_beside_unacknowledged_entries_marks_the_epoch`. No wire format changes.

**Limit.** A block snapshot looks like a power loss, after which a leader's log often ends with unacknowledged reports. The stricter comparison would then mark complete epochs without any disk fault, so it does not apply.
`known_issue_block_snapshot_without_the_last_entry_is_not_marked` shows the loss that remains.

The known issue above ended with the report log and [timelines](timelines.md).
