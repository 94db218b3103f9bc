//! The steps of one epoch, from their selection to their release.
//!
//! A *step* is a set of envelopes that became due together, shuffled into batches. Several steps can
//! be in flight, but they are released in order, because a file's released envelopes are a prefix.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use asterism_envelope::DeliveryResult;
use asterism_protocol::Epoch;
use bytes::Bytes;

use super::congestion::{CongestionWindow, Transmission};
use super::provisional::ProvisionalEnvelopes;
use super::selection::{Backlog, Cursors};
use crate::Action;
use crate::data::delivery::{SegmentRead, read_batches, split_off_envelopes};
use crate::data::{FileId, FileRange, Output};
use crate::state::context::Context;
use crate::state::files::{File, Files};

const MAX_STEP_COUNT: usize = 16;
/// After this long without a commit, a further step would only add to what a takeover repeats.
const MAX_UNANSWERED_MS: i64 = 1500;
/// A peer that takes over repeats the committed batches of a step, so such a step gets more time.
const PARTIAL_STEP_TIMEOUT_FACTOR: i64 = 4;
/// A restart or a takeover leaves envelopes unsent for less than this many takeover delays.
const MAX_UNSENT_DELAY_FACTOR: i64 = 3;
/// The repeats in flight start at the lower size, and double per round trip while they delay nothing.
const REPEAT_LIMIT_RANGE_BYTES: RangeInclusive<usize> = 16 << 10..=128 << 20;
/// A step with new envelopes that takes longer halves that size. It is twice the time of a slow commit.
const MAX_NEW_STEP_MS: i64 = 5000;
const MIN_RETRY_DELAY_MS: i64 = 50;
const MAX_RETRY_DELAY_MS: i64 = 2000;

pub(super) struct Pipeline {
    epoch: Epoch,
    cursors: Cursors,
    repeat_cursors: Cursors,
    /// The limit on the repeats in `steps`. The congestion window alone would let them fill a slow link.
    repeat_limit_bytes: usize,
    provisional: ProvisionalEnvelopes,
    steps: VecDeque<Step>,
    /// Whether a step has ended since the start, which shows whether a metric is flooded.
    has_verdict: bool,
    /// Whether a job reads the next step.
    is_reading: bool,
    /// Whether envelopes before a cursor are in no step. No step starts until all have ended.
    has_gap: bool,
    /// When the first of `steps` started, or a batch was last committed.
    progress_ms: i64,
    retry_ms: i64,
}

#[derive(Default)]
struct Step {
    ranges: Vec<FileRange>,
    start_ms: i64,
    size_bytes: usize,
    /// The part of `size_bytes` that repeats take, as estimated from their number.
    repeat_bytes: usize,
    unsent_batches: Vec<Bytes>,
    /// By action ID.
    sent_batches: BTreeMap<u64, (Bytes, Transmission)>,
    has_committed_batch: bool,
    /// No further step starts then, because the collectors may refuse it too.
    has_failed_batch: bool,
    /// The lowest revision of a provisional verdict.
    provisional_revision: Option<u32>,
    /// The revision of a final verdict.
    current_revision: Option<u32>,
}

