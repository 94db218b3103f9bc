//! Reads of a shard or of its result file.

use serde::{Deserialize, Serialize};

use crate::{KeyFeedPage, MetricCounters, RowPage, SecretPage, ShardCounters};

/// Upper limit of `max_bytes`.
const MAX_PAGE_BYTES: usize = 16 << 20;

/// A read request. A page ends with the first entry that reaches `max_bytes`, so it is empty only
/// if no entry remains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardQuery {
    /// Requests the counters.
    Counters,
    /// Requests the published rows in a range of [row keys](crate::row_key).
    Rows {
        /// Inclusive lower bound.
        start_key: Vec<u8>,
        /// Exclusive upper bound.
        end_key: Vec<u8>,
        /// The length of a prefix that all keys of the range share. The page's rows omit it.
        omitted_key_bytes: usize,
        /// Target size of the page.
        max_bytes: u32,
    },
    /// Requests revealed keys, in reveal order.
    KeyFeed {
        /// The number of keys to skip.
        cursor: u64,
        /// Target size of the page.
        max_bytes: u32,
    },
    /// Requests the counters of the metric with this index.
    MetricCounters(u32),
    /// Requests the progress of the count deltas between shards.
    DeltaProgress,
    /// Requests revealed secrets, in reveal order.
    Secrets {
        /// The number of secrets to skip.
        cursor: u64,
        /// Target size of the page.
        max_bytes: u32,
    },
    /// Requests the progress of all work that a report causes.
    BarrierProgress,
    /// Requests the size of the layers that each metric stores sealed, and of one layer for each row.
    SealedSizes,
    /// Requests secrets whose groups stay sealed until a [`Command::Secrets`](crate::Command::Secrets)
    /// has them. The answer is [`ShardResponse::Secrets`], without a cursor.
    PendingSecrets {
        /// Target size of the page.
        max_bytes: u32,
    },
}

/// The answer to the [`ShardQuery`] variant of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardResponse {
    /// The counters.
    Counters(ShardCounters),
    /// A page of rows.
    Rows(RowPage),
    /// A page of revealed keys.
    KeyFeed(KeyFeedPage),
    /// The counters of one metric, or `None` if the shard's epoch has none.
    MetricCounters(Option<MetricCounters>),
    /// The progress of the count deltas.
    DeltaProgress(DeltaProgress),
    /// A page of revealed secrets.
    Secrets(SecretPage),
    /// The progress of all work.
    BarrierProgress {
        /// The progress of the channels.
        channels: DeltaProgress,
        /// Whether a reveal is queued, other than the retry of a failed one.
        has_reveals: bool,
        /// Recovered secrets are numbered, and all that are pending have a number in this range.
        #[serde(default, with = "asterism_storage::since_v6")]
        pending_secrets: std::ops::Range<u64>,
    },
    /// The sizes in bytes, by metric index.
    SealedSizes(Vec<u64>),
}

/// Lets a reader wait until the rows include every delta that existed at some time. A result file
/// has the default value, because nothing is in transit to or from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeltaProgress {
    /// The shard's clock, if some deltas are in no batch yet. They all are once this changes.
    pub unflushed_since_ms: Option<u64>,
    /// By destination, the sequence of the last batch that was cut.
    pub sent_sequences: Vec<u64>,
    /// By source, the sequence of the last batch that was applied.
    pub received_sequences: Vec<u64>,
}

impl ShardQuery {
    /// Returns whether any replica may answer, although it may lag.
    pub fn permits_stale_read(&self) -> bool {
        matches!(self, Self::KeyFeed { .. } | Self::SealedSizes)
    }

    /// Returns whether users see the answer, so that it must never be lower than an earlier one.
    pub fn is_published(&self) -> bool {
        matches!(
            self,
            Self::Counters | Self::Rows { .. } | Self::MetricCounters(_)
        )
    }
}

impl DeltaProgress {
    /// Returns whether the messages that were in no batch at the time of `earlier` still are in none.
    pub fn is_unflushed_since(&self, earlier: &Self) -> bool {
        self.unflushed_since_ms.is_some() && self.unflushed_since_ms == earlier.unflushed_since_ms
    }

    /// Returns whether this shard has applied every batch that `senders` had cut for the shard at `index`.
    pub fn has_received(&self, index: usize, senders: &[Self]) -> bool {
        let mut sequences = senders.iter().zip(&self.received_sequences);
        sequences.all(|(sender, received)| sender.sent_sequences.get(index) <= Some(received))
    }
}

/// Returns the size at which a page is full, given a query's `max_bytes`.
pub(crate) fn clamp_page_bytes(max_bytes: u32) -> usize {
    (max_bytes as usize).clamp(1, MAX_PAGE_BYTES)
}
