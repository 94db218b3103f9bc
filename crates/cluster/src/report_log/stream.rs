//! One stream: it writes one object at a time, and releases its intakes after the check.
//!
//! ```text
//! Due ─► Storing ─► Stored ─► Checking ─► Finished
//!  ▲                  ▲          │
//!  │                  ├──────────┤ a marker exists
//!  └─────────────────────────────┘ the epoch's key is missing
//! ```
//!
//! The store's layer repeats a failed request with the same content, so a stream has no holes.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use asterism_protocol::Epoch;
use asterism_report_log::{
    MaskedSize, ObjectHeader, ObjectId, StoreRequest, StreamId, StreamSummary, UnsealedObject,
};

use super::admission::PendingIntake;
use super::commits::{ReleasedIntakes, UNKNOWN_OUTCOME};
use super::fence::{Fence, Marker};
use super::key_object::KeyObject;
use super::store_client::{LogCall, StoreClient};
use crate::context::Context;
use crate::history::StreamLength;
use crate::ingest::RoutingInputs;
use crate::metadata::Metadata;
use crate::store_calls::StoreContinuation;
use crate::tuning::TICK_INTERVAL_MS;

/// After this time, later intakes no longer wait for a write. It leaves them most of the timeout of
/// a direct report. Ticks do not count a pause of this process.
const SLOW_WRITE_TICKS: u64 = 400 / TICK_INTERVAL_MS;
/// With more ranges and positions in its summary, a stream is replaced by a new one.
const MAX_SUMMARY_ENTRY_COUNT: usize = 1024;

pub(super) struct Stream {
    pub id: StreamId,
    summary: Rc<RefCell<StreamSummary>>,
    write: Option<Write>,
    /// The store has the objects below this sequence.
    logged_count: u64,
    /// The size of the intakes of all objects so far.
    intake_bytes: u64,
    /// Ends with the last object whose intakes were released.
    pub released_length: Option<StreamLength>,
}

/// The last object, until it has passed the check.
struct Write {
    object: Arc<UnsealedObject>,
    /// The number of intakes whose reports are in `object`.
    intake_count: usize,
    /// The intakes that a shard may still take, including those whose caller has timed out.
    intakes: Vec<PendingIntake>,
    stage: Stage,
    start_tick: u64,
}

enum Stage {
    Due,
    Storing,
    Stored,
    /// Has the number of reads that are not answered, and the stage that follows them.
    Checking(usize, Box<Stage>),
    Finished,
}

/// What a stream uses while it advances.
pub(super) struct StreamScope<'a> {
    pub context: &'a mut Context,
    pub inputs: &'a RoutingInputs<'a>,
    pub metadata: &'a Metadata,
    pub store: &'a mut StoreClient,
    pub released: &'a ReleasedIntakes,
}

impl Stream {
    pub fn new(id: StreamId, generation: u32) -> Self {
        Self {
            id,
            summary: Rc::new(StreamSummary::new(generation).into()),
            write: None,
            logged_count: 0,
            intake_bytes: 0,
            released_length: None,
        }
    }

    pub fn is_writing(&self) -> bool {
        self.write.is_some()
    }

    /// Returns whether a write runs that has not yet taken too long.
    pub fn has_timely_write(&self, tick_count: u64) -> bool {
        (self.write.as_ref()).is_some_and(|write| tick_count < write.start_tick + SLOW_WRITE_TICKS)
    }

    pub fn can_start_write(&self) -> bool {
        !self.is_writing() && self.summary.borrow().count_entries() <= MAX_SUMMARY_ENTRY_COUNT
    }

    /// Returns whether a caller waits for the running write.
    pub fn has_callers(&self) -> bool {
        let mut intakes = self.write.iter().flat_map(|write| &write.intakes);
        intakes.any(PendingIntake::has_caller)
    }

