//! An upper bound on the share count of every group, in as little memory as is available.
//!
//! A key maps to a bucket and a 16-bit fingerprint; the groups that share both form a class.
//! Invariant: a class's bound is at least the number of shares in all its groups. The bound is the
//! count in the class's entry, or the bucket's `default_count` if it has none. A full bucket evicts
//! its smallest entry into `default_count` (the Space-Saving algorithm), so a small table forgets
//! the many groups with one share first and stays precise for those near the threshold.
//!
//! The table is never stored. Each partition is rebuilt from exact counts to load it, to resize it
//! and to reset the error that evictions accumulate.

use std::ops::RangeInclusive;

use asterism_storage::prefetch_cache_line;

use crate::group_key::{Key, PARTITION_COUNT, get_partition};

const ENTRIES_PER_BUCKET: usize = 15;
/// The mean number of entries per bucket at which a partition is due for a rebuild.
const TARGET_ENTRIES_PER_BUCKET: usize = 12;
/// Small partitions grow fourfold until they gain this many groups per rebuild, then twofold.
const FAST_GROWTH_GROUP_COUNT: usize = 8192;

/// `48 key bits after the partition || u16(share count)`, the input of a rebuild.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PackedCount(u64);

impl PackedCount {
    pub fn new(key: Key, share_count: u16) -> Self {
        Self(get_key_bits(key) << 16 | u64::from(share_count))
    }

    fn key_bits(self) -> u64 {
        self.0 >> 16
    }
}

pub(crate) struct ShareBounds {
    /// Empty until the store has its first share.
    partitions: Vec<Partition>,
    bucket_count: usize,
}

#[derive(Default)]
struct Partition {
    /// Empty while the partition is not loaded.
    buckets: Box<[Bucket]>,
    /// The entries created since the last rebuild, less those freed.
    new_entry_count: usize,
    rebuild_interval: usize,
    /// Exact after a rebuild. Later, a group counts again if it returns after an eviction.
    group_count: u32,
}

impl ShareBounds {
    /// Creates a table in which no partition is loaded.
    pub fn from_group_counts(group_counts: &[u32]) -> Self {
        let partitions = group_counts.iter().map(|&group_count| Partition {
            group_count,
            ..Partition::default()
        });
        Self {
            partitions: partitions.collect(),
            bucket_count: 0,
        }
    }

    /// Iterates over the estimated group count of each partition.
    pub fn iterate_group_counts(&self) -> impl Iterator<Item = u32> {
        self.partitions
            .iter()
            .map(|partition| partition.group_count)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.bucket_count * size_of::<Bucket>() + size_of_val(&*self.partitions)
    }

    #[inline]
    pub fn prefetch_group(&self, key: Key) {
        if let Some(Partition { buckets, .. }) = self.partitions.get(get_partition(key)) {
            buckets
                .get(select_class(get_key_bits(key), buckets.len()).0)
                .map(prefetch_cache_line);
        }
    }

    /// Returns whether a partition is not loaded, or too overdue to wait for maintenance.
    #[inline]
    pub fn requires_rebuild(&self, partition: usize) -> bool {
        self.partitions
            .get(partition)
            .is_none_or(|partition| partition.new_entry_count >= 2 * partition.rebuild_interval)
    }

    /// Returns a loaded partition that is full or exceeds its part of `limit_bytes`.
    pub fn select_partition_to_rebuild(&self, limit_bytes: usize) -> Option<usize> {
        self.partitions.iter().position(|partition| {
            partition.new_entry_count > partition.rebuild_interval
                || partition.buckets.len() > get_max_bucket_count(limit_bytes)
        })
    }

    /// Counts one share and returns the group's new bound. The partition must be loaded.
    #[inline]
    pub fn add_share(&mut self, key: Key) -> u16 {
        let partition = &mut self.partitions[get_partition(key)];
        let (bucket_index, fingerprint) = select_class(get_key_bits(key), partition.buckets.len());
        let bucket = &mut partition.buckets[bucket_index];
        let index = bucket.find_entry(fingerprint).unwrap_or_else(|| {
            partition.new_entry_count += 1;
            partition.group_count = partition.group_count.saturating_add(1);
            bucket.insert_entry(fingerprint, bucket.default_count)
        });
        bucket.counts[index] = bucket.counts[index].saturating_add(1);
        bucket.counts[index]
    }

