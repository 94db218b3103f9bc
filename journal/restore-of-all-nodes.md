# A restore of all nodes loses reports without a mark

**Found by** an independent, model-run test of restored disks. It is open.

**Symptom.** All nodes were copied at 60 clients, acknowledged 40 more, and started on the copies. The count fell to 60, and the epoch closed as complete.
The same happened with a node that had been down since the copies in place of one of them.

**Cause.** A copy is verified once its peers have checked it. Here no peer has seen a later state.

**Attempt.** A copy marked its epochs if the peers that vouched for it were quarantined too. That marked the restore, but also a move of all directories,
so `cluster_whose_directories_all_moved_serves_at_once_and_rebuilds_nothing` failed. It was reverted.

**The nodes cannot tell the two apart.** A copy of a running node has the same bytes and file attributes as a copy after a crash at that moment. So the restore equals a crash of all nodes,
an outage and a move, which loses nothing and must open whole. A record of a clean stop does not help: a move after a crash lacks it too, and a backup of stopped nodes has it.
Block snapshots of all nodes equal a power loss in the same way.

**Evidence outside the restored nodes.**

| Source | Effect |
|---|---|
| A node that kept its disk and ran after the copies, also one without storage | It is a witness. |
| A mixing relay's metadata version | The epochs [are marked](relays-after-a-rollback.md) if that version is above the restored cluster's, as in a test with a rollover between the copy and the restore. Reports alone do not raise it. |
| The version of a relay's disk | It also grows during an outage, so it shows nothing. |

**Not tried.** Relays could return the collectors' log positions, but those would tell a relay whether its envelopes were valid. A periodic commit would raise the metadata version with the age of the copies.
It would rewrite the metadata on every node each time, also on full disks, and miss recent copies and clusters without relays.

**Test.** `known_issue_restore_of_all_nodes_is_not_marked`.
