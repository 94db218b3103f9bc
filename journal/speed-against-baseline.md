# Speed against the baseline

## Problem

The [baseline](baseline.md) missed its CPU and latency targets. Most later changes were timed on a loaded machine, so their
sum needed a measurement on a quiet one.

## Result

Three alternating runs of `asterism benchmark` on an otherwise idle 32-core AMD EPYC VM, in order. Each commit ran with its
own simulator, so the latencies include changes to the load generator. Disk and RSS are those of the highest node.

| | `baseline` | `896d211` | Ratio of medians |
|---|---|---|---|
| **3.6 M single `girasol` reports at 90,000/s**: per server CPU-second | 23,118 / 24,822 / 24,132 | 48,728 / 42,463 / 51,071 | 2.02 |
| p50, ms | 9.0 / 9.0 / 8.9 | 8.9 / 9.7 / 8.7 | 0.99 |
| p99, ms | 116 / 135 / 134 | 14.2 / 16.7 / 14.1 | 0.11 |
| Reveal lag, p99, ms | 225 / 233 / 234 | 257 / 252 / 290 | 1.10 |
| Disk bytes per report | 73.5 / 73.8 / 74.0 | 134 / 133 / 134 | 1.81 |
| RSS, MiB | 617 / 608 / 626 | 501 / 486 / 482 | 0.79 |
| **50 M `girasol` reports in batches of 1,000**: per server CPU-second | 191,336 / 230,160 / 224,749 | 303,564 / 230,139 / 309,751 | 1.35 |
| Million reports per second | 1.31 / 1.38 / 1.36 | 1.56 / 0.75 / 1.57 | 1.15 |
| Disk bytes per report | 39.4 / 39.6 / 39.7 | 38.2 / 38.6 / 37.4 | 0.96 |
| RSS, MiB | 1,052 / 974 / 951 | 1,234 / 1,212 / 1,248 | 1.27 |
| **20 M `deep` reports in batches of 1,000**, keyed hash: per server CPU-second | 21,289 / 26,005 / 25,565 | 50,485 / 50,069 / 52,154 | 1.97 |
| Thousand reports per second | 154 / 141 / 133 | 268 / 262 / 286 | 1.90 |
| Reveal lag, p99, s | 25.7 / 17.0 / 19.7 | 3.3 / 3.1 / 2.9 | 0.16 |
| Disk bytes per report | 392 / 393 / 397 | 521 / 520 / 519 | 1.32 |
| RSS, MiB | 1,915 / 1,947 / 1,804 | 1,913 / 1,932 / 1,981 | 1.01 |

The baseline's first round was the VM's first use of its memory. In the second round of `896d211`, the vCPUs waited 360 s in
total for the host, against 1 to 3 s in the other five.

