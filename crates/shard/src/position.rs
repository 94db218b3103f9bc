//! Names a log entry of a Raft group, in a way that tells two forks of that group apart.

use serde::{Deserialize, Serialize};

/// The random ID that a leader puts in its first entry. It names that entry and the leader's later
/// ones. Two forks can share a term and an index, but not a timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimelineId(pub u64);

/// A committed entry of one group. If the group's history does not contain it, the group has lost
/// that entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The generation of the group when the entry was committed. Positions of an earlier generation
    /// are not checked, because the rebuild that ended it has replayed their reports.
    pub generation: u32,
    /// The timeline of the entry.
    pub timeline_id: TimelineId,
    /// The Raft index of the entry.
    pub index: u64,
}
