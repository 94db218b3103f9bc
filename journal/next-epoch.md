# Serving the next epoch

## Problem

Relays prefetch the next epoch's configuration, so that its start does not depend on the cluster. Three things still failed at that start:

1. The configuration existed only for the last hour, so an earlier outage stopped all clients.
2. A relay pinned the prefetched randomness key. If it missed a reseed, it refused the whole epoch.
3. Sessions in flight got 410, because the old key is destroyed on time.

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

These are single verified runs of 30 s on a quiet 8-core VM with IFMA, of `benchmark --workload girasol --rate R --reports N`, with or without `--rollover-after-s`.
A run with a rollover evaluates 1.04 elements per report instead of 0.65. Single runs cannot tell whether that or noise causes the higher p99 at 50,000 reports/s.

| Reports/s | Commit | Rollover | Failed requests | Session p99, ms | Confirmation p99, ms |
|---|---|---|---|---|---|
| 25,000 | e72ae1f | Yes | 15 of 88,063 | 105 | 79 |
| | efe322e | Yes | 0 of 88,045 | 93 | 75 |
| | efe322e | No | 0 of 87,603 | 97 | 75 |
| 50,000 | e72ae1f | Yes | 30 of 176,144 | 223 | 108 |
| | efe322e | Yes | 0 of 176,029 | 116 | 65 |
| | efe322e | No | 0 of 175,050 | 93 | 57 |

At first the spool still took the announced epoch for a future one. With a `max_delay` below 2 s it refused sessions, and it did not pin the envelope key
that clients already had. It now uses the same lead.

## What a relay can do with the prefetched document

A review found that a relay could serve it to one client in mid-epoch. That client sent its held reports while the key existed, and then refused the current epoch at every relay,
which made it recognizable for a week. Clients now refuse slot 0 while their clock is in the previous epoch. One with a slow clock waits for slot 1.
Confirming the epoch with `/v1/keys` would also protect grossly wrong clocks, but costs a second connection.
