//! Incremental merging of runs.
//!
//! Compaction is tiered. When a key range has [`FAN_IN`] runs, they are merged and split into the
//! four ranges of the next level. So a record is rewritten once per 16-fold growth of the store,
//! and a merge needs temporary space for only part of it. A run that is mostly garbage is rewritten
//! alone and keeps its level.
//!
//! The inputs serve reads and appear in checkpoints until all outputs are complete.

mod merger;

use std::collections::BTreeMap;
use std::ops::Range;

use asterism_storage::{FileId, FileSet, Result};

use self::merger::ExtentMerger;
use crate::group_key::{KeyRange, MAX_LEVEL, get_partition};
use crate::memtable::Memtable;
use crate::run::{ExtentHeader, Run, RunWriter};
use crate::tombstones::Tombstones;

/// The number of runs at which a key range is merged, by level. New runs are usually in the page
/// cache, where reading a record back costs less than rewriting it, so level 0 merges late.
const FAN_IN: [usize; MAX_LEVEL as usize + 1] = [64, 16, 16, 16, 16];
/// Limits the buffers of a merge that starts late.
const MAX_FAN_IN: usize = 128;

/// The merge of consecutive runs of one key range.
pub(crate) struct Compaction {
    pub range: KeyRange,
    pub input_ids: Vec<FileId>,
    output_level: u8,
    output_sequence: u64,
    estimated_output_bytes: u64,
    /// Whether a run older than the inputs may hold groups that the inputs' tombstones remove.
    keeps_tombstones: bool,
    merger: ExtentMerger,
    remaining_partitions: Range<usize>,
    /// The partition being merged, with the tombstones that existed when it was started.
    partition: Option<(usize, Tombstones)>,
    writer: Option<RunWriter>,
    outputs: Vec<Run>,
    /// By output range, the size of the groups that were removed too late to be dropped.
    output_garbage_bytes: BTreeMap<KeyRange, u64>,
}

impl Compaction {
    /// Returns the most urgent compaction at a level below `level_limit`.
    pub fn select(runs: &[Run], level_limit: u8) -> Option<Self> {
        let candidates = || {
            runs.iter()
                .filter(|run| run.descriptor.range.level < level_limit)
        };
        let mut runs_by_range = BTreeMap::<KeyRange, Vec<&Run>>::new();
        for run in candidates() {
            runs_by_range
                .entry(run.descriptor.range)
                .or_default()
                .push(run);
        }
        if let Some((range, inputs)) = runs_by_range
            .iter()
            .find(|(range, inputs)| inputs.len() >= FAN_IN[usize::from(range.level)])
        {
            let inputs = &inputs[..inputs.len().min(MAX_FAN_IN)];
            return Some(Self::new(runs, inputs, MAX_LEVEL.min(range.level + 1)));
        }
        let run = candidates().find(|run| is_mostly_garbage(run))?;
        Some(Self::new(runs, &[run], run.descriptor.range.level))
    }

    /// Returns whether a key range has twice the number of runs at which its merge is due.
    pub fn is_overdue(runs: &[Run]) -> bool {
        let mut run_counts = BTreeMap::<KeyRange, usize>::new();
        runs.iter().map(|run| run.descriptor.range).any(|range| {
            let run_count = run_counts.entry(range).or_default();
            *run_count += 1;
            *run_count >= 2 * FAN_IN[usize::from(range.level)]
        })
    }

    fn new(runs: &[Run], inputs: &[&Run], output_level: u8) -> Self {
        let oldest = inputs[0].descriptor;
        let range = oldest.range;
        let live_bytes: u64 = inputs.iter().map(|run| run.get_live_bytes()).sum();
        Self {
            range,
            input_ids: inputs.iter().map(|run| run.descriptor.file_id).collect(),
            output_level,
            output_sequence: oldest.sequence,
            estimated_output_bytes: live_bytes >> (2 * (output_level - range.level)),
            keeps_tombstones: runs.iter().any(|run| {
                run.descriptor.sequence < oldest.sequence && run.descriptor.range.overlaps(range)
            }),
            merger: ExtentMerger::new(inputs),
            remaining_partitions: range.get_partitions(),
            partition: None,
            writer: None,
            outputs: Vec::new(),
            output_garbage_bytes: BTreeMap::new(),
        }
    }

