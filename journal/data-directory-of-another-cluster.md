# A node on another cluster's data directory destroyed or corrupted the results

**Found by** an independent, model-run test.

**Symptom.** Node 3 started once on the `data/` of a trial cluster. The two intact nodes took it for a witness of their rollback and deleted all replicas, and `recover` continued from the trial's metadata: 0 of 100 reports.
With the initial `data/` of an earlier run of `init`, the cluster was healthy, closed an epoch as complete with 200 of 300 reports, and node 3 served them under another metric.

**Cause.** Nothing on a disk named its cluster. All initial disks and replicas have the same IDs, so Raft took two different initial states for equal.

**Fix.** `init` writes a random `cluster.id` to each configuration and each data directory, and a node refuses to start if they differ.

An ID that the cluster draws by itself would cover those too. But a restore from before that draw yields a second ID, and nodes that then ignore each other. The CA and the recovery key are no identity, because the operator replaces them.

**Tests.** `node_refuses_the_data_directory_of_another_cluster`.

**Clusters of earlier releases** have no `cluster.id`, so they still accepted each other's disks. Their metadata has gained two random IDs since, one for the report log and one for the relays.
Each ping now has those of its disk, and a node ignores a peer if they have an ID of the same kind and none is equal. One equal ID suffices, so a second draw after a restore separates no nodes that have a log.
A disk without any ID shows its last randomness key instead, which an upgraded cluster must know. `status` lists `disk_foreign`. The test is `disk_of_another_cluster_is_named_and_replaces_no_intact_one`.

**Cost.** A cluster from release 0.3 has no ID until its upgrade is complete. Without a log, a majority that returns from copies from before the upgrade draws a second ID, and the other nodes must then be erased.
