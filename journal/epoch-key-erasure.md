# Erasing an epoch's key from the metadata's files

## Problem

An epoch's `hash_key` keys its report IDs and its routing, and its envelope key derives from it. The close zeroed it in the metadata. But the
log entry that created the epoch stayed until 64 KiB of later log had been written, and a checkpoint until 32 KiB had been applied. So a
node's files opened a recorded upload after the status showed the deletion as confirmed. The fixtures of both releases still have that log segment.

## Options

| Option | Flaw |
|---|---|
| One erasable file per key, and only its hash in the metadata | It needs its own replication, durability rule and recovery. Upgraded clusters would still need the last option for their existing logs. |
| Keep the key in a shard's log, below `epochs/` | Every collector and shard would depend on that shard's majority to start. The existing logs remain here too. |
| Overwrite the key inside the entry | Checksums change, and a follower that replays the entry runs a live epoch with a zero key. |
| **Start a new log segment, write a checkpoint, and remove all earlier files** | Freed blocks can keep the key. A follower that was down at a close downloads a snapshot of the metadata. |

The last one changes no format, and covers any secret that the close removes from the metadata. It costs one small checkpoint for each start
of the node, and each start and close of an epoch. The choice was made by reasoning; nothing was timed.

## Where a key could remain

| File | Removed by |
|---|---|
| Log segments and the checkpoint of the metadata | The erasure, also on a node that has left the group |
| Former replicas and disks, and damaged logs | The sweep, for which the confirmation now waits. It used to wait for every replica of the node, so one lost shard would have blocked all confirmations. It now runs per log. |
| A storage node's [copy of the metadata](epoch-unknown-to-the-survivor.md) | The next copy, and the overwrite for which the confirmation waits |
| A snapshot in transfer | The erasure waits for its end, and a failed removal is retried |
| The metadata of a removed node, with the keys of open epochs | The removal waits for the erasure, if the node is up |
| Shard logs and checkpoints, with recovered layer keys | The deletion of `epochs/EPOCH/`, as before |

Result files and `node-state` have no key. The keys of the Oblivious HTTP gateway and the signing keys belong to no epoch.

Freed blocks and a node that joins just after a close were [covered later](key-in-freed-blocks.md).

## Check

Every seeded simulation searches all files of a node for the key once that node confirms, and all disks at the end. Before the change, the
search found the key in the metadata log.
