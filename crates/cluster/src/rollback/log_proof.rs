//! Lets the report log take the place of a witness that is down.
//!
//! The log has the position of each acknowledged report, except for the last objects of each
//! stream. If the running nodes have those positions, a restarted replica may vote. A replay then
//! submits the last objects again, and reads wait for it.

use std::collections::BTreeMap;

use asterism_cluster_api::EpochState;
use asterism_protocol::Epoch;
use asterism_report_log::{StoreResponse, StreamEnd, StreamId};
use asterism_shard::{Position, ShardId};

use super::store_scan::StoreContent;
use super::{RollbackDetector, RollbackScope};
use crate::facts::LoggedFacts;
use crate::history::Timelines;
use crate::ids::RaftGroupId;
use crate::metadata::{EpochRecord, Metadata, RebuildChange};

/// A request that is not committed after this time is repeated.
const REPLAY_REQUEST_TIMEOUT_MS: u64 = 3000;

pub(super) struct ReplayRequest {
    /// [`EpochRecord::replay_count`] before the first attempt.
    initial_count: u64,
    next_attempt_ms: u64,
}

impl RollbackDetector {
    pub fn handle_store_response(
        &mut self,
        scope: &mut RollbackScope,
        boot_id: u64,
        response: StoreResponse,
    ) {
        if boot_id == self.boot_id {
            self.scan.handle_response(response);
            self.scan.poll_request(scope.context, boot_id);
        }
    }

    /// Returns whether the voters that have answered have everything that the store knows of.
    ///
    /// It is one answer for the whole disk: if a shard shows that the disk is old, a vote in the
    /// metadata group could fork that too.
    pub(super) fn is_store_covered(&self, scope: &RollbackScope) -> bool {
        let Some(content) = self.scan.get_content() else {
            return false;
        };
        let mut live_epochs =
            (scope.get_known_metadata().into_iter()).flat_map(Metadata::iterate_live_epochs);
        // A marker follows the commit of the state `Closing`, and precedes that of the close.
        let is_closing = |epoch| {
            let record = (scope.get_known_metadata()).and_then(|known| known.epochs.get(&epoch));
            record.is_some_and(|record| record.state == EpochState::Closing)
        };
        self.is_snapshot_covered(scope, &content.facts)
            && (content.closes.iter())
                .all(|&epoch| scope.is_close_known(epoch) || is_closing(epoch))
            && live_epochs.all(|(epoch, record)| {
                scope.is_close_known(epoch) || has_recorded_objects(content, epoch, record)
            })
            && (content.streams.iter()).all(|(&epoch, streams)| {
                scope.is_close_known(epoch) || self.are_streams_covered(scope, epoch, streams)
            })
    }

    /// Otherwise a witness may have a key or a command that the voters lack.
    fn is_snapshot_covered(&self, scope: &RollbackScope, facts: &LoggedFacts) -> bool {
        let Some(snapshot) = &facts.snapshot else {
            return facts.sequence == 0;
        };
        // A node that has read the metadata has that group's proof already.
        scope.sync.metadata().is_some()
            || (snapshot.position)
                .is_none_or(|position| self.has_position(scope, RaftGroupId::Metadata, &position))
    }

    /// Returns whether this node or a voter that has answered has the entry of `group` at `position`.
    fn has_position(&self, scope: &RollbackScope, group: RaftGroupId, position: &Position) -> bool {
        let mut timelines = self.quarantine.iterate_timelines(group);
        timelines.any(|timelines| timelines.contains(position))
            || self.get_log_timelines(scope, group).contains(position)
    }

