# A further start, or a relay that was down since the snapshot, counted as a witness

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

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

**Cost.** A few bytes at the end of the state file, which release 0.3.0 ignores.

**Superseded in part.** The cluster's outage IDs missed a loss and caused needless marks, so they now count only if the collector has no [saved version](saved-relay-versions.md) of the disk, or if [the disk does not know one](outdated-relay-versions.md).
