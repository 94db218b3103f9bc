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

[Later scenarios](#the-three-missed-defects) catch these three. Unit tests show that each history check, including that of P2,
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

Just after `node remove`, `status` with an outdated `cluster.json` showed all nodes down, as "the
view of one node". That was probably the removed node, which was still running and first in the file. A removed node now
answers 503 there.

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

## A third reading

For the release check, a third model listed 88 promises from the requirements and the documentation before it opened
the scenarios. Of the implementation, it saw only the lines that the injected defects replace. The comparison added 43
scenarios and variants, and a history check that an epoch's totals never decrease. The largest gaps were zones, faults
during an export, Oblivious HTTP, the archive, persistent connections and overlapping faults.

| Finding in `32f518e` | Evidence | Outcome |
|---|---|---|
| The spread over zones was never restored | After an outage of zone c beyond `rebuild_delay_s`, all 12 shards kept two replicas in one zone. An epoch that was created during a 23 s outage became unreadable when the next zone failed. | Fixed |
| A shard without a majority was reassigned | `status` no longer named the nodes that had its data | Fixed |
| A crash leaves partial files in an archive directory | `girasol.m00.jsonl#1` beside a complete manifest | Documented |

The first draft of `each_zone_fails` stopped the next zone 1.3 s after the previous one had returned, which no promise
covers. Before its first commit, it was changed to wait until `status` shows the spread.

### The three missed defects

Each needed a state that the earlier faults did not produce. Each scenario failed in one run with its defect, and passes
without it.

| Defect | Scenario and fault | Failure |
|---|---|---|
| `acknowledge_after_close` | `delayed_past_the_close`: a collector's links stall across the close, while unwritable results keep the shards alive | 168 reports acknowledged, 50 accepted |
| `purge_above_checkpoint` | `while_checkpoints_lag`: only the fsyncs of checkpoints are slow, so the applied index is far ahead when one completes | After power loss the log does not continue from the checkpoint, and no report is accepted |
| `boot_from_stale_metadata` | `does_not_create_a_closed_epoch`: a stalled fsync of `node-state` stops a node between logging an epoch's creation and creating its replicas | It creates the closed epoch's directory at its next start |

Two guesses for the last one were wrong: two stale replicas that return together, and a node with only inbound
connections. Both stay as scenarios. The condition that worked came from a model that had read the implementation.

### Failures of the check itself

- On `33d357f`, the leak search reported `value-8a667ade83` in a checkpoint. No client had sent it. It was the published
  `value-8a667ade85`, cut 4 bytes before the end of a 4,096-byte block and followed by the byte `3`. Values now have a fixed
  suffix as well, and `planted_value` shows that the search still finds a sealed one.
- On `1153eed`, seven parallel scenarios shared 4 cores with other work, at a load average near 100, and 4 of 91 failed.
  Two were still preparing their reports when the epoch ended; they are unchanged. Two ended before their background load had
  started, so the harness now waits for it.

### Results on the release candidates

| Commit | One machine | Separate machines, 3 and 6 nodes |
|---|---|---|
| `d9dfaaf` | 103 of 103 | 98,978,120 and 180,969,098 reports, no violation |
| `ef3f7e6` | 102 of 103 | 103,293,812 and 211,287,185 reports, no violation |

`ef3f7e6` fixes an abort with TLS 1.2 clients. This check did not find it, because it has no such client.

The failure is the overload scenario's throughput. After it, four more runs on separate VMs were decided in advance, and one of
them failed too. The scenario is unchanged. These are all of its runs on both commits, in reports per second:

| Commit and machine | 25 s reading | Under overload | Control: 25 s reading | Control: capacity | Ratio |
|---|---|---|---|---|---|
| `d9dfaaf`, shared | 104,900 | 108,122 | 104,987 | 107,386 | 101% |
| `ef3f7e6`, shared | 124,144 | 127,320 | 130,523 | 161,758 | 79% |
| `ef3f7e6`, four 8-core VMs | 124,467 | 128,215 | 141,870 | 163,630 | 78% |
| | 199,879 | 188,060 | 243,850 | 217,401 | 87% |
| | 169,811 | 168,874 | 177,139 | 172,325 | 98% |
| | 127,535 | 147,820 | 153,384 | 149,899 | 99% |

The two 25 s readings of a row measure the same thing about 4 minutes apart, and differ by up to 22%. That is as much as the
scenario's margin, so these runs cannot separate a real cost of overload from a varying core speed. The second reading was never
the lower one, which is unexplained as well.

So six clusters of `ef3f7e6` on an idle machine each alternated both loads, in eight balanced intervals of 18 s after 5 s of ramp-up,
without the recording clients and without verifying the rows. The overloaded intervals reached 96, 96, 100, 102, 106 and 112% of the closed-loop ones, while intervals
of the same load differed by a third or more. The profiles of both loads were alike. That points to noise in the scenario's single
comparison, but does not cover an effect that needs two minutes of overload. The scenario is unchanged.

## Relays

The spool's own seeded simulation damaged one file at a time, and its segments had one block. An uploader written from the protocol page,
with a receipt as the acknowledgement, lost confirmed reports in 9 of its first 30 scenarios. Each cause now has a test in `crates/spool/tests`.

| Cause | Counted of confirmed | Fix |
|---|---|---|
| A restarted relay trusted segment headers, so it was healthy with damaged copies, and the next fault hit the other copy | 3,454 of 3,916 | It reads its segments in the background, and peers call it replicated only afterwards. Reading at the start would keep a relay with a day's backlog offline for minutes. |
| The copy of a damaged segment removed the intact journals that its header lists | 19,401 of 19,438 | Only a verified, complete segment supersedes files |
| A damaged copy refused its replacement, so with two of them a relay never became healthy | | A longer copy replaces it |
| A relay stayed healthy when a peer returned with the only copies of what it had lost | Simulation only | Each peer must confirm once |
| A takeover waited 30 s, but a 24 s grace period leaves 6 s after the last upload | 16,056 of 24,000 | The delay is at most half of the time to the delivery deadline |

The first regression test for the second cause passed without the fix, because a damaged segment of one block is simply erased.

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

## Overload and long runs of ef3f7e6

Under overload, a cluster must accept 80% of what a control cluster accepts without overload. Two of five runs missed that.
All five kept P1 to P4 and the memory limit. The likely cause is the machines' varying speed: six clusters that
alternated both loads every 23 s reached 96 to 112%; their rows were not verified.

| Machine | Reports/s under overload | Control | Share | Peak RSS |
|---|---|---|---|---|
| The shared VM | 127,320 | 161,758 | **79%** | 690 MiB |
| Four 8-core VMs without other work | 128,215 | 163,630 | **78%** | 731 MiB |
| | 188,060 | 217,401 | 87% | 761 MiB |
| | 168,874 | 172,325 | 98% | 758 MiB |
| | 147,820 | 149,899 | 99% | 723 MiB |

From epoch 50 to epoch 300, a node went from 293 to 257 MiB of RSS and from 36 to 35 files besides its results, and kept
237 descriptors. The value with a million junk shares appeared after 120 s, and other values took under 1 s meanwhile.

## Separate machines

Two clusters of commit `ef3f7e6` ran on 2-core VMs in three zones, with HTTPS, 3 replicas, 75 s epochs and a 20 s grace period.
For 10.5 minutes, an 8-core VM per cluster ran the recorders and three loads with `keyed-hash` randomness: closed-loop `girasol` in
batches of 1,000, and 3,000 reports/s each of single `girasol` and batched `deep`. The randomness replicas shared two
nodes' machines and their faults. Power loss discarded all unsynced writes. The faults were, in order:

1. Power loss of one zone, then of all three.
2. A symmetric, a one-way and a partial partition between zones.
3. A 30 s pause of one zone.
4. Lost, reordered and duplicated packets in one zone, with power loss of another.
5. One machine destroyed, and replaced by an empty one.
6. `node add` and `node remove`, with power loss of a zone, which stayed down through two closes.

| Measure | 3 nodes | 6 nodes |
|---|---|---|
| Violations | 0 | 0 |
| Reports acknowledged | 103,293,812 | 211,287,185 |
| Reports in the final totals | 103,293,812 | 211,287,185 |
| Mean reports/s, outages included (the VMs' speeds vary) | about 160,000 | about 330,000 |
| Longest time for which an export omitted a due row | 1.8 s | 4.5 s |
| Duration of `node remove` | 3 s | 89 s; it ended seconds after the zone returned |

A byte search found sealed shares on the nodes that had missed the closes. Those epochs' directories were gone when the nodes
first answered `/healthz` with 200. After the last close, the search found no share on any node.

## Release 0.3

The scenarios ran on 8-core VMs, first at `6f25830` and then with the first fix below.

| Finding | Outcome |
|---|---|
| Collectors announced a restored randomness replica's outdated key for the next epoch. Relays prefetched and pinned it, and refused that whole epoch. | Fixed in `2f94f7f`. A reseed that relays could not learn of had the same effect, [fixed later](next-epoch.md). |
| A removal during another node's outage shrank groups to two voters (seed 2611, relay seed 1166) | Fixed in `d035601` |
| Relay seeds 1131, 1281, 1311, 6111, 6252 and 6272 deliver 1 to 20 s later than the simulation allows | Open at that commit |
| Relay seeds 8044 and 8296 raise `relay_envelopes_lost` although the faults are within the tolerance | Open at that commit |
| In seed 8988, a node stays down after the faults have ended | [Fixed](rollback-detection.md) |
| Three times the capacity: 73,038 against 102,538 reports/s, and 90,705 against 163,500 | Open at that commit. These are 65% and 71% of the same cluster's 25 s reading, where the six runs above had 94 to 116%, so noise is unlikely. |
| After a disk's replacement and 38 s of downtime, the smallest spool had 69%, 91% and 65% of the largest | Open at that commit. The single sample may include segments that are being rewritten. |

## The last check of 0.3

Another model that had written none of the code compared the documentation with the scenarios, and ran them on three commits, 8 to 13 at a time on 8-core VMs, and the heavy ones alone or in pairs.
Two statements had no scenario, and now have one: relays close excess connections and clients back off (`overloaded_relays`), and rows spill (`spilled_rows`).

| Finding | Evidence | Outcome |
|---|---|---|
| A livelock between the holders of a truncated journal | In `overlapping_relay_faults[1]` on `e329046`, two relays stayed unhealthy and one journal undelivered. Once it was overdue, both holders claimed it, and both yielded, for as long as their polls were in phase. | Fixed in `dcdc276`, by the model that ran this check. The new `truncated_overdue_journal` failed in 5 of 6 runs before, and in none of 6 after. |
| Compaction fell behind the flushes | With `memory_budget_mib = 1`, a node in `every_row_of_a_large_run` had 21,000 files and ran out of descriptors. The run was stopped after 10 minutes. | Fixed in `aaa94a6`. That variant now passes in 93 s. |
| The overload scenario is noisier than its limit of 90% | The ratios below range from 89.5 to 146%. The 25 s readings of two identical clusters differed by 19 to 37%, so one run cannot resolve 10%. | The scenario is unchanged |

| Scenarios | `e329046` | `a4bb38e` | `5e5fdc6` |
|---|---|---|---|
| Passed | 339 of 340 | 342 of 344 | 342 of 343 |
| Not run | | The 1 MiB variant in batches | The three 20-minute outages |
| Reports/s under overload, and of the control | 172,318 and 176,994 | 142,842 and 159,518 | 229,421 and 156,711 |
| Duplicates after pauses and partitions | 0.16 to 0.25% | 0.13 to 0.26% | 0.15 to 0.28% |
| Longest reveal lag with production settings | 508 s | Within the limit | 514 s |

On the later `e6947fa`, only the 8 scenarios of key erasure and full disks ran. All passed.

On separate machines, three parties were set up as in `docs/production.md`, with forwarding, on eight VMs of 1 or 2 cores. Two deployments shared them and their faults, because
`simulate --verify` needs an epoch to itself. It sent 5,000 reports/s. The other had the recorders, 2,000 direct reports/s, raised quotas, and cohorts of 49 to 51 Rust and TypeScript clients.
On `5e5fdc6` the faults were, in order:

1. A node and a randomness replica were cut off for 70 s. Meanwhile one relay was paused for 30 s, and then another was destroyed and replaced.
2. Both randomness replicas lost power.
3. All nodes lost power for 70 s, across the end of the epoch.
4. All relays lost power, and a node was destroyed.
5. The runbook followed: `node add`, `relay update`, `node remove`, `acknowledge`, and a restart of each relay across the close.

The earlier runs had similar faults. That of `a4bb38e` had a one-way partition, and that of `e329046` erased disks instead of destroying machines.

| Separate machines | `e329046` | `a4bb38e` | `5e5fdc6` |
|---|---|---|---|
| Acknowledged reports of both deployments, all in the final totals | 2,400,170 | 2,396,245 | 2,336,014 |
| Rust and TypeScript clients, each counted once | 7,100 | 8,742 | 8,792 |
| Their longest session | 56 s | 38 s | 12 s |
| Longest reveal lag, including repeated uploads | 312 s | 283 s | 192 s |
| Of 12 sampled shares, on each node before and after the close | Not searched | 12 and 0 | 11 and 0 |

Mistakes of the check:

- `client_that_is_killed_in_each_session` reopened the store before the killed process had exited, and so once found it locked. It now waits for the exit.
- `no_file_has_the_key_of_a_deleted_epoch` once found the key, because it searched too early. A resumed node first lists the epoch as open, without pending deletions,
  as 6 of 6 probes showed. No data file had the key 0.3 s later. The scenario now waits for `closed` too.
- The first history on separate machines was checked before the close, and lacked 2 of 685,170 reports: repeated uploads wait 20 times `max_delay`, which exceeded the check's
  2 minutes. After the close it lacked none.
- A budget of 1 MiB was meant to make short rows spill, which nothing verified. `spilled_rows` uses wide ones, and checks the memory in use.
