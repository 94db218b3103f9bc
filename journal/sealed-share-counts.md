# Exact share counts in bounded memory

## Problem

The sealed store must report exactly when a group reaches its threshold, and identically on every
replica whatever its free memory. A node holds up to 400 M groups, most of them with one share, in a
budget of 4 GiB that it shares with the deduplication index.

## Options

| Option | Outcome |
|---|---|
| A hash table of whole keys | Measured in the chains prototype: 299 MiB for 4.9 M groups, including a 32 MiB write buffer. Unbounded. |
| Count from disk at every insert | Not built: a warm reveal, which is mostly that lookup, takes 65 µs. |
| A count-min sketch | Not built: with conservative updates it cannot subtract a revealed group. |
| Fingerprints with an upper bound, confirmed from disk | Chosen. |

A 64-byte bucket holds 15 fingerprints with their counts, and a default count for every group that
has no entry. A full bucket evicts its smallest entry and raises the default, as Space-Saving does.
Collisions and evictions can only raise a bound, so too little memory causes early lookups and never
a missed threshold. The confirming lookup usually costs nothing extra, because the reveal that
follows reuses its buffers.

The table is not stored, so checkpoints do not pay for it. Each run lists its groups' share counts
in key order (18 B each), and any of the table's 256 partitions can be rebuilt from those lists. One
mechanism thus loads, grows and shrinks the table and resets its error.

## Measurements

These are single runs of `sealed_store_benchmark` on a shared 32-core VM at a load average of about
40. Records were truncated to fit the disk, so the figures show the cost of the index and omit most
of the cost of the bytes.

`--report-count 200000000 --max-record-bytes 16 --budget-mib 100 --checkpoint-interval-mib 2
--interval-count 10` inserts 195 M `deep` records and ends with 19.7 M groups in 60 MiB. That is the
budget per group of a full epoch.

| Tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| CPU per record, µs | 0.94 | 1.24 | 1.38 | 1.41 | 1.54 | 1.74 | 2.38 | 1.35 | 1.75 | 1.78 |
| CPU per report, µs | 1.25 | 1.45 | 1.48 | 1.43 | 1.50 | 1.62 | 2.15 | 1.19 | 1.50 | 1.48 |
| Read calls per reveal | 24 | 25 | 27 | 31 | 37 | 36 | 32 | 30 | 34 | 34 |

The cost per record rises by 43% from the second tenth to the last. The cost per report stays flat,
because later reports cause fewer inserts. The peak in the seventh tenth is maintenance.

`--workload singletons --report-count 68000000 --max-record-bytes 40 --checkpoint-interval-mib 8`
holds 66.6 M groups, a sixth of 400 M, in 175 MiB. Its fifths cost 0.32, 0.75, 0.92, 0.89 and 1.28 µs
per record.

## Remaining costs

- Opening took 3 and 7 ms, but the first inserts load the partitions: 1.7 s for 19.7 M groups and
  3.5 s for 66.6 M, from a warm page cache.
- A maintenance step is bounded in bytes and includes an fsync. The longest took 38 ms at 5 M
  full-size records, but 224 and 483 ms in the two runs above.
