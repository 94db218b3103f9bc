//! Incremental merge of some runs of one partition.

use asterism_storage::{FileId, FileSet, Result};

use crate::key::Key;
use crate::run::{Run, RunScanner, RunWriter};

const KEYS_PER_STEP: usize = 1 << 19;

/// A merge in progress. No checkpoint lists its output, so a restart discards it.
pub(crate) struct Merge {
    inputs: Vec<RunScanner>,
    output: RunWriter,
}

impl Merge {
    pub(crate) fn start(files: &FileSet, runs: Vec<Run>) -> Result<Self> {
        let output = RunWriter::create(files, runs.iter().map(|run| run.key_count).sum())?;
        Ok(Self {
            inputs: runs.into_iter().map(RunScanner::new).collect(),
            output,
        })
    }

    /// Merges a bounded number of keys. Returns whether the inputs are exhausted.
    pub(crate) fn run_step(&mut self) -> Result<bool> {
        let (mut keys, mut sorted_keys) = (Vec::new(), Vec::new());
        let mut merged_count = 0;
        while merged_count < KEYS_PER_STEP {
            let Some(last_key) = self.fill_buffers()? else {
                return Ok(true);
            };
            keys.clear();
            for input in &mut self.inputs {
                keys.extend_from_slice(input.consume_through(last_key));
            }
            sort_uniform_keys(&keys, &mut sorted_keys);
            self.output.append_keys(&sorted_keys)?;
            merged_count += keys.len();
        }
        self.output.sync()?;
        Ok(false)
    }

    /// Returns the merged run and the files that it replaces.
    pub(crate) fn finish(self) -> Result<(Run, Vec<FileId>)> {
        Ok((
            self.output.finish()?,
            self.inputs.iter().map(|input| input.run.file_id).collect(),
        ))
    }

    /// Returns the greatest key through which every input is buffered, or `None` at the end.
    fn fill_buffers(&mut self) -> Result<Option<Key>> {
        let mut last_key = None;
        for input in &mut self.inputs {
            last_key = input
                .fill_buffer()?
                .last()
                .copied()
                .into_iter()
                .chain(last_key)
                .min();
        }
        Ok(last_key)
    }
}

/// Replaces `output` by the sorted `keys`, in linear time if they are uniform within their range.
fn sort_uniform_keys(keys: &[Key], output: &mut Vec<Key>) {
    let (minimum, maximum) = keys.iter().fold((u64::MAX, 0), |(minimum, maximum), key| {
        (key.high().min(minimum), key.high().max(maximum))
    });
    // A counting sort into 2 to 4 buckets per key leaves few inversions for the insertion sort.
    let range = maximum.saturating_sub(minimum);
    let shift = u64::BITS - (range / (4 * keys.len() as u64).max(1)).leading_zeros();
    let select_bucket = |key: &Key| ((key.high() - minimum) >> shift) as usize;
    let mut offsets = vec![0_u32; (range >> shift) as usize + 1];
    for key in keys {
        offsets[select_bucket(key)] += 1;
    }
    let mut next_offset = 0;
    for offset in &mut offsets {
        next_offset += std::mem::replace(offset, next_offset);
    }
    output.resize(keys.len(), Key::MAX);
    for key in keys {
        let offset = &mut offsets[select_bucket(key)];
        output[*offset as usize] = *key;
        *offset += 1;
    }
    for mut index in 1..output.len() {
        while index > 0 && output[index] < output[index - 1] {
            output.swap(index, index - 1);
            index -= 1;
        }
    }
}
