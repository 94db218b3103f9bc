//! The loss of a majority of the nodes, and the operator's `recover`.

use asterism_cluster::Event;
use asterism_cluster_api::{AdminCommand, AdminError, CauseCode, NodeId, RecoveryKey};
use rand::RngExt;

use crate::simulation::Simulation;

/// Longer than every retry of a read or an intake from before the loss.
pub(crate) const OUTAGE_MS: u64 = 12_000;
/// Without faults, every replica has applied a report and its reveal this soon after the commit.
const PIPELINE_DELAY_MS: u64 = 3000;

pub(crate) const RECOVERY_KEY: RecoveryKey = RecoveryKey([7; 32]);

pub(crate) fn create_recover_command(lost_nodes: Vec<NodeId>) -> AdminCommand {
    AdminCommand::Recover {
        lost_nodes,
        recovery_key: Some(RECOVERY_KEY),
    }
}

impl Simulation {
    /// Runs the scenario's load with one recovery at a random time.
    pub fn run_with_recovery(&mut self) {
        let half_duration_ms = self.scenario.duration_ms / 2;
        let delay_ms = self.rng.random_range(3000..half_duration_ms);
        self.run_for(delay_ms);
        let lag_ms = self.rng.random_range(0..=half_duration_ms) * self.rng.random_range(0..2);
        self.recover_from_survivor(lag_ms);
        self.run_for(half_duration_ms);
    }

    /// Erases nodes 2 and 3, and recovers from node 1, which was down for the last `lag_ms`.
    pub fn recover_from_survivor(&mut self, lag_ms: u64) {
        self.model.node_loss_ms = Some(self.now_ms - PIPELINE_DELAY_MS..self.now_ms);
        if lag_ms > 0 {
            self.inject_crash(NodeId(1), lag_ms + 100);
            // The collector-only node would keep a later copy of the metadata.
            self.inject_crash(NodeId(4), lag_ms + 100);
            self.run_for(lag_ms);
        }
        self.inject_empty_disk(NodeId(2), 100);
        self.inject_empty_disk(NodeId(3), 100);
        self.run_outage();
        self.run_recovery(NodeId(1), &[]);
        self.apply_recovery_remedies();
    }

    /// Repeats lost removals, and gives up result files that no log has, for the rest of the run.
    fn apply_recovery_remedies(&mut self) {
        self.schedule_event(OUTAGE_MS, Self::apply_recovery_remedies);
        self.request_status(|simulation, status| {
            simulation.repeat_relay_removals(&status);
            if simulation.model.is_log_complete {
                return;
            }
            let causes = status.health.causes.into_iter();
            let causes = causes.filter(|cause| cause.has_code(CauseCode::ResultsUnavailable));
            for epoch in causes.flat_map(|cause| cause.epochs) {
                simulation.execute_command(AdminCommand::ForceClose(epoch), |_| {});
            }
        });
    }

    pub fn send_command(
        &mut self,
        id: NodeId,
        command: AdminCommand,
    ) -> Option<Result<(), AdminError>> {
        let process = self.hosts[&id].process.as_ref()?.id;
        self.wait_for_reply(|simulation, reply| {
            simulation.schedule_input(process, 0, Event::ExecuteCommand(command, reply))
        })
    }

    /// Forgets the keys and counts that only the lost replicas may have served.
    pub fn run_outage(&mut self) {
        for duration_ms in [1000, OUTAGE_MS - 1000] {
            self.workload.revealed_keys.clear();
            if !self.model.is_log_complete {
                self.model.observed_rows.clear();
            }
            self.run_for(duration_ms);
        }
    }

    /// Repeats the command, and restarts a node when it says so.
    pub fn run_recovery(&mut self, id: NodeId, lost_nodes: &[NodeId]) {
        // All collectors share one cache here, and it must not keep the keys of a stopped node.
        self.workload.revealed_keys.clear();
        let lost_nodes = lost_nodes.to_vec();
        self.model.node_loss_ms.get_or_insert(0..0).end = u64::MAX;
        self.run_until("the recovery succeeds", 60_000, |simulation| {
            let lost_nodes = lost_nodes.clone();
            match simulation.send_command(id, create_recover_command(lost_nodes)) {
                Some(Err(AdminError::Rejected(reason))) => {
                    let node = reason
                        .strip_prefix("the collector of node ")
                        .expect(&reason);
                    simulation.inject_crash(NodeId(node[..1].parse().unwrap()), 100);
                    simulation.run_for(3000);
                    false
                }
                outcome => outcome == Some(Ok(())),
            }
        });
        self.model.node_loss_ms.get_or_insert(0..0).end = self.now_ms;
    }
}