CPU and tail latency improved. Four figures became worse: disk usage after the single-report run and after `deep`, memory under
`girasol` batches, and the reveal lag of single reports. The first three are [explained below](#why-short-runs-use-more-disk-and-memory).
[Performance](../docs/performance.md) sets the figures against their targets.

| µs per report in the median runs, before and after | Single `girasol` | Batched `girasol` | Batched `deep` |
|---|---|---|---|
| Collector threads | 30.6, 13.8 | 2.02, 1.62 | 6.3, 4.3 |
| Node threads | 4.6, 3.2 | 1.00, 0.61 | 13.0, 5.1 |
| Log threads | 2.9, 1.5 | 0.28, 0.17 | 2.4, 0.7 |
| Replica threads | 2.3, 1.7 | 1.05, 0.83 | 16.9, 9.6 |

## Why short runs use more disk and memory

All three have one cause. A replica writes a checkpoint after 64 MiB of *log*, and a sealed layer is now [logged once instead of three times](sealed-layer-routing.md).
So checkpoints are rarer, and each covers more reports. These are single verified runs of the baseline and of `a87cdd6` on a VM with 8 vCPUs, with the keyed hash.

**Disk after single reports** is the phase of the log's truncation. The log grows to 350 to 450 MB in both versions before the six shards' checkpoints release it, and 3.6 M
reports end just after a truncation in the baseline, and just before one now.

| MB on one node, log + checkpoint files | `baseline` | `a87cdd6` |
|---|---|---|
| After 3.6 M reports | 47 + 181 | 344 + 96 |
| After 5.4 M | 359 + 175 | 430 + 209 |
| Largest log until then | 404 | 444 |

**Disk after `deep`** is garbage that waits for the sealed store's first merge, at 64 runs per shard. Each checkpoint writes a run, so the baseline merges earlier. With `--nodes 1 --shard-count 6`,
its files grew to 9.1 GB, peaked at 14.2 GB or more in that merge near 18 M reports, and fell to 6.9 GB. The newer store had 9.8 GB near the end and had not merged.
That gives 374 against 513 B per report at 20 M.

**Memory under `girasol` batches** is mostly the state that accumulates between checkpoints. Halving the interval returns it to the baseline's level.

| Peak RSS of a node after 50 M reports | MiB |
|---|---|
| `baseline` | 962 to 1,035 |
| `a87cdd6` | 1,291 to 1,299 |
| With the baseline's [purge delay](page-faults.md) of 1 s | 1,184 to 1,202 |
| `66ff9d7` with that delay and the former backlog rule | 1,172 and 1,213 |
| The same with checkpoints every 32 MiB | 919 |
| The same with withheld layers copied, instead of referencing their log entries | 1,129 |
| The same with a memtable that grows by a quarter, instead of eightfold | 1,205 |

The last two rows were wrong guesses. The interval stays: half of it cost no measurable CPU in this one run, but writes twice as many runs, which was not measured on `deep` or a long epoch.

## Intermediate commits

The same method, on other VMs.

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

## Each change's own gain

The [HTTP fast path and the descriptor table](http-fast-path.md), [prefetched key schedules](collector-key-cache.md),
[logging a sealed layer once](sealed-layer-routing.md), [small commits](commit-overhead.md), [the allocator](page-faults.md),
[the cost of `deep`](deep-cost.md) and [subtree routing](subtree-routing.md) have their own entries.
These three were measured on a loaded machine:

| Change | Figure | Before | After | Outcome |
|---|---|---|---|---|
| Direct I/O for the log | CPU of a 1 MiB append with `fdatasync`, µs | 567 to 629 | 202 to 213 | Built |
| | CPU-seconds of the log threads per 1 M `deep` reports | 5.0 to 7.2 | 2.3 to 2.8 | |
| Frames without copies | CPU-seconds of the node threads | 19 to 29 | 18 to 24 | Built; within the noise |
| Overwriting recycled log segments | A 16 KiB fsync, µs | 145 | 75 | Not built |

## Wrong guess

We expected `deep` to come closer to its target of 60,000 at 20 M reports, where collectors know more keys. One run of
`8d7b08b` at that size gave 27,787 per server CPU-second, less than runs of 3 M on another machine. The cluster was saturated,
and refused 33,000 reports that the clients then sent again. It was also a new VM's first run, which
[understates the rate by about a quarter](deep-cost.md#two-wrong-measurements).

## Repeated runs

The skewed workloads were measured twice, because a [simulator defect](cold-start.md) stalled every `hot` run of `d9dfaaf` for 3.2 s.
At `d6c5aae`, its slowest acknowledgement took 0.32 s.

| 10 M reports in batches, per server CPU-second | `d9dfaaf` | `d6c5aae`, on another VM |
|---|---|---|
| `girasol` | 242,072 / 265,111 / 254,130 | 180,083 / 248,385 / 254,065 |
| `hot` | 313,775 / 306,185 / 297,442 | 348,432 / 343,053 / 350,385 |
| `singletons` | 142,288 / 166,003 / 166,694 | 141,784 / 170,503 / 166,556 |
