# A paused replica was its shard's only way to a majority

**Found by** an independent, model-run test of the cluster.

**Symptom.** Replacing full disks one at a time stopped every shard for good at the second disk. So did the automatic rebuild, with one low disk and one dead node.

**Cause.** A node below its reserve paused once the placement named a majority with free space. One of those had no voter yet, and could not get one without the paused node.

**Fix.** A leader counts the voters that answer it and have space. If they are no majority, its ping says so, every low node keeps voting, and the cluster refuses reports.
A low node also votes again after one of its shards has had no leader for 5 s. It cannot count the voters itself, because a paused replica misses their changes.
In the first version it then stopped the intake too. An independent, model-run test showed that one low node that heard no peer made the healthy majority refuse every report.

**Tests.** `full_disks_are_replaced_in_turn`, `low_disk_votes_until_the_replicas_of_a_dead_node_have_moved` and `low_disk_that_hears_no_peer_does_not_stop_the_others`.

**Cost.** One field in the ping. Reports are refused until the new replica votes.
