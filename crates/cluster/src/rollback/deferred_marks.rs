//! Marks the epochs whose log has a gap, and those of the votes that release 0.4.0-dev has cast
//! after a timeout.
//!
//! That release deferred their marks until the close, since a witness could still verify the disk.
//! The peers store the record of such a vote too, in case its node is down by then.

use std::collections::BTreeSet;

use asterism_cluster_api::{EpochState, NodeId};
use asterism_protocol::Epoch;

use super::fork::UNKNOWN_NODE;
use super::{RollbackDetector, RollbackScope};
use crate::message::RollbackRisk;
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
            for start in starts {
                let epochs = start
                    .unverified_votes
                    .values()
                    .flat_map(|vote| &vote.epochs);
                let epochs = epochs.filter(|&&epoch| metadata.epochs.contains_key(&epoch));
                marks.extend(epochs.map(|&epoch| (select_suspect(node, start.risk), epoch)));
            }
        }
        for start in &mut state.rollback.unwitnessed_starts {
            let suspect = select_suspect(state.node_id, start.risk);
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
                marks.extend(vote.epochs.iter().map(|&epoch| (suspect, epoch)));
                // The node state keeps the mark of any other epoch from now on. A logged one can get a
                // gap until it is closed, if the store returns without its objects.
                vote.epochs.retain(|&epoch| {
                    !has_ended(metadata, epoch)
                        || metadata.epochs.get(&epoch).is_some_and(|record| {
                            record.is_logged() && record.state != EpochState::Closed
                        })
                });
                !vote.epochs.is_empty()
            });
        }
        marks.retain(|&(_, epoch)| has_ended(metadata, epoch));
        for (node, epoch) in BTreeSet::from_iter(marks) {
            self.poll_unverified_record(scope, epoch);
            let record = (scope.sync.metadata()).and_then(|metadata| metadata.epochs.get(&epoch));
            if record.is_some_and(|record| record.is_logged() || record.has_lost_reports) {
                continue;
            }
            let found_forks = &mut scope.state.current.rollback.found_forks;
            if found_forks.entry(node).or_default().insert(epoch) {
                scope.state.request_save();
                scope.peers.request_pings();
            }
        }
    }

    /// Requests the mark for an unverified vote in `epoch`, if its log has a gap. Returns true once
    /// no request is needed.
    pub(super) fn poll_unverified_record(
        &mut self,
        scope: &mut RollbackScope,
        epoch: Epoch,
    ) -> bool {
        let record = (scope.sync.metadata()).and_then(|metadata| metadata.epochs.get(&epoch));
        if !record.is_some_and(awaits_record) {
            return true;
        }
        let (due_ms, now_ms) = (
            self.mark_requests_ms.entry(epoch).or_default(),
            scope.context.now_ms(),
        );
        if now_ms >= *due_ms {
            *due_ms = now_ms + REQUEST_INTERVAL_MS;
            (scope.context).commit_rebuild_change(RebuildChange::RecordUnverified(epoch));
        }
        false
    }
}

/// Every voter of an unverified majority has restarted, so only the trace of a copy points to one.
pub(super) fn select_suspect(node: NodeId, risk: RollbackRisk) -> NodeId {
    match risk {
        RollbackRisk::Copied => node,
        _ => UNKNOWN_NODE,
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
