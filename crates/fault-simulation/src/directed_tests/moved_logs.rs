//! Nodes that keep the former location of a report log that the operator has moved.

use asterism_cluster_api::{HealthState, IntakeOutcome, NodeId};
use asterism_protocol::Epoch;
use rayon::prelude::*;

use super::report_log::start_idle_cluster;
use crate::faults::recovery::create_recover_command;
use crate::simulation::Simulation;

const NODES: [NodeId; 4] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4)];

/// Stops all nodes, and copies the log. Only `former_nodes` keep the location that it has had.
fn move_log(former_nodes: &[NodeId], get_downtime_ms: impl Fn(NodeId) -> u64) -> Simulation {
    let mut simulation = start_idle_cluster(600);
    assert_eq!(simulation.submit_report(NODES[3]), IntakeOutcome::Accepted);
    simulation.run_for(2000);
    for id in NODES {
        simulation.inject_crash(id, get_downtime_ms(id));
    }
    simulation.run_for(50);
    let store = &mut simulation.store;
    store.foreign_memory.objects = store.memory.objects.clone();
    store.misconfigured_nodes.extend(former_nodes);
    simulation
}

/// Lists the objects of the former location, except those that only test a node's access.
fn list_former_keys(simulation: &Simulation) -> Vec<String> {
    let keys = simulation.store.foreign_memory.objects.keys();
    Vec::from_iter(keys.filter(|key| !key.starts_with("nodes/")).cloned())
}

fn assert_unhealthy(simulation: &mut Simulation) {
    let health = simulation.fetch_status().unwrap().health;
    assert_ne!(health.state, HealthState::Healthy, "{health:?}");
}

/// Node 1 leads the metadata group whenever it can.
#[test]
fn node_at_the_former_location_writes_nothing_to_it_whether_or_not_it_leads() {
    // The node starts before the others, with them, or after them.
    let cases = NODES.map(|id| [100, 1000, 8000].map(|downtime_ms| (id, downtime_ms)));
    (cases.as_flattened().into_par_iter()).for_each(|&(former_node, downtime_ms)| {
        let get_downtime_ms = |id| if id == former_node { downtime_ms } else { 1000 };
        let mut simulation = move_log(&[former_node], get_downtime_ms);
        let (expected_keys, start_ms) = (list_former_keys(&simulation), simulation.now_ms);
        while simulation.now_ms < start_ms + 40_000 {
            if simulation.hosts[&former_node].is_ready() {
                let outcome = simulation.submit_report(former_node);
                assert_ne!(outcome, IntakeOutcome::Accepted, "node {former_node}");
            }
            simulation.run_for(20);
        }
        for id in NODES.into_iter().filter(|&id| id != former_node) {
            assert_eq!(simulation.submit_report(id), IntakeOutcome::Accepted);
        }
        assert_unhealthy(&mut simulation);
        assert_eq!(list_former_keys(&simulation), expected_keys);

        simulation.store.misconfigured_nodes.clear();
        (NODES.into_iter()).for_each(|id| simulation.inject_empty_disk(id, 100));
        simulation.recover_exactly(&[]);
        simulation.wait_for_rebuild();
        let process = simulation.select_ready_process().unwrap();
        let (counters, _) = simulation.read_results(process, Epoch::new(0));
        assert!(counters.accepted == 4 && !simulation.is_incomplete(Epoch::new(0)));
    });
}

#[test]
fn nodes_that_are_evenly_divided_between_two_locations_acknowledge_nothing() {
    let mut simulation = move_log(&[NODES[0], NODES[3]], |_| 100);
    let expected_keys = list_former_keys(&simulation);
    for _ in 0..20 {
        simulation.run_for(1000);
        for id in NODES {
            if simulation.hosts[&id].is_ready() {
                assert_ne!(simulation.submit_report(id), IntakeOutcome::Accepted);
            }
        }
    }
    assert_eq!(list_former_keys(&simulation), expected_keys);
    simulation.store.misconfigured_nodes.clear();
    for id in [NODES[0], NODES[3]] {
        simulation.inject_crash(id, 100);
    }
    simulation.run_for(15_000);
    for id in NODES {
        assert_eq!(simulation.submit_report(id), IntakeOutcome::Accepted);
    }
}

/// Node 1 misses the replacement of a store that was thought lost, and returns together with it.
#[test]
fn node_that_returns_with_a_replaced_store_writes_nothing_to_it() {
    let mut simulation = start_idle_cluster(600);
    simulation.inject_crash(NODES[0], 40_000);
    simulation.run_for(50);
    let store = &mut simulation.store;
    store.foreign_memory.objects = std::mem::take(&mut store.memory.objects);
    store.misconfigured_nodes.insert(NODES[0]);
    let expected_keys = list_former_keys(&simulation);
    simulation.run_for(15_000);
    let result = simulation.send_command(NODES[1], create_recover_command(Vec::new()));
    assert_eq!(result, Some(Ok(())));
    simulation.run_for(60_000);
    assert_ne!(simulation.submit_report(NODES[0]), IntakeOutcome::Accepted);
    assert_eq!(simulation.submit_report(NODES[1]), IntakeOutcome::Accepted);
    assert_unhealthy(&mut simulation);
    assert_eq!(list_former_keys(&simulation), expected_keys);
}
