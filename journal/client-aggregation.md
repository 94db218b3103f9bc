# Aggregation on the client

## Problem

Most metrics of a browser are counters. With a single value, 60 clients that each counted 7 searches published 0, because the first value of an epoch is its only one.
An application could count by itself, but it then needed its own store, epoch boundary and clock rules, and its result appeared under the wrong week.

## When to report

A total is known when its epoch ends. The epoch's randomness key is destroyed at that moment, so the client cannot seal a new value in it. These options were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| Report in the epoch's last session | No client knows which session is its last. A Monday user would report Monday's first minutes. |
| Evaluate every bucket in advance, and report in the grace period | Up to 202 evaluations per total instead of one, and a client has only a day to return. It fails for text. |
| Report in any later epoch, with the lag as an attribute | The clients of one value are split by their lag, so the late ones rarely reach the threshold. A result is never final. |
| **Report in the next epoch only, and let servers label it** | A whole epoch to return, one group per value, and no change of reports, relays or shards. |

## Which epoch a result has

Renumbering the results to the measured epoch would make `epoch` join with other metrics. But an epoch's state, counters, archive directory, expiry and incompleteness all belong to the epoch that received the reports,
and each would have needed an exception. So numbers keep their meaning, and periods, which are what people type and read, select and label the measured time.

## The clients that do not return

An announcement of each total during its period would count them exactly, but doubles the reports of an application with 351 counters. A population metric costs one report for all of them,
and its attributes show who is missing. It is an annotation, so it can be added to past epochs. Its limit is that the application must record it, and must add 0 to make the two sets equal.

## Clocks

Only a signed announcement turns totals into measurements, in the write that pins the new epoch. A period is therefore reported once, whatever the local clock does.
The local clock only sorts the calls, with the offset from the latest announcement.

The first version measured that offset only when a total was due. A scenario found the flaw: a clock was three weeks ahead and then corrected, so the stale offset postponed the total until it had expired.
A client with totals and a wrong clock now checks again in each window. A second flaw showed only on a real cluster with 30 s epochs: an idle client polled at an eighth of the grace period, and slept through the next epoch.

## One total implies one value

`last` and a counter without labels have one report per client. Treating them as `all_values` gave bounds in place of client counts, and let `submit` send two totals of a client.
The definition now implies `single_value`, as an enumeration implies the compact layout, and no other code has a case for it.

## Not blocking a user interface

Released programs rely on `record` being durable when it returns, so it still blocks. A `Recorder` puts calls in a queue that every user of the core applies first.
A channel to a writer thread would have been simpler, but a call made during an opt-out could then be applied after the next opt-in. The C interface uses the same rule when its lock is busy.

## Size

The stripped C library has 1,955,016 bytes, against 1,602,528 at release 0.3.1: 22% more, with all other changes since. The limit is 25%. The TypeScript bundle grew from 57 kB to 60 kB.

## Open

- A report that is undelivered at the end of its epoch still names its schedule to the relay. A total does not make that more frequent, because it leaves early in its epoch.
- A total after an opt-in or a lost store covers only part of its period, and nothing marks it.
- A trend has no return rate; each query of one period has.
