//! Marks the epochs of a vote that neither a witness nor the report log has verified.
//!
//! The disk is probably current, and the witness can still prove that. So the mark waits for the
//! epoch's close. The peers store the record of the vote too, in case this node is down by then.

use std::collections::BTreeSet;

use asterism_cluster_api::{EpochState, NodeId};
use asterism_protocol::Epoch;

use super::{RollbackDetector, RollbackScope};
use crate::message::UnverifiedVote;
use crate::metadata::{EpochRecord, Metadata, RebuildChange};

const REQUEST_INTERVAL_MS: u64 = 1000;

impl RollbackDetector {
    pub(super) fn tick_deferred_marks(&mut self, scope: &mut RollbackScope) {
        let Some(metadata) = scope.sync.metadata() else {
            return;
        };
        let state = &mut scope.state.current;
        let mut marks = Vec::new();
        for (&node, disks) in &state.peer_disks {
            let starts = disks
                .iter()
                .flat_map(|disk| &disk.starts.unwitnessed_starts);
            let votes = starts.flat_map(|start| start.unverified_votes.values());
            let epochs = votes.flat_map(|vote| &vote.epochs);
            let epochs = epochs.filter(|&&epoch| metadata.epochs.contains_key(&epoch));
            marks.extend(epochs.map(|&epoch| (node, epoch)));
        }
        for start in &mut state.rollback.unwitnessed_starts {
            start.unverified_votes.retain(|_, vote| {
                // A witness that finds a loss marks the epochs by itself.
                vote.witnesses.retain(|&node, disk_id| {
                    let ping = scope.peers.get_last_ping(node);
                    !scope.peers.has_verified(node, self.boot_id)
                        || ping.map(|(ping, _)| ping.disk_id) != *disk_id
                });
                if vote.witnesses.len() < vote.required_count {
                    return false;
                }
                marks.extend(vote.epochs.iter().map(|&epoch| (state.node_id, epoch)));
                // The node state keeps the mark of any other epoch from now on.
                vote.epochs.retain(|&epoch| {
                    !has_ended(metadata, epoch)
                        || metadata.epochs.get(&epoch).is_some_and(awaits_record)
                });
                !vote.epochs.is_empty()
            });
        }
        marks.retain(|&(_, epoch)| has_ended(metadata, epoch));
        let now_ms = scope.context.now_ms();
        let is_request_due = now_ms >= self.next_mark_request_ms;
        for (node, epoch) in BTreeSet::from_iter(marks) {
            match metadata.epochs.get(&epoch) {
                Some(record) if awaits_record(record) && is_request_due => {
                    self.next_mark_request_ms = now_ms + REQUEST_INTERVAL_MS;
                    (scope.context).commit_rebuild_change(RebuildChange::RecordUnverified(epoch));
                    continue;
                }
                Some(record) if record.is_logged() || record.has_lost_reports => continue,
                _ => {}
            }
            let found_forks = &mut scope.state.current.rollback.found_forks;
            if found_forks.entry(node).or_default().insert(epoch) {
                scope.state.request_save();
                scope.peers.request_pings();
            }
        }
    }
}

impl RollbackScope<'_> {
    /// Describes a vote whose `epochs` are complete unless `required_count` of `witnesses` have
    /// entries that the voters lack.
    pub(super) fn create_unverified_vote(
        &self,
        epochs: BTreeSet<Epoch>,
        witnesses: &BTreeSet<NodeId>,
        required_count: usize,
    ) -> UnverifiedVote {
        let get_disk_id = |node| Some(self.state.current.peer_disks.get(node)?.last()?.disk_id);
        UnverifiedVote {
            epochs,
            witnesses: witnesses
                .iter()
                .map(|node| (*node, get_disk_id(node)))
                .collect(),
            required_count,
        }
    }
}

/// Returns whether the epoch's log has a gap, and the metadata does not know of the vote.
fn awaits_record(record: &EpochRecord) -> bool {
    record.is_logged()
        && record.log.has_gap()
        && !record.is_unverified()
        && !record.has_lost_reports
}

fn has_ended(metadata: &Metadata, epoch: Epoch) -> bool {
    match metadata.epochs.get(&epoch) {
        Some(record) => record.state >= EpochState::Closing,
        None => epoch < metadata.next_epoch,
    }
}
