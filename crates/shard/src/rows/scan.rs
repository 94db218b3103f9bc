//! Reads rows in key order and keys in reveal order.
//!
//! The key order is derived state. Maintenance and queries extend it, so reveals do not pay for it.

use super::RowTable;
use super::definition::read_row_key;
use asterism_protocol::LayerKey;

use crate::message::Counts;
use crate::query::clamp_page_bytes;
use crate::{KeyFeedPage, KeyFeedPageBuilder, RevealedKey, RowPage, RowPageBuilder};

/// The number of new rows that one maintenance step adds to the key order.
const SORT_STEP_ROW_COUNT: usize = 16_384;
/// A scan prefetches a definition this many rows ahead, and its offset twice as far.
const PREFETCH_DISTANCE: usize = 8;

impl RowTable {
    pub fn read_row_page(&mut self, start_key: &[u8], end_key: &[u8], max_bytes: u32) -> RowPage {
        let mut page = RowPageBuilder::new();
        for (key, counts) in self
            .scan_published_rows(start_key)
            .take_while(|(key, _)| *key < end_key)
        {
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
        self.extend_key_order(self.len());
        let table = &*self;
        let start = table
            .key_order
            .partition_point(|&row_index| table.get_row_key(row_index) < start_key);
        let mut rows = (start..table.len())
            .filter_map(|position| table.get_published_row(position))
            .peekable();
        std::iter::from_fn(move || {
            let (key, mut sum) = rows.next()?;
            while let Some((_, counts)) = rows.next_if(|(next_key, _)| *next_key == key) {
                sum += counts;
            }
            Some((key, sum))
        })
    }

    /// Sorts one step of new rows, if there are enough. Returns whether to call again.
    pub fn run_maintenance(&mut self) -> bool {
        let step_count = (self.len() - self.key_order.len()) / SORT_STEP_ROW_COUNT;
        if step_count > 0 {
            self.extend_key_order(self.key_order.len() + SORT_STEP_ROW_COUNT);
        }
        step_count > 1
    }

    /// Returns the row at `position` in the key order, unless its reveal is still in progress and has
    /// counted fewer clients than the threshold.
    #[inline]
    fn get_published_row(&self, position: usize) -> Option<(&[u8], Counts)> {
        if let Some(&row_index) = self.key_order.get(position + 2 * PREFETCH_DISTANCE) {
            self.prefetch_counts(row_index as usize);
            self.prefetch_definition(self.key_order[position + PREFETCH_DISTANCE] as usize);
        }
        let row_index = self.key_order[position] as usize;
        let (definition, counts) = (self.get_definition(row_index), self.rows[row_index].counts);
        (counts.clients >= definition.threshold.into()).then_some((definition.row_key, counts))
    }

    /// Sorts the new rows below `row_count` and merges them in from the back. A binary search finds
    /// each position, so the keys of most old rows are not read.
    fn extend_key_order(&mut self, row_count: usize) {
        let mut order = std::mem::take(&mut self.key_order);
        let mut unmerged_count = order.len();
        let mut new_rows: Vec<_> = (unmerged_count as u32..row_count as u32)
            .map(|row_index| (self.get_row_key(row_index), row_index))
            .collect();
        new_rows.sort_unstable();
        order.resize(row_count, 0);
        for (preceding_count, (key, row_index)) in new_rows.into_iter().enumerate().rev() {
            let position = order[..unmerged_count]
                .partition_point(|&old_index| self.get_row_key(old_index) <= key);
            order.copy_within(position..unmerged_count, position + preceding_count + 1);
            order[position + preceding_count] = row_index;
            unmerged_count = position;
        }
        self.key_order = order;
    }

    #[inline]
    fn get_row_key(&self, row_index: u32) -> &[u8] {
        read_row_key(&mut self.locate_definition(row_index as usize))
            .expect("definitions are validated on load")
    }
}