    /// Makes `intakes` the next object. Requires [`Self::can_start_write`].
    pub fn start_write(
        &mut self,
        (epoch, epoch_key): (Epoch, [u8; 32]),
        mut intakes: Vec<PendingIntake>,
        tick_count: u64,
    ) {
        self.summary.borrow_mut().append_object(self.logged_count);
        let metric_counts = (intakes.iter()).map(|pending| pending.submission.metric_count);
        for pending in &intakes {
            self.intake_bytes += pending.submission.intake.len() as u64;
        }
        let id = ObjectId {
            epoch,
            stream: self.id,
            sequence: self.logged_count,
        };
        let header = ObjectHeader {
            id,
            intake_size: Some(MaskedSize::new(id, &epoch_key, self.intake_bytes)),
            metric_count: metric_counts.max().unwrap_or(0),
            summary: self.summary.borrow().clone(),
        };
        let batches = (intakes.iter_mut()).flat_map(|pending| pending.submission.reports.drain(..));
        self.write = Some(Write {
            object: Arc::new(UnsealedObject {
                header,
                epoch_key,
                batches: batches.collect(),
            }),
            intake_count: intakes.len(),
            intakes,
            stage: Stage::Due,
            start_tick: tick_count,
        });
    }

    /// Answers the callers that have timed out. Their intakes stay, so that the object's reports count
    /// as soon as it is logged. If `is_refused`, no shard can take any intake of the write.
    pub fn answer_callers(&mut self, is_refused: bool, now_ms: u64) {
        let Some(write) = &mut self.write else { return };
        for pending in &mut write.intakes {
            if is_refused || now_ms >= pending.get_deadline_ms() {
                pending.answer_caller(UNKNOWN_OUTCOME);
            }
        }
        if is_refused {
            write.intakes.clear();
        }
    }

    /// Takes the next step of the running write, if one is possible now.
    pub fn advance_write(&mut self, scope: &mut StreamScope, fence: &Fence, key: &KeyObject) {
        let Some(write) = &mut self.write else { return };
        let (id, generation) = (write.object.header.id, scope.metadata.logged_generation());
        // This node may be about to read of the generation that it has seen in the store.
        let is_superseded = fence.is_superseded(generation);
        match (&write.stage, key.name()) {
            (Stage::Due, Some(_)) => {
                let object = write.object.clone();
                let call = LogCall::Write(id, object.get_reports_bytes());
                (scope.store).create_object(scope.context, call, move || object.seal());
                write.stage = Stage::Storing;
            }
            (Stage::Stored, None) => write.stage = Stage::Due,
            (Stage::Stored, Some(key_name)) if !is_superseded => {
                let markers = Marker::list_markers(id.epoch, generation);
                for marker in markers {
                    let continuation = StoreContinuation::Log(LogCall::CheckMarker(id, marker));
                    (scope.context).call_store(marker.create_request(), continuation);
                }
                let key = key_name.to_owned();
                let continuation = StoreContinuation::Log(LogCall::CheckKey(id));
                (scope.context).call_store(StoreRequest::Read { key }, continuation);
                write.stage = Stage::Checking(markers.len() + 1, Box::new(Stage::Finished));
            }
            (Stage::Finished, _) => {
                let intakes = std::mem::take(&mut write.intakes);
                let length = StreamLength::new(id, self.summary.borrow().generation);
                // An object without intakes may follow the scan of a rebuild or a close.
                if !intakes.is_empty() {
                    self.released_length = Some(length);
                }
                let object = (length, write.intake_count);
                let now_ms = scope.context.now_ms();
                let duration_ms = (scope.context.tick_count - write.start_tick) * TICK_INTERVAL_MS;
                let has_timeout = !intakes.iter().all(PendingIntake::has_caller);
                (scope.store).record_duration(duration_ms, has_timeout, now_ms);
                (scope.released).push_object(intakes, object, &self.summary, now_ms);
                (self.write, self.logged_count) = (None, id.sequence + 1);
            }
            _ => {}
        }
    }
}

/// The responses of the store.
impl Stream {
    pub fn finish_store_write(&mut self) {
        if let Some(write) = &mut self.write {
            write.stage = Stage::Stored;
        }
    }

    /// Takes one read of the check, which has started after the object's write.
    pub fn finish_check(&mut self, result: CheckResult) {
        let Some(write) = &mut self.write else { return };
        let Stage::Checking(read_count, next_stage) = &mut write.stage else {
            return;
        };
        match (result, &**next_stage) {
            (CheckResult::Passed, _) | (_, Stage::Due) => {}
            (CheckResult::MarkerExists, _) => **next_stage = Stage::Stored,
            (CheckResult::KeyMissing, _) => **next_stage = Stage::Due,
        }
        *read_count -= 1;
        if *read_count == 0 {
            write.stage = std::mem::replace(next_stage, Stage::Due);
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum CheckResult {
    Passed,
    MarkerExists,
    /// The object may be in another store than the key, so it is written again.
    KeyMissing,
}
