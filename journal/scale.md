# What failed on 48 and 96 machines

## Problem

Every test so far had run on one machine or a few. We ran a full epoch and up to 96 nodes on separate virtual machines;
[sizing](../docs/sizing.md) has the method. No compared count was too high, but four defects appeared.
All figures are single runs on machines of varying speed, with a keyed hash instead of the OPRF. The full epoch ran before
all four fixes (ce6f4da).

## Hedges duplicated a quarter of the reports

Under saturation most commits took longer than the fixed hedge delay of 80 ms. The delay is now four times the average latency
of the attempts that commit first. One slow node does not raise that average, because the hedge commits first.

| `girasol`, 300 M reports | Duplicates before | After | Reports per CPU-second before | After |
|---|---|---|---|---|
| 12 nodes | 4.4% | 0.1% | 130,000 | 141,000 |
| 48 nodes, with the next change too | 6.6% | 0.3% | 126,000 | 135,000 |
| 96 nodes, with the next change too | 26.4% | 0.5% | 94,000 | 112,000 |

Three nodes gained nothing: 123,000 before and 122,000 after. The cap on hedges that lose is in none of these runs.

## One common value blocked a shard for minutes

In the cold start of `hot`, 96 nodes accepted 7 million reports before any collector had the key. All went to one shard.

- Its queue outlasted the retransmission timeout, so it received 8 GB for about 2 GB of layers. A receiver now confirms queued batches.
- Its window to the next layer's shard was 1/96 of 16 MiB, and that outbox grew to 1.3 GB. The window is now an eighth of a
  long outbox. A large fixed window was rejected, because a receiver would have to hold 96 of them.
- Each checkpoint rewrote that outbox after 64 MiB of log, and RSS reached 4.1 GiB. The interval now grows with the backlog.

| Time from the last acknowledgement to verified counts | 48 nodes | 96 nodes |
|---|---|---|
| Before | 55 s | Failed: rows still too low at the verifier's timeout, and one missing after 265 s |
| These three changes, not measured apart | 8 s | Stopped after 170 s with 1.2 GB left |
| With the next two fixes too | Not run | 79 s |

## Heartbeats flooded a lagging follower

We expected the larger window to finish the job. Instead one follower received 55 MB/s and applied 2 MB/s, and the channel on
the same link stalled. raft-rs sends an append for each heartbeat response even when the follower's window is full. Our entries
reach 3 MB, every read causes a heartbeat, and heartbeats bypass the bulk connection. Such appends are now limited to two a second.

## Rebuilds never finished under load

In the full epoch, a replacement replica downloaded its snapshot six times, and became a voter only when the load ended. The
leader offered the index of its newest checkpoint, which had advanced during each 40 s download. It now offers its last compacted
index. On 9 nodes at 700,000 reports/s, three replicas were then rebuilt with one download each, in 19 to 40 s.

## The second series

The first series left four problems, each now with its own entry: the [cold start](cold-start.md), the
[fixed cost of channels](channel-cost.md), [stalls after a close](deletion-rate.md), and a
[rebuild that never finished](rebuild-convergence.md) under `deep`. Three more were in the measurement itself.

- The simulator needed 42 µs per `deep` report on a shared machine, more than the cluster. Deriving the keyed hash's polynomials without
  SHAKE128 and without a cache gave 17 µs there.
- In an open loop, each request that a stall delayed started a TLS handshake, which prolonged the stall. The simulator now opens
  connections in advance and limits concurrent handshakes. The price is a slower failover when it loses half of its connections.
- The comparison of 10 million rows had not been slow; it had been started too late. It now runs in the sending processes, which
  query different nodes.

The series differ in more than the code, so no row shows one change's gain. The first sent 300 million reports at every node count, and
the second 6 million per node. For `deep` and single reports, the second ran the simulators on the nodes' machines, and it gave `deep` a
key cache that holds every key.

