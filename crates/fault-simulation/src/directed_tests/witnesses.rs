//! Intact disks whose witnesses have an outdated view, which must not be taken for a loss.

use asterism_cluster_api::{AdminCommand, CauseCode, NodeId};
use rayon::prelude::*;

use super::create_scenario;
use crate::simulation::Simulation;
use crate::{Profile, Scenario, start_simulation};

fn assert_no_loss_is_reported(simulation: &mut Simulation) {
    simulation.run_for(10_000);
    let status = simulation.fetch_status().unwrap();
    let cause = status.health.find_cause(CauseCode::OldDiskVoted);
    assert!(cause.is_none(), "an intact disk is reported: {cause:?}");
    assert!(status.epochs.iter().all(|entry| !entry.is_incomplete));
}

/// Node 2 starts without node 3, starts again, and stops. Node 1 then reads the pings of both starts
/// and the ends of their connections in random order.
fn reorder_pings_of_two_starts(has_seen_first_start: bool) {
    let (witness, restarted_node, absent_node) = (NodeId(1), NodeId(2), NodeId(3));
    (0..6).into_par_iter().for_each(|seed| {
        let mut simulation = start_simulation(Scenario {
            seed,
            profile: Profile::Overlapping,
            ..create_scenario(120, 2)
        });
        simulation.run_for(2000);
        match has_seen_first_start {
            true => simulation.inject_crash(absent_node, 8000),
            false => simulation.inject_pause(witness, 6000),
        }
        simulation.inject_crash(restarted_node, 100);
        simulation.run_for(5000);
        simulation.inject_pause(witness, 10_000);
        simulation.run_for(6000);
        simulation.inject_crash(restarted_node, 100);
        simulation.run_for(3000);
        simulation.inject_crash(restarted_node, 3000);
        assert_no_loss_is_reported(&mut simulation);
        for id in [witness, restarted_node] {
            simulation.check_repair_count(id);
        }
    });
}

#[test]
fn delayed_ping_of_an_admitted_start_is_no_fork() {
    reorder_pings_of_two_starts(true);
}

#[test]
fn delayed_ping_of_a_start_that_the_witness_missed_is_no_fork() {
    reorder_pings_of_two_starts(false);
}

/// Node 2 still counts node 1 as a voter, and starts while no group has a leader.
#[test]
fn witness_that_is_no_longer_a_voter_has_not_lost_its_replica() {
    let mut simulation = start_simulation(Scenario {
        profile: Profile::Overlapping,
        storage_node_count: 4,
        replication_factor: Some(3),
        ..create_scenario(120, 2)
    });
    simulation.run_for(2000);
    simulation.inject_moved_directory(NodeId(2), 5100);
    simulation.run_for(3000);
    simulation.execute_command(AdminCommand::RemoveNode(NodeId(1)), |_| {});
    simulation.run_for(2000);
    for id in [1, 3, 4].map(NodeId) {
        simulation.inject_power_loss(id, 100);
    }
    assert_no_loss_is_reported(&mut simulation);
}

/// Node 3 is partitioned between the first answers of its witnesses and its catch-up. Node 2 is then
/// replaced, so its last log is longer than any in those answers.
#[test]
fn voter_that_is_replaced_after_its_answer_is_no_lost_witness() {
    (1..=8).into_par_iter().for_each(|step| {
        let mut simulation = start_simulation(Scenario {
            profile: Profile::Overlapping,
            storage_node_count: 4,
            replication_factor: Some(3),
            shard_count: 1,
            ..create_scenario(600, 2)
        });
        simulation.run_for(2000);
        simulation.inject_moved_directory(NodeId(3), 8000);
        for id in [1, 2, 4].map(NodeId) {
            simulation.inject_crash(id, 100);
        }
        simulation.run_for(8000 + 20 * step);
        simulation.block_links(NodeId(3), 12_000, [1.0, 1.0]);
        simulation.execute_command(AdminCommand::RemoveNode(NodeId(2)), |_| {});
        simulation.run_for(8000);
        // Without the new voter, the groups have no leader when the partition ends.
        simulation.inject_crash(NodeId(4), 10_000);
        simulation.run_for(10_000);
        assert_no_loss_is_reported(&mut simulation);
    });
}
