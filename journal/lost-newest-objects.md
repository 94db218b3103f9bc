# The store lost its newest objects, and nothing noticed

**Found by** a model-run reading of the history, and in its second form by an independent, model-run test.

## How it showed

- A value had 100 clients. The store lost the last four objects of a stream, and two of three nodes lost their shards. The rebuild deleted the third node's intact replicas, and published 60 without a mark.
- A node restarted. The objects of its last 30 s were then never recorded, so their loss was silent at any age.

## Cause

A stream without its last objects looks complete. Only the writing process recorded a stream's length, every 30 s.

## Options

| Option | Assessment |
|---|---|
| Record the length before each acknowledgement | Exact, but each object then costs a commit of the metadata, which every node saves |
| Let the writer record it at its shutdown | A crash has no shutdown |
| Put the object's number into the intake's own entry | A commit does not keep that payload in memory, and the shard's format is fixed per epoch |
| **A small entry of its own before the intake** | It shares the intake's frame and fsync, and applies to the open epochs as soon as the cluster is upgraded |

## Fix

- A shard's leader proposes an entry with the stream and the object's number before the object's first intake. Each replica keeps the highest numbers in its manifest, and a node remembers them when it removes a replica.
- Each node reports the lengths that its replicas and its writers know, and that the metadata lacks. The metadata's leader commits them every 30 s, and at once for a new stream. That replaces the writers' own commits.
- A rebuild starts only after those lengths are committed. A length that arrives later, from a node that was down, causes another scan.
- If only a lost majority has made the rebuild due, the leader first looks for the last object of each stream. A missing one is a gap, which cancels the rebuild, so `recover` continues from the survivors. The epoch is marked all the same, because the lost nodes may have had more than the survivors.

The tests are in `crates/fault-simulation/src/directed_tests/lost_objects.rs`. One of them draws the lost objects and disks at random.

## Cost

By its encoding, the entry has 12 to 15 bytes of payload, besides the header of any entry. A shard gets one for each object that it has a part of, in the same write as the intake, and it does not wake the state machine.
A rebuild waits for one more commit of the metadata, and after a lost majority for one listing per stream. Until the cluster version is 6, no lengths are recorded.

On real processes, the first case now keeps 100 clients after `recover`, and the second is marked.

## What failed

- The first version also recorded the streams of secrets. A check of intact shards then marked an epoch whose store had lost an idle stream of secrets. Those streams are now recorded only once a replay has read them. A store that loses the newest secret, but keeps the reports that follow it, therefore stays unnoticed. That matters only if the rebuild then fails to open that group.
- The leader first committed lengths as soon as it led. On restored copies, that raised the metadata's version before the log's snapshot was read, and the copies' settings then won.
- The search for the last objects first ran on the leader's own connection, so a leader without the store stopped `recover`. Its requests now [go through a peer](store-through-a-peer.md).

## What remains

If the store and every node that has counted an object lose it within a minute, nothing that remains has ever named it. `known_issue_loss_of_the_newest_object_together_with_all_disks_is_not_marked` shows that.
A hole in the middle of a stream is found only by the replay, so it marks the epoch and costs the survivors.
