//! The in-memory index of a run.
//!
//! Keys are uniform, so the run's key range is cut into equal buckets and no key is stored. Each
//! entry is `40-bit offset of the bucket's first extent || 24-bit Bloom filter of its keys`, and a
//! final entry holds the end offset.

use std::ops::Range;

use asterism_storage::{BlockReader, BlockWriter, Result, prefetch_cache_line};

use crate::group_key::{Key, KeyRange};

const FILTER_BITS: u64 = 24;
const FILTER_MASK: u64 = (1 << FILTER_BITS) - 1;

pub(crate) struct Directory {
    range: KeyRange,
    /// The number of buckets in the file.
    bucket_count: u32,
    /// Each entry in memory covers `2^shift` buckets of the file.
    shift: u32,
    entries: Vec<u64>,
}

impl Directory {
    pub(super) fn new(range: KeyRange, bucket_count: u32) -> Self {
        Self {
            range,
            bucket_count,
            shift: 0,
            entries: Vec::with_capacity(bucket_count as usize + 1),
        }
    }

    pub(super) fn read_from(
        file: &BlockReader,
        offset: u64,
        bucket_count: u32,
        range: KeyRange,
    ) -> Result<Self> {
        let mut encoded = Vec::new();
        file.read_into_vec(offset, (u64::from(bucket_count) + 1) * 8, &mut encoded)?;
        let entries = encoded
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(u64::from_le_bytes)
            .collect();
        Ok(Self {
            range,
            bucket_count,
            shift: 0,
            entries,
        })
    }

    /// Records an extent. Calls come in key order.
    #[inline]
    pub(super) fn append_extent(&mut self, key: Key, offset: u64) {
        let index = self.select_entry(key);
        self.entries.resize(index + 1, offset << FILTER_BITS);
        self.entries[index] |= compute_filter(key);
    }

    /// Completes and writes the directory, and returns its bucket count.
    pub(super) fn finish(&mut self, end_offset: u64, file: &mut BlockWriter) -> Result<u32> {
        assert!(
            end_offset <= u64::MAX >> FILTER_BITS,
            "end_offset {end_offset} exceeds 40 bits"
        );
        self.entries
            .resize(self.bucket_count as usize + 1, end_offset << FILTER_BITS);
        self.entries
            .iter()
            .try_for_each(|entry| file.append(&entry.to_le_bytes()))?;
        Ok(self.bucket_count)
    }

    #[inline]
    pub fn prefetch_group(&self, key: Key) {
        if self.range.contains(key) {
            prefetch_cache_line(&self.entries[self.select_entry(key)]);
        }
    }

    /// Returns the offsets of the bucket of `key`, unless the group is certainly absent.
    #[inline]
    pub(super) fn find_bucket(&self, key: Key) -> Option<Range<u64>> {
        let index = self.range.contains(key).then(|| self.select_entry(key))?;
        let (entry, filter) = (self.entries[index], compute_filter(key));
        (entry & filter == filter)
            .then(|| entry >> FILTER_BITS..self.entries[index + 1] >> FILTER_BITS)
    }

    /// Returns the total size of the buckets that have at least `min_bytes`.
    pub(super) fn sum_large_buckets(&self, min_bytes: u64) -> u64 {
        let sizes = (self.entries.windows(2))
            .map(|pair| (pair[1] >> FILTER_BITS).saturating_sub(pair[0] >> FILTER_BITS));
        sizes
            .filter(|&size| size >= min_bytes)
            .fold(0, u64::saturating_add)
    }

    /// Returns the memory that [`Self::halve_resolution`] can release, which excludes the two
    /// entries of a single bucket.
    pub fn get_memory_bytes(&self) -> usize {
        self.entries.len().saturating_sub(2) * size_of::<u64>()
    }

    /// Merges adjacent buckets, which halves the memory and doubles the size of a lookup's read.
    pub fn halve_resolution(&mut self) {
        let (buckets, end_entry) = self.entries.split_at(self.entries.len() - 1);
        let merged = buckets
            .chunks(2)
            .map(|pair| pair[0] | pair[pair.len() - 1] & FILTER_MASK);
        self.entries = merged.chain(end_entry.iter().copied()).collect();
        self.shift += 1;
    }

    fn select_entry(&self, key: Key) -> usize {
        self.range.select_bucket(key, self.bucket_count as usize) >> self.shift
    }
}

/// Uses bits 32 to 63 of the key: higher bits select the bucket, and lower bits the shard.
fn compute_filter(key: Key) -> u64 {
    let select_bit = |bits: u16| 1 << ((u64::from(bits) * FILTER_BITS) >> 16);
    select_bit((key >> 32) as u16) | select_bit((key >> 48) as u16)
}
