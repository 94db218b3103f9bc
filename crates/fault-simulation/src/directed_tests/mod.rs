//! Scripted faults that the random schedule is too short or too lightly loaded to produce.

mod clocks;
mod commit_rate;
mod damaged_logs;
mod deletion;
mod disk_space;
mod elasticity;
mod failing_files;
mod forced_closes;
mod foreign_disks;
mod forks;
mod health;
mod idle_epochs;
mod known_issues;
mod large_metadata;
mod log_replay;
mod log_streams;
mod logged_commands;
mod logged_facts;
mod logged_secrets;
mod lost_history;
mod lost_objects;
mod moved_logs;
mod node_health;
mod old_disks;
mod open_files;
mod overload;
mod placement;
mod public_keys;
mod rebuild_space;
mod rebuilds;
mod receipts;
mod recovery;
mod recovery_keys;
mod relay_rollbacks;
mod relay_witnesses;
mod relay_zones;
mod report_log;
mod restarts;
mod restore_status;
mod restored_clusters;
mod result_uploads;
mod retries;
mod reveal_retry;
mod rollbacks;
mod stale_views;
mod stalls;
mod store_faults;
mod store_outage_rollover;
mod waits_for_proof;
mod witnesses;

use asterism_cluster_api::{ClusterStatus, EpochStatus};
use asterism_protocol::EpochSchedule;

use crate::simulation::Simulation;
use crate::{Profile, Scenario};

/// Returns three storage nodes with three shards at the start of epoch 0, and no random faults.
fn create_scenario(length_s: u64, grace_period_s: u64) -> Scenario {
    let mut scenario = Scenario {
        profile: Profile::Healthy,
        storage_node_count: 3,
        replication_factor: None,
        shard_count: 3,
        schedule: EpochSchedule {
            origin_s: 0,
            length_s,
            grace_period_s,
        },
        ..Scenario::from_seed(0)
    };
    scenario.schedule.origin_s = Simulation::new(scenario.clone()).now_ms / 1000;
    scenario
}

/// Like [`create_scenario`], for the guarantees that remain without a report log.
fn create_scenario_without_log(length_s: u64, grace_period_s: u64) -> Scenario {
    Scenario {
        has_report_log: false,
        ..create_scenario(length_s, grace_period_s)
    }
}

impl Simulation {
    fn wait_for_status(
        &mut self,
        description: &str,
        timeout_ms: u64,
        condition: impl Fn(&ClusterStatus) -> bool,
    ) {
        self.run_until(description, timeout_ms, |simulation| {
            simulation
                .fetch_status()
                .is_some_and(|status| condition(&status))
        });
    }

    fn restart_nodes(&mut self) {
        for id in self.hosts.keys().copied().collect::<Vec<_>>() {
            self.inject_crash(id, 100);
        }
        self.run_until("every node is ready", 30_000, |simulation| {
            simulation.are_all_ready()
        });
    }

    fn restart_with_budget(&mut self, memory_budget_mib: usize) {
        for host in self.hosts.values_mut() {
            host.memory_budget_mib = Some(memory_budget_mib);
        }
        self.restart_nodes();
    }

    fn finish_run(mut self) {
        self.stop_faults();
        self.verify_final_state();
        assert!(self.summary.row_count > 0);
    }
}

fn get_current_epoch(status: &ClusterStatus) -> &EpochStatus {
    let mut epochs = status.epochs.iter();
    epochs
        .rfind(|entry| entry.epoch <= status.current_epoch)
        .unwrap()
}

/// A literal `[]` has no type that a comparison with a list of epochs could infer.
const NO_EPOCHS: [asterism_protocol::Epoch; 0] = [];
