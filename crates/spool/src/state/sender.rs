//! Delivers envelopes to the collectors, in the order of their random departure times.
//!
//! A segment is already shuffled, so it is enough to draw how many of its next envelopes are due.
//! After an outage the sender replays the schedule faster. The collector thus sees the same order as
//! without the outage, and the oldest segments are freed first.

use std::collections::BTreeMap;

use asterism_envelope::DeliveryResult;
use asterism_protocol::Epoch;
use bytes::Bytes;
use rand::RngExt;
use rand_distr::Binomial;

use super::congestion::CongestionWindow;
use super::context::{Context, Purpose};
use super::files::{File, FileState};
use super::lease::Ownership;
use crate::Action;
use crate::data::delivery::{SegmentRead, read_batches, split_off_envelopes};
use crate::data::segment::SegmentReader;
use crate::data::{FileId, FileRange, Output};
use crate::message::Operation;

/// Limit on the expected size of one step, which matters for the backlog after an outage.
const MAX_STEP_SEGMENT_COUNT: usize = 2;
/// A peer that takes over repeats the committed batches of a step, so such a step gets more time.
const PARTIAL_STEP_TIMEOUT_FACTOR: i64 = 4;
/// After a stall, the peers keep the files for this many takeover delays before the next attempt.
const STALL_BACKOFF_FACTOR: i64 = 2;
const MIN_RETRY_DELAY_MS: i64 = 50;
const MAX_RETRY_DELAY_MS: i64 = 2000;

#[derive(Default)]
pub(super) struct Sender {
    /// `None` while the envelopes are being read.
    steps: BTreeMap<Epoch, Option<Step>>,
    /// Each is positioned at or before the first unreleased envelope of its segment.
    readers: BTreeMap<FileId, SegmentReader>,
    /// When each epoch last had a stalled step, unless a batch was committed since. It outlasts the
    /// step, which ends when a peer takes its files.
    stall_times_ms: BTreeMap<Epoch, i64>,
    window: CongestionWindow,
    pub delivered_envelope_total: u64,
}

/// The envelopes of one epoch that became due together. They are released when all are committed.
struct Step {
    reads: Vec<SegmentRead>,
    unsent_batches: Vec<Bytes>,
    /// By action ID.
    sent_batches: BTreeMap<u64, SentBatch>,
    has_committed_batch: bool,
    /// When it started, or a batch was last committed.
    progress_ms: i64,
    retry_ms: i64,
}

struct SentBatch {
    envelopes: Bytes,
    sent_ms: i64,
    /// The size of the step's unanswered batches when it was sent, including its own.
    flight_bytes: usize,
}

impl Sender {
    /// Retries the batches that have failed, and starts a step for each epoch without one.
    pub fn advance_steps(&mut self, context: &mut Context) {
        let arbiter = context.create_arbiter();
        (self.readers).retain(|&id, _| {
            context
                .files
                .get(id)
                .is_some_and(|file| arbiter.may_forward(file))
        });
        let limit_bytes = self.window.limit_bytes();
        (self.steps).retain(|&epoch, step| {
            step.as_mut()
                .is_none_or(|step| step.send_batches(context, epoch, limit_bytes))
        });
        for epoch in Vec::from_iter(context.record.epochs.keys().copied()) {
            self.start_step(context, epoch, context.now_ms());
        }
    }

    /// Iterates over the files whose envelopes a collector may be committing.
    pub fn iterate_sent_files(&self) -> impl Iterator<Item = FileId> {
        let steps = self.steps.values().flatten();
        let steps = steps.filter(|step| !step.sent_batches.is_empty());
        steps.flat_map(|step| &step.reads).map(|read| read.range.id)
    }

    /// Returns whether a step has had no batch committed for `timeout_ms`, now or within the backoff.
    /// Only the time from `start_ms` counts, since when collectors have been reachable.
    pub fn detect_stall(&mut self, timeout_ms: i64, start_ms: i64, now_ms: i64) -> bool {
        for (&epoch, step) in &self.steps {
            if (step.as_ref()).is_some_and(|step| step.is_stalled(timeout_ms, start_ms, now_ms)) {
                self.stall_times_ms.insert(epoch, now_ms);
            }
        }
        (self.stall_times_ms).retain(|_, &mut time_ms| {
            time_ms >= start_ms && now_ms - time_ms < STALL_BACKOFF_FACTOR * timeout_ms
        });
        !self.stall_times_ms.is_empty()
    }

