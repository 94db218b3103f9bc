# The collector's key cache and feed

## Problem

A `girasol` epoch reveals about 0.5 M keys, and a `deep` epoch about 46 M. An expanded AES-GCM key takes
0.6 KiB. The estimate for a batched report was 1.3 µs.

## Cache

One table per metric and depth, shared by all threads. A full cache evicts the cold keys of its deepest
table. Strict depth order would trade a popular innermost key for a rare key one level up, so hot keys are
exempt. Within one depth the earliest keys stay, since values cross the threshold roughly in order of popularity.

CPU per report in µs, in batches of 1,000 at 500,000 reports per second, with 500,000 revealed values. The runs
alternated on a shared machine with a load average of 40 to 74, and the noise is as large as most differences.

| Variant | Runs |
|---|---|
| Report by report; up to 26,000 key schedules | 5.89, 4.15, 3.25 |
| 64 reports depth by depth, so that lookups overlap | 3.96, 4.27, 3.26 |
| The same with 2,048 key schedules | 3.74, 2.84, 3.14 |
| The same with none | 3.53, 4.23, 3.06 |
| Depth by depth on the connection's thread, 26,000 key schedules (chosen) | 2.76, 3.16, 2.92 |
| The same with none | 3.34, 2.77, 3.17 |

Profiles say more than these timings. The function with the lookups fell from 27% to 20% of the samples with
the depth-by-depth order. Cached key schedules were expected to be a clear gain and are not: the two functions
that first read a schedule take 20%, against under 4% with a fresh one, which is about what expanding the key costs.
Prefetching the schedule should recover most of that, but `aws-lc-rs` keeps it behind a private pointer.
The estimate of 1.3 µs was missed: one saturated, pinned core took 1.4 to 2.6 µs with HTTP.

## Prefetching key schedules

The protocol crate now calls AWS-LC through `aws-lc-sys`, which gives the schedule's address, and the collector
prefetches it six layers ahead. The price is one small module of `unsafe` calls. In
`asterism benchmark --reports 10000000 --batch-size 1000` on a shared machine, built without LTO, the collector
threads' user time fell from 2.20 and 2.30 µs per report to 1.95 and 1.97. The table probe, about 15%, is the
largest remaining source of cache misses. Storing the entries densely in reveal order (`indexmap`), so that popular
keys share pages, raised it to 22% in two runs and was dropped: the index is one more dependent load.

## Feed

Polling 200 shards every 25 ms would be 8,000 reads per second from an idle collector. Instead, misses pay for
the reads: a round over all shards starts after 64 misses per shard, or at the latest 0.5 s plus 20 ms per shard
after a miss. In a cold start every report misses and rounds are 25 ms apart. Without misses there is no
read. This choice rests on that arithmetic, and was not compared by measurement.
