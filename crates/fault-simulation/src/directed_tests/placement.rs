//! Replicas that move between six nodes in three zones.

use std::collections::BTreeSet;

use asterism_cluster_api::{
    AdminCommand, ClusterStatus, EpochState, EpochStatus, GroupStatus, NodeId,
};

use super::{create_scenario, get_current_epoch};
use crate::simulation::Simulation;
use crate::{Profile, Scenario, start_simulation};

/// Returns a cluster with result files and an open epoch.
fn start_cluster() -> Simulation {
    let mut simulation = start_simulation(Scenario {
        profile: Profile::Minority,
        storage_node_count: 6,
        replication_factor: Some(3),
        ..create_scenario(60, 1)
    });
    simulation.run_until("an epoch is closed", 200_000, |simulation| {
        !simulation.model.closed_epochs.is_empty()
    });
    simulation
}

fn are_all_replicated(status: &ClusterStatus, condition: impl Fn(&GroupStatus) -> bool) -> bool {
    let mut shards = status.epochs.iter().flat_map(|entry| &entry.shards);
    shards.all(|group| {
        condition(group)
            && BTreeSet::from_iter(&group.replicas) == BTreeSet::from_iter(&group.healthy_replicas)
    })
}

#[test]
fn replicas_of_a_failing_disk_count_as_failed_and_are_rebuilt_elsewhere() {
    let mut simulation = start_cluster();
    simulation.inject_failed_fsync(NodeId(2), 40_000);
    simulation.wait_for_status("the replicas count as failed", 6000, |status| {
        status.nodes[1].is_disk_failing && get_current_epoch(status).tolerated_failure_count == 0
    });
    simulation.wait_for_status("the replicas have moved", 20_000, |status| {
        are_all_replicated(status, |group| !group.replicas.contains(&NodeId(2)))
    });
    simulation.finish_run();
}

#[test]
fn replicas_return_to_a_zone_that_was_lost() {
    let mut simulation = start_cluster();
    simulation.inject_crash(NodeId(3), 25_000);
    simulation.inject_crash(NodeId(6), 25_000);
    for zone_count in [2, 3] {
        simulation.wait_for_status(
            &format!("each group is in {zone_count} zones"),
            30_000,
            |status| {
                are_all_replicated(status, |group| {
                    BTreeSet::from_iter(group.replicas.iter().map(|node| node.0 % 3)).len()
                        == zone_count
                })
            },
        );
    }
    simulation.finish_run();
}

#[test]
fn removed_node_keeps_no_key_of_an_open_epoch() {
    let mut simulation = start_simulation(Scenario {
        tuning: Default::default(),
        storage_node_count: 4,
        ..create_scenario(600, 2)
    });
    let (id, epoch) = (NodeId(2), asterism_protocol::Epoch::new(0));
    let count_files = |simulation: &Simulation| {
        let disk = &simulation.hosts[&id].disk;
        simulation.model.epoch_keys.find_files(disk, epoch).len()
    };
    assert_ne!(count_files(&simulation), 0);
    simulation.execute_command(AdminCommand::RemoveNode(id), |_| {});
    simulation.wait_for_status("the node is removed", 60_000, |status| {
        status.nodes.iter().all(|node| node.member.id != id)
    });
    assert_eq!(count_files(&simulation), 0);
}

#[test]
fn replication_factor_of_nine_closes_epochs_with_four_nodes_down() {
    let mut simulation = start_simulation(Scenario {
        profile: Profile::Minority,
        storage_node_count: 9,
        replication_factor: Some(9),
        ..create_scenario(10, 1)
    });
    simulation.run_for(3000);
    (1..=4).for_each(|id| simulation.inject_crash(NodeId(id), 30_000));
    simulation.run_until("two epochs are closed", 25_000, |simulation| {
        simulation.model.closed_epochs.len() == 2
    });
    simulation.finish_run();
}

#[test]
fn epochs_start_and_close_while_a_shrinking_group_waits_for_two_of_five_nodes() {
    // Open shards shrink to 3 replicas. Result files do so only for a replication factor, or without
    // node 1, in order to survive a zone.
    for (command, down_nodes, result_copy_count) in [
        (AdminCommand::RemoveNode(NodeId(3)), [4, 5], 4),
        (AdminCommand::RemoveNode(NodeId(1)), [4, 5], 3),
        (AdminCommand::SetReplicationFactor(3), [3, 5], 3),
    ] {
        let mut simulation = start_simulation(Scenario {
            profile: Profile::Minority,
            storage_node_count: 5,
            shard_count: 5,
            ..create_scenario(10, 1)
        });
        for id in down_nodes {
            simulation.inject_crash(NodeId(id), 45_000);
        }
        simulation.run_for(3000);
        simulation.execute_command(command, |_| {});
        simulation.scenario.replication_factor = Some(3);
        simulation.run_until("three epochs are closed", 40_000, |simulation| {
            simulation.model.closed_epochs.len() == 3
        });
        simulation.wait_for_status("the groups have shrunk", 60_000, |status| {
            let has_count = |entry: &EpochStatus| {
                let expected_count = match entry.state {
                    EpochState::Closed => result_copy_count,
                    _ => 3,
                };
                (entry.shards.iter()).all(|group| group.replicas.len() == expected_count)
            };
            status.nodes.iter().all(|node| !node.is_draining)
                && status.epochs.iter().all(has_count)
                && are_all_replicated(status, |_| true)
        });
    }
}
