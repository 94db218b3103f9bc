# A node that missed the cluster's growth never voted

**Found by** an independent, model-run test of the cluster.

**Symptom.** Node 3 was down while nodes 4 and 5 were added. With nodes 3, 4 and 5 up, no group elected a leader.

**Cause.** After a start, a replica ignores Raft messages until a majority of its voters has checked its disk. It counted only the voters in its own outdated configuration.

**Fix.** A node that sends the replica a Raft message counts as a voter too. The remembered voters remain its witnesses, so a copy or a rebooted disk still waits for them.

**Test.** `node_that_missed_the_growth_of_its_groups_votes_with_the_new_voters`.

A shard that had no replica on that node needed [another fix](growth-without-a-node.md).
