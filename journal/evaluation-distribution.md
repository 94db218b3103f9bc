# Distributing evaluations among threads and replicas

## Problem

[Two targets were missed](relay-cost.md): a session's p99 of 60 ms at 90,000 reports/s, and 80% of the efficiency of 3 relays and 2 replicas with 12 of each.

All runs are of `asterism benchmark --seed 1`, verified, and alternated. The program was f48d5e4 with `experiments/replica-concentration.patch`, which has both changes below.
Temporary environment variables switched each off, and the latency runs logged each batch's size and duration.

## Dividing slow requests: adopted (a4bb38e)

Without IFMA, the median batch at the peak had 102 elements and took 2.6 ms. But a tenth had over 830, and the p99 was 36 ms, of a round trip's 39. So requests hardly queued: one thread computed while others idled.

A replica now divides a relay's request into parts of about 6 ms at its measured cost per element, and at most one per idle thread. So it divides little with IFMA, and nothing when saturated.

| `--reports 1620000 --rate 90000`, 32 vCPUs without IFMA | Batch p99, ms | Evaluation p99 | Session p99 | µs per report in replicas, nodes |
|---|---|---|---|---|
| Neither change | 36 | 45 | 74 | 16.4, 25.8 |
| | 38 | 49 | 75 | 20.8, 28.6 |
| The same, while the vCPUs waited 120 s for the host | 49 | 68 | 132 | 24.1, 37.3 |
| Both changes | 12 | 31 | 59 | 17.9, 26.1 |
| | 12 | 33 | 64 | 21.3, 30.3 |
| The same, while they waited 25 s | 12 | 40 | 86 | 25.3, 37.6 |

A further run with both changes was stopped after 160 s without a result. Its vCPUs had waited 237 s, which is the probable cause; its log was not kept.

| `--first-day --reports 400000 --rate 20000`, 8 vCPUs, `ASTERISM_CURVE_BACKEND=avx2` | Evaluation p99, ms | Session p99 | µs per report in replicas | In all servers |
|---|---|---|---|---|
| Undivided | 63, 64, 63 | 118, 118, 119 | 72.8, 74.4, 72.0 | 157, 158, 154 |
| Dividing alone | 52, 51, 52 | 111, 109, 110 | 79.7, 75.3, 78.3 | 166, 158, 163 |

It is not free: each part has a batch's fixed cost and wakes a thread, and replicas took 1 to 9% more. **The target was met in only one of the two undisturbed runs.**
What remains are the confirmation's p99 of 40 to 43 ms, and 26 ms for which a merged request's first client waits in the relay.

## Concentrating on few replicas: rejected

Below 25% utilization, a replica marked its responses with a header. Among marked replicas with equally few pending bytes, all relays chose the first URL. One replica then did nearly all the work, and nothing was saved.

| `--rate 30000`, µs per report | In replicas, spread | Concentrated | In all servers, spread | Concentrated |
|---|---|---|---|---|
| 12 and 12, 8 vCPUs with IFMA, 30 s | 15.8, 17.0, 16.3 | 18.1, 16.1, 17.0 | 95, 103, 102 | 117, 98, 107 |
| 3 and 2, the same | 5.8, 6.0, 6.4, 6.5 | 6.1, 6.1, 5.9, 6.5 | 51, 53, 57, 61 | 53, 56, 52, 60 |
| 12 and 12, 32 vCPUs without IFMA, 20 s | 29.1, 35.1, 27.6 | 34.3, 26.2 | 111, 130, 105 | 124, 103 |

I had blamed the wake-ups for small requests. But in the first row, a replica without evaluations still took 0.6 s, against 1.2 with a twelfth of them. Eleven such replicas are 7 µs per report, of a gap of 10.
The probable causes are the replicas' exchanges with every peer and the relays' polls, which a successful request otherwise replaces. They were not profiled.

**The target is still missed:** adjacent runs without the change give 55 to 60%. Replicas at no further cost would give at most 66%, because two thirds of the gap is in the relays.
