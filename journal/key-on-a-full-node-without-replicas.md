# A full storage node without replicas kept a closed epoch's key

**Found by** an independent, model-run test of the nodes.

**Symptom.** A node was added, and another program filled its volume before it had a replica. 20 s after the close it still had the epoch's key, and the deletion was unconfirmed.

**Cause.** Since [every node stores the metadata](epoch-unknown-to-the-survivor.md), a storage node has keys without having a replica. It removes the old copy only after writing the new one,
and only a node with replicas allocated the reserve file.

**Fix.** Every node that may store keys allocates the reserve file.

**Tests.** `full_storage_node_without_replicas_erases_the_key_of_a_closed_epoch`.

**Cost.** Such a node allocates 1/32 of `disk_reserve_mib` before its first replica.

**Limit.** A node that has never had more than `disk_reserve_mib` free has no reserve file. If its volume fills, `status` shows the deletion as unconfirmed until it has space.
