# Closes waited although a node reached the store

**Found by** a review of the code.

## Problem

Only the metadata's leader writes snapshots, markers and result files. A leader without the store hands over, but only to another member of its group. If just a node without replicas reached the store, no epoch closed.
Since a [row waits for its secret](secret-before-its-row.md), the same would have stopped every reveal of a shard whose replicas all lack the store.

## Options

| Option | Assessment |
|---|---|
| Move the groups' replicas to nodes that reach the store | It copies whole shards for a fault that may last a minute, and a node without storage cannot take them |
| Run the logger on any node | Its steps are proposals of the leader, in the leader's term |
| **Send the leader's requests through a peer** | One message, in the layer that already repeats each request |

## Fix

While a node is isolated from the store, `store_calls` sends the requests that only a leader can make to a peer whose ping shows access. The peer makes one attempt, behind its own checks of the store's owner and location.
The outcome says nothing about the sender's access, so it still fails `/healthz` and hands over where it can. Reports and the reads of a replay are not forwarded, because any other node can take them.

`rows_and_the_close_need_the_store_only_on_a_node_without_replicas` shows it, for a store that refuses and for one that hangs.

## Limits

A forwarded request must end within 5 s, and a part of a result file has up to 4 MiB.
