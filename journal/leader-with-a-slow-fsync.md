# A leader with a slow fsync made every read fail

**Found by** an independent, model-run test of the cluster.

**Symptom.** Each fsync of one of three nodes took 4.5 s, under a light load. Reports were acknowledged, but for 610 s every read of the open epoch at another node timed out.

**Cause.** The two followers committed without the leader. A read waits until the leader has applied the commit index, and raft-rs hands it only the entries that it has fsynced, which took longer than a call's 5 s.
No rule moved the leadership, because no write failed and little was unapplied.

**Fix.** A leader resigns after three sampled entries in sequence that it fsyncs over 2 s after their commit. A commit takes a majority's fsyncs, so a stall of all disks moves nothing.
The node then requests no leadership for the [backoff of a slow link](slow-node-link.md), nor in a group whose entries it still fsyncs late.

With real processes and fsyncs of 4.5 s, the value was readable after 30 s, and 71 of 74 reads succeeded.

**Tests.** `node_with_a_slower_fsync_than_the_majority_leads_no_shard` and `slow_fsync_of_a_majority_moves_no_leadership`.

**Cost.** The other nodes lead more than their share during the backoff.

**Limit.** `status` names the disk only once a write takes 10 s. Below that, only the node's log shows the resignation.

With fsyncs of 9 s on the leader and 2 to 6 s on a second node, every election needs a slow vote. The resignation left shards without a leader for 30 to 170 s in 4 runs, and reads succeeded afterwards.
Keeping that leader makes some reads fail for as long as its disk is slow.

The cause was the election timeout of 1 to 2 s: each term ended before its votes were durable, and the backoff needed several terms, each with fsyncs of its own. Each replica now samples the time from an append to its commit,
which needs the same fsyncs. If that took 2 s or more, a replica that has voted waits twice as long for the outcome, up to 16 s. The first campaign after a leader's death starts as early as before.
The test is `resignation_beside_a_second_slow_disk_elects_a_leader`; it was not repeated with real processes.
