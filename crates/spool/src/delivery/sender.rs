//! Delivers envelopes to the collectors, in the order of their departure times.
//!
//! After an outage the sender replays the schedule faster. The collector thus sees the same order as
//! without the outage, and the oldest segments are freed first.

use std::collections::BTreeMap;

use asterism_envelope::DeliveryResult;
use asterism_protocol::Epoch;
use bytes::Bytes;

use super::congestion::CongestionWindow;
use super::lag::Lag;
use super::pipeline::Pipeline;
use crate::data::delivery::SegmentRead;
use crate::data::{FileId, FileRange};
use crate::message::Operation;
use crate::state::context::{Context, Purpose};

/// After a stall, the peers keep the files for this many takeover delays before the next attempt.
const STALL_BACKOFF_FACTOR: i64 = 2;

#[derive(Default)]
pub(crate) struct Sender {
    pipelines: BTreeMap<Epoch, Pipeline>,
    /// When each epoch was last stalled, unless a batch was committed since. It outlasts the steps,
    /// which end when a peer takes their files.
    stall_times_ms: BTreeMap<Epoch, i64>,
    window: CongestionWindow,
    /// The time of the last tick. Envelopes become due only at ticks, which collects them in steps.
    due_ms: i64,
    delivered_envelope_total: u64,
}

impl Sender {
    pub fn delivered_envelope_total(&self) -> u64 {
        self.delivered_envelope_total
    }

    /// Retries the batches that have failed, and starts the steps that are due.
    pub fn advance_steps(&mut self, context: &mut Context) {
        self.due_ms = context.now_ms();
        for &epoch in context.record.epochs.keys() {
            (self.pipelines.entry(epoch)).or_insert_with(|| Pipeline::new(epoch));
        }
        self.pipelines.retain(|epoch, pipeline| {
            pipeline.send_batches(context, self.window.limit_bytes());
            self.delivered_envelope_total += release_steps(context, pipeline).unwrap_or(0);
            pipeline.expire_cursors(context);
            pipeline.start_step(context, &self.window, self.due_ms);
            pipeline.request_revision(self.due_ms);
            !pipeline.is_idle() || context.record.epochs.contains_key(epoch)
        });
    }

    /// Returns the files that are in a step, and whether a collector may be committing a part of each.
    pub fn list_step_files(&self) -> BTreeMap<FileId, bool> {
        let mut files = BTreeMap::new();
        for (id, is_sent) in self.pipelines.values().flat_map(Pipeline::iterate_files) {
            *files.entry(id).or_default() |= is_sent;
        }
        files
    }

    /// Returns whether an epoch has had no batch committed for `timeout_ms`, now or within the backoff.
    /// Only the time from `start_ms` counts, since when collectors have been reachable.
    pub fn detect_stall(&mut self, timeout_ms: i64, start_ms: i64, now_ms: i64) -> bool {
        for (&epoch, pipeline) in &self.pipelines {
            if pipeline.is_stalled(timeout_ms, start_ms, now_ms) {
                self.stall_times_ms.insert(epoch, now_ms);
            }
        }
        (self.stall_times_ms).retain(|_, &mut time_ms| {
            time_ms >= start_ms && now_ms - time_ms < STALL_BACKOFF_FACTOR * timeout_ms
        });
        !self.stall_times_ms.is_empty()
    }

    /// Returns how far the steps are behind the departure times. Provisional verdicts count as a slow
    /// link, because a peer may reach a collector that gives final ones.
    pub fn measure_lag(&self, now_ms: i64) -> Lag {
        let mut lag = Lag {
            is_link_slow: self.window.is_link_slow(),
            ..Lag::default()
        };
        for pipeline in self.pipelines.values() {
            if let Some(backlog) = pipeline.get_backlog() {
                lag.duration_ms = lag.duration_ms.max(now_ms - backlog.selected_ms);
                lag.size_bytes += backlog.size_bytes;
            }
            if let Some(since_ms) = pipeline.get_provisional_since_ms() {
                (lag.duration_ms, lag.is_link_slow) =
                    (lag.duration_ms.max(now_ms - since_ms), true);
            }
        }
        lag
    }

    pub fn handle_batches(
        &mut self,
        context: &mut Context,
        epoch: Epoch,
        reads: Vec<SegmentRead>,
        batches: Vec<Bytes>,
    ) {
        let pipeline = (self.pipelines.get_mut(&epoch)).expect("a pipeline outlives its job");
        pipeline.add_step(context, reads, batches);
        pipeline.send_batches(context, self.window.limit_bytes());
        // After a read error or a dropped step, the next attempt waits for a tick.
        if !pipeline.is_idle() {
            pipeline.start_step(context, &self.window, self.due_ms);
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        id: u64,
        result: Option<DeliveryResult>,
    ) {
        let now_ms = context.now_ms();
        let Some(((transmission, is_committed), &epoch, pipeline)) =
            self.pipelines.iter_mut().find_map(|(epoch, pipeline)| {
                Some((pipeline.finish_batch(id, result, now_ms)?, epoch, pipeline))
            })
        else {
            return;
        };
        if !is_committed {
            return self.window.record_failure(transmission, now_ms);
        }
        self.stall_times_ms.remove(&epoch);
        self.window.record_commit(transmission, now_ms);
        // Only the next tick ends a stall. Until then, sending would yield the step to a peer.
        if context.can_deliver {
            pipeline.send_batches(context, self.window.limit_bytes());
        }
        if let Some(envelope_count) = release_steps(context, pipeline) {
            self.delivered_envelope_total += envelope_count;
            pipeline.start_step(context, &self.window, self.due_ms);
        }
    }
}

/// Releases the committed steps, and returns their number of envelopes if there are any steps. It tells
/// the other holders at once, so that a takeover repeats only the steps in flight.
fn release_steps(context: &mut Context, pipeline: &mut Pipeline) -> Option<u64> {
    let (now_ms, mut envelope_count) = (context.now_ms(), None);
    while let Some(mut ranges) = pipeline.take_final_ranges(&context.files, now_ms) {
        // The envelopes after a dropped step are sent again with it.
        ranges.retain(|range| {
            let is_next = (context.files.get(range.id))
                .is_none_or(|file| file.released_count >= range.indexes.start);
            if is_next {
                context.files.release_prefix(range.to_prefix(), now_ms);
            }
            is_next
        });
        announce_release(context, &ranges);
        let counts = ranges.iter().map(|range| range.indexes.len() as u64);
        *envelope_count.get_or_insert(0) += counts.sum::<u64>();
    }
    envelope_count
}

fn announce_release(context: &mut Context, ranges: &[FileRange]) {
    for index in context.peers.neighbors().to_vec() {
        let held_ranges = ranges.iter().filter(|range| {
            (context.files.get(range.id)).is_some_and(|file| file.is_held_by(index) != Some(false))
        });
        let prefixes = Vec::from_iter(held_ranges.map(FileRange::to_prefix));
        if context.peers[index].is_reachable() && !prefixes.is_empty() {
            context.call_peer(index, Purpose::Release, Operation::Release(prefixes), &[]);
        }
    }
}
