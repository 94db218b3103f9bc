# Sessions, padding and size classes

## Problem

The benchmark assumed one session a day, but a running client uploaded every 10 minutes, each time with at least 8 envelopes.
25 reports took 32 envelopes, and one unused metric with `max_bytes = 4096` made them 139 kB. A session also opened a second TLS connection for its evaluation.

## How a client learns what a relay can do

| Option | Result |
|---|---|
| A response header | The C interface passes only the status, `Retry-After` and the body |
| A field of the signed configuration | The cluster signs it, and does not know each relay's release |
| Try, and fall back after 400 or 404 | A wasted request in every session of separate operators. A 0.2 relay's 400 has no type, so it is an unknown outcome. |
| A query, and two bytes before the document (chosen) | No further request. A 0.2 relay ignores the query. |

## Size classes

The counts must follow from one number, or the shape shows whether the wide metric was recorded. These are computed sizes for 25 reports in envelopes of 384 bytes and one class of 4,352:

| Wide envelopes | Wide metric unused | All 25 reports wide |
|---|---|---|
| All (version 1) | 139 kB | 32 envelopes |
| Its share of the metrics, with two metrics | 57 kB | 52 envelopes |
| An eighth of the padded count (chosen) | 23 kB | 234 envelopes |
| A sixteenth | 14 kB | Over 400, in two uploads |

The last column is why a metric is wide only relative to the median metric: an application whose metrics are mostly wide keeps one class.
A client whose reports are mostly wide still pads a lot, and its relay can guess why.

## Schedule

An interval in memory does not bound an application that restarts, so the next window is stored. A start uploads at once, because it may last only seconds.
A running client draws a time, or the fleet would arrive at each window's start. A session that only erases secrets uses no window, and sealed reports wait for none.

Saving unused windows for later was first rejected on paper, because occasional users would spend them on small uploads. That was wrong: such a user delivered only the first seconds
of a run, and the rest expired. If it recorded later than 2 s after its start, the expired backlog took each run's only session, and it never reported again.
Now an expired backlog uses no window, and the epoch's missed windows stay available. In the tests, a client that returns on the fifth day has 5 sessions instead of 1.

Borrowing later windows was rejected, because a client that then runs daily would have none. So a run on the epoch's first day still has one session.
What a client records after its last session waits for the next window or start, and then may count in the next epoch or expire.
That lost measurements which 0.2 delivered, and the [session budget](session-budget.md) has replaced it.

## Padding the blinded elements: not adopted

A forwarding relay sees how many prefixes of a session are new. These are the mean elements per session, with the check element, over 14,000 sessions of the simulator's workloads at seed 1.

| Count | `girasol` | `deep` | Hides |
|---|---|---|---|
| Exact | 17.2 | 201 | |
| 8 steps per doubling | 17.9 (+4%) | 209 | Nothing in the 84% of `girasol` sessions with at most 16 |
| Multiple of 4 | 18.6 (+8%) | 201 | Two bits |
| The steps of an upload: 8, 16, 18, ... | 20.8 (+21%) | 209 | The depth of a lone metric, but not that 8% of sessions have no new prefix |
| Envelopes times the largest depth | 79 (4.6 times) | 209 | Everything that the upload's shape hides |

## Measurements

One VM of 8 cores with IFMA ran the clients and all servers, in alternating verified runs with a relay delay of 2 s. The new build is 0bd846b, which also has the check element and other changes,
so the padding's own gain was not separated. Figures are µs of server CPU per report.

| `benchmark --reports 900000 --rate 30000` | Total | Relays | Randomness | Nodes |
|---|---|---|---|---|
| 9e1b233 | 144, 127, 145 | 63, 56, 63 | 46, 39, 45 | 34, 32, 37 |
| `--separate-operators` | 120, 92, 114 | 53, 40, 50 | 34, 26, 32 | 33, 26, 33 |
| Forwarding | 110, 96, 88 | 63, 55, 50 | 12, 11, 10 | 36, 31, 29 |

| `benchmark --reports 150000 --rate 2500` | Total | Sessions |
|---|---|---|
| `--real-clients`, one flush a day | 586, 537, 402 | 6,006 |
| `--all-day` | 656, failed, 327 | 6,812 and 6,823 |

Real clients limit the rate, and at 2,500 reports/s the servers' fixed costs and the machine's noise hide the difference. The session counts, 1.14 times as many, are the firmer figure.

In the failed run, one measurement of 150,000 was recorded after its client's last session. The client rounded a slot's length down to milliseconds, so its last window began 23 ms before the recording ended.
Slot starts are now exact, and the recording ends a slot earlier. Three further runs then verified, at 592, 453 and 442 µs.
