# A recovery dropped an epoch that its survivor had never seen

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The surviving metadata was older than an epoch's creation. A closed epoch then vanished without a mark, although a node had its result files. An open one lost its intact shards, and was marked.

**Cause.** The recovery skipped every epoch in a node's tombstone, and took result files only for epochs that the metadata listed.

**Fix.** Such an epoch gets a [closed, incomplete record](unmarked-recovery.md), and [its result files](lost-close.md) from any node.

**Not fixed.** The shards of an open epoch are still discarded. They cannot route or deduplicate a report without the epoch's hash key, which only the metadata has. A second copy beside the shards
would keep them usable, but it also opens the epoch's envelopes, and an epoch's files are not overwritten when they are deleted.

**Tests.** `epoch_and_metric_that_only_a_node_without_metadata_knows_are_kept`, and `known_issue_intact_shards_of_an_epoch_that_the_surviving_metadata_lacks_are_kept`.

**Cost.** None.