    fn start_step(&mut self, context: &mut Context, epoch: Epoch, due_ms: i64) {
        if self.steps.contains_key(&epoch) || context.record.create_batch_query(epoch).is_none() {
            return;
        }
        let ranges = draw_due_envelopes(context, epoch, due_ms, self.window.limit_bytes());
        let mut reads = Vec::from_iter(ranges.into_iter().map(|range| SegmentRead {
            reader: self.readers.remove(&range.id),
            error: None,
            range,
        }));
        if reads.is_empty() {
            return;
        }
        self.steps.insert(epoch, None);
        let mut rng = context.fork_rng();
        context.run_job(move |disk| {
            let batches = read_batches(disk, &mut reads, &mut rng);
            Output::BatchesRead {
                epoch,
                reads,
                batches,
            }
        });
    }

    pub fn handle_batches(
        &mut self,
        context: &mut Context,
        epoch: Epoch,
        mut reads: Vec<SegmentRead>,
        batches: Vec<Bytes>,
    ) {
        reads.retain(|read| {
            let error = read.error.as_ref();
            error
                .inspect(|error| context.handle_read_error(read.range.id, error))
                .is_none()
        });
        let mut step = Step {
            reads,
            unsent_batches: batches,
            sent_batches: BTreeMap::new(),
            has_committed_batch: false,
            progress_ms: context.now_ms(),
            retry_ms: context.now_ms(),
        };
        self.steps.remove(&epoch);
        if step.is_committed() {
            self.release_step(context, step);
        } else if step.send_batches(context, epoch, self.window.limit_bytes()) {
            self.steps.insert(epoch, Some(step));
        }
    }

    /// After a step, continues with any envelopes that were already due at `last_tick_ms`.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        id: u64,
        result: Option<DeliveryResult>,
        last_tick_ms: i64,
    ) {
        let Some((epoch, batch, step)) = self.steps.iter_mut().find_map(|(&epoch, step)| {
            let step = step.as_mut()?;
            Some((epoch, step.sent_batches.remove(&id)?, step))
        }) else {
            return;
        };
        if result == Some(DeliveryResult::Closed) {
            context.record.epochs.entry(epoch).or_default().is_closed = true;
        }
        let now_ms = context.now_ms();
        if result == Some(DeliveryResult::Committed) {
            (step.has_committed_batch, step.progress_ms) = (true, now_ms);
            self.stall_times_ms.remove(&epoch);
            step.mark_files(context, !step.is_committed());
            (self.window).record_commit(batch.envelopes.len(), now_ms - batch.sent_ms);
            // Only the next tick ends a stall. Until then, sending would yield the step to a peer.
            if !step.unsent_batches.is_empty() && context.can_deliver {
                step.send_batches(context, epoch, self.window.limit_bytes());
            }
        } else {
            (self.window).record_failure(batch.flight_bytes, now_ms - batch.sent_ms);
            step.unsent_batches.push(batch.envelopes);
            step.retry_ms =
                now_ms + (now_ms - step.progress_ms).clamp(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
        }
        if step.is_committed()
            && let Some(step) = self.steps.remove(&epoch).flatten()
        {
            self.release_step(context, step);
            self.start_step(context, epoch, last_tick_ms);
        }
    }

    /// Tells the other holders at once, so that a takeover repeats at most one step.
    fn release_step(&mut self, context: &mut Context, step: Step) {
        for index in context.peers.neighbors().to_vec() {
            let reads = step.reads.iter().filter(|read| {
                (context.files.get(read.range.id))
                    .is_some_and(|file| file.is_held_by(index) != Some(false))
            });
            let prefixes = Vec::from_iter(reads.map(|read| read.range.to_prefix()));
            if context.peers[index].is_reachable() && !prefixes.is_empty() {
                context.call_peer(index, Purpose::Release, Operation::Release(prefixes), &[]);
            }
        }
        for read in step.reads {
            context
                .files
                .release_prefix(read.range.to_prefix(), context.now_ms());
            self.delivered_envelope_total += read.range.indexes.len() as u64;
            self.readers
                .extend(read.reader.map(|reader| (read.range.id, reader)));
        }
    }
}

impl Step {
    fn is_committed(&self) -> bool {
        self.unsent_batches.is_empty() && self.sent_batches.is_empty()
    }

    fn mark_files(&self, context: &mut Context, has_partial_step: bool) {
        for read in &self.reads {
            if let Some(file) = context.files.get_mut(read.range.id) {
                file.has_partial_step = has_partial_step;
            }
        }
    }

    fn is_stalled(&self, timeout_ms: i64, start_ms: i64, now_ms: i64) -> bool {
        let factor = if self.has_committed_batch {
            PARTIAL_STEP_TIMEOUT_FACTOR
        } else {
            1
        };
        now_ms - self.progress_ms.max(start_ms) > factor * timeout_ms
    }

