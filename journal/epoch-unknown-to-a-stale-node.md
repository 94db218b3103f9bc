# A node that was cut off denied an epoch that had started

**Found by** the fault simulation's check of timely reveals. An independent, model-run test of the first fix showed that the operator API still answered 404.

**Symptom.** A read of a shard at a node that had been cut off for 60 s failed with "epoch does not exist", although the majority had published rows of that epoch.

**Cause.** The node answered from its own copy of the metadata, which lacked the epoch.

**Fix.** A shard of an epoch that has started by the node's clock, but is beyond its metadata, is unavailable instead.
The operator API looks the epoch up before it reads a shard. For such an epoch it now asks the metadata leader, and answers 503 without one.

**Tests.** `epoch_that_a_node_has_missed_is_unavailable_there` and `node_without_a_leader_denies_no_epoch_that_has_started`.

**Cost.** Such a request waits up to 2 s for the leader.
