# The memory of a rebuild

## Problem

With `memory_budget_mib = 64`, a [rebuild](rebuild.md#memory) of 3.5 million reports had an RSS of 431 to 468 MiB. The goal was the budget plus the size of an idle process, at any size of the log.

## Steps

The command is `benchmark --path direct --workload girasol --randomness keyed-hash --batch-size 1000 --measure-rebuild`, on tmpfs and three shared cores. Its table shows the RSS under the load, so the figures here are `VmHWM` of the restarted nodes.
Each row is one verified run, and has the range of the three nodes. An idle node has 45 MiB in a release build and 54 MiB in a development build.

| Change | Build | Reports | RSS, MiB | Reports per CPU-second |
|---|---|---|---|---|
| None | Release | 1,000,000 | 276 to 280 | 266,000 |
| Backlogs of 2 MiB and entry caches of 1 MiB | Development | 1,000,000 | 270 to 283 | 198,000 |
| And no purge delay | Development | 1,000,000 | 209 to 215 | 196,000 |
| Only no purge delay | Release | 3,500,000 | 294 to 298 | 321,000 |
| Both | Development | 3,500,000 | 247 to 287 | 232,000 |
| Both, without huge pages | Development | 3,000,000 | 245 to 262 | 216,000 |

**Wrong guess.** We had blamed the shards' backlogs and entry caches, but a rebuild on these cores does not fill them. They still follow the budget, because a slow follower does.

A record of each live allocation at the peak showed 150 MiB, of which 60 were the capacity of memtables and mostly unwritten. Frames and replay inputs took 35 to 42 MiB, although the replay is limited to 8:
the echo filter keeps up to 32 MiB for each peer and direction, including inputs that were refused.
About 100 MiB of the RSS were no live allocation. mimalloc gives each thread a page of 4 MiB for each size class between 84 and 512 KiB, and frames and intakes have all of those sizes.

So the echo filter now follows the budget, and the tables leave half of a small budget to the buffers. Below 256 MiB, such blocks are padded to a size that gets a page of its own, which is purged when it is freed.
These three were measured only together, in a development build.

| Reports | RSS, MiB | Reports per CPU-second |
|---|---|---|
| 350,000, two runs | 120 to 130, 112 to 115 | 156,000, 137,000 |
| 1,500,000 | 138 to 143 | 195,000 |
| 3,500,000, two runs | 151 to 153, 154 to 163 | 258,000, 226,000 |
| 3,500,000, with a budget of 8 MiB | 156 to 160 | 184,000 |

## What stays

The goal was 118 MiB for this build, so the larger log misses it by about 40 MiB. That part does not depend on the budget, and grows by 15 to 20 MiB from 1.5 to 3.5 million reports.
With a budget of 8 MiB, the record of allocations had two entries that grew from 350,000 to 3.5 million reports: the echo filter, which is now limited, and 17 MiB of read buffers of the sealed store's cursors.
Those buffers are the next thing to limit. No larger log was run, so the peak is not shown to stop growing.

Returning memory at once costs page faults, so larger budgets keep the [purge delay](page-faults.md). Building mimalloc without its large pages might give all nodes this gain without the faults, and was not tried.
