//! The inserts and removals since the last flush.
//!
//! Records are appended to one arena, each after a header that links it to the previous record of
//! its hash bucket. An insert therefore compares no key and has one random memory access.

use std::collections::BTreeSet;
use std::iter::successors;

use asterism_storage::{Result, prefetch_cache_line, prefetch_value};

use crate::group_key::{Key, KeyRange, PARTITION_COUNT, get_partition_keys};
use crate::run::{ExtentHeader, RunWriter};

/// `key || u32le(previous offset) || flags || u16le(record size)`. The last field and the record
/// after it are together the record's encoding in a run.
const HEADER_BYTES: usize = 23;
const PREVIOUS_FIELD: usize = 16;
const FLAGS_FIELD: usize = 20;
const SIZE_FIELD: usize = 21;
const SHARE_FLAG: u8 = 1;
const REMOVED_FLAG: u8 = 2;
/// Ends a chain; it is beyond the end of every arena.
const NO_OFFSET: u32 = u32::MAX;
/// A key in a B-tree with half-full nodes.
const TOMBSTONE_BYTES: usize = 32;
/// From this size, the arena reserves its whole limit. Pages that are never written cost nothing.
const FINAL_GROWTH_BYTES: usize = 256 << 10;
/// The hardware prefetcher stops at page boundaries, so appends prefetch this far ahead.
const APPEND_PREFETCH_BYTES: usize = 1024;
/// The address of a record depends on the size of the previous one, so a scan prefetches too.
const SCAN_PREFETCH_BYTES: usize = 2048;
/// The number of records by which prefetching precedes a flush.
const PREFETCH_DISTANCE: usize = 4;
/// The number of record headers whose address translations overlap.
const PREFETCH_BATCH_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct Memtable {
    arena: Vec<u8>,
    /// The largest size of `arena` so far, which is the part of its capacity that uses memory.
    peak_arena_bytes: usize,
    /// The offset of each bucket's newest record. Buckets are in key order.
    chain_heads: Vec<u32>,
    /// Per record, `32-bit key prefix || offset`, which sorts much faster than whole keys.
    sort_keys: Vec<u64>,
    /// Removed groups that have records in runs.
    tombstones: BTreeSet<Key>,
    /// The part of `arena` that belongs to removed groups.
    removed_bytes: usize,
}

/// One record in the arena.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub key: Key,
    offset: u32,
    previous_offset: u32,
    flags: u8,
    encoded_record: &'a [u8],
}

impl<'a> Entry<'a> {
    pub fn has_share(&self) -> bool {
        self.flags & SHARE_FLAG != 0
    }

    pub fn record(&self) -> &'a [u8] {
        &self.encoded_record[HEADER_BYTES - SIZE_FIELD..]
    }

    fn is_live(&self) -> bool {
        self.flags & REMOVED_FLAG == 0
    }

    fn get_end_offset(&self) -> u32 {
        self.offset + (SIZE_FIELD + self.encoded_record.len()) as u32
    }
}

impl Memtable {
    /// Returns the memory that is in use, as opposed to allocated.
    pub fn get_used_bytes(&self) -> usize {
        self.arena.len() + self.tombstones.len() * TOMBSTONE_BYTES
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.get_used_bytes() + self.peak_arena_bytes - self.arena.len()
            + size_of_val(&*self.chain_heads)
            + self.sort_keys.capacity() * size_of::<u64>()
    }

    #[inline]
    pub fn prefetch_group(&self, key: Key) {
        self.chain_heads
            .get(self.select_bucket(key))
            .map(prefetch_cache_line);
    }

