//! Old disks that vote, because the report log has no position that they lack.

use asterism_cluster::JobQueue;
use asterism_cluster_api::{AdminCommand, IntakeOutcome, NodeId};
use rayon::prelude::*;

use super::rollbacks::{
    RESTART_TIMEOUT_MS, acknowledge_fork, create_outage_scenario, finish_without_loss,
    wait_for_acknowledgement,
};
use crate::Scenario;
use crate::faults::RestoreMethod::MountedSnapshot;
use crate::simulation::Simulation;

const WITNESS: NodeId = NodeId(1);
const RESTORED_NODE: NodeId = NodeId(2);
const LAGGING_NODE: NodeId = NodeId(3);

/// Returns node 2 to a copy from before `change_state`, which only it and the witnesses have seen.
/// Those are down for `witness_delay_ms`, and the others start at once.
fn restore_before_change(
    storage_node_count: u16,
    witness_delay_ms: u64,
    change_state: impl FnOnce(&mut Simulation),
) -> Simulation {
    let mut simulation = Simulation::new(Scenario {
        storage_node_count,
        ..create_outage_scenario(90)
    });
    simulation.run_for(3000);
    simulation.start_readers();
    // The first object of a stream changes the metadata, which the log would show.
    assert_eq!(simulation.submit_report(WITNESS), IntakeOutcome::Accepted);
    simulation.run_for(1000);
    let lagging_nodes = Vec::from_iter((3..3 + storage_node_count / 2).map(NodeId));
    for id in &lagging_nodes {
        simulation.get_host_mut(*id).process = None;
    }
    simulation.run_for(5000);
    let old_disk = simulation.copy_disk(RESTORED_NODE, MountedSnapshot);
    change_state(&mut simulation);
    for id in Vec::from_iter(simulation.hosts.keys().copied()) {
        if lagging_nodes.contains(&id) {
            simulation.inject_crash(id, 100);
        } else if id != RESTORED_NODE {
            simulation.inject_crash(id, witness_delay_ms);
        }
    }
    simulation.replace_disk(RESTORED_NODE, old_disk, 100);
    simulation.start_clients();
    simulation
}

/// The copy lacks one report, and is `age_ms` older than the restore after that.
pub(super) fn start_fork(
    storage_node_count: u16,
    witness_delay_ms: u64,
    age_ms: u64,
) -> Simulation {
    let mut simulation = restore_before_change(storage_node_count, witness_delay_ms, |own| {
        assert_eq!(own.submit_report(WITNESS), IntakeOutcome::Accepted);
        own.run_for(age_ms);
    });
    (simulation.faults.damaged_nodes).extend([WITNESS, NodeId(5)]);
    simulation
}

#[test]
fn fork_is_found_although_the_restore_has_set_clocks_back() {
    // Only the running start shows its order without a correct clock.
    for (slow_nodes, has_restart) in [
        (&[RESTORED_NODE][..], true),
        (&[RESTORED_NODE, LAGGING_NODE], false),
    ] {
        let mut simulation = start_fork(3, 30_000, 2000);
        for &id in slow_nodes {
            simulation.get_host_mut(id).clock_offset_ms = -600_000;
        }
        simulation.run_for(1000);
        simulation.set_clock_offsets(0);
        simulation.run_for(20_000);
        if has_restart {
            simulation.inject_crash(RESTORED_NODE, 100);
        }
        simulation.run_for(20_000);
        acknowledge_fork(&mut simulation, slow_nodes.len() == 1);
        finish_without_loss(simulation);
    }
}

/// By then its logs are longer than the witness has seen them, and only node 3 knows of the start.
#[test]
fn fork_is_found_after_the_old_disk_has_restarted_and_is_down() {
    let mut simulation = start_fork(3, 40_000, 2000);
    simulation.run_for(20_000);
    simulation.inject_crash(RESTORED_NODE, 100);
    simulation.run_for(15_000);
    simulation.inject_crash(RESTORED_NODE, 15_000);
    simulation.run_for(10_000);
    let witness = simulation.hosts[&WITNESS].process.as_ref().unwrap();
    assert_eq!(witness.node.collect_gauges().repair_count, 1);
    simulation.run_for(15_000);
    acknowledge_fork(&mut simulation, true);
    finish_without_loss(simulation);
}

#[test]
fn fork_with_two_witnesses_of_five_is_resolved() {
    let mut simulation = start_fork(5, 20_000, 2000);
    simulation.run_for(35_000);
    acknowledge_fork(&mut simulation, true);
    finish_without_loss(simulation);
}

/// The witnesses save no later log position, so they cannot tell which of the voters is old.
#[test]
fn fork_incident_names_no_intact_node() {
    let mut simulation = restore_before_change(3, 20_000, |simulation| {
        for id in [WITNESS, NodeId(4)] {
            simulation.get_host_mut(id).get_job_delay_ms =
                |queue| 60_000 * u64::from(queue == JobQueue::State);
        }
        assert_eq!(simulation.submit_report(WITNESS), IntakeOutcome::Accepted);
        simulation.run_for(2000);
        (simulation.hosts.values_mut()).for_each(|host| host.get_job_delay_ms = |_| 0);
    });
    simulation.faults.damaged_nodes.push(WITNESS);
    simulation.run_for(30_000);
    acknowledge_fork(&mut simulation, false);
    finish_without_loss(simulation);
}

/// The witnesses leave their branch, so only the lagging nodes have a replica of the metadata.
#[test]
fn cluster_recovers_by_itself_if_the_old_disk_is_erased_before_the_witnesses_return() {
    [3, 5].into_par_iter().for_each(|storage_node_count| {
        let mut simulation = start_fork(storage_node_count, 20_000, 2000);
        wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
        simulation.inject_empty_disk(RESTORED_NODE, 100);
        simulation.workload.revealed_keys.clear();
        simulation.run_for(20_000);
        wait_for_acknowledgement(&mut simulation, 60_000);
        acknowledge_fork(&mut simulation, true);
        finish_without_loss(simulation);
    });
}

#[test]
fn disk_that_lacks_only_a_logged_command_waits_for_its_witness() {
    let mut simulation = restore_before_change(3, 20_000, |simulation| {
        let command = AdminCommand::SetDrainTimeout(7000);
        assert_eq!(simulation.send_command(WITNESS, command), Some(Ok(())));
        simulation.run_for(2000);
    });
    simulation.run_for(19_000);
    assert!(simulation.select_ready_process().is_none());
    wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
    finish_without_loss(simulation);
}
