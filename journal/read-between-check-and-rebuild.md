# A shard served a lower count between the check and the rebuild

**Found by** the fault simulation, once it drew old copies of all nodes: `--cluster-faults --store-outages` 1115 at `003509fb`, 1 of 300 runs.

**Symptom.** A row that had 6 clients was read with 5, unmarked, shortly before the epoch was rebuilt.

**Cause.** The check of the old disks ended by committing the log's positions. Each shard then refused reads if it lacked one of its own, and reported the loss within 500 ms.
But the shard that commits a report is not the one that counts it, so the others served their lower counts meanwhile.

**Fix.** The check asks each shard for those positions before its barrier, and ends only if all have them.

**Test.** `no_shard_serves_a_read_while_another_lacks_a_logged_commit`.

**Cost.** One more request per check or rebuild to each shard of which the log has a position.
