//! The deterministic state machine of one shard of one epoch.

mod codec;
mod command;
mod counters;
mod identity;
mod intake;
mod key_feed_page;
mod query;
mod report_id;
pub mod row_key;
mod row_page;

pub use command::{ChannelBatch, Command, CommandError};
pub use counters::{ShardCounters, ShardProgress};
pub use identity::{RowNumber, ShardId, ShardIdentity};
pub use intake::{IntakeBuilder, ReportEncoder};
pub use key_feed_page::{KeyFeedPage, KeyFeedPageBuilder, RevealedKey};
pub use query::{ShardQuery, ShardResponse};
pub use report_id::{ReportId, ReportIdHasher};
pub use row_page::{RowPage, RowPageBuilder, RowPageIter};
