//! Stores the gaps of the report log at the randomness replicas, and finds those that the metadata
//! has forgotten.
//!
//! A gap opens while the store is down, so only the nodes record it, and old copies of their disks
//! look complete. See `journal/forgotten-gaps.md`.

use std::collections::BTreeSet;

use asterism_cluster_api::{Cause, CauseCode, GapAnswers, GapRequest, NodeId};
use asterism_protocol::{Gap, GapsDocument};

use super::fork::UNKNOWN_NODE;
use super::quarantine::WITNESS_TIMEOUT_MS;
use super::{RollbackDetector, RollbackScope};
use crate::metadata::{GapCheck, GapCheckState, Metadata, RebuildChange};

const REQUEST_INTERVAL_MS: u64 = 1000;
/// A check normally passes within this time, and then raises no cause.
const ALERT_DELAY_MS: u64 = 5000;

#[derive(Default)]
pub(super) struct WitnessedGaps {
    /// The latest answers of a read quorum to this node's collector.
    quorum: Option<GapAnswers>,
    /// When this node or a peer last had a read quorum, or 0. The timeout counts from there, so the
    /// wait of the reads does not add to that of a vote.
    last_quorum_ms: u64,
    /// The time since then, at the last tick.
    quorum_age_ms: u64,
    /// The gaps of any answer that the metadata may lack.
    missing_gaps: GapsDocument,
    next_restore_ms: u64,
    /// The last proposal, and when it may be repeated.
    proposal: (GapCheck, u64),
}

impl RollbackDetector {
    /// See [`asterism_cluster_api::Cluster::create_gap_request`].
    pub fn create_gap_request(
        scope: &RollbackScope,
        is_own_gap: impl Fn(&Gap) -> bool,
    ) -> Option<GapRequest> {
        let metadata = (scope.get_known_metadata()).filter(|own| own.facts.is_enabled)?;
        Some(GapRequest {
            document: metadata.create_gaps_document(is_own_gap),
            check_version: (scope.sync.metadata())
                .and_then(|metadata| metadata.gap_check.get_pending_version()),
            start_ms: scope.context.now_ms(),
        })
    }

    /// See [`asterism_cluster_api::Cluster::report_gap_answers`].
    pub fn record_gap_answers(&mut self, scope: &mut RollbackScope, answers: GapAnswers) {
        let gaps = &mut self.gaps;
        gaps.missing_gaps.merge_gaps(&answers.gaps);
        let start_ms = answers.request.start_ms;
        if answers.has_read_quorum()
            && (gaps.quorum.as_ref()).is_none_or(|last| last.request.start_ms <= start_ms)
        {
            (gaps.quorum, gaps.last_quorum_ms) = (Some(answers), scope.context.now_ms());
        }
        self.tick_witnessed_gaps(scope);
    }

    /// Returns whether this node's collector reaches a read quorum of the randomness replicas.
    pub(super) fn has_gap_quorum(&self, now_ms: u64) -> bool {
        (self.gaps.quorum.as_ref())
            .is_some_and(|answers| now_ms < answers.request.start_ms + ALERT_DELAY_MS)
    }

    /// Returns the gaps that a read quorum has shown since the start of the process of `peer`.
    pub(super) fn list_witnessed_gaps(&self, peer: NodeId) -> Option<Vec<Gap>> {
        let (answers, run) = self.gaps.quorum.as_ref().zip(self.peer_runs.get(&peer))?;
        (answers.request.start_ms >= run.first_ping_ms).then(|| answers.gaps.clone())
    }

    /// Returns false if the replicas have a gap that the metadata on this disk lacks, or may still show
    /// one. The log then cannot prove that the disk is current.
    pub(super) fn knows_witnessed_gaps(&self, scope: &RollbackScope) -> bool {
        let peers = (scope.peers.addresses().keys())
            .filter(|&&node| scope.peers.has_verified(node, self.boot_id));
        let answers = peers.filter_map(|&node| scope.get_evidence(node)?.witnessed_gaps.as_ref());
        let answers = Vec::from_iter(answers.chain(self.gaps.quorum.iter().map(|own| &own.gaps)));
        let is_known = |gap: &Gap| {
            let record =
                (scope.get_known_metadata()).and_then(|known| known.epochs.get(&gap.epoch));
            scope.is_close_known(gap.epoch) || record.is_some_and(|record| !record.lacks_gap(gap))
        };
        // The replicas keep the gaps by the ID of the log, which this disk may not have yet.
        let has_log_id = (scope.get_known_metadata()).is_some_and(|known| known.facts.is_enabled);
        (!answers.is_empty() || !has_log_id) && answers.into_iter().flatten().all(is_known)
    }

