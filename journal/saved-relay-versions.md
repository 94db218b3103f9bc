# A restart of all collectors hid a relay's rollback

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

**Found by** independent, model-run tests of the relays, and a review of the fixes for them.

**Symptom.** After a restart of all collectors, a relay's snapshot lost confirmed reports without a mark if [its only neighbor stayed down](relay-rollback-without-a-boot.md),
or if the neighbor lost its disk and the first directives were lost. And a restart of all servers with one empty disk and a late third relay marked a complete epoch.

**Cause.** The collectors kept the versions of the relays' disks only in memory. The [substitute](relay-witness-across-starts.md), the cluster's outage IDs, can be dropped before the relay reads them,
and does not show whether it is older or newer than the disk.

**Fix.** Each collector saves the versions in `relay-versions`, and a relay whose disk is behind counts it as old. The saved version grows only after a process's first directive,
so a restored disk cannot overtake it while no collector answers. Until that directive, the relay also does not confirm that it has restored a neighbor's new disk:
otherwise the cluster would see two separate losses. The cluster's outage IDs count only if the first collector has no version, as one of release 0.3.0, or if [the disk does not know one](outdated-relay-versions.md).

**Rejected.** A saved version proves that a disk is old, but not that it is current. As a witness it would end `known_issue_restart_without_a_witness_beside_an_empty_disk_marks_the_epoch`,
but a snapshot from the start of a cluster's outage leaves the same versions, and its loss would go unmarked. `version_from_before_an_outage_of_the_cluster_is_no_witness` failed with that attempt.

**Tests.** In `crates/fault-simulation/src/directed_tests/receipts.rs`: `rollback_without_a_boot_is_marked_while_the_only_neighbor_is_down`, `snapshot_of_a_stopped_fleet_is_marked_if_the_first_directive_is_lost`,
`snapshot_is_marked_although_the_relay_runs_past_its_lost_versions_without_a_collector`, `late_third_relay_beside_an_empty_disk_marks_nothing` and `outdated_outage_in_the_metadata_marks_nothing_beside_an_empty_disk`.

**Cost.** A collector with relays replaces one small file per second. The report, the directive and the relay's state file each have a further field. Release 0.3.0 ignores all four.
A relay that restarts and reaches no collector delays the restoration of a neighbor's lost disk.

**Limit.** The file lags by up to 2 s, and has nothing from a time in which the relay reached no collector. Those are [writes that nobody else has seen](unwitnessed-relay-disk.md).
