//! Assigns each intake to a stream, and connects the streams to the store, the disk and the metadata.

use std::collections::BTreeSet;

use asterism_cluster_api::{Cause, CauseCode, GapAnswers, IntakeOutcome, Submission, Unavailable};
use asterism_protocol::{Epoch, Gap};
use asterism_report_log::{ObjectId, StoreResponse, StreamId};
use rand::RngExt;

use super::admission::{PendingIntake, check_epoch};
use super::backlog::{Backlog, BacklogEvent};
use super::commits::ReleasedIntakes;
use super::selection::{BUSY_STREAM_DIVISOR, select_stream};
use super::store_client::{LogCall, StoreClient};
use super::stream::{Stream, StreamScope};
use super::stream_record::COUNT_INTERVAL_MS;
use crate::calls::Continuation;
use crate::context::Context;
use crate::event::Reply;
use crate::ingest::{IntakeRouter, RoutingInputs};
use crate::job::{BacklogFiles, BacklogOutcome};
use crate::message::{Request, Response};
use crate::metadata::Metadata;
use crate::metadata_sync::MetadataSync;
use crate::store_calls::StoreResult;

/// A shorter outage raises no cause.
const ALERT_DELAY_MS: u64 = 10_000;

pub(crate) struct LogWriter {
    /// The streams of this process, until their epochs are closed.
    streams: Vec<Stream>,
    store: StoreClient,
    backlog: Backlog,
    released: ReleasedIntakes,
    /// True from a request to the metadata group until this node has read its effect.
    is_committing: bool,
    /// Since when objects have waited for the store without a break.
    behind_since_ms: Option<u64>,
    /// The streams' lengths wait for this time after the disks were full. A drain then has little
    /// space, and each change of the metadata uses some.
    min_count_ms: u64,
}

/// The measurements of a node's writer of the report log.
#[derive(Clone, Debug, Default)]
pub struct LogGauges {
    /// For how long the store has failed, or objects have waited for it.
    pub outage_ms: u64,
    /// The disk space of the objects that wait for the store.
    pub backlog_bytes: u64,
    /// The bytes of reports that the store has taken.
    pub written_bytes: u64,
    /// Failed requests to the store.
    pub error_count: u64,
}

