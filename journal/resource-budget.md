# Resources that are reserved before admission

## Problem

Five known issues had one cause: a node used a resource first and measured it afterwards. Each section has one of them, with the options that were tried or rejected.

## Descriptors

**Unfinished files.** A merge kept its output open between jobs, so hundreds of replicas needed hundreds of descriptors. Permits for writers would not do: thousands of readers
take them all, and a writer without one would need an fsync for each 256 KiB, because only the descriptor that wrote a page is certain to report its failed writeback.
A writer now holds its descriptor only from a write to the next fsync, and each step of a merge ends with one. The sealed store did that already. The replay index now fsyncs each 8 MiB instead of 32.

**Tokens.** Keeping the old tokens after `EMFILE` would delay a revocation, and a spare descriptor can be taken by any other thread. `stat` needs no descriptor.
A failed reload therefore keeps the tokens, certificates or secret while the inode, size and change time of their files are those of the last successful one.

**At the start,** a node refuses an open-file limit below 1,024. A memory budget above the machine's memory, and a reserve above half of the volume, only cause warnings:
both work today for small loads, and a node that does not start deletes nothing.

## The reveal of a large group

The sealed store knows no group's size without a lookup, and a summary in the checkpoint would have changed its format. But a run's directory has the offset of each bucket, whose mean size is 1 to 16 KiB.
A bucket of 256 KiB has a large group. A run sums those when it is written or opened, which costs nothing per report.

A replica claims twice that sum: the last checkpoint still lists the outer layer while two inner ones exist. New reports must leave the claim free, and the reserve file holds it until space gets short.
Checkpoints and compactions may use it, and it pauses no replica, because the claim grows during the reveal that it is for.
One job can reveal many layers, so a flush on a short disk first rewrites the runs that are almost all garbage.

The first version put the claim into the shard's progress. A test of determinism refused that, rightly: the claim depends on when a replica has flushed.

**Limit.** Groups below 256 KiB in each run, and those in the memtable, have only the reserve.

## The follower that the majority needs

Applying the limits of an optional follower had [failed before](catch-up-without-space-for-the-log.md), and failed again. A trace showed two causes. Entries in a running job counted neither as applied nor as waiting,
so twice the limit passed. And a truncated log is deleted about 400 ms after its checkpoint, during which no further checkpoint fitted, and the follower took the rest of the log without a limit.
It now counts the running job, and waits up to 5 s for the space of a checkpoint to return. A follower that has had less than half of its reserve for longer still takes the log as it comes, because that may fit.

## Row indexes

| Option | Assessment |
|---|---|
| Pages with a table and eviction | One more dependent load for each count |
| Mapped files | See [the spill of rows](row-spill.md) |
| **A resident prefix, and the rest in a scratch file** | The bounds check that a `Vec` has anyway selects the slow path. The first rows are the most common ones. |

The counts and the hash index spill that way, beyond 2 MiB each. The key order and the list of first-layer rows stay in memory, at 4 bytes per row each: a merge step moves the whole order.
Nothing is spilled to a short disk, because the close may need the space.

With everything resident, three verified pairs of 300,000 direct `girasol` reports gave 55,046, 47,393 and 49,261 reports per CPU-second without this change, and 50,761, 51,282 and 55,556 with it.
Those were development builds on tmpfs, whose noise is about 8%. The cost of a spilled row was not measured.

## One table of limits

`ResourceBudget` has the limit of each use of memory, and `DiskUse` the floor of each kind of write. They replace two divisors, three constants and five comparisons with fractions of the reserve.
The drain's allowance, the reserve file and the descriptors still have their own rules, for the reason below.

## Checkpoints that free nothing

In one run, a flood and then the loss of a disk before the close left a shard without reads for 122 s. With real processes, volumes of 64 MiB and a reserve of 16 MiB, the outage did not recur, but we saw how the space goes.
Free space fell below the reserve just before the drain, so the nodes began early checkpoints of 5.5 MiB each. The log had 41 MiB, in segments of 32, and is shared by six shards, so they could free nothing.
Two of them leave a quarter of the reserve, and a drain that starts there may use nearly all the rest.

A shard now reports the size of its unsaved tables. Early checkpoints start only if those of the oldest shards fit together, and free more log than they write. That replaces the rule of one or two segments.
A regular checkpoint had no size at all, and could start with half of a drain's reserve. Each checkpoint now needs its estimated size above a quarter of the configured reserve, and claims it until its job ends.

In the same run with this rule, no checkpoint was written, and the relays' backlog got that space. `checkpoints_that_free_no_log_leave_the_reserve_to_the_drain_after_a_flood` tests it.

## The fractions of a drain

The goal was one rule in their place. Two attempts let a drain use a part of "the free space plus its own writes", which other programs lower and its own writes do not.
With two thirds, the drain took a backlog that `backlog_that_exceeds_the_extension_of_a_drain_leaves_space_for_the_close` expects to wait, and left 333 KiB instead of 512.
With half, it still did, and `epoch_with_relays_closes_on_completely_full_disks` failed too. A log write costs between one and four times its size, so no single factor is both safe and sufficient.
The old rule stays, in `drain_allowance.rs`. One rule would need logs and checkpoints in preallocated blocks.

## The close on completely full disks

The close makes about 50 small log writes, each of which takes a block. In the simulation it needed all 384 KiB of the reserve file's floor, and failed with 352.
While less than twice that file's base size is free, a write below one block now waits for the heartbeat tick. The same test then passes with 288 KiB, and fails with 256, so the floor stays.
A commit on such a disk takes up to 500 ms longer.

## A flood of one metric through the relays

A relay must not learn an envelope's metric, so a batch has one verdict, and a [flood stopped its whole epoch](disk-shares.md).

| Option | Assessment |
|---|---|
| Drop the flooded metric's reports, and mark the epoch | They are confirmed, and a legitimate metric that outgrows the disks looks the same |
| Return them encrypted and padded, for the relay to store | A new format on both sides, which holds as much as the batch itself |
| **Commit the rest, and answer `provisional` with revision 0** | The relay already continues after that verdict, keeps the envelopes, and sends them again once a final one has another revision. The replay index discards the repeats. |

The verdict depends only on the collector's accounts, so an empty batch gets it too. The flooded metric stops where its direct reports do, at twice the reserve, and a drain takes it down to a third.

**Cost.** The relays keep all envelopes of the epoch from then on, and [send them again](flood-repeats.md) when the flood ends.

**Not solved.** A flood beyond the drain's space still delays the close until the volumes grow or `force-close` gives it up. A close without loss would need two passes:
the relays send everything, the shards keep only a share count per tag, and the second pass stores just the groups that reach their threshold.

The test that floods two metrics found another bug, which the earlier code had too. With 41 MiB of log, early checkpoints wrote 40 MiB and freed no segment, which took the disks from 1.5 times the reserve to below it and stopped the next epoch.
Above the reserve they now wait for two segments of log.
