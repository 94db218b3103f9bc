//! Which epochs a cluster without a report log may mark. Their counts must be exact nevertheless.

use asterism_cluster_api::{ClusterView, NodeId};
use asterism_protocol::Epoch;

use crate::simulation::Simulation;

/// A node is ready before each of its replicas has been examined.
const SETTLING_TIME_MS: u64 = 10_000;

#[derive(Clone, Default)]
pub(crate) struct JointRestarts {
    /// True if the faults lose no report, so that only such a restart explains a mark.
    pub is_checked: bool,
    /// The number of restarts that have yet to settle.
    unsettled_count: usize,
    /// The epochs that were not closed during one.
    epochs: Vec<Epoch>,
}

impl JointRestarts {
    /// Returns whether such a restart explains an incident that names `epochs`. It also names those
    /// that have begun and ended while the nodes were down.
    pub fn explains_incident(&self, epochs: &[Epoch]) -> bool {
        let (first, last) = (self.epochs.iter().min(), self.epochs.iter().max());
        !epochs.is_empty()
            && first.is_some()
            && epochs
                .iter()
                .all(|epoch| (first..=last).contains(&Some(epoch)))
    }
}

impl Simulation {
    /// Must precede each start of node `id`. Records whether its partners may have forgotten too.
    pub fn record_restart(&mut self, id: NodeId) {
        let others = (self.hosts.iter()).filter(|&(&other, host)| other != id && host.is_storage);
        let unverified_hosts = others.filter(|(_, host)| {
            let start_ms = host.process.as_ref().map(|process| process.start_ms);
            !host.is_ready() || start_ms > Some(self.now_ms - SETTLING_TIME_MS)
        });
        if !self.faults.restarts.is_checked
            || unverified_hosts.count() < self.scenario.get_minority_size()
        {
            return;
        }
        self.faults.restarts.unsettled_count += 1;
        self.schedule_when(
            |simulation| simulation.faults.active_count == 0 && simulation.are_all_ready(),
            |simulation| {
                simulation.schedule_event(SETTLING_TIME_MS, |simulation| {
                    simulation.faults.restarts.unsettled_count -= 1
                })
            },
        );
    }

    pub fn check_unlogged_marks(&mut self, view: &ClusterView) {
        let restarts = &mut self.faults.restarts;
        for (epoch, record) in view.epochs.iter().filter(|_| restarts.is_checked) {
            if restarts.epochs.contains(epoch) {
                continue;
            }
            if restarts.unsettled_count > 0 && !self.model.closed_epochs.contains(epoch) {
                restarts.epochs.push(*epoch);
            } else {
                assert!(
                    !record.is_incomplete,
                    "node {} shows epoch {epoch} as incomplete, although no majority has restarted together",
                    view.node_id
                );
            }
        }
    }
}
