//! The replacement of the recovery key, one node at a time.

use asterism_cluster_api::{AdminCommand, AdminError, CauseCode, NodeId, RecoveryKey};
use asterism_protocol::Epoch;

use super::rollbacks::{create_outage_scenario, start_without_readers};
use crate::faults::recovery::create_recover_command;
use crate::simulation::Simulation;

const NEW_KEY: RecoveryKey = RecoveryKey([0x5a; 32]);

fn restart_with_new_key(simulation: &mut Simulation, nodes: &[NodeId]) {
    for &id in nodes {
        simulation.hosts.get_mut(&id).unwrap().recovery_key = Some(NEW_KEY);
        simulation.inject_crash(id, 100);
        simulation.run_for(5000);
    }
}

fn has_key_cause(simulation: &mut Simulation) -> bool {
    let health = simulation.fetch_status().unwrap().health;
    health.find_cause(CauseCode::RecoveryKeysDiffer).is_some()
}

#[test]
fn new_key_recovers_the_log_although_the_leader_has_missed_its_restart() {
    let mut simulation = start_without_readers(create_outage_scenario(120));
    simulation.run_for(10_000);
    let leader = simulation.fetch_status().unwrap().metadata.leader.unwrap();
    let nodes = Vec::from_iter(simulation.hosts.keys().copied());
    let followers = Vec::from_iter(nodes.iter().copied().filter(|&id| id != leader));
    restart_with_new_key(&mut simulation, &followers);
    assert!(has_key_cause(&mut simulation));

    simulation.hosts.get_mut(&leader).unwrap().recovery_key = Some(NEW_KEY);
    nodes
        .iter()
        .for_each(|&id| simulation.inject_empty_disk(id, 100));
    simulation.run_for(3000);
    let command = AdminCommand::Recover {
        lost_nodes: Vec::new(),
        recovery_key: Some(NEW_KEY),
    };
    assert_eq!(simulation.send_command(leader, command), Some(Ok(())));
    simulation.run_for(20_000);
    assert!(!has_key_cause(&mut simulation));
    simulation.stop_faults();
    simulation.verify_final_state();
    assert!(simulation.summary.row_count > 0);
    assert!(!simulation.is_incomplete(Epoch::new(0)));
}

#[test]
fn former_key_recovers_the_log_for_nodes_that_have_only_the_new_one() {
    let mut simulation = start_without_readers(create_outage_scenario(120));
    simulation.run_for(10_000);
    let new_command = AdminCommand::Recover {
        lost_nodes: Vec::new(),
        recovery_key: Some(NEW_KEY),
    };
    let erase_disks = |simulation: &mut Simulation| {
        for id in Vec::from_iter(simulation.hosts.keys().copied()) {
            simulation.hosts.get_mut(&id).unwrap().recovery_key = Some(NEW_KEY);
            simulation.inject_empty_disk(id, 100);
        }
        simulation.run_for(3000);
    };
    erase_disks(&mut simulation);
    let result = simulation.send_command(NodeId(1), new_command.clone());
    assert!(matches!(result, Some(Err(AdminError::Rejected(_)))));
    let result = simulation.send_command(NodeId(1), create_recover_command(Vec::new()));
    assert_eq!(result, Some(Ok(())));
    simulation.run_for(20_000);

    // The recovered cluster has wrapped the epoch's key to the new key.
    erase_disks(&mut simulation);
    assert_eq!(
        simulation.send_command(NodeId(1), new_command),
        Some(Ok(()))
    );
    simulation.run_for(20_000);
    simulation.stop_faults();
    simulation.verify_final_state();
    assert!(simulation.summary.row_count > 0);
    assert!(!simulation.is_incomplete(Epoch::new(0)));
}

#[test]
fn former_key_gets_no_further_epoch_once_every_node_has_the_new_one() {
    let mut simulation = start_without_readers(create_outage_scenario(30));
    let nodes = Vec::from_iter(simulation.hosts.keys().copied());
    restart_with_new_key(&mut simulation, &nodes);
    assert!(!has_key_cause(&mut simulation));
    simulation.run_for(50_000);
    let keys = simulation.store.memory.objects.keys();
    assert_eq!(
        keys.filter(|key| key.starts_with("epochs/2/keys/")).count(),
        1
    );
}
