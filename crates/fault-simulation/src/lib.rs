//! Runs the production nodes, relays and clients in one thread, with virtual time, network and
//! disks, injects faults drawn from a seed, and checks promises P1 to P4 against a plaintext model.
//!
//! A violation panics with its cause. The same seed gives the same run.

mod clients;
#[cfg(test)]
mod directed_tests;
mod epoch_keys;
mod faults;
mod model;
mod randomness;
mod readers;
mod relays;
mod replay;
mod scenario;
mod simulation;
mod verification;
mod workload;

pub use scenario::{ClusterFault, DataLoss, Profile, RelayScenario, Scenario};
pub use simulation::Summary;

/// Runs `scenario` to its end and checks every promise.
pub fn run_scenario(scenario: &Scenario) -> Summary {
    let mut simulation = start_simulation(scenario.clone());
    simulation.model.is_log_complete = scenario.has_report_log;
    simulation.faults.restarts.is_checked = !scenario.has_report_log && scenario.relays.is_none();
    if scenario.relays.is_some() {
        simulation.start_relays();
        simulation.start_browsers();
        simulation.start_relay_faults();
    }
    if scenario.get_data_loss() == Some(DataLoss::NodeMajority) {
        simulation.run_with_recovery();
    } else if let Some(fault) = scenario.cluster_fault {
        simulation.run_with_cluster_fault(fault);
    } else {
        simulation.start_faults();
        simulation.start_randomness_faults();
        simulation.run_for(scenario.duration_ms);
    }
    simulation.stop_faults();
    simulation.verify_final_state();
    simulation.summary
}

/// Returns a cluster that is ready, with clients and readers but no faults.
fn start_simulation(scenario: Scenario) -> simulation::Simulation {
    let mut simulation = simulation::Simulation::new(scenario);
    simulation.run_until("the cluster is ready", 30_000, |simulation| {
        simulation.are_all_ready()
    });
    simulation.start_clients();
    simulation.start_readers();
    simulation
}
