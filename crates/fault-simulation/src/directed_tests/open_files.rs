//! Nodes under an open-file limit.

use asterism_cluster_api::{CauseCode, NodeId};

use super::create_scenario;
use crate::start_simulation;

#[test]
fn verdict_names_the_open_file_limit_instead_of_the_disk() {
    let mut simulation = start_simulation(create_scenario(30, 1));
    simulation.run_for(10_000);
    simulation.hosts[&NodeId(1)]
        .disk
        .set_open_file_limit(Some(0));
    simulation.wait_for_status("node 1 reports its failures", 60_000, |status| {
        status.nodes[0].is_disk_failing
    });
    let health = simulation.fetch_status().unwrap().health;
    assert_eq!(health.find_cause(CauseCode::DiskFailing), None);
    let cause = health.find_cause(CauseCode::OpenFileLimit).unwrap();
    assert_eq!(cause.nodes, [NodeId(1)]);

    simulation.hosts[&NodeId(1)].disk.set_open_file_limit(None);
    simulation.wait_for_status("the cause has ended", 60_000, |status| {
        status.health.find_cause(CauseCode::OpenFileLimit).is_none()
    });
    simulation.finish_run();
}
