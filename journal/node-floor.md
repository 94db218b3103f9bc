# The nodes' remaining cost against their floor

## Problem

A `girasol` report from a relay cost the nodes 13 µs, and the target was 9. We had assumed that direct batches cost 4 µs and HPKE 4 more, so that 5 µs were overhead.
**The target is missed, and that assumption was wrong.** HPKE takes 6.0 µs, and the work of a small fleet's cold epoch 2.9 more before any network or disk.

## Method

```sh
asterism benchmark --reports 1125000 --rate 56250 --threads 4 --server-binary BUILD
```

All servers and clients shared 4 cores of a busy Intel VM with IFMA, which cannot carry 90,000 reports/s. Both builds had 16 codegen units. Every run had a new seed, ran under `perf` and passed verification.
The VM has no instruction counter, so the time of the X25519 ladder, which is the same code in both, shows the machine's drift.

## Result

| Alternating runs | 4e64663c | 3cc3a1a0, apart from a rebase |
|---|---|---|
| µs per report in the nodes | 13.87, 13.89, 13.88 | 13.92, 13.93, 13.07 |
| The ladder | 5.07, 4.98, 5.00 | 4.96, 5.03, 4.91 |
| The rest of the collector threads | 3.78, 3.60, 3.69 | 3.45, 3.48, 3.24 |
| Page faults since the start, in thousands | 188, 172, 185 | 160, 154, 154 |
| Voluntary context switches of the node threads, in thousands | 12.1, 11.9, 12.4 | 11.8, 12.0, 12.0 |

The collectors save 0.3 µs. **The total is within the noise:** the first two new runs spent as much more in other threads, and the second build also has other work.

| Change | Its functions in one profile each, µs per report |
|---|---|
| The report log takes a slice of the opened batch. Appending each report to a growing buffer had caused over a fifth of all page faults. | 0.28 to 0.04 |
| A relay's body is read into one buffer of its declared length, instead of blocks that are then joined | 0.26 to 0.10 |
| A batch keeps its compute permit from the envelopes to the layers, so that no other batch evicts it from the cache | Not measured by itself. The cache misses that it addresses were about 0.15. |

The second profile ran about 12% faster by the ladder. A batch with several epochs, as in `catalog`, is still copied once, for 0.1 µs.

The first version of the slices failed 29 tests of the fault simulation: a stream had taken an object's number of batches as its number of intakes. Simulated collectors now submit one batch per report.

## What remains

One profile with call stacks, from the first session on, with the first two changes. The floor is an estimate for this design and this run, in which 6,400 clients leave many layers sealed.

| Part | µs per report | Floor | What separates them |
|---|---|---|---|
| X25519, for 26 envelopes per 25 reports | 5.0 | 4.7 | [The ladder's best time](limb-formats.md), on an idle core |
| HPKE's key schedule | 0.5 | 0.45 | Copies and the erasure of the stack |
| HPKE's AES-GCM | 0.45 | 0.2 | The library allocates and expands each key by itself |
| Validating, opening layers, report IDs | 0.9 | 0.7 | Cache misses |
| The collectors' TLS, HTTP and wake-ups | 1.0 | 0.3 | The relays' polls, and receiving in small pieces |
| Shards, on three replicas | 2.0 | 1.5 | The first use of pages, mostly for layers that stay sealed |
| Node threads: sockets and TLS | 0.6 | 0.3 | Control frames |
| Node threads: ticks, Raft and routing | 1.2 | 0.3 | 20 ticks per second with cold caches |
| Raft logs | 0.3 | 0.2 | |
| Report log | 0.4 | 0.2 | A new buffer per object, and its small objects |
| Scrub, state files, key files, polls of the randomness service | 0.6 | 0 | Timers |
| **Sum** | **12.9** | **8.9** | |

So 9 µs would need every row at its floor. About half of the difference depends on time and not on reports, and the benchmark counts it for 36 s, of which 20 have load.
With 20 million reports in direct batches, [all of the nodes' work but HPKE and the report log](node-scaling.md#result) takes 2.9 µs. At 12,000 reports/s, a `catalog` profile was as flat.
Its cost falls [from 34 to 23 µs](node-scaling.md#result) with ten times the reports.

| Option | Gain, estimated from the profiles | Why it was not built |
|---|---|---|
| Only the leader applies the log | 1.3 µs, less the shipping | [Tried before](checkpoint-shipping.md). It gives up the comparison of three independent results. |
| Rarer exchanges, commits and ticks | Up to 0.6 | [Tried before](event-batching.md#what-failed), and limited by the deadlines of a commit and of a revision's read |
| A best-fit allocator for buffers above 128 KiB | 0.2 | All of their page faults are 0.25 µs, and only while the heap grows |
| No copies into log entries and restored echoes | 0.1 | An entry would need several parts everywhere |
| Reading credentials and signing keys only after a change of their metadata | 0.1 | A network file system caches that metadata, which would delay a revocation |
