//! The subset search for more invalid shares than an attempt excludes.
//!
//! With `e` invalid shares among `threshold + e`, nothing but a trial decryption tells the subsets
//! apart, and there are `C(threshold + e, e)` of them. So the search runs in bounded steps, between which
//! it can be serialized, and the caller decides how many it can afford.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::interpolation::MAX_EXCLUDED_COUNT;
use super::solver::{SearchPosition, Solver};
use super::{GroupDescriptor, RecoveredGroup, RecoveryAttempt};

/// The most shares that a search excludes.
const MAX_DEPTH: usize = 5;
/// About 2 s of work. It permits a depth of 5 up to the threshold 52, 4 up to 97, and 3 up to 291.
const MAX_SUBSET_COUNT: u128 = 1 << 22;
/// About 30 ms of work, which is a depth of 3 up to the threshold 71.
const MAX_CHEAP_SUBSET_COUNT: u128 = 1 << 16;
const STEP_WORK_NS: u64 = 2_000_000;

/// Tries every subset of `threshold` of a group's first `threshold + depth` distinct shares.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeepSearch {
    depth: u8,
    /// Only its window is used.
    attempt: RecoveryAttempt,
    position: SearchPosition,
}

/// The result of [`DeepSearch::run_step`].
#[derive(Debug, PartialEq, Eq)]
pub enum SearchOutcome {
    /// More subsets remain.
    Pending,
    /// A subset satisfies the reveal rule.
    Recovered(RecoveredGroup),
    /// No subset does.
    Failed {
        /// The depth of a further search that can succeed, if there is one.
        next_depth: Option<u8>,
    },
}

impl DeepSearch {
    /// `depth` is from [`super::RepeatedAttempt::select_search_depth`] or from [`SearchOutcome::Failed`].
    pub fn new(depth: u8) -> Self {
        Self {
            depth,
            attempt: RecoveryAttempt::new(0),
            position: SearchPosition::default(),
        }
    }

    /// Returns whether a search to `depth` costs about as much as the decoding of a full window.
    pub fn is_cheap(group: &GroupDescriptor<'_>, depth: u8) -> bool {
        count_subsets(group.threshold(), usize::from(depth).min(MAX_DEPTH))
            <= MAX_CHEAP_SUBSET_COUNT
    }

    /// Adds the record at [`Self::next_record_index`]. Returns false once the group has so many shares
    /// that decoding corrects whatever a search could.
    pub fn add_record(&mut self, group: &GroupDescriptor<'_>, record: &[u8]) -> bool {
        self.attempt.insert_record(group, record, true);
        self.attempt.window.len() < group.threshold() + 2 * MAX_DEPTH
    }

    /// Continues the search, which starts after the group's last record.
    pub fn run_step(&mut self, group: &GroupDescriptor<'_>) -> SearchOutcome {
        let (attempt, threshold) = (&mut self.attempt, group.threshold());
        let (share_count, depth) = (attempt.window.len(), usize::from(self.depth));
        let entries = &attempt.window[..share_count.min(threshold + depth.min(MAX_DEPTH))];
        let work_limit_ns = attempt.work_ns.saturating_add(STEP_WORK_NS);
        let mut solver = Solver::new(group, &attempt.records, &mut attempt.work_ns);
        match solver.continue_search(entries, &mut self.position, work_limit_ns) {
            Some(Some(recovered)) => SearchOutcome::Recovered(recovered),
            Some(None) => SearchOutcome::Failed {
                next_depth: select_depth(threshold, share_count, depth + 1),
            },
            None => SearchOutcome::Pending,
        }
    }

    /// See [`RecoveryAttempt::next_record_index`].
    pub fn next_record_index(&self) -> u64 {
        self.attempt.next_record_index
    }

    /// See [`RecoveryAttempt::work_us`].
    pub fn work_us(&self) -> u64 {
        self.attempt.work_us()
    }
}

/// Returns the lowest affordable depth from `min_depth` on that can reveal a group of `share_count`
/// shares whose decoding has failed. That failure proves more invalid shares than half of the surplus.
pub(super) fn select_depth(threshold: usize, share_count: usize, min_depth: usize) -> Option<u8> {
    let surplus_count = share_count.saturating_sub(threshold);
    let depth = (min_depth.max(MAX_EXCLUDED_COUNT + 1)).max(surplus_count / 2 + 1);
    (depth <= surplus_count.min(MAX_DEPTH) && count_subsets(threshold, depth) <= MAX_SUBSET_COUNT)
        .then_some(depth as u8)
}

fn count_subsets(threshold: usize, depth: usize) -> u128 {
    (1..=depth as u128).fold(1, |count, index| {
        count * (threshold as u128 + index) / index
    })
}

impl fmt::Debug for DeepSearch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DeepSearch(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::select_depth;

    #[test]
    fn depth_is_limited_by_the_number_of_subsets() {
        for (depth, max_threshold) in [(3, 291), (4, 97), (5, 52)] {
            let select = |threshold| select_depth(threshold, threshold + depth, depth);
            assert_eq!(select(max_threshold), Some(depth as u8));
            assert_eq!(select(max_threshold + 1), None);
        }
    }

    #[test]
    fn depth_exceeds_what_decoding_corrects() {
        let depths = Vec::from_iter((52..=60).map(|count| select_depth(50, count, 0).unwrap_or(0)));
        assert_eq!(depths, [0, 3, 3, 3, 4, 4, 5, 5, 0]);
    }
}
