# A recovery dropped an epoch that its survivor had never seen

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The surviving metadata was older than an epoch's creation. A closed epoch then vanished without a mark, although a node had its result files. An open one started again, empty and marked, although its shards were intact.

**Cause.** The recovery skipped every epoch in a node's tombstone, and took result files only for epochs that the metadata listed. Shards cannot route or deduplicate a report without the epoch's hash key,
which only the replicas of the metadata group stored. A node's own copy of the metadata ended with its process.

**Fix.** Each node saves the last metadata that it has adopted in `metadata-copy/`, before it records a replica. That version is committed, so the recovery continues from it if it is later than every remaining log.
A replaced file is [overwritten](key-in-freed-blocks.md) before the node confirms a deletion. Nothing would wait for that on a node without storage, or after a node's removal, so those nodes and draining ones store no epochs.
An epoch that no copy has gets a [closed, incomplete record](unmarked-recovery.md), and [its result files](lost-close.md) from any node.

A key file beside the shards was rejected: they also need the epoch's placements, rules and randomness key, and relays need the reserved key of the next epoch.

**Tests.** `intact_shards_of_an_epoch_that_the_surviving_metadata_lacks_are_kept` and `epoch_and_metric_that_only_a_node_without_metadata_knows_are_kept`. With real processes, 60 of 60 confirmed reports count after the recovery, and none did before.
`removed_files_keep_no_key` and the search for keys in every seeded simulation cover the new files.

**Cost.** Each change of the metadata writes all of it on every node, with three more fsyncs, and later overwrites it. Storage nodes outside the metadata group now have the keys of open epochs on disk too.
