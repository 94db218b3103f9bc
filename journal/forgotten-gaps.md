# Gaps that old copies forget

This design is replaced: [a collector now acknowledges only what the log has](acknowledge-only-what-is-logged.md).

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

### Intersecting quorums

At first no acknowledgement waited for the replicas, and a start took any answer, or none after 5 s. Two seeds with outages then lost reports without a mark: in one, both replicas were down when an old disk voted,
and in the other, the replica that answered lacked a gap which the other had. Now a gap is fsynced at half of the replicas before its first acknowledgement, and a start needs the answers of more than half.

| Option | Assessment |
|---|---|
| The replicas copy gaps from each other | It only narrows the case: the one that has the gap can stop before the other returns. The collectors repeat open gaps every 2 s, which has the same effect. |
| Store at all replicas, read any | One replica and the store would stop the cluster. |
| A replica answers alone if it was never out of contact | A restart of all nodes is such a break, so it never could. |
| Mark at once without a read quorum | Reads go on, but a reboot beside a slow replica raises a false alert. |
| **Wait 8 minutes, then mark until the quorum answers** | Chosen. It is the rule for a missing store, and P3 holds. |

The check is a state of the metadata, and only an exchange that began after its request ends it. A flag in each process would have let a lagging node's earlier answer pass.
It also covers the epochs that are created while it is due, because old copies create the epoch of the outage again.

The first acknowledgement of an outage now waits for one more round trip and fsync. The exchange used to wait for every replica before its next request, so one that hung would have delayed that by 1.5 s. Requests now overlap.

### A backlog without a disk

A failed write of the backlog made the gap permanent, so one error of a disk during an outage marked every later rebuild or restart of that epoch. But no rule depends on that file: only the process that has opened a gap closes it.
Such objects now wait in memory, up to 1/32 of the budget.

The replicas have no credential of the aggregator. The random ID of the log serves as one: a stranger cannot add a gap, but could use up the 64 slots of a replica before the cluster's first request.
Once acknowledgements waited for the replicas, a review stopped them that way. Further slots now need a token that derives from the replicas' secret. Requiring it for all would have added a step to every upgrade.
A lying replica can mark an epoch, which is less than its power to refuse every client. It learns when the store has failed.

## What followed

- The loss of all disks during an outage was marked only with relays. The replicas now show it to `recover` too.
- `recover` marked every epoch whose key the log lacked, because the lost nodes might have served it during an outage. That would have left a gap at the replicas, and a client cannot report in an epoch whose randomness key no collector has fetched from them. So those epochs are no longer marked.
  An outage that lasts until an epoch's creation gives its key to the relays without any gap, so `recover` first kept that mark with relays. But each relay reports a replaced key that it has served, which is a proof.
- The mark of a restarted majority counted every open gap, so a replica that was slow to start marked its epoch for an outage that began after the restart. Only a gap in the first metadata that the process has read counts now, and only beside a peer that has not yet applied this rule itself.
- An unverified vote during an outage marked each epoch that the copy lacked. With a log, the store has that epoch's key or the replicas have its gap, so nothing is inferred from clocks.
- The mark of an unverified vote named every restarted voter in `old_disk_voted`, and that of a skipped epoch named the node that had found it. Without evidence against a disk, the incident now names none.
- A node on another cluster's log wrote its objects there, and the own log then lacked them without a gap. Only the leader had checked the owner. Now each process reads the last snapshot before any other request, and refuses reports beside a foreign log.
  Treating it as an outage was tried first: the gap then met rule 1, because the nodes stay in their quarantine while the cluster is suspended.

## What stays

- **The replicas that have the gap lose it.** They lose their disks before a collector has repeated the gap to another one, and all nodes return from old copies. Every record of the outage is then destroyed.
  The same holds if over 256 other gaps displace it within 2 s of the nodes' end, and for copies from before the cluster had the ID of its log.
- **A wait and a mark for a missing replica.** With two replicas, a restart of a majority needs both. No rule can avoid that while one alone may store a gap.
- **A false mark.** A majority that restarts together while `status` lists `report_log_gap` is marked although its disks are current, since the copies of that instant have the same bytes. A gap whose writer has ended lasts until the close, so this holds for the rest of the epoch.
  Recording that the writer has ended would shorten that. It needs the writer's identity in each record, and an order between that change and rule 1.

