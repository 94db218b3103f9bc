//! One stream: it joins the waiting intakes into its next object, and writes one object at a time.
//!
//! ```text
//! Due ─► Storing ─► Stored ─► Checking ─► Finished
//!  │        │ slow or failed     │           ▲
//!  └──────► OpeningGap ◄─────────┘           │
//!           │    └─────► Saving ─────────────┘
//!           ├─ no space: stalled, and Due again in a second
//!           └─ the gap is not committed and stored: Due again
//! ```
//!
//! While a write is stalled, intakes pass without an object, after a permanent gap has committed.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use asterism_cluster_api::{IntakeOutcome, Unavailable};
use asterism_protocol::{Epoch, Gap};
use asterism_report_log::{ObjectHeader, ObjectId, StreamId, StreamSummary, UnsealedObject};

use super::admission::{PendingIntake, check_epoch, has_shard_leader};
use super::backlog::Backlog;
use super::commits::{ReleasedIntakes, UNKNOWN_OUTCOME};
use super::fence::{Fence, Marker};
use super::store_client::{LogCall, StoreClient};
use super::stream_record::DesiredRecord;
use crate::context::Context;
use crate::ingest::{BACKPRESSURE_DELAY_MS, RoutingInputs};
use crate::metadata::{LogChange, LogRecord, Metadata};
use crate::tuning::TICK_INTERVAL_MS;

/// An object of this size is written without waiting for the interval.
const FULL_OBJECT_BYTES: usize = 1 << 20;
/// An object takes no further intake once it has this size.
const MAX_OBJECT_BYTES: usize = 4 << 20;
/// The interval between objects that have only batches of relays.
const DEFERRED_INTERVAL_MS: u64 = 250;
/// The interval between the objects of the backlog. The upload is faster, so it catches up.
const BACKLOG_INTERVAL_MS: u64 = 250;
/// Direct reports are written at once, until the stream is this far ahead of one object per
/// [`SUSTAINED_INTERVAL_MS`]. That bounds an epoch's files, or the requests that a bucket charges for.
const MAX_BURST_MS: u64 = 3_600_000;
const SUSTAINED_INTERVAL_MS: u64 = 100;
const STALL_RETRY_DELAY_MS: u64 = 1000;
/// An intake may have used up its time before the write, as in an election. The store gets at least
/// this long before it counts as slow. Ticks do not count a pause of this process.
const MIN_STORE_TICKS: u64 = 400 / TICK_INTERVAL_MS;
/// A gap needs the metadata's majority and the randomness replicas. Without them, the store is tried
/// again at this interval.
const STORE_RETRY_TICKS: u64 = 3000 / TICK_INTERVAL_MS;
/// With more ranges and positions in its summary, a stream is replaced by a new one.
const MAX_SUMMARY_ENTRY_COUNT: usize = 1024;

pub(super) struct Stream {
    pub epoch: Epoch,
    pub id: StreamId,
    epoch_key: [u8; 32],
    summary: Rc<RefCell<StreamSummary>>,
    pub queue: VecDeque<PendingIntake>,
    /// Why `queue` is not admitted.
    blockage: Option<Unavailable>,
    write: Option<Write>,
    last_write_ms: Option<u64>,
    /// When the objects so far would have been written at [`SUSTAINED_INTERVAL_MS`].
    paced_time_ms: u64,
    next_sequence: u64,
    /// The store has the objects below this sequence. The later ones are in the backlog or `write`.
    logged_count: u64,
    /// True if the backlog has lost an object, so that the gap never closes.
    has_hole: bool,
    needs_permanent_gap: bool,
    /// True once a write quorum of the randomness replicas has a permanent gap of the epoch.
    is_permanent_gap_stored: bool,
    record: DesiredRecord,
    fence: Fence,
}

/// The last object, until it is in the store or the backlog.
struct Write {
    object: Arc<UnsealedObject>,
    /// The number of intakes whose reports are in `object`.
    intake_count: usize,
    /// The intakes that are neither released nor timed out.
    intakes: Vec<PendingIntake>,
    stage: Stage,
    /// The tick in which the write last left [`Stage::Due`].
    attempt_tick: u64,
    /// True once neither the store nor the backlog has taken the object.
    is_stalled: bool,
}

enum Stage {
    Due {
        start_ms: u64,
    },
    Storing,
    Stored,
    /// Has the markers that are not yet known to be absent.
    Checking(Vec<Marker>),
    OpeningGap,
    Saving,
    Finished,
}

/// What a stream uses while it advances.
pub(super) struct StreamScope<'a> {
    pub context: &'a mut Context,
    pub inputs: &'a RoutingInputs<'a>,
    pub metadata: &'a Metadata,
    pub store: &'a mut StoreClient,
    pub backlog: &'a mut Backlog,
    pub released: &'a mut ReleasedIntakes,
    /// No stream records its length before this time.
    pub min_count_ms: u64,
}

