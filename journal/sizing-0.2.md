# Large runs of releases 0.1 and 0.2

## One node under a memory cap

A single node with default settings holds the same data as each node of a three-node cluster. It ran in a control group whose limit
includes the page cache. It shared 9 cores of a busy AMD EPYC VM with
`asterism simulate --batch-size 1000 --randomness keyed-hash --replay-fraction 0.01 --threads 6 --verify`, which saturated them.
Each column is one run. Every row matched the model, and every replay was caught, including those of the oldest slots.

| | Target | `girasol` | `girasol` | `singletons` | `deep` |
|---|---|---|---|---|---|
| Commit | | d9dfaaf | ba024b5 | 7b982ef | ba024b5 |
| Reports | | 2 billion | 2 billion | 210 million, about 105 M sealed tags | 100 million |
| Memory cap | 8 GiB; 4 GiB at 200 M | 8 GiB | 4 GiB | 8 GiB | 8 GiB |
| Highest RSS, MiB | | 1,450 | 1,467 | 2,344 | 1,812 |
| µs per report in the second and last tenth | Within 20% for `girasol` | 2.01, 1.85 | 1.83, **2.24** | 2.29, 3.44 | 9.3, 12.1 |
| Disk per report with the log, at the end | 24 B for `girasol` | 18.7 B | 18.7 B | 119 B | 321 B |
| The same after the first 200 M | 48 B | 27.5 B | 27.4 B | | |
| Longest sampled reveal lag | 10 min | 3.6 s | 5.7 s | 3.3 s | 8.6 s |
| First query after SIGKILL, without page cache | 10 s for `girasol` | 5.1 s | 5.4 s | 10.1 s | 5.8 s |

The RSS of `girasol` grew by about 130 MiB per billion reports. **Extrapolated** to an epoch and the next one's first day, or
8 billion reports, that is 2.2 GiB, plus the 1.1 GiB that a new epoch reached in its first 200 million reports. The [journal](billion-reports.md)
has both `girasol` runs by tenth.

## The peak through relays

The target is 90,000 reports/s on an epoch's first day, on 16 server cores, with one node, one relay and one randomness replica down.
**Sixteen single-core processes sustained that rate. Eight machines of 2 cores did not, and every layout missed the confirmation p99 of 50 ms.**

Each column has three runs of 60 s of commit d29d1fb, from an empty epoch. In all of them every report was confirmed, and every count matched the model.

| | 16 cores, 13 up | 24 cores, 16 up | 16 cores, 10 up |
|---|---|---|---|
| Nodes, relays and replicas × their cores | 3 × 1, 5 × 1, 8 × 1 | 3 × 2, 3 × 2, 3 × 4 | 3 × 2, 3 × 2, 2 × 2 |
| The machines have further cores for their tunnels | Yes | Yes | No |
| Offered reports/s | 90,000 | 90,000 | 18,000 |
| Confirmed reports/s after the first 10 s | 90,800; 91,300; 90,500 | 90,200; 89,400; **84,500** | 18,100; 18,100; **16,700** |
| Confirmation p50, ms | 141; 108; 89 | 89; 111; 497 | 46; 48; 55 |
| Confirmation p99, ms | 863; 1,117; 682 | 513; 585; 4,801 | 147; 171; 141 |
| Confirmation maximum, ms | 1,123; 1,510; 1,069 | 857; 871; 9,191 | 294; 361; 270 |
| Evaluation p99, s | 1.9; 2.0; 1.9 | 2.0; 2.0; 2.0 | 1.4; 1.3; 5.0 |
| Cores used by each node | 0.58 to 0.68 | 0.71 to 0.81 | 0.17 to 0.25 |
| By each relay | 0.58 to 0.70 | 0.91 to 1.40 | 0.46 to 0.50 |
| By each replica | 0.63 to 0.82; one 0.99 | 2.5 to 2.9 and 3.4 | 0.85 to 1.06 |
| By all server processes | 9.4 to 9.5 | 9.7 to 10.1 | 2.3 to 2.4 |
| By their machines, with the tunnels | 18.2 to 18.3 | 16.5 to 16.8 | 4.6 to 4.7 |

