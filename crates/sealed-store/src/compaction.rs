//! Incremental merging of runs.
//!
//! Compaction is tiered. When a key range has [`FAN_IN`] runs, they are merged and split into the
//! four ranges of the next level. So a record is rewritten once per 16-fold growth of the store,
//! and a merge needs temporary space for only part of it. A run that is mostly garbage is rewritten
//! alone and keeps its level.
//!
//! The inputs serve reads and appear in checkpoints until all outputs are complete.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::ops::Range;

use asterism_storage::{FileId, FileSet, Result};

use crate::group_key::{Key, KeyRange, MAX_LEVEL, get_partition};
use crate::memtable::Memtable;
use crate::run::{Cursor, ExtentHeader, Run, RunWriter};
use crate::tombstones::Tombstones;

const FAN_IN: usize = 16;
/// Limits the buffers of a merge that starts late.
const MAX_FAN_IN: usize = 4 * FAN_IN;
const READ_BYTES: usize = 64 << 10;
const COPY_BYTES: u64 = 16 << 10;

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
            .find(|(_, inputs)| inputs.len() >= FAN_IN)
        {
            let inputs = &inputs[..inputs.len().min(MAX_FAN_IN)];
            return Some(Self::new(runs, inputs, MAX_LEVEL.min(range.level + 1)));
        }
        let run = candidates().find(|run| run.descriptor.garbage_bytes > run.get_live_bytes())?;
        Some(Self::new(runs, &[run], run.descriptor.range.level))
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
        let stop_bytes = self.merger.processed_bytes + step_bytes;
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
        let buffers = self
            .merger
            .inputs
            .iter()
            .map(|input| input.cursor.get_memory_bytes());
        let directories = self
            .outputs
            .iter()
            .map(|run| run.directory.get_memory_bytes());
        buffers
            .chain(directories)
            .chain(self.writer.as_ref().map(RunWriter::get_memory_bytes))
            .sum()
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

/// Concatenates the extents of equal keys, oldest first. It can pause within a large extent.
struct ExtentMerger {
    inputs: Vec<Input>,
    /// The next key and the index of each input that is not in `current_inputs` or exhausted.
    next_keys: BinaryHeap<Reverse<(Key, usize)>>,
    /// The inputs whose payload is copied next, in order.
    current_inputs: VecDeque<usize>,
    previous_key: Option<Key>,
    processed_bytes: u64,
}

struct Input {
    cursor: Cursor,
    /// The last header read; `payload_bytes` decreases as the payload is consumed.
    header: ExtentHeader,
}

impl ExtentMerger {
    fn new(runs: &[&Run]) -> Self {
        let open_input = |run: &&Run| Input {
            cursor: run.open_extents(READ_BYTES),
            header: ExtentHeader::default(),
        };
        Self {
            inputs: runs.iter().map(open_input).collect(),
            next_keys: BinaryHeap::new(),
            current_inputs: (0..runs.len()).collect(),
            previous_key: None,
            processed_bytes: 0,
        }
    }

    /// Returns true at the end of `partition`, or false once `processed_bytes` reaches `stop_bytes`.
    fn merge_partition(
        &mut self,
        partition: usize,
        tombstones: &mut Tombstones,
        writer: &mut RunWriter,
        stop_bytes: u64,
    ) -> Result<bool> {
        while self.processed_bytes < stop_bytes {
            if let Some(&index) = self.current_inputs.front() {
                self.copy_payload(index, writer)?;
                continue;
            }
            match self.next_keys.peek() {
                Some(&Reverse((key, index))) if get_partition(key) <= partition => {
                    if get_partition(key) < partition || self.previous_key.replace(key) >= Some(key)
                    {
                        return Err(self.inputs[index]
                            .cursor
                            .create_error("extent out of key order"));
                    }
                    self.begin_group(key, tombstones.contains_next(key), writer)?;
                }
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    fn begin_group(&mut self, key: Key, is_removed: bool, writer: &mut RunWriter) -> Result<()> {
        let mut merged = ExtentHeader::default();
        while let Some(&Reverse((next_key, index))) = self.next_keys.peek()
            && next_key == key
        {
            self.next_keys.pop();
            self.current_inputs.push_back(index);
            let Input { cursor, header } = &mut self.inputs[index];
            merged = merged.concatenate(header);
            self.processed_bytes += ExtentHeader::MAX_ENCODED_BYTES as u64;
            if is_removed {
                self.processed_bytes += header.payload_bytes.min(READ_BYTES as u64);
                cursor.offset += std::mem::take(&mut header.payload_bytes);
            }
        }
        if is_removed {
            Ok(())
        } else {
            writer.begin_extent(&merged)
        }
    }

    /// Copies part of an input's payload, and reads its next header once the payload is consumed.
    fn copy_payload(&mut self, index: usize, writer: &mut RunWriter) -> Result<()> {
        let Input { cursor, header } = &mut self.inputs[index];
        let size_bytes = header.payload_bytes.min(COPY_BYTES);
        writer.append_payload(cursor.read_exact(size_bytes as usize)?)?;
        header.payload_bytes -= size_bytes;
        self.processed_bytes += size_bytes;
        if header.payload_bytes == 0 {
            self.current_inputs.pop_front();
            if let Some(next_header) = cursor.read_header()? {
                *header = next_header;
                self.next_keys.push(Reverse((header.key, index)));
            }
        }
        Ok(())
    }
}
