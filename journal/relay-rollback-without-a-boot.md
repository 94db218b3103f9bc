# A rollback without a boot needed no witness

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

**Found by** a new run of the script for [a snapshot beside an empty disk](unwitnessed-relay-disk.md).

**Symptom.** The same: 50 of 110 confirmed reports, without a mark. The snapshot was restored without a new mount of the volume.

**Cause.** Only a boot needed a witness, and [a new mount namespace](restart-in-a-mount-namespace.md) no longer counts as one.

**Fix.** After any start with only one running neighbor, the disk counts as old if that neighbor returns with another disk, and neither it nor a collector knows one of the last versions.
The relay stays synchronized until then, so it still confirms uploads during an outage of the cluster.

**Test.** `restart_without_a_boot_beside_an_empty_disk_needs_a_collector_as_witness` in `crates/fault-simulation/src/directed_tests/receipts.rs`.

**Cost.** While only two relays run, a restart of one and of all collectors, together with the loss of the other's disk, marks the open epochs, even if they are complete:
`known_issue_restart_without_a_witness_beside_an_empty_disk_marks_the_epoch`. So does a relay that had reached no collector before its restart.
The simulation has reached that case in the seeds 11006, 45216 and 86096 with relays.

**Why that mark stays.** Take two histories in which the collectors last hear relay B at time `t`, and B starts at `u` with its disk of `t`, beside A's empty disk. In the first, B has stopped at `t`. In the second, the cluster was down,
A and B have confirmed an upload, and B returns from a snapshot. Every surviving byte is the same, so every rule decides both alike, and the second must be marked.
[The attempt](saved-relay-versions.md) to accept a collector's saved version as a witness lost that upload without a mark.

**What remains.** The need for a witness [outlasts further starts](relay-witness-across-starts.md), and the collectors [save the versions](saved-relay-versions.md) that show a rollback.
If none has heard the relay since the snapshot, the rollback goes unmarked if the epoch closes, or that neighbor is removed, before it returns.
Until then it looks like an ordinary restart beside a dead relay, which must neither delay the close nor mark the epoch.
