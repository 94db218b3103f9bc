# A flood across restarts, and the repeats that it causes

## Problem

A [flooded metric waits at the relays](resource-budget.md), which keep every envelope of the epoch. An independent check found three faults in that design.

1. A restarted collector had empty accounts, and stored 3,600 more reports of the flood, which stopped the epoch's other metrics.
2. One final verdict or one restart made a relay send its whole backlog again, and new envelopes waited behind it.
3. A batch with only flooded reports needed no commit, so its response time named their metric. So did a batch of padding.

## Whose accounts

| Option | Assessment |
|---|---|
| The collectors exchange their accounts in the pings | A restart of all nodes still forgets them |
| A file on each node | It must be written when the disk is full, and an added node has none |
| The shards' existing counters per metric | They count first layers, so a flood under a common first value is invisible |
| **A sealed size per metric in each shard** | Chosen. It is replicated with the data that it describes, and costs one addition per stored layer. |

A collector reads the sizes from the nearest replicas each second, but only while disk space is scarce. It keeps its own charges, and takes the larger figure: they react within that second, and work beside nodes of 0.3.1.
The first relay's batch after a start waits for the read. Direct reports do not, so they have up to a second. An epoch that 0.3.1 created has no sizes in its checkpoints, so there a shard counts from its last start.

## The second cursor

Each file's unreleased envelopes are repeats, final ones, provisional ones and new ones, in that order. A step takes the new ones that are due, and fills up with repeats. While the verdicts are provisional, a repeat that has had one is not sent.

These runs are from the spool's simulated world: a `max_delay` of 32 s, uplinks of 10 kB/s at a fifth of their capacity, a flood of 700 s, and the event at 400 s. Each cell is the p99 from receipt to first delivery in seconds, from one seed.

| Rule | Final verdicts for 1 s | The same each minute | A relay restarts | The flood ends |
|---|---|---|---|---|
| One cursor | 213 | 185, and 24% undelivered | 134 | Not measured |
| Two cursors | 129 | | | |
| And repeats in flight start at 16 KiB | 32 | 32 | 151 | |
| And a small first step after a start | 32 | 32 | 32 | 35 |

Deliveries per envelope fell from 2.1 to 1.01 in the first case, and from 4.4 to 1.12 in the second.

**Wrong guess.** We expected the priority alone to suffice. But the congestion window starts at 16 MiB and shrinks only at a timeout, so the first step with repeats took the link for minutes.
A restart had the same cause: the relay selected its whole backlog before the first verdict could tell it of the flood.

A restarted relay does not know what it has sent. Storing that would need a write and a message to the other holder for each step. It assumes instead that envelopes which are three takeover delays overdue have been sent, and sends them once with spare capacity.

A second pipeline that only runs ahead, and leaves all releases to the first, would have been simpler. But it sends everything twice until the first has caught up, which never happens above half of the link's capacity.

## The response time

A batch with envelopes and no admitted report commits an empty intake. It takes the same queue, report log and shard as any other, and has the same failures. A fixed delay would have had to exceed the slowest commit.
The time to open layers and the size of the commit still differ.
