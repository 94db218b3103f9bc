# An unverified copy marked an epoch that had not started

**Found by** a scripted case of the fault simulation. It was not shown with real processes.

**Symptom.** A node started on copied files while its witness had [lost its log](move-during-a-rebuild.md). The next epoch was marked incomplete too, although it had not started.

**Cause.** An epoch's shards exist up to an hour before its start, and the node treated them like any others. It waited for the witness's replicas until the start, and then marked the epoch.

**Fix.** It does neither for a shard whose epoch has not started by the clock or the metadata of this node or of any peer that it has heard.
The clock of the randomness service must confirm that. Without this condition, an independent, model-run test lost 50 acknowledged reports without a mark, with the clocks of all running nodes 30 s behind.

Seed 211389 of the simulation showed the wait at commit 0f53909. During a partition, the clocks of one node and of the randomness service had created two epochs 3.5 days early.
A moved node then waited for an empty disk's replicas of those epochs, so its removal never finished.

**Tests.** `move_beside_an_empty_disk_marks_no_epoch_that_has_not_started`, `old_copy_marks_a_started_epoch_although_the_clocks_of_all_nodes_are_behind` and `epochs_of_a_wrong_clock_do_not_block_a_moved_node_beside_an_empty_disk`. The random seeds no longer exempt such a mark, except after a clock jump.

**Cost.** While no collector reaches the randomness service, the node waits and marks as before.
If all those clocks are set back before the start, and all that metadata is older, an old copy does not mark the epoch: `known_issue_clocks_behind_on_all_servers_hide_an_old_copy`.
The same holds for an epoch that the copy lacks. The fix stays because that loss needs a restore, a lost witness, a lagging third node and wrong clocks at two operators, and the wait needed no restore.
