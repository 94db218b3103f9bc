# A shard that grew without its fifth node tolerated only one more failure

**Found by** an independent, model-run test of the cluster.

**Symptom.** The replication factor was raised to 5 while a node was down. Two other nodes failed, and it returned. With three of five nodes up, the shards that had had no replica on it elected no leader.

**Cause.** A replica chose a random identity, and became a voter only after it had joined and caught up. So those shards had four voters, and without a majority they could not add the fifth.

**Fix.** Five voters need the same majority as four. So if only the last voter of an odd number is missing, and its node is down, the leader adds it at once. Its *reserved identity* derives from
the node's disk and the placement's version, and the disk creates it only when it first sees that placement. An old copy of the disk would create it again, so such a replica waits for its witnesses like an initial voter.
The rule covers shards with no former holder. It does not cover the metadata group, because a node must read the metadata to learn of a placement.

**Tests.** `shard_that_grew_without_its_fifth_node_tolerates_two_failures`, and `old_copy_that_creates_its_reserved_identity_again_waits_for_its_witnesses`, which loses acknowledged reports without that wait.

**Cost.** It needs cluster version 4. After a boot, such a new replica waits up to 8 minutes for witnesses that are down, as other voters do.

**Limit.** An independent, model-run test found a wait that this fix adds. Until the new voter has caught up, a [copied disk](copy-without-a-witness.md) does not count it as a witness.
So if the directories of four of five nodes move in that time, and the other node is down, those shards wait for it or for `node accept-disk`. The wait remains, because an old copy
that has created the reserved identity again is just as empty. The test is `known_issue_moved_majority_with_an_empty_reserved_voter_waits_for_the_fifth_node`.
Commit 4d17e7b counted the empty voter as a witness, which ended the wait. It was reverted, because two old copies could then lose reports without a mark.
