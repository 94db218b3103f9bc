//! Metadata that is large for the links between the nodes.

use asterism_cluster_api::{AdminCommand, NodeId};
use asterism_protocol::{Attribute, Metric};

use super::create_scenario;
use crate::simulation::Simulation;

const DEFINITION_BYTES: usize = 2 << 20;
/// It has no replica, so it needs nothing but the metadata.
const COLLECTOR_NODE: NodeId = NodeId(4);

fn start_cluster() -> Simulation {
    let mut simulation = Simulation::new(create_scenario(600, 1));
    simulation.run_for(5000);
    let attributes = (0..DEFINITION_BYTES / 4096 / 64).map(|index| {
        let labels = (0..4096).map(|label| format!("{label:064}"));
        Attribute {
            max_bytes: 64,
            ..Attribute::from_values(format!("attribute_{index}"), labels)
        }
    });
    let metric = Metric::new("catalog", 2, attributes.collect()).unwrap();
    simulation.workload.metrics.push(metric.clone());
    simulation.execute_command(AdminCommand::ApplyMetrics(vec![metric]), |_| {});
    simulation.run_for(5000);
    simulation
}

#[test]
fn change_of_the_metadata_sends_no_known_definition() {
    let mut simulation = start_cluster();
    let first_bytes = simulation.network.sent_bytes;
    let result = simulation.send_command(COLLECTOR_NODE, AdminCommand::SetDrainTimeout(7000));
    assert_eq!(result, Some(Ok(())));
    simulation.run_for(1000);
    let sent_bytes = simulation.network.sent_bytes - first_bytes;
    assert!(sent_bytes < DEFINITION_BYTES, "sent_bytes={sent_bytes}");
}

#[test]
fn node_starts_although_the_metadata_takes_longer_than_the_timeout_of_a_call() {
    let mut simulation = start_cluster();
    let bytes_per_ms = DEFINITION_BYTES as u64 / 12_000;
    (simulation.network.bytes_per_ms).insert(COLLECTOR_NODE, bytes_per_ms);
    simulation.inject_crash(COLLECTOR_NODE, 100);
    simulation.run_for(120_000);
    assert!(simulation.hosts[&COLLECTOR_NODE].is_ready());
    let result = simulation.send_command(COLLECTOR_NODE, AdminCommand::SetDrainTimeout(7000));
    assert_eq!(result, Some(Ok(())));
}
