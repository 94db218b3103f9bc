# Serving the next epoch

## Problem

Relays prefetch the next epoch's configuration, so that its start does not depend on the cluster. Three things still failed at that start:

1. The configuration existed only for the last hour, so an earlier outage stopped all clients.
2. A relay pinned the prefetched randomness key. If it missed a reseed, it refused the whole epoch.
3. Sessions in flight got 410, because the old key is destroyed on time: 15 of 88,063 requests at 25,000 reports/s.

The options were compared by reasoning, and only the chosen ones were built.

## The envelope key

| Option | Flaw |
|---|---|
| Create the epoch a week ahead | Its placement is fixed then, so an added node gets load a week later. A recovery marks two epochs. |
| Derive each key from the previous one | One copy of a disk opens all later epochs. |
| **Commit only the key ahead, and only in a cluster with relays** | A copy of a disk also opens the next epoch's envelopes. No design avoids that, because clients need the public key. |

The creation moves the key into the epoch's record, so the close erases it as before. An epoch with a reserved key is created however late the cluster returns.
The replicas needed no change: they publish four keys ahead, and rotate without the cluster.

## A missed reseed

| Option | Flaw |
|---|---|
| A reseed starts two epochs ahead | A leaked seed is useful for another week. A service that lost its state still changes the next key. |
| Relays ask the replicas | Only forwarding relays know them, and the collector must sign the key anyway. |
| Pin the key at the first upload | Anyone can upload without a valid key. |
| Let the key change with any slot | Clients keep their first key, so it would mark the hour of their first session for a week. |
| Stop serving once another key is offered | A collector could limit slot 0 to one second's clients. |
| **Let it change once, from slot 0 to a later slot** | Clients may wait an hour. |

A prefetched configuration always has slot 0, so the rule needs no stored state. Reports carry their slot, so the change tells the collector nothing new.
A relay that starts waits for its first poll before it serves a stored slot 0. Otherwise one that was down during the reseed would serve the old key for an hour.

## Sessions in flight

| Option | Flaw |
|---|---|
| Keep the old key for a few seconds | It is no longer destroyed on time. |
| Announce the epoch early, and let evaluations wait for its start | Every session of that interval waits, and then all arrive together. |
| **Announce and evaluate the epoch 2 s early** | Its key can be queried for 3 s more than a week. A client that takes over 2 s between its two requests still gets 410, and repeats them. |
