# A damaged log passed for a torn write

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Node 3 lagged, and one bit flipped in node 1's segment. Node 1 truncated its log there and voted under its old identity, in two cases:

| The sync marker | The other holder | Of 30 published values | With the fix |
|---|---|---|---|
| Has a flipped bit too | Down for 20 s | 16 to 18, marked | 30 |
| Has a flipped bit too | Empty disk | 17 to 18, unmarked | `recover` marks the epoch |
| Is outdated by a power loss | Empty disk | 18, unmarked | `recover` marks the epoch |

In the last two rows no intact copy exists, and none of the values remains, because a damaged log is replaced as a whole.

**Cause.** Only the marker showed that records were fsynced. An invalid one counted as position 0, and a valid one was fsynced once a second.
The position in `node-state` counted [only for an empty log](destroyed-log.md). The metadata log has the same code.

**Fix.**

- The marker is fsynced before the records are acknowledged, and a start no longer truncates it.
- The log must also reach the position in `node-state`. A copied directory is exempt, because its state may be later than its logs. It waits for its witnesses anyway.
- An invalid record beside a marker with a wrong checksum is damage.

Classifying the tail by its content would spare the fsync. But a zeroed sector looks like a torn write, and a file system that exposes
old blocks after a power loss would cost the replicas of all nodes at once.

By reading, the other files do not have the mistake: a relay with a torn journal asks its peers, and an invalid trim mark makes it expect more data, not less.

Damage that removes the marker and the records since the last save of `node-state` [needs the witnesses](lost-sync-marker.md).

**Tests.** `truncated_log_without_a_valid_marker_does_not_vote_while_its_witnesses_are_down`, `damage_of_the_last_write_before_a_power_loss_is_detected`,
`damaged_marker_is_corruption_only_beside_an_invalid_record`. Each of these fails without its part:

| Part | Test |
|---|---|
| A valid marker is not truncated | `marker_keeps_its_position_at_any_step_of_the_first_write_after_a_start` |
| A zeroed marker counts as missing | `torn_write_beside_a_zeroed_marker_is_no_corruption` |
| Zeros are no invalid record | `preallocated_zeros_beside_a_damaged_marker_are_no_corruption` |
| A copy stays exempt until it is verified | `unverified_copy_keeps_its_replicas_when_its_log_is_copied_again` |
| A start records the positions that it has recovered | `damage_of_a_record_that_a_start_has_recovered_without_a_marker_is_detected` |

**Cost.** Each log write has two fsyncs in sequence instead of one. See [the measurements](cost-of-the-fixes.md). No format changes.

**The periodic save** of the marker is redundant, but removing its jobs shifts the schedule of every simulation. Of four scripted cases that once failed without it, two now pass.
`node_with_slow_links_leads_again_only_after_a_backoff` and `queued_appends_of_a_former_leader_delay_no_election` fail in their common setup, which also fails for 1 of 12 other seeds with the save.
Its link limit is close to the load. In that seed the link carried the load for 10 minutes, so the leader had no reason to step down. The save stays.
In a trace of 24 seeds, node 1 stepped down in all 20 whose links had a backlog of over 10 s, in one of them after the setup's timeout. In the other 4, the sampled backlog stayed below 0.3 s.
