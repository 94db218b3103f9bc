# Batches wait unread

## Problem

After [the deadline](flow-control.md) was added, the checker got 55% and 71% of the capacity at three times that load, and refusals still took over 3 s.

With three nodes on one core, the collectors refused 300 batches per second, against 151 in 9e1b233, and their threads took 3.4 µs per accepted report instead of
about 2. The compute queue admitted 24 MiB, which on that core is more than a deadline's work. So batches were buffered, timed out, and were refused without the
delay that paces a sender. That cost 17%. The rest may be the VM, where the same closed loop gave 165,000 and 247,000 reports/s within a minute.

## Options

768 connections that each get an answer within 2 s cause about 300 refusals per second in any design, so something else must pay for them.

| Option | Result |
|---|---|
| Delay refusals to 5 s, as in 9e1b233 | 95% of the closed loop before it, but answers take 3.3 s |
| Close refused connections unread | Not built. A reset can lose the response, and a handshake costs as much as the body. |
| Wait for the thread before reading the body | Answers within 2 s, but still 87%. The node and log threads take 1.95 µs per report. |
| **The same, and batches that have waited long share one intake per 0.2 s** | 98% of the closed loop after it, and more of the one before. 28 commits per second instead of 111, and 0.91 µs. |

`test_three_times_the_capacity` then gave 131, 135, 110, 108 and 146%, all verified. The first four ran in pairs, on four cores each, and in the first pair
other load disturbed the last tenth of the control. The closed loop has 12 connections and small commits, which is why 100% can be exceeded.

## Which rules are needed

Each rule was switched off under `deep` in batches with `--connections 64` and one core per node, without a fault and with one node stopped for 0.9 s of each second.
These runs took 10 to 15 s and **were not verified**. Their rates vary by a third, so only large effects show.

| Rule | With it | Without it | Kept |
|---|---|---|---|
| A collector's credit for uncommitted intakes (new) | 570 reports/s refused after their opening | 19,000 | Yes |
| A paused process refuses at once (new) | That node's slowest answer: 0.9 s | 4.9 s | Yes |
| Hedges (verified, `benchmark --fault freeze`) | The other nodes' slowest answer: 133 ms | 1,389 ms | Yes |
| The cap on hedges that lose | 11 hedges/s | 51, 59 | Yes |
| Parts avoid a stalled node | 2,700 and 5,100 duplicates/s with the pauses | 6,600 to 14,700 | Yes |
| A delay between attempts, and refusals while an intake waits | 70,000 to 98,000 reports/s with the pauses | 27,000 | Yes |
| No split while an intake waits; no attempt near the deadline | 127,000 reports/s | 100,000; 155,000 | No |
| A slow leader resigns | 104,000 reports/s with the pauses | 101,000 | Yes, for [the simulated case](rebuild-convergence.md) only |

The rules of rows 4, 5 and 7 were switched off together, and also in row 6, so each effect is attributed by its mechanism. The compute queue's byte limit,
the separate limit on a refusal's delay, an attempt's own timeout and the count of immediate attempts are gone too. The [channel windows](scale.md) and the
[throttle for followers](rebuild-convergence.md) had been measured before.

With the collector's credit, running nodes answered within 1.81 s. With 256 connections, the paused node cannot read all refused bodies in its 0.1 s, and took 1.9 to 4.9 s.
Closing those connections unread (a9299e2) gave 2.9 s with both 64 and 256, so that was reverted.

## Cost and rollover

All runs were verified, on one 8-core VM that also ran the simulator. Figures are thousands of `girasol` reports per CPU-second in `benchmark --path direct --randomness keyed-hash`.

| Load | 9e1b233 | a9299e2 |
|---|---|---|
| 10 M in batches of 1,000, alternating | 238, 288, 300, 328 | 292, 271, 280, 326 |
| Singly at 90,000/s, alternating | 45.8, 38.7, 36.6, 43.0 | 38.3, 37.9, 33.5, 47.0 |
| In batches at 450,000/s, both at once, which cancels the VM's drift | 152, 222, 218 | 190, 219, 208 |
| Singly at 45,000/s, both at once | 30.5, 28.9, 33.2 | 30.0, 28.6, 32.2 |

Single reports at 90,000/s went to an empty epoch, and the one before it closed after 20 s. The target is a p99 of 25 ms in each 10 s, and **it is missed**.

| Closing epoch | p99 in ms, by 10 s |
|---|---|
| 120 M reports, 3.3 GB per node | 18, 20, 26, 20, 17, 24, 25, 15 |
| 200 M, 4.9 GB, deleted after 170 s | 45, 25, 27, 26, 25, 29, 23, 24, 23, 21, 24, 18, 19, 17, 16, 17, 14, 14, 14 |

In the second run the p99 followed the VM's CPU use, which fell from 68% to 44% while the deletion rate stayed the same for 150 s. Two thirds of that was kernel time.
With 25 reports per request, which spares most of the socket work, the 120 M run had a p99 of 13 to 16 ms in each 10 s, and 15 at the close.
