//! Finds the gaps of the report log that the metadata has forgotten.
//!
//! A gap opens while the store is down, so only the nodes record it, and old copies of their disks
//! look complete. The randomness replicas therefore keep each gap too. See `journal/forgotten-gaps.md`.

use std::collections::BTreeSet;

use asterism_protocol::{Gap, GapsDocument, MAX_GAP_COUNT};

use super::{RollbackDetector, RollbackScope};
use crate::metadata::{Metadata, RebuildChange};
use crate::tuning::TICK_INTERVAL_MS;

/// Leaves space for the other epochs. Any one open gap has the effect of all.
const MAX_GAPS_PER_EPOCH: usize = 16;
/// How long a vote waits for any collector to ask the replicas.
const ANSWER_TIMEOUT_TICKS: u64 = 5000 / TICK_INTERVAL_MS;
const REQUEST_INTERVAL_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct WitnessedGaps {
    /// The gaps of the replicas' last answer. `None` until the collector has tried to reach them.
    pub answer: Option<Vec<Gap>>,
    /// Those that the metadata may lack.
    missing_gaps: Vec<Gap>,
    next_request_ms: u64,
}

impl RollbackDetector {
    /// See [`asterism_cluster_api::Cluster::sync_gaps`].
    pub fn sync_gaps(
        &mut self,
        scope: &mut RollbackScope,
        witnessed: Option<GapsDocument>,
    ) -> Option<GapsDocument> {
        let document = create_document(
            scope
                .get_known_metadata()
                .filter(|own| own.facts.is_enabled)?,
        );
        if let Some(witnessed) = witnessed.filter(|other| other.log_id == document.log_id) {
            let was_checked = self.has_checked_gaps();
            self.gaps.missing_gaps.clone_from(&witnessed.gaps);
            let is_first = self.gaps.answer.replace(witnessed.gaps).is_none();
            self.tick_witnessed_gaps(scope);
            if is_first || was_checked != self.has_checked_gaps() {
                scope.peers.request_pings();
            }
        }
        Some(document)
    }

    /// Returns whether the metadata has every gap that the randomness replicas have shown to this
    /// process. It is false until the collector has tried to reach them.
    pub fn has_checked_gaps(&self) -> bool {
        self.gaps.answer.is_some() && self.gaps.missing_gaps.is_empty()
    }

    /// Returns false if the replicas have a gap that the metadata on this disk lacks, or may still show
    /// one. The log then cannot prove that the disk is current.
    pub(super) fn knows_witnessed_gaps(&self, scope: &RollbackScope) -> bool {
        let peers = scope.peers.addresses().keys();
        let answers = peers.filter_map(|&node| scope.get_evidence(node)?.witnessed_gaps.as_ref());
        let answers = Vec::from_iter(answers.chain(&self.gaps.answer));
        let is_known = |gap: &Gap| {
            let record =
                (scope.get_known_metadata()).and_then(|known| known.epochs.get(&gap.epoch));
            scope.is_close_known(gap.epoch) || record.is_some_and(|record| !record.lacks_gap(gap))
        };
        (!answers.is_empty() || self.tick_count >= ANSWER_TIMEOUT_TICKS)
            && answers.into_iter().flatten().all(is_known)
    }

    pub(super) fn tick_witnessed_gaps(&mut self, scope: &mut RollbackScope) {
        let (Some(metadata), gaps) = (scope.sync.metadata(), &mut self.gaps.missing_gaps) else {
            return;
        };
        let mut skipped_epochs = BTreeSet::new();
        gaps.retain(|gap| match metadata.epochs.get(&gap.epoch) {
            Some(record) => record.lacks_gap(gap),
            None if gap.epoch < metadata.expired_below => false,
            None if metadata.is_closed(gap.epoch) => {
                skipped_epochs.insert(gap.epoch);
                false
            }
            None => true,
        });
        let now_ms = scope.context.now_ms();
        let mut epochs = gaps.iter().map(|gap| gap.epoch);
        if now_ms >= self.gaps.next_request_ms
            && epochs.any(|epoch| metadata.epochs.contains_key(&epoch))
        {
            self.gaps.next_request_ms = now_ms + REQUEST_INTERVAL_MS;
            // This node's copy of the metadata may only lag, and the request then changes nothing.
            tracing::info!(
                ?gaps,
                "the randomness replicas have gaps that this node lacks"
            );
            (scope.context).commit_rebuild_change(RebuildChange::RestoreGaps(gaps.clone()));
        }
        // Only an incident can mark an epoch that has no record.
        if !skipped_epochs.is_empty() {
            let state = &mut scope.state.current;
            let found_forks = state.rollback.found_forks.entry(state.node_id);
            found_forks.or_default().extend(skipped_epochs);
        }
    }
}

fn create_document(metadata: &Metadata) -> GapsDocument {
    let gaps = (metadata.iterate_live_epochs())
        .flat_map(|(epoch, record)| record.log.iterate_gaps(epoch).take(MAX_GAPS_PER_EPOCH));
    GapsDocument {
        log_id: metadata.facts.cluster_id,
        gaps: gaps.take(MAX_GAP_COUNT).collect(),
    }
}
