# A node that was cut off denied an epoch that had started

**Found by** the fault simulation's check of timely reveals. It was not shown with real processes.

**Symptom.** A read of a shard at a node that had been cut off for 60 s failed with "epoch does not exist", although the majority had published rows of that epoch.

**Cause.** The node answered from its own copy of the metadata, which lacked the epoch.

**Fix.** A shard of an epoch that has started by the node's clock, but is beyond its metadata, is unavailable instead.

**Tests.** `epoch_that_a_node_has_missed_is_unavailable_there`.

**Cost.** None.
