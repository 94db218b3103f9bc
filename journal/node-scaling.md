# The nodes at two sizes

## Problem

Memory, restart, close and query times should grow no faster than the job needs. They were last measured on release 0.1, and never for `catalog`.

## Method

Three nodes, their clients and any other servers shared 4 cores of a busy Intel VM with IFMA, with the data in tmpfs. So the times exclude the disk. Each column is one verified run with a new seed.
The script kills all nodes after the workload, starts them again, and then waits for the end of the epoch.

```sh
python3 experiments/node_scaling.py --no-report-log --end-after-s 75 --init-argument=--relays=0 -- \
    --reports 20000000 --batch-size 1000 --connections 12 --randomness keyed-hash --threads 3
asterism simulate --directory . --workload catalog --print-metrics > catalog.toml
python3 experiments/node_scaling.py --metric catalog.m050 --end-after-s 165 --init-argument=--metrics=catalog.toml \
    --init-argument=--schedule=daily=1d --init-argument=--schedule=monthly=month -- --workload catalog --reports 2000000 --rate 27000 --threads 4
```

## Result

`girasol` ran in direct batches without a report log, at commit 4e64663c. `catalog` ran through relays with that log, at 3cc3a1a0 apart from a rebase. Sizes are those of the largest node.

| | `girasol`, 2 million | 20 million | `catalog`, 0.2 million | 2 million |
|---|---|---|---|---|
| Published rows | 2,052 | 9,785 | 1,711 | 18,292 |
| Raft logs, MB | 241 | 351 | 88 | 543 |
| Checkpoints, MB | 34 | 607 | 0 | 132 |
| Both, B per report and replica | 138 | 46 | 442 | 336 |
| Report log, B per report | 318, in a run of 0.3 million | | 372 | 361 |
| Peak RSS, MiB | 398 | 972 | 253 | 793 |
| RSS of node 1 after the restart, MiB | 311 | 402 | 251 | 574 |
| From the restart until a query succeeds, s | 3.9 | 4.0 | 4.1 | 4.2 |
| `asterism query`, s | 0.18 | 0.16 | 0.15 | 0.12 |
| `asterism export` of one metric, s | 0.17 | 0.19 | 0.15 | 0.19 |
| From the grace period's end until the deletion, s | 2.9 | 3.9 | 3.4 | 4.6 |
| CPU of the three nodes, µs per report | 4.4 | 2.9 | 34 | 23 |

Nothing grew tenfold except the report log and the checkpoints, which had not started at the small sizes, so no fix was needed. Each time is mostly constant at these sizes: a restart used 0.9 to 2.0 CPU-seconds of its 4 s.
They therefore bound the growth per report, but do not predict a whole epoch of a fleet. The close of `catalog` is that of its weekly epoch.

## Where the bytes of `catalog` are

The target was half of the first commit's disk per `catalog` report. **It is still missed,** at [a ratio of 0.83](event-batching.md#result).

| Part | Size | Stored twice, or longer than needed? |
|---|---|---|
| Raft logs | All of the smaller run, and four fifths of the larger | Twice, until every shard of the epoch has a later checkpoint. That is about 64 MiB per replica on the node, whatever the number of reports. |
| Sealed layers | The intakes were [275 of a log's 353 B](event-batching.md#what-remains), mostly for these | They are ciphertext, and any of them may be revealed until the close. Late merges keep [12% more](sealed-store-layout.md#what-each-change-gained). |
| Deduplication | 12 B per report | No |
| Report log | One copy of each report as received, until the close | It is the only copy outside the nodes |

The benchmark's figure is thus the size of the logs, which is under 0.1% of the disks that the large fleet needs.

| Option | Assessment |
|---|---|
| A checkpoint interval that starts small and grows with the shard | Not built. It would lower only the figure of a short run, and write layers that are revealed seconds later. |
| Omitting the parent's tag from a sealed layer's message | Not built: 16 of 353 B in the logs, and nothing in the sealed store, which already omits it |
| A larger fleet | This is what lowers the size, because fewer layers stay sealed: 442 B with 1,100 clients, 336 B with 11,000, and [193 B](../docs/sizing.md) with 310,000 |
