# The nodes' bytes and fixed costs behind relays

## Problem

Apart from HPKE, a report from a relay cost the nodes twice as much as one in a direct batch. It also crossed the links between three nodes 2.67 times, where
replication needs 2, and traffic between regions is the largest cost of a deployment.

At 30,000 `girasol` reports/s, a profile of c0162eac had 32% in the lanes of HPKE, 13% in the first use of pages, and 2,700 context switches per second
of about 80 µs each. An idle node used 2% of a core, so the three of them cost 3 of the 19 µs per report.

## Result

c0162eac alternated with 63804724 on 4 cores of a busy Intel VM with IFMA, which also ran the relays and the clients. Every run had a new seed, ran under `perf` and passed
verification. The second commit also has faster lanes and other work, so the table excludes the lanes' samples. It still exchanged once a second; see [below](#the-interval).

| `asterism benchmark` | | c0162eac | 63804724 |
|---|---|---|---|
| `--reports 900000 --rate 30000 --measure-rebuild` | µs per report in the nodes | 22.8, 24.1, 24.3 | 18.6, 17.3, 21.0 |
| | CPU seconds outside the lanes | 12.5, 13.6, 13.9 | 10.3, 9.5, 11.5 |
| | Bytes that the nodes send per report | 363, 370, 366 | 280 in the last run, 283 in an earlier one |
| | Peak memory of node 1, MiB | 433, 423, 400 | 280, 261, 303 |
| | Rebuild, thousand reports per CPU-second | 157, 121, 134 | 206, 175, 215 |
| `--first-day --reports 450000 --rate 15000`, one run | µs per report; bytes | 34.8; 441 | 27.2; 341 |
| `--workload deep --reports 280000 --rate 8000`, one run | µs per report; bytes | 79.6; 2,914 | 68.4; 2,240 |

The bytes fell by 23%. **The cost of direct batches plus HPKE is missed, and so is half of the CPU time and disk for `deep`.** Its disk use is unchanged, because a sealed layer is
ciphertext; only a shorter layout reduces it. Direct batches were not measured again.

## CPU time

Each gain is from one run. Its unit is the time outside the lanes divided by the time in them, which cancels the machine's drift, or a share of the profile.

| Change | Gain |
|---|---|
| Huge pages only for allocations of 8 MiB or more, a purge after 60 s, and reuse of the memtable's space of revealed groups | 2.08 to 1.95. mimalloc gives each thread 4 MiB per size class above 84 KiB, and each first buffer cleared a huge page. |
| An exchange and an object of the report log per second, instead of four | 1.95 to 1.70. The log threads' switches fell from 19,600 to 9,500. |
| The positions of a relay batch's keys are proposed with it, and the collector joins a second's batches | Those switches fell to 6,600 |
| The report log's large objects bypass the page cache | System calls of its threads: 3.0% to 0.4%, without the fsyncs |
| The scrub reads the logs past the page cache, and so verifies the device | Small. Zeroing its buffer then took 1.5% for `deep`, so the buffer is now reused. |
| An idle worker pool has no timer | The first collector thread's switches: 21,700 to 17,000 |

### The interval

An exchange per second sometimes broke the simulation's limit that a healthy cluster commits an envelope within 1 s of its window's end. The interval is therefore 500 ms, which was not
benchmarked. By the count of exchanges, it keeps two thirds of that gain. The simulation does not include the second for which a real collector joins batches.

We had feared that later keys would raise the bytes of a cold start. They rose by 1% for `girasol` and 4% for `deep`.

## Bytes

| Option | Assessment |
|---|---|
| The leader's append omits a payload that came from that follower, and names it by its call ID | Chosen. The leader compares the bytes, and a follower without the payload treats the entry as lost. |
| Naming it by a checksum | A collision would make a replica diverge silently. |
| Every follower takes a channel batch from its own replica of the source | It would remove the channels' traffic, but only where all nodes hold all shards, and a follower may not have applied the source yet. |
| A collector sends a relay's batch through the follower in its zone | Chosen, as a forwarded frame. In the simulation, with six nodes in three zones, a batch crosses zones 2.1 times, headers included. |
| The same for channel batches | Not built: a change of route would reorder them. |
| Splitting a relay's batch at 2 KiB per shard instead of 16 KiB | Chosen. With more than 32 shards no intake was split, so its reports were logged twice. Not measured at that size. |

Two crossings are the minimum for three full replicas in three regions, so routing alone cannot halve that traffic.

## What remains

The profile is flat: outside the lanes, only the first use of the memtable's pages exceeds 2%.

| Part | Share of the nodes at 30,000 reports/s | Option |
|---|---|---|
| Control frames, 37 per second and link | About 7% | By estimate, a third are the periodic checks of the history, and most others the revision read of each batch. One read after the commit could serve a whole intake. |
| Ticks | About 6% | |
| Copies of a batch, about ten of 0.2 to 0.9% | 6% | |
| Pings in the frames of heartbeats, and no job for an empty poll of the key feed | About 2% | Built, and in the runs with 1.95 and 1.70. Dropped, because several scripted tests of forks depend on the exact timing. |