impl Stream {
    pub fn new(epoch: Epoch, id: StreamId, generation: u32, epoch_key: [u8; 32]) -> Self {
        Self {
            epoch,
            id,
            epoch_key,
            summary: Rc::new(StreamSummary::new(generation).into()),
            queue: VecDeque::new(),
            blockage: None,
            write: None,
            last_write_ms: None,
            paced_time_ms: 0,
            next_sequence: 0,
            logged_count: 0,
            has_hole: false,
            needs_permanent_gap: false,
            is_permanent_gap_stored: false,
            record: DesiredRecord::new(generation),
            fence: Fence::default(),
        }
    }

    pub fn can_take_intakes(&self, epoch: Epoch, generation: u32, epoch_key: &[u8; 32]) -> bool {
        let summary = self.summary.borrow();
        (self.epoch, summary.generation, &self.epoch_key) == (epoch, generation, epoch_key)
            && summary.count_entries() <= MAX_SUMMARY_ENTRY_COUNT
            && !self.has_hole
    }

    /// Returns whether `gap` covers this stream.
    pub fn is_in_gap(&self, gap: &Gap) -> bool {
        gap.epoch == self.epoch && gap.stream.is_none_or(|stream| stream == self.id.0)
    }

    /// A write quorum of the randomness replicas has stored `gap`.
    pub fn record_stored_gap(&mut self, gap: &Gap) {
        match gap.stream {
            _ if !self.is_in_gap(gap) => {}
            Some(_) => self.record.record_stored_gap(gap.revision),
            None => self.is_permanent_gap_stored = true,
        }
    }

    /// Returns whether `log` has a gap of this stream that is about to close.
    pub fn has_closable_gap(&self, log: &LogRecord) -> bool {
        self.is_complete() && log.get_stream(self.id).is_some_and(|record| record.has_gap)
    }

    pub fn has_intakes(&self) -> bool {
        !self.queue.is_empty() || (self.write.iter()).any(|write| !write.intakes.is_empty())
    }

    pub fn is_stalled(&self) -> bool {
        self.write.as_ref().is_some_and(|write| write.is_stalled)
    }

    /// Returns why the collector must refuse new reports, if it must.
    pub fn get_backpressure(&self, now_ms: u64) -> Option<Unavailable> {
        let start_ms = self.queue.front()?.start_ms;
        (self.blockage).filter(|_| now_ms >= start_ms + BACKPRESSURE_DELAY_MS)
    }

    /// Does everything that is due.
    pub fn poll_stream(&mut self, scope: &mut StreamScope) {
        if self.write.is_some() || !self.queue.is_empty() {
            self.advance_intakes(scope);
        }
        self.record.defer_count(scope.min_count_ms);
        let is_complete = self.is_complete();
        (self.record).update_record(self.logged_count, is_complete, scope.context.now_ms());
    }

    fn advance_intakes(&mut self, scope: &mut StreamScope) {
        let (now_ms, metadata) = (scope.context.now_ms(), scope.metadata);
        let generation = self.summary.borrow().generation;
        let record = check_epoch(scope.inputs, self.epoch, generation).and_then(|record| {
            let not_ready = IntakeOutcome::Unavailable(Unavailable::NotReady);
            (record.hash_key == self.epoch_key)
                .then_some(record)
                .ok_or(not_ready)
        });
        let is_superseded = self.fence.is_superseded(metadata.logged_generation());
        self.blockage = match record {
            Ok(_) if is_superseded || scope.context.store_calls.owner_check.is_foreign() => {
                Some(Unavailable::NotReady)
            }
            Ok(record) if has_shard_leader(scope.context, scope.inputs, self.epoch, record) => None,
            _ => Some(Unavailable::NoQuorum),
        };
        self.refuse_intakes(record.err(), now_ms);
        let Some(log) = metadata.epochs.get(&self.epoch).map(|record| &record.log) else {
            return;
        };
        while self.advance_write(scope, log) || self.start_write(scope) {}
        if self.is_stalled() || !scope.context.has_report_log {
            self.bypass_log(scope, log);
        }
    }

    /// Answers the intakes that have timed out, or all if there is a `refusal`.
    pub fn refuse_intakes(&mut self, refusal: Option<IntakeOutcome>, now_ms: u64) {
        let is_over =
            |pending: &mut PendingIntake| refusal.is_some() || now_ms >= pending.get_deadline_ms();
        for write in self.write.iter_mut() {
            (write.intakes.extract_if(.., is_over))
                .for_each(|pending| (pending.reply)(UNKNOWN_OUTCOME));
        }
        if self.queue.iter_mut().any(is_over) {
            let timeout = self
                .blockage
                .map_or(UNKNOWN_OUTCOME, IntakeOutcome::Unavailable);
            let mut queue = Vec::from(std::mem::take(&mut self.queue));
            (queue.extract_if(.., is_over))
                .for_each(|pending| (pending.reply)(refusal.unwrap_or(timeout)));
            self.queue = queue.into();
        }
    }

