# Three known issues that are limits

**A backlog that exceeds the drain space.** A close must count every confirmed report, which needs space on the nodes. Relays confirm reports without asking the nodes,
so that uploads survive an outage, and the backlog can exceed any space that was reserved in advance. The close can thus wait or give reports up, and only the operator may choose the second.
`backlog_above_the_drain_space_waits_at_the_relays_until_space_is_freed` asserts that the wait loses nothing.

**Another program that takes all free space.** A node hands its reserve to its own writes by releasing it, and the file system gives released blocks to whoever writes first.
Writing into preallocated blocks would avoid that race for the logs and the node state on ext4, and so would keep reads available for longer. It would not guarantee the close:
the size of the results is unknown until then, and a copy-on-write file system needs free blocks even for an overwrite. Only a volume or quota of the node's own does.
`epoch_closes_unmarked_once_a_program_that_took_the_reserve_file_frees_space` asserts that the wait loses nothing. A [later fix](released-blocks.md) showed that the race can be made short enough.

**Two clocks that stay ahead together.** Replicas that restart with clocks 8 days ahead observe exactly what they would after an outage of 8 days, when the key must be destroyed.
A longer delay only moves the boundary, and keeps an ended key for that long. The cluster's time cannot decide either, because the cluster must not be able to prolong a key.
`known_issue_all_clocks_ahead_for_over_six_hours_destroy_the_key` asserts the boundary from one side, and `all_clocks_ahead_for_hours_destroy_no_key_with_or_without_a_restart` from the other.
