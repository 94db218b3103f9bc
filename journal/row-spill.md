# Published rows spill to disk

## Problem

Rows stayed in memory, and a node refused its largest epochs once they took four times its budget. One metric with rows of 16 × 1,980 bytes
so stopped all metrics of its epoch. With a budget of 256 MiB, each node of e72ae1f reached 2.4 GiB.

## Options

| Option | Assessment |
|---|---|
| Store each value once, with its parent's index | Divides the size by at most 16, and the parent may be on another shard |
| Sorted runs of rows, with compaction | Scans are sequential, but it needs a second copy or a new checkpoint format, which older replicas cannot download |
| Map the files | Mapped pages count as RSS, have no checksum, and bypass the simulated disk |
| **Read from the checkpoint's chunk files** | No format and no replicated decision changes. The files are deleted with the replica. |

Only the last was built. The first chunks stay in memory, as far as the budget allows. Counts, offsets and both indexes did too, at about 45 bytes per row, until the [resource budget](resource-budget.md).
A sort step is bounded in bytes, and its searches skip the prefix that their bounds share.

The result file had the same fault. Its index has one key per 32 KiB block, so with such rows it is as large as the data. The writer now streams
the index, and the reader keeps only the offsets of its keys. The bytes are the same as before.

The row limit had also bounded the result files, which we overlooked. In the simulation, an epoch whose rows filled the disks then never closed.
A node now subtracts twice the size of its row definitions from its free space, until their result file is written. For short rows that is far more than the file takes.

## Measurements

Three nodes with `memory_budget_mib = 256` shared one 8-core VM with their load, and in the direct run with other work. Each column is one run of
`isolation::measure_*_wide_rows` in `crates/asterism`. The 66,000 rows have a threshold of 2 and share 15 values, so one shard has all 2.1 GB. Every exported row of the last depth was compared.

| Highest peak RSS, against a limit of 1,024 MiB | Directly | Through relays |
|---|---|---|
| Publishing | 847 | 720 |
| Then two exports and a breakdown | 915 | 856 |
| After a restart: a snapshot to an erased node, the same reads, the close, and the reads again | 732 | 734 |

No report of another metric was refused, and its slowest reveal took 1.1 s, or 1.4 s through relays.

## Limits

- A spilled row costs a read from the page cache or the disk. With 1.1 M short rows and all of them spilled, a scan took 4.5 µs per row instead of 0.03 to 0.1,
  and sorting 18 µs instead of 1. A cold disk was not measured. So the budget should hold the ordinary rows.
- The collector's key cache and the operator's list cache have their own limits. Repeated breakdowns of such a metric while its counts change can fill the
  latter, which is 512 MiB by default. That was not part of the runs.
