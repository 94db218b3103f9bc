# A resumed node resolved `last-closed` to an earlier epoch

**Found by** an independent, model-run test of the fixes of the clients and queries.

**Symptom.** The first node was paused for 10 s across a close, and resumed while `export --epoch last-closed` waited for it. The command wrote epoch 1 and exited with 0, although epoch 2 was final.

**Cause.** A node [marks its list of epochs as stale](epoch-names-at-an-isolated-node.md) only once it has noticed that it reaches no leader.

**Fix.** Unless the next close in the list is in the future by the command's clock, the command asks a second node, and continues at the one with the later close.

The fix is partial. A direct request for `/v1/epochs/last-closed`, or a command whose two nodes have both missed the close, gets the earlier epoch until the node has caught up or noticed the missing leader. The node's view does not distinguish a missed close from a delayed one, and the query service has no linearizable read of the epochs.

**Tests.** `last_closed_epoch_is_resolved_if_one_node_has_missed_its_close`. `known_issue_resumed_node_resolves_last_closed_to_an_earlier_epoch` shows the view with which a node resumes, not the route, whose answer depends on timing.

**Cost.** One more request while a close is due, or with a token for closed epochs only. It takes 2 s if the second node is paused.
