//! Single values that are not worth a write.
//!
//! Applications record a single value at each start, although an epoch takes only the first. A
//! measurement is *redundant* if the pinned epoch has its metric's value, and the local clock is still
//! in that epoch. A later process could only drop it, because a stored single value never counts in an
//! epoch after that of its recording time. So it is not stored. It does stay in memory: if the clock is
//! behind, this process's next session finds that it is the first value of a new epoch.

use std::collections::{BTreeMap, VecDeque};

use asterism_protocol::{Metric, MetricId, Mode};
use serde::{Serialize, Serializer};

use super::{Drops, Entry, Partition};
use crate::DropReason;
use crate::sealing::derive_mark;

impl Partition {
    /// Returns whether a measurement of `metric` at `now_ms` is redundant.
    pub fn is_redundant(&self, metric: &Metric, now_ms: u64) -> bool {
        let Some((&epoch, state)) = self.epochs.last_key_value() else {
            return false;
        };
        let is_marked = |secret| state.shares.contains_share(&derive_mark(metric, secret));
        let mut entries = self.queues.get(&metric.id()).into_iter().flatten();
        metric.mode() != Mode::AllValues
            && self.schedule.epoch_at(now_ms) == epoch
            && (state.secret.as_deref().is_some_and(is_marked)
                || entries.any(|entry| entry.epoch == Some(epoch)))
    }

    /// Makes room in the full queue of `metric`, so that it does not refuse the next epoch's first value.
    /// Returns whether it has removed a value that follows another one of its epoch.
    pub fn evict_single_value(&mut self, metric: &Metric, drops: &mut Drops) -> bool {
        let queue = self.queues.get_mut(&metric.id());
        let Some(queue) = queue.filter(|_| metric.mode() != Mode::AllValues) else {
            return false;
        };
        let get_epoch = |entry: &Entry| entry.recorded_ms.map(|ms| self.schedule.epoch_at(ms));
        let is_evictable = |&index: &usize| {
            let (previous, entry) = (index.checked_sub(1).map(|own| &queue[own]), &queue[index]);
            entry.epoch.is_none()
                && (entry.is_redundant || previous.map(get_epoch) == Some(get_epoch(entry)))
        };
        let index = (0..queue.len()).find(is_evictable);
        let Some(entry) = index.and_then(|index| queue.remove(index)) else {
            return false;
        };
        // A notice is stored until the application has it, and a redundant value must cause no write.
        drops.extend((!entry.is_redundant).then_some((metric.id(), DropReason::AlreadyRecorded)));
        true
    }
}

/// Omits the redundant measurements, and the queues that have no other.
pub(super) fn serialize_queues<S: Serializer>(
    queues: &BTreeMap<MetricId, VecDeque<Entry>>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let is_stored = |entry: &&Entry| !entry.is_redundant || entry.epoch.is_some();
    let stored = (queues.iter())
        .map(|(id, queue)| (id, Vec::from_iter(queue.iter().filter(is_stored))))
        .filter(|(_, entries)| !entries.is_empty());
    BTreeMap::from_iter(stored).serialize(serializer)
}
