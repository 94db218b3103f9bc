# Closing an epoch only after the relays have drained it

## Problem

A relay's receipt is the client's only acknowledgement, but 0.2 closed epochs by the clock. With the nodes or the relays stopped across a close,
7,303 of 15,000 confirmed reports were counted, in results marked final. The relays' own loss reports could not repair that: a relay that deletes
envelopes cannot know whether its peer has delivered them. The incident fired in 13 of 16 fault runs that lost nothing, and once said "up to 6313"
when 7,697 were lost. The cluster also kept relays only in memory, so a dead one vanished with a restart of the nodes, and so did its pending deletion.

The choices below were made by reasoning about executions. `metadata/relays/tests.rs` has those executions.

## When to close

| Option | Flaw |
|---|---|
| By the clock, with faster delivery before it (0.2) | Any outage at the close loses reports. |
| When every relay has drained | One dead relay delays results and deletion, although its peers have delivered its copies. |
| When a majority has drained | In a ring of 30, two missing neighbors hold both copies of some envelopes. |
| **When no two missing relays share copies** | The cluster must know who can share copies. |

The first sketch sent each relay the whole ring with a membership version, and tested adjacency in the current ring. That is wrong after a join: in
the ring `a d`, four joins separate the two, which still hold each other's copies. Waiting until every relay has confirmed a version would let
one dead relay block all changes. So each relay's record keeps every former neighbor until the epochs of that time have closed. A ring change is then one
commit, and the answer to a relay names only its neighbors, so its size does not depend on the number of relays.

The answer has names and no addresses. Addresses with a MAC under the relays' token would save an edit of `peer_urls`, but a collector could
replay the entry of a removed host, and a token rotation would invalidate all entries.

The wait costs up to two of a relay's polls. On an idle cluster of 3 nodes and 3 relays on one busy machine, 7 consecutive epochs were closed 1.5 to 3.0 s after their
grace period (test build), against 1.2 to 1.3 s with 0.2.0 (release build).

## Who decides that reports are missing

The cluster, since only it sees all relays: at a timeout or forced close, when two neighbors lose their disks before the first has its copies again, and when
the metadata is recovered. A new disk may resynchronize only after its ID is committed. Otherwise two empty neighbors would resynchronize with each
other, and both would truthfully report that they hold nothing.

Removed relays first stayed among the peers until their epochs closed. Every neighbor that rebooted in that week would then have waited for them, and counted as
missing. They now leave the list at once.

The simulation then found two false marks in an ordinary replacement. A new relay cannot synchronize with the dead one that it replaces, and looked like a second lost
disk. And a relay that was removed by force stayed missing all week, so any later failure of a neighbor was a loss. Its peers now hand over for it, by reporting that
their envelopes have other copies.

A boot may have restored a snapshot. A review found that this was wrong both ways. A reboot next to a dead relay blocked the close, and marked the epochs at the forced removal.
But a snapshot that was restored after the removal marked nothing, because the rule ran only in that command. It is now a condition that is checked after every change.

| How to tell a reboot from a snapshot | Flaw |
|---|---|
| Collectors remember a write counter of each disk | They forget it when they restart, and committing it takes an entry per second. |
| The disk records which peers are down | So does a snapshot from an earlier outage. |
| **The disk records a random ID per outage, and the cluster commits it** | A boot in the outage's first seconds still looks like a snapshot. |

A block-level snapshot next to an *empty* disk went unnoticed until [disks got versions](spool-damage.md). Marking every such boot was built and dropped: it also marked the
epochs whenever a crashed relay returned to a neighbor with a new disk.

The next epoch exists an hour ahead, and was marked too, because it may have started during an outage of the cluster. The leader now commits the time before the relays' reports.

## Relays of 0.2

At first the close did not wait for them, and their loss report counted only if a second relay reported one too, or was down. That missed a loss whose other copy was on a
replaced disk, and one on relays that were down at the close and returned upgraded.

| Option | Flaw |
|---|---|
| Close nothing until all relays are upgraded | Another party runs them. A healthy fleet of 0.2 would get late and incomplete epochs. |
| Make them members | They name no disk and copy to any peer, and a name can change in the upgrade. |
| **Commit their `relay_count` per epoch, wait until that many report no backlog or are members, and believe every loss report** | One dead relay delays the close. One that returns after it can mark an epoch that lost nothing. |

## Removals that a recovery loses

A survivor's metadata can predate a removal, and the removed relay was then in the ring again. Comparing the versions of the relays' last directives would find only those
that still run. So a recovery empties the ring. Each relay joins with its next report, unless its own disk says that it was removed. A stopped one stays outside the
ring, and is listed as down until the operator repeats the removal. An epoch whose close was lost is marked, because that close may have been forced.

## The timeout

Release 0.3.0 closed the epoch after 24 hours in which the cluster was available. [The timeout now only raises a cause](drain-timeout-keeps-waiting.md).

The first default was one hour. That would cut off the delivery of a long outage's backlog, and is short for a second party's repair. A loss is permanent,
whereas an operator who wants the deletion sooner gets an alert after 10 minutes and has `epoch force-close`. The default is one day.

## The state's name

`Draining` was first planned as a fifth `EpochState`. Stored states are variant indexes that are also compared by order, and programs that read the API know four
names. A draining epoch's counts still grow, as in `grace`, so it stays in that state, with a flag.

## Metrics that a recovery loses

A batch names the relay's highest revision of the metric list, so that a lagging collector does not discard a new metric's reports. A recovery can shorten the
list, and every collector then looked as if it lagged. Letting relays lower their revision would restore the first defect. The number of recoveries is now the
revision's upper half, so it never falls, and relays need no rule for the case.

The former number of metrics is committed, because its only evidence is the relays' first report after the recovery, which a node forgets when it restarts.

An epoch that had passed its close without any survivor's knowledge had neither results nor a mark. A recovery now creates up to 8 of those, empty and incomplete.

A recovery can also lose the next epoch's reserved key (relay seed 50919 at 96a8c22). A paused relay later served that key, and a relay with the new key confirmed the
upload, which names no key. A loss report from the first relay would not suffice, because an epoch closes without one relay. So a recovery creates and marks the next
epoch if the survivor lacks its key. That mark is needless if the cluster has been down since before the current epoch, which no survivor can prove.
