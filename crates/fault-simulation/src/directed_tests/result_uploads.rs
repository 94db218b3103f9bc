//! The verdict while the results of closed epochs are uploaded to a new store.

use asterism_cluster_api::{CauseCode, EpochState, NodeId, Severity};
use asterism_protocol::Epoch;

use super::create_scenario;
use crate::Scenario;
use crate::faults::recovery::create_recover_command;
use crate::simulation::Simulation;

#[test]
fn cluster_is_degraded_until_a_new_store_has_the_closed_results() {
    let mut simulation = Simulation::new(Scenario {
        shard_count: 16,
        ..create_scenario(20, 1)
    });
    simulation.run_for(3000);
    simulation.submit_report(NodeId(1));
    simulation.wait_for_status("the epoch is deleted", 60_000, |status| {
        let entry = &status.epochs[0];
        entry.state == EpochState::Closed && entry.pending_deletions.is_empty()
    });
    simulation.store.memory.objects.clear();
    simulation.run_for(10_000);
    simulation.store.max_delay_ms = 500;
    let command = create_recover_command(Vec::new());
    assert_eq!(simulation.send_command(NodeId(2), command), Some(Ok(())));
    let count_files = |simulation: &Simulation| {
        let keys = simulation.store.memory.objects.keys();
        keys.filter(|key| key.starts_with("results/0/")).count()
    };
    simulation.run_until("half of the files are logged", 60_000, |simulation| {
        count_files(simulation) >= 8
    });
    let cause = simulation.wait_for_cause(CauseCode::ResultsNotLogged, 0);
    assert_eq!(cause.severity, Severity::Warning);
    assert!(cause.epochs.contains(&Epoch::new(0)));

    simulation.wait_for_status("the results are logged", 60_000, |status| {
        (status.health.find_cause(CauseCode::ResultsNotLogged)).is_none()
    });
    assert_eq!(count_files(&simulation), 16);
}
