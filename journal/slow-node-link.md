# A node with a slow link kept its shards

**Found by** an independent, model-run test of the nodes.

**Symptom.** The peer traffic of one of three nodes was limited to 2 Mbit/s, under 2,000 reports per second. The other two acknowledged a value's 50 reports, and it was unpublished 610 s later.

**Cause.** Heartbeats have their own connection, so the node kept leading its shards, and every channel to them crossed its link.

**Fix.** Storage nodes probe each other on the bulk connection every 5 s. A link is slow after 30 s without a reply within 10 s. A node with two or more slow links steps down in each group
whose majority has fewer, and does not request the leadership meanwhile. A transfer would wait for a follower to catch up over that link, so the node lets the others elect.

Two leaders without a common neighbor stalled their channels and the close in the same way, because a frame has at most one forwarder. So a node also steps down after 30 s without a route to a node that others hear.

An independent, model-run test of the first version found shards without a leader for over 20 s. The node kept its term, so each of its queued appends reset the followers' election timers,
and it could win the late election. It now starts the next term when it steps down, and announces that on the control connection.

**Tests.** `node_with_a_slow_link_leads_no_group`, `queued_appends_of_a_former_leader_delay_no_election`,
`epoch_closes_although_two_leaders_have_no_common_neighbor` and `congestion_of_every_link_leaves_each_group_a_leader`.

**Cost.** One message type and one field in the pings of release 0.3.1. Each group that the node led has no leader until the others have elected one.
With three nodes, 5,000 reports per second and one node's outbound traffic limited to 6 Mbit/s, the longest gap between successful reads was 2.0 and 2.9 s in two runs, and 22 s without the new term.

**Limit.** A single slow link moves no leadership, because neither end knows whose fault it is.
`known_issue_single_slow_link_between_two_leaders_delays_the_close` shows it.
Nodes of 0.3.0 are not probed, so no node steps down for slow links in a mixed cluster of three.
A node whose queues drain after it has stepped down requests the leadership again, even if its link is still too slow to lead: `known_issue_node_with_slow_links_takes_its_leaderships_back`.

**Not fixed.** An independent, model-run test of this fix found that a leader two hops from the majority keeps its quorum through a forwarder, but has pings from too few voters to step down.
No fix was tried. `known_issue_leader_two_hops_from_the_majority_blocks_the_close` shows it.