    /// Processes about `step_bytes` of input, and returns whether the outputs are complete.
    pub fn run_step(
        &mut self,
        files: &FileSet,
        runs: &[Run],
        memtable: &Memtable,
        step_bytes: u64,
    ) -> Result<bool> {
        let stop_bytes = self.merger.processed_bytes() + step_bytes;
        loop {
            if let (Some((partition, tombstones)), Some(writer)) =
                (&mut self.partition, &mut self.writer)
            {
                if !self
                    .merger
                    .merge_partition(*partition, tombstones, writer, stop_bytes)?
                {
                    writer.sync()?;
                    return Ok(false);
                }
                let is_last = writer.descriptor.range.get_partitions().end == *partition + 1;
                self.outputs.extend(
                    self.writer
                        .take_if(|_| is_last)
                        .map(RunWriter::finish)
                        .transpose()?,
                );
            }
            match self.remaining_partitions.next() {
                Some(partition) => self.begin_partition(partition, files, runs, memtable)?,
                None => return Ok(true),
            }
        }
    }

    /// Accounts for an extent that became garbage in the run `file_id`.
    pub fn add_garbage(&mut self, file_id: FileId, extent: &ExtentHeader) {
        if get_partition(extent.key) < self.remaining_partitions.start
            && self.input_ids.contains(&file_id)
        {
            let range = KeyRange::from_partition(get_partition(extent.key), self.output_level);
            *self.output_garbage_bytes.entry(range).or_default() += extent.get_extent_bytes();
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let directories = self
            .outputs
            .iter()
            .map(|run| run.directory.get_memory_bytes());
        self.merger.get_memory_bytes()
            + directories.sum::<usize>()
            + self.writer.as_ref().map_or(0, RunWriter::get_memory_bytes)
    }

    /// Replaces the inputs in `runs` with the complete outputs.
    pub fn install_outputs(self, files: &FileSet, runs: &mut Vec<Run>) -> Result<()> {
        let mut retired_ids = self.input_ids;
        for mut run in self.outputs {
            let garbage_bytes = self.output_garbage_bytes.get(&run.descriptor.range);
            run.descriptor.garbage_bytes = garbage_bytes.copied().unwrap_or(0);
            retired_ids.extend(run.is_empty().then_some(run.descriptor.file_id));
            runs.push(run);
        }
        runs.retain(|run| !retired_ids.contains(&run.descriptor.file_id));
        runs.sort_by_key(|run| run.descriptor.sequence);
        retired_ids
            .into_iter()
            .try_for_each(|file_id| files.retire_file(file_id))
    }

    fn begin_partition(
        &mut self,
        partition: usize,
        files: &FileSet,
        runs: &[Run],
        memtable: &Memtable,
    ) -> Result<()> {
        let range = KeyRange::from_partition(partition, self.output_level);
        let writer = match &mut self.writer {
            Some(writer) => writer,
            empty => empty.insert(RunWriter::create(
                files,
                range,
                self.output_sequence,
                self.estimated_output_bytes,
            )?),
        };
        // A tombstone is newer than the records that it removes.
        let (inputs, other_runs): (Vec<&Run>, Vec<&Run>) = runs
            .iter()
            .filter(|run| run.descriptor.sequence >= self.output_sequence)
            .partition(|run| self.input_ids.contains(&run.descriptor.file_id));
        let mut tombstones = Tombstones::new(partition);
        tombstones.add_runs(inputs)?;
        if self.keeps_tombstones {
            tombstones
                .keys()
                .iter()
                .for_each(|&key| writer.append_tombstone(key));
        }
        tombstones.add_runs(other_runs)?;
        tombstones.add_memtable(memtable);
        self.partition = Some((partition, tombstones));
        Ok(())
    }
}

fn is_mostly_garbage(run: &Run) -> bool {
    // Level 0 has a bounded size, and its next merge drops its garbage at no extra cost.
    let max_garbage_ratio = if run.descriptor.range.level == 0 {
        3
    } else {
        1
    };
    run.descriptor.garbage_bytes > max_garbage_ratio * run.get_live_bytes()
}
