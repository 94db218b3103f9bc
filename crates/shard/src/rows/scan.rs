//! Reads rows in key order and keys in reveal order.
//!
//! The key order is derived state. Maintenance and queries extend it, so reveals do not pay for it.
//! While maintenance is behind, as after a restart, a query sorts only the rows of its own range.

use super::RowTable;
use super::definition::{read_key_and_threshold, read_row_key};
use asterism_protocol::LayerKey;
use asterism_storage::prefetch_value;

use crate::message::Counts;
use crate::query::clamp_page_bytes;
use crate::{KeyFeedPage, KeyFeedPageBuilder, RevealedKey, RowPage, RowPageBuilder};

/// The number of new rows that one maintenance step adds to the key order.
const SORT_STEP_ROW_COUNT: usize = 16_384;
/// A scan prefetches the keys of the next batch of rows, and the offsets of the batch after it.
const PREFETCH_BATCH_SIZE: usize = 16;
/// The size of a typical key, rounded up.
const PREFETCHED_KEY_BYTES: usize = 64;
/// The number of binary searches that advance together, so that their cache misses overlap.
const SEARCH_BATCH_SIZE: usize = 32;

impl RowTable {
    pub fn read_row_page(
        &mut self,
        start_key: &[u8],
        end_key: &[u8],
        omitted_key_bytes: usize,
        max_bytes: u32,
    ) -> RowPage {
        let mut page = RowPageBuilder::new(omitted_key_bytes);
        for (key, counts) in self.scan_key_range(start_key, Some(end_key)) {
            if page.size_bytes() >= clamp_page_bytes(max_bytes) {
                return page.finish(Some(key.to_vec()));
            }
            page.push_row(key, counts.clients, counts.reports);
        }
        page.finish(None)
    }

    pub fn read_key_page(&self, cursor: u64, max_bytes: u32) -> KeyFeedPage {
        let mut page = KeyFeedPageBuilder::new();
        let mut row_index = cursor as usize;
        while row_index < self.len() && page.size_bytes() < clamp_page_bytes(max_bytes) {
            let row = self.get_definition(row_index);
            page.push_key(&RevealedKey {
                metric_index: row.group.metric_index,
                depth: row.group.layer_index + 1,
                parent_tag: row.group.parent_tag,
                tag: row.group.tag,
                key: LayerKey(*row.key),
                value: row.value,
                row: self.router.build_row_number(row_index),
            });
            row_index += 1;
        }
        page.finish(row_index as u64, row_index < self.len())
    }