    /// Lists what the metadata must commit for this stream.
    pub fn list_changes(&self, log: &LogRecord) -> impl Iterator<Item = LogChange> + use<> {
        let generation = self.summary.borrow().generation;
        let update = self.record.get_update(log.get_stream(self.id));
        let gap = (self.needs_permanent_gap && !log.has_permanent_gap())
            .then_some(LogChange::RecordPermanentGap { generation });
        let id = self.id;
        (update
            .map(move |record| LogChange::UpdateStream(id, record))
            .into_iter())
        .chain(gap)
    }

    /// Returns whether the store has every object of which an intake is released.
    fn is_complete(&self) -> bool {
        let is_write_direct = self.write.as_ref().is_some_and(|write| match write.stage {
            Stage::Storing | Stage::Checking(_) => !write.is_stalled,
            // It stays here for good once it has found the close marker.
            Stage::Stored => true,
            _ => false,
        });
        self.logged_count + u64::from(is_write_direct) == self.next_sequence
    }

    /// Returns whether it has moved intakes from the queue to a new object.
    fn start_write(&mut self, scope: &mut StreamScope) -> bool {
        let now_ms = scope.context.now_ms();
        if self.write.is_some()
            || self.blockage.is_some()
            || !scope.context.has_report_log
            || !self.is_write_due(now_ms)
        {
            return false;
        }
        let (mut intakes, mut batches, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        while size_bytes < MAX_OBJECT_BYTES
            && let Some(mut pending) = self.queue.pop_front()
        {
            size_bytes += pending.submission.get_reports_bytes();
            batches.append(&mut pending.submission.reports);
            intakes.push(pending);
        }
        let metric_counts = intakes
            .iter()
            .map(|pending| pending.submission.metric_count);
        self.summary.borrow_mut().append_object(self.next_sequence);
        let header = ObjectHeader {
            id: ObjectId {
                epoch: self.epoch,
                stream: self.id,
                sequence: self.next_sequence,
            },
            metric_count: metric_counts.max().unwrap_or(0),
            summary: self.summary.borrow().clone(),
        };
        self.write = Some(Write {
            object: Arc::new(UnsealedObject {
                header,
                epoch_key: self.epoch_key,
                batches,
            }),
            intake_count: intakes.len(),
            intakes,
            stage: Stage::Due { start_ms: now_ms },
            attempt_tick: scope.context.tick_count,
            is_stalled: false,
        });
        self.next_sequence += 1;
        self.last_write_ms = Some(now_ms);
        self.paced_time_ms = (self.paced_time_ms.max(now_ms) + SUSTAINED_INTERVAL_MS)
            .min(now_ms + MAX_BURST_MS + SUSTAINED_INTERVAL_MS);
        true
    }

    fn is_write_due(&self, now_ms: u64) -> bool {
        let interval_ms = if self.logged_count < self.next_sequence {
            BACKLOG_INTERVAL_MS
        } else if self.queue.iter().all(PendingIntake::is_deferrable) {
            DEFERRED_INTERVAL_MS
        } else if self.paced_time_ms > now_ms + MAX_BURST_MS {
            SUSTAINED_INTERVAL_MS
        } else {
            0
        };
        let sizes = self
            .queue
            .iter()
            .map(|pending| pending.submission.get_reports_bytes());
        !self.queue.is_empty()
            && (self
                .last_write_ms
                .is_none_or(|time_ms| now_ms >= time_ms + interval_ms)
                || sizes.sum::<usize>() >= FULL_OBJECT_BYTES)
    }

    /// Returns whether the write has reached another stage.
    fn advance_write(&mut self, scope: &mut StreamScope, log: &LogRecord) -> bool {
        let Some(write) = &mut self.write else {
            return false;
        };
        let (id, now_ms) = (write.object.header.id, scope.context.now_ms());
        let generation = scope.metadata.logged_generation();
        let is_superseded = self.fence.is_superseded(generation);
        if let Stage::Due { .. } = write.stage {
            write.attempt_tick = scope.context.tick_count;
        }
        let elapsed_ticks = scope.context.tick_count - write.attempt_tick;
        write.stage = match write.stage {
            Stage::Due { start_ms } if now_ms < start_ms => return false,
            Stage::Due { .. } if self.logged_count < id.sequence => Stage::OpeningGap,
            Stage::Due { .. } => {
                let object = write.object.clone();
                let size_bytes = object.get_reports_bytes();
                (scope.store).create_object(
                    scope.context,
                    LogCall::Write(id, size_bytes),
                    move || object.seal(),
                );
                Stage::Storing
            }
            Stage::Storing | Stage::Checking(_) => {
                let mut waiting = write.intakes.iter().chain(
                    self.blockage
                        .is_none()
                        .then_some(&self.queue)
                        .into_iter()
                        .flatten(),
                );
                if write.is_stalled
                    || elapsed_ticks < MIN_STORE_TICKS
                    || !waiting.any(|pending| pending.is_overdue(now_ms))
                {
                    return false;
                }
                Stage::OpeningGap
            }
            // This node may be about to read of the generation that it has seen in the store.
            Stage::Stored if is_superseded => return false,
            Stage::Stored => {
                let markers = Marker::list_markers(self.epoch, generation);
                for marker in markers {
                    scope.store.read_marker(scope.context, id, marker);
                }
                Stage::Checking(markers.into())
            }
            Stage::OpeningGap if !scope.backlog.has_space(scope.context, scope.inputs.disk) => {
                write.is_stalled = true;
                Stage::Due {
                    start_ms: now_ms + STALL_RETRY_DELAY_MS,
                }
            }
            Stage::OpeningGap if self.record.open_gap(log.get_stream(self.id), now_ms) => {
                let object = write.object.clone();
                match (scope.backlog).add_object(scope.context, scope.inputs.disk, object) {
                    true => Stage::Finished,
                    false => Stage::Saving,
                }
            }
            Stage::OpeningGap if elapsed_ticks >= STORE_RETRY_TICKS => {
                Stage::Due { start_ms: now_ms }
            }
            Stage::OpeningGap | Stage::Saving => return false,
            Stage::Finished => {
                if is_superseded {
                    (write.intakes.drain(..)).for_each(|pending| (pending.reply)(UNKNOWN_OUTCOME));
                }
                self.release_write(scope.released);
                self.write = None;
                return true;
            }
        };
        true
    }

    fn release_write(&mut self, released: &mut ReleasedIntakes) {
        if let Some(write) = &mut self.write {
            let sequence = write.object.header.id.sequence;
            let intakes = std::mem::take(&mut write.intakes);
            released.push_object(intakes, write.intake_count, sequence, &self.summary);
        }
    }

    /// Releases the admitted intakes without waiting for an object, once the metadata says so.
    fn bypass_log(&mut self, scope: &mut StreamScope, log: &LogRecord) {
        if self.blockage.is_some() || !self.has_intakes() {
            return;
        }
        self.needs_permanent_gap = true;
        if log.has_permanent_gap() && self.is_permanent_gap_stored {
            self.release_write(scope.released);
            (self.queue.drain(..)).for_each(|pending| scope.released.push_unlogged(pending));
        }
    }
}

/// The results of the store and the disk. A request may outlast its stage, so each checks it.
impl Stream {
    fn get_write_mut(&mut self, sequence: u64) -> Option<&mut Write> {
        (self.write.as_mut()).filter(|write| write.object.header.id.sequence == sequence)
    }

