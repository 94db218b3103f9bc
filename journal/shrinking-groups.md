# Shrinking a group with two nodes down stopped the epochs

**Found by** independent, model-run tests of the cluster and of the operator's tools.

**Symptom.** With two of five nodes down, `node remove` of a third stopped the cluster time: no epoch started or closed. After `settings --replication-factor 3`, the open epoch did not close.

**Cause.** Raft keeps a retiring voter until the others can commit without it. The leader counted only the planned replicas, of which no majority was up.

**Fix.** It now counts the voters that exist:

- The cluster time also takes the clocks of retiring voters if the planned ones give no majority.
- The close counts the result files of retiring voters, which keep them until the assigned nodes have them.
- A new shard that has a majority only with a draining node starts with it as a retiring voter.
- If too few nodes are up for a new shard, it gets all of them, and only then nodes that are down.

So the removal waits, and ends once another node returns or is removed.

**Test.** The simulation's `epochs_start_and_close_while_a_shrinking_group_waits_for_two_of_five_nodes`.

**Cost.** None. Only the leader's proposals change.