    /// Returns the published rows from `start_key` on, ascending, with equal keys summed.
    pub fn scan_published_rows(
        &mut self,
        start_key: &[u8],
    ) -> impl Iterator<Item = (&[u8], Counts)> + use<'_> {
        self.scan_key_range(start_key, None)
    }

    pub fn scan_key_range(
        &mut self,
        start_key: &[u8],
        end_key: Option<&[u8]>,
    ) -> impl Iterator<Item = (&[u8], Counts)> + use<'_> {
        let is_below_end = |key: &[u8]| end_key.is_none_or(|end_key| key < end_key);
        let mut unsorted_rows = self.take_unsorted_rows();
        // Maintenance leaves less than one step unsorted, and every query would read those rows again.
        let is_remainder = unsorted_rows.len() < SORT_STEP_ROW_COUNT;
        let new_rows = Vec::from_iter(unsorted_rows.extract_if(.., |row_index| {
            let key = self.get_row_key(*row_index);
            is_remainder || (key >= start_key && is_below_end(key))
        }));
        self.extend_key_order(&new_rows, unsorted_rows);
        let (table, order) = (&*self, &self.key_order);
        let start = order.partition_point(|&row_index| table.get_row_key(row_index) < start_key);
        let end = order.partition_point(|&row_index| is_below_end(table.get_row_key(row_index)));
        let (mut positions, mut pending) = (start..end, None::<(&[u8], Counts)>);
        std::iter::from_fn(move || {
            for position in &mut positions {
                match (table.get_published_row(position), &mut pending) {
                    (None, _) => {}
                    (row, None) => pending = row,
                    // Adjacent keys rarely have the same last byte, which spares most comparisons.
                    (Some((key, counts)), Some((pending_key, sum)))
                        if key.last() == pending_key.last() && key == *pending_key =>
                    {
                        *sum += counts
                    }
                    (Some(row), _) => return pending.replace(row),
                }
            }
            pending.take()
        })
    }

    /// Sorts one step of new rows, if there are enough. Returns whether to call again.
    pub fn run_maintenance(&mut self) -> bool {
        let step_count = (self.len() - self.key_order.len()) / SORT_STEP_ROW_COUNT;
        if step_count > 0 {
            let mut unsorted_rows = self.take_unsorted_rows();
            let new_rows = unsorted_rows.split_off(unsorted_rows.len() - SORT_STEP_ROW_COUNT);
            self.extend_key_order(&new_rows, unsorted_rows);
        }
        step_count > 1
    }

    /// Returns the row at `position` in the key order, unless its reveal is still in progress and has
    /// counted fewer clients than the threshold.
    #[inline(always)]
    fn get_published_row(&self, position: usize) -> Option<(&[u8], Counts)> {
        if position.is_multiple_of(PREFETCH_BATCH_SIZE)
            && let ([_, next_batch, later_batch, ..], _) =
                self.key_order[position..].as_chunks::<PREFETCH_BATCH_SIZE>()
        {
            later_batch
                .iter()
                .for_each(|&row_index| self.prefetch_row(row_index));
            next_batch
                .iter()
                .for_each(|&row_index| self.prefetch_key(row_index));
        }
        let row_index = self.key_order[position] as usize;
        let (key, threshold) = read_key_and_threshold(&mut self.locate_definition(row_index))
            .expect("definitions are validated on load");
        let counts = self.rows[row_index].counts;
        (counts.clients >= threshold.into()).then_some((key, counts))
    }

    /// Returns the index of every row that is not in the key order, for [`Self::extend_key_order`].
    fn take_unsorted_rows(&mut self) -> Vec<u32> {
        let mut row_indexes = std::mem::take(&mut self.unsorted_rows);
        row_indexes.extend((self.key_order.len() + row_indexes.len()) as u32..self.len() as u32);
        row_indexes
    }

    /// Sorts `new_rows` and merges them in from the back, and keeps `remaining_rows` unsorted. A
    /// binary search finds each position, so the keys of most old rows are not read.
    fn extend_key_order(&mut self, new_rows: &[u32], mut remaining_rows: Vec<u32>) {
        remaining_rows.shrink_to(2 * remaining_rows.len());
        self.unsorted_rows = remaining_rows;
        let mut order = std::mem::take(&mut self.key_order);
        let mut unmerged_count = order.len();
        let mut new_rows: Vec<_> = new_rows
            .iter()
            .map(|&row_index| (self.get_row_key(row_index), row_index))
            .collect();
        new_rows.sort_unstable();
        order.resize(unmerged_count + new_rows.len(), 0);
        let mut preceding_count = new_rows.len();
        for batch in new_rows.rchunks(SEARCH_BATCH_SIZE) {
            let positions = self.find_positions(&order[..unmerged_count], batch);
            for (&(_, row_index), position) in batch.iter().zip(positions).rev() {
                order.copy_within(position..unmerged_count, position + preceding_count);
                preceding_count -= 1;
                order[position + preceding_count] = row_index;
                unmerged_count = position;
            }
        }
        self.key_order = order;
    }

    /// For each key of the sorted `batch`, returns the number of rows in `order` that are not above it.
    fn find_positions(&self, order: &[u32], batch: &[(&[u8], u32)]) -> [usize; SEARCH_BATCH_SIZE] {
        let start = order.partition_point(|&row_index| self.get_row_key(row_index) <= batch[0].0);
        // Each result is in `position..=position + length`.
        let (mut positions, mut length) = ([start; SEARCH_BATCH_SIZE], order.len() - start);
        while length > 0 {
            let middle_rows = positions.map(|position| order[position + length / 2]);
            middle_rows
                .iter()
                .for_each(|&row_index| self.prefetch_row(row_index));
            middle_rows
                .iter()
                .for_each(|&row_index| self.prefetch_key(row_index));
            for ((position, row_index), (key, _)) in
                positions.iter_mut().zip(middle_rows).zip(batch)
            {
                *position += usize::from(self.get_row_key(row_index) <= *key) * length.div_ceil(2);
            }
            length /= 2;
        }
        positions
    }

    #[inline]
    fn prefetch_row(&self, row_index: u32) {
        prefetch_value(&self.rows[row_index as usize]);
    }

    #[inline]
    fn prefetch_key(&self, row_index: u32) {
        let bytes = self.locate_definition(row_index as usize).0;
        prefetch_value(&bytes[..bytes.len().min(PREFETCHED_KEY_BYTES)]);
    }

    #[inline]
    fn get_row_key(&self, row_index: u32) -> &[u8] {
        read_row_key(&mut self.locate_definition(row_index as usize))
            .expect("definitions are validated on load")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use asterism_protocol::{Attribute, Epoch, Metric, RecoveredGroup, Tag};
    use asterism_storage::MemoryBudget;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::routing::{Router, TagGroupId};
    use crate::{ShardId, ShardIdentity, row_key};

    #[test]
    fn query_of_many_unsorted_rows_sorts_only_its_range() {
        let identity = ShardIdentity {
            version: asterism_storage::FormatVersion::CURRENT,
            epoch: Epoch(0),
            shard: ShardId(0),
            shard_count: 1,
            hash_key: [0; 32],
        };
        let mut table = RowTable::new(Router::new(&identity), &MemoryBudget::new(0));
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
                let row_index = table.insert_row(&group, &metric, &[], &recovered);
                table.add_counts(
                    row_index,
                    Counts {
                        clients: 2,
                        reports: 2,
                    },
                );
                *model.entry(build_key(number)).or_insert(0) += 2;
            }
            let start = rng.random_range(0..50_000);
            let keys = build_key(start)..build_key(start + 2000);
            let sorted_count = table.key_order.len();
            let page = table.read_row_page(&keys.start, &keys.end, 0, u32::MAX);
            let expected = model
                .range(keys)
                .map(|(key, &count)| (&key[..], count, count));
            assert!(page.iter().eq(expected), "step={step}");
            let range_row_count: u64 = page.iter().map(|(_, clients, _)| clients / 2).sum();
            let new_sorted_count = (table.key_order.len() - sorted_count) as u64;
            assert!(!is_large_step || new_sorted_count <= range_row_count);
            table.run_maintenance();
            assert!(table.len() - table.key_order.len() < SORT_STEP_ROW_COUNT);
        }
        assert!(
            table
                .scan_published_rows(&[])
                .map(|(key, _)| key)
                .eq(model.keys())
        );
    }
}
