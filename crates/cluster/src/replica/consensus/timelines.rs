//! Writes a leader's timeline and dependencies to its log, and compares the logs of two members.

use asterism_shard::{Position, ShardId, TimelineId};
use raft::eraftpb::{Message, MessageType};
use rand::{RngExt, rngs::StdRng};

use super::Consensus;
use crate::history::{Dependencies, History, HistoryEntry, StreamLength, StreamLengths, Timelines};
use crate::ids::ReplicaId;
use crate::log::{EntryKind, LogTail};
use crate::stored::encode_value;

/// What a leader has added to the history in its term.
#[derive(Default)]
pub(super) struct ProposedHistory {
    has_timeline: bool,
    dependencies: Dependencies,
    /// The positions of input that has arrived, beyond `dependencies`.
    pending: Dependencies,
    stream_lengths: StreamLengths,
}

impl Consensus {
    /// Must follow [`Self::poll_leadership`], so that the timeline precedes the other proposals.
    pub(in crate::replica) fn poll_timeline(&mut self, rng: &mut StdRng) {
        if let Some(generation) = self.get_timeline_generation()
            && !self.proposed_history.has_timeline
            && self.can_propose()
        {
            let id = TimelineId(rng.random());
            let entry = encode_value(&HistoryEntry::StartTimeline { generation, id });
            self.proposed_history.has_timeline =
                (self.propose_entry(EntryKind::History, entry.into())).is_some();
        }
    }

    /// Returns `None` while a member may be unable to read a timeline. A committed timeline proves
    /// the upgrade to a node whose metadata is older.
    pub(in crate::replica) fn get_timeline_generation(&self) -> Option<u32> {
        let position = self.history.timelines.find_position(u64::MAX);
        (self.generation).or(position.map(|position| position.generation))
    }

    /// Returns the position of the last committed entry, if this leader's timeline has it.
    pub(in crate::replica) fn get_leader_position(&self) -> Option<Position> {
        let timelines = &self.history.timelines;
        timelines.get_term_timeline(self.raft.term())?;
        (timelines.find_position(u64::MAX)).filter(|_| self.is_established_leader())
    }

    /// Notes that input from `position` of `shard` has arrived. Call [`Self::propose_dependencies`]
    /// before the entry that uses it.
    pub(in crate::replica) fn record_dependency(&mut self, shard: ShardId, position: Position) {
        if self.is_established_leader()
            && !self.history.dependencies.contains(shard, &position)
            && !self
                .proposed_history
                .dependencies
                .contains(shard, &position)
        {
            self.proposed_history.pending.insert(shard, position);
        }
    }

    /// Returns `None` if this replica cannot propose the recorded dependencies now.
    pub(in crate::replica) fn propose_dependencies(&mut self) -> Option<()> {
        if !self.proposed_history.pending.is_empty() {
            let entry = HistoryEntry::AddDependencies(self.proposed_history.pending.clone());
            self.propose_entry(EntryKind::History, encode_value(&entry).into())?;
            let proposed = &mut self.proposed_history;
            (proposed.dependencies).merge(&std::mem::take(&mut proposed.pending));
        }
        Some(())
    }

    /// Must precede each entry that has content of the last object of `length`. Returns `None` if this
    /// replica cannot propose now.
    pub(in crate::replica) fn propose_stream_length(&mut self, length: StreamLength) -> Option<()> {
        if !self.proposed_history.stream_lengths.contains(&length) {
            self.propose_entry(EntryKind::StreamLength, encode_value(&length).into())?;
            self.proposed_history.stream_lengths.extend([length]);
        }
        Some(())
    }

    /// Returns the history of the whole log, including the entries that are not committed.
    pub(in crate::replica) fn compute_log_history(&self) -> History {
        let mut history = self.history.clone();
        for entry in self.raft.list_unapplied_entries() {
            history.record_entry(&entry);
        }
        history
    }

    /// Returns the timelines that the receiver of `message` must compare with its own. A follower
    /// that has accepted an append in this term has passed the comparison.
    pub(super) fn list_offered_timelines(&self, message: &Message) -> Timelines {
        let is_offer = match message.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => true,
            MessageType::MsgAppend | MessageType::MsgSnapshot => {
                let member = self.raft.get_member(ReplicaId(message.to));
                member.is_some_and(|member| member.matched_index == 0)
                    && self.raft.is_leader()
                    && message.term == self.raft.term()
            }
            _ => false,
        };
        match is_offer {
            true => self.compute_log_history().timelines,
            false => Timelines::default(),
        }
    }

    /// Returns whether `message`, whose sender's log has `offered`, comes from another branch.
    ///
    /// raft-rs would hide that: it accepts an append below its commit index without a comparison,
    /// and takes two entries with the same term and index for equal.
    pub(in crate::replica) fn is_from_fork(&self, message: &Message, offered: &Timelines) -> bool {
        let (term, index) = (message.log_term, message.index);
        let is_vote = matches!(
            message.msg_type,
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote
        );
        // Raft rejects a deposed leader, and a candidate whose log is behind.
        let is_rejected = message.term < self.raft.term()
            || is_vote && LogTail { term, index } < self.raft.get_tail();
        if offered.is_empty() || is_rejected || !self.is_active || message.to != self.id.0 {
            return false;
        }
        let timelines = self.compute_log_history().timelines;
        timelines.has_forked_from(self.raft.commit_index(), offered, message.term)
    }
}
