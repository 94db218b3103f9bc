//! Outages of the report log's store.

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::simulation::{Simulation, StoreOutage};

const OUTAGES: [StoreOutage; 6] = [
    StoreOutage::Refused,
    StoreOutage::Hung,
    StoreOutage::ResponsesLost,
    StoreOutage::NotFound,
    StoreOutage::ReadOnly,
    StoreOutage::Throttled,
];

impl Simulation {
    /// Starts an outage of a random kind and duration, unless the store is down already.
    pub(super) fn inject_store_outage(&mut self) {
        if self.store.outage.is_some() {
            return;
        }
        if self.store.node_outages.is_empty() && self.rng.random_ratio(1, 3) {
            return self.inject_node_store_outage();
        }
        let name = "store outage";
        self.store.outage = OUTAGES.choose(&mut self.rng).copied();
        let duration_ms = self.rng.random_range(100..20_000);
        let (time_ms, outage) = (self.get_log_time_ms(), self.store.outage);
        tracing::warn!(time_ms, name, ?outage, duration_ms, "injecting a fault");
        *self.summary.fault_counts.entry(name).or_default() += 1;
        self.faults.active_count += 1;
        self.schedule_event(duration_ms, |simulation| {
            simulation.faults.active_count -= 1;
            simulation.store.outage = None;
        });
    }

    /// Takes the store from one node, often for long enough that it hands over its leaderships.
    fn inject_node_store_outage(&mut self) {
        let name = "store outage of one node";
        let id = (self.hosts.keys().copied().choose(&mut self.rng)).expect("there is a node");
        let outage = *OUTAGES
            .choose(&mut self.rng)
            .expect("the list is not empty");
        let (time_ms, duration_ms) = (self.get_log_time_ms(), self.rng.random_range(100..45_000));
        tracing::warn!(time_ms, name, %id, ?outage, duration_ms, "injecting a fault");
        *self.summary.fault_counts.entry(name).or_default() += 1;
        self.store.node_outages.insert(id, outage);
        self.faults.active_count += 1;
        self.schedule_event(duration_ms, |simulation| {
            simulation.faults.active_count -= 1;
            simulation.store.node_outages.clear();
        });
    }
}
