//! Marks the epochs of a vote that neither a witness nor the report log has verified.
//!
//! The disk is probably current, and the witness can still prove that. So the mark waits for the
//! epoch's close. The peers store the record of the vote too, in case this node is down by then.

use std::collections::BTreeSet;

use asterism_cluster_api::{EpochState, NodeId};
use asterism_protocol::Epoch;

use super::{RollbackDetector, RollbackScope};
use crate::message::UnverifiedVote;
use crate::metadata::Metadata;

impl RollbackDetector {
    pub(super) fn tick_deferred_marks(&self, scope: &mut RollbackScope) {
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
                let ended = vote
                    .epochs
                    .extract_if(.., |&epoch| has_ended(metadata, epoch));
                marks.extend(ended.map(|epoch| (state.node_id, epoch)));
                !vote.epochs.is_empty()
            });
        }
        marks.retain(|&(_, epoch)| {
            let record = metadata.epochs.get(&epoch);
            has_ended(metadata, epoch)
                && record.is_none_or(|record| {
                    // A rebuild marks a gap by itself.
                    !record.has_lost_reports && !record.is_fully_logged() && !record.is_rebuilding()
                })
        });
        for (node, epoch) in marks {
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

fn has_ended(metadata: &Metadata, epoch: Epoch) -> bool {
    match metadata.epochs.get(&epoch) {
        Some(record) => record.state >= EpochState::Closing,
        None => epoch < metadata.next_epoch,
    }
}