Randomness takes about 60% of the CPU at the peak, and its one remaining replica limits the last column. In the slow runs, the host withheld
1.25 cores from a relay's machine, and 0.34 from that replica's. A rate above the offered one includes sessions that had queued earlier.

Two further runs of the second layout began with all servers up. Both counted each of their 5.4 million reports exactly once.

| Faults at 90,000 reports/s | Confirmation p50, p99 and maximum, ms |
|---|---|
| SIGKILL of a relay, and 4 s later a power loss of a node. Each was down for about 20 s. | 85, 1,116, 1,315 |
| SIGKILL of a relay, down for 10 s, and at once a power loss of the relay with its copies, down for 3 s. The third cannot confirm alone. | 53, 7,012, 14,467 |

**Method.** Each server had its own AMD EPYC virtual machine (family 26, with AVX-512 IFMA), and `taskset` set its cores. The network ran through
user-space tunnels with a round trip of 2 ms, and the machines' speeds varied. TLS was on every hop that carries reports or evaluations. Eight
machines of 4 cores (four for the last column) ran the [simulator](../docs/simulator.md#several-machines), and each latency is that of the worst one:

```sh
asterism simulate --directory cluster --path mixing --first-day --reports 5400000 --seed 1 \
    --partition $I/8 --rate 11250 --start-at $UNIX_TIME --verify
```

The settings were those of `asterism init`, except `round_ms = 2000`, `min_sources = 1`, and the relays' and replicas' limits per address, which were
lifted. So no relay held a spool of production size. A server that is down was killed 10 s before the load, and its machine refused
connections. The [journal](peak-on-separate-machines.md) has the layouts that failed.

## Nodes on separate machines

Each node was a collector and a storage node with default settings and replication factor 3, on its own AMD EPYC virtual
machine with 4 GiB per core. The load came over HTTPS from [partitioned simulators](../docs/simulator.md#several-machines).
Unless stated otherwise, each figure is from one run, and every published count was compared with the model and matched.

- **A keyed hash replaced the OPRF.** Collectors and storage nodes do the same work with it.
- **The machines' speeds varied**, and their network ran through user-space tunnels on the same cores. A node's process got
  about half of its machine. CPU figures count only that process.

### A full epoch

7 billion `girasol` reports and 1% replays went from other machines to 48 nodes of 4 cores, in batches of 1,000. One machine was
destroyed after 427 s. Afterwards, all clocks were advanced to the end of the epoch, and the next epoch got 90,000 single reports/s.
**This run used an earlier version** (ce6f4da); the others below used d9dfaaf.

| Figure | Target | Measured |
|---|---|---|
| Ingestion | 15 min | 13 min 51 s. The simulators limited the first 190 s; then 11 M reports/s, before and after the loss. |
| Sealed tags (from the model) and published rows | 30 M tags | 34.0 M tags, 481,466 rows |
| CPU | | 64 cores on average; 132,500 reports per CPU-second |
| Disk per report and replica | 24 B | 19.0 B, or 399 GB in all |
| Highest RSS of a node | | 1,240 MiB |
| Final results after the grace period | 60 s | 3.0 s |

### A rollover

Three nodes of 4 cores held 250 million `girasol` reports, or 6.4 GB each; a node of the full epoch held 7.8 GB. For the first 185 s
of the next epoch, a simulator on each machine sent 30,000 single reports/s to its own node.

| Figure | Target | Measured |
|---|---|---|
| Deleted after the grace period | 5 min | 152 s |
| Acknowledgement p99, by simulator | 50 ms | 36, **53** and **70** ms; the maximum was 214 ms |

### From 3 to 96 nodes

Other machines sent 6 million reports per node in batches of 1,000 to an empty epoch, as fast as nodes of 2 cores accepted them, with
56 connections per node. The 3-node rows are the median of three clusters. The targets are 80% of the 3-node rate per core, which
the whole runs **miss**, and a busiest node within 1.3 times the median CPU time.

| Workload | Nodes | Duration | Million reports/s | Rate per core | The same in the last 10 s of full load | Reports per CPU-second | Busiest / median |
|---|---|---|---|---|---|---|---|
| `girasol` | 3 | 30 s | 0.61 (0.57 to 0.63) | 100% | 100% | 219,000 | 1.01 |
| | 48 | 38 s | 7.66 | **79%** | 85% | 213,000 | 1.08 |
| | 96 | 41 s | 14.11 | **73%** | 83% | 195,000 | 1.08 |
| `hot` | 3 | 23 s | 0.79 (0.75 to 0.85) | 100% | 100% | 306,000 | 1.03 |
| | 48 | 29 s | 9.89 | **79%** | 85% | 275,000 | 1.05 |
| | 96 | 35 s | 16.34 | **65%** | 81% | 255,000 | 1.06 |

The counts were verified at most 9 s after the last acknowledgement, and the CPU figures include that time. On 96 nodes,
`girasol` lost about 7 s to the cold start, in which 2% of its reports were refused and retried, and one `hot` simulator finished
several seconds after the others.

Equal work per node favours large clusters, because a larger fleet has fewer sealed reports: 12% of `girasol` on 96 nodes and 21% on 3.
The machines matter more, though. Three other nodes took 192 million reports at only 0.47 M/s.

### Ten times the peak

28 nodes of 4 cores acknowledged 900,000 single reports/s while one of them was killed, and refused none. Their processes used 25 to 27
cores. **The latency targets were missed.** The tunnels cannot carry that many requests, so 27 of the machines each ran a simulator that
sent to its own node. One simulator also used the node that was killed.

| | p99 by simulator (target 25 ms): lowest, median, second highest | Maximum by simulator (target 250 ms) |
|---|---|---|
| 50 s from an empty epoch | 59, 287 and 731 ms | At most 250 ms on 3 of 27. The slowest requests were mostly in the first 2 s. |
| 40 s after 15 million other reports; only the accepted total was verified | 21, 30 and 131 ms | At most 192 ms on 25 of 27 |

The simulator that lost its second node reached 0.7 to 0.9 s at the kill. On one machine that its host slowed down, the simulator fell
up to 2.7 s behind its schedule in both runs; that is the highest p99.

### A hundred million sealed tags

1.01 billion `deep` reports went to 64 nodes of 2 cores and 8 GiB in 12.5 minutes, with `key_cache_mib = 3072`. Each machine also ran
a simulator. All rows matched the model 28 s after the last acknowledgement.

| Figure | Target | Measured |
|---|---|---|
| Sealed tags (from the model) and published rows | 100 M tags | 101.0 M tags, 8,817,876 rows |
| CPU | | 33,700 reports per CPU-second |
| Disk per report and replica; traffic between nodes per report | | 201 B; 1,830 B |
| Highest RSS of a node, which held about 3 of the 64 shards | 8 GiB | 2,714 MiB, including a key cache of about 1 GiB |
| Reveals while every node dropped its page cache every 30 s | 10 min | 60,000 rows in the last 52 s; the last appeared within 2 s of the last acknowledgement |
| `values` of 400 random prefixes in the open epoch | p99 200 ms | p50 40 ms, p99 108 ms |
| JSONL export of all 175 metrics through one node, two at a time | 1 M rows/s | **378,000 rows/s**. Each request returns about 50,000 rows from 64 shards. |

## The simulator's own cost

In the [runs on separate machines](#nodes-on-separate-machines), the simulator's own CPU time per report was 2.7 µs for `girasol` and 13 µs for `deep` in batches of 1,000, and 30 µs for a single report.
The example `generator_speed` of `asterism-simulator` measures it without a cluster.