    fn are_streams_covered(
        &self,
        scope: &RollbackScope,
        epoch: Epoch,
        streams: &BTreeMap<StreamId, StreamEnd>,
    ) -> bool {
        let record = scope
            .get_known_metadata()
            .and_then(|known| known.epochs.get(&epoch));
        let is_covered = |(shard, position): (ShardId, Position)| {
            let group = RaftGroupId::Shard(epoch, shard);
            // An old disk may have lost a replica together with the record that assigned it.
            let is_irrelevant = record.is_some_and(|record| {
                position.generation < record.generation
                    || position.generation == record.generation
                        && !scope.state.current.replicas.contains_key(&group)
            });
            is_irrelevant || self.has_position(scope, group, &position)
        };
        let mut summaries = streams.values().map(|end| end.summary.as_ref());
        (record.is_some() || self.quarantine.has_peer_replica(epoch))
            && summaries.all(|summary| {
                summary.is_ok_and(|summary| summary.iterate_positions().all(is_covered))
            })
    }

    /// Returns the timelines of the log of this node's replica of `group`, whether or not it runs.
    pub(super) fn get_log_timelines(&self, scope: &RollbackScope, group: RaftGroupId) -> Timelines {
        match scope.replicas.get(&group) {
            Some(replica) => replica.compute_log_timelines(),
            None => (self.boot_logs.get(&group))
                .map_or_else(Timelines::default, |log| log.timelines.clone()),
        }
    }

    /// Returns true once a replay of `epoch` is requested after this start, or no replay can run.
    pub(super) fn poll_replay(&mut self, scope: &mut RollbackScope, epoch: Epoch) -> bool {
        let Some(metadata) = scope.sync.metadata() else {
            return true;
        };
        let record = metadata.epochs.get(&epoch);
        let Some(record) = record.filter(|record| record.is_rebuildable()) else {
            return true;
        };
        let request = self.replay_requests.entry(epoch).or_insert(ReplayRequest {
            initial_count: record.replay_count(),
            next_attempt_ms: 0,
        });
        let (is_committed, now_ms) = (
            record.replay_count() != request.initial_count,
            scope.context.now_ms(),
        );
        if !is_committed && now_ms >= request.next_attempt_ms {
            request.next_attempt_ms = now_ms + REPLAY_REQUEST_TIMEOUT_MS;
            scope
                .context
                .commit_rebuild_change(RebuildChange::RequestReplay(epoch));
        }
        is_committed
    }
}

/// Returns false for a store that has lost objects, such as an emptied bucket.
fn has_recorded_objects(content: &StoreContent, epoch: Epoch, record: &EpochRecord) -> bool {
    let streams = content.streams.get(&epoch);
    record.log.iterate_recorded_counts().all(|(stream, count)| {
        let end = streams.and_then(|streams| streams.get(&stream));
        end.map_or(0, |end| end.object_count) >= count
    })
}

impl RollbackScope<'_> {
    /// Returns whether the report log has every acknowledged report that a vote in `group` can lose.
    pub(super) fn is_fully_logged(&self, group: RaftGroupId) -> bool {
        let mut epochs =
            (self.get_known_metadata().into_iter()).flat_map(Metadata::iterate_live_epochs);
        self.context.has_report_log
            && epochs.all(|(epoch, record)| {
                group.epoch().is_some_and(|own| own != epoch) || record.is_fully_logged()
            })
    }

    /// The metadata on the disk is all that a node has before its group has a leader.
    pub(super) fn get_known_metadata(&self) -> Option<&Metadata> {
        let metadata = self.sync.metadata().or(self.state.metadata_copy.metadata());
        metadata.map(|metadata| &**metadata)
    }

    pub(super) fn is_close_known(&self, epoch: Epoch) -> bool {
        let mut pings =
            (self.peers.addresses().keys()).filter_map(|&node| self.peers.get_last_ping(node));
        self.state.current.tombstone.contains(epoch)
            || pings.any(|(ping, _)| ping.tombstone.contains(epoch))
    }
}

impl EpochRecord {
    /// Returns whether the log has every acknowledged report of the epoch.
    pub(crate) fn is_fully_logged(&self) -> bool {
        self.is_logged() && !self.log.has_gap()
    }
}
