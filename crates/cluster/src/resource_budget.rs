//! Divides `memory_budget_mib` and `disk_reserve_mib` among their uses. See `journal/resource-budget.md`.

use asterism_cluster_api::ClusterConfig;
use asterism_storage::MemoryBudget;

use crate::tuning::MIB;

/// The tables get at least this much, so that a small budget does not spill each batch.
const MIN_TABLE_BYTES: u64 = 8 * MIB;
const MAX_BUFFER_BYTES: u64 = 256 * MIB;
/// A job's thread has its own heap and buffers, which take about a quarter of this.
const BYTES_PER_JOB: u64 = 32 * MIB;
/// With the default number of shards, no job of one epoch waits for another.
const MIN_JOB_COUNT: usize = 6;

pub(crate) struct ResourceBudget {
    memory_bytes: u64,
    /// For the report IDs, sealed layers and rows, which spill to disk.
    pub tables: MemoryBudget,
}

/// Memory that cannot spill, so that work waits or is repeated at its limit. Together these uses have half
/// of the budget, up to [`MAX_BUFFER_BYTES`], because they seldom reach their limits at once.
#[derive(Clone, Copy)]
pub(crate) enum MemoryUse {
    /// What all shard replicas together have yet to apply or deliver.
    NodeBacklog,
    /// The largest part of [`Self::NodeBacklog`] for one replica.
    ShardBacklog,
    /// The newest entries of a replica with that part. A smaller part has a smaller cache.
    EntryCache,
    /// The payloads whose echoes are still to come, of one peer and direction. More than two peers share twice that.
    Echoes,
    /// The objects of the report log that a replay has read.
    Replay,
}

/// A kind of write. Each may use the free space down to its own floor, so the later ones continue
/// after the earlier ones have stopped.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum DiskUse {
    /// The reports of a metric above its share.
    LargeMetric,
    /// The reports of an epoch above its share.
    LargeEpoch,
    Reports,
    /// The replay of a rebuild, and the log of a replica that its shard can do without.
    Replica,
    /// What accepted reports cause: the shards' backlogs, compactions and snapshots.
    AcceptedWork,
    Checkpoint,
}

impl ResourceBudget {
    pub fn new(config: &ClusterConfig) -> Self {
        let memory_bytes = (config.memory_budget_mib as u64).saturating_mul(MIB);
        let buffer_bytes = (memory_bytes / 2)
            .min(memory_bytes.saturating_sub(MIN_TABLE_BYTES))
            .min(MAX_BUFFER_BYTES);
        Self {
            memory_bytes,
            tables: MemoryBudget::new((memory_bytes - buffer_bytes) as usize),
        }
    }

    pub fn get_memory_limit_bytes(&self, memory_use: MemoryUse) -> u64 {
        let (divisor, min_bytes, max_bytes) = match memory_use {
            MemoryUse::NodeBacklog => (4, 16 * MIB, 192 * MIB),
            MemoryUse::ShardBacklog | MemoryUse::Echoes => (16, 4 * MIB, 32 * MIB),
            MemoryUse::EntryCache => (32, 2 * MIB, 16 * MIB),
            MemoryUse::Replay => (8, 8 * MIB, u64::MAX),
        };
        (self.memory_bytes / divisor).clamp(min_bytes, max_bytes)
    }

    /// Returns how many shard replicas may run a job at once.
    pub fn get_job_limit(&self) -> usize {
        MIN_JOB_COUNT.max((self.memory_bytes / BYTES_PER_JOB) as usize)
    }
}

impl DiskUse {
    /// Returns the free space that this use must leave, given the current reserve and that of the checkpoints.
    pub fn get_floor_bytes(self, reserve_bytes: u64, checkpoint_reserve_bytes: u64) -> u64 {
        match self {
            Self::LargeMetric => reserve_bytes.saturating_mul(2),
            Self::LargeEpoch => reserve_bytes.saturating_add(reserve_bytes / 2),
            Self::Reports | Self::Replica => reserve_bytes,
            Self::AcceptedWork => reserve_bytes / 2,
            Self::Checkpoint => checkpoint_reserve_bytes / 4,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tuning;

    #[test]
    fn buffers_shrink_with_the_memory_budget_and_the_tables_get_the_rest() {
        for (memory_budget_mib, expected_mib) in [
            (2048, [1792, 32, 16]),
            (256, [128, 16, 8]),
            (64, [32, 4, 2]),
            (3, [3, 4, 2]),
        ] {
            let budget = ResourceBudget::new(&ClusterConfig {
                memory_budget_mib,
                ..ClusterConfig::default()
            });
            let tuning = Tuning::for_budget(&budget);
            let sizes_bytes = [
                budget.tables.limit_bytes() as u64,
                tuning.backlog_limit_bytes,
                tuning.entry_cache_bytes,
            ];
            assert_eq!(sizes_bytes.map(|size| size / MIB), expected_mib);
        }
    }
}
