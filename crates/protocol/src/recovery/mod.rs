//! The server side: from a group's records to its key and value, despite invalid shares.
//!
//! An attempt collects distinct shares in a bounded *window*. The first window holds the group's
//! first `threshold + 512`, which meets the protocol's guarantee for up to 256 invalid shares. If it
//! fills without a reveal, smaller windows slide over the later shares and no attempt reads the
//! earlier ones again. So work is linear in the number of invalid shares, and valid shares that
//! follow any number of them still reveal the group.
//!
//! Every result is a function of the records alone, so replicas agree.

mod deep_search;
mod interpolation;
mod opened_layers;
mod repeated;
mod solver;

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::deep_search::{DeepSearch, SearchOutcome};
use self::interpolation::{Decoding, MAX_EXCLUDED_COUNT};
pub use self::opened_layers::OpenedLayers;
pub use self::repeated::{RecoveryHint, RepeatedAttempt};
use self::solver::Solver;
use crate::{Epoch, LAYER_CONTEXT_SIZE_BYTES, LayerKey, Metric, Share, Tag};

/// Up to this many invalid shares cannot block a reveal once the valid shares outnumber them by the
/// threshold.
pub const MAX_INVALID_SHARE_COUNT: usize = 256;

/// Capacity of each window after the first, as a multiple of the threshold.
const SLIDING_WINDOW_FACTOR: usize = 4;
/// Nominal cost of reading one record from storage and looking up its share.
const RECORD_SCAN_NS: u64 = 300;
/// Ratio of a retry's delay to the work of the failed attempt: a group uses about 0.5% of a core.
const RETRY_DELAY_FACTOR: u64 = 200;
const MAX_RETRY_DELAY_MS: u64 = 120_000;

/// Identity of a group.
#[derive(Clone, Copy, Debug)]
pub struct GroupDescriptor<'a> {
    /// The metric of the group's reports.
    pub metric: &'a Metric,
    /// The epoch of the group's reports.
    pub epoch: Epoch,
    /// Index of the group's attribute, which is its depth minus 1.
    pub layer_index: usize,
    /// Tag of the enclosing layer, or [`Tag::ROOT`].
    pub parent_tag: Tag,
    /// Tag of the group's layers.
    pub tag: Tag,
}

impl GroupDescriptor<'_> {
    fn threshold(&self) -> usize {
        self.metric.threshold().into()
    }
}

/// Key and value of a group that satisfies the reveal rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveredGroup {
    /// Key of the group's layers.
    pub key: LayerKey,
    /// The value that the tag commits to.
    pub value: String,
    /// The layers that proved the reveal rule.
    pub opened_layers: OpenedLayers,
}

/// Parameters of the next attempt, which is useful only after the group has received a new share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryRetry {
    /// Argument for [`RecoveryAttempt::new`].
    pub first_record_index: u64,
    /// Delay before the next attempt that bounds the group's CPU use. At most 2 minutes.
    pub delay_ms: u32,
    /// Final [`RecoveryAttempt::work_us`] of the failed attempt.
    pub work_us: u64,
}

/// One pass over a group's records in insertion order.
///
/// It holds at most `3 * (threshold + 512) + 256` records, and can be serialized between any two.
#[derive(Clone, Serialize, Deserialize)]
pub struct RecoveryAttempt {
    /// Index of the record at which the window starts.
    first_record_index: u64,
    next_record_index: u64,
    window: Vec<WindowEntry>,
    /// The concatenated records of the window.
    records: Vec<u8>,
    /// Sum of the lengths of `repeats` in the window.
    repeat_count: usize,
    work_ns: u64,
}

/// A distinct share, and the ranges of [`RecoveryAttempt::records`] that carry it.
#[derive(Clone, Serialize, Deserialize)]
struct WindowEntry {
    share: Share,
    record_index: u64,
    record: Range<usize>,
    /// Later records with the same share. `record` may be a corrupted copy of one of them.
    repeats: Vec<Range<usize>>,
}

impl RecoveryAttempt {
    /// Starts an attempt at `first_record_index`, which is 0 for a group's first attempt.
    pub fn new(first_record_index: u64) -> Self {
        Self {
            first_record_index,
            next_record_index: first_record_index,
            window: Vec::new(),
            records: Vec::new(),
            repeat_count: 0,
            work_ns: 0,
        }
    }

    /// Adds the record at [`Self::next_record_index`], whether or not it carries a share.
    ///
    /// A result ends the attempt. Without invalid shares it comes at the `threshold`-th distinct one.
    pub fn add_record(
        &mut self,
        group: &GroupDescriptor<'_>,
        record: &[u8],
    ) -> Option<RecoveredGroup> {
        let entry_count = self.window.len();
        if self.insert_record(group, record, true)? < entry_count {
            return None;
        }
        if self.window.len() == group.threshold() {
            return self.interpolate_window(group);
        }
        if self.window.len() < self.get_window_capacity(group.threshold()) {
            return None;
        }
        let recovered = self.solve_window(group, Decoding::Plain, &mut 0, true);
        self.slide_window(group.threshold());
        recovered
    }

