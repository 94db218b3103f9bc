# The collector paces its refusals

## Problem

At three times its capacity, a collector should still accept over 80% of that capacity. But a refusal is not
free: the body must be read to keep the connection, at about 0.3 µs per report against 2 µs to accept it.

## Options

`benches/ingest --batch-size 1000` on one pinned core of a shared machine (load average 27 to 47). The 1,024
connections ignore `Retry-After`. Capacity was measured with 32 connections next to each run, and drifted between
350,000 and 700,000 reports per second, so the shares are rough.

| Design | Offered per second | Accepted, % of capacity |
|---|---|---|
| Each 503 is delayed by 50 ms | 1.3 M | 27, 105, 98 |
| The same | 1.6 M | 62, 55, 65 |
| A batch does not yield while the queue is full | 1.6 M | 58, 57, 60 |
| A batch neither queues nor yields while the queue is full | 1.3 M | 70, 96, 73 |
| The delay grows to hold refused bodies at 100 MiB/s per thread (chosen) | 1.6 M | 125, 108, 115 |

The first guess was that refusals starve the opening because it yields, and the third row disproves it: the
cost is the refused bytes themselves. The fourth row gains only by blocking the whole thread, which single reports
would suffer too.

The chosen design slows only the refused connections. It accepted 508,000, 491,000 and 527,000 reports per second
over 30 s (the other runs took about 3 s) and refused about 317,000; the rest waited in the sender. Shares above 100%
are the machine's drift and the longer run. The price is that a 503 can take up to 3 s while senders ignore
`Retry-After`, and that more than about 1,000 such connections per thread exceed the pace.

## A thread does not own its core

The pace of 100 MiB/s assumed a core per thread. With three whole nodes on one core of a quiet machine, the
checker's overload scenario read about 230 MB/s of refused bodies and accepted 66% of the capacity. The pace
is now 16 MiB/s, and the longest delay 5 s. On a shared machine, refusals fell from 462 to 126 per second, and the
collector threads' time per accepted report from 4.4 to 3.0 µs (2.0 to 2.5 without overload). There the scenario
passed with both paces, at 104% and 95%, because the capacity itself drifted between 76,000 and 126,000 per second.

## Large batches beside single reports

Batches first ran on a separate thread pool. On the connection's thread, with a yield every 96 KiB and one batch at
a time, they cost 2.8, 3.2 and 2.9 µs per report instead of 4.0, 4.3 and 3.3 (measured before the yields were added;
2.6, 3.0 and 2.5 with them). With four connections sending 4 MiB batches to two cores, single reports had a p99 of 97,
25 and 24 ms, of which up to 11 ms are the flush interval and the mock commit.
