# Detecting an old or damaged disk

## Problem

Raft is safe only if a replica remembers its votes and entries. A restored backup is internally
consistent, so the node cannot notice it alone. A flipped bit in the last log record looks like a torn
write, and dropping that record would silently forget an acknowledged entry.

## Options for old copies

- **A generation counter that increases every second**, remembered by the peers. This was the starting
  design. It misses a copy taken in the last second before a crash, which holds up to 90,000 reports, and
  it makes an idle node fsync forever.
- **The fsynced log position as the generation.** Every promise is a log record, and every frame carries
  the positions. So a peer that received a promise has also received the evidence for it, and an idle
  node writes nothing. This is built.

A peer compares only once per start of the other node, and stores that start's ID with the positions.
Without the ID, a peer that restarts would compare a running node's old boot positions with newer ones
and wrongly condemn it.

## When the witness is down

Version 0.1 waited 2 s for the verdicts and then voted. The input that broke it: stop node 3, copy node 2, acknowledge more
reports, stop nodes 1 and 2, restore the copy, and start node 1 last. Nodes 2 and 3 then continue a second history.
`checker/scenarios/test_rollbacks.py` on 0.1 lost exactly the 40 later reports in some timings, and in others never became
ready again. Other runs ended in the assertion against creating an epoch twice. All are one fault: raft-rs assumes that two logs
with the same term at an index are equal.

The fix has three parts, because nodes 2 and 3 alone cannot tell this input from a crash of all three.

**What the file system shows.** Options:

- Wait after every restart of a majority. Safe, but restarting two processes beside a dead node would cost 8 minutes.
- Suspect copied files only. This misses the most common restore, a volume snapshot.
- Suspect copied files and new mounts. This is built. A volume snapshot needs a new mount or a boot, and a restart of the
  process has neither. The price is the wait after a power loss of all nodes of which one stays down.

The identity is the inode number and `ctime` of an empty file that never changes. A file that the node writes cannot hold
its own `ctime`, and an inode number alone survives `cp` over the old file. `rsync -a` skips the unchanged file, so a
`node-state` or a log marker that was born after its `mtime` also counts. Comparing `ctime` with `mtime` on those files was
rejected, since any extended attribute changes the first. A suspected directory is never discarded: it may be a move.

**Whom to wait for.** The wait is per group, and only if the missing voters form a majority with the suspect, so one node
down of five costs nothing. After a mere remount, a peer that heard the node's last run can exclude a witness that was down
before that run ended or was still heard afterwards. This keeps a reboot beside a dead node immediate.

A wrong guess was that the verdicts suffice once all are in. A witness saves positions once a second, so one that is killed
300 ms after the copy admits it, and nodes 2 and 3 can win the election. The suspect therefore also asks for the end of each
voter's log, and supports only a leader that has the highest. The first version counted learners too. Seed 165 then stalled: a
learner had an entry that the leader lost in a power loss, and no voter could ever reach it. In seed 13 a copy judged its
group by the two voters in its checkpoint and did not wait for the third. It now replays its log first, and waits for learners too.

**Found too late.** After the timeout, or the rollback of a mounted snapshot, two histories can exist.

- Comparing positions at the witness's return is not enough. The old disk may have restarted with logs that have grown past
  them, or be down. So it saves a record before it votes, and its peers forward that.
- Comparing terms was rejected: both histories elect a leader for the same term at the same index.
- A witness must know whether a record is later than what it saw. A start counter repeats after a restore, so the record has
  the start's wall time. In seed 147 a restored node's clock was a week behind, and two healthy nodes discarded their disks.
  A witness now takes the later of that time and its own, so a wrong clock can only hide a fork.
- Keeping the witness's history would discard the majority's, which has acknowledged reports too and is usually longer.
- Merging was rejected. A checkpoint no longer has the reports, and an entry names rows that only its own history revealed.
  Replaying it could count a value for another one.

So the majority's history stays, and the epochs are marked incomplete.

Each part was removed in turn, and the scripted cases of `directed_tests/rollbacks.rs` were run:

| Without | Fails |
|---|---|
| The evidence of the file system | 9 of the 19 restores whose witness returns in time |
| The comparison of the logs' ends | 6 of those 19, all with a copy that is 300 ms old |
| The witness's inspection of the record | All 8 forks |

## Copies of disks that were replaced

The input: copy node 3's disk and later node 1's, erase every disk in turn, and restore the two copies in turn. No running node had seen
the first copy's disk, so it rejoined under its old disk ID. The second copy had seen that ID with longer logs, and the healthy
node 3 believed it and discarded its replicas. Two of the six orders of erasure ended without a majority in the simulation.

The seeded faults had never reached this, because they restored a copy within seconds, and their collector-only node witnessed every disk.
A new fault draws sequences of copies, erasures and restores, each approved by `check-stop`. Two of its first 16 seeds failed before the change.

| Option | Flaw |
|---|---|
| Ignore the claims of a sender that is itself rejected | Not enough: node 3 had no evidence against the second copy |
| A list of former disk IDs in the metadata | It grows, needs a format version, and lacks the disks from before the upgrade |
| **Only the disk that the metadata names gets replicas** | A rebuild starts one metadata commit later |

With the last rule, a disk that has replicas but is not named was replaced, and it continues like an empty one. The leader names a disk
only after its node has read the current metadata, so the copy cannot be named first. The first option is built too.

Two corrections followed. A replaced disk that started beside a missing witness recorded that it would vote, although no peer knew its
identity, and the witness took that for a fork. It now records that only once a message comes for its replica. And ignoring
every claim of an unnamed disk stalled a real fork, whose witness has just taken a new disk ID; such a claim may still resolve a fork.

## Torn write or damage

After each fsync the writer puts the position into a 12-byte marker file, without fsyncing it. A log that
ends before the marker is damaged. The marker survives a crash at once and a power loss after at most a
second. Fsyncing it each time would double the fsyncs on the acknowledgement path. That [lost reports](damaged-sync-marker.md), so it is now done.

The replacement of a damaged log starts at a higher position, which at first was only in memory. After a restart before its first write, witnesses
saw a rollback. In seed 8988 the node then blamed an earlier unwitnessed start, in which no witness found a fork, so none admitted it again. The new
segment is now durable before the damaged ones move, and a start is blamed only if the logs have not shrunk since.

## Failed fsync

Treating it as damage was rejected: a full disk or a storage outage hits all nodes together, and they
would all discard their replicas. The writer still has the unsynced bytes, so it truncates the file to
the last durable position and writes them again, which makes the pages dirty again. Meanwhile the
replicas act as if the node were down.

For the same reason damaged data is never deleted when it is found, only after its replacement has caught
up.
