# A resumed node resolved `last-closed` to an earlier epoch

**Found by** an independent, model-run test of the fixes of the clients and queries.

**Symptom.** The first node was paused for 10 s across a close, and resumed while `export --epoch last-closed` waited for it. The command wrote epoch 1 and exited with 0, although epoch 2 was final.

**Cause.** A node [marks its list of epochs as stale](epoch-names-at-an-isolated-node.md) only once it has noticed that it reaches no leader.

**Fix.** The node resolves `last-closed` and lists the epochs after a linearizable read of the metadata. It does so for `current` while a rollover or a close is due.
If the read fails, the list is stale, whatever the node's clock says: one that is behind hides that a close is due. Concurrent requests share a read, and a node starts at most one per tick.

Unless the next close is in the future by its own clock, a command also asks a second node, and continues at the one with the later close.
Without that, a second model-run test exported the earlier epoch from an isolated node that ran 0.3.0, and from one whose clock was behind.

**Tests.** `node_that_has_missed_a_close_resolves_last_closed_to_no_earlier_epoch` for the routes, and `fetched_view_has_the_close_that_the_node_has_missed` for the read.
`last_closed_epoch_is_resolved_if_one_node_has_missed_its_close` covers the commands, and `isolated_node_with_a_clock_behind_does_not_resolve_last_closed` the clock.

**Cost.** These requests take a round trip to the metadata leader and up to 50 ms more, or 2 s at a node that has not noticed a partition.
Without a metadata leader, `last-closed` is unavailable, and a closed epoch must be selected by its number. A command sends one more request while a close is due, or with a token for closed epochs only.

**A regression.** The commands accepted a stale list for `current` if its last epoch had not ended by their own clock. In an independent, model-run test, a command whose clock was behind
read an ended epoch at a partitioned node. They now use their clock only if no node reaches the metadata leader, which costs one more request.
The test is `command_with_a_clock_behind_resolves_current_at_a_confirmed_node`.

The same test dropped 45% of the packets between one node and its peers. That node confirmed the list of epochs but not the next response, so 6 of 68 commands printed `unconfirmed` counts beside two healthy nodes.
`query`, `trend`, `export` and `epoch show` now repeat a stale response's request at each other node. One such round still left 1 of 58 commands unconfirmed, so the rounds continue for 5 s, which covers an election.
Without a metadata leader, a command that reads a closed epoch takes at least that long.
The tests are `commands_print_unconfirmed_counts_only_if_no_node_has_others` and `stale_responses_of_all_nodes_are_retried_during_an_election`.
