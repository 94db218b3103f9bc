# Relays' batches wait for a majority of the metadata group

**Found by** an independent, model-run test of the cluster.

**Symptom.** Of seven nodes with three replicas per shard, three of the five metadata voters were down, and every shard had its majority. Direct reports counted, but a value with 50 receipts
stayed unpublished until a third voter returned. Nothing was lost. That breaks P3, and the promise that a report does not need the metadata group. The documents were first changed to promise less, which is no fix, and that is undone.

**Cause.** The fix for the [stale collector](stale-collector.md) reads the metrics' revision from the metadata group before each batch. Release 0.3.0 does not.

**Not fixed.** The four nodes cannot tell this outage from a partition in which the three voters have registered a metric, and relays have confirmed its reports. A batch that the four accept then loses those reports without a mark.
In both histories the four hold the same state and get no message from the three. The relay's revision is the same too, if the client had its configuration from another relay. Only the envelopes differ, and the answer must not depend on them.
So while the metadata group alone registers a metric, any rule that delivers in the outage loses reports in the partition. That is the old bug, and worse than a delay, so its fix stays. These options were rejected on paper:

| Option | Flaw |
|---|---|
| Refuse only a batch with an unknown metric | The verdict tells the relay about an envelope's content. |
| Commit the known reports, and answer 503 | A relay repeats a refused batch, so the rest of its backlog still waits. |
| Ask a majority of all nodes, or of each shard | A metric commits without them. They would have to store each revision before any collector signs it, so a configuration would wait for them. They also cannot show that no `recover` has removed them. |
| Make every storage node a metadata voter | Each change and each batch would involve the whole cluster. Shards can still keep their majorities while that group does not. |

The third is the most promising, but needs a new protocol between collectors and shards. A cluster whose `replication_factor` tolerates any minority of its nodes is not affected while a majority is up, because its metadata group is at least as large.

**Tests.** `known_issue_relayed_reports_wait_for_the_metadata_majority`, and its control `relayed_reports_count_without_a_minority_of_the_metadata_group`.

**Later.** The known issue [is fixed](provisional-verdicts.md), and its test passes under a new name.
