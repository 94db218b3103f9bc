# Intake on any shard or on the shard of the report ID

## Problem

A report that enters at an arbitrary shard is logged again at the shard that deduplicates its ID. Writing it there
directly saves that hop, but then a batch waits for every shard, including one that has just lost its leader.

## Options

All three are builds of commit 42c6974.

| Name | Routing | Build |
|---|---|---|
| Any | The whole intake goes to one shard, preferably a local one, and is hedged after 80 ms. | `intake_part_bytes: 1 << 40` in `crates/cluster/src/tuning.rs` |
| Preferred | As Any, but an intake above 16 KiB per shard is split. Each part first tries the shard that owns its reports, then any. | Unchanged |
| Direct | Every intake is split by ID. A part goes only to its shard, and to a new leader as soon as one is known. | `git apply` [direct-intake.patch](../experiments/direct-intake.patch) |

Figures are three alternating runs of `asterism benchmark --randomness keyed-hash` with three nodes and fresh seeds, on an
otherwise idle 32-core AMD EPYC VM. Every run verified.

## CPU

Reports per server CPU-second. The batched workloads ran at the same time, on 16 cores each.

| | Any | Preferred | Direct |
|---|---|---|---|
| `girasol`, 5 M, batches of 1,000 | 158,983 / 153,092 / 171,821 | 93,914 / 194,856 / 180,245 | 174,642 / 176,929 / 187,477 |
| `deep`, 2 M, batches of 1,000 | 26,062 / 26,185 / 30,326 | 20,284 / 26,813 / 24,963 | 29,326 / 28,843 / 29,533 |
| `girasol`, one per request, 30,000/s | not run | 17,608 / 17,608 / 17,417 | 16,086 / 15,554 / 15,574 |
| `deep`, one per request, 10,000/s | not run | 7,752 / 7,641 / 8,089 | 6,595 / 6,364 / 6,547 |

With batches, Direct's median is 11% and 12% above Any's. The expectation that it always saves CPU was wrong: with one
report per request it is 12% and 16% below Preferred, presumably because each small intake becomes one log entry and one
call per shard.

Preferred's first batched run was the first benchmark on a new VM. Even without it, splitting shows no gain over Any
on `deep`.

## Acknowledgement latency

One report per request at the rates above, for 8 s. Halfway, node 1 is killed, or is frozen for 4 s. The figures are the
worse of the two other collectors, in ms. Seven clusters ran at once on 2 to 6 cores each and shared one disk, and 8 s is mostly
cold start. So the tail is long even without a fault, and these runs say nothing about the latency targets.

| | Preferred, p99 | Preferred, maximum | Direct, p99 | Direct, maximum |
|---|---|---|---|---|
| `girasol`, no fault | 301 / 373 / 315 | 379 / 456 / 436 | 343 / 364 / 391 | 436 / 469 / 522 |
| Killed | 411 / 305 / 400 | 546 / 426 / 484 | 1,688 / 1,437 / 1,501 | 1,825 / 1,609 / 1,613 |
| Frozen | 355 / 279 / 278 | 456 / 352 / 368 | 1,548 / 1,345 / 1,432 | 1,629 / 1,417 / 1,511 |
| `deep`, no fault | 148 / 114 / 175 | 222 / 190 / 235 | 114 / 158 / 149 | 178 / 268 / 221 |
| Killed | 126 / 158 / 169 | 230 / 244 / 264 | 1,864 / 1,547 / 1,220 | 1,924 / 1,688 / 1,282 |
| Frozen | 148 / 135 / 168 | 196 / 219 / 257 | 1,563 / 1,433 / 1,396 | 1,662 / 1,532 / 1,484 |

Without a fault the median was 8.5 to 9.3 ms for Preferred and 9.7 to 10.8 ms for Direct. With Preferred, the surviving
collectors refused nothing. With Direct and a killed node, they refused 0 / 20 / 0 `girasol` reports and 270 / 100 / 57
`deep` reports.

## Choice

Any shard keeps accepting any report. Under Direct, one node's failure stalls every collector for an election, 1.3 to 1.9 s.
Its CPU gain exists only for batches, and clients send one report per request.
