# Spending 8 sessions per epoch

## Problem

With one session per window, an application that runs only on Mondays had one session per run. What it recorded later waited a week, and often expired. Release 0.2 uploaded
every 10 minutes and delivered it. Two requirements bind: at most 8 successful sessions per epoch, and a few seconds online deliver a day's reports.

## Model

`python3 experiments/session_schedules.py --all` runs 166 patterns: the days of use, the duration of a run, and whether it records at its start, throughout or at its exit.
Each has 40 seeded clients for their first 12 epochs, and each run records 25 metrics once. Clocks are right and sessions succeed. There are three figures:

- *Delivered*: the measurements that count in any epoch.
- *Own epoch*: those that count in the epoch of their recording. This is also the share of single values that an application records only once per epoch.
- *Single*: the share of single values that it records in every run. Release 0.2 published a late one in the wrong epoch, which counts as lost here.

The cells are the number of patterns that are over 5 points below 0.2, and the largest difference.

| Option | Delivered | Own epoch | Single |
|---|---|---|---|
| Only missed windows are spare, doubling delays, expiry after 1 epoch (about the previous design) | 15 (68) | 36 (99) | 27 (99) |
| The same with expiry after 5 epochs, as in the rows below | 0 (0) | 36 (99) | 27 (99) |
| No reserve, every 10 minutes | 0 (0) | 37 (95) | 37 (68) |
| No reserve, doubling delays | 0 (0) | 37 (85) | 24 (26) |
| Reserve by history, doubling delays | 0 (0) | 36 (34) | 27 (34) |
| **Reserve by history, delays by the previous visit's duration (chosen)** | 0 (0) | 36 (24) | 25 (24) |
| Chosen, but expiry after 1 epoch | 5 (24) | 36 (24) | 24 (24) |
| Chosen, but expiry after 2 epochs | 3 (24) | 36 (24) | 25 (24) |
| Chosen, but the last visit reserves none | 0 (0) | 36 (25) | 25 (24) |
| Chosen, and an upload at exit | 0 (0) | 8 (19) | 1 (8) |

| Percent delivered / own epoch / single | 0.2 | First option | Chosen | Sessions per epoch: 0.2, chosen |
|---|---|---|---|---|
| All day, throughout | 100 / 100 / 100 | 100 / 98 / 100 | 100 / 97 / 100 | 166.6, 8.0 |
| Daily, 10 s, start | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 6.8, 6.8 |
| Daily, 2 h, throughout | 100 / 99 / 100 | 100 / 85 / 100 | 100 / 93 / 100 | 79.1, 7.7 |
| Weekdays, 2 h, throughout | 100 / 99 / 100 | 100 / 80 / 99 | 100 / 90 / 99 | 55.8, 6.2 |
| 18 days of 30, 2 h, throughout | 100 / 99 / 100 | 94 / 81 / 96 | 100 / 80 / 96 | 46.7, 5.2 |
| Random days, varied, throughout | 100 / 95 / 97 | 98 / 75 / 92 | 100 / 74 / 92 | 21.9, 5.4 |
| Mondays, 2 h, start | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 | 0.9, 0.9 |
| Mondays, 5 min, throughout | 52 / 3 / 3 | 52 / 3 / 3 | 100 / 70 / 70 | 0.9, 2.5 |
| Mondays, 2 h, throughout | 100 / 96 / 96 | 72 / 1 / 1 | 100 / 79 / 79 | 10.8, 5.6 |
| Mondays, varied, throughout | 95 / 86 / 86 | 64 / 1 / 1 | 100 / 63 / 63 | 7.5, 3.8 |
| Mondays, 2 h, exit | 90 / 0 / 0 | 90 / 0 / 0 | 100 / 0 / 0 | 0.8, 0.8 |
| Thursdays, 2 h, throughout | 100 / 96 / 96 | 87 / 39 / 39 | 100 / 82 / 82 | 11.2, 6.1 |
| Sundays, 2 h, throughout | 100 / 96 / 96 | 96 / 71 / 71 | 100 / 86 / 86 | 11.6, 7.4 |
| Twice a month, 5 min, throughout | 5 / 5 / 5 | 5 / 5 / 5 | 100 / 63 / 63 | 0.5, 1.1 |
| Twice a month, 2 h, throughout | 96 / 96 / 96 | 43 / 43 / 43 | 100 / 78 / 78 | 5.2, 2.8 |

## Decision

The longer expiry alone ends the loss, but a Monday user's measurements then all count a week late. It applies only if the client had already had a session in the epoch of the
recording, so other measurements are no older than before. Borrowing without history ruins daily users, who have no session left after Monday.

A visit counts as the last if the previous active epoch had no more visits, and fewer than three of the latest interval between visits fit in the rest of the epoch. Without the second condition, a
daily user who installed on Sunday would spend everything on Monday. A first version used the maximum of two epochs instead; it had more state, and users of twice a month got 71% in their own epoch instead of 78%.
A minimum delay of 10 minutes was also wrong: with the longer expiry the backlog takes each run's first session, so a run of 5 minutes never delivered a single value.

**Single values that are recorded at random times of long runs remain below 0.2.** Seven sessions cannot cover a run of unknown length as 12 to 48 did. And a new client's first Monday looks the same for a daily and a weekly user,
so it must keep its reserve. An upload at exit would close most of the gap, but only the application knows of its exit, and it can already call `flush`.

## Later sessions in the run

Only a run's last session matters for a single value, so three variants of the model moved the spare sessions toward the run's expected end. None is in the clients or the script.

| Percent of single values, Mondays | 10 s | 5 min | 2 h | 8 h | Varied | All patterns, as above |
|---|---|---|---|---|---|---|
| 0.2 | 21 | 3 | 96 | 100 | 86 | |
| Chosen | 74 | 70 | 79 | 79 | 63 | 25 (24) |
| Each delay is half the expected rest | 74 | 70 | 83 | 83 | 51 | 25 (35) |
| The minimum delay is an eighth of the expected duration, and later delays grow with the overrun | 39 | 79 | 79 | 79 | 56 | 25 (30) |
| Both | 39 | 85 | 85 | 83 | 45 | 23 (41) |

What regular runs gain, runs of varied duration lose. About 8 of the 17 points are the first of the model's 12 epochs, in which no rule can borrow.

## The count is the limit

At first the count only selected the next session's time. A clock that was set back voided that time, and a slot frozen at 167 put the next epoch an hour away, again and again:
12 runs had 12 uploads. A session now compares the count with the signed epoch before it evaluates. The request for the configuration remains, because only it can show a new epoch.

## A new client's first minute

Many installations run once. On a Monday no session is spare, so such a run delivered only its first seconds. A session at each pause would deliver everything, but takes the sessions of a daily user's last days.
Further uploads on the first connection would stay within the letter of the limit, and show the relay when the client records.

One session can be borrowed without harm, because the last two windows are on the same day. So a measurement in a new client's first minute moves its second session to 55 s. The rule needs no new stored field.
With 200 measurements spread over those 55 s, all arrive on each weekday, in two uploads. A run that ends earlier, and the last 5 s, still need `flush`. The model above does not have this rule.
