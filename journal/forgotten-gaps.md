# Gaps that old copies forget

## Problem

During an outage of the store, the nodes acknowledge reports that only they have, and record that gap in the metadata. If all of them then returned from old copies, the counts fell and the epoch closed without a mark.
The reports cannot come back, but the loss must show.

| The copies are from | What the nodes find | The run that it equals |
|---|---|---|
| Within the gap | An open gap whose writer has ended | A power loss during the outage |
| Before the gap | A log that ends when the outage began | A crash of all nodes at that time, which loses nothing |

Release 0.3.1 lost these reports too, and marked the epoch only if a relay had seen a later version of the metadata. That rule had become weaker: each new gap raises the version by 65,536,
so restored nodes that opened one passed the relay's version before they heard it. It also never applied to direct reports.

## Options

| Option | Assessment |
|---|---|
| Mark after every restart of a majority | Every power loss would mark the week. |
| A heartbeat in the log, and a mark for a silence without a clean stop | A crash and a restore is such a silence, and must be exact and unmarked. |
| More versions for the relays | A cluster with direct reports has none, and two histories can reach one number. |
| Each unlogged commit's position at a witness, before its acknowledgement | Exact in both cases. It is a second log, with another party on the path of each request during an outage. |
| **Each gap's ID at the randomness replicas** | Chosen for the second case. Every cluster has them, they have another operator and other disks, and the collectors already reach them. |
| **A mark if a majority restarts beside an open gap** | Chosen for the first case. No witness of a gap's beginning can tell how far into it a copy reaches. |

## The rule

An epoch is *unverified* if its disks may be old and only a gap can have the missing reports. It shows as incomplete while its log has a gap, and keeps the mark if the gap lasts until the close.
Nothing is rebuilt, because the shards have more than the log. If the writers outlive the restart and close their gaps, a replay checks the shards and the mark ends.

1. A restarted replica commits that state before it votes, if it forms a majority with peers that have restarted too or have lost their replica.
2. A collector sends the open gaps to every randomness replica, at once and then every 2 s, and gets all earlier ones back. The metadata opens each again that it lacks.
   A gap is a stream and a revision, so a later record from the log's snapshot closes it again, and no count of versions can hide it.

The first version asked the replicas only after the vote. A single disk from before the outage then passed the log's check, voted beside its stopped witness, and lost reports that waiting would have saved (1 of 160 seeds with outages).
That check now fails if the replicas have a gap that the disk lacks.

A replay after a start ends only once a collector has asked the replicas, so the mark precedes the first read. A run without an outage has no gap, and so no mark from either rule.

The replicas have no credential of the aggregator. The random ID of the log serves as one: a stranger cannot add a gap, but can use up the 64 slots of a replica before the cluster's first request, which `status` reports.
A lying replica can mark an epoch, which is less than its power to refuse every client. It learns when the store has failed.

## What followed

- The loss of all disks during an outage was marked only with relays. The replicas now show it to `recover` too.
- `recover` marked every epoch whose key the log lacked, because the lost nodes might have served it during an outage. That would have left a gap at the replicas, and a client cannot report in an epoch whose randomness key no collector has fetched from them. So those epochs are no longer marked.
  With relays, the first such epoch stays marked if its key may have been reserved, because an outage that lasts until its creation gives that key to the relays without any gap.
- A node on another cluster's log wrote its objects there, and the own log then lacked them without a gap. Only the leader had checked the owner. Now each process reads the last snapshot before any other request, and refuses reports beside a foreign log.
  Treating it as an outage was tried first: the gap then met rule 1, because the nodes stay in their quarantine while the cluster is suspended.

## What stays

- **No randomness replica hears of the gap, or none that did answers before the close.** If they are all unreachable during the outage, every party outside the nodes has seen what a crash of all nodes at its start would show.
  That run must stay unmarked. Refusing reports instead would make the store's outage and the replicas' one of the cluster. A relay's version still marks most such runs.
  The simulation stops replicas at random, and its check excuses no loss, so two seeds with outages failed on this limit. In `--store-outages 101048` both replicas were down when an old disk voted, and the gap was restored 2 s later.
  In `--store-outages --schedules 132`, at commit `f17d8394`, the replica that answered lacked a gap which the other had, and a count fell by one in an epoch that closed without a mark. The replicas do not copy gaps from each other, which would narrow this case.
- **All nodes end within one request of the gap's commit.** The acknowledgement does not wait for the replicas. That is a decision: a direct report has already spent half of its time on the store.
- **A false mark.** A majority that restarts together while `status` lists `report_log_gap` is marked although its disks are current, since the copies of that instant have the same bytes. A gap whose writer has ended lasts until the close, so this holds for the rest of the epoch.
  Recording that the writer has ended would shorten that. It needs the writer's identity in each record, and an order between that change and rule 1.

At commit `0cbcde47`, 200 new seeds without outages and 150 with outages passed.
