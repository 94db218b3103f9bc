//! The rules by which a restarted node votes. Readers run throughout, so no count may fall.

use asterism_cluster_api::{EpochState, NodeId};
use asterism_protocol::Epoch;
use rayon::prelude::*;

use super::rollbacks::{
    RESTART_TIMEOUT_MS, create_outage_scenario, finish_without_loss, restore_old_copy,
    wait_for_acknowledgement,
};
use crate::faults::RestoreMethod::{BlockSnapshot, FileCopy, MountedSnapshot};
use crate::simulation::{Simulation, StoreOutage};
use crate::{Scenario, start_simulation};

const WITNESS: NodeId = NodeId(1);
const RESTARTED_NODE: NodeId = NodeId(2);
const OTHER_NODES: [NodeId; 2] = [NodeId(3), NodeId(4)];
const MINUTE_MS: u64 = 60_000;

fn assert_no_acknowledgement(simulation: &mut Simulation, duration_ms: u64) {
    let start_ms = simulation.now_ms + 200;
    simulation.run_for(duration_ms);
    let mut reports = simulation.model.reports.iter();
    assert!(reports.all(|tracked| tracked.acknowledged_ms < Some(start_ms)));
}

fn get_generation(simulation: &mut Simulation) -> u32 {
    let process = simulation.hosts[&RESTARTED_NODE].process.as_ref().unwrap();
    process.view.epochs[&Epoch::new(0)].generation
}

#[test]
fn old_disk_waits_for_its_witness_and_causes_no_rebuild() {
    [FileCopy, BlockSnapshot, MountedSnapshot]
        .into_par_iter()
        .for_each(|method| {
            let mut simulation = start_simulation(create_outage_scenario(60));
            restore_old_copy(&mut simulation, (method, 3000, 20_000));
            assert_no_acknowledgement(&mut simulation, 20_000);
            wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
            simulation.run_for(5000);
            assert_eq!(get_generation(&mut simulation), 0, "{method:?}");
            finish_without_loss(simulation);
        });
}

#[test]
fn epoch_of_an_old_disk_is_rebuilt_if_the_witness_has_lost_its_own() {
    [FileCopy, BlockSnapshot, MountedSnapshot]
        .into_par_iter()
        .for_each(|method| {
            let mut simulation = start_simulation(create_outage_scenario(60));
            restore_old_copy(&mut simulation, (method, 3000, 5000));
            simulation.inject_empty_disk(WITNESS, 5000);
            // The collector would remember the later state.
            simulation.inject_empty_disk(OTHER_NODES[1], 5000);
            simulation.run_for(25_000);
            assert_eq!(get_generation(&mut simulation), 1, "{method:?}");
            finish_without_loss(simulation);
        });
}

#[test]
fn epoch_is_rebuilt_if_every_node_returns_from_an_old_copy() {
    [FileCopy, MountedSnapshot]
        .into_par_iter()
        .for_each(|method| {
            let mut simulation = start_simulation(create_outage_scenario(60));
            simulation.run_for(5000);
            let nodes = Vec::from_iter(simulation.hosts.keys().copied());
            let old_disks = Vec::from_iter(
                nodes
                    .iter()
                    .map(|&id| (id, simulation.copy_disk(id, method))),
            );
            simulation.run_for(5000);
            for (id, disk) in old_disks {
                simulation.replace_disk(id, disk, 100);
            }
            simulation.run_for(20_000);
            assert_eq!(get_generation(&mut simulation), 1, "{method:?}");
            finish_without_loss(simulation);
        });
}

/// Stops the witness for `downtime_ms`, and restarts all other nodes, so that none has seen how the
/// last run of another ended.
fn restart_beside_missing_witness(
    simulation: &mut Simulation,
    restart_node: fn(&mut Simulation, NodeId, u64),
    downtime_ms: u64,
) {
    simulation.run_for(5000);
    simulation.inject_crash(WITNESS, downtime_ms);
    restart_node(simulation, RESTARTED_NODE, 100);
    for id in OTHER_NODES {
        simulation.inject_crash(id, 100);
    }
}

