# An independent check of the promises

## Problem

Tests that are written with the implementation share its assumptions. This check was written by a model that read only
the requirements, the documentation and `--help`, and that used the binary as a black box. Its client matched the test
vectors and interoperated on the first run, so `docs/protocol.md` is sufficient.

## Choices

| Question | Choice | Rejected, without building it |
|---|---|---|
| Oracle | Per row, a lower bound from acknowledged reports and an upper bound from attempted ones, at the time of each read | Comparing only final counts, which misses stale reads and early reveals |
| Partitions | A preloaded `connect` sends each pair of nodes through its own proxy | Firewall rules, which need privileges or more programs |
| Power loss | A preloaded `fsync` stores the synced size, and the harness truncates to it | `kill -9` alone, which keeps the page cache |
| Failed fsync | Returns EIO and punches a hole over the unsynced tail | Returning only the error, which a node that repeats just the fsync would survive |

## Can it fail?

A build with 18 switchable defects ran once against the scenario most likely to show each. That build had the first
finding below, so these runs registered a metric before each wait for full replication.

| Defect | Scenario | Outcome |
|---|---|---|
| `count_losing_copy` | `kill_each_node_then_all` | Caught: 218 clients published, 179 sent |
| `skip_fsync` | `kill_each_node_then_all`, and real power loss | Caught in both: the cluster never serves again |
| `threshold_minus_one` | `kill_each_node_then_all` | Caught, but not by the P2 check: `init` refuses threshold 49, and with a lower minimum a group of 50 never appears |
| `refuse_unknown_outcome` | `statuses_are_truthful…` | Caught: a report with 410 was stored. `fiftieth_share_at_the_close` missed it, having no kill, so this scenario was added. |
| `one_barrier_round`, `nine_barrier_rounds` | `fiftieth_share_at_the_close` | Caught: inner rows of a 16-layer group are missing |
| `stale_reads` | `isolated_minority` | Caught: a published row disappears |
| `flush_outside_log` | `repeated_power_loss…` | Caught: a reveal times out |
| `snapshot_without_outbox`, `index_ahead_of_state`, `channel_blocks` | `crashes_across_checkpoints` | Caught: a reveal times out |
| `index_behind_state` | `crashes_across_checkpoints` | Caught: 159 reports published, 158 sent |
| `close_with_one_copy` | `close_waits_for_a_majority…` | Caught: `closed` with one copy |
| `no_result_repair` | `damaged_results_are_repaired` | Caught: the files stay damaged |
| `empty_disk_votes`, `old_disk_votes` | `damaged_disk` | Caught: replication never recovers, and the history has decreasing counts |
| `acknowledge_after_close` | `fiftieth_share…`, `statuses_are_truthful…` | **Missed**: no acknowledged report was dropped |
| `purge_above_checkpoint` | `crashes_across_checkpoints` | **Missed**: all counts were exact |
| `boot_from_stale_metadata` | `node_that_missed_the_close…` | **Missed**, also with 500 ms per fsync: the node still deleted before it was ready |

The causes of the three misses are unknown from outside. Unit tests show that each history check, including that of P2,
fails on a history that violates it.

## Findings in commit 450992e

No run showed a lost report, a wrong count or a leak.

| Finding | Evidence |
|---|---|
| After a plain restart, `status` listed the node's metadata replica as unhealthy while that group was idle | 9 scenarios timed out. They passed unchanged after the fix. |
| Saturation let the slowest replica fall behind | With 3 of 3 machines up and no fault, the open epoch tolerated 0 failures |
| New epochs were placed on nodes that were already down | With 2 of 6 nodes dead, 5 later epochs each had a shard without a majority |
| Three times the capacity reduced the throughput to 66% | 86,270 reports/s against a capacity of 130,604 |

In `b79f9bb`, `full_disk` failed. For 2 minutes after the close, late reports got 503 instead of 410, and the node whose
disk was filled first could not write `node-state` and did not confirm the deletion.

## Mistakes

- The overload scenario then passed, on what was meant to be a newer binary. A checksum showed the same file. The
  throughput was 79,477/s, but the capacity had been measured as 82,675/s. One run of it therefore proves little.
- Five first failures were defects of the check: two because the simulator exits when it starts during an outage, one
  from the URLs of removed nodes, one from sealing for longer than the epoch, and one from a 60 s timeout on connections
  whose documented limit is 120 s. The leak search also once reported published values of another metric.
- Two paused nodes once exited without a log line. The shell that had started the run in the background had just ended,
  which sent them SIGHUP; a stopped `sleep` did the same. Run the scenarios in the foreground.
- Eighteen scenarios in parallel, with other builds on the shared machine, raised the load average to 250. Four is a better number.
