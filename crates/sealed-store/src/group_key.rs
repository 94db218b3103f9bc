//! Group keys and the division of their space.

use std::fmt;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

/// Identifies a group. Speed, but no answer, depends on keys being uniformly distributed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupKey(pub [u8; 16]);

impl GroupKey {
    pub(crate) fn to_integer(self) -> Key {
        Key::from_be_bytes(self.0)
    }
}

impl fmt::Debug for GroupKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("GroupKey").finish_non_exhaustive()
    }
}

/// A [`GroupKey`] as a big-endian integer.
pub(crate) type Key = u128;

/// The first byte of a key is its partition, the unit in which per-group tables are loaded.
pub(crate) const PARTITION_COUNT: usize = 256;
/// The level at which a [`KeyRange`] is one partition.
pub(crate) const MAX_LEVEL: u8 = 4;

pub(crate) fn get_partition(key: Key) -> usize {
    (key >> 120) as usize
}

pub(crate) fn get_partition_keys(partition: usize) -> RangeInclusive<Key> {
    let first_key = (partition as Key) << 120;
    first_key..=first_key | Key::MAX >> 8
}

/// One of the `4^level` equal parts of the key space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyRange {
    pub level: u8,
    index: u8,
}

impl KeyRange {
    pub const ALL: Self = Self { level: 0, index: 0 };

    pub fn from_partition(partition: usize, level: u8) -> Self {
        Self {
            level,
            index: (partition >> (8 - 2 * level)) as u8,
        }
    }

    pub fn is_valid(self) -> bool {
        self.level <= MAX_LEVEL && self.get_partitions().end <= PARTITION_COUNT
    }

    pub fn get_partitions(self) -> Range<usize> {
        let partition_count = PARTITION_COUNT >> (2 * self.level);
        let start = usize::from(self.index) * partition_count;
        start..start + partition_count
    }

    pub fn contains(self, key: Key) -> bool {
        Self::from_partition(get_partition(key), self.level) == self
    }

    pub fn overlaps(self, other: Self) -> bool {
        let (left, right) = (self.get_partitions(), other.get_partitions());
        left.start < right.end && right.start < left.end
    }

    /// Returns which of `bucket_count` equal parts of the range holds `key`. Preserves key order.
    pub fn select_bucket(self, key: Key, bucket_count: usize) -> usize {
        let fraction = (key << (2 * self.level)) >> 64;
        ((fraction * bucket_count as u128) >> 64) as usize
    }
}
