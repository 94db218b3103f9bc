//! The runs of one slot, their filter, and the policies for building the filter and for merging.

use asterism_storage::{FileId, FileSet, Result};
use serde::{Deserialize, Serialize};

use crate::filter::Filter;
use crate::key::{Key, Lookup};
use crate::run::{Run, RunScanner, RunWriter};

/// A new filter stays selective until its partition has tripled.
const FILTER_BYTES_PER_KEY: usize = 6;
/// A smaller filter rejects too few keys to be useful.
const MIN_FILTER_BITS_PER_KEY: usize = 4;
/// Number of keys that a filter build processes in the CPU time of one page read.
const KEYS_PER_PAGE_READ: usize = 256;
/// A partition with more keys than this per recent lookup has no filter.
const MAX_KEYS_PER_LOOKUP: usize = 16_384;
/// A partition is idle after this many flushes that added no run to it.
const IDLE_FLUSH_COUNT: u64 = 4;
const MAX_IDLE_RUN_COUNT: usize = 3;
const ACTIVE_MERGE_RUN_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum PartitionId {
    Slot(u8),
    /// Holds the keys of the tables that were too small for a run of their own.
    Shared,
}

#[derive(Default)]
pub(crate) struct Partition {
    /// Disjoint runs, oldest first.
    pub(crate) runs: Vec<Run>,
    /// Contains every key of `runs`.
    filter: Option<Filter>,
    /// Exponentially decaying number of lookups.
    recent_lookup_count: usize,
    /// Page reads for absent keys since the last decision about a filter.
    avoidable_read_count: usize,
    last_flush_index: u64,
}

impl Partition {
    /// Clears the `is_new` flag of each lookup whose key is in a run.
    pub(crate) fn mark_duplicates(
        &mut self,
        lookups: &[Lookup],
        is_new: &mut [bool],
    ) -> Result<()> {
        let mut candidates = Vec::new();
        match &self.filter {
            Some(filter) => filter.collect_candidates(lookups, &mut candidates),
            None => candidates.extend_from_slice(lookups),
        }
        candidates.sort_unstable_by_key(|lookup| lookup.key);
        // Most duplicates are retries of recent reports.
        for run in self.runs.iter().rev() {
            run.remove_matches(&mut candidates, is_new)?;
        }
        self.recent_lookup_count += lookups.len();
        self.avoidable_read_count += candidates.len() * self.runs.len();
        Ok(())
    }

    /// Writes the ascending `keys` as a new run.
    pub(crate) fn write_run(
        &mut self,
        files: &FileSet,
        keys: &[Key],
        flush_index: u64,
    ) -> Result<()> {
        let mut writer = RunWriter::create(files, keys.len())?;
        writer.append_keys(keys)?;
        self.runs.push(writer.finish()?);
        if let Some(filter) = &mut self.filter {
            filter.insert_keys(keys);
        }
        self.last_flush_index = flush_index;
        Ok(())
    }

    /// Returns true, once, when the reads that a new filter would have avoided have cost as much as
    /// building it. This one rule covers both a missing and a saturated filter.
    pub(crate) fn take_filter_request(&mut self) -> bool {
        let is_requested = self.avoidable_read_count * KEYS_PER_PAGE_READ >= self.key_count()
            && self.has_enough_traffic();
        if is_requested {
            self.avoidable_read_count = 0;
        }
        is_requested
    }

    /// Returns the size of a new filter within `available_bytes`, if it would be an improvement.
    pub(crate) fn choose_filter_size(&self, available_bytes: usize) -> Option<usize> {
        let size_bytes = available_bytes.min(self.key_count() * FILTER_BYTES_PER_KEY);
        let is_selective = size_bytes * 8 >= self.key_count() * MIN_FILTER_BITS_PER_KEY;
        (is_selective && size_bytes > self.filter_size_bytes() / 4 * 5).then_some(size_bytes)
    }

    pub(crate) fn build_filter(&mut self, size_bytes: usize) -> Result<()> {
        let mut filter = Filter::new(size_bytes);
        for run in &self.runs {
            let mut scanner = RunScanner::new(run.clone());
            while !scanner.fill_buffer()?.is_empty() {
                filter.insert_keys(scanner.consume_through(Key::MAX));
            }
        }
        self.filter = Some(filter);
        Ok(())
    }

    pub(crate) fn drop_filter(&mut self) {
        self.filter = None;
    }

    pub(crate) fn filter_size_bytes(&self) -> usize {
        self.filter.as_ref().map_or(0, Filter::size_bytes)
    }

    /// Returns the rate of page reads that a filter avoids, per key that it must hold.
    pub(crate) fn compute_filter_priority(&self) -> f64 {
        (self.recent_lookup_count * self.runs.len()) as f64 / self.key_count() as f64
    }

    pub(crate) fn decay_traffic(&mut self) {
        if !self.has_enough_traffic() {
            self.drop_filter();
        }
        self.recent_lookup_count /= 4;
    }

    /// Returns the runs to merge next. The largest is a bounded fraction of the output, so each key
    /// is rewritten a logarithmic number of times.
    pub(crate) fn select_merge_inputs(&self, flush_index: u64) -> Option<Vec<Run>> {
        if self.runs.len() <= MAX_IDLE_RUN_COUNT {
            return None;
        }
        let is_idle = flush_index >= self.last_flush_index + IDLE_FLUSH_COUNT;
        let (min_run_count, max_input_percent) = if is_idle {
            (2, 75)
        } else {
            (ACTIVE_MERGE_RUN_COUNT, 25)
        };
        let mut runs: Vec<_> = self.runs.iter().collect();
        runs.sort_by_key(|run| run.key_count);
        let mut key_count = self.key_count();
        while let Some(run) = runs.pop_if(|run| run.key_count * 100 > key_count * max_input_percent)
        {
            key_count -= run.key_count;
        }
        (runs.len() >= min_run_count).then(|| runs.into_iter().cloned().collect())
    }

    /// Replaces the runs in `input_files` by the result of their merge.
    pub(crate) fn replace_runs(&mut self, input_files: &[FileId], merged_run: Run) {
        let is_retained = |run: &Run| !input_files.contains(&run.file_id);
        let first_input_index = self.runs.iter().take_while(|run| is_retained(run)).count();
        self.runs.retain(is_retained);
        self.runs.insert(first_input_index, merged_run);
    }

    fn has_enough_traffic(&self) -> bool {
        self.recent_lookup_count * self.runs.len() * MAX_KEYS_PER_LOOKUP >= self.key_count()
    }

    fn key_count(&self) -> usize {
        self.runs.iter().map(|run| run.key_count).sum()
    }
}
