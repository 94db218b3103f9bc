//! The metadata leader's record of the streams' lengths, which shows that the store has lost the
//! newest objects.
//!
//! The writers and the shards' replicas know the lengths, and each node reports those that the
//! metadata lacks. The leader commits them periodically, and before a rebuild deletes the replicas.
//! If the rebuild is only due to a lost majority, it also looks for each stream's last object.
//! A missing one is a gap, which cancels the rebuild, because the survivors have more than the log.

use std::collections::{BTreeMap, BTreeSet};

use asterism_protocol::Epoch;
use asterism_report_log::{ObjectId, StoreRequest, StoreResponse};

use super::{RebuildCall, RebuildInputs};
use crate::calls::Continuation;
use crate::context::Context;
use crate::history::{StreamLength, StreamLengths};
use crate::ids::RaftGroupId;
use crate::message::Request;
use crate::metadata::{EpochRecord, LogChange, Metadata, NodeReport};
use crate::replica::ReplicaSet;
use crate::report_log::LogWriter;
use crate::store_calls::StoreContinuation;
use crate::time::Interval;

/// Each change makes every node save the metadata, so it follows a growing stream at this interval.
const COMMIT_INTERVAL_MS: u64 = 30_000;
const POLL_INTERVAL_MS: u64 = 250;
/// A rebuild waits this long for a node that is up, but does not read the metadata. If that node's
/// report comes later and names a missing object, it marks the epoch.
const REPORT_TIMEOUT_MS: u64 = 2000;

pub(crate) type EpochLengths = BTreeMap<Epoch, StreamLengths>;

#[derive(Default)]
pub(super) struct LengthRecorder {
    poll_interval: Interval,
    is_committing: bool,
    next_commit_ms: u64,
    /// New streams wait for this time after the disks were full. A drain then has little space, and
    /// each change of the metadata uses some.
    min_commit_ms: u64,
    /// By epoch and generation, for each rebuild that is due.
    checks: BTreeMap<(Epoch, u32), Check>,
}

enum Check {
    /// Waits for the reports of this metadata version, until this time.
    Collecting(u64, u64),
    /// Has the lengths in those reports.
    Committing(StreamLengths),
    /// Has the ID of its requests to the store, and the number of those that are not answered.
    Searching(u64, usize),
    ObjectMissing,
    Passed,
}

/// Returns the lengths that this node knows, and that `metadata` lacks.
pub(crate) fn list_unrecorded_lengths(
    metadata: &Metadata,
    replicas: &ReplicaSet,
    log_writer: &LogWriter,
) -> EpochLengths {
    let mut unrecorded = EpochLengths::new();
    let mut add_length = |epoch, length| add_unrecorded(&mut unrecorded, metadata, epoch, length);
    replicas.visit_stream_lengths(&mut add_length);
    (log_writer.iterate_stream_lengths()).for_each(|(epoch, length)| add_length(epoch, length));
    unrecorded
}

fn add_unrecorded(
    unrecorded: &mut EpochLengths,
    metadata: &Metadata,
    epoch: Epoch,
    length: StreamLength,
) {
    let record = metadata.epochs.get(&epoch);
    if record.is_some_and(|record| record.is_rebuildable() && !record.log.contains(&length)) {
        unrecorded.entry(epoch).or_default().extend([length]);
    }
}

impl LengthRecorder {
    pub fn handle_tick(&mut self, context: &mut Context, inputs: &RebuildInputs) {
        let now_ms = context.now_ms();
        if inputs.disk.is_cluster_full() {
            self.min_commit_ms = now_ms + COMMIT_INTERVAL_MS;
        }
        let replica = (inputs.replicas.get(&RaftGroupId::Metadata)).filter(|own| own.is_leader());
        let metadata = replica.and_then(|replica| replica.metadata.as_deref());
        // A node gets the metadata only after the leader has compared it with the log.
        let is_current = inputs.sync.metadata().is_some();
        let metadata = metadata.filter(|own| own.supports_v6() && !own.facts.is_suspended);
        let Some(metadata) = metadata.filter(|_| is_current) else {
            return self.checks.clear();
        };
        let due_epochs = metadata.iterate_live_epochs();
        let due_epochs = due_epochs.filter(|(_, record)| record.is_restart_due());
        let due_ids = BTreeSet::from_iter(due_epochs.map(|(epoch, own)| (epoch, own.generation)));
        self.checks.retain(|id, _| due_ids.contains(id));
        if due_ids.is_empty() && !self.poll_interval.poll_due(now_ms, POLL_INTERVAL_MS) {
            return;
        }
        let reported = collect_reported_lengths(metadata, inputs, now_ms);
        let mut changes = Vec::new();
        for id @ (epoch, _) in due_ids {
            let first_state = Check::Collecting(metadata.version, now_ms + REPORT_TIMEOUT_MS);
            let check = self.checks.entry(id).or_insert(first_state);
            if let Check::Collecting(version, deadline_ms) = *check {
                let mut reports = iterate_peer_reports(metadata, inputs, now_ms);
                if now_ms < deadline_ms && reports.any(|own| own.metadata_version < version) {
                    continue;
                }
                *check = Check::Committing(reported.get(&epoch).cloned().unwrap_or_default());
            }
            let own_changes = check.advance(context, epoch, &metadata.epochs[&epoch]);
            changes.extend(own_changes.into_iter().map(|change| (epoch, change)));
        }
        if self.is_committing {
            return;
        }
        let is_periodic = !reported.is_empty() && now_ms >= self.next_commit_ms;
        let has_space = now_ms >= self.min_commit_ms;
        if is_periodic && has_space {
            self.next_commit_ms = now_ms + COMMIT_INTERVAL_MS;
        }
        for (&epoch, lengths) in &reported {
            let record = &metadata.epochs[&epoch];
            let due_lengths = lengths.iter().filter(|length| {
                length.generation < record.generation
                    || has_space && (is_periodic || record.log.get_stream(length.stream).is_none())
            });
            changes.extend(due_lengths.map(|length| (epoch, LogChange::RaiseLength(length))));
        }
        if !changes.is_empty() {
            self.is_committing = true;
            let continuation = Continuation::Rebuild(RebuildCall::CommitLengths);
            context.call_node(context.node_id, Request::CommitLog(changes), continuation);
        }
    }

