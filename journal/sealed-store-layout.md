# Sealed layers: sorted runs or per-group chains

## Problem

A layer waits on disk until its group has 50 shares, and the group is then read once. In `deep`, a
report causes about 1.5 inserts on every replica, and a third of the inserted records are read back.
The goal was 0.3 µs of CPU per record, including checkpoints, reveals and compaction.

- **Chains** append each record to a log with a pointer to its group's previous record. Nothing is
  sorted or rewritten, but a reveal makes one dependent read per record.
- **Sorted runs** sort each flush by group and merge runs later. A reveal makes at most one read per
  run, and those reads are independent of each other.

Commit `4e423a7` has both: add `--features benchmark-chains` to measure chains. That prototype is
their best case, because it keeps every group in memory and never reclaims space.

## Method

```
cargo run --release -p asterism-sealed-store --example sealed_store_benchmark -- --workload deep
```

The benchmark drives one store with a 340 MiB budget and the traffic of one shard in six, with
fsync, and checks every count and record order. A reveal is the 50th insert, the read and the
removal. A cold reveal starts after the store's files were dropped from the guest's page cache; the
host may still cache them. The machine was a shared 32-core AMD EPYC VM with ext4, at a load average
of 20 to 45. Ranges cover three alternating runs.

## Result

| | Chains | Sorted runs |
|---|---|---|
| **`deep`**: 5.2 M records of 400 B on average, checkpoints every 32 MiB | | |
| CPU per record | 1.22 to 1.58 µs | 1.12 to 1.47 µs |
| Warm reveal, mean | 95 to 98 µs | 65 to 66 µs |
| Cold reveal, mean | 4.6 to 5.8 ms | 0.62 to 0.72 ms |
| Cold reveal, p99 | 15 to 26 ms | 4.6 to 5.7 ms |
| Bytes written per byte inserted | 1.07 | 1.05 |
| Disk / memory at the end | 2,110 / 84 MiB | 1,783 / 60 MiB |
| Open and insert 8,192 records | 1.3 to 1.4 s | 0.14 to 0.22 s |
| **`girasol`**: 4.1 M records of 146 B, checkpoints every 8 MiB | | |
| CPU per record | 0.50 to 0.64 µs | 0.40 to 0.48 µs |
| Warm reveal, mean | 143 to 167 µs | 60 to 70 µs |
| Cold reveal, mean of about 30 | 26 to 27 ms | 1.3 to 4.1 ms |
| **Singletons**: 4.9 M groups | | |
| CPU per record | 0.38 to 0.49 µs | 0.50 to 0.57 µs |
| Memory | 299 MiB | 97 MiB |

We chose sorted runs. Chains win only when nothing is read back. The `deep` run ends just before its
first merge, which favors runs; [the share count entry](sealed-share-counts.md) has longer runs.

One group of 4.9 M records costs runs 0.17 to 0.19 µs per insert and is paged through in 0.20 to
0.25 s. The chains prototype walked the whole chain for every page and was stopped after 8 minutes.

## What each change gained

Each row is `deep`, against the version before it.

| Change | Effect | Kept |
|---|---|---|
| Merge level 0 at 32 runs, not 16 | Write amplification 1.75 to 1.43; warm reveal 30 to 39 µs | Superseded |
| Merge it at 64 | Amplification 1.22; warm reveal 55 µs. Maintenance 0.18 to 0.34 µs per record, against 0.38 to 1.08 at 16 | Yes |
| Collect sort keys at insert, not in a scan at flush | Removed a function with 2.75% of the profile's samples; within the noise in total | Yes |
| Checksummed pages of 1 KiB, not 4 KiB | Warm reveal 50 to 59 µs against 54 to 61 | No |
| `POSIX_FADV_WILLNEED` on all runs before reading any | Cold reveal 0.46 to 0.99 ms against 2.1 to 4.1; warm reveal 10 µs slower | For stores above 384 MiB |
| Rewrite a level 0 run at 75% garbage, not 50% | Amplification 1.05; maintenance 0.08 µs per record; 12% more disk | Yes |

## Wrong guesses

**The goal was missed, and the page cache is the main reason.** We expected a buffered write to
cost 0.1 to 0.15 µs per record. The largest item of the first profile was the kernel initializing
new pages. On this VM, `dd` needed 0.9 to 2.9 ns of system time per buffered byte, so writing a
400 B record once already costs 0.36 µs or more. That is why every useful change writes less.

With `O_DIRECT`, `dd` needed 0.3 ns per byte. We did not build it, because it makes every reveal cold.

We also expected a cold reveal to need few runs. Overlapping the reads mattered more: 23 overlapped
reads were faster than 8 serial ones (0.9 to 1.8 ms).
