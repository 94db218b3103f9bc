//! The deterministic state machine of one shard of one epoch.
//!
//! A report passes three stages, on up to three shards that are connected by exactly-once channels:
//!
//! 1. *Intake*, on any shard, forwards it to the shard of its ID, but withholds its unopened layer.
//! 2. *Deduplication* drops repeated IDs, counts the layers that the collector opened, and returns a
//!    dedup result. For a first copy, the intake shard then sends the layer to the shard of its group.
//! 3. *Tally* stores the layer until its group is revealed, counts it, and forwards the layer inside.
//!
//! Every batch, row, counter and result byte is a function of the applied [`Command`]s alone. None
//! depends on a clock, the memory budget, or the timing of queries, maintenance and checkpoints.

mod audit;
mod channels;
mod checkpoint;
mod codec;
mod combiner;
mod command;
mod counters;
mod deduplicator;
mod identity;
mod intake;
mod intake_split;
mod key_feed_page;
mod layer_message;
mod message;
mod metric_counters;
mod position;
mod query;
mod report_id;
mod result_file;
mod routing;
pub mod row_key;
mod row_page;
mod rows;
mod secrets;
mod shard;
mod shared_metrics;
mod tally;
#[cfg(feature = "testing")]
mod testing;
mod withheld_layers;

pub use audit::{AuditError, ShardAudit};
pub use command::{ChannelBatch, Command, CommandError, compute_exchange_interval_ms};
pub use counters::{ShardCounters, ShardProgress};
pub use identity::{RowNumber, ShardId, ShardIdentity};
pub use intake::{IntakeBuilder, ReportEncoder};
pub use intake_split::split_intake;
pub use key_feed_page::{KeyFeedPage, KeyFeedPageBuilder, RevealedKey};
pub use metric_counters::MetricCounters;
pub use position::{Position, TimelineId};
pub use query::{DeltaProgress, ShardQuery, ShardResponse};
pub use report_id::{ReportId, ReportIdHasher};
pub use result_file::ResultFile;
pub use row_page::{RowCursor, RowPage, RowPageBuilder, RowPageIter};
pub use secrets::{SecretPage, split_secrets};
pub use shard::Shard;
#[cfg(feature = "testing")]
pub use testing::{LocalReplica, LocalShards};
