//! The revealed groups of a shard and their counts, in reveal order.
//!
//! A row's index is its position in the key feed. Rows are never removed, and counts only grow.
//! Definitions, counts and the group index spill to disk. 4 to 8 bytes per row stay in memory.

mod checkpoint;
mod definition;
mod definition_store;
mod group_index;
mod key_order;
mod scan;

use std::collections::BTreeMap;
use std::ops::Range;

use asterism_protocol::{Metric, RecoveredGroup};
use asterism_sealed_store::GroupKey;
use asterism_storage::{
    FileSet, MemoryAccount, MemoryBudget, Result, SpillVec, StorageError, prefetch_cache_line,
    prefetch_value,
};
use bytemuck::{Pod, Zeroable};

use self::checkpoint::CountLog;
pub(crate) use self::checkpoint::RowCheckpoint;
use self::definition::{MAX_TRAILER_BYTES, RowDefinition, StoredDefinition, write_definition};
use self::definition_store::DefinitionStore;
use self::group_index::{GroupIndex, Probe};
use self::key_order::KeyOrder;
use crate::codec::Reader;
use crate::message::Counts;
use crate::routing::{Router, TagGroupId};

/// The memory budget's lock is taken once per this many bytes of new definitions.
const ACCOUNTING_BYTES: usize = 128 << 10;
/// The protocol limits a row key to 32 KiB.
const KEY_SIZE_BITS: u32 = 20;
/// The size of a typical definition, rounded up to the cache lines that it can overlap.
const PREFETCHED_DEFINITION_BYTES: usize = 192;