impl LogWriter {
    pub fn new(backlog: BacklogFiles) -> Self {
        Self {
            streams: Vec::new(),
            store: StoreClient::default(),
            backlog: Backlog::new(backlog),
            released: ReleasedIntakes::default(),
            is_committing: false,
            behind_since_ms: None,
            min_count_ms: 0,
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
        let pending = PendingIntake {
            submission,
            start_ms: context.now_ms(),
            reply,
        };
        if !record.has_log {
            return self.released.push_unlogged(pending);
        }
        let loads = (self.streams.iter().enumerate())
            .filter(|(_, stream)| stream.can_take_intakes(epoch, generation, &record.hash_key))
            .map(|(index, stream)| (index, self.count_waiting_bytes(stream)));
        let busy_bytes = context.tuning.backlog_limit_bytes / BUSY_STREAM_DIVISOR;
        let index = select_stream(loads, busy_bytes).unwrap_or_else(|| {
            let id = StreamId(context.rng.random());
            (self.streams).push(Stream::new(epoch, id, generation, record.hash_key));
            self.streams.len() - 1
        });
        self.streams[index].queue.push_back(pending);
    }

    /// Returns the size of the reports that wait behind the running write of `stream`.
    fn count_waiting_bytes(&self, stream: &Stream) -> u64 {
        let queue = stream.queue.iter();
        let sizes = queue.map(|pending| pending.submission.get_reports_bytes() as u64);
        sizes.sum::<u64>() + self.backlog.get_stream_bytes(stream.epoch, stream.id)
    }

    /// Advances the streams, and passes the intakes that may be committed to `router`.
    pub fn poll_writer(
        &mut self,
        context: &mut Context,
        inputs: &RoutingInputs,
        router: &mut IntakeRouter,
    ) {
        let now_ms = context.now_ms();
        if inputs.disk.is_cluster_full() {
            self.min_count_ms = now_ms + COUNT_INTERVAL_MS;
        }
        if let Some(metadata) = inputs.sync.metadata() {
            let mut scope = StreamScope {
                context,
                inputs,
                metadata,
                store: &mut self.store,
                backlog: &mut self.backlog,
                released: &mut self.released,
                min_count_ms: self.min_count_ms,
            };
            (self.streams.iter_mut()).for_each(|stream| stream.poll_stream(&mut scope));
            (self.streams)
                .retain(|stream| stream.has_intakes() || !metadata.is_closed(stream.epoch));
            self.backlog
                .poll_backlog(context, &mut self.store, metadata);
            self.commit_changes(context, metadata);
        } else {
            let refusal = Some(IntakeOutcome::Unavailable(Unavailable::NotReady));
            (self.streams.iter_mut()).for_each(|stream| stream.refuse_intakes(refusal, now_ms));
        }
        for (intake, reply) in self.released.0.drain(..) {
            router.submit_intake(context, inputs, intake, reply);
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context, metadata: &Metadata) {
        self.store.handle_tick(context, metadata);
        let is_behind =
            self.backlog.size_bytes() > 0 || self.streams.iter().any(Stream::is_stalled);
        self.behind_since_ms = is_behind.then(|| self.behind_since_ms.unwrap_or(context.now_ms()));
    }

    fn commit_changes(&mut self, context: &mut Context, metadata: &Metadata) {
        if self.is_committing {
            return;
        }
        let mut changes = Vec::new();
        for stream in &self.streams {
            if let Some(record) = metadata.epochs.get(&stream.epoch) {
                changes.extend(
                    stream
                        .list_changes(&record.log)
                        .map(|change| (stream.epoch, change)),
                );
            }
        }
        if !changes.is_empty() {
            self.is_committing = true;
            context.call_with_retries(Request::CommitLog(changes), Continuation::LogRecord);
        }
    }

    /// The streams act on the metadata alone, so a commit is followed by a read.
    pub fn finish_commit(&mut self, context: &mut Context, response: &Response) {
        self.is_committing = matches!(response, Response::Committed);
        if self.is_committing {
            context.call_with_retries(Request::ReadMetadata, Continuation::LogRecord);
        }
    }

    pub fn handle_store_result(
        &mut self,
        context: &mut Context,
        call: LogCall,
        result: StoreResult,
    ) {
        self.store.record_result(call, &result, context.now_ms());
        match call {
            LogCall::Write(id, _) => {
                self.update_stream(id, |stream| {
                    stream.finish_store_write(id.sequence, result.is_ok())
                });
            }
            LogCall::Check(id, marker) => {
                let does_exist =
                    (result.ok()).map(|response| response != StoreResponse::Object(None));
                self.update_stream(id, |stream| {
                    stream.finish_check(id.sequence, marker, does_exist)
                });
            }
            LogCall::Upload(id, _) => {
                self.backlog.finish_upload(context, id, result.is_ok());
                if result.is_ok() {
                    self.update_stream(id, |stream| stream.finish_upload(id.sequence, true));
                }
            }
            LogCall::Probe | LogCall::Cleanup(..) => {}
        }
    }

    /// Returns whether an acknowledgement of this process can depend on `gap`.
    pub fn is_own_gap(&self, gap: &Gap) -> bool {
        self.streams.iter().any(|stream| stream.is_in_gap(gap))
    }

    /// See [`asterism_cluster_api::Cluster::report_gap_answers`].
    pub fn record_stored_gaps(&mut self, answers: &GapAnswers) {
        if answers.has_write_quorum() {
            for gap in &answers.request.document.gaps {
                (self.streams.iter_mut()).for_each(|stream| stream.record_stored_gap(gap));
            }
        }
    }

    /// See [`StoreClient::record_stream`].
    pub fn record_stream(&mut self, id: ObjectId) {
        self.store.record_stream(id);
    }

    pub fn handle_backlog_outcome(&mut self, context: &mut Context, outcome: BacklogOutcome) {
        let now_ms = context.now_ms();
        match self
            .backlog
            .handle_outcome(context, &mut self.store, outcome)
        {
            Some(BacklogEvent::Saved { id, has_succeeded }) => {
                self.update_stream(id, |stream| {
                    stream.finish_save(id.sequence, has_succeeded, now_ms)
                });
            }
            Some(BacklogEvent::Damaged(id)) => {
                self.update_stream(id, |stream| stream.finish_upload(id.sequence, false));
            }
            None => {}
        }
    }

    /// Does nothing for an object of an earlier process or a closed epoch.
    fn update_stream(&mut self, id: ObjectId, update: impl FnOnce(&mut Stream)) {
        let mut streams = self.streams.iter_mut();
        if let Some(stream) =
            streams.find(|stream| (stream.epoch, stream.id) == (id.epoch, id.stream))
        {
            update(stream);
        }
    }
}

/// What the status shows.
impl LogWriter {
    pub fn has_intakes(&self) -> bool {
        !self.released.0.is_empty() || self.streams.iter().any(Stream::has_intakes)
    }

    /// Returns why the collector must refuse new reports, if it must.
    pub fn get_backpressure(&self, now_ms: u64) -> Option<Unavailable> {
        (self.streams.iter()).find_map(|stream| stream.get_backpressure(now_ms))
    }

    /// Lists the epochs of which this node has yet to upload an object, or to close a gap.
    pub fn list_unlogged_epochs(&self, sync: &MetadataSync) -> BTreeSet<Epoch> {
        let streams = self.streams.iter().filter(|stream| {
            let record = (sync.metadata()).and_then(|metadata| metadata.epochs.get(&stream.epoch));
            record.is_some_and(|record| stream.has_closable_gap(&record.log))
        });
        (self.backlog.epochs().iter().copied())
            .filter(|&epoch| self.backlog.has_objects(epoch))
            .chain(streams.map(|stream| stream.epoch))
            .collect()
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
            .chain(self.list_unlogged_epochs(sync))
    }

    pub fn collect_gauges(&self, now_ms: u64) -> LogGauges {
        let start_ms = self
            .store
            .failing_since_ms
            .into_iter()
            .chain(self.behind_since_ms)
            .min();
        LogGauges {
            outage_ms: start_ms.map_or(0, |start_ms| now_ms - start_ms),
            backlog_bytes: self.backlog.size_bytes(),
            written_bytes: self.store.written_bytes,
            error_count: self.store.error_count,
        }
    }

    pub fn list_causes(&self, context: &Context, metadata: &Metadata) -> Vec<Cause> {
        let mut causes = Vec::new();
        if !context.has_report_log && metadata.supports_v5() {
            let message = "A node has no report log, so the loss of a majority of the nodes would \
                           lose acknowledged reports";
            causes.push(
                Cause::new(CauseCode::ReportLogMissing, message).with_nodes([context.node_id]),
            );
        } else if context.store_calls.owner_check.is_foreign() && metadata.facts.is_enabled {
            let message =
                "A node refuses reports, because its report log belongs to another cluster";
            causes.push(
                Cause::new(CauseCode::ReportLogForeign, message).with_nodes([context.node_id]),
            );
        } else if self.collect_gauges(context.now_ms()).outage_ms >= ALERT_DELAY_MS {
            let message = "The store of the report log fails or is too slow, so new reports are \
                           only on the nodes until the log has caught up";
            causes.push(
                Cause::new(CauseCode::ReportLogFailing, message).with_nodes([context.node_id]),
            );
        }
        for (epoch, _) in metadata
            .iterate_live_epochs()
            .filter(|(_, record)| record.log.has_gap())
        {
            let message = "The report log may lack acknowledged reports";
            causes.push(Cause::new(CauseCode::ReportLogGap, message).with_epochs([epoch]));
        }
        causes
    }
}
