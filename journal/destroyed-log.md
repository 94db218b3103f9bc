# A destroyed log cost all replicas of its node

**Found by** an independent, model-run test of the nodes.

**Symptom.** The files below `metadata/` were overwritten on two of three nodes. Both discarded their intact shards too, so `recover` continued from one replica and marked the epoch.

**Cause.** Only the sync marker tells a damaged log from a torn write. With both destroyed, the log passed as empty, and the peers took its lower position for [a rollback](rollback-detection.md) of the whole disk.

**Fix.** The node state has the node's own log positions too. A log that is empty although it has a saved position is damaged, so only its replicas are rebuilt.
A log that is merely shorter was left to the witnesses, which [lost reports](damaged-sync-marker.md).

**Tests.** `destroyed_metadata_directory_on_a_majority_costs_no_shard`, with overwritten, zeroed and removed files.

**Cost.** The state file has one more entry in its list of disks. Its format is the same.
