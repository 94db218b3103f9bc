//! The order of the rows by key.
//!
//! It is derived state. Maintenance and queries extend it, so reveals do not pay for it. While
//! maintenance is behind, as after a restart, a query sorts only the rows of its own range.

use std::cmp::Ordering;
use std::ops::Range;

use asterism_storage::{Result, prefetch_value};

use super::RowTable;
use crate::row_key::{count_shared_bytes, find_partition_point};

/// The size of the keys that one step holds in memory and adds to the order.
const SORT_STEP_BYTES: usize = 8 << 20;
/// A step takes at most this many short keys.
const SORT_STEP_ROW_COUNT: usize = 16_384;
/// The size of a typical key, rounded up.
const PREFETCHED_KEY_BYTES: usize = 64;
/// A comparison reads the rest of a spilled key only if this many bytes are equal.
const FIRST_COMPARED_BYTES: usize = 512;
/// The number of binary searches that advance together, so that their cache misses overlap.
const SEARCH_BATCH_SIZE: usize = 32;

#[derive(Default)]
pub(super) struct KeyOrder {
    /// Row indexes, sorted by row key.
    pub sorted_rows: Vec<u32>,
    /// All other row indexes.
    unsorted_rows: Vec<u32>,
    /// The sum of [`compute_step_bytes`] over `unsorted_rows`.
    unsorted_bytes: usize,
}

impl KeyOrder {
    pub fn push_row(&mut self, row_index: usize, key_bytes: usize) {
        self.unsorted_rows.push(row_index as u32);
        self.unsorted_bytes += compute_step_bytes(key_bytes);
    }

    fn has_full_step(&self) -> bool {
        self.unsorted_bytes >= SORT_STEP_BYTES
    }
}

impl RowTable {
    /// Sorts one step of new rows, if there are enough. Returns whether to call again.
    pub(super) fn run_sort_step(&mut self) -> Result<bool> {
        if self.key_order.has_full_step() {
            let mut row_indexes = std::mem::take(&mut self.key_order.unsorted_rows);
            self.merge_step(&mut row_indexes)?;
            row_indexes.shrink_to(2 * row_indexes.len());
            self.key_order.unsorted_rows = row_indexes;
        }
        Ok(self.key_order.has_full_step())
    }

    /// Sorts the rows from `start_key` up to `end_key`, and returns their range in `sorted_rows`.
    pub(super) fn sort_key_range(
        &mut self,
        start_key: &[u8],
        end_key: Option<&[u8]>,
    ) -> Result<Range<usize>> {
        // Maintenance leaves less than one step unsorted, and every query would read those rows again.
        let is_remainder = !self.key_order.has_full_step();
        let mut new_rows = Vec::new();
        for row_index in std::mem::take(&mut self.key_order.unsorted_rows) {
            let is_below = |key| self.is_below(row_index, key);
            match is_remainder || is_below(end_key)? && !is_below(Some(start_key))? {
                true => new_rows.push(row_index),
                false => self.key_order.unsorted_rows.push(row_index),
            }
        }
        while !new_rows.is_empty() {
            self.merge_step(&mut new_rows)?;
        }
        let order = &self.key_order.sorted_rows;
        let count_below =
            |key| find_partition_point(order, |&row_index| self.is_below(row_index, key));
        Ok(count_below(Some(start_key))?..count_below(end_key)?)
    }

    /// Removes one step of rows from `row_indexes`, sorts them, and merges them in from the back. A
    /// binary search finds each position, so the keys of most old rows are not read.
    fn merge_step(&mut self, row_indexes: &mut Vec<u32>) -> Result<()> {
        let mut order = std::mem::take(&mut self.key_order.sorted_rows);
        let (mut keys, mut step_bytes) = (Vec::new(), 0);
        while step_bytes < SORT_STEP_BYTES
            && let Some(row_index) = row_indexes.pop()
        {
            let range = self.locate_key(row_index as usize)?;
            step_bytes += compute_step_bytes(range.len());
            keys.push((self.definitions.read_range(range)?, row_index));
        }
        let mut new_rows = Vec::from_iter(keys.iter().map(|(key, row_index)| (&**key, *row_index)));
        new_rows.sort_unstable();

        // The first `search_count` rows of `order` are those below `upper_key`.
        let mut upper_key = new_rows.last().map_or(&[][..], |row| row.0);
        let mut search_count = find_partition_point(&order, |&row_index| {
            self.is_below(row_index, Some(upper_key))
        })?;
        let (mut unmerged_count, mut preceding_count) = (order.len(), new_rows.len());
        order.resize(unmerged_count + new_rows.len(), 0);
        for batch in new_rows.rchunks(SEARCH_BATCH_SIZE) {
            let positions = self.find_positions(&order[..search_count], upper_key, batch)?;
            for (&(_, row_index), position) in batch.iter().zip(positions).rev() {
                order.copy_within(position..unmerged_count, position + preceding_count);
                preceding_count -= 1;
                order[position + preceding_count] = row_index;
                unmerged_count = position;
            }
            (upper_key, search_count) = (batch[0].0, unmerged_count);
        }
        self.key_order.sorted_rows = order;
        self.key_order.unsorted_bytes -= step_bytes;
        Ok(())
    }

