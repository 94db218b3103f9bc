//! What a shard reports about itself.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// The state that the replication layer needs to drive a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardProgress {
    /// The number of defined metrics.
    pub metric_count: u32,
    /// By source shard, the sequence of the last applied batch.
    pub received_sequences: Vec<u64>,
    /// By destination shard, the sequence of the last acknowledged batch.
    pub trimmed_sequences: Vec<u64>,
    /// The size of unacknowledged output and withheld layers, plus an estimate for deferred reveals.
    pub backlog_bytes: u64,
    /// An upper bound on the size of the rows in the result file.
    pub max_result_bytes: u64,
    /// The size of the answer to [`crate::ShardQuery::PendingSecrets`], without a limit.
    pub pending_secret_bytes: u64,
    /// Whether an `Exchange` without deliveries would make progress.
    pub needs_exchange: bool,
    /// Whether all barrier rounds are complete. Rows and counters no longer change.
    pub is_final: bool,
    /// The shard's counters.
    pub counters: ShardCounters,
}

macro_rules! define_counters {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        /// One shard's terms of the totals of its epoch.
        ///
        /// Summed over all final shards, `accepted == counted + sealed + invalid`.
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct ShardCounters {
            $($(#[$documentation])* pub $name: u64,)*
        }

        impl ShardCounters {
            /// Returns the name and value of each field.
            pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
                [$((stringify!($name), self.$name)),*].into_iter()
            }
        }

        impl AddAssign<&Self> for ShardCounters {
            fn add_assign(&mut self, other: &Self) {
                $(self.$name += other.$name;)*
            }
        }
    };
}

define_counters! {
    /// Distinct reports.
    accepted,
    /// Further copies of accepted reports, from replays and hedging.
    duplicate,
    /// Reports whose first layer is valid and in a revealed group.
    counted,
    /// Reports whose first layer is stored sealed. It decreases at a reveal.
    sealed,
    /// Reports whose first layer is invalid under its group's revealed key.
    invalid,
    /// Revealed groups.
    row_count,
    /// Layers of any depth that are stored sealed. It decreases at a reveal.
    sealed_layers,
    /// Layers of any depth that fail authentication or contain another value than their group's.
    invalid_layers,
    /// Attempts to recover a key that failed because of repeated or invalid shares or layers.
    failed_recoveries,
    /// Reports that were logged after `CloseIntake` and ignored.
    late_reports,
    /// Deliveries that were ignored because they were not the next of their channel.
    discarded_batches,
    /// Commands and messages that were undecodable or named an unknown metric or row. No client
    /// input causes them, so a value above 0 indicates a defect.
    malformed_messages,
}

impl AddAssign for ShardCounters {
    fn add_assign(&mut self, other: Self) {
        *self += &other;
    }
}
