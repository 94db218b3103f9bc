# The metadata in the report log

## Problem

The reports in the log are useless without their epoch's key, the list of metrics and the relays that still hold others. In 0.3.1 only the nodes had those.
After the loss of all nodes, the documented step was a new cluster, whose signing key no shipped client accepts. After the loss of a majority, `recover`
guessed what the lost history had done from clocks, tombstones and the relays' versions, and marked every epoch that it could not exclude. Five known issues were wrong guesses.

## Options

| Option | Result |
|---|---|
| One object per fact, merged by union | The first design. Members, settings, annotations and the relays' ring are overwritten, not added, so each needs its own order. Two forks can give one index to two metrics, and result files use that index. A start reads every object: about five per epoch, and one per metric. |
| Mirror the metadata's Raft log | It contains the keys, and every leader would wait for the store. |
| **A chain of create-only snapshots** | Chosen. `facts/N` is the whole metadata with a fingerprint in place of each key. A writer can only create the next number, so it has merged all earlier ones: the store orders the forks. A start needs one listing and one read. A new field of the metadata is logged without new code. |

A snapshot is written when a fact changes, not at every version. The last 256 are kept.
The first version committed each snapshot to the metadata as a merge. In the simulation that raised the idle traffic to 4,042 bytes per epoch and second, against a limit of 3,000, and a close on full disks timed out.
A leader now confirms its own snapshot by number, in its next change.

## What waits for the store

| Change | Order | Reason |
|---|---|---|
| A new metric | Logged, then committed. Refused during an outage. | All histories then have one list, so its length identifies the set of metrics, and the revision keeps its format. |
| A close | Marker, result files, snapshot, commit. It waits. | No history can close an epoch a second time, with other files. |
| An epoch's key | Reserved an epoch ahead and logged. The creation waits for that only while the store answers. | An outage must not block the rollover. |
| All else: marks, the randomness key, relays, members, settings, annotations, retirements, expiries | Committed, and logged by the leader's next step | They must not wait during an outage. |

The last row departs from "logged before anybody learns of it". A change that commits within one write of the store before the loss of all nodes is lost. The nodes find the same randomness key again, and a relay
reports its name and its losses again. An operator's command of that instant must be repeated. Writing these ahead only while the store is up would have closed no case of an outage, at the price of a second path for each kind of change.

At first the collectors gave a reserved key to the relays at once. An independent, model-run test lost all nodes 2.5 s after a rollover, beside a slow store, and recovered during the next epoch. The relays had confirmed 10,722 reports under a key that nobody had.
A reserved key is now served only after the leader has committed that a snapshot names it. That costs one more version of the metadata per epoch.

A key is a separate object, sealed with HPKE to the recovery key, so that the close can erase it without rewriting the chain. The close marker is `closes/E`, outside `epochs/E/`, and stays.
The first design deleted it with the epoch, after which a writer that had missed the close would have found none.

## Old copies

The leader reads the last snapshot before it plans anything. One with a later version than its own proves a lost history: the leader merges it, and rebuilds the open epochs.
Old copies can also lack reports without lacking a fact. So a leader that has just started requests a replay of the open epochs, and shows its metadata to no node before that and the merge.
Without this wait, `restore_of_all_nodes_loses_nothing` read 0 clients after 79.

Two cases need `recover`. Until then the nodes serve nothing, and raise `recovery_needed`:

- The snapshot is from a later recovery. These nodes may be the lost majority, and must not fight the recovered cluster.
- It has a key that the nodes lack, of an epoch that has started or, in a cluster with relays, of any epoch. A new key would give up the reports under the logged one.

At first the key of a future epoch was always replaced, on the assumption that it had sealed nothing. But relays serve that key from the epoch's start without asking the nodes, and an independent, model-run test lost 70 confirmed reports that way.
Waiting for every relay to drop the key does not help, because the dangerous relay is the unreachable one. Reserving two epochs ahead would keep such a restore automatic, but a copy of a disk would open one more epoch.
So with relays, a restore of all nodes from before the last rollover needs `recover`.

A cluster without an epoch waits for the store, because the files of `init` may have replaced all nodes. An independent, model-run test had shown the alternative: after 3 s they created epoch 0 with a new key, and lost its 90 logged reports.

Wrapping each key to its predecessor would have made the second case automatic. It was rejected, because one old copy of a disk would then open every later epoch.

## An outage that the log does not know

If all nodes are lost during an outage of the store, the log looks complete, and only the relays have seen later metadata. In 0.3.1 any later version marked the epoch. Now it usually means nothing, because
most versions change no fact. So the version rises by 65,536 when the cluster goes on without the store, and a snapshot is written at least every 4,096 versions. A relay or a returning node with a version that far above the last snapshot
proves the outage, and the old marks apply. Without relays, nothing outside the lost nodes has seen the outage, and the run equals one in which the nodes were lost at its start.

## A store that has lost objects

A leader that finds no snapshot as late as its own knows that the store was emptied or restored. It records a permanent gap in the open epochs, deletes the closed ones again, and writes the keys, the results and the current markers again.
The first version only wrote the next snapshot, so nothing showed that the open epochs were unprotected.

## The recovery key

It is a file in the cluster directory, and the nodes have its public key in their configuration. Deriving it from the CA's key would have needed no upgrade step, but the CA is rotated, and one key would both sign and decrypt.
A command that commits the public key would have needed a running cluster. The upgrade edits each `config.toml` for `[report_log]` anyway, so `asterism report-log set` adds one line to the same files.

## Another cluster's log

The first version compared the recovery key only at a cluster's first start. An independent, model-run test then pointed a running cluster at another's log: each merged the other's snapshots, and an open epoch with 90 reports closed empty and unmarked.
The metadata now has a random cluster ID. A snapshot is foreign if both that ID and the recovery key differ: the key alone changes in a rotation, and a copy from before the first snapshot has no ID.
A cluster that has had a log serves nothing beside a foreign one, so that its collectors write nothing there.

The same test found that the streams' lengths were logged only with other facts, so a lost stream went unmarked after the loss of all nodes. They are now logged every 30 s. It also found that one damaged key made `recover` fail for good. That epoch is now marked.
And empty nodes know only their `seed_peers`, so `recover` took every added node for down. It now takes the addresses from the snapshot.

## What remains of the guesses

`metadata/lost_history.rs` no longer marks an epoch that the log covers. It stays for an upgraded cluster without a log, for the epochs from before it had one, and for the outage above. Deleting it would make each of those a silent loss.
