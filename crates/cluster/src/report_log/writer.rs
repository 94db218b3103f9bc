//! Assigns each intake to the writer of its epoch, and connects those to the store.

use std::collections::BTreeSet;

use asterism_cluster_api::{Cause, CauseCode, IntakeOutcome, Submission, Unavailable};
use asterism_protocol::Epoch;
use asterism_report_log::{ObjectId, StoreResponse};

use super::admission::{PendingIntake, check_epoch};
use super::backlog::Backlog;
use super::commits::ReleasedIntakes;
use super::epoch_writer::EpochWriter;
use super::store_client::{LogCall, StoreClient};
use super::stream::StreamScope;
use crate::context::Context;
use crate::event::Reply;
use crate::history::StreamLength;
use crate::ingest::{IntakeRouter, RoutingInputs};
use crate::job::{BacklogFiles, BacklogOutcome};
use crate::metadata::Metadata;
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;

pub(crate) struct LogWriter {
    /// The writers of this process, until their epochs are closed.
    writers: Vec<EpochWriter>,
    store: StoreClient,
    backlog: Backlog,
    released: ReleasedIntakes,
}

/// The measurements of a node's writer of the report log.
#[derive(Clone, Debug, Default)]
pub struct LogGauges {
    /// For how long this node's requests to the store have failed.
    pub outage_ms: u64,
    /// The size of the objects that release 0.4.0-dev has left on the disk, and that wait for their upload.
    pub backlog_bytes: u64,
    /// The bytes of reports that the store has taken.
    pub written_bytes: u64,
    /// Failed requests to the store.
    pub error_count: u64,
}

impl LogWriter {
    pub fn new(backlog: BacklogFiles) -> Self {
        Self {
            writers: Vec::new(),
            store: StoreClient::default(),
            backlog: Backlog::new(backlog),
            released: ReleasedIntakes::default(),
        }
    }

    /// See [`asterism_cluster_api::Cluster::submit_intake`]. The intakes of one poll share an object.
    pub fn submit_intake(
        &mut self,
        context: &mut Context,
        inputs: &RoutingInputs,
        submission: Submission,
        reply: Reply<IntakeOutcome>,
    ) {
        let (epoch, generation) = (submission.epoch, submission.generation);
        let record = match check_epoch(inputs, epoch, generation) {
            Ok(record) => record,
            Err(outcome) => return reply(outcome),
        };
        let mut pending = PendingIntake::new(submission, reply, context.now_ms());
        if !record.has_log {
            return self.released.push_unlogged(pending);
        }
        if !context.has_report_log {
            return pending.answer_caller(IntakeOutcome::Unavailable(Unavailable::ReportLog));
        }
        let index = (self.writers.iter())
            .position(|writer| writer.can_take_intakes(epoch, generation, &record.hash_key));
        let index = index.unwrap_or_else(|| {
            (self.writers).push(EpochWriter::new(epoch, generation, record.hash_key));
            self.writers.len() - 1
        });
        self.writers[index].push_intake(pending);
    }

    /// Advances the writes, and passes the intakes that may be committed to `router`.
    pub fn poll_writer(
        &mut self,
        context: &mut Context,
        inputs: &RoutingInputs,
        router: &mut IntakeRouter,
    ) {
        let now_ms = context.now_ms();
        if let Some(metadata) = inputs.sync.metadata() {
            let mut scope = StreamScope {
                context,
                inputs,
                metadata,
                store: &mut self.store,
                released: &self.released,
            };
            (self.writers.iter_mut()).for_each(|writer| writer.poll_writes(&mut scope));
            (self.writers)
                .retain(|writer| writer.has_callers() || !metadata.is_closed(writer.epoch));
            self.backlog.poll_backlog(context, metadata);
        } else {
            let refusal = Some(IntakeOutcome::Unavailable(Unavailable::NotReady));
            (self.writers.iter_mut()).for_each(|writer| writer.refuse_intakes(refusal, now_ms));
        }
        for (intake, reply) in self.released.take_intakes() {
            router.submit_intake(context, inputs, intake, reply);
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context, metadata: &Metadata) {
        self.store.handle_tick(context, metadata);
    }

    /// Iterates over the streams of this process, each up to the last object that a shard may have.
    pub fn iterate_stream_lengths(&self) -> impl Iterator<Item = (Epoch, StreamLength)> {
        (self.writers.iter())
            .flat_map(|writer| std::iter::repeat(writer.epoch).zip(writer.iterate_stream_lengths()))
    }

    pub fn handle_store_response(
        &mut self,
        context: &mut Context,
        call: LogCall,
        response: StoreResponse,
    ) {
        self.store.record_response(call);
        if let LogCall::Upload(id, _) = call {
            return self.backlog.finish_upload(context, id);
        }
        let does_exist = response != StoreResponse::Object(None);
        for writer in (self.writers.iter_mut()).filter(|own| own.epoch == call.get_epoch()) {
            match (call, &response) {
                (LogCall::FindKey(epoch, generation, key), StoreResponse::Entries(entries))
                    if writer.can_take_intakes(epoch, generation, &key) =>
                {
                    writer.finish_key_search(entries)
                }
                // Only this process has the ID of the stream, so an existing object is its own.
                (LogCall::Write(id, _), _) => writer.finish_store_write(id.stream),
                (LogCall::CheckMarker(id, marker), _) => {
                    writer.finish_marker_check(id.stream, marker, does_exist)
                }
                (LogCall::CheckKey(id), _) => writer.finish_key_check(id.stream, does_exist),
                _ => {}
            }
        }
    }

    /// See [`StoreClient::record_stream`].
    pub fn record_stream(&mut self, id: ObjectId) {
        self.store.record_stream(id);
    }

    pub fn handle_backlog_outcome(&mut self, context: &mut Context, outcome: BacklogOutcome) {
        (self.backlog).handle_outcome(context, &mut self.store, outcome);
    }
}

/// What the status shows.
impl LogWriter {
    pub fn has_intakes(&self) -> bool {
        !self.released.is_empty() || self.writers.iter().any(EpochWriter::has_callers)
    }

