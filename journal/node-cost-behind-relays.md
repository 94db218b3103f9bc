# The nodes' cost behind relays

## Problem

A `girasol` session cost the nodes 540 µs, against an estimated floor of 345: 235 for X25519 and HPKE, and 110 for counting.
That is a ratio of 0.64. The result is 0.88, so **the target is missed**.

All runs were verified, with every server and the clients on one VM of 8 AMD EPYC cores (family 26, IFMA). That VM is nearly saturated at 40,000 reports/s,
and one X25519 took 3.0 or 5.5 µs in consecutive runs, so its figures exceed those of an idle machine.

| `asterism benchmark --seed 1` | 41955ce, µs per report in the nodes | 9b19c1b |
|---|---|---|
| `--reports 1800000 --rate 40000`, two runs each, alternating | 25.1, 26.3 | 23.2, 22.0 |
| `--first-day --reports 700000 --rate 15000` | 39.1 | 36.4 |
| `--workload deep --reports 350000 --rate 7000` | 98.0 | 96.3 |

## Changes

The gains are estimated from profiles, with the time of X25519 as the unit.

| Change | Gain, µs per `girasol` report |
|---|---|
| 26 envelopes per session instead of 32 | 1.6 |
| HMACs of four messages side by side, from padded templates. SHA-256 fell from 0.32 to 0.23 of X25519's time, and the libraries' buffering is gone. | 0.8 |
| Decryption in the batch of reports, and 128 keys per inversion instead of 64 | Not measured apart |

The constant parts of the key schedule were already hashed once. The remaining 19 blocks per envelope depend on its secret.

The library now repeats every multiplication that opens nothing, before the response. Two samples did that before, and invalid envelopes could hide a defect
from both. An invalid envelope costs about 20 µs more, which the relays' quotas bound.

## The profile after those changes

| Part of the nodes' profile | Share |
|---|---|
| Node and log threads: consensus, TLS, wake-ups, fsyncs | 35% |
| X25519 | 21% |
| Shards | 16% |
| SHA-256 | 5% |
| The rest of the collector threads | 19% |

We had guessed that copies matter. All of them together are 3%, so buffers are not pooled.

| Attempt, one run each | Result |
|---|---|
| No transparent huge pages, on two nodes and relays of one run | Nodes 14.9 s against 16.0, and 275 MiB against 381; relays 25.8 s against 27.1, and 192 MiB against 400. Not adopted: the cost for tables of production size is unmeasured. |
| Never purging free memory | No gain. Page faults took 21 to 38% of some early profiles and 3 to 6% of later ones, so they are the heap's growth. |
| The relays' delivery interval of production, 500 ms instead of 50 (`--max-delay-ms 32000`, 41955ce, 2.4 M reports) | 23.6 µs |
| `flush_interval_ms = 200` | 23.6 µs, in a run that overloaded the VM |
| 3 shards | 25.4 µs, while the relays' cost also rose by a quarter |

## Second pass: wake-ups

The new target was 16 µs per report. **It is missed by 1 µs.** At e72ae1f, the three nodes made about 3,000 context switches per second,
and a thread that did almost nothing used 60 to 90 µs per switch on this VM. Every shard exchanged each 50 ms, every group had its own heartbeat timer,
and each 1 MiB batch of a relay caused about five fsyncs. Removing only one of these causes gains little, because their wake-ups overlap.

| `asterism benchmark --seed 1`, verified, under `perf` for 25 s | e72ae1f, µs per report in the nodes | After |
|---|---|---|
| `--reports 2400000 --rate 40000`, alternating with 9fcd0ad | 21.5, 19.3, 20.2 | 17.0, 17.0, 16.7 |
| `--first-day --reports 1500000 --rate 25000` (67f7e3f) | 27.2 | 20.3 |
| `--relays 12 --randomness-nodes 12 --reports 1800000 --rate 30000` (67f7e3f) | 27.1 | 19.6 |
| `--workload deep --reports 720000 --rate 12000` (9fcd0ad, an hour later) | 75.2 | 55.2 |

The new builds are those commits apart from rebases, and include other work. The same relay code cost 24 to 37 µs in consecutive runs, so the single runs are rough,
and the gains below are counts.

| Change | Gain |
|---|---|
| A node's heartbeats and exchanges share one tick per 250 ms | Switches per second of the node, log and replica threads: 2,200 to 1,460 |
| A leader holds a relay's batch until that exchange | 1,460 to 880 |
| Channel batches wait for the next tick | Not visible: 850 to 890 |
| Credential files are read on one thread each, together with moving the worker pool's timer | The main runtime's switches: 400 to 200 |
| SHA-256 of 16 key schedules in AVX-512 lanes | 1.5 to 0.8 µs per envelope in the benchmark `open`, with the new erasure of the stack. Without AVX-512, 1.8 to 2.0. |
| AES-GCM from AWS-LC, which erases its key schedule | 0.88 to 0.74 µs |

The first change alone raised the median reveal lag of direct reports from 0.17 to 0.9 s, for at most a tenth of their cost. So a token bucket permits
the short interval after an idle period, and a direct report refills it. A backlog or a close also restores that interval.

The price is paid behind busy relays. Each hop between shards takes up to 250 ms, also for a query that waits for its parent rows. A relay's step is
in flight for longer, so a takeover is more likely to repeat one, and each step of a backlog can take 250 ms more.

The new timings exposed a split vote in the simulation: two members timed out in the same tick and granted each other's pre-vote. One of them now ignores the other.

| Attempt | Result |
|---|---|
| Relays deliver each second instead of each 500 ms | 490 log switches per second against 540, and 30% more memory. The batches were still 1 MiB. |
| Intakes of 2 MiB instead of 512 KiB | Nothing, for the same reason |
| A ladder with limbs of 52 bits, which has about a tenth fewer operations (a timing model in C++) | 1 to 2% faster |
| The same model with sequential carries and no masks | 10 to 20% slower |
| No huge pages, on one server of each kind in a run | Relays 0 to 1% cheaper, replicas 4 to 7%, both with at least a quarter less memory: adopted. Nodes 3% dearer with direct batches: not adopted. |
| Purging free memory after 60 s instead of 10, on each node in turn | About 1% cheaper, with a fifth more memory |

| What remains in the nodes, µs per report | `girasol` | `deep` |
|---|---|---|
| X25519 | 6.1 | 5.9 |
| The rest of the collector threads: HPKE, TLS and the layers | 4.8 | 9.1 |
| Shards: page faults and writes to the page cache, mostly the first use of a page | 1.6 | 10.4 |
| Shards: the rest | 1.4 | 11.8 |
| Node and log threads | 2.8 | 12.6 |
| Other threads | 0.5 | 2.1 |

In `deep`, over 80% of a randomness replica's profile is the lanes' arithmetic, so it was left alone.
