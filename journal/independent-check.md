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
disk was filled first could not write `node-state` and did not confirm the deletion. `8460424` fixed it.

On separate 2-core VMs under a saturating load, `450992e` gave:

| Nodes | Faults | Acknowledged reports | Reports/s | Longest reveal lag | Violations |
|---|---|---|---|---|---|
| 3 | Power loss of one node twice and of all twice; symmetric, one-way and partial partitions; one machine destroyed and replaced | 90,077,148 | 68,000 to 397,000 | 86 s | 0 |
| 5 | The same, with two nodes in the first power loss and in the minorities | 60,047,316 | 80,000 to 244,000 | 69 s | 0 |
| 3 | Power loss of one node twice and of all twice; symmetric and one-way partitions; one disk erased | 35,029,606 | 116,000 to 367,000 | 16 s | 0 |

## A second reading

Before the release, a second model that had not read the implementation listed the promises again. It added 11 scenarios,
for the runbook, cached queries, interrupted membership changes, an old disk after a close, and the rows of a large run.
None found a defect, and none has been run against an injected one.

It also reviewed the two commits that had changed failing scenarios. Both had valid causes, but each had lost a
requirement, now restored: after `bba1d5f` a scenario could pass although its background load never started, and after
`b79f9bb` no reveal was required while the stalled connections were open.

| Commit | Scenarios passed | Failure |
|---|---|---|
| A development build before `e9fed08` | 23 of 24 | `300_epochs`: a node's files grew from 49 to 122 |
| `e9fed08` | 58 of 59, without overload | The same, from 50 to 125 |
| `5a69ee9` | 60 of 60 | |

After 315 epochs the metadata log still had all of its 91 segments, despite checkpoints. `5a69ee9` fixed that, and the
scenario passed unchanged.

One observation is open. Just after `node remove`, `status` with an outdated `cluster.json` showed all nodes down, as "the
view of one node". That was probably the removed node, which was still running and first in the file.

### What the overload scenario compares with

The capacity was first a 25 s reading from before the overload. It is now the closed-loop rate of a second cluster over the
same two minutes of its epoch. The load and the 80% limit are unchanged, and the change was reviewed before the quiet runs.
These are all runs since then, in reports per second:

| Machine | 25 s reading | Under overload | Control: 25 s reading | Control: capacity | Old ratio | New ratio |
|---|---|---|---|---|---|---|
| Shared, development build | 76,207 | 76,975 | 61,584 | 76,923 | 101% | 100% |
| Quiet 8-core VM, `5a69ee9` | 159,673 | 122,126 | 94,954 | 124,495 | 76% | 98% |
| The same | 115,287 | 109,646 | 103,657 | 122,324 | 95% | 90% |

The old comparison would have failed the first quiet run. In that run, the same 25 s measurement of two identical clusters
differed by 68%, and the cause is unknown. The two quiet controls differed by 2%. The 25 s reading still sets the offered
rate, which was 3.8 and 2.8 times the capacity.

## Mistakes

- The overload scenario then passed, on what was meant to be a newer binary. A checksum showed the same file. The
  throughput was 79,477/s, but the capacity had been measured as 82,675/s. One run of it therefore proves little.
- Five first failures were defects of the check: two because the simulator exits when it starts during an outage, one
  from the URLs of removed nodes, one from sealing for longer than the epoch, and one from a 60 s timeout on connections
  whose documented limit is 120 s. The leak search also once reported published values of another metric.
- Two paused nodes once exited without a log line. The shell that had started the run in the background had just ended,
  which sent them SIGHUP; a stopped `sleep` did the same. Run the scenarios in the foreground.
- Eighteen scenarios in parallel, with other builds on the shared machine, raised the load average to 250. Four is a better number.
- Two failures of the second reading were its own: a new scenario used a wrong key of `/v1/status`, and the final
  reads on separate machines were first started while one node was still off. The same history was checked after its restart.
