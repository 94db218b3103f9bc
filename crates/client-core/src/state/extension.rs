//! The fields of a partition that release 0.3.1 lacks. They are stored at the end of the state, where
//! that release ignores them.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::Partition;
use super::aggregates::Aggregates;
use super::history::SentMeasurement;

/// The stored form, which [`Partition::build_extension`] writes.
#[derive(Deserialize)]
pub(super) struct Extension {
    aggregates: Aggregates,
    sent: Vec<SentMeasurement>,
    /// Those of each sealed entry, in the order of the queues.
    sealed_values: Vec<Zeroizing<Vec<String>>>,
    /// `is_copied` of each stored entry, in the same order.
    copy_flags: Vec<bool>,
}

impl Partition {
    pub(super) fn has_extension(&self) -> bool {
        !(self.aggregates.is_default() && self.sent.is_empty())
            || self
                .queues
                .values()
                .flatten()
                .any(|entry| entry.is_sealed() || entry.is_copied)
    }

    pub(super) fn build_extension(&self) -> impl Serialize {
        let sealed = (self.queues.values().flatten()).filter(|entry| entry.is_sealed());
        let sealed_values = Vec::from_iter(sealed.map(|entry| &entry.sealed_values));
        let stored = (self.queues.values().flatten()).filter(|entry| entry.is_stored());
        let copy_flags = Vec::from_iter(stored.map(|entry| entry.is_copied));
        (&self.aggregates, &self.sent, sealed_values, copy_flags)
    }

    pub(super) fn restore_extension(&mut self, extension: Extension) {
        (self.aggregates, self.sent) = (extension.aggregates, extension.sent);
        let sealed = (self.queues.values_mut().flatten()).filter(|entry| entry.is_sealed());
        for (entry, values) in sealed.zip(extension.sealed_values) {
            entry.sealed_values = values;
        }
        for (entry, is_copied) in (self.queues.values_mut().flatten()).zip(extension.copy_flags) {
            entry.is_copied = is_copied;
        }
    }
}
