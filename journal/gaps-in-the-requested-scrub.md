# Three gaps in the scrub that `node check-stop` requests

**Found by** an independent, model-run test of [that scrub](stop-check-after-recent-damage.md).

**A hung node failed the check.** The command awaited its request to an unneeded node for about 30 s, tested its timeout before it read the progress, and blamed a healthy node.
A request now times out after 10 s, and progress is recorded first. Test: `test_check_stop_does_not_wait_for_a_scrub_request_that_hangs`.

**A damaged `node-state` passed.** The scrub relied on its rewrite every 10 s. If the node crashed before that, beside an approved erasure, the majority was lost.
A request now rewrites the file, and is complete only after that. Test: `test_check_stop_replaces_a_damaged_node_state`. Cost: a node that cannot save its state no longer counts for an approval.

**A leader of 0.3.0 dropped `nodes[].scrub` from the status,** so the command verified no node. An upgraded member of the metadata group now [computes the status](stop-check-after-recent-damage.md).

**Frequent closes delayed an approval for minutes,** as `--schedules` 40000955 of the fault simulation showed. A periodic pass reached the manifest of a replica that a close had deleted, and each such error postponed every request by 8 s.
Only the manifest of an existing replica counts now. Test: `frequent_closes_do_not_delay_the_approval_of_a_stop`.
