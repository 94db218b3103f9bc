# A further start, or a relay that was down since the snapshot, counted as a witness

**Found by** an independent, model-run test of the relays.

**Symptom.** As for [a snapshot beside an empty disk](unwitnessed-relay-disk.md): 50 of 110 confirmed reports, without a mark.
Either the restored relay started again before its neighbor returned, or the snapshot was taken while all three relays were stopped, and only two ran afterwards.

**Cause.** The version that needed a witness was only in memory, so the next start took a later one, which it had itself told the collectors. And only the snapshot said which neighbors were down.

**Fix.** One rule in `crates/spool/src/state/witnesses.rs` replaces the separate ones for a boot and a restart. If only one neighbor was running before a start, by the disk's outage IDs or by the cluster's,
the state file stores its name with the version of that start. The entry stays until that neighbor answers with the same disk or is removed, or until it or a collector knows the version.
If it returns with another disk first, this disk counts as old.
An intact neighbor that boots later is now a witness too. Before, it could learn a newer version first, and the relay replaced the ID of an intact disk.

**Tests.** In `crates/fault-simulation/src/directed_tests/receipts.rs`: `further_start_is_no_witness_of_a_snapshot`, `relay_that_was_down_since_a_snapshot_is_no_witness`
and `only_neighbor_that_boots_later_with_its_disk_is_a_witness`.

**Cost.** A few bytes at the end of the state file, which release 0.3.0 ignores. [The needless mark](relay-rollback-without-a-boot.md) also occurs if a third relay has returned, but the cluster has not committed that.

**What remains.** The cluster drops an outage ID that the restored relay does not report. If the relay receives no directive until then, it counts the third relay as a witness:
`known_issue_snapshot_of_a_stopped_fleet_is_not_marked_if_the_first_directive_is_lost`. A fix needs a further field in the replicated metadata, and has not been tried.

**A regression.** An independent, model-run test found that the first directive can have an outage ID that the relay created after its start. So a restart of all servers, with one empty disk and a late third relay,
marks a complete epoch: `known_issue_late_third_relay_beside_an_empty_disk_marks_the_epoch`. So does stopping that relay first. The rule stays, because the loss without a mark was worse.
Ignoring the process's own IDs was not tried: after a rollback without a boot, such an ID replaces the cluster's only evidence.
