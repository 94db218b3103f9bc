//! The public interface, and the division of the memory allowance between tables and filters.

use std::collections::{BTreeMap, BTreeSet};

use asterism_storage::{FileId, FileSet, MemoryAccount, MemoryBudget, Result};

use crate::key::{Key, Lookup, REPORT_ID_SIZE_BYTES};
use crate::merge::Merge;
use crate::partition::{Partition, PartitionId};
use crate::run::Run;
use crate::state::{RunDescriptor, State};
use crate::table::Table;

/// Number of entries between checks of the memory allowance.
const CHUNK_ENTRY_COUNT: usize = 8192;
/// A table with fewer keys is flushed to the shared partition.
const MIN_SLOT_RUN_KEY_COUNT: usize = 16_384;
/// Bounds the duration of a flush.
const MAX_TABLE_BYTES: usize = 128 << 20;
const TABLE_ALLOWANCE_PERCENT: usize = 25;
/// Applies when a filter is built. The unassigned remainder lets the allowance shrink a little
/// without an eviction.
const FILTER_ALLOWANCE_PERCENT: usize = 65;
const DECAY_INTERVAL_ENTRY_COUNT: usize = 1 << 20;

/// A persistent set of `(slot, report ID)` pairs.
///
/// Answers do not depend on the memory budget or on the timing of checkpoints and maintenance.
/// After any error, drop the instance and open the last checkpoint.
pub struct DedupIndex {
    files: FileSet,
    account: MemoryAccount,
    tables: BTreeMap<u8, Table>,
    partitions: BTreeMap<PartitionId, Partition>,
    /// The slots that have keys in the shared partition.
    shared_slots: BTreeSet<u8>,
    merge: Option<(PartitionId, Merge)>,
    flush_index: u64,
    entry_count_since_decay: usize,
}

impl DedupIndex {
    /// Opens the `state` of a checkpoint, or an empty index. It reads only each file's footer.
    pub fn open(files: FileSet, budget: &MemoryBudget, state: Option<&[u8]>) -> Result<Self> {
        let state = match state {
            Some(bytes) => State::decode(bytes, files.directory())?,
            None => State::default(),
        };
        let mut partitions = BTreeMap::<_, Partition>::new();
        for RunDescriptor {
            partition_id,
            file_id,
            key_count,
        } in state.runs
        {
            let run = Run::open(&files, file_id, key_count)?;
            partitions.entry(partition_id).or_default().runs.push(run);
        }
        Ok(Self {
            files,
            account: budget.register_account(),
            tables: BTreeMap::new(),
            partitions,
            shared_slots: state.shared_slots,
            merge: None,
            flush_index: 0,
            entry_count_since_decay: 0,
        })
    }

    /// Inserts `(slot, report ID)` pairs in order. The IDs are outputs of a keyed hash.
    ///
    /// Replaces the content of `is_new` by one flag per entry, which is set if the entry occurs in
    /// no earlier batch and not earlier in this batch.
    pub fn insert_batch(
        &mut self,
        entries: &[(u8, [u8; REPORT_ID_SIZE_BYTES])],
        is_new: &mut Vec<bool>,
    ) -> Result<()> {
        is_new.clear();
        is_new.resize(entries.len(), true);
        for (entries, is_new) in entries
            .chunks(CHUNK_ENTRY_COUNT)
            .zip(is_new.chunks_mut(CHUNK_ENTRY_COUNT))
        {
            for (slot, lookups) in group_by_slot(entries) {
                if self.shared_slots.contains(&slot) {
                    self.search_partition(PartitionId::Shared, &lookups, is_new)?;
                }
                self.search_partition(PartitionId::Slot(slot), &lookups, is_new)?;
                self.tables
                    .entry(slot)
                    .or_default()
                    .insert_batch(&lookups, is_new);
            }
            self.entry_count_since_decay += entries.len();
            if self.entry_count_since_decay >= DECAY_INTERVAL_ENTRY_COUNT {
                self.entry_count_since_decay = 0;
                self.partitions
                    .values_mut()
                    .for_each(Partition::decay_traffic);
            }
            self.enforce_allowance()?;
        }
        Ok(())
    }

    /// Writes and fsyncs the IDs that are only in memory. Returns the state for [`Self::open`] and
    /// every file that it needs.
    pub fn write_checkpoint(&mut self) -> Result<(Vec<u8>, Vec<FileId>)> {
        self.flush_tables()?;
        self.enforce_allowance()?;
        let runs = self
            .partitions
            .iter()
            .flat_map(|(&partition_id, partition)| {
                partition.runs.iter().map(move |run| RunDescriptor {
                    partition_id,
                    file_id: run.file_id,
                    key_count: run.key_count,
                })
            });
        let state = State {
            runs: runs.collect(),
            shared_slots: self.shared_slots.clone(),
        };
        Ok((
            state.encode(),
            state.runs.iter().map(|run| run.file_id).collect(),
        ))
    }

    /// Releases excess memory and runs one step of a merge. Returns whether work may remain.
    pub fn run_maintenance(&mut self) -> Result<bool> {
        self.enforce_allowance()?;
        if self.merge.is_none() {
            self.merge = self.start_merge()?;
        }
        let Some((partition_id, mut merge)) = self.merge.take() else {
            return Ok(false);
        };
        if merge.run_step()? {
            let (run, input_files) = merge.finish()?;
            self.get_partition(partition_id)
                .replace_runs(&input_files, run);
            input_files
                .into_iter()
                .try_for_each(|file_id| self.files.retire_file(file_id))?;
        } else {
            self.merge = Some((partition_id, merge));
        }
        Ok(true)
    }

