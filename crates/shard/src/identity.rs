//! Identifiers of shards and rows.

use std::fmt;

use asterism_protocol::Epoch;
use asterism_storage::FormatVersion;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Index of a shard within its epoch, from 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ShardId(pub u16);

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The parameters of a shard, which are fixed for its epoch.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardIdentity {
    /// The epoch whose reports the shard counts.
    pub epoch: Epoch,
    /// The shard's index, below `shard_count`.
    pub shard: ShardId,
    /// The number of shards of the epoch.
    pub shard_count: u16,
    /// Random key of report IDs and group keys. It is equal on all shards and secret from clients.
    pub hash_key: [u8; 32],
    /// The cluster version at the epoch's creation. Replicas of that release may share the shard, so
    /// it selects their rules and file formats.
    pub version: FormatVersion,
    /// Whether the epoch has a report log.
    pub has_report_log: bool,
}

impl ShardIdentity {
    /// Returns whether only a [`Command::Secrets`](crate::Command::Secrets) creates a row.
    pub fn has_pending_secrets(&self) -> bool {
        self.version >= FormatVersion::V6 && self.has_report_log
    }

    /// Returns whether checkpoints and results hold [`MetricCounters`](crate::MetricCounters).
    pub(crate) fn has_metric_counters(&self) -> bool {
        self.version >= FormatVersion::V2
    }

    /// Returns whether failed recoveries wait in a queue of their own, instead of for a backoff.
    pub(crate) fn has_retry_queue(&self) -> bool {
        self.version >= FormatVersion::V3
    }

    /// Returns whether a reveal is charged for its bytes, and waits for the delivery of its output.
    pub(crate) fn has_bounded_reveals(&self) -> bool {
        self.version >= FormatVersion::V4
    }

    /// Returns whether the subtrees of a metric with many labels start at a lower depth.
    pub(crate) fn has_subtrees_by_labels(&self) -> bool {
        self.version >= FormatVersion::V5
    }

    /// Returns whether checkpoints hold the sealed size of each metric.
    pub(crate) fn has_sealed_sizes(&self) -> bool {
        self.version >= FormatVersion::V6
    }

    /// Returns whether a group whose retry has failed gets a search that excludes more shares.
    pub(crate) fn has_deep_searches(&self) -> bool {
        self.version >= FormatVersion::V6
    }

    /// Returns whether the metrics get equal parts of the work of retries.
    pub(crate) fn has_fair_retries(&self) -> bool {
        self.version >= FormatVersion::V4
    }

    /// Returns whether the totals of a result file include the rows that are not published, which
    /// exist if the shard froze during a reveal.
    pub(crate) fn has_unpublished_reports_in_results(&self) -> bool {
        self.version >= FormatVersion::V4
    }
}

impl fmt::Debug for ShardIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ShardIdentity")
            .field("epoch", &self.epoch)
            .field("shard", &self.shard)
            .field("shard_count", &self.shard_count)
            .finish_non_exhaustive()
    }
}

/// Identifies a revealed group within its epoch: `reveal order in its shard * shard_count + shard`.
/// It is below 2^60.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RowNumber(pub u64);

/// Derives an independent key for the use that `label` names.
pub(crate) fn derive_subkey(hash_key: &[u8; 32], label: &str) -> [u8; 16] {
    let digest = Sha256::new_with_prefix(hash_key)
        .chain_update(label)
        .finalize();
    *digest.first_chunk().expect("a SHA-256 digest has 32 bytes")
}