## Random runs

Of 1,620 new seeds at three commits, 780 of them with relays, 10 failed. Five were the false marks above and a [relay's journal](../crates/spool/src/data/directory.rs) that a failed fsync had left in the cache. The others:

| Seeds | Finding |
|---|---|
| `--relays --store-outages` 20000447 at `2ffffaab`, 21000127 at `15726c3b` | Three relays return together from snapshots of at most 1 s. [No fix exists](relay-limits.md#three-relays-return-from-snapshots-at-once). |
| `--store-outages` 22000279 at `7928018d` | A gap opens while a majority is down. Their disks could be copies of a later time, so the mark is right. The check had expected it only for a gap from before their end. |
| `--store-outages` 22000250 at `7928018d` | A false mark. A full disk kept a restarted node in its quarantine until the next epoch had a gap, and an epoch that its first metadata lacked counted as one with an old gap. Rule 2 already covers an epoch that the metadata has forgotten. Test: `gap_of_an_epoch_that_is_created_after_a_restart_marks_nothing`. |
| `--relays --store-outages` 22000196 at `7928018d` | [A restart without a witness](relay-rollback-without-a-boot.md): one neighbor was down, the other lost its disk, and every collector restarted. The check now recognizes that. |
| `--store-outages` 40003995, after `50ba122d` | A false mark. Two of five nodes restarted, and a new node became a voter before they had read the metadata. It had no replica at its first answer, and so counted as a third disk that may have forgotten entries. Test: `node_that_joins_during_the_restart_of_a_minority_marks_nothing`. |
| `--store-outages` 40005148, the same build | A false mark of an epoch that was created after all nodes had restarted, so that no peer had its replica at the first answer. A first fix of the row above, by the members that the disk knew, missed this. One rule covers both: a peer that is a voter with entries and outside its quarantine has forgotten nothing. Test: `peers_that_have_created_an_epoch_since_their_restart_mark_nothing`. |
| `--relays --store-outages` 40004659, the same build | An epoch closed while a relay's last verdict was provisional. It waited for a final one until its next start, reported `relay_backlog`, and left all files to its peers. Test: `close_after_provisional_verdicts_leaves_no_relay_lagging`. |
| `--store-outages` 40006350, the same build | An avoidable loss, which the open gap should have marked; the run ended before the check read that. An epoch was rebuilt during an outage, and closed as soon as the store returned, while its collectors still uploaded their backlogs. The last replay now waits for every such node that is up: `close_of_a_rebuilt_epoch_waits_for_the_reports_of_its_gap`. The run also removed a node in the 3 s before it would have closed its gap, which then lasted until the close: `removed_node_closes_its_gap_first`. |
| `--store-outages` 40009525 and 40009942, with that wait | The close waited for good. A last object that had found the close marker was never released, and yet kept its stream's gap open. It no longer does, and the close waits only for a backlog or for a gap that is about to close: `object_that_finds_the_close_marker_keeps_no_gap_open`. |
| 40012322 at `4f744453` | A `recover` more than 8 epochs after the loss marks the epochs that are too old to get shards, although the log is complete. Skipping them was tried, and left a real loss under a replaced key unmarked in `uploads_under_a_key_that_only_the_lost_nodes_had_are_marked`. The mark stays: no node ran in those epochs. |

The check used to excuse a mark beside a gap once any node had lost data, which could hide such marks. It now needs a majority of nodes that are starting or have lost data.

Two finds of reviews:

- After a loss of all nodes during an outage, the epoch after `recover` was marked too, because the lost nodes might have given its key to the relays. A relay that serves a replaced key reports that, with or without an outage, so the guess is gone.
  Tests: `loss_of_all_nodes_during_an_outage_marks_no_future_epoch` and `uploads_under_a_lost_key_are_marked_if_their_epoch_starts_after_the_recovery`.
- The record of an epoch that old copies had skipped was closed at once, and no relay was expected to have files of it. Its deletion now waits for every relay. Test: `deletion_of_a_skipped_epoch_waits_for_every_relay`.
