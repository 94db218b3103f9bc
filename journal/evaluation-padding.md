# The padding of evaluations

## Problem

The randomness replicas take 55 of the 90 µs of a `catalog` report. A session needs about 60 daily, 86 weekly and 4 monthly prefixes, or 6.0 per report. It sends
[three requests of the largest size](schedules.md#evaluations), or 10.3 per report, because the path of a request names its schedule. We looked for sizes that hide as much and cost less.

**There are none, unless measurements wait. The sizes stay equal.**

## What an observer learns

The relay, or a replica that is asked directly, sees `max(n_s)`, where `n_s` is the number of new prefixes of schedule `s`. Two sessions with the same maximum send the same requests.

## The lower bound

A session with 86 weekly prefixes must look like one with 86 monthly prefixes, which needs 86 products with the monthly key. So each request needs `min(max(n_s), bound_s)` elements, where
`bound_s` is the most that the schedule can need. Any smaller size either discloses that `n_s` is small, or leaves prefixes for a later session.

The daily and monthly metrics of `catalog` allow any number of values, so they have no useful bound. The week's 600 prefixes then cost 1,800 elements, however they are spread over the sessions.

## Options

Only the last row was built. The other figures are counted.

| Option | Evaluations per report | Outcome |
|---|---|---|
| Equal sizes | 10.3 | Kept |
| A fixed ratio from the built-in metrics, 60 : 214 : 8 | 11 or more | A client uses all daily metrics but 40% of the weekly ones, so the daily count sets the scale. One monthly value would also cause a request of telltale size. |
| The bound of a schedule whose metrics all have one value per epoch | 10.3, or 9.3 if all metrics had that mode | No gain here. The bound would also show which version of the metric list a client has built in. |
| Evaluate ahead in the padding | 10.3 | The padding is under the daily and monthly keys, and the weekly count sets the size |
| At most 64 daily and 16 monthly prefixes per session, and the rest wait | 6.6 | A client that does not return loses those values, and monthly metrics exist to count such clients. A backlog also causes a further session, which shows it. |
| Keys with a public ratio, so that the client converts a weekly product to a daily one | 6.0 | Any key gives the others, so a day's key would exist until the month ends |
| One element per key in each slot, and the replica returns the sum of the three products, which share their doublings | 6.0 slots, each at about 1.65 times the cost | It shows only the total, but saves 4% of the CPU and has 17% more bytes |
| Further requests under sums of keys, from which the client subtracts (a batch code) | 10.5 | Three keys need seven requests, each a quarter of the total |
| Inputs without the metric's digest, shared by all metrics of a schedule | About 3 | One guess would test a value in 250 metrics |
| A limit per schedule, and equal sizes if one is exceeded | 8.0 | Built, and rejected: see below |

## Limits per schedule

The [patch](../experiments/evaluation-limits.patch) has the Rust and TypeScript clients, the simulator, tests and the specification. A limit is the number of attributes of the schedule's metrics, or four times a day's share of it: 64 daily and 40 monthly prefixes for `catalog`.
The maximum is rounded up to a multiple of 8, and each request is cut to its limit. If a count exceeds its limit, and at random in a tenth of the rounds, the sizes are equal.

Three verified runs each, alternating, with the same servers on an Emerald Rapids VM. Servers and clients shared three cores with other work, so the CPU figures are high and vary.

```sh
asterism benchmark --workload catalog --reports 70000 --rate 5000 --threads 2 --max-delay-ms 4000
```

| Per report | Equal sizes | Limits | Ratio of the medians |
|---|---|---|---|
| Evaluations | 10.29 | 8.01, 8.00, 8.00 | 0.78 |
| µs of the replicas | 82.1, 88.3, 94.0 | 69.3, 73.7, 79.3 | 0.83 |
| µs of all servers | 204, 212, 231 | 192, 202, 221 | 0.95 |
| Network bytes | 4,363, 4,363, 4,358 | 4,090, 4,044, 4,116 | 0.94 |

Within the limits, an observer learns less than before, because of the rounding. But a round with unequal sizes proves that no limit was exceeded, so one with equal sizes is tenfold evidence that one was.
The limits also show the version of the metric list. Both are new disclosures, and the project does not buy speed with privacy.

## What stands between the result and the limit

Equal sizes are at the bound above. An application can lower the cost itself: a schedule without metrics gets no request, so two schedules pay for two requests instead of three, and each attribute less in the busiest schedule saves one evaluation in every request.
