//! How recent a replica's log is.

use serde::{Deserialize, Serialize};

use crate::history::Timelines;

/// The position of an entry. The order is Raft's comparison of two logs by their last entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogTail {
    pub term: u64,
    pub index: u64,
}

/// What a replica may have acknowledged.
#[derive(Default)]
pub(crate) struct LogSummary {
    pub tail: LogTail,
    /// The last entry that holds reports.
    pub last_intake: LogTail,
    pub commit_index: u64,
    pub timelines: Timelines,
}
