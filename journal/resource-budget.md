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

## The fractions of a drain

The goal was one rule in their place. Two attempts let a drain use a part of "the free space plus its own writes", which other programs lower and its own writes do not.
With two thirds, the drain took a backlog that `backlog_that_exceeds_the_extension_of_a_drain_leaves_space_for_the_close` expects to wait, and left 333 KiB instead of 512.
With half, it still did, and `epoch_with_relays_closes_on_completely_full_disks` failed too. A log write costs between one and four times its size, so no single factor is both safe and sufficient.
The old rule stays, in `drain_allowance.rs`. One rule would need logs and checkpoints in preallocated blocks.