    /// Subtracts the exact `share_count` of a removed group. Returns a range that covers its class.
    pub fn remove_group(&mut self, key: Key, share_count: u64) -> RangeInclusive<Key> {
        let Some(partition) = self.partitions.get_mut(get_partition(key)) else {
            return key..=key;
        };
        partition.group_count = partition
            .group_count
            .saturating_sub((share_count > 0).into());
        let (bucket_index, fingerprint) = select_class(get_key_bits(key), partition.buckets.len());
        let Some(bucket) = partition.buckets.get_mut(bucket_index) else {
            return key..=key;
        };
        // A saturated count has lost the class's sum.
        if let Some(index) = bucket.find_entry(fingerprint)
            && bucket.counts[index] != u16::MAX
        {
            bucket.counts[index] =
                u64::from(bucket.counts[index]).saturating_sub(share_count) as u16;
            if bucket.counts[index] == 0 {
                partition.new_entry_count = partition.new_entry_count.saturating_sub(1);
            }
        }
        // A fingerprint spans 2^104 / bucket_count keys, rounded, and fingerprint 1 twice as many.
        let max_class_width = (1 << 106) >> partition.buckets.len().ilog2();
        key.saturating_sub(max_class_width)..=key.saturating_add(max_class_width)
    }

    /// Replaces a partition. `counts` covers all its shares, and may have several items per group.
    pub fn rebuild_partition(
        &mut self,
        partition: usize,
        mut counts: Vec<PackedCount>,
        limit_bytes: usize,
    ) {
        counts.sort_unstable();
        let group_count = counts
            .chunk_by(|left, right| left.key_bits() == right.key_bits())
            .count();
        let growth = (3 * group_count)
            .clamp(TARGET_ENTRIES_PER_BUCKET, FAST_GROWTH_GROUP_COUNT)
            .max(group_count);
        // The margin keeps a small decrease of the limit from causing another rebuild.
        let bucket_count = (group_count + growth)
            .div_ceil(TARGET_ENTRIES_PER_BUCKET)
            .min(get_max_bucket_count(limit_bytes / 4 * 3));

        let mut buckets = vec![Bucket::default(); bucket_count].into_boxed_slice();
        let get_class = |count: &PackedCount| select_class(count.key_bits(), bucket_count);
        for class in counts.chunk_by(|left, right| get_class(left) == get_class(right)) {
            let (bucket_index, fingerprint) = get_class(&class[0]);
            let sum = class
                .iter()
                .fold(0, |sum: u16, count| sum.saturating_add(count.0 as u16));
            buckets[bucket_index].insert_entry(fingerprint, sum);
        }

        // In a table that is too small, each turnover of the entries adds about 1 to every bound.
        // The lower limit keeps the amortized cost of rebuilds constant.
        let rebuild_interval = (4 * ENTRIES_PER_BUCKET * bucket_count).clamp(growth / 4, growth);
        self.partitions
            .resize_with(PARTITION_COUNT, Partition::default);
        self.bucket_count =
            self.bucket_count + bucket_count - self.partitions[partition].buckets.len();
        self.partitions[partition] = Partition {
            buckets,
            new_entry_count: 0,
            rebuild_interval,
            group_count: group_count as u32,
        };
    }
}

/// One cache line. Entries that were never used have the fingerprint 0.
#[derive(Clone, Default)]
#[repr(C, align(64))]
struct Bucket {
    fingerprints: [u16; ENTRIES_PER_BUCKET],
    default_count: u16,
    counts: [u16; ENTRIES_PER_BUCKET],
}

impl Bucket {
    #[inline]
    fn find_entry(&self, fingerprint: u16) -> Option<usize> {
        // A mask compiles to vector comparisons; an early exit would be mispredicted.
        let mask = (0..ENTRIES_PER_BUCKET).fold(0, |mask, index| {
            mask | u16::from(self.fingerprints[index] == fingerprint) << index
        });
        (mask != 0).then(|| mask.trailing_zeros() as usize)
    }

    /// Replaces the smallest entry and returns its index.
    #[inline]
    fn insert_entry(&mut self, fingerprint: u16, count: u16) -> usize {
        let smallest = (0..ENTRIES_PER_BUCKET).fold(u32::MAX, |smallest, index| {
            smallest.min(u32::from(self.counts[index]) << 4 | index as u32)
        });
        let index = smallest as usize % 16;
        self.default_count = self.default_count.max(self.counts[index]);
        self.fingerprints[index] = fingerprint;
        self.counts[index] = count;
        index
    }
}

fn get_key_bits(key: Key) -> u64 {
    (key << 8 >> 80) as u64
}

/// Returns the bucket index and the non-zero fingerprint. It preserves key order, so the groups of
/// a class are adjacent in a rebuild.
fn select_class(key_bits: u64, bucket_count: usize) -> (usize, u16) {
    let position = (u128::from(key_bits) * bucket_count as u128) >> 32;
    ((position >> 16) as usize, (position as u16).max(1))
}

fn get_max_bucket_count(limit_bytes: usize) -> usize {
    (limit_bytes / PARTITION_COUNT / size_of::<Bucket>()).max(1)
}
