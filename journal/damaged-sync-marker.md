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

**Limit.** Damage that removes the marker and the log's end leaves no trace if `node-state` was not saved after those records, which takes a second.
That is the known issue of a rollback without a trace.

**Tests.** `truncated_log_without_a_valid_marker_does_not_vote_while_its_witnesses_are_down`, `damage_of_the_last_write_before_a_power_loss_is_detected`,
`damaged_marker_is_corruption_only_beside_an_invalid_record`.

**Cost.** Each log write has two fsyncs in sequence instead of one. The effect on latency and throughput is not measured. No format changes.

**Open.** The periodic save of the marker is now redundant. Removing its jobs shifts the schedule of every simulation, and four scripted cases then failed:
`shard_that_shrinks_just_after_a_second_failure_keeps_its_majority`, `holder_with_older_metadata_serves_no_replaced_result_file` (in its setup),
`node_with_slow_links_leads_again_only_after_a_backoff` and `queued_appends_of_a_former_leader_delay_no_election`. They are not diagnosed, and may show other bugs. The save stays.