impl Pipeline {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            cursors: Cursors::default(),
            repeat_cursors: Cursors::default(),
            repeat_limit_bytes: *REPEAT_LIMIT_RANGE_BYTES.start(),
            provisional: ProvisionalEnvelopes::default(),
            steps: VecDeque::new(),
            has_verdict: false,
            is_reading: false,
            has_gap: false,
            progress_ms: 0,
            retry_ms: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.steps.is_empty() && !self.is_reading
    }

    pub fn get_backlog(&self) -> Option<Backlog> {
        (!self.is_idle()).then(|| self.cursors.backlog())
    }

    /// Returns since when the verdicts have been provisional.
    pub fn get_provisional_since_ms(&self) -> Option<i64> {
        self.provisional.get_since_ms()
    }

    /// Iterates over the files of each step, and tells whether a collector may be committing it.
    pub fn iterate_files(&self) -> impl Iterator<Item = (FileId, bool)> {
        self.steps.iter().flat_map(|step| {
            (step.ranges.iter()).map(|range| (range.id, !step.sent_batches.is_empty()))
        })
    }

    /// Returns whether no batch was committed for `timeout_ms`. Only the time from `start_ms` counts.
    pub fn is_stalled(&self, timeout_ms: i64, start_ms: i64, now_ms: i64) -> bool {
        let factor = match self.steps.iter().any(|step| step.has_committed_batch) {
            true => PARTIAL_STEP_TIMEOUT_FACTOR,
            false => 1,
        };
        !self.steps.is_empty() && now_ms - self.progress_ms.max(start_ms) > factor * timeout_ms
    }

    pub fn expire_cursors(&mut self, context: &Context) {
        let (files, has_steps) = (&context.files, !self.is_idle());
        self.has_gap &= has_steps;
        let new = |id, file: &File| self.provisional.get_new_indexes(id, file);
        self.cursors.expire_cursors(files, &new, has_steps);
        let repeats = |id, file: &File| self.provisional.get_repeat_indexes(id, file);
        (self.repeat_cursors).expire_cursors(files, &repeats, has_steps);
    }

    /// Starts to read envelopes that depart until `due_ms`.
    pub fn start_step(&mut self, context: &mut Context, window: &CongestionWindow, due_ms: i64) {
        if self.has_gap && self.is_idle() {
            self.expire_cursors(context);
        }
        let step_bytes = (window.limit_bytes() / 2).min(context.settings.segment_size_bytes);
        let unreleased_bytes: usize = self.steps.iter().map(|step| step.size_bytes).sum();
        let has_capacity = self.steps.is_empty()
            || (self.steps.len() < MAX_STEP_COUNT
                && context.now_ms() - self.progress_ms < MAX_UNANSWERED_MS
                && unreleased_bytes + step_bytes <= window.limit_bytes()
                && (self.steps.iter())
                    .all(|step| step.unsent_batches.is_empty() && !step.has_failed_batch));
        let has_query = context.record.create_batch_query(self.epoch).is_some();
        if self.is_reading || self.has_gap || !has_capacity || !has_query {
            return;
        }
        let epoch = self.epoch;
        let mut reads = self.select_envelopes(context, due_ms, step_bytes);
        if reads.is_empty() {
            return;
        }
        self.is_reading = true;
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

    /// Selects the new envelopes that are due, and fills the rest of `max_bytes` with repeats.
    fn select_envelopes(
        &mut self,
        context: &Context,
        due_ms: i64,
        mut max_bytes: usize,
    ) -> Vec<SegmentRead> {
        // A relay that starts or takes over during a flood cannot tell which of the overdue envelopes
        // have been sent. Most of the older ones have, so they must not delay the others.
        let skip_ms = due_ms - MAX_UNSENT_DELAY_FACTOR * context.settings.get_takeover_delay_ms();
        let is_overdue = |file: &File| file.count_pending() > 0 && file.window.end_ms < skip_ms;
        if !self.has_verdict
            && (context.files.iterate_epoch(self.epoch)).any(|(_, file)| is_overdue(file))
        {
            if !self.steps.is_empty() {
                return Vec::new();
            }
            max_bytes = max_bytes.min(self.repeat_limit_bytes);
        }
        if self.provisional.is_deferred() && self.cursors.backlog().selected_ms < skip_ms {
            let new = |id, file: &File| self.provisional.get_new_indexes(id, file);
            for range in (self.cursors).skip_envelopes(context, self.epoch, &new, skip_ms) {
                self.provisional.skip_range(&context.files, &range);
            }
        }
        let new = |id, file: &File| self.provisional.get_new_indexes(id, file);
        let mut reads =
            (self.cursors).select_envelopes(context, self.epoch, &new, due_ms, max_bytes);
        let backlog = self.cursors.backlog();
        let repeat_bytes = self.steps.iter().map(|step| step.repeat_bytes).sum();
        let spare_bytes = (max_bytes.saturating_sub(backlog.selected_bytes as usize))
            .min(self.repeat_limit_bytes.saturating_sub(repeat_bytes));
        if backlog.selected_ms >= due_ms && spare_bytes > 0 && !self.provisional.is_empty() {
            let repeats = |id, file: &File| self.provisional.get_repeat_indexes(id, file);
            let cursors = &mut self.repeat_cursors;
            reads.extend(cursors.select_envelopes(
                context,
                self.epoch,
                &repeats,
                due_ms,
                spare_bytes,
            ));
        }
        reads
    }

    pub fn add_step(
        &mut self,
        context: &mut Context,
        reads: Vec<SegmentRead>,
        batches: Vec<Bytes>,
    ) {
        self.is_reading = false;
        let mut ranges = Vec::with_capacity(reads.len());
        for mut read in reads {
            self.cursors.return_reader(&mut read);
            self.repeat_cursors.return_reader(&mut read);
            match read.error {
                Some(error) => {
                    self.has_gap = true;
                    context.handle_read_error(read.range.id, &error)
                }
                None => ranges.push(read.range),
            }
        }
        if ranges.is_empty() {
            return;
        }
        let size_bytes: usize = batches.iter().map(Bytes::len).sum();
        let count_envelopes = |range: &FileRange| range.indexes.len();
        let repeats = ranges
            .iter()
            .filter(|each| self.provisional.is_repeat(each));
        let repeat_bytes = size_bytes * repeats.map(count_envelopes).sum::<usize>()
            / ranges.iter().map(count_envelopes).sum::<usize>();
        self.push_step(
            context.now_ms(),
            Step {
                ranges,
                size_bytes,
                repeat_bytes,
                unsent_batches: batches,
                ..Step::default()
            },
        );
    }

    /// Asks for the cluster's revision with an empty batch, if provisional envelopes wait for it.
    pub fn request_revision(&mut self, now_ms: i64) {
        if self.provisional.get_since_ms().is_some() && self.is_idle() {
            let step = Step {
                unsent_batches: vec![Bytes::new()],
                ..Step::default()
            };
            self.push_step(now_ms, step);
        }
    }

    fn push_step(&mut self, now_ms: i64, step: Step) {
        if self.steps.is_empty() {
            (self.progress_ms, self.retry_ms) = (now_ms, now_ms);
        }
        self.steps.push_back(Step {
            start_ms: now_ms,
            ..step
        });
    }

    /// Sends the unsent batches if that is due, until `limit_bytes` are unanswered. Drops the steps
    /// that this relay may no longer send.
    pub fn send_batches(&mut self, context: &mut Context, limit_bytes: usize) {
        let sent_batches = self
            .steps
            .iter()
            .flat_map(|step| step.sent_batches.values());
        let mut flight_bytes = sent_batches.map(|(batch, _)| batch.len()).sum();
        let (query, now_ms) = (
            context.record.create_batch_query(self.epoch),
            context.now_ms(),
        );
        let mut is_after_dropped_step = false;
        let awaits_revision = self.provisional.get_since_ms().is_some();
        // The request for a revision has no file whose deletion would end it.
        (self.steps).retain(|step| {
            awaits_revision || !step.ranges.is_empty() || !step.sent_batches.is_empty()
        });
        self.steps.retain_mut(|step| {
            if step.unsent_batches.is_empty() {
                return true;
            }
            let Some(query) = query.filter(|_| !is_after_dropped_step && step.may_send(context))
            else {
                (self.has_gap, is_after_dropped_step) = (true, true);
                return !step.sent_batches.is_empty();
            };
            while let Some(mut batch) = step.unsent_batches.pop_if(|batch| {
                now_ms >= self.retry_ms
                    && (flight_bytes == 0 || flight_bytes + batch.len() <= limit_bytes)
            }) {
                if batch.len() > limit_bytes {
                    let prefix = split_off_envelopes(&mut batch, limit_bytes);
                    let suffix = std::mem::replace(&mut batch, prefix);
                    (step.unsent_batches).extend((!suffix.is_empty()).then_some(suffix));
                }
                flight_bytes += batch.len();
                let transmission = Transmission {
                    sent_ms: now_ms,
                    size_bytes: batch.len(),
                    flight_bytes,
                };
                let id = context.allocate_action_id();
                step.sent_batches.insert(id, (batch.clone(), transmission));
                (context.actions).push_back(Action::Deliver { id, query, batch });
            }
            true
        });
    }

    /// Returns the batch of the action `id` and whether it is stored, if it belongs to this epoch.
    pub fn finish_batch(
        &mut self,
        id: u64,
        result: Option<DeliveryResult>,
        now_ms: i64,
    ) -> Option<(Transmission, bool)> {
        let ((batch, transmission), step) = (self.steps.iter_mut())
            .find_map(|step| Some((step.sent_batches.remove(&id)?, step)))?;
        let mut is_committed = true;
        match result {
            Some(DeliveryResult::Committed) => {}
            Some(DeliveryResult::CommittedAt(revision)) => step.current_revision = Some(revision),
            Some(DeliveryResult::Provisional(revision)) => {
                let lowest = step.provisional_revision.get_or_insert(revision);
                *lowest = revision.min(*lowest);
            }
            Some(DeliveryResult::Closed | DeliveryResult::UnknownKey) | None => {
                is_committed = false
            }
        }
        if is_committed {
            (step.has_committed_batch, self.progress_ms) = (true, now_ms);
        } else {
            step.unsent_batches.push(batch);
            step.has_failed_batch = true;
            self.retry_ms =
                now_ms + (now_ms - self.progress_ms).clamp(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
        }
        Some((transmission, is_committed))
    }

    /// Returns envelopes that are now final, in the order of each file, or `None` if there are no more.
    /// It removes the first step if the cluster has stored all of it.
    pub fn take_final_ranges(&mut self, files: &Files, now_ms: i64) -> Option<Vec<FileRange>> {
        let ranges = self.provisional.collect_final_ranges(files);
        if !ranges.is_empty() {
            return Some(ranges);
        }
        let step = (self.steps)
            .pop_front_if(|step| step.unsent_batches.is_empty() && step.sent_batches.is_empty())?;
        self.has_verdict = true;
        let (min_bytes, max_bytes) = REPEAT_LIMIT_RANGE_BYTES.into_inner();
        let has_new_envelopes = step.repeat_bytes < step.size_bytes;
        self.repeat_limit_bytes =
            match now_ms - step.start_ms > MAX_NEW_STEP_MS && has_new_envelopes {
                true => (self.repeat_limit_bytes / 2).max(min_bytes),
                false => (self.repeat_limit_bytes + step.repeat_bytes).min(max_bytes),
            };
        if let Some(revision) = step.provisional_revision {
            (self.provisional).record_provisional_verdict(files, &step.ranges, revision, now_ms);
            return Some(Vec::new());
        }
        if self.provisional.get_since_ms().is_some() {
            // Repeats with a provisional verdict are behind these cursors.
            (self.repeat_cursors, self.repeat_limit_bytes) = (Cursors::default(), min_bytes);
        }
        Some((self.provisional).record_final_verdict(files, step.ranges, step.current_revision))
    }
}

impl Step {
    /// Returns whether this relay still owns the envelopes, and no peer has forwarded any of them.
    fn may_send(&self, context: &Context) -> bool {
        let arbiter = context.create_arbiter();
        self.ranges.iter().all(|range| {
            (context.files.get(range.id)).is_some_and(|file| {
                file.released_count <= range.indexes.start && arbiter.may_finish_step(file)
            })
        })
    }
}
