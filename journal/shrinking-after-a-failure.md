# Lowering the replication factor just after a failure stopped shards

**Found by** an independent, model-run test of the nodes.

**Symptom.** Of five nodes with factor 5, one was down. A second was killed, and `settings --replication-factor 3` followed at once. Some shards kept both of them as voters,
and had no leader with three of five nodes up. With 5 s between the failure and the command, they kept serving.

**Cause.** `select_replicas` drops replicas by zone and index, and keeps a node that is down but not yet lost. A leader removes a voter only if the remaining ones can commit,
but a follower that has just failed still counts as active.

**Fix.** Before it removes a voter, the leader appends an empty entry. Only a voter that has acknowledged it counts, so it was up after the placement changed.
A group without such a majority keeps its former voters until a node returns or is replaced. Dropping the nodes that are down first would not cover a failure that nobody has detected.

**Tests.** `shard_that_shrinks_just_after_a_second_failure_keeps_its_majority`, which pauses the second node.
It also passes without the check of the empty entry, so `shard_that_is_assigned_to_two_failed_nodes_keeps_its_majority` guards that.

**Cost.** One empty entry and one round trip for each change of a placement. Earlier releases know that kind of entry.
