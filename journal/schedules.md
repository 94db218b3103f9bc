# Several schedules in one cluster

## Problem

A real browser's catalogue has 13 daily, 194 weekly and 24 monthly metrics. With one epoch length per cluster it took three clusters, 27 servers and three client instances.
Three instances also show a relay which of them has values. The rest of the system assumed that epochs are totally ordered: about 90 comparisons and ranges, found by listing the
`PartialOrd` and `range` calls on `Epoch` in the compiler's MIR, because `grep` misses those on `Option<Epoch>` and in method chains.

## Epoch numbers

The top bit marks a named schedule, the next three hold its ID minus 1, and 28 bits remain for the index. The default schedule keeps 31 bits, which 1-second epochs need, and so all its numbers and files.
A named schedule's origin is its last boundary before 2026, because 5-second epochs since 1970 would overflow 28 bits. Every party derives that origin from the same arguments.

| Option for the watermarks ("closed below", "expired through", "current") | Outcome |
|---|---|
| Keep one number, and order epochs by their end | Two schedules share end times, and one that is added later has epochs below the watermark |
| Remove `PartialOrd` from `Epoch` | Finds every site, but `BTreeMap` needs `Ord` |
| **A vector with one epoch per schedule, and `PartialOrd<EpochVector> for Epoch`** | `epoch < metadata.next_epoch` still compiles and is right. Every other use of the old number fails to compile. Before format version 5 it has the old encoding. |

The price is that `assert_eq!(epochs, [])` no longer infers its type. A `Schedule` gives an epoch of another schedule the time `u64::MAX`, so a site that was missed closes too late and never too early.

## Uploads

| Option | Outcome |
|---|---|
| One upload per schedule | Shows which schedules have values, or costs three padded uploads of at least 8 envelopes |
| An epoch number on each envelope | The relay reads it |
| Always upload under the default epoch | A day would have to wait for the drain of its week, six days after its close. A drain by time would be a second protocol in the spool. |
| Require the default schedule to be the finest | A daily schedule could not be added to a weekly cluster |
| **Upload under a carrier: any epoch that lies within the report's and closes no later** | The spool only needs its deadlines and its first open epoch per schedule. Clients of 0.3.1 are the case in which an epoch carries itself. |

P1: an epoch starts to close only when none of its carriers waits for relays, so no confirmed report is late. P4: a carrier closes no later, so without faults nothing waits and its envelope key is gone first.
The relays know only the carrier, so a mark on it is copied to the epochs that it can carry. That marks a month for one day's loss, which is true: the month may lack those reports.

The first rule was weaker: the periods overlap, and the carrier closes no later. It gives one carrier even for weeks and months without days. But a modified client could then put a report of next month,
which has no shards yet, into this week's upload. A collector must retry a batch with a report that is merely early, so that one envelope would hold up a relay's batch for days. Dropping such a report
instead would lose confirmed ones when the cluster's clocks go back. With the stricter rule, the report's epoch has started whenever the carrier has.

A batch's verdict `closed` makes a relay delete the carrier. So a collector leaves out the reports of a carried epoch that has closed or stopped, and answers 503 if a close races with the batch.

## Evaluations

The path of an evaluation names its epoch, and its size is the number of new prefixes.

| Option | Elements in a round with `n_s` inputs per schedule |
|---|---|
| Only the schedules that need one | `sum(n_s)`, but it shows the schedules |
| Every input under every key | `3 * sum(n_s)` |
| Sizes in a fixed ratio, from the built-in metrics | Least on average. But a month's first session has all monthly metrics, and at a ratio of 17 : 36 : 1 it would pad the others 17 and 36 times. |
| **Equal sizes** | `3 * max(n_s)`. [Nothing cheaper hides as much](evaluation-padding.md). |

Three less obvious leaks came up while the test that compares the requests was written:

- An upload between two evaluations of a round had only the first schedules. A round now finishes first.
- A client contacts a relay after an epoch's end to erase its cached randomness, which showed that the previous day had values. The padding's output is now cached like any other.
- A relay could omit one schedule's document and watch whether the upload disappears. A client now refuses such a response.

A day's slot lasts 8.6 minutes, about one mixing delay, so clients round it down to an hour. Eight sessions per day would be 56 padded uploads per week, so a named schedule has three windows.

## The metric list

One list for all documents failed on paper: each document changes at most once per `max_delay`, on its own timer, so the lists would differ for minutes after each registration. Only the default schedule's document has the list.
That broke retirement, which accepted a metric only through its own schedule's last keyed epoch: a review lost 60 confirmed reports with epochs shorter than `max_delay`. The default schedule's last keyed epoch now bounds it too.

## Key chains

Deriving a day's key from the week's seed would keep it recoverable until the week ends. Each schedule therefore has its own instance of the replica's state machine, with its own file and its own
exchange with the peers. A replica of 0.3.1 ignores trailing bytes of a request, and would have answered with the default chain, so the schedule is a new request variant instead.
Its first seed comes from the one replica with `generates_seeds`, once all peers have answered that they have none.

## Checks

| Check | Result |
|---|---|
| The independent checker, with epochs of 10, 20 and 40 s and a calendar month: a power loss, one disk of each service, a lost majority and the loss of every disk, each before the common end and before the common close | 8 of 8 scenarios exact and unmarked, with about 17,000 confirmed reports each |
| `run_seeds 0 60 --schedules` | 60 of 60, with 1,232 closed epochs |
| `run_seeds 0 80 --relays --schedules` | 76 of 80. Seeds 29, 59 and 69 mark complete epochs, and seed 35 is listed below. |
| `run_seeds 100 40 --store-outages --schedules` | 38 of 40. Seeds 132 and 133 found two defects within one epoch, which `068e06a0` fixes. 100 seeds without `--schedules` had missed both. |
| After that fix: `run_seeds 140 60 --store-outages --schedules` and `run_seeds 80 48 --relays --schedules` | 108 of 108, with 1,950 closed epochs |

The three marks are the limit of `recover` that `docs/fault-model.md` lists: the outage covered a whole short epoch, which no default epoch of the simulation is short enough for. The mark then spreads to the carried epochs.
The simulation now expects exactly that case for named schedules.

## What went wrong

The TypeScript client stores an unanswered upload, and repeats it after a restart. A week's report can outlive its carrier, and envelopes that are sent under the next day cannot be opened, although the relay confirms them.
The stored IDs therefore name the carrier, which also keeps a tab of 0.3.1 from resuming such an upload.

A change of one ping at a node's start, which had no other effect, made eight directed tests of rollbacks fail. They depend on who wins an election. The ping was restored.

## What remains

- A report that is undelivered at the end of its epoch is uploaded under that epoch, which names its schedule.
- Without a finest schedule, the two uploads of a week that spans two months are not padded to each other.
- The fair share of disk space is checked for the carrier only.
- Seed 35 with `--relays --schedules` fails on `f17d8394`. An old disk joins a majority while two of five nodes are down. Those then discard intact replicas, and the log restores the epoch. The cause is not established, and the seed takes another course on later commits.