    /// `limit_bytes` is the size at which the caller flushes.
    #[inline]
    pub fn insert_record(&mut self, key: Key, has_share: bool, record: &[u8], limit_bytes: usize) {
        // The second term amortizes the reset of the buckets.
        if self.removed_bytes > self.arena.len() / 2 + self.chain_heads.len() {
            self.discard_removed_records();
        }
        if self.sort_keys.len() == self.chain_heads.len() {
            self.chain_heads = vec![NO_OFFSET; PARTITION_COUNT.max(4 * self.chain_heads.len())];
            self.discard_removed_records();
        }
        let entry_bytes = HEADER_BYTES + record.len();
        if self.arena.len() + entry_bytes > self.arena.capacity() {
            // Each step copies the arena to new pages, whose first use costs more than the inserts.
            let size_bytes = self.arena.len();
            let max_growth_bytes = match size_bytes {
                ..FINAL_GROWTH_BYTES => 7 * size_bytes,
                _ => usize::MAX,
            };
            let growth_bytes =
                (limit_bytes.saturating_sub(size_bytes)).clamp(size_bytes / 4, max_growth_bytes);
            self.arena.reserve_exact(entry_bytes + growth_bytes);
        }
        let previous_offset = self.link_record(key, self.arena.len() as u32);
        let mut header = [0; HEADER_BYTES];
        header[..PREVIOUS_FIELD].copy_from_slice(&key.to_le_bytes());
        header[PREVIOUS_FIELD..FLAGS_FIELD].copy_from_slice(&previous_offset.to_le_bytes());
        header[FLAGS_FIELD] = if has_share { SHARE_FLAG } else { 0 };
        header[SIZE_FIELD..].copy_from_slice(&(record.len() as u16).to_le_bytes());
        self.arena.extend_from_slice(&header);
        self.arena.extend_from_slice(record);
        self.peak_arena_bytes = self.peak_arena_bytes.max(self.arena.len());
        let upcoming = APPEND_PREFETCH_BYTES..APPEND_PREFETCH_BYTES + entry_bytes;
        self.arena
            .spare_capacity_mut()
            .get(upcoming)
            .map(prefetch_value);
    }

    /// Iterates over a group's records from the newest to the oldest.
    pub fn iterate_group(&self, key: Key) -> impl Iterator<Item = Entry<'_>> {
        self.iterate_bucket(self.select_bucket(key))
            .filter(move |entry| entry.key == key)
    }

    pub fn iterate_partition(&self, partition: usize) -> impl Iterator<Item = Entry<'_>> {
        let bucket_count = self.chain_heads.len() / PARTITION_COUNT;
        (partition * bucket_count..(partition + 1) * bucket_count)
            .flat_map(|bucket| self.iterate_bucket(bucket))
    }

    pub fn iterate_tombstones(&self, partition: usize) -> impl Iterator<Item = Key> {
        self.tombstones
            .range(get_partition_keys(partition))
            .copied()
    }

    /// Removes a group's records and returns how many had a share.
    pub fn remove_group(&mut self, key: Key) -> u64 {
        let mut share_count = 0;
        let mut offset = self.get_chain_head(self.select_bucket(key));
        while let Some(entry) = self.get_entry(offset) {
            let previous_offset = entry.previous_offset;
            if entry.key == key && entry.is_live() {
                share_count += u64::from(entry.has_share());
                self.removed_bytes += (entry.get_end_offset() - offset) as usize;
                self.arena[offset as usize + FLAGS_FIELD] = REMOVED_FLAG;
            }
            offset = previous_offset;
        }
        share_count
    }

    pub fn insert_tombstone(&mut self, key: Key) {
        self.tombstones.insert(key);
    }

    /// Writes the live records in key order, and the tombstones.
    pub fn write_run(&mut self, writer: &mut RunWriter) -> Result<()> {
        self.sort_keys.sort_unstable();
        let mut sorted_index = 0;
        let mut entries = Vec::new();
        for items in self
            .sort_keys
            .chunk_by(|left, right| left >> 32 == right >> 32)
        {
            entries.clear();
            for &item in items {
                self.prefetch_entries(sorted_index);
                sorted_index += 1;
                entries.extend(self.get_entry(item as u32).filter(Entry::is_live));
            }
            entries.sort_by_key(|entry| entry.key);
            for group in entries.chunk_by(|left, right| left.key == right.key) {
                write_extent(group, writer)?;
            }
        }
        self.tombstones
            .iter()
            .for_each(|&key| writer.append_tombstone(key));
        Ok(())
    }

    /// Removes everything and keeps the allocations, whose page faults would cost more than the inserts.
    pub fn clear(&mut self) {
        self.arena.clear();
        self.chain_heads.fill(NO_OFFSET);
        self.sort_keys.clear();
        self.tombstones.clear();
        self.removed_bytes = 0;
    }

    fn select_bucket(&self, key: Key) -> usize {
        KeyRange::ALL.select_bucket(key, self.chain_heads.len())
    }

    fn get_chain_head(&self, bucket: usize) -> u32 {
        self.chain_heads.get(bucket).copied().unwrap_or(NO_OFFSET)
    }

    fn iterate_bucket(&self, bucket: usize) -> impl Iterator<Item = Entry<'_>> {
        let newest = self.get_entry(self.get_chain_head(bucket));
        successors(newest, |entry| self.get_entry(entry.previous_offset)).filter(Entry::is_live)
    }

    #[inline]
    fn get_entry(&self, offset: u32) -> Option<Entry<'_>> {
        let bytes = self.arena.get(offset as usize..)?;
        let header: &[u8; HEADER_BYTES] = bytes.first_chunk()?;
        let record_bytes = usize::from(u16::from_le_bytes(*header.last_chunk()?));
        Some(Entry {
            key: Key::from_le_bytes(*header.first_chunk()?),
            offset,
            previous_offset: u32::from_le_bytes(*header[PREVIOUS_FIELD..].first_chunk()?),
            flags: header[FLAGS_FIELD],
            encoded_record: &bytes[SIZE_FIELD..HEADER_BYTES + record_bytes],
        })
    }

    /// Prefetches for a flush that has reached `sort_keys[sorted_index]`.
    #[inline]
    fn prefetch_entries(&self, sorted_index: usize) {
        if sorted_index.is_multiple_of(PREFETCH_BATCH_COUNT) {
            let batch = self
                .sort_keys
                .iter()
                .skip(sorted_index + PREFETCH_BATCH_COUNT)
                .take(PREFETCH_BATCH_COUNT);
            batch.for_each(|&item| {
                prefetch_value(&self.arena[item as u32 as usize..][..HEADER_BYTES])
            });
        }
        if let Some(&item) = self.sort_keys.get(sorted_index + PREFETCH_DISTANCE)
            && let Some(entry) = self.get_entry(item as u32).filter(Entry::is_live)
        {
            prefetch_value(entry.encoded_record);
        }
    }

    /// Makes the record at `offset` the newest of its bucket, and returns the previous one.
    #[inline]
    fn link_record(&mut self, key: Key, offset: u32) -> u32 {
        self.sort_keys
            .push(((key >> 96) as u64) << 32 | u64::from(offset));
        let bucket = self.select_bucket(key);
        std::mem::replace(&mut self.chain_heads[bucket], offset)
    }

    /// Moves the live records to the start of the arena, and rebuilds the chains. Early in an epoch
    /// most groups are revealed soon, and their records would fill the arena.
    #[cold]
    fn discard_removed_records(&mut self) {
        self.chain_heads.fill(NO_OFFSET);
        self.sort_keys.clear();
        let (mut offset, mut live_bytes) = (0, 0);
        while let Some(entry) = self.get_entry(offset as u32) {
            let (key, range) = (entry.key, offset..entry.get_end_offset() as usize);
            let upcoming = self.arena.get(offset + SCAN_PREFETCH_BYTES..);
            prefetch_value(
                upcoming
                    .and_then(|bytes| bytes.get(..range.len()))
                    .unwrap_or_default(),
            );
            offset = range.end;
            if entry.is_live() {
                if range.start > live_bytes {
                    self.arena.copy_within(range.clone(), live_bytes);
                }
                let previous_offset = self.link_record(key, live_bytes as u32);
                self.arena[live_bytes..][PREVIOUS_FIELD..FLAGS_FIELD]
                    .copy_from_slice(&previous_offset.to_le_bytes());
                live_bytes += range.len();
            }
        }
        self.arena.truncate(live_bytes);
        self.removed_bytes = 0;
    }
}

