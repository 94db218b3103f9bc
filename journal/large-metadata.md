# No node started with over 64 MiB of metadata

**Found by** an independent, model-run test, which registered and retired metrics with long enumerations.

**Symptom.** Every command succeeded. A node that restarted then never became ready, so a rolling restart stopped the cluster for good. No log line named a cause.

**Causes.** Only the active definitions had a limit. A node reads the whole metadata in one frame, and the transport silently dropped a frame above the 64 MiB of its queue.
Behind that waited a second hang: a read that takes over 5 s was repeated with the same timeout, and its late response discarded.

**Fix.**

1. A connection takes a frame of up to 1 GiB whenever less than 64 MiB waits for it. So small frames cannot starve a large one, and a dropped frame is logged.
2. A read of the metadata names the definitions that its caller has, by their count and digest, and the response omits those. Before, each change sent every definition to every node, which parsed them on its consensus thread.
3. The timeout of a node's fetch doubles each time that it is exceeded, up to 320 s. Metadata above 1 MiB uses the connection for transfers, and delays no heartbeat.
4. All definitions together are limited to 96 MiB of JSON, because each shard stores them too. A cluster that is above that still starts.

**Options.** Chunks would have needed a transfer state on the leader, and would have fixed only this message. The log entry that gives a shard its definitions, and the metadata that `recover` collects, had the same limit.
Dropping retired definitions is not possible, because closed epochs need them and reports name a metric by its index.

**Tests.** `frame_above_the_size_of_the_queue_arrives_behind_a_small_one`, `change_of_the_metadata_sends_no_known_definition`, `node_starts_although_the_metadata_takes_longer_than_the_timeout_of_a_call`,
`registration_limits_the_size_of_the_retired_definitions_too`, and on real processes `test_nodes_start_and_count_with_over_64_mib_of_metadata`.

That scenario registers 92 MB of definitions, restarts each node, counts a value, and recovers it from empty disks, with 2 shards. With 6 it filled a volume of 5 GB for all three nodes, because each replica stores the definitions in its log and its checkpoint.

**Cost.** A connection's queue can exceed 64 MiB by one frame. A read hashes 32 bytes per metric on each side.