    /// Sends the unsent batches if that is due, until `limit_bytes` are unanswered. Returns false if
    /// the step must be dropped instead.
    fn send_batches(&mut self, context: &mut Context, epoch: Epoch, limit_bytes: usize) -> bool {
        let query = context.record.create_batch_query(epoch);
        let ranges = self.reads.iter().map(|read| &read.range);
        let Some(query) = query.filter(|_| context.may_forward_ranges(ranges)) else {
            self.mark_files(context, false);
            return !self.sent_batches.is_empty();
        };
        if context.now_ms() < self.retry_ms {
            return true;
        }
        let sent_batches = self.sent_batches.values();
        let mut flight_bytes = sent_batches.map(|batch| batch.envelopes.len()).sum();
        let mut batches = Vec::new();
        while let Some(mut batch) = self
            .unsent_batches
            .pop_if(|batch| flight_bytes == 0 || flight_bytes + batch.len() <= limit_bytes)
        {
            if batch.len() > limit_bytes {
                let prefix = split_off_envelopes(&mut batch, limit_bytes);
                let suffix = std::mem::replace(&mut batch, prefix);
                (self.unsent_batches).extend((!suffix.is_empty()).then_some(suffix));
            }
            flight_bytes += batch.len();
            batches.push(batch);
        }
        for batch in batches {
            let id = context.allocate_action_id();
            let sent_batch = SentBatch {
                envelopes: batch.clone(),
                sent_ms: context.now_ms(),
                flight_bytes,
            };
            self.sent_batches.insert(id, sent_batch);
            context
                .actions
                .push_back(Action::Deliver { id, query, batch });
        }
        true
    }
}

/// Returns the envelopes whose departure times are the earliest, up to `due_ms` and the size limits.
fn draw_due_envelopes(
    context: &mut Context,
    epoch: Epoch,
    due_ms: i64,
    limit_bytes: usize,
) -> Vec<FileRange> {
    let arbiter = context.create_arbiter();
    let mut segments = Vec::from_iter(context.files.iterate_epoch(epoch).filter(|(_, file)| {
        file.is_segment
            && file.state != FileState::Damaged
            && (!file.is_locked || file.is_transferring)
            && file.count_pending() > 0
            && compute_due_probability(file, due_ms) > 0.0
            && arbiter.may_forward(file)
    }));
    let start_ms = segments
        .iter()
        .map(|(_, file)| get_drawn_ms(file))
        .fold(due_ms, i64::min);
    let max_step_bytes =
        (MAX_STEP_SEGMENT_COUNT * context.settings.segment_size_bytes).min(limit_bytes) as f64;
    let mut end_ms = due_ms;
    let expected_bytes = loop {
        let expected_bytes: f64 = segments
            .iter()
            .map(|(_, file)| estimate_due_bytes(file, end_ms))
            .sum();
        if expected_bytes <= max_step_bytes || end_ms - start_ms <= 1 {
            break expected_bytes;
        }
        end_ms = start_ms + (end_ms - start_ms) * 3 / 4;
        segments.retain(|(_, file)| compute_due_probability(file, end_ms) > 0.0);
    };
    // A deadline can make more than one step's envelopes due in the same millisecond.
    let scale = (max_step_bytes / expected_bytes).min(1.0);
    let ids = Vec::from_iter(segments.into_iter().map(|(id, _)| id));
    let draw_range = |id| {
        let file = &mut context.files[id];
        let probability = scale * compute_due_probability(file, end_ms);
        let distribution = Binomial::new(file.count_pending().into(), probability);
        let count = context
            .rng
            .sample(distribution.expect("both factors are from 0 to 1")) as u32;
        file.drawn_ms = end_ms;
        (count > 0).then_some(FileRange {
            id,
            indexes: file.released_count..file.released_count + count,
        })
    };
    ids.into_iter().filter_map(draw_range).collect()
}

/// Returns how far the deliveries are behind the departure times, or 0 while none is possible.
pub(super) fn measure_lag_ms(context: &Context) -> i64 {
    let segments = context.files.iter().filter(|(id, file)| {
        context.can_deliver
            && file.is_segment
            && file.state != FileState::Damaged
            && file.ownership == Ownership::Owner
            && file.count_pending() > 0
            && context.record.create_batch_query(id.epoch).is_some()
    });
    let lags_ms = segments.map(|(_, file)| context.now_ms() - get_drawn_ms(file));
    lags_ms.fold(0, i64::max)
}

fn get_drawn_ms(file: &File) -> i64 {
    file.drawn_ms
        .max(file.window.start_ms)
        .min(file.window.end_ms - 1)
}

/// Returns the probability that a pending envelope of `file` departs by `time_ms`.
fn compute_due_probability(file: &File, time_ms: i64) -> f64 {
    let drawn_ms = get_drawn_ms(file);
    ((time_ms - drawn_ms) as f64 / (file.window.end_ms - drawn_ms) as f64).clamp(0.0, 1.0)
}

fn estimate_due_bytes(file: &File, time_ms: i64) -> f64 {
    let pending_share =
        f64::from(file.count_pending()) / f64::from(file.envelope_count - file.trimmed_count);
    compute_due_probability(file, time_ms) * pending_share * file.size_bytes as f64
}
