# Exporting by merging shard pages

## Problem

An export must sum equal rows across up to 200 shards at over 1 M rows/s, in bounded memory, and must never
look complete when it is not.

## Design

One blocking thread merges a sorted page per shard with a binary heap and encodes the rows, while each shard's
next page is prefetched. The page size is 8 MiB divided by the shard count, at most 256 KiB.

Seconds for 10 M rows of one attribute, from generated pages with a 1 ms timer per read. All figures here are
from a shared 32-core machine at a load average of 30 to 90. Ranges cover three alternating runs.

| | 6 shards | 200 shards |
|---|---|---|
| JSONL without prefetching | 4.8 to 5.3 | 18.5 to 19.5 |
| JSONL | 2.2 to 2.4 | 3.5 to 3.8 |
| CSV | 1.8 to 2.8 | 4.4 to 5.3 |
| Parquet | 3.6 to 5.1 | 4.9 to 6.4 |
| Peak memory of the process | 31 MiB | 50 MiB |

A profile on a real node with 10 M rows of 6 attributes suggested two more changes.

| Change | Result |
|---|---|
| Decode pages in the prefetch tasks, since advancing cursors took 14% of the samples of a ranking | No gain above the noise: JSONL at 2.9 to 5.1 M rows/s against 3.3 and 3.9, CSV at 1.9 to 2.7 against 2.6 and 4.1. Discarded. |
| Limit Parquet dictionaries to 64 KiB, since building them took over 16% | Files of 50 MiB instead of 60. The expected speedup was not measurable: 1.6 to 1.9 M rows/s against 1.7 and 1.8. Kept for the size. |

## Small metrics on many shards

Exporting the 175 metrics of `deep` from 64 nodes reached 378,000 rows/s, against a target of 2 M. Each of the eight depths was its own scan, so a metric cost 512 reads
in eight sequential rounds. The rows of a metric are contiguous across depths, and one scan now reads them with 64. An export with a prefix or with shares, or of a
private metric, still scans each depth.

64 machines of 2 cores held an open epoch of 10,367,997 rows, verified against the model. To get that many from 101 M reports, the workload's threshold was patched to 5.
`curl` ran on a node's machine and wrote JSONL to its disk, two metrics at a time. Each node exported three times, some at the same time, and all 15 outputs had the same checksum.

| Through | Million rows/s |
|---|---|
| One node, before (0a8c9dc) | 0.42 to 0.62 |
| One node, after (3cebb03) | **0.87 to 1.13** |
| Three nodes with a third of the metrics each, once; only the row and byte counts were compared | 3.2 |

**One such node misses the target, because its machine is 90% busy.** The query threads take 41% of it, of which JSON encoding is 15 points and the merge 13.
The network tunnels take 22%, `curl` 14%, and the node thread, which receives the pages, 9%. Free encoding and merging would give at most 1.6 M rows/s, so the target needs more cores.

## Partial answers

A failure in mid-stream omits the last HTTP chunk. Two other paths would have given a shorter list silently.
HTTP/1.0 has no chunks, so it is refused. A lost shard reads as empty after a forced close, so a close during
the scan is an error, and an export after it needs `allow_incomplete`.

## What readers do with the files

We read 501 rows that include empty, numeric-looking, formula and non-ASCII values with DuckDB 2.0.1, pandas 3.1.2
and LibreOffice 7.4. Excel was not available.

| File | Result with default options |
|---|---|
| Parquet, JSONL | Exact in DuckDB and pandas |
| CSV in DuckDB | 2 rows differ. We had assumed that `""` stays an empty string; it becomes null. |
| CSV in pandas | 253 rows differ: `007` becomes a number, and `NA` and `""` become null |
| CSV in LibreOffice | 2 formulas without escaping and none with it, so quoting alone does not prevent evaluation. The headless import also turned `007` into 7 and ignored the byte order mark. |

With the settings in [the manual](../docs/analysis.md#exports), all three read the CSV exactly. Archives default to
Parquet because it needs none.
