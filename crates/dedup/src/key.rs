//! The stored form of a report ID.

use std::cmp::Ordering;

use bytemuck::{Pod, Zeroable};

/// Size of a report ID.
pub const REPORT_ID_SIZE_BYTES: usize = 12;

/// A 96-bit little-endian integer. Tables, runs and filters all map keys to positions in ascending
/// order, so converting one to another accesses memory sequentially.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Key([u8; REPORT_ID_SIZE_BYTES]);

impl Key {
    pub(crate) const MAX: Self = Self([u8::MAX; REPORT_ID_SIZE_BYTES]);

    /// Applies a different bijection for each slot, because slots can share a partition.
    #[inline]
    pub(crate) fn new(slot: u8, report_id: [u8; REPORT_ID_SIZE_BYTES]) -> Self {
        const ODD_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let mut key = Self(report_id);
        let mask = (u64::from(key.low()) << 8 | u64::from(slot)).wrapping_mul(ODD_MULTIPLIER);
        let high = (key.high() ^ mask).wrapping_mul(ODD_MULTIPLIER);
        key.0[4..].copy_from_slice(&high.to_le_bytes());
        key
    }

    /// Maps the key to `0..bucket_count`, preserving order.
    #[inline]
    pub(crate) fn select_bucket(self, bucket_count: usize) -> usize {
        ((u128::from(self.high()) * bucket_count as u128) >> 64) as usize
    }

    #[inline]
    pub(crate) fn high(self) -> u64 {
        let [_, _, _, _, high @ ..] = self.0;
        u64::from_le_bytes(high)
    }

    #[inline]
    fn low(self) -> u32 {
        let [low @ .., _, _, _, _, _, _, _, _] = self.0;
        u32::from_le_bytes(low)
    }
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let widen = |key: &Self| u128::from(key.high()) << 64 | u128::from(key.low());
        widen(self).cmp(&widen(other))
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// A key and the index of its entry in the caller's batch.
#[derive(Clone, Copy)]
pub(crate) struct Lookup {
    pub(crate) key: Key,
    pub(crate) entry_index: u32,
}
