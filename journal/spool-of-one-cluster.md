# A spool belongs to one cluster

Found by an independent, model-run test.

`relay update` with a staging cluster's `gateways.json` made the relays delete their spools. That cluster had higher epoch numbers, so it answered "closed" for the relays' epoch.
With the right file again, they reported the epoch as drained, and it closed as complete with 0 of 200 confirmed reports. With equal epoch numbers, both clusters marked their open epoch instead.

**Cause.** Neither a directive nor a verdict said which cluster had sent it, and a collector believed the version in any relay's report.

## What identifies a cluster

| Option | Result |
|---|---|
| An ID in `gateways.json` and the nodes' configuration | An existing deployment has none until its operator exchanges files, and a wrong file brings its own ID |
| The report log's ID | A cluster without a log has none |
| The verification key | It rotates, and a relay that was down for a whole rotation could not follow |
| A shared epoch key alone | It needs no new state, but a relay that was down for two epochs shares none, nor does a cluster that has lost its keys |
| An ID in the metadata alone | A spool from before the upgrade has none. A restore of the nodes from before the upgrade would draw another, and the relays, whose reports show that loss, would be ignored. |
| **The ID, a shared key, or a known disk ID** | Chosen. Each is random, so each proves that both sides have met. |

The ID is the start of the first envelope key after the upgrade, so it needs no change of its own. The collector decides, and records nothing of a foreign relay.
A collector of an earlier release cannot decide, so a spool with an ID follows it only if they share a key.

The first version sent only the present disk ID. An independent, model-run test restored a spool from before the upgrade, two epochs old. As a copy it drew a new disk ID, so the cluster refused it for good.
The same test restored the nodes from before the upgrade, after each relay had been moved, and all were refused.
A report now also has the last 16 former disk IDs and the neighbors': `old_copy_from_before_the_upgrade_is_recognized_by_a_former_disk_id`.

Naming the neighbors caused a loss, which another independent, model-run test found. While all relays pointed at another cluster, one started on an empty disk and joined it. Its peers then named its disk, were accepted too, and deleted 200 of 200 confirmed reports.
So only a spool without a cluster ID names its neighbors: `relay_names_the_disk_id_of_each_move_and_without_a_cluster_id_those_of_its_neighbors`. A spool that has not met an upgraded cluster yet is still open to that sequence.

## The same mistake elsewhere

- The verdict `closed` on a batch also deleted files, and a batch can reach the new URL before any directive does. Now only a directive closes an epoch, about a second later.
- A relay with an empty disk joins whichever cluster it reaches. It would have delivered its peers' copies there, and then released them. Polls now carry the ID, and a peer with another one counts as down.
- `relay update` refuses a file that shares no collector, CA or token with the present one.
- `Files::discard_file` is the only function that schedules an erasure. It now takes the reason, and asserts it.
- A wrong `relays.json` or `forwarding.json` deletes nothing. By the code, a client refuses another cluster's signature and another service's evaluation.

**Tests.** `clusters.rs` in the spool's tests, `spool_is_foreign_unless_it_is_new_or_shares_the_id_a_key_or_its_disk`, `report_of_a_relay_of_another_cluster_changes_nothing` and `gateways_of_another_cluster_need_force`.

**Cost.** Each report has one key per open epoch more. A cluster that was created anew needs `relay update --force`.

**What remains.** Nodes without a report log that return from before the upgrade refuse their relays if all of those have started on empty disks since. Deleting the spools is then the only way on.
A cluster that was restored from another's backup has its ID. While a relay's own cluster is not upgraded, the spool has no ID, and cannot recognize a foreign collector that is not upgraded either.
