# A relay that was down counted as the witness of a snapshot

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

**Found by** a review of the argument in [the journal](unwitnessed-relay-disk.md), and shown with real processes.

**Symptom.** One of three relays was down. The second lost its disk, the third returned from a block-level snapshot, and the nodes had restarted. The epoch closed as complete with 50 of 110 confirmed reports.

**Cause.** A boot needed a witness only with one neighbor. With more, an intact one was assumed to know the disk's latest version, although one that was down knows only a version that precedes the snapshot.

**Fix.** A neighbor for which the disk has an outage ID is no witness. If one other neighbor remains, and it has changed its disk, the rule for two relays applies: without a collector as witness, the disk counts as old.
Without the condition of the changed disk, intact disks lost their IDs in 2 of about 400 simulated seeds.

**Test.** `relay_that_was_down_is_no_witness_for_a_boot_beside_an_empty_disk` in `crates/fault-simulation/src/directed_tests/receipts.rs`.

**Cost.** While only two relays run, a power loss of the whole site that destroys one of their disks marks the open epochs.
