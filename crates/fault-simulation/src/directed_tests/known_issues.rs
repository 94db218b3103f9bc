//! Open bugs of the nodes. Each test asserts the right result, and `docs/known-issues.md` lists it.

use asterism_cluster_api::{EpochState, NodeId};
use asterism_protocol::Epoch;

use super::forks::start_fork;
use super::rollbacks::{create_outage_scenario, start_without_log, start_without_readers};
use crate::faults::RestoreMethod::FileCopy;

const WITNESS: NodeId = NodeId(1);
const RESTORED_NODE: NodeId = NodeId(2);
const LAGGING_NODE: NodeId = NodeId(3);
const COLLECTOR: NodeId = NodeId(4);
const NODES: [NodeId; 4] = [WITNESS, RESTORED_NODE, LAGGING_NODE, COLLECTOR];
const EPOCH: Epoch = Epoch::new(0);
const MINUTE_MS: u64 = 60_000;

/// The disks equal old copies of all nodes.
#[test]
#[should_panic(expected = "a complete epoch is marked")]
fn known_issue_power_loss_of_all_nodes_marks_an_epoch_without_a_log() {
    let mut simulation = start_without_log(create_outage_scenario(60));
    simulation.run_for(5000);
    for id in NODES {
        simulation.inject_power_loss(id, 1000);
    }
    simulation.wait_for_status("epoch 0 is closed", 2 * MINUTE_MS, |status| {
        status.epochs[0].state == EpochState::Closed
    });
    assert!(
        !simulation.is_incomplete(EPOCH),
        "a complete epoch is marked"
    );
}

/// The latest clock selects the epochs that an old copy may lack.
#[test]
#[should_panic(expected = "an epoch that starts after the restart is marked")]
fn known_issue_clock_ahead_in_a_joint_restart_marks_later_epochs_without_a_log() {
    let mut simulation = start_without_log(create_outage_scenario(30));
    simulation.run_for(5000);
    simulation.get_host_mut(RESTORED_NODE).clock_offset_ms = 10 * MINUTE_MS as i64;
    simulation.restart_nodes();
    simulation.set_clock_offsets(0);
    simulation.run_for(MINUTE_MS);
    assert!(
        !simulation.is_incomplete(Epoch::new(2)),
        "an epoch that starts after the restart is marked"
    );
}

/// The log equals that of a crash before the commit of its last object.
#[test]
#[should_panic(expected = "node 1 discarded intact data")]
fn known_issue_disk_that_lacks_only_the_last_objects_votes() {
    let mut simulation = start_fork(3, 20_000, 2000);
    simulation.faults.damaged_nodes.retain(|&id| id != WITNESS);
    simulation.run_for(30_000);
    simulation.check_repair_count(WITNESS);
}

/// The copies lack the key of epoch 2, which only `recovery-key.json` opens.
#[test]
#[should_panic(expected = "expected that every node is ready")]
fn known_issue_copies_from_an_earlier_epoch_serve_nothing_until_a_recovery() {
    let mut simulation = start_without_readers(create_outage_scenario(20));
    simulation.run_for(5000);
    let old_disks = NODES.map(|id| (id, simulation.copy_disk(id, FileCopy)));
    simulation.run_for(40_000);
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 100);
    }
    simulation.run_for(10_000);
    simulation.run_until("every node is ready", 10 * MINUTE_MS, |simulation| {
        simulation.are_all_ready()
    });
}
