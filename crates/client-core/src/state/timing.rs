//! What dates a partition's calls in a later process: the bins of its totals, and the uptimes of this
//! boot. It is stored at the very end of the state.

use serde::{Deserialize, Serialize};

use super::single_values::MaxLags;
use super::{Aggregates, Entry, Partition};

/// The stored form, which [`Partition::build_timing`] writes.
#[derive(Deserialize)]
pub(super) struct Timing {
    aggregates: Aggregates,
    /// Those of the unassigned entries, in the order of the queues. It is empty without a boot ID.
    uptimes_ms: Vec<Option<u64>>,
    /// `None` without a boot ID.
    max_lags: Option<MaxLags>,
}

impl Partition {
    pub(super) fn has_timing(&self, has_boot_id: bool) -> bool {
        !self.aggregates.is_default()
            || has_boot_id && (self.max_lags.is_some() || self.iterate_waiting().next().is_some())
    }

    pub(super) fn build_timing(&self, has_boot_id: bool) -> impl Serialize {
        let entries = self.iterate_waiting().filter(|_| has_boot_id);
        let uptimes_ms = Vec::from_iter(entries.map(|entry| entry.uptime_ms));
        (
            &self.aggregates,
            uptimes_ms,
            self.max_lags.filter(|_| has_boot_id),
        )
    }

    pub(super) fn restore_timing(&mut self, timing: Timing) {
        (self.aggregates, self.max_lags) = (timing.aggregates, timing.max_lags);
        let entries = (self.queues.values_mut().flatten()).filter(|entry| entry.epoch.is_none());
        for (entry, uptime_ms) in entries.zip(timing.uptimes_ms) {
            entry.uptime_ms = uptime_ms;
        }
    }

    /// Discards the uptimes of earlier processes, because they may be of another boot.
    pub(super) fn forget_uptimes(&mut self) {
        (self.queues.values_mut().flatten()).for_each(|entry| entry.uptime_ms = None);
        (self.aggregates.bins.iter_mut()).for_each(|bin| bin.times.origin_ms = None);
        self.max_lags = None;
    }

    /// Iterates over the stored entries that are not assigned to an epoch.
    fn iterate_waiting(&self) -> impl Iterator<Item = &Entry> {
        (self.queues.values().flatten())
            .filter(|entry| entry.epoch.is_none() && !entry.is_redundant)
    }
}
