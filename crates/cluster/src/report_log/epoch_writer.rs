//! The intakes of one generation of an epoch: when they become an object, and in which stream.
//!
//! A stream writes one object at a time, so the store's round trip limits its throughput, and one
//! request that hangs would stop it. Intakes therefore wait in a common queue. They take another
//! stream if they fill an object, or if every running write is slow. The earlier streams are
//! preferred, so that the later ones write no objects once the load has fallen.

use std::collections::VecDeque;

use asterism_cluster_api::{IntakeOutcome, Unavailable};
use asterism_protocol::Epoch;
use asterism_report_log::{ObjectEntry, StreamId};
use rand::RngExt;

use super::admission::{PendingIntake, check_epoch, has_shard_leader};
use super::fence::{Fence, Marker};
use super::key_object::KeyObject;
use super::store_client::LogCall;
use super::stream::{CheckResult, Stream, StreamScope};
use crate::history::StreamLength;
use crate::ingest::BACKPRESSURE_DELAY_MS;
use crate::store_calls::StoreContinuation;

/// The most writes of one epoch that run at once. It bounds the memory that an outage occupies.
pub(super) const MAX_WRITE_COUNT: usize = 8;
/// The queue takes another stream once it has the shard's credit divided by this. That is 1 MiB in
/// production, which fills an object.
const BUSY_STREAM_DIVISOR: u64 = 32;
/// An object of this size is written without waiting for the interval.
const FULL_OBJECT_BYTES: usize = 1 << 20;
/// An object takes no further intake once it has this size.
const MAX_OBJECT_BYTES: usize = 4 << 20;
/// The interval between objects that have only batches of relays.
const DEFERRED_INTERVAL_MS: u64 = 250;
/// Direct reports are written at once, until the writer is this far ahead of one object per
/// [`SUSTAINED_INTERVAL_MS`]. That bounds an epoch's files, or the requests that a bucket charges for.
const MAX_BURST_MS: u64 = 3_600_000;
const SUSTAINED_INTERVAL_MS: u64 = 100;
/// The interval for [`THROTTLING_DURATION_MS`] after a request has failed. A store that throttles
/// would otherwise get more objects because it is slow, and have no capacity left for a rebuild.
const THROTTLED_INTERVAL_MS: u64 = 750;
const THROTTLING_DURATION_MS: u64 = 3000;

pub(super) struct EpochWriter {
    pub epoch: Epoch,
    generation: u32,
    epoch_key: [u8; 32],
    queue: VecDeque<PendingIntake>,
    /// Why `queue` is not written.
    blockage: Option<Unavailable>,
    streams: Vec<Stream>,
    fence: Fence,
    key_object: KeyObject,
    last_write_ms: Option<u64>,
    /// When the objects so far would have been written at [`SUSTAINED_INTERVAL_MS`].
    paced_time_ms: u64,
    throttling_end_ms: u64,
}

impl EpochWriter {
    pub fn new(epoch: Epoch, generation: u32, epoch_key: [u8; 32]) -> Self {
        Self {
            epoch,
            generation,
            epoch_key,
            queue: VecDeque::new(),
            blockage: None,
            streams: Vec::new(),
            fence: Fence::default(),
            key_object: KeyObject::default(),
            last_write_ms: None,
            paced_time_ms: 0,
            throttling_end_ms: 0,
        }
    }

    pub fn can_take_intakes(&self, epoch: Epoch, generation: u32, epoch_key: &[u8; 32]) -> bool {
        (self.epoch, self.generation, &self.epoch_key) == (epoch, generation, epoch_key)
    }

    pub fn push_intake(&mut self, pending: PendingIntake) {
        self.queue.push_back(pending);
    }

    pub fn has_callers(&self) -> bool {
        !self.queue.is_empty() || self.streams.iter().any(Stream::has_callers)
    }

    pub fn is_key_missing(&self) -> bool {
        self.key_object.is_missing()
    }

    /// Returns why the collector must refuse new reports, if it must.
    pub fn get_backpressure(&self, now_ms: u64) -> Option<Unavailable> {
        let start_ms = self.queue.front()?.start_ms;
        (self.blockage).filter(|_| now_ms >= start_ms + BACKPRESSURE_DELAY_MS)
    }

    /// Does everything that is due.
    pub fn poll_writes(&mut self, scope: &mut StreamScope) {
        if !self.queue.is_empty()
            || self.streams.iter().any(Stream::is_writing)
            || self.is_key_missing()
        {
            self.advance_intakes(scope);
        }
    }

    fn advance_intakes(&mut self, scope: &mut StreamScope) {
        let now_ms = scope.context.now_ms();
        let record = check_epoch(scope.inputs, self.epoch, self.generation).and_then(|record| {
            let not_ready = IntakeOutcome::Unavailable(Unavailable::NotReady);
            (record.hash_key == self.epoch_key)
                .then_some(record)
                .ok_or(not_ready)
        });
        // This writer gets no further intake, so the key no longer matters.
        if record.is_err() && self.is_key_missing() {
            self.key_object = KeyObject::default();
        }
        self.refuse_intakes(record.err(), now_ms);
        for stream in &mut self.streams {
            stream.advance_write(scope, &self.fence, &self.key_object);
        }
        let Ok(record) = record else { return };
        if let Some(request) = self.key_object.poll_search(self.epoch, now_ms) {
            let call = LogCall::FindKey(self.epoch, self.generation, self.epoch_key);
            (scope.context).call_store(request, StoreContinuation::Log(call));
        }
        self.blockage = if (self.fence).is_superseded(scope.metadata.logged_generation()) {
            Some(Unavailable::NotReady)
        } else if !has_shard_leader(scope.context, scope.inputs, self.epoch, record) {
            Some(Unavailable::NoQuorum)
        } else if self.key_object.name().is_none() {
            Some(Unavailable::ReportLog)
        } else {
            None
        };
        let is_write = |continuation: &_| matches!(continuation, StoreContinuation::Log(_));
        if scope.context.store_calls.find_failure(is_write).is_some() {
            self.throttling_end_ms = now_ms + THROTTLING_DURATION_MS;
        }
        while self.blockage.is_none() && self.is_write_due(scope) {
            self.start_write(scope);
        }
    }