pub(crate) struct RowTable {
    router: Router,
    files: FileSet,
    definitions: DefinitionStore,
    rows: SpillVec<Row>,
    group_index: GroupIndex,
    key_order: KeyOrder,
    /// By metric index, the indexes of the rows at depth 1.
    first_layer_rows: BTreeMap<u32, Vec<u32>>,
    /// One bit per row, set if its counts differ from those in `count_log`.
    dirty_words: Vec<u64>,
    count_log: CountLog,
    account: MemoryAccount,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Row {
    /// The row key's offset in the definitions, followed by its size in `KEY_SIZE_BITS` bits.
    key_location: u64,
    counts: Counts,
}

impl Row {
    /// Returns the range of the row key in the definitions.
    #[inline(always)]
    fn locate_key(&self) -> Range<usize> {
        let offset = (self.key_location >> KEY_SIZE_BITS) as usize;
        offset..offset + self.key_location as usize % (1 << KEY_SIZE_BITS)
    }
}

impl RowTable {
    pub fn new(router: Router, files: &FileSet, budget: &MemoryBudget) -> Self {
        Self {
            router,
            files: files.clone(),
            definitions: DefinitionStore::new(files.clone(), Vec::new(), Vec::new()),
            rows: SpillVec::new_zeroed(files, 0, 0),
            group_index: GroupIndex::new(files),
            key_order: KeyOrder::default(),
            first_layer_rows: BTreeMap::new(),
            dirty_words: Vec::new(),
            count_log: CountLog::default(),
            account: budget.register_account(),
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn get_definition_bytes(&self) -> usize {
        self.definitions.size_bytes()
    }

    /// Adds a row with zero counts for `group`, which has none yet, and returns its index.
    pub fn insert_row(
        &mut self,
        group: &TagGroupId,
        metric: &Metric,
        prefix: &[u8],
        recovered: &RecoveredGroup,
    ) -> Result<usize> {
        let (mut definition, offset) = (Vec::with_capacity(256), self.definitions.size_bytes());
        write_definition(&mut definition, group, metric, prefix, recovered);
        if !self.register_row(&mut Reader(&definition), offset)? {
            return Err(self.build_decode_error("definitions"));
        }
        self.definitions.append(&definition)?;
        if offset % ACCOUNTING_BYTES + definition.len() >= ACCOUNTING_BYTES {
            self.enforce_memory_limit()?;
        }
        Ok(self.len() - 1)
    }

    /// Does one step of spilling, loading and sorting. Returns whether to call again.
    pub fn run_maintenance(&mut self) -> Result<bool> {
        Ok(self.enforce_memory_limit()? | self.run_sort_step()?)
    }

    /// Returns the row index of `group`, whose hash is `key`.
    #[inline]
    pub fn find_row(&self, key: GroupKey, group: &TagGroupId) -> Result<Option<usize>> {
        self.group_index.find_row(truncate_key(key), |row_index| {
            Ok(self.read_definition(row_index)?.parse().group == *group)
        })
    }

    /// Returns whether the row at `row_index` exists and has the hash of `group`. A failed read of
    /// the index is no evidence against that.
    pub fn is_candidate(&self, row_index: usize, group: &TagGroupId) -> bool {
        let hash = truncate_key(self.router.hash_group(group));
        let result = (self.group_index).find_row(hash, |index| Ok(index == row_index));
        row_index < self.len() && !matches!(result, Ok(None))
    }

    #[inline(always)]
    pub fn read_definition(&self, row_index: usize) -> Result<StoredDefinition<'_>> {
        let key = self.locate_key(row_index)?;
        let end = (key.end + MAX_TRAILER_BYTES).min(self.definitions.size_bytes());
        Ok(StoredDefinition {
            bytes: self.definitions.read_range(key.start..end)?,
            key_bytes: key.len(),
        })
    }

    #[inline]
    pub fn add_counts(&mut self, row_index: usize, counts: Counts) -> Result<()> {
        self.mark_dirty(row_index);
        (self.rows).update_element(row_index, |row| row.counts += counts)
    }

    /// Returns the counts of a metric's rows at depth 1, published or not.
    pub fn iterate_first_layer_counts(
        &self,
        metric_index: u32,
    ) -> impl Iterator<Item = Result<Counts>> {
        let row_indexes = self.first_layer_rows.get(&metric_index).into_iter();
        (row_indexes.flatten()).map(|&row_index| self.read_counts(row_index as usize))
    }

    /// Prefetches for [`Self::find_row`]. Each pass loads the addresses that the next one needs.
    /// Returns one bit for each of at most 32 `keys`, which is clear if the group has no row.
    #[inline]
    pub fn prefetch_groups(&self, keys: &[GroupKey]) -> u32 {
        keys.iter()
            .for_each(|&key| self.group_index.prefetch_slot(truncate_key(key)));
        let (mut row_indexes, mut row_count, mut candidate_bits) = ([0; u32::BITS as usize], 0, 0);
        for (key_index, &key) in keys.iter().enumerate() {
            let probe = self.group_index.probe_resident(truncate_key(key));
            candidate_bits |= u32::from(!matches!(probe, Probe::Absent)) << key_index;
            if let Probe::Candidate(row_index) = probe {
                self.prefetch_counts(row_index);
                row_indexes[row_count] = row_index;
                row_count += 1;
            }
        }
        row_indexes[..row_count].iter().for_each(|&row_index| {
            self.prefetch_definition(row_index, PREFETCHED_DEFINITION_BYTES)
        });
        candidate_bits
    }

    #[inline]
    pub fn prefetch_counts(&self, row_index: usize) {
        if let Some(row) = self.rows.resident().get(row_index) {
            prefetch_cache_line(&row.counts);
        }
    }

    #[inline]
    fn prefetch_definition(&self, row_index: usize, size_bytes: usize) {
        if let Some(row) = self.rows.resident().get(row_index) {
            let bytes = self.definitions.get_resident_bytes(row.locate_key().start);
            prefetch_value(&bytes[..bytes.len().min(size_bytes)]);
        }
    }

    #[inline(always)]
    fn locate_key(&self, row_index: usize) -> Result<Range<usize>> {
        Ok(self.rows.read_element(row_index)?.locate_key())
    }

    #[inline(always)]
    fn read_counts(&self, row_index: usize) -> Result<Counts> {
        Ok(self.rows.read_element(row_index)?.counts)
    }

    #[inline]
    fn mark_dirty(&mut self, row_index: usize) {
        self.dirty_words[row_index / 64] |= 1 << (row_index % 64);
    }

    /// Adds the row of the next definition of `reader`, which is at `offset`. Returns false, and adds
    /// nothing, if that is truncated or invalid.
    fn register_row(&mut self, reader: &mut Reader<'_>, offset: usize) -> Result<bool> {
        let mut unread = *reader;
        let Some(key) = (unread.read_prefixed()).filter(|key| key.len() >> KEY_SIZE_BITS == 0)
        else {
            return Ok(false);
        };
        let key_offset = offset + reader.0.len() - unread.0.len() - key.len();
        let max_trailer_bytes = unread.0.len().min(MAX_TRAILER_BYTES);
        let mut trailer = Reader(&unread.0[..max_trailer_bytes]);
        let Some(RowDefinition { group, .. }) = RowDefinition::read(key, &mut trailer) else {
            return Ok(false);
        };
        reader.0 = &unread.0[max_trailer_bytes - trailer.0.len()..];
        let row_index = self.len();
        if group.layer_index == 0 {
            let row_indexes = self.first_layer_rows.entry(group.metric_index).or_default();
            row_indexes.push(row_index as u32);
        }
        self.rows.push_element(Row {
            key_location: (key_offset as u64) << KEY_SIZE_BITS | key.len() as u64,
            counts: Counts::default(),
        })?;
        self.dirty_words.resize(self.len().div_ceil(64), 0);
        let hash = truncate_key(self.router.hash_group(&group));
        self.group_index.push_row(hash, row_index)?;
        self.key_order.push_row(row_index, key.len());
        Ok(true)
    }

    /// Spills what exceeds the allowance, or loads one step and then returns true. The parts that a
    /// report is most likely to need get their memory first.
    fn enforce_memory_limit(&mut self) -> Result<bool> {
        let first_layer_count: usize = self.first_layer_rows.values().map(Vec::len).sum();
        let allowance_bytes = self.account.get_allowance_bytes();
        let mut used_bytes = (self.len() + first_layer_count) * size_of::<u32>();
        let mut has_loaded =
            (self.group_index).limit_memory(allowance_bytes.saturating_sub(used_bytes))?;
        used_bytes += self.group_index.get_memory_bytes();
        has_loaded |= (self.rows).limit_memory(allowance_bytes.saturating_sub(used_bytes))?;
        used_bytes += self.rows.get_memory_bytes();
        let limit_bytes = allowance_bytes.saturating_sub(used_bytes);
        self.definitions.spill_chunks(limit_bytes)?;
        has_loaded |= self.definitions.load_chunk(limit_bytes)?;
        (self.account).set_usage(used_bytes + self.definitions.get_memory_bytes());
        Ok(has_loaded)
    }

    fn build_decode_error(&self, part: &str) -> StorageError {
        StorageError::corrupt(self.files.directory(), format!("undecodable row {part}"))
    }
}

#[inline]
fn truncate_key(key: GroupKey) -> u32 {
    u128::from_le_bytes(key.0) as u32
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use asterism_protocol::{Attribute, Epoch, LayerKey, Tag};
    use asterism_storage::{FormatVersion, MemoryDisk};

    use super::*;
    use crate::{ShardId, ShardIdentity};

    #[test]
    fn row_indexes_spill() {
        const BUDGET_BYTES: usize = 8 << 20;
        let router = Router::new(&ShardIdentity {
            has_report_log: false,
            version: FormatVersion::CURRENT,
            epoch: Epoch::new(0),
            shard: ShardId(0),
            shard_count: 1,
            hash_key: [0; 32],
        });
        let files = FileSet::open(Arc::new(MemoryDisk::new(0)), "rows".into(), &[]).unwrap();
        let budget = MemoryBudget::new(BUDGET_BYTES);
        let mut table = RowTable::new(router, &files, &budget);
        let metric = Metric::new("metric", 2, vec![Attribute::new("attribute", 8)]).unwrap();
        for index in 0..400_000_u128 {
            let group = TagGroupId {
                tag: Tag(index.to_le_bytes()),
                ..TagGroupId::default()
            };
            let recovered = RecoveredGroup {
                key: LayerKey([0; 16]),
                value: index.to_string(),
                opened_layers: Default::default(),
            };
            table.insert_row(&group, &metric, &[], &recovered).unwrap();
        }
        table.enforce_memory_limit().unwrap();
        assert!(
            budget.get_used_bytes() <= BUDGET_BYTES * 3 / 2,
            "the rows exceed the memory budget"
        );
    }

    #[test]
    fn spilled_rows_are_found_counted_sorted_and_restored() -> Result<()> {
        const ROW_COUNT: usize = 200_000;
        let router = Router::new(&ShardIdentity {
            has_report_log: false,
            version: FormatVersion::CURRENT,
            epoch: Epoch::new(0),
            shard: ShardId(0),
            shard_count: 1,
            hash_key: [0; 32],
        });
        let disk = Arc::new(MemoryDisk::new(0));
        let files = FileSet::open(disk.clone(), "rows".into(), &[])?;
        let mut table = RowTable::new(router, &files, &MemoryBudget::new(0));
        let metric = Metric::new("metric", 2, vec![Attribute::new("attribute", 8)]).unwrap();
        let build_group = |index: usize| TagGroupId {
            tag: Tag((index as u128).to_le_bytes()),
            ..TagGroupId::default()
        };
        let build_counts = |index: usize| Counts {
            clients: 2,
            reports: 2 + index as u64,
        };
        for index in 0..ROW_COUNT {
            let recovered = RecoveredGroup {
                key: LayerKey([0; 16]),
                value: format!("{:06}", ROW_COUNT - index),
                opened_layers: Default::default(),
            };
            table.insert_row(&build_group(index), &metric, &[], &recovered)?;
            table.add_counts(index, build_counts(index))?;
        }
        let checkpoint = table.write_checkpoint()?;
        let files = FileSet::open(
            disk,
            "rows".into(),
            &Vec::from_iter(checkpoint.list_files()),
        )?;
        table = RowTable::new(router, &files, &MemoryBudget::new(0));
        table.load_checkpoint(checkpoint)?;
        assert!(table.rows.resident().len() < ROW_COUNT / 2);

        let mut spilled_count = 0;
        for index in (0..2 * ROW_COUNT).step_by(17) {
            let (group, expected) = (build_group(index), (index < ROW_COUNT).then_some(index));
            let key = router.hash_group(&group);
            assert_eq!(table.find_row(key, &group)?, expected);
            assert!(expected.is_none() || table.prefetch_groups(&[key]) == 1);
            let probe = table.group_index.probe_resident(truncate_key(key));
            spilled_count += usize::from(matches!(probe, Probe::Spilled));
        }
        assert!(spilled_count > 1000, "spilled_count={spilled_count}");
        let counts = table.iterate_first_layer_counts(0).map(Result::unwrap);
        assert!(counts.eq((0..ROW_COUNT).map(build_counts)));
        let rows = table.scan_key_range(&[], None)?;
        assert!((rows.map(|row| row.unwrap().counts)).eq((0..ROW_COUNT).rev().map(build_counts)));
        Ok(())
    }
}