fn write_extent(group: &[Entry<'_>], writer: &mut RunWriter) -> Result<()> {
    writer.begin_extent(&ExtentHeader {
        key: group[0].key,
        record_count: group.len() as u64,
        share_count: group.iter().filter(|entry| entry.has_share()).count() as u64,
        payload_bytes: group
            .iter()
            .map(|entry| entry.encoded_record.len() as u64)
            .sum(),
    })?;
    group
        .iter()
        .try_for_each(|entry| writer.append_payload(entry.encoded_record))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removed_groups_free_the_arena_and_the_others_keep_their_order() {
        const KEPT_KEY: Key = 7;
        let mut memtable = Memtable::default();
        for index in 0..=u8::MAX {
            let removed_key = Key::from(index) << 120 | 1;
            memtable.insert_record(KEPT_KEY, true, &[index], usize::MAX);
            memtable.insert_record(removed_key, true, &[0; 1000], usize::MAX);
            assert_eq!(memtable.remove_group(removed_key), 1);
        }
        let live_bytes = 256 * (HEADER_BYTES + 1);
        assert!(memtable.get_used_bytes() <= 3 * live_bytes);
        let records = memtable.iterate_group(KEPT_KEY);
        assert!((records.map(|entry| entry.record()[0])).eq((0..=u8::MAX).rev()));
    }
}
