# A paused replica was its shard's only way to a majority

**Found by** an independent, model-run test of the cluster.

**Symptom.** Replacing full disks one at a time stopped every shard for good at the second disk. So did the automatic rebuild, with one low disk and one dead node.

**Cause.** A node below its reserve paused once the placement named a majority with free space. One of those had no voter yet, and could not get one without the paused node.

**Fix.** A leader counts the voters that answer it and have space. If they are no majority, its ping says so, every low node keeps voting, and the cluster refuses reports.
A low node says the same after one of its shards has had no leader for 5 s. It cannot count the voters itself, because a paused replica misses their changes.

**Tests.** `full_disks_are_replaced_in_turn` and `low_disk_votes_until_the_replicas_of_a_dead_node_have_moved`.

**Cost.** One field in the ping. Reports are refused until the new replica votes.
