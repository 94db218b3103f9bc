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
        let mut keys = Vec::new();
        let mut merged_count = 0;
        while merged_count < KEYS_PER_STEP {
            let Some(last_key) = self.fill_buffers()? else {
                return Ok(true);
            };
            keys.clear();
            for input in &mut self.inputs {
                keys.extend_from_slice(input.consume_through(last_key));
            }
            keys.sort();
            self.output.append_keys(&keys)?;
            merged_count += keys.len();
        }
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