    /// Answers the intakes that have timed out, or all if there is a `refusal`.
    pub fn refuse_intakes(&mut self, refusal: Option<IntakeOutcome>, now_ms: u64) {
        for stream in &mut self.streams {
            stream.answer_callers(refusal.is_some(), now_ms);
        }
        // Without a blockage, an intake has waited for a running write.
        let cause = self.blockage.unwrap_or(Unavailable::ReportLog);
        self.queue.retain_mut(|pending| {
            if refusal.is_some() || now_ms >= pending.get_deadline_ms() {
                pending.answer_caller(refusal.unwrap_or(IntakeOutcome::Unavailable(cause)));
            }
            pending.has_caller()
        });
    }

    fn is_write_due(&self, scope: &StreamScope) -> bool {
        let (now_ms, tick_count) = (scope.context.now_ms(), scope.context.tick_count);
        let interval_ms = if now_ms < self.throttling_end_ms {
            THROTTLED_INTERVAL_MS
        } else if self.queue.iter().all(PendingIntake::is_deferrable) {
            DEFERRED_INTERVAL_MS
        } else if self.paced_time_ms > now_ms + MAX_BURST_MS {
            SUSTAINED_INTERVAL_MS
        } else {
            0
        };
        let sizes = (self.queue.iter()).map(|pending| pending.submission.get_reports_bytes());
        let queued_bytes = sizes.sum::<usize>();
        let busy_bytes = scope.context.tuning.backlog_limit_bytes / BUSY_STREAM_DIVISOR;
        let has_waited = (self.last_write_ms).is_none_or(|time_ms| now_ms >= time_ms + interval_ms);
        !self.queue.is_empty()
            && (has_waited || queued_bytes >= FULL_OBJECT_BYTES)
            && (queued_bytes as u64 >= busy_bytes
                || !(self.streams.iter()).any(|stream| stream.has_timely_write(tick_count)))
    }

    /// Moves intakes from the queue to a new object, or sets the blockage.
    fn start_write(&mut self, scope: &mut StreamScope) {
        let (now_ms, tick_count) = (scope.context.now_ms(), scope.context.tick_count);
        if self.streams.iter().filter(|own| own.is_writing()).count() >= MAX_WRITE_COUNT {
            self.blockage = Some(Unavailable::ReportLog);
            return;
        }
        let index = (self.streams.iter().position(Stream::can_start_write)).unwrap_or_else(|| {
            let id = StreamId(scope.context.rng.random());
            self.streams.push(Stream::new(id, self.generation));
            self.streams.len() - 1
        });
        let (mut intakes, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < MAX_OBJECT_BYTES
            && let Some(pending) = self.queue.pop_front()
        {
            size_bytes += pending.submission.get_reports_bytes();
            intakes.push(pending);
        }
        let stream = &mut self.streams[index];
        stream.start_write((self.epoch, self.epoch_key), intakes, tick_count);
        stream.advance_write(scope, &self.fence, &self.key_object);
        self.last_write_ms = Some(now_ms);
        self.paced_time_ms = (self.paced_time_ms.max(now_ms) + SUSTAINED_INTERVAL_MS)
            .min(now_ms + MAX_BURST_MS + SUSTAINED_INTERVAL_MS);
    }

    pub fn iterate_stream_lengths(&self) -> impl Iterator<Item = StreamLength> {
        (self.streams.iter()).filter_map(|stream| stream.released_length)
    }
}

/// The responses of the store. Each does nothing for the stream of another writer.
impl EpochWriter {
    fn find_stream(&mut self, id: StreamId) -> Option<&mut Stream> {
        self.streams.iter_mut().find(|stream| stream.id == id)
    }

    pub fn finish_key_search(&mut self, entries: &[ObjectEntry]) {
        (self.key_object).finish_search(self.epoch, &self.epoch_key, entries);
    }

    pub fn finish_store_write(&mut self, id: StreamId) {
        if let Some(stream) = self.find_stream(id) {
            stream.finish_store_write();
        }
    }

    pub fn finish_marker_check(&mut self, id: StreamId, marker: Marker, does_exist: bool) {
        match self.find_stream(id) {
            Some(stream) if does_exist => {
                stream.finish_check(CheckResult::MarkerExists);
                self.fence.record_marker(marker);
            }
            Some(stream) => stream.finish_check(CheckResult::Passed),
            None => {}
        }
    }

    pub fn finish_key_check(&mut self, id: StreamId, does_exist: bool) {
        match self.find_stream(id) {
            Some(stream) if does_exist => stream.finish_check(CheckResult::Passed),
            Some(stream) => {
                stream.finish_check(CheckResult::KeyMissing);
                self.key_object.record_loss();
            }
            None => {}
        }
    }
}