    pub fn finish_store_write(&mut self, sequence: u64, has_succeeded: bool) {
        if let Some(write) = self.get_write_mut(sequence)
            && matches!(write.stage, Stage::Storing)
        {
            write.stage = match has_succeeded {
                true => Stage::Stored,
                false => Stage::OpeningGap,
            };
        }
    }

    /// `does_exist` is `None` if the read has failed. It has started after the object's write.
    pub fn finish_check(&mut self, sequence: u64, marker: Marker, does_exist: Option<bool>) {
        if does_exist == Some(true) {
            self.fence.record_marker(marker);
        }
        let Some(write) = self.get_write_mut(sequence) else {
            return;
        };
        let Stage::Checking(markers) = &mut write.stage else {
            return;
        };
        let Some(index) = markers.iter().position(|&other| other == marker) else {
            return;
        };
        markers.swap_remove(index);
        match does_exist {
            None => write.stage = Stage::OpeningGap,
            Some(true) => write.stage = Stage::Stored,
            Some(false) if markers.is_empty() => {
                write.stage = Stage::Finished;
                self.logged_count = sequence + 1;
            }
            Some(false) => {}
        }
    }

    pub fn finish_save(&mut self, sequence: u64, has_succeeded: bool, now_ms: u64) {
        if let Some(write) = self.get_write_mut(sequence) {
            write.is_stalled |= !has_succeeded;
            write.stage = match has_succeeded {
                true => Stage::Finished,
                false => Stage::Due {
                    start_ms: now_ms + STALL_RETRY_DELAY_MS,
                },
            };
        }
    }

    /// The backlog no longer has the object, because it is uploaded or its file is damaged.
    pub fn finish_upload(&mut self, sequence: u64, is_uploaded: bool) {
        self.has_hole |= !is_uploaded;
        if is_uploaded && sequence == self.logged_count {
            self.logged_count += 1;
        }
    }
}
