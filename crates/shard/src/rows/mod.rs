//! The revealed groups of a shard and their counts, in memory, in reveal order.
//!
//! A row's index is its position in the key feed. Rows are never removed, and counts only grow.

mod checkpoint;
mod definition;
mod scan;

use asterism_protocol::{Metric, RecoveredGroup};
use asterism_sealed_store::GroupKey;
use asterism_storage::{
    HashIndex, MemoryAccount, MemoryBudget, prefetch_cache_line, prefetch_value,
};

pub(crate) use self::checkpoint::RowCheckpoint;
use self::checkpoint::RowFiles;
use self::definition::{RowDefinition, write_definition};
use crate::codec::Reader;
use crate::message::Counts;
use crate::routing::{Router, TagGroupId};

/// The memory budget's lock is taken once per this many new rows.
const ACCOUNTING_ROW_COUNT: usize = 1024;
/// The size of a typical definition, rounded up to the cache lines that it can overlap.
const PREFETCHED_DEFINITION_BYTES: usize = 192;

pub(crate) struct RowTable {
    router: Router,
    /// The concatenated definitions of all rows.
    definitions: Vec<u8>,
    rows: Vec<Row>,
    group_index: HashIndex,
    /// Row indexes, sorted by row key.
    key_order: Vec<u32>,
    /// The other row indexes below `key_order.len() + unsorted_rows.len()`.
    unsorted_rows: Vec<u32>,
    /// One bit per row, set if its counts differ from those in `files`.
    dirty_words: Vec<u64>,
    files: RowFiles,
    account: MemoryAccount,
}

struct Row {
    definition_offset: usize,
    counts: Counts,
}

impl RowTable {
    pub fn new(router: Router, budget: &MemoryBudget) -> Self {
        Self {
            router,
            definitions: Vec::new(),
            rows: Vec::new(),
            group_index: HashIndex::default(),
            key_order: Vec::new(),
            unsorted_rows: Vec::new(),
            dirty_words: Vec::new(),
            files: RowFiles::default(),
            account: budget.register_account(),
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Returns the memory of the rows, without `group_index`.
    pub fn get_size_bytes(&self) -> usize {
        self.definitions.len() + self.rows.len() * (size_of::<Row>() + size_of::<u32>())
    }

    /// Adds a row with zero counts for `group`, which has none yet, and returns its index.
    pub fn insert_row(
        &mut self,
        group: &TagGroupId,
        metric: &Metric,
        prefix: &[u8],
        recovered: &RecoveredGroup,
    ) -> usize {
        let definition_offset = self.definitions.len();
        write_definition(&mut self.definitions, group, metric, prefix, recovered);
        self.register_row(group, definition_offset)
    }

    /// Returns the row index of `group`, whose hash is `key`.
    #[inline]
    pub fn find_row(&self, key: GroupKey, group: &TagGroupId) -> Option<usize> {
        self.group_index
            .list_candidates(truncate_key(key))
            .find(|&row_index| self.get_definition(row_index).group == *group)
    }

    /// Returns whether the row at `row_index` exists and has the hash of `group`.
    pub fn is_candidate(&self, row_index: usize, group: &TagGroupId) -> bool {
        let hash = truncate_key(self.router.hash_group(group));
        (self.group_index.list_candidates(hash)).any(|index| index == row_index)
    }

    #[inline]
    pub fn get_definition(&self, row_index: usize) -> RowDefinition<'_> {
        RowDefinition::read(&mut self.locate_definition(row_index))
            .expect("definitions are validated on load")
    }

    #[inline]
    pub fn add_counts(&mut self, row_index: usize, counts: Counts) {
        self.rows[row_index].counts += counts;
        self.mark_dirty(row_index);
    }

    /// Prefetches for [`Self::find_row`]. Each pass loads the addresses that the next one needs.
    /// Returns one bit for each of at most 32 `keys`, which is clear if the group has no row.
    #[inline]
    pub fn prefetch_groups(&self, keys: &[GroupKey]) -> u32 {
        keys.iter()
            .for_each(|&key| self.group_index.prefetch_slot(truncate_key(key)));
        let (mut row_indexes, mut row_count, mut candidate_bits) = ([0; u32::BITS as usize], 0, 0);
        for (key_index, &key) in keys.iter().enumerate() {
            if let Some(row_index) = self.group_index.list_candidates(truncate_key(key)).next() {
                self.prefetch_counts(row_index);
                row_indexes[row_count] = row_index;
                row_count += 1;
                candidate_bits |= 1 << key_index;
            }
        }
        row_indexes[..row_count]
            .iter()
            .for_each(|&row_index| self.prefetch_definition(row_index));
        candidate_bits
    }

    #[inline]
    pub fn prefetch_counts(&self, row_index: usize) {
        if let Some(row) = self.rows.get(row_index) {
            prefetch_cache_line(&row.counts);
        }
    }

    #[inline]
    fn prefetch_definition(&self, row_index: usize) {
        let bytes = self.locate_definition(row_index).0;
        prefetch_value(&bytes[..bytes.len().min(PREFETCHED_DEFINITION_BYTES)]);
    }

    #[inline]
    fn locate_definition(&self, row_index: usize) -> Reader<'_> {
        Reader(&self.definitions[self.rows[row_index].definition_offset..])
    }

    #[inline]
    fn mark_dirty(&mut self, row_index: usize) {
        self.dirty_words[row_index / 64] |= 1 << (row_index % 64);
    }

    fn register_row(&mut self, group: &TagGroupId, definition_offset: usize) -> usize {
        let row_index = self.rows.len();
        self.rows.push(Row {
            definition_offset,
            counts: Counts::default(),
        });
        self.dirty_words.resize(self.rows.len().div_ceil(64), 0);
        self.group_index
            .push_entry(truncate_key(self.router.hash_group(group)));
        if self.rows.len().is_multiple_of(ACCOUNTING_ROW_COUNT) {
            self.account
                .set_usage(self.get_size_bytes() + self.group_index.size_bytes());
        }
        row_index
    }
}

#[inline]
fn truncate_key(key: GroupKey) -> u32 {
    u128::from_le_bytes(key.0) as u32
}
