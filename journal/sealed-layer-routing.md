# Logging a sealed layer once instead of three times

## Problem

`deep` ran at about 20,000 reports per server CPU-second, against a target of 60,000. The consensus and log threads
used 37% of the CPU, in proportion to the log's 1,560 bytes per report. Nearly every report of a short epoch has a
sealed layer of about 500 bytes, and each stage logged it again: intake, deduplication and tally.

## Options

| Option | Times logged | Outcome |
|---|---|---|
| The layer travels with its report | 3 | The starting design, at the tag `baseline` |
| The intake shard withholds the layer until the ID's shard returns a verdict | 2 | Built in `23d555d`. It adds one hop to a reveal and one barrier round to the close. |
| In addition, a report enters at the shard of its sealed layer, or else of its ID | 1 | Built in `96ec447`, for intakes above 16 KiB per shard. That limit is an estimate and was not tuned. |
| Deduplicate at the group's shard | 1 | Wrong: two collectors may open copies of a report to different depths, which sends them to different groups. |

Small intakes still go whole to any shard, because a split costs one log entry per shard and waits for the slowest.
A part's shard is only a preference, so hedging works as before. Parts avoid a stalled node for a second.

## Measurements

`asterism benchmark --workload deep --batch-size 1000 --randomness keyed-hash`, in reports per server CPU-second. Three
nodes and the simulator shared 9 cores of a 32-core AMD EPYC VM, whose load average from other work was 25 to 170.
Every run verified. Compare only within a row.

| Change | Conditions | Without | With | Kept |
|---|---|---|---|---|
| Verdicts, and a layer message that is 15 or 47 bytes shorter | 4 M, closed loop, no link-time optimization | 17,217 | 21,903 | Yes |
| Split | 3 M, closed loop, alternating | 28,558; 27,081 | 35,516; 33,411 | Yes |
| Split | 1.2 M at 30,000/s, both clusters at once | 24,969 | 27,285 | |
| Split, first version | 4 M, closed loop, load above 140; only "with" under `perf` | 26,967 | 24,972 | |
| Split, first version | 2 M at 35,000/s, three clusters saturating the cores | 25,355 | 21,422 | |
| Checkpoints every 192 MiB, not 64 | 3 M, closed loop | 35,516; 33,411 | 34,188 | No |
| mimalloc purges after 30 s, not 1 s | 3 M, closed loop | 35,516; 33,411 | 31,830, and 600 MiB more RSS | No |
| The same | The three saturated clusters | 21,422 | 24,128 | |

Three smaller changes followed the profile, and their gains were not timed separately. Withheld layers are slices of
their log entry instead of copies, and messages are prefetched 2 KiB ahead: the loads of message headers had over 90% of
the decoding loop's samples. Layer sizes come from a flat table. The memtable grows eightfold per step, not by a quarter.

## Wrong guesses

**The first version of the split lost on saturated cores**, with a p99 latency of 6.8 s against 2.5 s. The suspected cause
is that one refused part makes the client repeat the committed ones. Since then, nothing is split while another intake waits
for capacity. The alternating runs above came after that rule and other changes, so the cause is not confirmed.

We blamed the allocator for the kernel's page clearing, which was a fifth of the replica threads' time. Two thirds of it
was page cache for new files.

## Remaining cost

These runs miss the target. It is defined at 20 M reports, where collectors open more layers; that size was not run here.
Each replica still stores about 700 bytes per report, and recovers and opens every revealed group itself.

One run each of the other workloads, at a load average of 90 to 145, gave 246,755 for `girasol` at 50 M reports, 348,008
for `hot` at 20 M, and 113,798 for `singletons` at 8 M.
