//! A forced close gives up only the results that the report log has proved to lack.

use std::path::Path;

use asterism_cluster_api::{AdminCommand, AdminError, NodeId};
use asterism_protocol::Epoch;
use asterism_storage::Disk;

use super::rollbacks::{create_outage_scenario, start_without_readers};
use crate::simulation::{Simulation, StoreOutage};

const EPOCH: Epoch = Epoch::new(0);
const NODE: NodeId = NodeId(1);

/// Returns a cluster whose store is down, and whose nodes have lost the result files of `EPOCH`.
fn start_without_results() -> Simulation {
    let mut simulation = start_without_readers(create_outage_scenario(30));
    simulation.run_for(45_000);
    simulation.store.outage = Some(StoreOutage::Refused);
    for (id, host) in &simulation.hosts {
        simulation.faults.damaged_nodes.push(*id);
        for path in host
            .disk
            .list_files(Path::new("results/0"))
            .unwrap_or_default()
        {
            host.disk.remove_file(&path).unwrap();
        }
    }
    for id in Vec::from_iter(simulation.hosts.keys().copied()) {
        simulation.inject_crash(id, 100);
        simulation.run_for(3000);
    }
    simulation
}

#[test]
fn forced_close_keeps_the_results_that_the_log_has() {
    let mut simulation = start_without_results();
    let outcome = simulation.send_command(NODE, AdminCommand::ForceClose(EPOCH));
    assert!(
        matches!(&outcome, Some(Err(AdminError::Rejected(reason))) if reason.contains("restoring")),
        "{outcome:?}"
    );
    simulation.store.outage = None;
    simulation.run_for(15_000);
    assert!(!simulation.is_incomplete(EPOCH));
    let process = simulation.select_ready_process().unwrap();
    assert_ne!(simulation.read_results(process, EPOCH).1.len(), 0);
}

#[test]
fn forced_close_gives_up_the_results_that_the_log_lacks() {
    let mut simulation = start_without_results();
    (simulation.store.memory.objects).retain(|key, _| !key.starts_with("results/0/0-"));
    simulation.store.outage = None;
    simulation.run_for(15_000);
    let outcome = simulation.send_command(NODE, AdminCommand::ForceClose(EPOCH));
    assert_eq!(outcome, Some(Ok(())));
    assert!(simulation.is_incomplete(EPOCH));
    let process = simulation.select_ready_process().unwrap();
    assert_ne!(simulation.read_results(process, EPOCH).1.len(), 0);
}
