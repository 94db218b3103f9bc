# Speed against the baseline

## Problem

The [baseline](baseline.md) missed its CPU and latency targets. Most later changes were timed on a loaded machine, so their
sum needed a measurement on a quiet one.

## Result

Three alternating runs of `asterism benchmark` on an otherwise idle 32-core AMD EPYC VM, in order. Each commit ran with its
own simulator, so the latencies include changes to the load generator.

| 1.35 M single reports at 90,000/s, keyed hash | `baseline` | `0ae0e98` |
|---|---|---|
| Reports per server CPU-second | 16,385 / 21,110 / 21,170 | 36,685 / 37,943 / 36,765 |
| p99, ms | 426 / 243 / 286 | 15.7 / 14.5 / 16.4 |
| p99 on 2 cores per node with one node down, ms | 318 / 271 / 293 | 23.4 / 21.5 / 37.0 |

| With the randomness service | `baseline` | `27010af` | Ratio of medians |
|---|---|---|---|
| 3.6 M single reports at 90,000/s: per server CPU-second | 23,450 / 25,077 / 23,247 | 40,354 / 36,061 / 39,530 | 1.69 |
| p50, ms | 8.9 / 8.7 / 9.0 | 9.3 / 9.8 / 9.4 | 1.06 |
| p99, ms | 102 / 169 / 107 | 19.2 / 26.4 / 21.8 | 0.20 |
| Reveal lag, p99, ms | 180 / 217 / 229 | 284 / 298 / 235 | 1.31 |
| Disk bytes per report, one node | 73.8 / 74.2 / 73.9 | 89.5 / 89.5 / 89.5 | 1.21 |
| 50 M in batches of 1,000: per server CPU-second | 192,582 / 223,684 / 220,119 | 278,800 / 274,499 / 276,518 | 1.26 |
| Million reports per second | 1.31 / 1.37 / 1.33 | 1.50 / 1.46 / 1.46 | 1.10 |
| Disk bytes per report, one node | 39.7 / 39.2 / 38.5 | 35.0 / 35.1 / 35.1 | 0.90 |
| Highest RSS of a node, MiB | 1,137 / 920 / 933 | 1,162 / 1,247 / 1,229 | 1.32 |

CPU and tail latency improved. Median latency, reveal lag, memory under batches and the disk usage of the small run became
worse. [Performance](../docs/performance.md) sets the figures against their targets.

## Each change's own gain

The [HTTP fast path and the descriptor table](http-fast-path.md), [prefetched key schedules](collector-key-cache.md) and
[logging a sealed layer once](sealed-layer-routing.md) have their own entries. These three were measured on a loaded machine:

| Change | Figure | Before | After | Outcome |
|---|---|---|---|---|
| Direct I/O for the log | CPU of a 1 MiB append with `fdatasync`, µs | 567 to 629 | 202 to 213 | Built |
| | CPU-seconds of the log threads per 1 M `deep` reports | 5.0 to 7.2 | 2.3 to 2.8 | |
| Frames without copies | CPU-seconds of the node threads | 19 to 29 | 18 to 24 | Built; within the noise |
| Overwriting recycled log segments | A 16 KiB fsync, µs | 145 | 75 | Not built |

## Wrong guess

We expected `deep` to come closer to its target of 60,000 at 20 M reports, where collectors know more keys. One run of
`8d7b08b` at that size gave 27,787 per server CPU-second, less than runs of 3 M on another machine. The cluster was saturated,
and refused 33,000 reports that the clients then sent again. That run was not profiled.
