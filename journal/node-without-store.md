# One node without the store stopped every close

**Found by** four independent, model-run tests.

**Symptom.** Only the metadata leader lacked the store: through a broken link, a clock that was 20 minutes off, expired credentials, or a configuration without `[report_log]`. No epoch closed in 630 s.
After a joint restart no read succeeded for 8 minutes. A restart of that node did not help, and its `/healthz` answered 200.

**Cause.** Only the leader writes markers and snapshots and scans the log. Nothing moved the leadership, and the group's first replica requested it back whatever its access.

**Fix.** Pings carry each node's last successful probe of the store. A node that [fails while a peer succeeds](store-errors.md#telling-one-nodes-fault-from-an-outage) fails `/healthz`, lists `report_log_unreachable`, and takes no part of a replay.
It transfers its leaderships of the metadata and of logged shards, whose leaders log the secrets. It requests none until its own probe has succeeded. `asterism recover` asks the next node if one cannot read the log.
If no node has `[report_log]` any more, the leader lists `facts_not_logged` and says so. A cluster now starts to log only after it has read the store once, so a section that never worked can be taken back.

**A regression.** In the first version, a node probed with a write only after its own write had failed. An independent, model-run test let the store refuse all writes beside one idle node.
That node's reads succeeded, so all others failed `/healthz`. Now a failed write is compared only with a peer's write, and all nodes probe with writes while any has a failed one.

**Tests.** `node_without_the_store_is_unhealthy_and_leaves_the_leadership_and_the_close_to_others`, `reads_resume_after_a_joint_restart_without_the_store_on_one_node` and `rebuild_is_exact_without_the_store_on_one_node`,
each with a refusing store, a hanging one, a 404 and no section. `outage_of_the_whole_store_raises_a_cause_and_makes_no_node_unhealthy` and `store_that_refuses_all_writes_makes_no_node_unhealthy_beside_idle_ones` have the opposite case, and `store_that_never_answers_enables_no_log` the reverted section.
On real processes, the epoch closed 2 to 3 s after its grace period, and reads resumed 8 s after the joint restart.

**Cost.** One field in each ping, from version 6. A node of an earlier release reports nothing, so no leadership moves to it during an upgrade. If only nodes outside the metadata group reach the store, the close still waits.
