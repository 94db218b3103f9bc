# `node remove` left no collector, or fewer nodes than the replication factor

**Found by** an independent, model-run test.

| Symptom | Cause | Fix |
|---|---|---|
| After `node remove 4 --no-wait`, the last collector could be removed, and no report was accepted | The check counted directories with a `config.toml`, also those of removed nodes and of nodes that had never started | It counts the members that are not draining. A collector that is up needs another one that is up. |
| A replication factor of 7 stayed on three nodes | The factor may be set before the added nodes start, and the removal of a node that had never started was not checked | Such a removal is refused while a factor above 3 needs that node |

Counting only started nodes when the factor is set would not work for `init`, where none has started.

**Tests.** `collector_that_is_removed_or_has_never_started_replaces_no_other` and `replication_factor_does_not_outlast_nodes_that_never_started`.

**Limit.** The command checks the collectors, and the admin API does not, since the metadata does not record which storage nodes have one.
