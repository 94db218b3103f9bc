# A node with a slow link kept its shards

**Found by** an independent, model-run test of the nodes.

**Symptom.** The peer traffic of one of three nodes was limited to 2 Mbit/s, under 2,000 reports per second. The other two acknowledged a value's 50 reports, and it was unpublished 610 s later.

**Cause.** Heartbeats have their own connection, so the node kept leading its shards, and every channel to them crossed its link.

**Fix.** Storage nodes probe each other on the bulk connection every 5 s. A link is slow after 30 s without a reply within 10 s. A node with two or more slow links steps down in each group
whose majority has fewer, and does not request the leadership meanwhile. A transfer would wait for a follower to catch up over that link, so the node lets the others elect.

Two leaders without a common neighbor stalled their channels and the close in the same way, because a frame has at most one forwarder. So a node also steps down after 30 s without a route to a node that others hear.

An independent, model-run test of the first version found shards without a leader for over 20 s. The node kept its term, so each of its queued appends reset the followers' election timers,
and it could win the late election. It now starts the next term when it steps down, and announces that on the control connection.

Three cases remained. A single slow link between two leaders moved no leadership. A leader two hops from the majority kept its quorum through a forwarder, but had pings from too few voters to step down.
And a node whose queues had drained after its step-down requested the leadership again after 60 s.

One rule covers the first two: a link without progress must not have a leader at both ends. Each node counts 1 for a slow link and 2 for a missing route. The end with the higher count, or else the higher ID, transfers
its leaderships to a voter that has a lower count, a fast link and a current log. Both ends of a missing route do so, since they cannot compare their counts. The step-down remains for a node that has no fast link for a transfer.

An idle link answers probes however slow it is, so only leading can show whether it has recovered. After slow links have cost a node a leadership, it requests none for 10 minutes. That doubles with each failed attempt, up to 160 minutes.

With every link limited, three simulated clusters had the same leader changes in 210 s with and without these two rules: 4, 4 and 12, all in the first 50 s.

**Tests.** `epoch_closes_although_the_link_between_two_leaders_is_slow`, `epoch_closes_although_a_leader_is_two_hops_from_the_majority`, `node_with_slow_links_leads_again_only_after_a_backoff`,
`lasting_overload_of_all_links_moves_few_leaderships`, `node_with_a_slow_link_leads_no_group`, `queued_appends_of_a_former_leader_delay_no_election`,
`epoch_closes_although_two_leaders_have_no_common_neighbor` and `congestion_of_every_link_leaves_each_group_a_leader`.

The two tests of a step-down first limited the links to 48 kB/s, which is about their load. In 3 of 12 runs with other random workloads, no queue exceeded 3 s in 240 s and the intake did not fall, so the node was right to keep leading.
At 32 kB/s it stepped down within 80 s in all 12. `links_that_barely_carry_the_load_of_a_leader_do_not_limit_the_intake` keeps the 48 kB/s: the node must step down, or the intake must stay above 80%.

**Cost.** One message type and one field in the pings of release 0.3.1. Each group that the node led has no leader until the others have elected one.
With three nodes, 5,000 reports per second and one node's outbound traffic limited to 6 Mbit/s, the longest gap between successful reads was 2.0 and 2.9 s in two runs, and 22 s without the new term.
After a link has recovered, the other nodes lead more than their share for the rest of the backoff.

**Limit.** Nodes of 0.3.0 are not probed, so no node steps down for slow links in a mixed cluster of three.
A node whose links are still slow after a backoff, a restart or an election that it wins delays values until its next step-down.
