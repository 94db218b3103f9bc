//! The fields of a partition that release 0.3.1 lacks. They are stored at the end of the state, where
//! that release ignores them.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::history::SentMeasurement;
use super::{Entry, Partition, version_4};

/// The stored form, which [`Partition::build_extension`] writes.
#[derive(Deserialize)]
pub(super) struct Extension {
    aggregates: version_4::Aggregates,
    sent: Vec<SentMeasurement>,
    /// Those of each sealed entry, in the order of the queues.
    sealed_values: Vec<Zeroizing<Vec<String>>>,
}

impl Partition {
    pub(super) fn has_extension(&self) -> bool {
        !self.sent.is_empty() || self.queues.values().flatten().any(Entry::is_sealed)
    }

    pub(super) fn build_extension(&self) -> impl Serialize {
        let sealed = (self.queues.values().flatten()).filter(|entry| entry.is_sealed());
        let sealed_values = Vec::from_iter(sealed.map(|entry| &entry.sealed_values));
        (version_4::Aggregates::default(), &self.sent, sealed_values)
    }

    pub(super) fn restore_extension(&mut self, extension: Extension) {
        let pinned_epoch = self.get_pinned_key().map(|key| key.epoch);
        (self.aggregates, self.sent) = (extension.aggregates.migrate(pinned_epoch), extension.sent);
        let sealed = (self.queues.values_mut().flatten()).filter(|entry| entry.is_sealed());
        for (entry, values) in sealed.zip(extension.sealed_values) {
            entry.sealed_values = values;
        }
    }
}
