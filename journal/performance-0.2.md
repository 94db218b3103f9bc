# Performance of releases 0.1 and 0.2

## The whole path

A private client's report costs **114 µs of server CPU** on a processor without AVX-512, a seventh of its cost in release 0.1. That counts
relays, randomness replicas and nodes, with TLS on every hop and nothing shared between clients. **The CPU targets are missed.**

| Run | Figure | Median (range) | Target with AVX2 | Met |
|---|---|---|---|---|
| `girasol` | Reports per CPU-second | 8,780 (8,140 to 9,940) | 12,000 | **No** |
| Release 0.1 | The same | 1,260 (1,200 to 1,290) | | |
| `deep` | The same | 1,980 (1,870 to 2,080) | 3,500 | **No** |
| Standard relay | The same, of the nodes alone | 11,690 (11,590 to 12,280) | 15,000 | **No** |
| `girasol` | Confirmation at 90,000 reports/s, p99 | 52 ms (34 to 56) | 50 ms | **No**, in 2 of 3 runs |
| Frozen relay | The same, maximum | 654 ms (649 to 661) | 1 s | Yes |

The targets with AVX-512 IFMA are 25,000, 8,000 and 25,000 reports per CPU-second. No idle machine with IFMA was measured.
[Single runs on a loaded one](whole-path.md#baseline-and-designs) **missed** them, with 12,700, 3,840 and 11,600.

### Method

Commit `26a5b4f` alternated with release 0.1 (`5c48e36`), three times each, on an otherwise idle VM with 32 AMD EPYC vCPUs (family 25,
model 1, **no AVX-512 IFMA**) and 125 GiB. Each run of [`asterism benchmark`](../docs/simulator.md#benchmark) starts a cold epoch on 3 relays,
2 randomness replicas and 3 nodes, with the clients on loopback. All runs passed verification. The figures below are medians.

| Run | Arguments | µs per report | Relays | Randomness | Nodes | Confirmation in ms: p50, p99 |
|---|---|---|---|---|---|---|
| `girasol` | `--reports 2000000`, at 90,000/s | 114 | 27 | 53 | 35 | 20, 52 |
| `deep` | `--workload deep --reports 600000 --rate 40000` | 504 | 44 | 396 | 64 | 23, 42 |
| Standard relay | `--path oblivious --reports 600000 --rate 40000` | 291 | 148 | 57 | 86 | 13, 23 |
| Frozen relay | `--reports 900000 --fault freeze --fault-server relay` | 118 | 27 | 53 | 39 | 22, 630 |
| Release 0.1 | `--path oblivious-unpooled --server-binary FILE --reports 150000 --rate 10000` | 791 | 471 | 101 | 219 | 12, 23 |

The runs offer load for only 10 to 22 s, so they include the servers' first use of their memory and the wait for the spools to empty.
Release 0.1 got a lower rate, which spreads its fixed costs over fewer reports.

### Why the targets are missed

- **The OPRF** is 46% of `girasol` and 79% of `deep`. With AVX2, [field arithmetic](simd-lanes.md#the-targets-that-are-missed)
  dominates it. Each request also costs about 100 µs for its proof and check, and a `girasol` request has only about 18 elements.
- **Each session makes up to two full TLS handshakes**, because resumption would link a client's connections. A bare connection
  [costs 300 µs or more](connection-cost.md), where the IFMA target allows 150.
- **The spool** writes each report four times, and [costs about 9 µs](whole-path.md#the-spool) instead of the planned 3.
- **Behind a standard relay**, each report is a request. [HTTP/2 costs a node twice as much as the cryptography](batched-decapsulation.md#what-limits-it).

These unit costs are from profiles and benchmarks on a loaded machine with IFMA.

## The direct path

This path measures the nodes alone, and no private client takes it. **Its figures were measured on the code of release 0.1**, except for
one check in the runs above. With `--randomness keyed-hash --reports 10000000 --batch-size 1000`, `26a5b4f` processed 260,000 reports per
CPU-second (256,400 to 271,400), and release 0.1 processed 256,000 (209,300 to 273,100).

Each row gives the arguments of `asterism benchmark --path direct`, where `$HASH` stands for
`--randomness keyed-hash`: a local hash instead of the OPRF, which the cluster cannot tell apart. Every run starts a cold
epoch with a fresh seed on three nodes with default settings (fsync, mutual TLS, 3 replicas), and every run passed
verification. Clients use loopback, and plain HTTP unless a row has `--tls`. CPU is the sum over the nodes, without the
randomness service. A figure is the median and range of three runs, and "Met" refers to the median.

The machines were otherwise idle VMs of the type above, with ext4, Linux 6.18 and a release build by Rust 1.95. The commit was `d6c5aae`,
which has the release's code, for the three workloads with 10 M reports in batches. Otherwise it was `896d211` or `d9dfaaf`, a few small fixes earlier.
The ranges include [a VM's first use of its memory](deep-cost.md#two-wrong-measurements) and one round on a contended host.

### Reports per server CPU-second

| Arguments | Measured | Target | Met | Share of [roofline](#roofline) |
|---|---|---|---|---|
| `--reports 50000000 --batch-size 1000` | 303,600 (230,100 to 309,800) | 250,000 | Yes, in 2 of 3 runs | 61% |
| `--reports 3600000 --rate 90000` | 48,700 (42,500 to 51,100) | 40,000 | Yes | 71% |
| The same with 10 M reports | 43,600 (42,800 to 46,300) | 40,000 | Yes | 64% |
| `$HASH --workload deep --reports 20000000 --batch-size 1000` | 50,500 (50,100 to 52,200) | 60,000 | **No** | 48% |
| `$HASH --workload deep --reports 1000000 --rate 60000` | 21,100 (20,900 to 22,900) | 20,000 | Yes | 47% |
| The same with 5 M reports | 22,100 (22,000 to 22,100) | 20,000 | Yes | 49% |
| `$HASH --reports 10000000 --batch-size 1000` | 248,400 (180,100 to 254,100) | | | 50% |
| The same with `--workload hot` | 348,400 (343,100 to 350,400) | Half of `girasol` | Yes, 140% | |
| The same with `--workload singletons` | 166,600 (141,800 to 170,500) | Half of `girasol` | Yes, 67% | |
| `$HASH --reports 1350000 --rate 90000 --tls` | 31,400 (30,100 to 38,800) | | | |
| `$HASH --reports 50000 --rate 10000 --tls --no-keep-alive` | 2,780 (2,710 to 2,870) | | | |

- The first row ran at 1.56 million reports/s (0.75 to 1.57), and batched `deep` at 268,000 (262,000 to 286,000).
- Batched `deep` saturates the cluster. One run refused 6,000 reports, which the clients sent again.
- The highest RSS of any node was 1,248 MiB for `girasol`, 982 for `hot`, 1,299 for `singletons` and 1,981 for `deep`.
- With a TLS handshake per report, a report costs 0.36 ms.

#### Against a bare hyper echo

Each run of single reports also measures an echo server twice: with 100 connections, and with as many as the busiest
collector had requests in progress (253 to 281). The target is 60% of the first rate, which was 72,000 to 83,900 requests
per CPU-second.

| `girasol` at 90,000/s | Share with 100 connections | Met | Share with matched connections |
|---|---|---|---|
| 3.6 M reports | 59% (58 to 67) | **No**, in 2 of 3 runs | 68% (58 to 70) |
| 10 M reports | 58% (57 to 62) | **No**, in 2 of 3 runs | 56% (51 to 59) |

### Acknowledgement latency

All rows add `--rate 90000`: an open loop with one report per request. Times are in ms.

| Arguments | Figure | Measured | Target | Met |
|---|---|---|---|---|
| `--reports 3600000` | p99 | 14.2 (14.1 to 16.7) | 25 | Yes |
| The same with 10 M reports | p99 | 15.8 (14.7 to 16.2) | 25 | Yes |
| `$HASH --reports 1350000 --tls` | p99 | 17.5 (15.0 to 22.3) | | |
| `$HASH --reports 1350000 --cores-per-node 2 --fault down` | p99 | 23.3 (22.4 to 25.2) | Sustain the rate | Yes |
| The same with 3.6 M reports | p99 | 22.6 (21.8 to 22.7) | Sustain the rate | Yes |
| `$HASH --reports 900000 --fault kill --fault-duration-s 4` | Maximum on the surviving collectors | 58 (55 to 67) | 250 | Yes |
| The same with `--fault freeze` | The same | 151 (149 to 161) | 250 | Yes |
| `$HASH --reports 1800000 --rollover-after-s 6 --grace-period-s 3` | p99 | 15.2 (14.7 to 15.2) | 50 | Yes |

No surviving collector refused a report. Requests sent to the frozen node waited up to 4.2 s. After the rollover, the old
epoch was final 1.3 to 1.5 s after its grace period, and deleted 6.8 to 7.6 s after it.

### Reveal lag

The time from a value's 50th acknowledgement until a query returns it, in seconds. A run has 37 to 373 samples, so its p99
is at or near its maximum.

| Run | Measured | Target | Met |
|---|---|---|---|
| `girasol`, 3.6 M single reports, p99 | 0.26 (0.25 to 0.29) | 3 | Yes |
| `girasol`, 10 M single reports, p99 | 0.30 (0.29 to 0.31) | 3 | Yes |
| `girasol`, 50 M in batches, p99 | 0.42 (0.42 to 0.51) | 3 | Yes |
| `deep`, 1 M single reports, p99 | 0.28 (0.24 to 0.30) | 3 | Yes |
| `deep`, 5 M single reports, p99 | 0.28 (0.26 to 0.51) | 3 | Yes |
| `deep`, saturated with batches, p99 | 3.1 (2.9 to 3.3) | 3 | **No**, in 2 of 3 runs |
| A node is killed, maximum | 2.4 (2.2 to 2.6) | 15 | Yes |
| A node is frozen, maximum | 2.6 (2.5 to 2.7) | 15 | Yes |

### Idle CPU

| Added to 10 M `girasol` reports in batches | Figure | Measured | Target | Met |
|---|---|---|---|---|
| `--measure-idle-s 5` | Percent of a core per idle node | 1.2 (1.0 to 1.4) | 3 | Yes |

### Roofline

The roofline is **computed**, not measured. It adds up the lowest component costs in the journal, which come from other,
mostly loaded machines. It counts nothing for Raft, the network between nodes or key recovery.

| µs per report | `girasol` | `deep` |
|---|---|---|
| [Collector](collector-key-cache.md) on a saturated core; scaled by layers for `deep` | 1.40 | 3.73 |
| [Deduplication](deduplication-index.md), 3 × 0.11 | 0.33 | 0.33 |
| [Sealed store](sealed-store-layout.md), 3 × 0.17 records × 0.40 and 3 × 1.5 records × 1.12 | 0.20 | 5.04 |
| [Log](speed-against-baseline.md) at 202 µs per MiB, 3 × 152 B and 3 × (795 − [149](subtree-routing.md)) B | 0.09 | 0.37 |
| **In batches** (reports per CPU-second) | 2.0 (495,000) | 9.5 (106,000) |
| One HTTP exchange, as [the echo's cost](commit-overhead.md#result) | 12.6 | 12.6 |
| **One per request** (reports per CPU-second) | 14.6 (68,400) | 22.1 (45,300) |

#### CPU by thread

User + system time in µs per report, over all three nodes, from `/proc/PID/task/*/stat` during the median runs of `896d211`.

| Threads | `girasol` in batches | `girasol`, single reports | `deep` in batches |
|---|---|---|---|
| `collector-N`: HTTP and opening layers | 1.50 + 0.12 | 1.95 + 11.85 | 4.02 + 0.25 |
| `node`: Raft and peer connections | 0.40 + 0.21 | 1.83 + 1.41 | 3.58 + 1.47 |
| `log`: writes and fsync | 0.05 + 0.12 | 0.22 + 1.26 | 0.43 + 0.25 |
| `replica`: deduplication, sealed store and reveals | 0.70 + 0.13 | 1.38 + 0.28 | 7.37 + 2.21 |
| Others | 0.01 + 0.02 | 0.13 + 0.15 | 0.13 + 0.13 |
| **Total** | 3.3 | 20.5 | 19.8 |

| Path | Remaining cost, from profiles of earlier commits |
|---|---|
| `girasol` in batches | Cache misses on the collector's key table and key schedules. On the replicas, [decoding, combining and copies](shard-state-machine.md). |
| Single reports | Mostly the [kernel's socket calls](http-fast-path.md), which on loopback include the client's receive path. [Small commits](commit-overhead.md) also spread each fsync and Raft message over few reports. |
| `deep` | Each of the three replicas [stores, reads back and opens the sealed layers itself](deep-cost.md). |

## Queries and exports

Release 0.2 with 10 M published rows of 6 attributes, on one node that shared 2 cores of a busy VM with the client. Each cell is the range of three runs.
The rows were in memory.

| Request | Open epoch | Closed epoch |
|---|---|---|
| `values`, 1,000 children, uncached, p99 | 6 to 14 ms | 2 to 7 ms |
| `values`, 1 M children, p99 | 93 to 145 ms | 5 to 20 ms, cached |
| `search` in 1 M children, p99 | 144 to 175 ms | 39 to 55 ms, cached |
| `breakdown` of 2 M rows | median 330 to 425 ms | first 202 to 398 ms, then below 1 ms |
| Export as JSONL, rows per second | 2.8 to 4.3 M | 2.9 to 3.9 M |
| Export as CSV | 2.1 to 3.1 M | 3.1 to 4.1 M |
| Export as Parquet | 1.6 to 2.3 M | 2.3 to 2.7 M |

```sh
asterism init --directory large --nodes 1 --shard-count 6 --minimum-threshold 2 \
  --set cluster.memory_budget_mib=4096
asterism up --directory large &
cargo run --release -p asterism-query --example large_results -- large  # after the close, add --epoch N
```

## The Rust client

CPU time per report, for a client with 25 metrics, without network or disk. Medians of three runs on a shared 32-core AMD EPYC VM with the
[AVX-512 backend](../docs/randomness.md#speed), at a load average of about 80, with `cargo run --release -p asterism-client --example client_cost`.

| | 3 layers | 8 layers |
|---|---|---|
| New values, with proof verification and envelopes | 434 µs | 733 µs |
| Values already reported in the epoch | 209 µs | 224 µs |
| `BulkSubmitter`, 200,000 clients with 1,000 distinct values | 13 µs | 36 µs |

## The TypeScript client

Its bundle had 44 kB after gzip, or 55 kB with `ObliviousTransport`. Blinding 3 and 128 prefixes and verifying their proof took 33 and 780 ms,
as medians of three runs in Node 20 on an overloaded 32-core AMD EPYC VM.

## Other figures

- [Comparison with Constellation](../docs/comparison.md), back to back on the same measurements
- [Sizing](sizing-0.2.md): [the peak through relays](sizing-0.2.md#the-peak-through-relays), a full epoch, and up to 96 separate machines
- [Restart with two billion stored reports](sizing-0.2.md#one-node-under-a-memory-cap), on one node
- [Randomness](../docs/randomness.md#speed)
