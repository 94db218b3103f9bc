//! Outages of the report log's store, and the marks that a gap in the log excuses.

use asterism_protocol::Epoch;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::simulation::store::REQUEST_TIMEOUT_MS;
use crate::simulation::{Simulation, StoreOutage};

const OUTAGES: [StoreOutage; 5] = [
    StoreOutage::Refused,
    StoreOutage::Hung,
    StoreOutage::ResponsesLost,
    StoreOutage::NotFound,
    StoreOutage::Throttled,
];

impl Simulation {
    /// Returns whether `epoch` may have a gap in its log, and nothing may be able to prove that the
    /// disks are current: a majority has restarted or has lost data at the same time.
    pub fn is_unverifiable(&self, epoch: Epoch) -> bool {
        self.faults.restart_epochs.contains(&epoch)
    }

    /// Must follow each end of a process, each loss of data, and each start of an outage.
    pub(super) fn record_restart_epochs(&mut self) {
        let starting_hosts = self.hosts.iter().filter(|(id, host)| {
            host.is_storage && (!host.is_ready() || self.faults.damaged_nodes.contains(id))
        });
        if starting_hosts.count() > self.scenario.get_minority_size() {
            let epochs = self.faults.gap_epochs.difference(&self.model.closed_epochs);
            self.faults.restart_epochs.extend(epochs);
        }
    }

    /// Starts an outage of a random kind and duration, unless the store is down already.
    pub(super) fn inject_store_outage(&mut self) {
        if self.store.outage.is_some() {
            return;
        }
        let name = "store outage";
        self.store.outage = OUTAGES.choose(&mut self.rng).copied();
        let duration_ms = self.rng.random_range(100..20_000);
        let (time_ms, outage) = (self.get_log_time_ms(), self.store.outage);
        tracing::warn!(time_ms, name, ?outage, duration_ms, "injecting a fault");
        *self.summary.fault_counts.entry(name).or_default() += 1;
        let end_ms = self.now_ms + duration_ms + REQUEST_TIMEOUT_MS;
        let epochs = self.scenario.iterate_epochs(self.now_ms - time_ms..=end_ms);
        (self.faults.gap_epochs)
            .extend(epochs.filter(|epoch| !self.model.closed_epochs.contains(epoch)));
        // Nodes that are down already restart beside this gap too.
        self.record_restart_epochs();
        self.faults.active_count += 1;
        self.schedule_event(duration_ms, |simulation| {
            simulation.faults.active_count -= 1;
            simulation.store.outage = None;
        });
    }
}
