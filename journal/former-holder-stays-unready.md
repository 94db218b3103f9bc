# A node waited to catch up on shards that it had left

**Found by** an independent, model-run test of the nodes.

**Symptom.** One of five nodes was down, and the replication factor was lowered to 3. Another node restarted, and answered 503 for 112 s.

**Cause.** A former holder keeps its replica until every assigned node has the data. Readiness required each stored replica to catch up, which one that is no voter never does.

**Fix.** Readiness waits only for the replicas that the placement assigns to the node.

**Test.** `former_holder_becomes_ready_while_an_assigned_node_is_down`. With real processes the node was ready after 6 s.

**Cost.** None.
