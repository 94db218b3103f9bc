//! Attempts after a group's first, which skip the work that an earlier failure has ruled out.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::deep_search::select_depth;
use super::interpolation::{Decoding, MAX_EXCLUDED_COUNT};
use super::solver::Solver;
use super::{
    GroupDescriptor, MAX_INVALID_SHARE_COUNT, RECORD_SCAN_NS, RecoveredGroup, RecoveryAttempt,
};

/// What the failed attempts have shown about a group. It only saves work, so it can be
/// replaced by the default at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryHint {
    /// Index of the record at which the window starts.
    first_record_index: u64,
    /// The records below this index were examined.
    end_record_index: u64,
    /// Decoding fails while the window has fewer shares.
    min_decodable_count: usize,
    /// Whether two examined records have the same share.
    has_repeats: bool,
}

/// Like [`RecoveryAttempt`], with the same results, but from a [`RecoveryHint`].
#[derive(Clone, Serialize, Deserialize)]
pub struct RepeatedAttempt {
    attempt: RecoveryAttempt,
    hint: RecoveryHint,
    /// Whether the shares of the subset search have a record that no earlier attempt examined.
    is_search_due: bool,
}

impl RepeatedAttempt {
    /// Starts an attempt.
    pub fn new(hint: RecoveryHint) -> Self {
        Self {
            attempt: RecoveryAttempt::new(hint.first_record_index),
            hint,
            is_search_due: false,
        }
    }

    /// See [`RecoveryAttempt::add_record`].
    pub fn add_record(
        &mut self,
        group: &GroupDescriptor<'_>,
        record: &[u8],
    ) -> Option<RecoveredGroup> {
        let (attempt, threshold) = (&mut self.attempt, group.threshold());
        let is_new = attempt.next_record_index >= self.hint.end_record_index;
        let entry_count = attempt.window.len();
        let entry_index = attempt.insert_record(group, record, is_new || self.hint.has_repeats)?;
        self.is_search_due |= is_new && entry_index < threshold + MAX_EXCLUDED_COUNT;
        if entry_index < entry_count {
            self.hint.has_repeats = true;
            return None;
        }
        if attempt.window.len() == threshold && is_new {
            return attempt.interpolate_window(group);
        }
        if attempt.window.len() < attempt.get_window_capacity(threshold) {
            return None;
        }
        let recovered = self.solve_window(group, Decoding::Plain);
        self.attempt.slide_window(threshold);
        self.hint = RecoveryHint {
            first_record_index: self.attempt.first_record_index,
            has_repeats: self.hint.has_repeats,
            ..RecoveryHint::default()
        };
        recovered
    }

    /// Ends the attempt after the group's last record.
    pub fn finish(&mut self, group: &GroupDescriptor<'_>) -> Option<RecoveredGroup> {
        self.hint.end_record_index = self.attempt.next_record_index;
        self.solve_window(group, Decoding::WithSquares)
    }

    /// Follows a failed [`Self::finish`]. Succeeds if the group has `threshold` valid shares, and up to
    /// [`MAX_INVALID_SHARE_COUNT`] invalid ones that are consecutive.
    pub fn exclude_burst(&mut self, group: &GroupDescriptor<'_>) -> Option<RecoveredGroup> {
        let attempt = &mut self.attempt;
        let surplus_count = attempt.window.len().saturating_sub(group.threshold());
        if attempt.first_record_index > 0
            || !(MAX_EXCLUDED_COUNT + 1..=MAX_INVALID_SHARE_COUNT).contains(&surplus_count)
        {
            return None;
        }
        Solver::new(group, &attempt.records, &mut attempt.work_ns)
            .solve_around_burst(&attempt.window)
    }

    /// The number of distinct shares in the window.
    pub fn share_count(&self) -> usize {
        self.attempt.window.len()
    }

    /// Returns whether an earlier attempt has examined the record at [`Self::next_record_index`].
    pub fn is_next_record_known(&self) -> bool {
        self.attempt.next_record_index < self.hint.end_record_index
    }

    /// Returns the part of [`Self::work_us`] that `record_count` records take that add no share.
    pub fn estimate_scan_us(record_count: u64) -> u64 {
        record_count * RECORD_SCAN_NS / 1000
    }

    /// Returns the depth of a [`super::DeepSearch`] that can succeed although [`Self::finish`] has failed.
    pub fn select_search_depth(&self, group: &GroupDescriptor<'_>) -> Option<u8> {
        let depth = select_depth(group.threshold(), self.attempt.window.len(), 0);
        depth.filter(|_| self.attempt.first_record_index == 0)
    }

    /// The hint for the next attempt, also if this one is abandoned.
    pub fn hint(&self) -> RecoveryHint {
        self.hint
    }

    /// Index of the first record that the next attempt will read.
    pub fn first_record_index(&self) -> u64 {
        self.hint.first_record_index
    }

    /// See [`RecoveryAttempt::next_record_index`].
    pub fn next_record_index(&self) -> u64 {
        self.attempt.next_record_index
    }

    /// See [`RecoveryAttempt::work_us`].
    pub fn work_us(&self) -> u64 {
        self.attempt.work_us()
    }

    fn solve_window(
        &mut self,
        group: &GroupDescriptor<'_>,
        decoding: Decoding,
    ) -> Option<RecoveredGroup> {
        let min_decodable_count = &mut self.hint.min_decodable_count;
        (self.attempt).solve_window(group, decoding, min_decodable_count, self.is_search_due)
    }
}

impl fmt::Debug for RepeatedAttempt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RepeatedAttempt(..)")
    }
}
