# Flow control: credit, one deadline and fair shares

## Problem

Each overload that a measurement found had got its own rule, 16 in all. None knew of metrics, and a request passed four timeouts,
so one flooded metric refused all others and a batch could take over 8 s. [The model](../docs/architecture.md#flow-control) replaces a part of them.
The [queue of unread batches](unread-queue.md) and the [disk shares](disk-shares.md) came later, and changed the timeouts below.

## Options

| Option | Result |
|---|---|
| One queue per metric at each leader, served by deficit round-robin | Not built. An intake mixes all metrics, so each would need its own log entry, or a new frame format. |
| The shards report stored bytes by metric | Not built. It would survive a restart, but they count only first layers, and random inner tags fill a disk too. |
| Leaders announce their credit in pings | Not built. Credit changes every 50 ms, and pings are 250 ms to 2 s apart. So a retry after 200 ms stays. |
| **Each collector charges sealed bytes, and the node says only what is scarce** | No replicated rule changes. A restart forgets the accounts, and a flood that is spread over many metrics is not told apart. |

The deadline replaced the router's 3 s, the 5 s per attempt and a direct batch's 3 s for keys. The leader's three limits are one `Credit`. These rules stay, and were
not measured alone: the collector's memory and compute limits, no split while an intake waits, hedges, the resignation of a slow leader, the channel windows and the row limit.

A relay's batch first had the same 1.8 s for its commit. A relay releases nothing without an acknowledgement, so with slower commits it would have repeated one step until
the drain timeout. Its batches now have their own intakes and 5 s, as an attempt had before.

## Measurements

Three nodes and their load shared one quiet 8-core VM. The load was `simulate --batch-size 1000 --randomness keyed-hash`, which ignores `Retry-After`, and
a script timed 150 random reports per request beside it. These runs were stopped after 15 to 30 s, and **their counts were not verified**. Each figure is one run.

| Load | Figure | 9e1b233 | c091cde, refusals within 1.8 s | Final, refusals within 5 s |
|---|---|---|---|---|
| 48 connections of random tags for one metric, one core per node | Other metrics: p99; refused | 2.84 s; 8% | 0.32 s; none | |
| `deep`, `--connections 64`, one core per node | Slowest answer | 3.8, 3.6 s | 2.04, 1.82 s | 2.3 s |
| | Reports/s | 79,000; 103,000 | 93,000; 103,000 | 83,000 |
| The same, one node stopped for 0.9 s of each second | Slowest answer of the other nodes; of that node | 7.3; 8.7 s | 1.95; 4.6 s | 1.7; 4.7 s |
| | Reports/s | 51,000 | 21,000 | 95,000 |
| Three times the capacity, all nodes on one core | Goodput against the closed loop before and after | 99, 90% | 76, 85% | 90, 90, 83, 89% |

With little free space, the same flood was refused at twice the reserve, and all 4,958 reports of other metrics were accepted.

- **Refusals within the deadline cost goodput.** A refused body must be read, and the collectors then read 3,500 instead of 1,500 in a run. So the
  [delay of a refusal](collector-overload.md) is the one wait that may exceed the deadline. It was 3.3 s there. About 2,400 remain, probably because a batch that
  times out in the compute queue is refused without that delay.
- A compute queue that shrinks while it is slow raised 75 and 75% only to 76 and 85%. With the 5 s delay it gave 79 and 93%, so it was removed.
- Refusing new requests only after half of the deadline let admitted ones time out: 56,000 reports/s under saturation, and 13,000 duplicates/s. It is now a quarter.

These runs of `benchmark --path direct --randomness keyed-hash` were verified:

| Arguments | Result |
|---|---|
| `--reports 10000000 --batch-size 1000`, alternating, in thousands per CPU-second | 276, 281 and 283 against 285, 315 and 305 for 9e1b233. Then 258, 244 and 272 against 272, 278 and 264 for a recent build without this change. |
| `--reports 3600000 --rate 90000 --rollover-after-s 22 --grace-period-s 3`, once | p99 23.1 ms over the whole run, maximum 117 ms |
| `--reports 5000000 --batch-size 1000 --nodes 9`, once with each `--replication-factor` | 3: 119,000 per CPU-second and 2.2 GiB of disk. 9: 49,000 and 6.5 GiB. |

The loss of 5 to 8% in the first row is unexplained. In one profile of each build, the binaries had 12,849 and 12,844 samples, of which the accounts took 14; the kernel's share differed.
Three more pairs gave 264, 268 and 269 for 2128352 against 289, 261 and 290. Five pairs with equal seeds, under `perf` and in alternating order, gave 263, 235, 252, 247 and 241
against 232, 241, 248, 252 and 263. So the difference is within the spread between runs. The collector's threads had 3.5% more samples, which is 1.4% of the servers' CPU.

## Two earlier changes

The [retry queue](retry-queue.md) and [spilled rows](row-spill.md) have since replaced both.

**Retries.** Anyone can fill a group with random shares, and each further share then queues a retry. At 16 KiB each,
2,048 retries on a shard refused every report. Not counting them would leave the queue unbounded, and a deferred reveal
of an honest group waits in it for its turn. At 1 KiB, intake stops at 32,768 retries. If each is charged 2.5 ms, and
the queue gets 25 ms per 50 ms, a round then takes 164 s, which is within the 10 minutes of P3. These figures are
computed, not measured. A separate queue for retries would bound both their CPU and that delay, but changes what the
replicas decide, so it must wait for the cluster version.

**Rows.** The row limit counted the node's memory as a whole, so the rows of one epoch refused the next one until the
close. A limit per epoch would multiply the memory by the number of epochs in their grace period. Instead, a node above
the limit refuses the epochs that have at least an equal share of it. Two epochs then take at most 1.5 times the limit.