    /// A change that has failed is planned again.
    pub fn finish_commit(&mut self) {
        self.is_committing = false;
    }

    pub fn has_search(&self, search_id: u64) -> bool {
        (self.checks.values()).any(|own| matches!(*own, Check::Searching(id, _) if id == search_id))
    }

    pub fn handle_search_response(&mut self, search_id: u64, response: &StoreResponse) {
        for (&(epoch, _), check) in &mut self.checks {
            if let Check::Searching(id, remaining_count) = check
                && *id == search_id
            {
                *remaining_count -= 1;
                if *response == StoreResponse::Entries(Vec::new()) {
                    tracing::error!(%epoch, "the report log has lost the last object of a stream");
                    *check = Check::ObjectMissing;
                }
            }
        }
    }

    /// Lists the epochs, each with its generation, whose replicas a rebuild may delete.
    pub fn list_checked_generations(&self) -> BTreeSet<(Epoch, u32)> {
        let checks = (self.checks.iter()).filter(|(_, check)| matches!(check, Check::Passed));
        checks.map(|(&id, _)| id).collect()
    }
}

impl Check {
    /// Returns the changes for which the check waits.
    fn advance(
        &mut self,
        context: &mut Context,
        epoch: Epoch,
        record: &EpochRecord,
    ) -> Vec<LogChange> {
        if let Self::Committing(lengths) = self {
            let unrecorded = lengths.iter().filter(|own| !record.log.contains(own));
            let changes = Vec::from_iter(unrecorded.map(LogChange::RaiseLength));
            if !changes.is_empty() {
                return changes;
            }
        }
        match self {
            _ if !record.may_cancel_restart() => *self = Self::Passed,
            Self::Committing(_) => *self = start_search(context, epoch, record),
            Self::Searching(_, 0) => *self = Self::Passed,
            Self::ObjectMissing => {
                let generation = record.generation;
                return vec![LogChange::RecordPermanentGap { generation }];
            }
            _ => {}
        }
        Vec::new()
    }
}

fn start_search(context: &mut Context, epoch: Epoch, record: &EpochRecord) -> Check {
    let (search_id, mut request_count) = (context.calls.allocate_id(), 0);
    for (stream, object_count) in record.log.iterate_recorded_counts() {
        if let Some(sequence) = object_count.checked_sub(1) {
            let id = ObjectId {
                epoch,
                stream,
                sequence,
            };
            let (key, call) = (id.format_key(), RebuildCall::FindEnd { search_id });
            context.call_store(StoreRequest::Find { key }, StoreContinuation::Rebuild(call));
            request_count += 1;
        }
    }
    Check::Searching(search_id, request_count)
}

fn iterate_peer_reports<'a>(
    metadata: &'a Metadata,
    inputs: &RebuildInputs<'a>,
    now_ms: u64,
) -> impl Iterator<Item = &'a NodeReport> {
    let peers = inputs.peers;
    let pings = (metadata.members.keys()).filter_map(move |&node| peers.get_ping(node, now_ms));
    pings.filter_map(|(ping, _)| ping.report.as_ref())
}

fn collect_reported_lengths(
    metadata: &Metadata,
    inputs: &RebuildInputs,
    now_ms: u64,
) -> EpochLengths {
    let mut reported = list_unrecorded_lengths(metadata, inputs.replicas, inputs.log_writer);
    let reports = iterate_peer_reports(metadata, inputs, now_ms);
    for (&epoch, lengths) in reports.flat_map(|report| &report.stream_lengths) {
        (lengths.iter()).for_each(|length| add_unrecorded(&mut reported, metadata, epoch, length));
    }
    reported
}
