# Waking a node once per tick

## Problem

The targets were half of the nodes' CPU time and disk bytes per `catalog` report, and about 10 µs per `girasol` report. **All are missed.**

At 342d210f, the three nodes made 2,300 context switches per second under `catalog`. Their consensus threads took 11 of 37 µs per report, in about 130 to 190 µs per
wake-up, most of it in code that ran with cold caches. Ticks, pings, heartbeats, revision reads, history checks, key feeds and the three schedules' rounds each caused a part,
and [removing one cause at a time](node-cost-behind-relays.md) had gained little.

## Result

342d210f alternated with 3006f69c on 4 cores of a busy Intel VM with IFMA, which also ran the relays, the randomness service and the clients. Every run had a new seed and passed
verification. Both builds had frame pointers and 16 codegen units, and the second also has other work. Bytes are per report and summed over the three nodes.

| `asterism benchmark` | | 342d210f | 3006f69c | Ratio of the means |
|---|---|---|---|---|
| `--workload catalog --reports 525000 --rate 12000` | µs per report in the nodes | 37.1, 38.5, 36.9 | 31.0, 30.5, 29.9 | 0.81 |
| | Peak bytes in `epochs/` | 1,243, 1,265, 1,257 | 1,051, 1,043, 1,046 | 0.83 |
| | Bytes written, with the report log's 360 | 1,961, 2,002, 2,014 | 1,665, 1,677, 1,659 | 0.84 |
| | Bytes read | 1,797, 1,647, 1,637 | 392, 402, 394 | 0.23 |
| The same with `--first-day --reports 250000 --rate 10000`, two runs | µs | 51.6, 51.7 | 39.6, 37.3 | 0.74 |
| | Peak bytes | 1,485, 1,470 | 1,197, 1,210 | 0.81 |
| | Bytes written | 2,328, 2,433 | 1,948, 2,129 | 0.86 |
| `--reports 900000 --rate 40000` (`girasol`) | µs | 15.9, 16.8, 16.2 | 14.2, 13.8, 15.7 | 0.90 |
| | Peak bytes | 403, 402, 408 | 415, 412, 417 | 1.03 |

The randomness service does the same arithmetic in both builds, and its cost had ratios of 0.99, 0.92 and 0.95 in these three groups. That much of each gain may be the machine's drift.
`girasol` logs 3% more, probably because keys reach the collectors later.

## Design

While the batches of relays are a cluster's only work, a node's thread sleeps until its next tick, and then handles everything that has arrived. To the protocol that is a network
delay of up to 50 ms, so the deterministic core only decides when it is permitted. The events of a tick then share one poll, one frame per peer and one write per log.

A follower cannot tell who waits for an append, so each frame says whether its sender needs low latency. A local caller ends the sleep at once, but a peer's frame cannot.
The first direct report after a minute without one can therefore wait 50 ms at the leader and 50 ms at a follower. That figure is computed, not measured.

Replicas had one thread each. They now share a pool, and a batching node starts one thread for all of them. A job that is still waiting at the next tick gets a thread of its own.

## Each change

The figures are from single `catalog` runs, and from their profiles where changes shared a build.

| Change | Gain |
|---|---|
| One wake-up per tick | Switches per second of the node threads: 740 to 120; of the log threads: 570 to 340. With the next row, these threads fell from 13.9 to 8.8 µs. |
| [Subtrees by the number of labels](subtree-routing.md#attributes-with-many-labels) | 61 of each replica's 414 B of log |
| One thread for the replicas' short jobs | Their switches: 380 to 70. Waking them had cost about 0.8 µs. |
| Signed configurations and envelope keys are cached | About 0.9 µs of curve arithmetic, which each poll of each relay had repeated for every schedule |
| A scrub waits 2 s per MiB | 0.5 µs, and three quarters of the bytes read |
| The secrets of a node's shards share an object | 937 objects to 762 |
| A memtable reserves its limit instead of copying itself | About 0.1 µs, within the noise. We had expected 0.7. |
| No SHA-256 for the digest of absent shares | 0.07 µs |
| Two differences of short `x` share a field multiplication | Not measured. The interpolation was 0.47 µs. |

## What failed

| Attempt | Result |
|---|---|
| The first version of the rule | No gain. The metrics endpoint reads the counters and the report log reads the secrets every few seconds, and both counted as queries. |
| One wake-up per two ticks, with the next row's intakes | `girasol`'s node threads: 2.8 to 2.2 µs, one run. Rejected: a revision's read has six steps, and across regions would exceed its timeout. |
| Collectors submit at the same second of the wall clock, with intakes of 2 MiB, and a shard without an intake exchanges every 1.5 s | A quarter fewer switches of the log threads, and no gain above the noise |
| Reloading the signing keys in the background | About 0.3 µs. Reverted, because a collector signed with a damaged or revoked file for half a second. |
| `perf record -p` | It programs a timer at every switch, and showed 44 µs instead of 41. `perf record -C` does not. |

## What remains

| µs per report | `catalog` | `girasol` | Limit |
|---|---|---|---|
| X25519 | 5.3 | 5.2 | [The lanes](limb-formats.md) |
| The rest of the collectors | 5.3 | 3.2 | HPKE's key schedule and cipher, the layers, TLS, and the relays' polls |
| Replicas | 8.2 | 2.1 | Three times the same work, [which is the cross-check](checkpoint-shipping.md). A fifth is the first use of the memtables' pages. |
| Node threads | 7.2 | 2.2 | About a third follows the bytes. The rest is ticks, pings and heartbeats, whatever the load. |
| Logs, the report log and others | 4.5 | 1.5 | Mostly per fsync and per request |

No other function exceeds 0.5 µs. Without any fixed cost, we estimate 18 µs for `catalog` and 11 for `girasol` at these sizes, so the targets are at or below this design's floor.

Of a replica's 353 B of log per `catalog` report, 275 are intakes, 45 inner layers that moved to another shard, 17 deduplication and counts, and 15 definitions, padding and headers.
With 3,000 clients most reports end in a sealed layer, which is ciphertext. The three copies of the intakes alone exceed half of the earlier peak. No run reached a checkpoint, so compaction was not measured.

An undecryptable envelope still costs a library's multiplication. Repeating it in the lanes with the negated scalar would be cheaper, but would repeat a defect in decoding or encoding a point,
and so lose a confirmed report. The relays' quotas bound that cost.
