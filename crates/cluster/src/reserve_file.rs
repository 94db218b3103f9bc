//! A file whose blocks the node releases after another program has filled the disk.
//!
//! It has a base size for the logs and the node state, and grows with the result files and reveals that
//! the open epochs will need. With relays it has the base size once more, so that their backlog cannot take the
//! space of the close. [`crate::reserve_disk`] keeps the released blocks from other programs.

use crate::context::Context;
use crate::job::Task;

/// The base size is this fraction of `disk_reserve_mib`.
const BASE_DIVISOR: u64 = 32;
/// Each fsync of a log takes a whole block, and a drain or a close needs about 50 of them however few
/// reports it has. A small `disk_reserve_mib` must cover that too.
const MIN_BASE_BYTES: u64 = 384 << 10;
/// This fraction of the base size stays through a close, for the tombstone.
const REMAINDER_DIVISOR: u64 = 8;
/// The free space in which an ordinary save of the node state succeeds without a release.
const MIN_MARGIN_BYTES: u64 = 64 << 10;
/// A write need not leave more than this multiple of its size, so that votes are not postponed.
const MAX_MARGIN_FACTOR: u64 = 64;

pub(crate) struct ReserveFile {
    size_bytes: u64,
    base_bytes: u64,
    /// The part that is held for the relays' backlog.
    drain_bytes: u64,
    /// True from [`Self::release_log_space`] until the file grows.
    is_log_space_released: bool,
    is_resizing: bool,
}

/// What decides the size of the file.
pub(crate) struct ReserveInputs {
    pub available_bytes: u64,
    /// The space for result files and reveals.
    pub claimed_bytes: u64,
    pub is_closing: bool,
    /// Whether to hold space for the relays' backlog.
    pub holds_drain_space: bool,
    /// False while `claimed_bytes` may lack some replicas.
    pub may_shrink: bool,
    /// Whether the node has replicas or epoch keys, whose deletion needs writes.
    pub is_needed: bool,
}

impl ReserveFile {
    pub fn new(size_bytes: u64, disk_reserve_bytes: u64) -> Self {
        Self {
            size_bytes,
            base_bytes: Self::compute_base_bytes(disk_reserve_bytes),
            drain_bytes: 0,
            is_log_space_released: false,
            is_resizing: false,
        }
    }

    pub fn compute_base_bytes(disk_reserve_bytes: u64) -> u64 {
        (disk_reserve_bytes / BASE_DIVISOR).max(MIN_BASE_BYTES.min(disk_reserve_bytes / 16))
    }

    /// Returns the space that is allocated for result files and reveals.
    pub fn get_claimed_bytes(&self) -> u64 {
        self.size_bytes
            .saturating_sub(self.base_bytes + self.drain_bytes)
    }

    /// Returns the size without the space for result files and reveals, or the whole size while that is unknown.
    pub fn get_fixed_bytes(&self, inputs: &ReserveInputs) -> u64 {
        self.size_bytes - self.get_claimed_bytes() * u64::from(inputs.may_shrink)
    }

    pub fn base_bytes(&self) -> u64 {
        self.base_bytes
    }

    pub fn get_remainder_bytes(&self) -> u64 {
        self.base_bytes / REMAINDER_DIVISOR
    }

    /// Returns the free space that a shard's log write of `write_bytes` must leave to the metadata and
    /// the node state. The file's size above its remainder counts, because their failures release it.
    pub fn get_margin_bytes(&self, write_bytes: u64) -> u64 {
        let remainder_bytes = self.get_remainder_bytes();
        let uncovered_bytes = (2 * remainder_bytes).saturating_sub(self.size_bytes);
        uncovered_bytes
            .min(MAX_MARGIN_FACTOR * write_bytes)
            .max(MIN_MARGIN_BYTES)
            .min(remainder_bytes)
    }

    pub fn update_size(&mut self, context: &mut Context, inputs: &ReserveInputs) {
        let (base_bytes, remainder_bytes) = (self.base_bytes, self.get_remainder_bytes());
        let claimed_bytes = (inputs.claimed_bytes)
            .checked_next_multiple_of(remainder_bytes)
            .unwrap_or(0);
        self.drain_bytes = base_bytes * u64::from(inputs.holds_drain_space);
        let full_bytes = base_bytes + self.drain_bytes + claimed_bytes;
        // A close must keep the space that it has released.
        let growth_limit_bytes = match inputs.is_closing {
            true => base_bytes,
            false => full_bytes,
        };
        if inputs.is_closing && inputs.available_bytes < full_bytes {
            self.resize_file(context, self.size_bytes.min(remainder_bytes));
        } else if self.size_bytes > full_bytes && inputs.may_shrink {
            self.resize_file(context, full_bytes);
        } else if self.size_bytes < growth_limit_bytes
            && inputs.available_bytes >= (BASE_DIVISOR + 1).saturating_mul(base_bytes)
            && inputs.is_needed
        {
            self.is_log_space_released = false;
            // A release waits for the job in progress, so each job is short.
            self.resize_file(
                context,
                growth_limit_bytes.min(self.size_bytes + base_bytes),
            );
        }
    }

    /// Releases half of the base size, or of the file if that is smaller.
    pub fn release_part(&mut self, context: &mut Context) {
        self.resize_file(context, self.size_bytes - self.get_part_bytes());
    }

    /// Releases one part for the shards' logs, if it covers `missing_bytes`. The close would need that
    /// space for the same writes.
    pub fn release_log_space(&mut self, context: &mut Context, missing_bytes: u64) {
        if !self.is_log_space_released
            && !self.is_resizing
            && self.size_bytes >= 2 * self.get_remainder_bytes()
            && missing_bytes <= self.get_part_bytes()
        {
            self.is_log_space_released = true;
            self.release_part(context);
        }
    }

    fn get_part_bytes(&self) -> u64 {
        self.size_bytes.min(self.base_bytes).div_ceil(2)
    }

    fn resize_file(&mut self, context: &mut Context, size_bytes: u64) {
        if size_bytes != self.size_bytes && !self.is_resizing {
            self.is_resizing = true;
            context.start_job(Task::ResizeReserve { size_bytes });
        }
    }

    pub fn finish_resize(&mut self, result: std::io::Result<u64>) {
        self.is_resizing = false;
        match result {
            Ok(size_bytes) => self.size_bytes = size_bytes,
            Err(error) => tracing::debug!(%error, "cannot resize the reserve file"),
        }
    }
}
