# A shard that grew without its fifth node tolerated only one more failure

**Found by** an independent, model-run test of the cluster.

**Symptom.** The replication factor was raised to 5 while a node was down. Two other nodes failed, and it returned. With three of five nodes up, the shards that had had no replica on it elected no leader.

**Cause.** A replica chose a random identity, and became a voter only after it had joined and caught up. So those shards had four voters, and without a majority they could not add the fifth.

**Fix.** Five voters need the same majority as four. So if only the last voter of an odd number is missing, and its node is down, the leader adds it at once. Its *reserved identity* derives from
the node's disk and the placement's version, and the disk creates it only when it first sees that placement. An old copy of the disk would create it again, so such a replica waits for its witnesses like an initial voter.
The rule covers shards with no former holder. It does not cover the metadata group, because a node must read the metadata to learn of a placement.

**Tests.** `shard_that_grew_without_its_fifth_node_tolerates_two_failures`, and `old_copy_that_creates_its_reserved_identity_again_waits_for_its_witnesses`, which loses acknowledged reports without that wait.

**Cost.** It needs cluster version 4. After a boot, such a new replica waits up to 8 minutes for witnesses that are down, as other voters do.

**A regression.** An independent, model-run test found a wait that this fix added. Until the new voter had caught up, a [copied disk](copy-without-a-witness.md) took it for a witness that had lost its replica.
So if the directories of four of five nodes moved in that time, and the other node was down, those shards waited for it. An empty replica with the reserved identity that the copy knows now counts as intact.
It could be an old copy too, but so could any witness with a log: the protocol does not detect two old copies whose other witnesses are all down.
The test is `moved_majority_with_an_empty_reserved_voter_serves_without_the_fifth_node`.
