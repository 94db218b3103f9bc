//! The part of the disk reserve that an epoch may use while it drains and closes, because only that
//! frees space. See `journal/drain-on-filled-disks.md`.

/// The reserve shrinks to this fraction. An epoch above its share stops at 1.5 times as much, a third
/// of `disk_reserve_mib`.
const RESERVE_FRACTION: (u64, u64) = (2, 9);
/// If the cluster has less than its reserve when a drain starts, that fraction applies to the free
/// space instead, but to no less than the reserve divided by this.
const MIN_BASE_DIVISOR: u64 = 8;
/// A drain that has stopped may write the reserve divided by this once more, whatever is free.
const EXTENSION_DIVISOR: u64 = 16;

pub(super) struct DrainAllowance {
    reserve_bytes: u64,
    /// The size of the drain's part of the reserve file.
    file_bytes: u64,
    /// The space that the drain or close has started with, at most `reserve_bytes`.
    start_bytes: u64,
    /// The space that this node has used since the drain was extended, if it was.
    extension_used_bytes: Option<u64>,
    uses_reserve_file: bool,
}

impl DrainAllowance {
    pub fn new(reserve_bytes: u64, file_bytes: u64, free_bytes: u64) -> Self {
        Self {
            reserve_bytes,
            file_bytes,
            start_bytes: free_bytes.clamp(reserve_bytes / MIN_BASE_DIVISOR, reserve_bytes),
            extension_used_bytes: None,
            uses_reserve_file: false,
        }
    }

    /// Prepares the next drain, which may use a part of `free_bytes`.
    pub fn reset(&mut self, free_bytes: u64) {
        *self = Self::new(self.reserve_bytes, self.file_bytes, free_bytes);
    }

    pub fn record_write(&mut self, size_bytes: u64) {
        if let Some(used_bytes) = &mut self.extension_used_bytes {
            *used_bytes += size_bytes;
        }
    }

    pub fn uses_reserve_file(&self) -> bool {
        self.uses_reserve_file
    }

    /// Extends a drain that has stopped. Its part of the reserve file is released last, because
    /// another program may take it. `is_cluster_short` tells whether a majority lacks space.
    pub fn extend_if_stopped(&mut self, free_bytes: u64, is_cluster_short: bool) {
        // An epoch above its share would stop here even with the smallest base.
        let is_nearly_full = free_bytes < self.reserve_bytes / MIN_BASE_DIVISOR / 3;
        if is_nearly_full
            || is_cluster_short && free_bytes < self.compute_base_bytes(free_bytes) / 3
        {
            self.uses_reserve_file |= is_nearly_full || self.extension_used_bytes.is_some();
            self.extension_used_bytes.get_or_insert(0);
        }
    }

    /// Returns the reserve that applies during the drain or close.
    pub fn update_reserve(&mut self, free_bytes: u64) -> u64 {
        if free_bytes >= self.reserve_bytes {
            self.reset(self.start_bytes);
        }
        self.compute_base_bytes(free_bytes) / RESERVE_FRACTION.1 * RESERVE_FRACTION.0
    }

    /// Returns the size to which `RESERVE_FRACTION` applies. Only this node's writes use up an
    /// extension, so another program cannot end it, and the reveals keep the rest of the space.
    fn compute_base_bytes(&self, free_bytes: u64) -> u64 {
        let Some(used_bytes) = self.extension_used_bytes else {
            return self.start_bytes;
        };
        let extension_bytes = self.reserve_bytes / EXTENSION_DIVISOR
            + self.file_bytes * u64::from(self.uses_reserve_file);
        let limit_bytes = (free_bytes.saturating_add(used_bytes)).saturating_sub(extension_bytes);
        (limit_bytes.saturating_mul(3)).clamp(self.file_bytes, self.start_bytes)
    }
}
