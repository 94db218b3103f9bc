# Lowering the replication factor just after a failure stops shards

**Found by** an independent, model-run test of the nodes. It is not fixed.

**Symptom.** Of five nodes with factor 5, one was down. A second was killed, and `settings --replication-factor 3` followed at once. Some shards kept both of them as voters,
and had no leader with three of five nodes up. With 5 s between the failure and the command, they kept serving.

**Cause.** `select_replicas` drops replicas by zone and index, and keeps a node that is down but not yet lost. A leader removes a voter only if the remaining ones can commit,
but a follower that has just failed still counts as active.

**Why it is not fixed.** Dropping the nodes that are down first does not cover a failure that nobody has detected. The leader would need an answer from the remaining voters
after the change of the placement. That was not attempted.

**Workaround.** Lower the factor while all nodes are up. A stopped shard needs one of its two missing voters.

**Tests.** `known_issue_shard_that_shrinks_just_after_a_second_failure_loses_its_majority`, which pauses the second node.