    /// Returns why the collector must refuse new reports, if it must.
    pub fn get_backpressure(&self, now_ms: u64) -> Option<Unavailable> {
        (self.writers.iter()).find_map(|writer| writer.get_backpressure(now_ms))
    }

    /// Lists the epochs of which this node has yet to upload an object of its backlog.
    pub fn list_unlogged_epochs(&self) -> BTreeSet<Epoch> {
        self.backlog.iterate_unlogged_epochs().collect()
    }

    /// Iterates over the unlogged epochs, and over the closed ones of which this node has a backlog or
    /// may have left an object in the log.
    pub fn iterate_stored_epochs<'a>(
        &'a self,
        sync: &'a MetadataSync,
    ) -> impl Iterator<Item = Epoch> + 'a {
        let is_closed = move |&epoch: &Epoch| {
            sync.metadata()
                .is_some_and(|metadata| metadata.is_closed(epoch))
        };
        (self.backlog.epochs().iter().copied())
            .chain(self.store.iterate_epochs())
            .filter(is_closed)
            .chain(self.backlog.iterate_unlogged_epochs())
    }

    pub fn collect_gauges(&self, context: &Context) -> LogGauges {
        let failure = context.store_calls.access.get_failure();
        LogGauges {
            outage_ms: failure.map_or(0, |failure| context.now_ms() - failure.since_ms),
            backlog_bytes: self.backlog.size_bytes(),
            written_bytes: self.store.written_bytes,
            error_count: context.store_calls.error_count,
        }
    }

    pub fn list_causes(&self, context: &Context, metadata: &Metadata) -> Vec<Cause> {
        let own_cause = self.find_own_cause(context, metadata);
        let gaps = (metadata.iterate_live_epochs()).filter(|(_, record)| record.log.has_gap());
        let gap_causes = gaps.map(|(epoch, _)| {
            let message = "The report log may lack acknowledged reports";
            Cause::new(CauseCode::ReportLogGap, message).with_epochs([epoch])
        });
        (own_cause.map(|cause| cause.with_nodes([context.node_id])))
            .into_iter()
            .chain(gap_causes)
            .collect()
    }

    fn find_own_cause(&self, context: &Context, metadata: &Metadata) -> Option<Cause> {
        let keyless_epochs = Vec::from_iter(self.iterate_keyless_epochs());
        Some(if !context.has_report_log && metadata.facts.is_enabled {
            let message = "A node refuses the reports of logged epochs, because its configuration \
                           has no [report_log]";
            Cause::new(CauseCode::ReportLogFailing, message)
        } else if !context.has_report_log && metadata.supports_v5() {
            let message = "A node has no report log, so the loss of a majority of the nodes would \
                           lose acknowledged reports";
            Cause::new(CauseCode::ReportLogMissing, message)
        } else if context.store_calls.owner_check.is_foreign() && metadata.facts.is_enabled {
            let message =
                "A node refuses reports, because its report log belongs to another cluster";
            Cause::new(CauseCode::ReportLogForeign, message)
        } else if !keyless_epochs.is_empty() {
            let message = "A node refuses reports, because its store lacks the key of their epoch";
            Cause::new(CauseCode::ReportLogFailing, message).with_epochs(keyless_epochs)
        } else if self.store.is_too_slow(context.now_ms()) {
            let message = "A node refuses reports, because their requests time out before the \
                           store has answered a write and a read";
            Cause::new(CauseCode::ReportLogFailing, message)
        } else {
            return None;
        })
    }

    fn iterate_keyless_epochs(&self) -> impl Iterator<Item = Epoch> {
        let writers = self.writers.iter().filter(|writer| writer.is_key_missing());
        writers.map(|writer| writer.epoch)
    }

    /// Lists the epochs whose key this node or a peer does not find in the store.
    pub fn list_missing_keys(&self, peers: &PeerTable, now_ms: u64) -> BTreeSet<Epoch> {
        let pings = (peers.iterate_nodes()).filter_map(|node| peers.get_ping(node, now_ms));
        let reports = pings.filter_map(|(ping, _)| ping.report.as_ref());
        let causes = (reports.flat_map(|report| &report.health.causes))
            .filter(|cause| cause.has_code(CauseCode::ReportLogFailing));
        (causes.flat_map(|cause| cause.epochs.iter().copied()))
            .chain(self.iterate_keyless_epochs())
            .collect()
    }
}
