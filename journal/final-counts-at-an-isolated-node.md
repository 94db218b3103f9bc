# An isolated node called an incomplete epoch final, and denied a registered metric

**Found by** a review of the code, and for the metric an independent, model-run test of the cluster.

**Symptom.** Node 1 was partitioned, and the others marked a closed epoch as incomplete. `export --epoch 0` asked node 1, wrote `final` counts and exited with 0.
For a metric that was registered during the partition, that node answered 404, and the commands asked no other.

**Cause.** The node took both verdicts from its own metadata.

**Fix.** It confirms them with a linearizable read. If that fails, an unknown metric gets 503. A closed epoch stays readable, because it needs no majority,
but has `is_stale`, and is labelled `unconfirmed` in exports, commands and the dashboard. The commands first look for a node that reaches the metadata leader, and warn if there is none.

**Tests.** `node_that_may_have_missed_a_mark_labels_no_count_as_final`, `node_without_a_leader_denies_no_metric`, `numbered_epoch_is_read_at_a_stale_node_only_if_all_are_stale`,
and the dashboard's "a closed epoch at a stale node is not called final".

**Cost.** A trend or a read of a closed epoch takes a round trip to the metadata leader, or 2 s at a node that has not noticed a partition.
A node starts one such read per tick, so consecutive cached reads on loopback take 60 ms instead of under 2 ms.
A node of release 0.3.0 still answers `final`. `/v1/metrics` is still the node's own list.
