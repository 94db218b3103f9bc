//! The progress of unfinished imports, which lets a repeated one skip what it has sent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use asterism_protocol::{Epoch, MetricId};
use serde::{Deserialize, Serialize};

use crate::{ClientError, Result};

pub type ContentDigest = [u8; 32];

/// What to do with measurements whose epoch closed before their outcome was known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnconfirmedAction {
    /// Send them in the current epoch. Some may then count in both epochs.
    Resend,
    /// Continue after them. Some may then count in no epoch.
    Skip,
}

/// Saved in one write with the outbox.
#[derive(Default, Serialize, Deserialize)]
pub struct Imports {
    #[serde(skip)]
    current_digest: Option<ContentDigest>,
    by_digest: BTreeMap<ContentDigest, Import>,
    /// The imports that a release up to 0.3.1 left unfinished.
    migrated_digests: BTreeSet<ContentDigest>,
    /// The epoch in which each import of totals first sealed a report. It follows the state, from version 5.
    #[serde(skip)]
    pub first_epochs: BTreeMap<ContentDigest, Epoch>,
}

#[derive(Default, Serialize, Deserialize)]
struct Import {
    sealed_count: usize,
    /// The last sealed measurements, until all of their reports are acknowledged.
    chunk: Option<Chunk>,
}

#[derive(Serialize, Deserialize)]
struct Chunk {
    start_index: usize,
    /// The outbox has at most one chunk of each metric. `None` once it has dropped this one.
    metric_id: Option<MetricId>,
}

/// The result of sending all of the outbox's reports of one metric.
#[derive(Clone, Copy)]
pub enum ChunkOutcome {
    Acknowledged,
    /// It is certain that no report counts.
    Refused,
    /// Some reports were refused, and some may count.
    Unconfirmed,
}

/// An import of releases 0.1.0 to 0.3.0.
#[derive(Deserialize)]
pub struct ImportV1 {
    content_digest: ContentDigest,
    sealed_count: usize,
}

impl Imports {
    /// `pending_id` is the metric of the outbox's last report.
    pub fn from_version_1(
        current: Option<ImportV1>,
        suspended: BTreeMap<ContentDigest, usize>,
        pending_id: Option<MetricId>,
    ) -> Self {
        let mut imports = Self::default();
        for (digest, sealed_count) in suspended {
            imports.by_digest.entry(digest).or_default().sealed_count = sealed_count;
        }
        if let Some(current) = current {
            // Those releases did not store where the chunk starts.
            let chunk = pending_id.map(|metric_id| Chunk {
                start_index: 0,
                metric_id: Some(metric_id),
            });
            let import = Import {
                sealed_count: current.sealed_count,
                chunk,
            };
            imports.by_digest.insert(current.content_digest, import);
        }
        imports.mark_all_migrated();
        imports
    }

    pub fn mark_all_migrated(&mut self) {
        self.migrated_digests.extend(self.by_digest.keys());
    }

    /// Assigns `epoch` to the imports of a release that stored none.
    pub fn assign_first_epochs(&mut self, epoch: Epoch) {
        let imports = (self.by_digest.iter()).filter(|(_, import)| import.sealed_count > 0);
        self.first_epochs = imports.map(|(&digest, _)| (digest, epoch)).collect();
    }

    /// Binds the current import to `epoch`, or fails if it has sealed reports in another one.
    pub fn bind_epoch(&mut self, epoch: Epoch) -> Result<()> {
        let entry = self.current_digest.map(|own| self.first_epochs.entry(own));
        match entry.map_or(epoch, |entry| *entry.or_insert(epoch)) {
            first_epoch if first_epoch == epoch => Ok(()),
            first_epoch => Err(ClientError::ImportEpochEnded(first_epoch)),
        }
    }

    /// Returns the number of measurements that an earlier import of `digest` has sealed.
    pub fn begin_import(&mut self, digest: ContentDigest) -> usize {
        self.current_digest = Some(digest);
        self.by_digest.retain(|_, import| import.sealed_count > 0);
        self.by_digest.entry(digest).or_default().sealed_count
    }

    pub fn get_migrated_count(&self) -> usize {
        let imports =
            (self.migrated_digests.iter()).filter_map(|digest| self.by_digest.get(digest));
        imports.map(|import| import.sealed_count).sum()
    }

    pub fn dismiss_migrated_import(&mut self) {
        self.migrated_digests.clear();
    }

    /// Fails unless every report of the current import is acknowledged.
    pub fn check_acknowledged(&self) -> Result<()> {
        let import = (self.current_digest).and_then(|digest| self.by_digest.get(&digest));
        match import.and_then(Import::get_chunk_range) {
            Some(indexes) => Err(ClientError::Unconfirmed(indexes)),
            None => Ok(()),
        }
    }

    /// Returns the number of measurements to skip.
    pub fn resolve_unconfirmed(&mut self, action: UnconfirmedAction) -> usize {
        let Some(import) = self.get_current() else {
            return 0;
        };
        let chunk = import.chunk.take_if(|chunk| chunk.metric_id.is_none());
        if let (Some(chunk), UnconfirmedAction::Resend) = (chunk, action) {
            import.sealed_count = chunk.start_index;
        }
        import.sealed_count
    }

    pub fn finish_import(&mut self) {
        if let Some(digest) = self.current_digest.take() {
            self.by_digest.remove(&digest);
            self.migrated_digests.remove(&digest);
            self.first_epochs.remove(&digest);
        }
    }

    /// `pending_id` is the metric of the measurements, if the outbox has reports of them.
    pub fn record_sealed(&mut self, measurement_count: usize, pending_id: Option<MetricId>) {
        if let Some(import) = self.get_current() {
            import.chunk = pending_id.map(|metric_id| Chunk {
                start_index: import.sealed_count,
                metric_id: Some(metric_id),
            });
            import.sealed_count += measurement_count;
        }
    }

    pub fn record_outcome(&mut self, metric_id: MetricId, outcome: ChunkOutcome) {
        for import in self.by_digest.values_mut() {
            let chunk = (import.chunk).take_if(|chunk| chunk.metric_id == Some(metric_id));
            match (chunk, outcome) {
                (Some(chunk), ChunkOutcome::Refused) => import.sealed_count = chunk.start_index,
                (Some(chunk), ChunkOutcome::Unconfirmed) => {
                    import.chunk = Some(Chunk {
                        metric_id: None,
                        ..chunk
                    })
                }
                _ => {}
            }
        }
    }

    fn get_current(&mut self) -> Option<&mut Import> {
        self.by_digest.get_mut(&self.current_digest?)
    }
}

impl Import {
    fn get_chunk_range(&self) -> Option<Range<usize>> {
        Some(self.chunk.as_ref()?.start_index..self.sealed_count)
    }
}
