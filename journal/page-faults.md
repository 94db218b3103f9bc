# The allocator keeps free memory

## Problem

In a profile of 1.5 M `deep` reports in batches, page faults on the heap took 16 of 61 µs per report: 8.4 on the replica
threads, 4.2 on the node threads and 3.3 on the collector threads. Copies on the node threads, which we had suspected, took 1.7.
On this VM, the first touch of a page that the guest had freed also faults on the host.

mimalloc 3.3 has one purge deadline per arena. When it passes, after 1 s by default, all free memory of the arena goes
back to the kernel, however recently it was used. Frames, entries and request bodies live for milliseconds, so the same buffers
were released and faulted in again every second.

## Options

The three nodes of one run (3 M `deep` reports in batches of 1,000) each had their own setting, so the other load on
the shared machine affected them alike. Figures are three times a node's CPU, in µs per report.

| Setting | Collector | Node | Log | Replicas | Sum |
|---|---|---|---|---|---|
| Default | 5.9 | 9.2 | 1.6 | 28.3 | 45.0 |
| No transparent huge pages | 3.6 | 9.0 | 2.3 | 25.7 | 40.6 |
| Purge after 30 s | 5.4 | 7.9 | 1.5 | 23.1 | 37.9 |

With single `girasol` reports, the three settings differed by less than 5%. Never purging raised a node's peak RSS from 1,297 to
1,887 MiB in the 1.5 M run. We chose 10 s, which removes nine tenths of the purges and still returns the memory of a deleted epoch
promptly. It was [later raised to 60 s](node-traffic.md#cpu-time). `MIMALLOC_PURGE_DELAY` overrides it, in milliseconds.

An intake's payload also grew from zero by reallocation, which touched fresh pages in every size class on every collector
thread: 1.3 µs per report in a run of 900,000 single reports. It now starts at the size of the previous intake.

## What remains in replication

With both changes, faults took 0.2 µs per report on the node threads and 0.2 on the collector threads, over 6 M `deep` reports.
The node and log threads then took 5.9 µs:

| Item | µs per report |
|---|---|
| Socket calls | 1.8 |
| TLS | 0.5 |
| Copies on the node threads, in rustls and into log entries | 0.5 |
| CRC-32, once per replica | 0.1 |
| Log: direct writes and fsyncs; the copy into the aligned buffer | 0.7; 0.2 |
| Wake-ups, faults, Raft and the rest | 2.1 |

We guessed that fewer and larger intakes would shrink the last row. A flush interval of 24 ms instead of 8 gave 5.4 µs against
4.8, one run each on the shared machine, so batches got no interval of their own.
