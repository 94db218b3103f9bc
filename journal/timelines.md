# Timelines, and votes by proof

## Problem

Release 0.3.1 decided from circumstances whether a disk was old: inode numbers, boots, mounts and clocks. That failed in both directions.
The rollback of a mounted snapshot left no trace, so the disk voted and a count fell from 100 to 60. A `chown` looked like a copy, so with one node down it stopped the cluster until an operator gave reports up.

Raft did not notice the resulting fork either. In raft-rs 0.7.0, a follower answers an append below its commit index with that index and compares nothing.
It also takes two entries with one term and index for equal, and a voter that has forgotten its vote can give two leaders the same term.

## Timelines

Each leader appends an entry with a random ID after its empty one. A position is a generation, that ID and an index.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where does a timeline end? | At the last entry of its term | At the start of the next timeline: the next leader's empty entry lies between them, and would stand in for one lost entry. |
| Where are dependencies stored? | In entries of their own, which take effect at the commit | In the shard's state machine: the epochs that are open at the upgrade would need another format, and a check would wait for the backlog. |
| How does a returning replica compare? | The leader sends its timelines with each append until the follower has accepted one, and a candidate with its request. | A request of the follower costs each election a round trip. A check of the acknowledgements by the leader comes after the follower has joined two branches in its log. |
| When does the check run? | A new leader checks both directions with each shard, and again after input from an unseen timeline. Only reads wait. | Holding the channels back would let one shard without a leader stop all others. |
| And periodically? | One shard a second, if its positions have advanced | A fixed interval would wake the idle epochs. |

The checks cost a read index at each other shard per election. So a shard that has a new leader answers reads only once every shard of its epoch has one.

A batch carries the position of its sender's state machine, which can be later than the entry that cut it. After `recover`, that froze one of three simulated epochs that the audit of the
content had let continue. An epoch without a log therefore keeps the audit, and its promoted shards pass the check.

## Votes

Every start now counts as a possible rollback. A replica needs a proof if the peers that have not answered are a majority together with it:

1. A third node has seen its last run end, and the missing peer was down by then or outlived it. This needs no store, and covers the ordinary restart beside a dead node.
2. The running voters have every position that the report log has, and the store names no epoch or close that they lack.
3. Otherwise it waits for 8 minutes.

The second proof is one answer for the whole disk. With one per group, the metadata group would vote while the shards wait, and the returning witness would have to take that vote for a fork.
The node reads the store itself, because positions that the metadata leader commits would need that vote first.

The last objects of a stream have no position yet. So a replica also commits a request for a replay before it takes part, unless a peer has checked its whole last run.
That includes the restart of all nodes, which is how old copies of all disks are found. The replay finds a missing position, and starts the rebuild.

A disk that lacks only those objects therefore votes. On three real nodes, 40 reports were one such object: the first read after the rollback showed all 100, about 16 s into the run.

After the timeout, the mark waits for the close. It is dropped if the witnesses return with their disks and find nothing, or if the log has no gap.
At first that suspicion started a rebuild like a proven fork. From a log with a gap, the rebuild then lowered counts that had been complete. `node accept-disk` marked at once, and is gone.

## Forks that lose nothing

**The last objects.** A stream's last object has no position. A copy that lacks only its commit has the same disk and log as a node that crashed between that write and the commit, which most crashes under load do.
Waiting for the witness in both cases would stop each restart beside a dead node for 8 minutes. So the copy votes, and the witness must leave its branch. A later object with only positions would shorten the time in which that holds, but not to zero.

**The stall that followed.** About 1 seed in 300 lost the old disk a second time, before the witness had copied the shard again. One replica remained, and the epoch waited for `recover`, which only started a rebuild.
Keeping the witness's branch until its replacement is complete would not help, because it must never be elected. The metadata leader now starts that rebuild itself: every node of the shard is up and has seen no leader for 20 s, and those that are still voters are no majority.
A seed then found two voters on different branches, each refusing the other's candidacy, so a replica that has seen a fork counts as no voter.
A timeout alone would rebuild for hours after a slow disk or a partition. With a gap, the last replica may have more than the log, so the operator still decides.

**Which node is old.** The incident named the node whose record the witness read first, or the witness itself, and the tests had pinned those names. A start whose own positions are too low is now inspected first, and named alone.
A witness saves positions once per second. Without a later one it knows only that some voter lacks an entry, so it names all that voted without it.

## What stays

The plan was to delete all inference. These parts remain, because an epoch without a log has nothing else, and each cluster has such epochs in the week of its upgrade.

| Part | Without it, and without a log |
|---|---|
| The third node's evidence | Each restart beside a dead node stops the cluster for 8 minutes. The same would hold during an outage of the store. |
| The record of an unwitnessed start | The witness rejects a disk that has already voted. If both rebuild their replicas, the group loses its majority. Before the upgrade commits, it is also the only detection of a fork. |
| The anchor file | A copy whose witness has lost its disk is either never marked, which is a silent loss, or every restart beside an erased disk is. With a log it decides no mark. |
| The audit in `recover` | Every recovery stops the epoch. |

The randomness replicas now [have each gap](forgotten-gaps.md), so the deletion was tried again, by disabling one part at a time and running the tests that concern it.

| Disabled | Result |
|---|---|
| The detection of a copy in `node_state/origin.rs` | Without a log, 9 losses that are marked today stay unmarked, such as `old_copy_that_looks_like_a_move_marks_its_epoch`. And a copy of a running node discards its replicas. |
| `rollback/abandoned.rs` | With a log, the gap marks the epoch. Without one, a lost majority acknowledges reports in an unmarked epoch. |
| The marks of `metadata/lost_history.rs` | Without a log, the epoch that a survivor's slow clock hides is unmarked. Most of that file restores result files from a backup, which no log replaces. |
| The inspection of unwitnessed starts in `rollback/fork.rs` | The timelines still find a fork of an open epoch, but nothing names the old disk, and the witness keeps its branch for longer. This part guesses nothing: it compares log positions. |

Treating an epoch without a log like one with a permanent gap would replace the first two, but needs that gap at the replicas. A disk from before the upgrade has no ID under which to ask for it,
and each restart of a majority would mark that week. `rollback/quarantine.rs` is the wait that an outage of the store needs too. So these parts can go only in a release that refuses to run without a log.

Relays use the mount's identity for their own disks, so that code stays too.

Without a log, these cases have no fix, because two runs leave the same disks:

- All nodes return from old copies. That equals a crash at the time of the copies.
- A directory moves while the only other holder loses its disk. That equals an old copy whose later run only that holder saw, so the epoch is marked. The clocks then select the epochs that the copy may lack.
- A log lacks only its last entry, and the witness returns after the timeout. That equals a crash before the entry was acknowledged.
