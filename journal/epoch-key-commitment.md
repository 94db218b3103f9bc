# Committing one randomness key per epoch

## Problem

Each collector listed the key of most of the replicas that answered. A replica that was restored from before a reseed, with its peer down, was such
a majority. Clients before and after used different keys, so a value with 30 clients under each stayed sealed. The choices below were made by reasoning
and checked in the fault simulation.

## Options

| Option | Flaw |
|---|---|
| Each collector keeps the first key that it sees | Collectors differ, and forget it at a restart. It remains as the fallback during a rolling upgrade. |
| Commit future keys | A reseed replaces them. |
| Commit the first key that is served in the epoch | If the restored replica is alone when the epoch starts, its key is committed. When the peer returns, both serve the reseeded key, and no client can report for a week. |
| Also refuse any seed generation below the highest seen | A service that was initialized again after losing all state is refused for good. |
| **Refuse a lower generation only while a replica is unreachable** | The epoch waits even if the missing reseed starts later. |

If all replicas answer, none can bring a later seed. The cluster then accepts theirs and lowers its record.

The key is committed by the metadata leader from the nodes' reports, like every other change, so the simulation runs that code. The price is that
`/v1/config` waits for one poll and one commit at the start of an epoch.

## What the replica can know

A backup looks like a long downtime. A reseed changes only later epochs, so the key of the file's own epoch is right in both cases. After [any restart](missed-reseed.md)
without a peer, the replica therefore serves that epoch and no later one.

Letting collectors tell a replica the committed key was rejected too. Its public listener is unauthenticated, so anybody could stop it.
