//! The division of a store's memory allowance among its components.

/// A larger memtable would make a flush stall its shard for too long. It also keeps arena offsets
/// within 32 bits.
const MAX_MEMTABLE_BYTES: usize = 96 << 20;

/// The limits sum to less than the allowance, which leaves room for compaction buffers.
#[derive(Default)]
pub(crate) struct MemoryLimits {
    pub share_bounds_bytes: usize,
    pub memtable_bytes: usize,
    pub directory_bytes: usize,
    pub exact_counts_bytes: usize,
    /// The growth after which the store consults the budget again.
    pub check_interval_bytes: usize,
    /// The input that a compaction processes before it yields.
    pub compaction_step_bytes: usize,
}

impl MemoryLimits {
    pub fn from_allowance(allowance_bytes: usize) -> Self {
        Self {
            share_bounds_bytes: allowance_bytes / 2,
            memtable_bytes: (allowance_bytes / 5).min(MAX_MEMTABLE_BYTES),
            directory_bytes: allowance_bytes / 5,
            exact_counts_bytes: allowance_bytes / 16,
            check_interval_bytes: (allowance_bytes / 64).min(1 << 20),
            compaction_step_bytes: (allowance_bytes / 4).clamp(1 << 10, 16 << 20),
        }
    }
}
