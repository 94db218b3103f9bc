# Reads waited behind a backlog that was bounded only in bytes

**Found by** an independent, model-run test of the limits. With a threshold of 2, 16 attributes and a small budget, almost every read timed out during 5 minutes of load.

## Cause

A read waits until its shard has applied the entries that were committed before it, for at most 5 s. A leader could have 64 MiB of those, however slowly it applied them.
Each exchange also grants reveals a nominal time, so small entries can be expensive.

## Fix

Each replica samples how long its oldest committed entry has waited for a busy worker. Above 1 s, its credit shrinks by a sixteenth per tick, and a leader proposes no exchange. Below 0.5 s it grows by a thirty-second.

| Option | Assessment |
|---|---|
| Refuse reports while the delay is above the limit | Not built. The whole credit enters before the delay shows, and each long checkpoint would refuse a light load. |
| Credit from the measured bytes per second | Not built. The small jobs of an idle shard give a far too low rate. |
| A floor of 1/64 of the credit | With the simulation's small credits, a stall of all replicas refused a light load |
| **A floor of 1 MiB** | Chosen |

`reads_succeed_while_reports_arrive_faster_than_a_shard_applies_them` times out without the rule.

The timeouts did not recur on real nodes with one core each and a budget of 16 MiB, in development builds. Over 60 s of that load, the slowest read took 3.1 s before the change and was still rising, and 1.9 s after it.
Both published 2.3 million rows in that time.

## Verification under overload

These are single runs of three nodes on tmpfs, on four cores of a shared machine.

| Run | Result |
|---|---|
| Rollover and close: 2.5 million direct `deep` reports on 64 connections, all servers on two cores, budget 128 | Exact, with 4.6 million refusals. Final 13.9 s and deleted 30.7 s after the grace period. Reveals took at most 6.2 s, and a node at most 307 MiB. |
| 6.4 million rows from 97 s of saturating load, budget 256 | No read failed. A ranking of up to 400,000 values took up to 6.9 s. |
| Their rebuild, without live reports | Readable within 166 s. The export had 6.4 million rows with the expected counts. |
| A rebuild of 2.8 million rows, beside live reports for 200,000 more, development build | Readable within 76 s, and exact. A live batch waited up to 11 s. |
| A rebuild of 6.1 million rows beside live reports, development build | **Not finished.** The volume became short, so live reports were refused. The replay then stayed near 50% for 200 s with nearly idle nodes, and we stopped it. |
| `catalog` through relays, 200,000 reports offered at 60,000/s, all servers on one core | **Not finished** in 400 s, with or without this change. Refused sessions back off for 150 s, and the last few had not returned. |
| The same with 60,000 reports offered at 30,000/s | Exact. The randomness replicas were the overloaded part, and the sessions that they refused took up to 156 s. |

The unfinished rebuild had a `disk_reserve_mib` of 64. A short disk limits an epoch's backlog to a part of the reserve, and each node's was 2.5 MiB, so that limit probably paced the replay.
