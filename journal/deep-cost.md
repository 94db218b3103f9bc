# The cost of a `deep` report

## Problem

Batched `deep` ran at 27,800 reports per CPU-second, against a target of 60,000, or 16.7 µs each. In an epoch of 20 M reports,
collectors open 4.3 of the 8 layers, and 98% of the reports end in a sealed layer. Each replica stores 30 M layers, and reads
11 M of them back to reveal 223,000 groups.

## Two wrong measurements

The 27,800 was the first run on a new VM, whose host allocates each page at its first use. The same binary later gave 27,221
in a first run and 36,973 and 36,337 in the next two. System time of the replica threads fell from 9.8 to 3.5 µs per report.

Earlier profiles came from incremental builds without link-time optimization. Those do not inline across codegen units, and
showed `array::map` as the largest function.

## Changes

The same 20 M reports were replayed from a file to three nodes on 9 cores of a busy machine. Total CPU varied too much to
show one change, so each gain is the time of the affected functions in `perf`, in µs per report over all nodes, from one run each.
These replays checked only the accepted total, whereas the runs on the idle VM verified every row.

| Change | Before | After |
|---|---|---|
| Key cache: dense entries behind an index, with one prefetch pass per dependent load | 2.27 | 0.79 |
| A reveal counts the layers that its recovery opened, instead of decrypting them again (AES-GCM and SHA-256) | 0.63 | 0.34 |
| A recovery keeps its records in one buffer (allocator) | 0.24 | 0.13 |
| Sealed store prefetches in a loop of their own, and one row lookup per layer | 1.31 | 0.74 |
| Combiner without branches | 0.47 | 0.36 |
| The same with its slots prefetched | 0.36 | 0.24 |
| Memtable appends prefetch ahead | 0.17 | 0.07 |

Most samples of the old code were on prefetch instructions. Our explanation, without hardware counters, is that a prefetch
waits for its page walk, which is slow under nested paging. Walks overlap only if the prefetches are a few instructions apart.
That would also be why dense entries [had lost before](collector-key-cache.md), without the passes.

On an idle VM without AVX-512, these changes and those to the [allocator](page-faults.md) and the log gave 43,483, 43,341 and
42,606 reports per CPU-second (`2b55ee2`), alternating with the three runs above (`32f518e`).
[Subtree routing](subtree-routing.md) came afterwards, and [performance](../docs/performance.md) has the result.

## What remains

| Threads of the three nodes at `2b55ee2` | µs per report | Work |
|---|---|---|
| Replicas | 11.1 | Three times 3.7: sort and write 500 B, read revealed groups back, recover keys, deduplicate |
| Consensus and log | 7.4 | TLS, sockets, checksums and writes for three copies of 795 B of log |
| Collectors | 4.4 | Receive 795 B, hash it, and open 4.3 layers |

In the local profile, no user-space function of the replica threads has more than 0.7 µs. What is left is the threefold work itself.

## Options that were not built

The figures are estimates from the table above, except where measured.

| Option | Gain, µs | Why not |
|---|---|---|
| Only the leader applies the log, and ships its checkpoints | 7.4, less about 3.5 for shipping 500 B twice | A new leader must first load the state and replay up to 64 MiB, for every workload. It still ends near 17 µs. It was [built and measured later](checkpoint-shipping.md). |
| Only the leader reveals, and logs the results | About 3.5, less 2 for logging inner layers again | A reveal is no longer a function of the log, and a new leader must search for groups at their threshold |
| Sealed layers stay in the log, with only an index | Negative | A reveal needs 50 reads instead of 9 |
| `ring` for AES-GCM, which uses VAES without AVX-512 | About 1.5 on such processors | Measured without AVX-512: 247 against 346 ns for 416 B. It is slower with AVX-512, does not erase keys, and would be a second library. |

## Release 0.3

The target rose to 80,000, or 12.5 µs, with a reveal lag p99 of 3 s. **Both are missed.** Seven verified closed-loop runs of 10 M reports at `a87cdd6` gave 39,598 to
74,582 reports per CPU-second, and a reveal lag p99 of 6.5 to 9.5 s. The three nodes and the clients saturated one VM with 8 AMD EPYC vCPUs (AVX-512), whose speed
drifted that much within 40 minutes. At 150,000 reports/s, the lag stayed below 3 s even [with a node killed](checkpoint-shipping.md#measurement).

This VM returns free pages to its host after 2 s, so an earlier run does not warm its memory: initializing pages was 22% of a profile of `e72ae1f`.
With a process that held touched memory and released it as the run allocated, it was 5%. All runs of this section had that process.

### Changes

To cancel the drift, the three nodes of one run had different builds or settings, which rotated over three runs. Equal nodes differ by up to 3%.

| Change | A node's CPU, % | Outcome |
|---|---|---|
| The checkpoint interval is at least 8 times the backlog, instead of equal to it | -4.0 / -4.9 / -3.7 | Built in `66ff9d7` |
| `RWF_NOWAIT` reads replace one `fadvise` per run and reveal (`experiments/nonblocking-reads.patch`) | +0.4 / +2.0 / -1.0 | Dropped |
| Channels retain 16 MB of buffers instead of 2 MiB | +1.3 / -1.3 / -1.5 | Dropped |
| Files are written 1 MiB at a time instead of 256 KiB | +1.4 / +0.4 / -0.4 | Dropped |

A saturated shard had copied and written up to 32 MiB of withheld layers for every 64 MiB of log. Now it may retain 256 MiB of log, and replay that after a crash.
A shard with less than 8 MiB of backlog is unaffected. In one run of batched `girasol`, the node with the change used 0.6% more CPU.

### The profile

One run at `a87cdd6` with 68,148 reports per CPU-second, or 14.7 µs each:

| Threads | % of the nodes' CPU | Largest parts, % |
|---|---|---|
| Replicas | 57 | Writes to the page cache 8.1, `memmove` 6.1, reads 3.9, interpolation 2.6, storing layers 2.6 |
| Collectors | 20 | Opening loop 2.9, `memmove` 2.2, AES-GCM 1.8, SHA-256 1.4 |
| Consensus | 19 | `memmove` 3.2, receiving 2.5, AES-GCM of TLS 2.1 |
| Log | 4 | `memmove` 1.5, writes 1.3 |

The target needs 15% less than this run. `memmove` totals 13%, but has more than 15 callers, of which the largest has about 1%. The one large item is that replicas
do their work three times, and [removing that](checkpoint-shipping.md) costs the independence of their results.
