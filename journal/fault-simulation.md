# The fault simulation, and whether it can fail

## Problem

The promises depend on rules whose violations need a crash, an election and a close within the same few
milliseconds. Real processes meet such a coincidence rarely and never twice.

## Choice

`turmoil` was the starting plan. It became unnecessary once the node had no I/O of its own: the driver is an event
queue of closures. A job runs at one event and completes at a later one, so a crash can fall between its effect and
its acknowledgement.

The first 600 seeds found no violation, which was a reason to distrust the checks. So each rule was broken on
purpose, one at a time.

## Deliberate defects

| Defect | Failing seeds | Most frequent check |
|---|---|---|
| Dedup also counts the losing copy's layers | 30 of 30 | More counted than sent |
| 204 regardless of "intake closed" | 8 of 30 | An acknowledged report is not counted |
| 410 although an attempt's outcome is unknown | 3 of 30 | A refused report is counted |
| Batches cut outside the log | 28 of 30 | More counted than sent |
| Snapshot without outboxes | 24 of 30 | The epoch never closes |
| A channel waits for its receiver | 30 of 30 | The epoch never closes |
| Applied index ahead of the state | 2 of 30 | A read decreases; the epoch never closes |
| Applied index behind the state | at least 41 of 60 | More counted than sent |
| Log purged above the checkpoint | 30 of 30 | An overflow check in the replica |
| Reads from any replica | 28 of 30 | A read decreases |
| 1 barrier round; 9 of 17 rounds | 30; 22 of 30 | An acknowledged report is not counted |
| Close with one copy of the results | **0 of 30**, then 14 of 60 | Closed before a majority had the results |
| Results are not re-replicated | 30 of 30 | The cluster does not recover |
| A booting node trusts its own old metadata | 17 of 30 | The cluster does not recover; an epoch is resurrected |
| A wiped node resumes as a voter | 3 of 60 | A read decreases, and two others |
| No detection of an old disk | **0 of 30**, then 8 of 60 | A read decreases |
| No fsync of the log | 19 of 30 | A node discards data without injected damage |
| Threshold lower by one | 30 of 30 | A row appears below its threshold |

The two zeros were gaps. Re-replication had hidden the single copy by the end of the run, so the copies are now
counted at the moment of the close. A random old disk was harmless because the leader still had everything; the fault
now first starves one follower, then restores the other while the leader is down.

## Real defects

| Found by | Defect |
|---|---|
| Reading | A write error in the job that had just written a checkpoint made the replica reopen the previous, deleted one. Every injected write error had ended in a power loss, which hid it. The fault "failed writes" was added. |
| Seed 34, with that fault | The scrub looked for the same deleted files, and condemned a healthy replica. |
| Seed 41 | A replica won an election before its own removal committed. raft-rs let it lead on and panicked. |
| The [independent check](independent-check.md) | `status` showed a restarted follower as unhealthy until the group's next entry. With simulated epochs of seconds, no group is idle that long. |
| The same check | The metadata log kept 32 MiB below its checkpoint, which is 512 of its small segments. The simulation shrinks both sizes alike. |

Seeds name runs of the commit at which they were found; any change of the messages changes every run.

## A wrong check

Seed 8072 reported a resurrected epoch. A node that was catching up had started a replica and learned of the close
before the replica's first job created the directory, and the check took the absent directory for a deletion. The node
did delete it before confirming. The first correction was weaker than the original, as a second reader showed; the
check now exempts only a directory that never existed and whose deletion is not confirmed.

## The sweeps of release 0.3

A seed costs about 3 CPU-seconds, and 7 to 9 with relays. Each sweep used new seeds.

| Commit | Without relays | With relays | Failures |
|---|---|---|---|
| `96a8c22` | 2,500 | 1,500 | Relay seeds 50049, 50919 and 51114 |
| `f590e86` | | 1,225 | Relay seed 60352 |
| `5e5fdc6` | 2,675 | 400 | 71077 |
| `e6947fa` | 6,800 | 1,000 | 85662 |

| Seed | Cause | Outcome |
|---|---|---|
| 50049 | After a recovery, a relay that never knew the lost key waited for a peer that could not deliver | Fixed in `1aceefa`. The peer gives up its claim only once the loss is committed, or the loss could go unmarked. |
| 50919 | A recovery lost the next epoch's reserved key without marking that epoch | Fixed in `e9175dd` |
| 51114 | Two holders of a journal yielded to each other | Fixed in `dcdc276` |
| 60352 | Four consecutive timeouts delayed one file | One of them is removed in `5e5fdc6` |
| 71077 | A metadata replica was added and removed on a full disk, and the node confirmed a deletion before it had removed that replica's files. The first guess, an abandoned download, was wrong. | Fixed in `e6947fa` |
| 85662 | A count fell from 58 clients to 57, at 62 reports both times | **Open.** A disk was restored, and its witnesses crashed, about 2 s after a membership change. The log suggests that the restored node and a lagging one then elected a leader without the last committed entries. |

## The sweeps of release 0.4

The profile of a seed is flat: the production code's messages, logs and stores take most of it.

| Change | CPU time per seed without relays |
|---|---|
| Before | 2.42 s, the mean of 920 seeds on a shared machine |
| The simulated disk compares paths as bytes | 2.24 s, of 220 other seeds. Parsing paths had been a sixth of the samples. |
| Thin LTO and 16 codegen units | 3% and 17% less in two runs of 8 seeds, and no gain in one with relays. It gives up the incremental build, so it was not kept. |

17,150 new seeds ran on eight builds while the fixes were made, 3,980 of them with relays. The last build passed all of its 1,790. The check excused 9 unwitnessed losses, all on two earlier builds. 18 seeds failed:

| Seeds | Cause |
|---|---|
| 2 | [False marks](forgotten-gaps.md#random-runs) for a peer that got its replica after a restart |
| 1 | A loss: a close did not wait for the uploads of a gap |
| 4 | The first version of that wait never ended |
| 2 | A relay reported a backlog for good after a close |
| 1 | [Frequent closes delayed `check-stop`](gaps-in-the-requested-scrub.md) |
| 4 | The check did not recognize a stated limit: a `recover` after a fork, its marks, a zone that the cluster had reported, and [a fault during a backlog](relay-simulation.md#a-late-delivery-after-two-faults) |
| 1 | A replay repeated its assignment to a node that sent pings but received nothing, and reads waited for the whole partition. Only a node that hears the coordinator gets one now: `rebuild_does_not_wait_for_a_node_that_receives_nothing`. |
| 3 | A delivery exceeded the check's margin by up to 2.2 s. These still fail. |
