//! Detects that a Raft group has lost committed entries, without a clock or a file attribute.
//!
//! If a voter returns with an old disk, a majority can elect a leader that lacks a committed entry.
//! The group's history has then *forked*, and both branches can use the same terms and indexes. So
//! each leader starts a *timeline* with a random ID, and a [`Position`] names an entry by its
//! timeline and its index (`timelines`).
//!
//! Everything that a shard sends carries its position, and the receiver commits that position
//! before it uses the input (`dependencies`). A recorded position that its group's history lacks
//! proves a fork (`check`). See `journal/timelines.md`.

mod check;
mod dependencies;
mod stream_lengths;
mod timelines;

use asterism_shard::TimelineId;
pub(crate) use check::{CheckRequest, CheckResult, CheckStep, HistoryCheck};
pub(crate) use dependencies::{Dependencies, KeyPositions};
use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
pub(crate) use stream_lengths::{StreamLength, StreamLengths};
pub(crate) use timelines::Timelines;

use crate::log::EntryKind;

/// The part of a group's state that the check needs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct History {
    pub timelines: Timelines,
    /// Empty for the metadata group.
    pub dependencies: Dependencies,
    /// The streams of the report log from which a shard's entries come.
    #[serde(default, with = "asterism_storage::since_v6")]
    pub stream_lengths: StreamLengths,
}

/// The payload of an entry of [`EntryKind::History`].
#[derive(Serialize, Deserialize)]
pub(crate) enum HistoryEntry {
    /// Names this entry and the later ones of its term.
    StartTimeline { generation: u32, id: TimelineId },
    /// The entries that follow use input from these positions.
    AddDependencies(Dependencies),
}

impl History {
    /// Adds `entry`, which must follow the last one that was added.
    pub fn record_entry(&mut self, entry: &Entry) {
        if EntryKind::from_raft(entry) == EntryKind::StreamLength {
            (self.stream_lengths).extend(postcard::from_bytes::<StreamLength>(&entry.data).ok());
        }
        let payload = (EntryKind::from_raft(entry) == EntryKind::History)
            .then(|| postcard::from_bytes(&entry.data).ok());
        match payload.flatten() {
            Some(HistoryEntry::StartTimeline { generation, id }) => {
                (self.timelines).start_timeline(generation, id, entry.term, entry.index);
            }
            Some(HistoryEntry::AddDependencies(added)) => self.dependencies.merge(&added),
            None => {}
        }
        self.timelines.extend_timeline(entry.term, entry.index);
    }

    /// Returns the value for a checkpoint at `index`. It keeps the later dependencies, which are
    /// committed too.
    pub fn create_checkpoint(&self, index: u64) -> Self {
        let mut history = self.clone();
        history.timelines.truncate(index);
        history
    }
}