    pub(super) fn tick_witnessed_gaps(&mut self, scope: &mut RollbackScope) {
        let now_ms = scope.context.now_ms();
        if (scope.peers.iterate_nodes())
            .filter_map(|node| scope.peers.get_ping(node, now_ms))
            .any(|(ping, _)| ping.rollback.has_gap_quorum)
        {
            self.gaps.last_quorum_ms = now_ms;
        }
        self.gaps.quorum_age_ms = now_ms - self.gaps.last_quorum_ms;
        self.gaps.restore_gaps(scope);
        self.gaps.finish_check(scope);
    }

    pub(super) fn describe_gap_check(&self, metadata: &Metadata) -> Option<Cause> {
        let epochs = metadata.iterate_live_epochs();
        let epochs = epochs.filter(|(_, record)| record.rebuild.gap_check != GapCheckState::Passed);
        let epochs = Vec::from_iter(epochs.map(|(epoch, _)| epoch));
        let message = "Only a majority of the randomness replicas can show whether the restarted \
                       nodes have lost reports; reads wait for it for up to 8 minutes, and the \
                       epochs then show as incomplete until it answers";
        (!epochs.is_empty() && self.gaps.quorum_age_ms >= ALERT_DELAY_MS)
            .then(|| Cause::new(CauseCode::WitnessMissing, message).with_epochs(epochs))
    }
}

impl WitnessedGaps {
    fn restore_gaps(&mut self, scope: &mut RollbackScope) {
        let (Some(metadata), gaps) = (scope.sync.metadata(), &mut self.missing_gaps.gaps) else {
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
        if now_ms >= self.next_restore_ms
            && epochs.any(|epoch| metadata.epochs.contains_key(&epoch))
        {
            self.next_restore_ms = now_ms + REQUEST_INTERVAL_MS;
            // This node's copy of the metadata may only lag, and the request then changes nothing.
            tracing::info!(
                ?gaps,
                "the randomness replicas have gaps that this node lacks"
            );
            (scope.context).commit_rebuild_change(RebuildChange::RestoreGaps(gaps.clone()));
        }
        // Only an incident can mark an epoch that has no record.
        if !skipped_epochs.is_empty() {
            let found_forks = scope.state.current.rollback.found_forks.entry(UNKNOWN_NODE);
            found_forks.or_default().extend(skipped_epochs);
        }
    }

    /// Proposes that the pending check has passed or is overdue.
    fn finish_check(&mut self, scope: &mut RollbackScope) {
        let (Some(metadata), now_ms) = (scope.sync.metadata(), scope.context.now_ms()) else {
            return;
        };
        let Some(version) = metadata.gap_check.get_pending_version() else {
            return;
        };
        let is_answered =
            (self.quorum.iter()).any(|answers| answers.request.check_version == Some(version));
        // An epoch that starts later is marked at its creation, and nothing may wait for that.
        let current_epochs = metadata.settings.get_epochs_at(scope.context.now.unix_ms);
        let is_restored = (self.missing_gaps.gaps.iter())
            .all(|gap| gap.epoch > current_epochs && !metadata.epochs.contains_key(&gap.epoch));
        let state = if is_answered && is_restored {
            GapCheckState::Passed
        } else if self.quorum_age_ms >= WITNESS_TIMEOUT_MS {
            GapCheckState::Overdue
        } else {
            return;
        };
        let (update, (last_update, due_ms)) = (GapCheck { version, state }, self.proposal);
        if update != metadata.gap_check && (update != last_update || now_ms >= due_ms) {
            self.proposal = (update, now_ms + REQUEST_INTERVAL_MS);
            (scope.context).commit_rebuild_change(RebuildChange::UpdateGapCheck(update));
        }
    }
}