    /// For each key of the sorted `batch`, returns the number of rows in `order` that are below it.
    /// No key of either is above `upper_key`.
    fn find_positions(
        &self,
        order: &[u32],
        upper_key: &[u8],
        batch: &[(&[u8], u32)],
    ) -> Result<[usize; SEARCH_BATCH_SIZE]> {
        let lower_key = batch[0].0;
        let start = find_partition_point(order, |&row_index| {
            self.is_below(row_index, Some(lower_key))
        })?;
        // All keys between the bounds share their prefix, which need not be read from disk.
        let shared_bytes = count_shared_bytes(lower_key, upper_key);
        // Each result is in `position..=position + length`.
        let (mut positions, mut length) = ([start; SEARCH_BATCH_SIZE], order.len() - start);
        while length > 0 {
            let middle_rows = positions.map(|position| order[position + length / 2]);
            self.prefetch_rows(&middle_rows);
            self.prefetch_keys(&middle_rows);
            for ((position, row_index), (key, _)) in
                positions.iter_mut().zip(middle_rows).zip(batch)
            {
                let is_below = self.compare_key(row_index, key, shared_bytes)?.is_lt();
                *position += usize::from(is_below) * length.div_ceil(2);
            }
            length /= 2;
        }
        Ok(positions)
    }

    /// `None` is above every key.
    #[inline]
    fn is_below(&self, row_index: u32, key: Option<&[u8]>) -> Result<bool> {
        key.map_or(Ok(true), |key| {
            Ok(self.compare_key(row_index, key, 0)?.is_lt())
        })
    }

    /// Compares the key of a row with `key`, given that their first `shared_bytes` are equal.
    #[inline]
    fn compare_key(&self, row_index: u32, key: &[u8], shared_bytes: usize) -> Result<Ordering> {
        let range = self.locate_key(row_index as usize)?;
        if let Some(row_key) = (self.definitions.get_resident_bytes(range.start)).get(..range.len())
        {
            return Ok(row_key[shared_bytes..].cmp(&key[shared_bytes..]));
        }
        let end = range.len().min(key.len());
        let middle = end.min(shared_bytes + FIRST_COMPARED_BYTES);
        for part in [shared_bytes..middle, middle..end] {
            let bytes =
                (self.definitions).read_range(range.start + part.start..range.start + part.end)?;
            match bytes[..].cmp(&key[part]) {
                Ordering::Equal => {}
                ordering => return Ok(ordering),
            }
        }
        Ok(range.len().cmp(&key.len()))
    }

    #[inline]
    pub(super) fn prefetch_rows(&self, row_indexes: &[u32]) {
        for &row_index in row_indexes {
            self.rows
                .resident()
                .get(row_index as usize)
                .map(prefetch_value);
        }
    }

    #[inline]
    pub(super) fn prefetch_keys(&self, row_indexes: &[u32]) {
        for &row_index in row_indexes {
            self.prefetch_definition(row_index as usize, PREFETCHED_KEY_BYTES);
        }
    }
}

/// Returns the part of `SORT_STEP_BYTES` that a key of `key_bytes` takes.
fn compute_step_bytes(key_bytes: usize) -> usize {
    key_bytes.max(SORT_STEP_BYTES / SORT_STEP_ROW_COUNT)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use asterism_protocol::{Attribute, Epoch, LayerKey, Metric, RecoveredGroup, Tag};
    use asterism_storage::{FileSet, MemoryBudget, MemoryDisk};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::message::Counts;
    use crate::routing::{Router, TagGroupId};
    use crate::{ShardId, ShardIdentity, row_key};

    #[test]
    fn query_of_many_unsorted_rows_sorts_only_its_range() {
        let identity = ShardIdentity {
            has_report_log: false,
            version: asterism_storage::FormatVersion::CURRENT,
            epoch: Epoch::new(0),
            shard: ShardId(0),
            shard_count: 1,
            hash_key: [0; 32],
        };
        let files = FileSet::open(Arc::new(MemoryDisk::new(0)), "rows".into(), &[]).unwrap();
        let mut table = RowTable::new(Router::new(&identity), &files, &MemoryBudget::new(0));
        let metric = Metric::new("metric", 2, vec![Attribute::new("attribute", 8)]).unwrap();
        let build_key = |number: u32| row_key::build_key(0, &[format!("{number:05}")]);
        let (mut rng, mut model) = (StdRng::seed_from_u64(1), BTreeMap::new());
        for step in 0..12 {
            let is_large_step = step % 4 == 0;
            for _ in 0..if is_large_step { 20_000 } else { 100 } {
                let number = rng.random_range(0..50_000);
                let group = TagGroupId {
                    tag: Tag(rng.random()),
                    ..TagGroupId::default()
                };
                let recovered = RecoveredGroup {
                    key: LayerKey([0; 16]),
                    value: format!("{number:05}"),
                    opened_layers: Default::default(),
                };
                let row_index = table.insert_row(&group, &metric, &[], &recovered).unwrap();
                table
                    .add_counts(
                        row_index,
                        Counts {
                            clients: 2,
                            reports: 2,
                        },
                    )
                    .unwrap();
                *model.entry(build_key(number)).or_insert(0) += 2;
            }
            let start = rng.random_range(0..50_000);
            let keys = build_key(start)..build_key(start + 2000);
            let sorted_count = table.key_order.sorted_rows.len();
            let page = table
                .read_row_page(&keys.start, &keys.end, 0, u32::MAX)
                .unwrap();
            let expected = model
                .range(keys)
                .map(|(key, &count)| (&key[..], count, count));
            assert!(page.iter().eq(expected), "step={step}");
            let range_row_count: u64 = page.iter().map(|(_, clients, _)| clients / 2).sum();
            let new_sorted_count = (table.key_order.sorted_rows.len() - sorted_count) as u64;
            assert!(!is_large_step || new_sorted_count <= range_row_count);
            table.run_maintenance().unwrap();
            assert!(table.len() - table.key_order.sorted_rows.len() < SORT_STEP_ROW_COUNT);
        }
        let rows = table.scan_key_range(&[], None).unwrap();
        let keys = rows.map(|row| row.unwrap().definition.row_key().to_vec());
        assert!(keys.eq(model.into_keys()));
    }
}
