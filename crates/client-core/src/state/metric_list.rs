//! What the client remembers of the cluster's metric list, so that a session need not download it.
//!
//! A relay sees whether a client requests the list. So a client requests it only when a signed
//! summary shows a newer one, and must then get one at least as new. Otherwise a relay could keep an
//! old list at one client, and recognize that client in each session.

use std::collections::BTreeSet;

use asterism_envelope::{EnvelopeKey, EpochConfiguration, ListSummary};
use asterism_protocol::{Metric, MetricId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Identifies a metric list, and orders the lists of one epoch.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ListVersion {
    /// Stands for the cluster and the epoch.
    envelope_key: EnvelopeKey,
    revision: u32,
    summary: ListSummary,
}

impl ListVersion {
    pub fn new(configuration: &EpochConfiguration, summary: ListSummary) -> Self {
        Self {
            envelope_key: configuration.envelope_key,
            revision: configuration.revision,
            summary,
        }
    }

    /// A registration raises the revision, and a retirement the count of retired metrics.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        let get_order = |version: &Self| (version.revision, version.summary.retired_count);
        self.envelope_key == other.envelope_key && get_order(self) > get_order(other)
    }
}

/// The state of the application's metrics in one list. Its size does not depend on the list's.
#[derive(Serialize, Deserialize)]
pub(crate) struct MetricList {
    pub version: ListVersion,
    /// The hash of the IDs of the application's metrics.
    application_hash: [u8; 32],
    /// Includes `retired_ids`.
    unlisted_ids: BTreeSet<MetricId>,
    retired_ids: BTreeSet<MetricId>,
}

impl MetricList {
    pub fn new(
        version: ListVersion,
        configuration: &EpochConfiguration,
        metrics: &[Metric],
    ) -> Self {
        let ids = BTreeSet::from_iter(metrics.iter().map(Metric::id));
        Self {
            version,
            application_hash: hash_ids(&ids),
            unlisted_ids: &ids - &configuration.metric_ids,
            retired_ids: &ids & &configuration.retired_metric_ids,
        }
    }

    /// Sets the IDs of `configuration`, which came without its list of `version`. Returns false if
    /// the client needs that list.
    pub fn restore_ids(
        &mut self,
        version: ListVersion,
        configuration: &mut EpochConfiguration,
        metrics: &[Metric],
    ) -> bool {
        let ids = BTreeSet::from_iter(metrics.iter().map(Metric::id));
        let is_newer = self.version.is_newer_than(&version);
        if self.application_hash != hash_ids(&ids)
            || !is_newer && self.version.summary != version.summary
        {
            return false;
        }
        if !is_newer {
            self.version = version;
        }
        configuration.metric_ids = &ids - &self.unlisted_ids;
        configuration.retired_metric_ids = self.retired_ids.clone();
        true
    }
}

fn hash_ids(ids: &BTreeSet<MetricId>) -> [u8; 32] {
    Sha256::digest(Vec::from_iter(ids.iter().flat_map(|id| id.0))).into()
}
