# One evaluation queue per replica

## Problem

A replica evaluated on its connection threads, behind a permit per thread and a timeout of 2 s. Under overload, requests waited until their clients had left,
and then were still evaluated. Requests of different connections could not share a batch.

## Design

One queue feeds a thread per core. A batch starts once it is full, or 8 ms after the previous one, so an idle replica adds no delay. The queue measures the wall time
per element, and refuses on arrival what would wait over 250 ms. A fixed length would mean delays that differ tenfold between backends, and a timeout refuses only after the wait.

## Measurements

One replica with TLS on one core (AMD EPYC, family 26, IFMA). A closed loop of 4 s measured the capacity. An open loop then offered 2.6 times that for 12 s, and 0.4 times for 6 s.
Goodput and latency are those of seconds 4 to 12. The host's load changes the core's speed within a run, which explains goodputs above 1.

| A new connection per request of 201 elements | Goodput of each run | Refusal p50 | Normal latency after |
|---|---|---|---|
| 9e1b233 (200 elements) | 0.48 | The client's timeout of 5 s | Not within 6 s |
| The queue alone | 0.63, 0.75 | 2.8 s, 86 ms | Over 2 s, 1 s |
| Closing new connections while the queue is full | 0.85 | 14 ms | 1 s |
| Closing a share that grows from a half-full queue on | 0.92, 1.02, 1.13 | 5 to 6 ms | 1 s |

We had guessed that one limit would do for connections and requests. Handshakes in flight then produced 4,569 answers of 503, against at most 47 with the
growing share. The share stops at 90%, so that established connections cannot lock out all others.

Merged requests of 1,024 elements on pooled connections had goodputs of 0.73, 0.86 and 1.34, and refusals in 3 to 4 ms. In the last two runs, the evaluation thread kept
95% and 97% of the CPU time that it had at capacity.

The queue does not see overload by handshakes themselves, as with requests of 19 elements.

## Rollover

In a rollover at 50,000 reports/s, 35 of 176,044 requests to relays failed, the last with 410. We took that for unavoidable,
because the old key is destroyed on time. [It was not](next-epoch.md#sessions-in-flight).

Evaluation p99 was 1.8 s for separate operators at 40,000 reports/s, and 1.9 s at 9e1b233. We suspected the periodic write of the state file, which held the lock of every request across two
syncs, and moved it out of that lock. But the machine had under 3% of idle time in that run, which suffices as the cause. The change's own gain was not measured.
