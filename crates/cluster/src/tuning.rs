//! Internal limits and timeouts.

use crate::ids::LogId;
use crate::resource_budget::{MemoryUse, ResourceBudget};

/// The interval at which the driver sends [`crate::Event::Tick`].
pub const TICK_INTERVAL_MS: u64 = 50;
/// The leaders on a node send their heartbeats together, in one of this many ticks.
pub(crate) const HEARTBEAT_TICKS: u64 = 5;
pub(crate) const HEARTBEAT_INTERVAL_MS: u64 = HEARTBEAT_TICKS * TICK_INTERVAL_MS;
/// Work for which nobody waits is committed in one of this many ticks, which is a heartbeat's.
pub(crate) const DEFERRAL_TICKS: u64 = 2 * HEARTBEAT_TICKS;
pub(crate) const DEFERRAL_INTERVAL_MS: u64 = DEFERRAL_TICKS * TICK_INTERVAL_MS;

/// A read that fails with `EIO` is repeated this often before the file counts as damaged.
pub(crate) const READ_RETRY_COUNT: u32 = 30;
pub(crate) const READ_RETRY_DELAY_MS: u64 = 1000;
pub(crate) const MIB: u64 = 1 << 20;
/// Keeps the metadata log small, since a segment is the unit of truncation.
const METADATA_SEGMENT_BYTES: u64 = 64 << 10;

/// Size limits. Production uses the defaults, as far as its memory permits; a simulation shrinks them, so that a short run
/// reaches checkpoints, log truncation and snapshots.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// A log segment is closed at this size.
    pub segment_bytes: u64,
    /// A replica writes a checkpoint after applying this much, or more if it has a large backlog.
    pub checkpoint_interval_bytes: u64,
    /// A leader keeps this much log for a follower that is down or stuck, to avoid a snapshot.
    pub lagging_log_bytes: u64,
    /// A replica with the largest credit caches this much of its newest entries.
    pub entry_cache_bytes: u64,
    /// A shard's largest credit: its leader takes no reports while it has this much to apply or deliver.
    pub backlog_limit_bytes: u64,
    /// The credit that all shard replicas of a node share.
    pub node_backlog_limit_bytes: u64,
    /// An intake is split among the shards if it has this much for each. A smaller part saves less
    /// than its own log entry costs.
    pub intake_part_bytes: u64,
    /// The size of one chunk of a snapshot or result file in transfer.
    pub transfer_chunk_bytes: u64,
    /// The shortest time between two scrubs of a file.
    pub scrub_interval_ms: u64,
}

impl Tuning {
    /// Returns the defaults, lowered to what `budget` permits.
    pub(crate) fn for_budget(budget: &ResourceBudget) -> Self {
        Self {
            entry_cache_bytes: budget.get_memory_limit_bytes(MemoryUse::EntryCache),
            backlog_limit_bytes: budget.get_memory_limit_bytes(MemoryUse::ShardBacklog),
            node_backlog_limit_bytes: budget.get_memory_limit_bytes(MemoryUse::NodeBacklog),
            ..Self::default()
        }
    }

    pub(crate) fn get_segment_bytes(&self, log: LogId) -> u64 {
        match log {
            LogId::Metadata => self.segment_bytes.min(METADATA_SEGMENT_BYTES),
            LogId::Epoch(_) => self.segment_bytes,
        }
    }

    /// Returns the backlog at which a follower slows its leader down. A leader's own stays below it.
    pub(crate) fn get_lag_limit_bytes(&self) -> u64 {
        3 * self.backlog_limit_bytes
    }

    /// Replaces `intake_part_bytes` for a relay's batch, whose parts need no commit of their own.
    pub(crate) fn get_deferred_part_bytes(&self) -> u64 {
        self.intake_part_bytes / 8
    }

    /// Returns the size at which a Raft append takes no further entry.
    pub(crate) fn get_max_message_bytes(&self) -> u64 {
        self.backlog_limit_bytes / 128
    }

    /// Returns the growth of an epoch's log on one node that no lagging follower can prevent.
    pub(crate) fn get_min_log_rate_bytes_per_s(&self) -> u64 {
        self.backlog_limit_bytes / 2
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            segment_bytes: 32 * MIB,
            checkpoint_interval_bytes: 64 * MIB,
            lagging_log_bytes: 2048 * MIB,
            entry_cache_bytes: 16 * MIB,
            backlog_limit_bytes: 32 * MIB,
            node_backlog_limit_bytes: 192 * MIB,
            intake_part_bytes: 16 << 10,
            transfer_chunk_bytes: 4 * MIB,
            scrub_interval_ms: 20_000,
        }
    }
}
