# `status` was healthy although no node had a collector

**Found by** a model-run review of the known issues.

**Symptom.** A cluster whose configurations all lacked `[collector]` took no report, and had no cause.

**Cause.** `no_collector` assumed that every storage node has a collector unless the cluster has collector-only nodes.

**Fix.** A storage node counts only if it reports its collector.

**Tests.** `cluster_of_storage_nodes_without_a_collector_is_critical`.

**Cost.** None.