    /// Returns whether the attempt has tried the first `threshold` distinct shares.
    pub fn has_interpolated(&self, group: &GroupDescriptor<'_>) -> bool {
        self.window.len() >= group.threshold()
    }

    /// Ends the attempt after the group's last record.
    pub fn finish(mut self, group: &GroupDescriptor<'_>) -> Result<RecoveredGroup, RecoveryRetry> {
        let recovered = self.solve_window(group, Decoding::Plain, &mut 0, true);
        recovered.ok_or_else(|| RecoveryRetry {
            first_record_index: self.first_record_index,
            delay_ms: (self.work_us() * RETRY_DELAY_FACTOR / 1000).min(MAX_RETRY_DELAY_MS) as u32,
            work_us: self.work_us(),
        })
    }

    /// Returns the index in the group of the record to add next.
    pub fn next_record_index(&self) -> u64 {
        self.next_record_index
    }

    /// Returns a deterministic estimate of the CPU time of this attempt so far.
    pub fn work_us(&self) -> u64 {
        self.work_ns / 1000
    }

    fn get_window_capacity(&self, threshold: usize) -> usize {
        let first_capacity = threshold + 2 * MAX_INVALID_SHARE_COUNT;
        match self.first_record_index {
            0 => first_capacity,
            _ => first_capacity.min(SLIDING_WINDOW_FACTOR * threshold),
        }
    }

    /// Returns the index of the window entry with the share of `record`, if it has one. Unless
    /// `may_repeat`, the caller knows that the window lacks that share.
    fn insert_record(
        &mut self,
        group: &GroupDescriptor<'_>,
        record: &[u8],
        may_repeat: bool,
    ) -> Option<usize> {
        let record_index = self.next_record_index;
        self.next_record_index += 1;
        self.work_ns += RECORD_SCAN_NS;
        let share = (group.metric.layout()).read_share(record.get(LAYER_CONTEXT_SIZE_BYTES..)?)?;
        if may_repeat && let Some(index) = self.window.iter().position(|entry| entry.share == share)
        {
            let repeats = &mut self.window[index].repeats;
            if repeats.len() < MAX_EXCLUDED_COUNT || self.repeat_count < MAX_INVALID_SHARE_COUNT {
                repeats.push(append_bytes(&mut self.records, record));
                self.repeat_count += 1;
            }
            return Some(index);
        }
        if self.window.is_empty() {
            self.window.reserve(group.threshold());
            self.records.reserve(group.threshold() * record.len());
        }
        self.window.push(WindowEntry {
            share,
            record_index,
            record: append_bytes(&mut self.records, record),
            repeats: Vec::new(),
        });
        Some(self.window.len() - 1)
    }

    fn interpolate_window(&mut self, group: &GroupDescriptor<'_>) -> Option<RecoveredGroup> {
        Solver::new(group, &self.records, &mut self.work_ns).solve_by_search(&self.window)
    }

    /// Decodes only a window of at least `min_decodable_count` shares, and raises that number after a
    /// failure. `is_search_due` enables the subset search among the group's first shares.
    fn solve_window(
        &mut self,
        group: &GroupDescriptor<'_>,
        decoding: Decoding,
        min_decodable_count: &mut usize,
        is_search_due: bool,
    ) -> Option<RecoveredGroup> {
        let (window, threshold) = (&self.window, group.threshold());
        if window.len() < threshold {
            return None;
        }
        let oldest_entries = match self.first_record_index {
            0 if is_search_due => &window[..window.len().min(threshold + MAX_EXCLUDED_COUNT)],
            _ => &[],
        };
        let newest_entries = &window[window.len() - threshold..];
        let mut solver = Solver::new(group, &self.records, &mut self.work_ns);
        solver
            .solve_by_decoding(window, decoding, min_decodable_count)
            .or_else(|| solver.solve_by_search(newest_entries))
            .or_else(|| solver.solve_by_search(oldest_entries))
    }

    /// Keeps the newest `threshold` shares, so that a sequence of valid ones is not split.
    fn slide_window(&mut self, threshold: usize) {
        self.window.drain(..self.window.len() - threshold);
        self.first_record_index = self.window[0].record_index;
        self.repeat_count = self.window.iter().map(|entry| entry.repeats.len()).sum();
        let old_records = std::mem::take(&mut self.records);
        for entry in &mut self.window {
            for range in [&mut entry.record].into_iter().chain(&mut entry.repeats) {
                *range = append_bytes(&mut self.records, get_record(&old_records, range));
            }
        }
    }
}

/// Returns the range of `buffer` that holds `bytes`.
fn append_bytes(buffer: &mut Vec<u8>, bytes: &[u8]) -> Range<usize> {
    buffer.extend_from_slice(bytes);
    buffer.len() - bytes.len()..buffer.len()
}

/// A deserialized `range` may be out of bounds, which gives an invalid record.
fn get_record<'a>(records: &'a [u8], range: &Range<usize>) -> &'a [u8] {
    records.get(range.clone()).unwrap_or_default()
}

impl fmt::Debug for RecoveryAttempt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RecoveryAttempt(..)")
    }
}