/// A `chown` of the directory looks like a move.
#[test]
fn current_disk_votes_without_its_witness_however_it_has_restarted() {
    let faults = [
        Simulation::inject_crash,
        Simulation::inject_power_loss,
        Simulation::inject_moved_directory,
    ];
    faults.into_par_iter().for_each(|restart_node| {
        let mut simulation = start_simulation(create_outage_scenario(30));
        restart_beside_missing_witness(&mut simulation, restart_node, MINUTE_MS);
        wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
        simulation.wait_for_status("epoch 0 is closed", 40_000, |status| {
            status.epochs[0].state == EpochState::Closed
        });
        finish_without_loss(simulation);
    });
}

#[test]
fn restart_without_the_store_and_the_witness_waits_until_the_store_returns() {
    let mut simulation = start_simulation(create_outage_scenario(90));
    restart_beside_missing_witness(&mut simulation, Simulation::inject_crash, MINUTE_MS);
    simulation.store.outage = Some(StoreOutage::Refused);
    assert_no_acknowledgement(&mut simulation, 20_000);
    simulation.store.outage = None;
    wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
    finish_without_loss(simulation);
}

#[test]
fn emptied_store_does_not_take_the_place_of_a_witness() {
    let mut simulation = start_simulation(create_outage_scenario(90));
    simulation.run_for(20_000);
    restore_old_copy(&mut simulation, (MountedSnapshot, 3000, MINUTE_MS));
    (simulation.store.memory.objects).retain(|key, _| !key.contains("/log/"));
    assert_no_acknowledgement(&mut simulation, 20_000);
}

/// The store has the positions of the reports between the copy and the outage.
#[test]
fn disk_from_before_an_outage_of_the_store_waits_for_its_witness() {
    let mut simulation = start_simulation(create_outage_scenario(90));
    simulation.schedule_event(8000, |own| own.store.outage = Some(StoreOutage::Refused));
    restore_old_copy(&mut simulation, (MountedSnapshot, 6000, 20_000));
    simulation.store.outage = None;
    assert_no_acknowledgement(&mut simulation, 20_000);
    wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
    finish_without_loss(simulation);
}

/// The shards are complete, so a rebuild from the log would lower the counts.
#[test]
fn unverified_move_beside_a_gap_marks_the_epoch_without_a_rebuild() {
    let mut simulation = start_simulation(create_outage_scenario(60));
    simulation.run_for(5000);
    simulation.roll_back_store();
    simulation.run_for(10_000);
    simulation.inject_moved_directory(RESTARTED_NODE, 5000);
    simulation.run_for(2000);
    simulation.inject_empty_disk(WITNESS, 100);
    simulation.run_for(20_000);
    assert!(simulation.is_incomplete(Epoch::new(0)));
    simulation.wait_for_status("epoch 0 is closed", 40_000, |status| {
        status.epochs[0].state == EpochState::Closed && status.epochs[0].is_incomplete
    });
    assert_eq!(get_generation(&mut simulation), 0);
    simulation.finish_run();
}

/// The metadata group has five voters, and keeps its majority.
#[test]
fn epoch_is_rebuilt_without_a_command_if_a_shard_has_lost_most_replicas() {
    let mut simulation = start_simulation(Scenario {
        storage_node_count: 5,
        replication_factor: Some(3),
        shard_count: 1,
        ..create_outage_scenario(90)
    });
    simulation.run_for(5000);
    let status = simulation.fetch_status().unwrap();
    let holders = &status.epochs[0].shards[0].replicas;
    for &id in &holders[1..] {
        simulation.inject_empty_disk(id, 100);
    }
    assert_no_acknowledgement(&mut simulation, 15_000);
    wait_for_acknowledgement(&mut simulation, RESTART_TIMEOUT_MS);
    assert_eq!(get_generation(&mut simulation), 1);
    finish_without_loss(simulation);
}
