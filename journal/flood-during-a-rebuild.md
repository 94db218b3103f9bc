# A flood during a rebuild stopped the cluster

**Found by** an independent, model-run test.

**Symptom.** One metric flooded volumes of 128 MiB until it was refused. A rebuild emptied them, so the flood was admitted again while the replay read a slow store. The replay stopped at 52 to 68%.
The epoch stayed unreadable, never closed, and the next epoch's reports got 503.

**Cause.** Nothing claimed the space of the objects that were not replayed yet. The replay also had to leave the whole reserve, like a new report.

**Fix.** New reports must leave twice the size of the remaining intakes, and the replay may use the reserve as a drain does. These sources of that size were considered:

| Option | Assessment |
|---|---|
| The sizes in a listing of the log | A `girasol` report has 315 B there, and about 19 B on a node. A rebuild at full size would refuse all reports for most of its hours. |
| Extrapolate from the part that is replayed | A flood is at the end of the streams, so the estimate is low exactly when it matters |
| The former size of the shards, in the metadata | It changes the metadata all week, and is stale after the loss of all disks |
| Refuse every report during a rebuild | Safe, but it stops all epochs for hours on disks that have plenty of space |
| **Each object's header has the total size of its stream's intakes** | Chosen. The scan reads the last header anyway. It is the size after the collector has opened the revealed layers. |

That size shows how many layers were revealed, which the store must not learn, so it is masked with a pad from the epoch's key. It follows the header's other fields, where release 0.4.0-dev ignores it.

The size is unknown until the scan has ended. Refusing everything until then would add an outage to each rebuild, so new reports may take an eighth of the reserve.

The first version left the checkpoints' floor where it was. A replay into the reserve then stopped at 87% with 5 MB of log that no checkpoint could free, so a rebuild lowers that floor too.

**Tests.** `directed_tests/rebuild_space.rs`, and `test_epoch_closes_despite_a_flood_during_its_rebuild` on real processes.

**Cost.** 8 bytes and one key derivation per object. The factor of 2 fits small disks, where the Raft logs count. On large ones that were over half full, new reports are refused during the first part of a rebuild.
So they are if most clients have no sender token, because the collector then opens nothing. Streams that release 0.4.0-dev wrote have no claim.