| | First | Second |
|---|---|---|
| `girasol` on 96 nodes: million reports/s, and rate per core against 3 nodes | 7.6, 68% | 14.1, 73% |
| The same on 48 nodes | 5.1, 91% | 7.7, 79% |
| `hot` on 96 nodes | 8.4, 52% | 16.3, 65% |
| The same on 48 nodes | 5.3, 66% | 9.9, 79% |
| `hot` on 96 nodes: verified after the last acknowledgement | 79 s | 5 s |
| `deep`: reports per CPU-second | 17,200 | 33,700 |
| Single reports/s, and the nodes' cores | 800,000 to 850,000, 47 | 900,000, 26 |

We had sized the second series' scaling runs for about a minute. They took 23 to 41 s, so the start and the slowest simulator still decide
the ratio. Twelve nodes (105% and 98% in the first series) and the full epoch were not repeated.

## The third series

The target is now 90% of the rate per core of three nodes, in runs of at least 3 minutes. **Both workloads miss it.**

Each of 96 machines of 2 cores ran a node, and a simulator that sent only to it, from an empty epoch: `--batch-size 1000 --threads 2 --connections 56`.
The machines' rates differed by a factor of three or more, so each 3-node column is the mean of five clusters on machines from that whole range. Every run was verified, and
each 96-node column is one run. "After" (a2f8afb) has [fewer keepalives](channel-cost.md#keepalives) and [fewer waits for keys](cold-start.md#ten-times-the-peak).
The other columns ran 7c51ee8 with the export change of 3cebb03.

| | `girasol`: 3 nodes | 96 before | 96 after | `hot`: 3 nodes | 96 before | 96 after |
|---|---|---|---|---|---|---|
| Million reports per node | 33 to 47 | 38 | 38 | 47 to 66 | 50 | 27 |
| Seconds until the last simulator finished | 231 | 325 | 300 | 268 | 335 | **163** |
| Thousand reports/s per node while all sent: 120 s, or 60 s of `hot` | 211 | 142 | 154 | 277 | 195 | 215 |
| Against 3 nodes | | 67% | **73%** | | 70% | **78%** |
| The same in the steady state | | 73% | 81% | | 70% | 77% |
| Steady state, µs per report: the node | 3.73 | 4.25 | 3.89 | 3.04 | 3.43 | 3.34 |
| The simulator | 2.24 | 2.36 | 2.31 | 1.48 | 1.55 | 1.48 |
| The rest of the machine, mostly its network tunnels | 1.96 | 3.75 | 3.25 | 1.34 | 2.92 | 2.46 |
| Steal time | 0.93 | 1.96 | 1.66 | 0.70 | 1.59 | 1.28 |
| Packets sent per 1,000 reports | 5.7 | 16.3 | 13.0 | 4.0 | 13.2 | 10.4 |
| Bytes sent per report | 131 | 156 | 153 | 77 | 115 | 115 |

Per CPU-second of the node's own process, 96 nodes reach 96% and 91%. Over four fifths of the gap is tunnel and steal time, which rises with packets and bytes.
A real network card should cost far less, but none was measured. Not all of the gain is the change's: the simulator's row shows machines that were 2 to 5% faster, and
the first `girasol` run had new machines, whose page faults are slow.

Small clusters send fewer bytes because they [split an intake](intake-routing.md) among the shards of its reports, which saves one logged hop. With 96 shards,
a collector would have to hold 1.5 MiB, or 0.3 s of reports, to do that.

These trials on 96 nodes were stopped after 30 s, and **not verified**:

| Option | Result |
|---|---|
| Exchanges every 400 ms instead of 200 | `hot` reached 228,000 reports/s per node, as it does without. Dropped. |
| A shard's credit starts at 8 MiB and grows with its reports | `girasol` took 3.24 M reports per node, against 2.89 M, both with hardly any wait for keys. Waiting for every pending key gave 3.30 M. Dropped: a further rule for 2 s of each epoch. |

## Still open

- Under saturation, `girasol` still needs about 10 s to reach its rate on 96 nodes. The slowest batch took 11 s with its retries.
- At 900,000 single reports/s, the [first 2 s of an empty epoch](cold-start.md#ten-times-the-peak) have latencies of several hundred milliseconds.
- Partitions have fixed sizes, so a run ends with its slowest simulator.
