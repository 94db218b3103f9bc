//! The in-memory set of keys that no run contains yet.

use asterism_storage::prefetch_cache_line;

use crate::key::{Key, Lookup};
use crate::memory::{PREFETCH_DISTANCE, allocate_array};

/// Marks an unused cell. As the largest key, it also ends every probe.
const EMPTY: Key = Key::MAX;
/// Number of cells by which the table extends past its last bucket at a time.
const OVERFLOW_CELL_COUNT: usize = 8;
const MAX_LOAD_PERCENT: usize = 60;
const LOAD_PERCENT_AFTER_GROWTH: usize = 25;

/// Linear probing that keeps all keys in ascending order, so a flush needs no sort.
#[derive(Default)]
pub(crate) struct Table {
    /// The buckets, then overflow cells of which the last is always unused.
    cells: Vec<Key>,
    bucket_count: usize,
    key_count: usize,
    /// Whether the set contains the key that equals [`EMPTY`].
    has_max_key: bool,
}

impl Table {
    pub(crate) fn key_count(&self) -> usize {
        self.key_count
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.cells.capacity() * size_of::<Key>()
    }

    pub(crate) fn is_oversized(&self) -> bool {
        self.key_count * 100 < self.bucket_count * LOAD_PERCENT_AFTER_GROWTH / 2
    }

    /// Inserts each key whose `is_new` flag is set, and clears the flag if it was present.
    pub(crate) fn insert_batch(&mut self, lookups: &[Lookup], is_new: &mut [bool]) {
        self.reserve_capacity(self.key_count + lookups.len());
        lookups
            .iter()
            .take(PREFETCH_DISTANCE)
            .for_each(|lookup| self.prefetch_key(lookup.key));
        for (index, lookup) in lookups.iter().enumerate() {
            if let Some(later) = lookups.get(index + PREFETCH_DISTANCE) {
                self.prefetch_key(later.key);
            }
            let is_new = &mut is_new[lookup.entry_index as usize];
            *is_new = *is_new && self.insert_key(lookup.key);
            self.key_count += usize::from(*is_new);
        }
    }

    /// Passes the keys to `consume` in ascending order and empties the table, keeping its capacity.
    pub(crate) fn drain_keys<T>(&mut self, consume: impl FnOnce(&[Key]) -> T) -> T {
        let cell_count = self.cells.len();
        remove_empty_cells(&mut self.cells);
        self.cells.extend(self.has_max_key.then_some(Key::MAX));
        let result = consume(&self.cells);
        self.cells.clear();
        self.cells.resize(cell_count, EMPTY);
        (self.key_count, self.has_max_key) = (0, false);
        result
    }

    #[inline]
    fn prefetch_key(&self, key: Key) {
        // A probe often continues into the next cache line.
        let index = key.select_bucket(self.bucket_count);
        prefetch_cache_line(&self.cells[index + 3]);
        prefetch_cache_line(&self.cells[index]);
    }

    #[inline]
    fn insert_key(&mut self, mut key: Key) -> bool {
        if key == EMPTY {
            return !std::mem::replace(&mut self.has_max_key, true);
        }
        let mut index = key.select_bucket(self.bucket_count);
        while self.cells[index] < key {
            index += 1;
        }
        if self.cells[index] == key {
            return false;
        }
        while key != EMPTY {
            key = std::mem::replace(&mut self.cells[index], key);
            index += 1;
        }
        self.ensure_cell(index);
        true
    }

    fn reserve_capacity(&mut self, key_count: usize) {
        if key_count * 100 <= self.bucket_count * MAX_LOAD_PERCENT {
            return;
        }
        self.bucket_count = key_count * 100 / LOAD_PERCENT_AFTER_GROWTH;
        let cells = allocate_array(EMPTY, self.bucket_count + OVERFLOW_CELL_COUNT);
        let mut keys = std::mem::replace(&mut self.cells, cells);
        remove_empty_cells(&mut keys);
        let mut index = 0;
        for key in keys {
            index = index.max(key.select_bucket(self.bucket_count));
            self.cells[index] = key;
            index += 1;
            self.ensure_cell(index);
        }
    }

    #[inline]
    fn ensure_cell(&mut self, index: usize) {
        if index == self.cells.len() {
            self.cells.reserve_exact(OVERFLOW_CELL_COUNT);
            self.cells.resize(index + OVERFLOW_CELL_COUNT, EMPTY);
        }
    }
}

/// Equivalent to `Vec::retain`, without its unpredictable branch.
fn remove_empty_cells(cells: &mut Vec<Key>) {
    let mut key_count = 0;
    for index in 0..cells.len() {
        let key = cells[index];
        cells[key_count] = key;
        key_count += usize::from(key != EMPTY);
    }
    cells.truncate(key_count);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_of_last_bucket_overflow_in_order_including_max_key() {
        let mut table = Table::default();
        let keys: Vec<Key> = (0..=u8::MAX)
            .map(|low_byte| {
                let mut key = Key::MAX;
                bytemuck::bytes_of_mut(&mut key)[0] = low_byte;
                key
            })
            .collect();
        for expected in [true, false] {
            for &key in keys.iter().rev() {
                let mut is_new = [true];
                table.insert_batch(
                    &[Lookup {
                        key,
                        entry_index: 0,
                    }],
                    &mut is_new,
                );
                assert_eq!(is_new, [expected]);
            }
        }
        assert!(table.drain_keys(|actual| actual == keys));
        assert!(table.drain_keys(<[Key]>::is_empty));
    }
}