    fn start_merge(&self) -> Result<Option<(PartitionId, Merge)>> {
        for (&partition_id, partition) in &self.partitions {
            if let Some(runs) = partition.select_merge_inputs(self.flush_index) {
                return Ok(Some((partition_id, Merge::start(&self.files, runs)?)));
            }
        }
        Ok(None)
    }

    fn search_partition(
        &mut self,
        partition_id: PartitionId,
        lookups: &[Lookup],
        is_new: &mut [bool],
    ) -> Result<()> {
        let Some(partition) = self.partitions.get_mut(&partition_id) else {
            return Ok(());
        };
        partition.mark_duplicates(lookups, is_new)?;
        if partition.take_filter_request() {
            self.admit_filter(partition_id)?;
        }
        Ok(())
    }

    /// Builds a filter if it fits without evicting one of at least half its priority.
    fn admit_filter(&mut self, partition_id: PartitionId) -> Result<()> {
        let limit_bytes = self.account.get_allowance_bytes() / 100 * FILTER_ALLOWANCE_PERCENT;
        let partition = &self.partitions[&partition_id];
        let min_retained_priority = partition.compute_filter_priority() / 2.0;
        let retained_bytes: usize = self
            .partitions
            .iter()
            .filter(|&(&id, other)| {
                id != partition_id && other.compute_filter_priority() >= min_retained_priority
            })
            .map(|(_, other)| other.filter_size_bytes())
            .sum();
        let Some(size_bytes) =
            partition.choose_filter_size(limit_bytes.saturating_sub(retained_bytes))
        else {
            return Ok(());
        };
        self.get_partition(partition_id).drop_filter();
        let filter_bytes = self.evict_filters(limit_bytes - size_bytes) + size_bytes;
        // Other accounts must see the allocation while the build runs.
        self.account
            .set_usage(self.sum_table_bytes() + filter_bytes);
        self.get_partition(partition_id).build_filter(size_bytes)
    }

    fn enforce_allowance(&mut self) -> Result<()> {
        let allowance_bytes = self.account.get_allowance_bytes();
        let mut table_bytes = self.sum_table_bytes();
        let limit_bytes = MAX_TABLE_BYTES.min(allowance_bytes / 100 * TABLE_ALLOWANCE_PERCENT);
        if self.files.is_spill_due(table_bytes, limit_bytes) {
            self.flush_tables()?;
            self.tables.clear();
            table_bytes = 0;
        }
        let filter_bytes = self.evict_filters(allowance_bytes - table_bytes);
        self.account.set_usage(table_bytes + filter_bytes);
        Ok(())
    }

    /// Drops filters, lowest priority first, until they fit in `limit_bytes`. Returns their size.
    fn evict_filters(&mut self, limit_bytes: usize) -> usize {
        let mut size_bytes = self
            .partitions
            .values()
            .map(Partition::filter_size_bytes)
            .sum();
        if size_bytes > limit_bytes {
            let mut partitions: Vec<_> = self.partitions.values_mut().collect();
            partitions.sort_by(|left, right| {
                right
                    .compute_filter_priority()
                    .total_cmp(&left.compute_filter_priority())
            });
            while size_bytes > limit_bytes
                && let Some(partition) = partitions.pop()
            {
                size_bytes -= partition.filter_size_bytes();
                partition.drop_filter();
            }
        }
        size_bytes
    }

    fn flush_tables(&mut self) -> Result<()> {
        self.flush_index += 1;
        let mut shared_keys = Vec::new();
        for (slot, mut table) in std::mem::take(&mut self.tables) {
            if table.key_count() >= MIN_SLOT_RUN_KEY_COUNT {
                let is_oversized = table.is_oversized();
                table.drain_keys(|keys| self.write_run(PartitionId::Slot(slot), keys))?;
                // A busy slot reuses its table, which avoids page faults and growth.
                self.tables.extend((!is_oversized).then_some((slot, table)));
            } else if table.key_count() > 0 {
                table.drain_keys(|keys| shared_keys.extend_from_slice(keys));
                self.shared_slots.insert(slot);
            }
        }
        if !shared_keys.is_empty() {
            shared_keys.sort();
            self.write_run(PartitionId::Shared, &shared_keys)?;
        }
        Ok(())
    }

    fn write_run(&mut self, partition_id: PartitionId, keys: &[Key]) -> Result<()> {
        let partition = self.partitions.entry(partition_id).or_default();
        partition.write_run(&self.files, keys, self.flush_index)
    }

    /// Returns the size of the tables, whose IDs are in no file yet.
    pub fn sum_table_bytes(&self) -> usize {
        self.tables.values().map(Table::size_bytes).sum()
    }

    fn get_partition(&mut self, partition_id: PartitionId) -> &mut Partition {
        self.partitions
            .get_mut(&partition_id)
            .expect("a partition is never removed")
    }
}

/// Groups `entries` by slot, preserving their order within each slot.
fn group_by_slot(entries: &[(u8, [u8; REPORT_ID_SIZE_BYTES])]) -> Vec<(u8, Vec<Lookup>)> {
    let mut groups: Vec<(u8, Vec<Lookup>)> = Vec::new();
    let mut group_indices = [None::<u8>; 256];
    for (entry_index, &(slot, report_id)) in (0..).zip(entries) {
        let group_index = *group_indices[usize::from(slot)].get_or_insert_with(|| {
            groups.push((slot, Vec::with_capacity(entries.len() / (groups.len() + 1))));
            (groups.len() - 1) as u8
        });
        let key = Key::new(slot, report_id);
        groups[usize::from(group_index)]
            .1
            .push(Lookup { key, entry_index });
    }
    groups
}
