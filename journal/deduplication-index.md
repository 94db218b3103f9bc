# Deduplication index

## Problem

Every replica must remember each 96-bit report ID of its shard for a week, exactly. With six replicas per
node, that is 1.2 billion IDs per replica in about 340 MiB of memory. The goal was 100 ns of CPU and 12
bytes of disk per ID, checkpoints included, and a restart that does not depend on the number of IDs.

## Design

Almost all traffic carries the current slot, so only that slot needs memory. The alternatives in this table
were rejected by calculation and not built.

| Decision | Alternative | Reason |
|---|---|---|
| Flush a table to a run at each checkpoint | Keep the whole busy slot in a table | A peak slot of 50 M IDs needs over 600 MB |
| Keep the table's probe sequences ordered | Sort at each flush | A flush becomes one sequential pass |
| Give each key a home page in its run | A sparse index, or interpolation search | 1.5% padding buys lookups of about one page, with nothing to load or cache. Interpolation misses by about 10 pages in a run of 50 M |
| Build filters from the runs on demand | Store a filter per run | Saves 2 bytes per ID on disk, and a lookup tests one filter instead of one per run |
| Build or enlarge a filter when avoidable reads have cost as much as the build | Choose busy slots by the clock | The same rule handles restarts, retries after an outage, and saturation |
| Flush small tables to one shared partition | A run per slot | Sparse late reports would create up to 192 files per checkpoint |

## Tuning

All figures come from `cargo run --release -p asterism-dedup --example dedup_benchmark`: a real file system
with a warm page cache, a checkpoint per million entries, and every answer verified. They are nanoseconds of
CPU per entry, including the kernel and about 20 ns for generating the input. The machine was a shared AMD
EPYC virtual machine with a load average of 18 to 57 on 32 cores. Variants in one table ran simultaneously,
three times; figures from different tables are not comparable.

| Cumulative change | 50 M in one slot | 20 M over 168 slots |
|---|---|---|
| First version | 224, 215, 240 | 164, 152, 151 |
| Reuse a busy slot's table after a flush | 213, 194, 235 | 134, 123, 124 |
| Merge by counting sort instead of `sort` | 208, 192, 228 | 126, 128, 121 |
| Insert through four branch-free exchanges (reverted) | 222, 213, 242 | 153, 146, 137 |

We guessed that mispredicted probes dominated insertion. In fact about half of its samples were at a
prefetch instruction, waiting for memory, and the branch-free variant only added work.

| Page size | 50 M in one slot | 20 M over 168 slots |
|---|---|---|
| Default | 188, 207, 203 | 103, 96, 103 |
| Huge pages for tables and filters (chosen) | 133, 161, 135 | 104, 101, 109 |

## Result

One replica with 340 M IDs corresponds to a node with 2 billion.

| Workload | CPU per entry | Peak memory | Slowest batch |
|---|---|---|---|
| 340 M over 168 slots, two at a time | 129, 144, 131 | 100 MiB | 0.11 s |
| 100 M over 14 slots, the mean slot size of a full epoch | 155, 131, 144 | 92 MiB | 0.24 s |
| The same with 1% late IDs and 1% replays of any age | 202, 197, 197 | 281 MiB | 0.25 s |
| 340 M in one slot (one run) | 799 | 252 MiB | 0.95 s |

In the first workload, the second and the last tenth cost 138 and 120, 137 and 213, and 126 and 156 ns. The
work per slot is constant and the three runs had identical input, so we attribute the spread to the load.
Every workload used 12.19 bytes per ID. Opening 340 M IDs in 181 files took under 3 ms.

The CPU goal is missed by 10 to 35% without replays, after subtracting the input generation. When every
report carries the same slot, memory stays within the budget but the filter saturates: at 5 bits per key,
the last tenth cost 2.3 µs per entry. A filter is built within one batch, which explains the slowest
batches. Peak memory is the accounted size of tables and filters, and excludes about 100 KiB per input of a
running merge. A cold page cache was not measured.
