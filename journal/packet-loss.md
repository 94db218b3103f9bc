# Confirmations under packet loss, and beside slow machines

## Packet loss

With 150 ms between relays and 1% of the packets lost, the confirmation p99 was about 1,200 ms, against a target of 500. A commit has 70 to 110 packets, so most commits lose one, and each waits for the slowest before it.

A script sent 100 kB every 25 ms on warm BBR connections for 30 s, once per row. These are the times until a request and all earlier ones had ended.

| Method | p50, p99 in ms | Bytes |
|---|---|---|
| No loss | 190, 201 | 1.00 |
| 24 connections | 434, 986 | 1.00 |
| 60 connections | 420, 858 | 1.00 |
| A second request after 400 ms; after 280 ms | 419, 769; 413, 744 | 1.22; 1.96 |
| Four parts on four connections | 873, 2,104 | 1.00 |
| The same with two parity parts, any four of which suffice | 327, 462 | 1.50 |

Under loss, BBR's estimate falls to one request per round trip, so pacing adds a whole round trip. The tail is a lost retransmission, which waits for TCP's timeout of 356 ms.
In the relay, the commits behind it then use up the warm connections, and one on a new connection took 1,231 ms. Only parity reaches the target. It needs an erasure code and half as many bytes again, so it was not built.

The relay now lowers the timeout's margin from 200 to 50 ms, which needs Linux 6.15, and keeps 50 warm connections instead of 24. They cost 13 MiB more per neighbor, once.

| `benchmark --regions 150,150,150 --loss-percent 1 --geographic-dns --workload hot --rate 30000`, 30 s | p99 in ms |
|---|---|
| Before | 1,323; 1,258; earlier 1,169 and 1,127 |
| The lower timeout and more connections | 898; 834 |
| And the commit window ignores 600 ms of each duration | 849; 785 |

The three variants alternated on a busy machine, and every run verified. More connections without the lower timeout gave 1,139 ms in one run. With a margin of 20 ms and without the last change, one run had refusals and 2,090 ms.

## Pacing

A connection carries one commit at a time, so BBR measures one commit per round trip, and paces the next over most of a round trip. No socket option raises that rate.
But a change of the algorithm to Reno and back restarts BBR with the window that it had, and the startup phase sends that window in a third of a round trip. The pool now does so before each request of 8 KiB to 2 MiB to a distant server.

These are the uploads' times with `--regions 150,150,150 --geographic-dns --workload hot` for 20 s, in one verified run each of the same binary.

| Load | Without the restart: p50, p99 in ms | With it |
|---|---|---|
| 60,000 reports/s, which nearly fills the 4 cores | 257, 423 | 204, 279 |
| 30,000 reports/s with 1% loss | 383, 777 | 346, 697 |

**With loss, the whole confirmation has a p99 of 728 ms, and still misses its target of 500.** The median is now two round trips, because most commits lose a packet. The p99 is a lost retransmission.
A second request after 1.25 round trips would cost half as many bytes again, for a computed p99 of 540 ms, so it was not built.

## Slow machines

In the [run at full size](time-profile.md), relays refused 5% of the requests while their cores were idle. Some virtual machines lost up to half of their time to their hosts. The counters showed two patterns, from which we inferred these causes:

| Pattern | Cause | Change |
|---|---|---|
| A relay stores nothing for 8 s, again and again | It refused once its uploads waited twice as long as its neighbors', plus two round trips. But a refused client needs four round trips to its fallback, and one that three relays refuse waits for minutes. | The allowance is six round trips |
| | A relay kept a slow successor until a commit took ten round trips, and refused long before that | New files go to the other successor after four |
| A fast relay refuses for a few seconds | The queue held 8 MiB, which is 0.15 s at 100,000 envelopes/s. A stall also shrank the window, although most of a commit's time was latency. | The queue holds 32 MiB, and the window ignores four round trips, up to half of a duration |

On one machine, one of six relays was stopped for 700 of every 850 ms, at 8,000 reports/s. In one run each, the failed requests fell from 456 to 35, and the last of those was an evaluation. **The p99 stayed at 1.5 s.**
A client has already waited for such a relay before it can be refused. Only a shorter hedge of the first request, or DNS that withdraws a slow relay, would help it. The changes were not measured apart.
