//! Incremental checkpoints of the row table.
//!
//! Definitions are append-only, so they are cut into chunk files that are written once. Counts are
//! a log of the rows that changed, which is rewritten when it outgrows the table. A remainder that is
//! too small for a file of its own goes into the root file.

use asterism_storage::{FileId, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::RowTable;
use super::definition_store::{CHUNK_BYTES, DefinitionStore};
use crate::checkpoint::{read_versioned_file, write_versioned_file};
use crate::codec::Reader;
use crate::message::RowCounts;

const MIN_COUNT_FILE_BYTES: usize = 256 << 10;
/// The count log is rewritten when it has this many entries per row.
const MAX_COUNT_ENTRIES_PER_ROW: u64 = 4;

#[derive(Serialize, Deserialize)]
pub(crate) struct RowCheckpoint {
    definition_files: Vec<FileId>,
    count_log: CountLog,
    remaining_definitions: Bytes,
    remaining_counts: Bytes,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct CountLog {
    /// Oldest first. A later entry of a row replaces an earlier one.
    files: Vec<FileId>,
    entry_count: u64,
}

impl RowCheckpoint {
    pub fn list_files(&self) -> impl Iterator<Item = FileId> {
        (self.definition_files.iter().chain(&self.count_log.files)).copied()
    }
}

impl RowTable {
    pub fn write_checkpoint(&mut self) -> Result<RowCheckpoint> {
        let remaining_counts = self.write_counts()?;
        let (definition_files, remaining_definitions) = self.definitions.write_checkpoint()?;
        Ok(RowCheckpoint {
            definition_files: definition_files.to_vec(),
            count_log: self.count_log.clone(),
            remaining_definitions: Bytes::copy_from_slice(remaining_definitions),
            remaining_counts,
        })
    }

    /// Fills the empty table from `checkpoint`.
    pub fn load_checkpoint(&mut self, checkpoint: RowCheckpoint) -> Result<()> {
        if checkpoint.remaining_definitions.len() >= CHUNK_BYTES {
            return Err(self.build_decode_error("definitions"));
        }
        self.definitions = DefinitionStore::new(
            self.files.clone(),
            checkpoint.definition_files,
            checkpoint.remaining_definitions.into(),
        );
        self.register_all_rows()?;

        self.count_log = checkpoint.count_log;
        for id in self.count_log.files.clone() {
            let mut encoded = Vec::new();
            read_versioned_file(&self.files, id, &mut encoded)?;
            self.load_counts(&encoded)?;
        }
        self.dirty_words.fill(0);
        self.load_counts(&checkpoint.remaining_counts)
    }

    /// Writes the changed counts to a file, or returns them if they are few.
    fn write_counts(&mut self) -> Result<Bytes> {
        if self.count_log.entry_count > MAX_COUNT_ENTRIES_PER_ROW * self.len() as u64 {
            self.count_log
                .files
                .drain(..)
                .try_for_each(|id| self.files.retire_file(id))?;
            self.count_log.entry_count = 0;
            (0..self.len()).for_each(|row_index| self.mark_dirty(row_index));
        }
        let mut encoded = Vec::new();
        let mut entry_count = 0;
        for (word_index, mut word) in self.dirty_words.iter().copied().enumerate() {
            while word != 0 {
                let row_index = 64 * word_index + word.trailing_zeros() as usize;
                RowCounts {
                    row_index,
                    counts: self.read_counts(row_index)?,
                }
                .write(&mut encoded);
                entry_count += 1;
                word &= word - 1;
            }
        }
        if encoded.len() < MIN_COUNT_FILE_BYTES {
            return Ok(encoded.into());
        }
        self.count_log
            .files
            .push(write_versioned_file(&self.files, &encoded)?);
        self.count_log.entry_count += entry_count;
        self.dirty_words.fill(0);
        Ok(Bytes::new())
    }

    fn register_all_rows(&mut self) -> Result<()> {
        let (size_bytes, mut unread) = (self.definitions.size_bytes(), Vec::new());
        for start in (0..size_bytes).step_by(CHUNK_BYTES) {
            self.enforce_memory_limit()?;
            let end = size_bytes.min(start + CHUNK_BYTES);
            unread.extend_from_slice(&self.definitions.read_range(start..end)?);
            let mut reader = Reader(&unread);
            while let offset = end - reader.0.len()
                && self.register_row(&mut reader, offset)?
            {}
            unread.drain(..unread.len() - reader.0.len());
        }
        match unread.is_empty() {
            true => Ok(()),
            false => Err(self.build_decode_error("definitions")),
        }
    }

    fn load_counts(&mut self, encoded: &[u8]) -> Result<()> {
        let mut reader = Reader(encoded);
        for RowCounts { row_index, counts } in reader.read_entries(RowCounts::read) {
            if row_index >= self.len() {
                return Err(self.build_decode_error("counts"));
            }
            (self.rows).update_element(row_index, |row| row.counts = counts)?;
            self.mark_dirty(row_index);
        }
        match reader.is_empty() {
            true => Ok(()),
            false => Err(self.build_decode_error("counts")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use asterism_protocol::{Attribute, Epoch, LayerKey, Metric, RecoveredGroup, Tag};
    use asterism_storage::{Disk, FileSet, MemoryBudget, MemoryDisk};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::message::Counts;
    use crate::routing::{Router, TagGroupId};
    use crate::{ShardId, ShardIdentity};

    #[test]
    fn large_table_survives_incremental_checkpoints_and_count_log_rewrites() {
        let router = Router::new(&ShardIdentity {
            has_report_log: false,
            version: asterism_storage::FormatVersion::CURRENT,
            epoch: Epoch::new(1),
            shard: ShardId(0),
            shard_count: 1,
            hash_key: [1; 32],
        });
        let metric = Metric::new("metric", 2, vec![Attribute::new("attribute", 8)]).unwrap();
        let build_group = |index| TagGroupId {
            tag: Tag((index as u128).to_le_bytes()),
            ..TagGroupId::default()
        };
        let disk = Arc::new(MemoryDisk::new(0));
        let files = FileSet::open(disk.clone(), "rows".into(), &[]).unwrap();
        let create_table = || RowTable::new(router, &files, &MemoryBudget::new(0));
        let (mut table, mut expected) = (create_table(), Vec::new());
        let mut rng = StdRng::seed_from_u64(1);
        let mut count_file_counts = Vec::new();

        for step in 0..24 {
            for _ in 0..[80_000, 100][usize::from(step > 0)] {
                let recovered = RecoveredGroup {
                    opened_layers: Default::default(),
                    key: LayerKey([0; 16]),
                    value: format!("{:08}", 99_999_999 - table.len()),
                };
                table
                    .insert_row(&build_group(table.len()), &metric, &[], &recovered)
                    .unwrap();
                expected.push(Counts::default());
            }
            for _ in 0..[200_000, 1000, 1000][step % 3] {
                let (row_index, counts) = (
                    rng.random_range(0..table.len()),
                    Counts::from_layer(rng.random()),
                );
                table.add_counts(row_index, counts).unwrap();
                expected[row_index] += counts;
            }
            let checkpoint = table.write_checkpoint().unwrap();
            let file_ids: Vec<_> = checkpoint.list_files().collect();
            files.commit(&file_ids).unwrap();
            assert_eq!(
                disk.list_files(files.directory()).unwrap().len(),
                file_ids.len()
            );
            assert_eq!(checkpoint.definition_files, [FileId(1), FileId(2)]);
            count_file_counts.push(checkpoint.count_log.files.len());
            if step % 2 == 1 {
                table = create_table();
                table.load_checkpoint(checkpoint).unwrap();
                assert!(
                    table
                        .rows
                        .resident()
                        .iter()
                        .map(|row| &row.counts)
                        .eq(&expected),
                    "step={step}"
                );
            }
        }
        assert!(
            !count_file_counts.is_sorted(),
            "the count log was never rewritten"
        );

        for (row_index, group) in (0..table.len()).map(build_group).enumerate() {
            assert_eq!(
                table.find_row(router.hash_group(&group), &group).unwrap(),
                Some(row_index)
            );
        }
        while table.run_maintenance().unwrap() {}
        let expected = expected
            .into_iter()
            .rev()
            .filter(|counts| counts.clients >= 2);
        assert!(
            table
                .scan_key_range(&[], None)
                .unwrap()
                .map(|row| row.unwrap().counts)
                .eq(expected)
        );
    }
}
