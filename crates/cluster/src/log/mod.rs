//! The write-ahead log.
//!
//! All replicas of an epoch on one node append records to one [`SharedLog`], so one fsync covers
//! them all. A *position* is a byte offset in the concatenation of all segments ever written.
//! Each replica indexes its own entries in a [`RaftLog`].

mod raft_log;
mod record;
mod recovery;
mod shared_log;
mod tail;
#[cfg(test)]
mod tests;
mod writer;

pub(crate) use raft_log::{RaftLog, StoredEntry};
pub(crate) use record::{EntryKind, LogEntry, SYNC_MARKER_FILE};
pub(crate) use recovery::{RecoveredLogs, recover_log, replace_damaged_log, verify_segment_part};
pub(crate) use shared_log::{LogWrite, SharedLog};
pub(crate) use tail::{LogSummary, LogTail};
