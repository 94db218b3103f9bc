# Four faults around the store stopped the cluster

**Found by** an independent, model-run test on real processes.

| Trigger and effect | Cause | Fix | Test |
|---|---|---|---|
| One burst of 20,000 reports/s on a link of 10 Mbit/s to the store. The goodput fell to 0, and stayed there after the load. | Each node repeated 8 large writes at once. They shared the link, so each timed out again. | A node repeats one write of 64 KiB or more at a time, in turn | `large_writes_are_repeated_one_at_a_time_and_in_turn` |
| The link from the metadata leader to the store dropped packets above 1,400 bytes. It kept leading, no epoch closed, and two epochs later all nodes refused reports. | The probe was an empty object, whose success ended the failure | The probe has 16 KiB, and a smaller write than the failed one proves nothing | `failure_of_a_write_ends_only_with_one_that_exceeds_a_packet` |
| The metadata leader restarted during an outage of the store. The next epoch did not start, and every node failed `/healthz`. | A leader trusted only a snapshot that it had loaded itself | Without one, it trusts the committed record that the key is logged. An epoch that waits for the store fails no health check. | `new_leader_starts_the_epoch_whose_key_is_logged_and_no_node_turns_unhealthy` |
| One follower's link dropped the store's large packets. A rebuild stayed at 87%, with every read refused. | An assignment stayed with its node for as long as that answered | An idle node repeats an assignment that is 10 s old, and the first to finish ends it | `idle_nodes_repeat_the_assignments_of_one_whose_reads_hang` |

For the first, a timeout that grows with each failure was considered. It would also grow during an outage that drops packets, and then delay the return by minutes.

**What remains.** Each node still repeats one write of up to 4 MiB within 26 s, so the link needs about 160 kB/s for each node.
