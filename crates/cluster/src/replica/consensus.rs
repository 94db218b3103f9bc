//! Drives raft-rs: messages and ticks go in; log records, messages and commits come out.

use std::collections::VecDeque;

use asterism_storage::{Result, StorageError};
use bytes::Bytes;

use raft::eraftpb::{self, Entry, MessageType};

use super::deferred_appends::DeferredAppends;
use super::{Replica, SnapshotState};
use crate::checkpoint::Phase;
use crate::context::Context;
use crate::ids::{RaftGroupId, ReplicaId};
use crate::log::{EntryKind, SharedLog};
use crate::message::{Message, RaftMessage};

/// How long a follower listens to its leader before it trusts that it is not behind.
const CATCH_UP_TICKS: u32 = 4;
/// How long the followers of a new leader have to answer its first append.
const FIRST_PROBE_TICKS: u32 = 4;

#[derive(Default)]
pub(super) struct ConsensusState {
    /// Readies in order, each waiting for a log position to be durable.
    unpersisted: VecDeque<UnpersistedReady>,
    deferred: DeferredAppends,
    /// The term of the newest log record.
    logged_term: u64,
    /// The log position at which `logged_term` is durable.
    term_position: u64,
    /// The term in which this replica leads, as of the last poll.
    leader_term: Option<u64>,
    /// The ticks since `leader_term` changed.
    role_tick_count: u32,

    /// The commit index in the first append that arrived.
    catch_up_index: Option<u64>,
    ticks_with_leader: u32,
    is_caught_up: bool,
}

struct UnpersistedReady {
    position: u64,
    number: u64,
    messages: Vec<eraftpb::Message>,
}

impl Replica {
    pub fn handle_raft_message(&mut self, message: RaftMessage) -> Result<()> {
        let Some(message) = message.into_raft() else {
            return Ok(());
        };
        // A message for an earlier identity of this node must not reach the new one.
        if !self.is_active || message.to != self.id.0 || !self.admits_term(message.term) {
            return Ok(());
        }
        let last_index = self.raft.last_index();
        let is_current = message.term >= self.term();
        match message.msg_type {
            // A heartbeat's commit index is at most what this replica has acknowledged.
            MessageType::MsgHeartbeat if is_current && message.commit > last_index => {
                let reason = format!("the log ends at {last_index}, expected {}", message.commit);
                return Err(StorageError::corrupt(&self.directory, reason));
            }
            MessageType::MsgSnapshot
                if message.get_snapshot().get_metadata().index > self.commit_index() =>
            {
                if matches!(self.snapshot, SnapshotState::Unneeded) {
                    self.snapshot = SnapshotState::Needed(ReplicaId(message.from).node());
                }
                return Ok(());
            }
            // A transfer blocks proposals until the follower has caught up.
            MessageType::MsgTransferLeader
                if !self.is_leader() || !self.is_follower_current(ReplicaId(message.from)) =>
            {
                return Ok(());
            }
            MessageType::MsgAppend => {
                self.consensus.catch_up_index.get_or_insert(message.commit);
            }
            MessageType::MsgHeartbeatResponse
                if self.is_leader() && message.term == self.term() =>
            {
                self.raft.handle_heartbeat_response(message);
                return Ok(());
            }
            _ => {}
        }
        // raft-rs never restores a remaining snapshot, whose configuration is empty; it answers
        // with its commit index.
        self.raft.handle_message(message);
        Ok(())
    }

    pub fn tick_consensus(&mut self, context: &mut Context) {
        self.send_deferred_appends(context);
        if !self.is_active {
            return;
        }
        // A sole voter wins its election at once, and raft-rs asserts that its log is durable then.
        let may_elect = self.is_leader()
            || self.state.voters.len() > 1
            || self.consensus.unpersisted.is_empty();
        self.raft.tick_timers(&mut context.rng, may_elect);
        if context.is_heartbeat_tick() {
            self.raft.expire_heartbeat_timer();
        }

        let has_leader =
            self.leader().is_some() && matches!(self.snapshot, SnapshotState::Unneeded);
        let state = &mut self.consensus;
        state.role_tick_count = state.role_tick_count.saturating_add(1);
        state.ticks_with_leader = if has_leader {
            state.ticks_with_leader.saturating_add(1)
        } else {
            0
        };
        if state.ticks_with_leader >= CATCH_UP_TICKS && self.raft.has_committed_in_term() {
            let index = *state.catch_up_index.get_or_insert(self.raft.commit_index());
            state.is_caught_up |= self.raft.is_voter() && self.apply_queue.applied_index >= index;
        }
    }

    /// Returns whether the replica votes, and has applied what was committed when it started.
    pub fn is_caught_up(&self) -> bool {
        self.consensus.is_caught_up
    }

    pub(super) fn is_new_leader(&self) -> bool {
        self.is_leader() && self.consensus.role_tick_count < FIRST_PROBE_TICKS
    }

    pub(super) fn is_persisted(&self) -> bool {
        self.consensus.unpersisted.is_empty() && !self.raft.has_ready()
    }

    /// Appends an entry and returns its index, unless this replica cannot lead now.
    pub(super) fn propose_entry(&mut self, kind: EntryKind, data: Bytes) -> Option<u64> {
        // A follower would forward the proposal, and its caller would never learn the outcome.
        self.is_established_leader().then_some(())?;
        self.raft.propose_entry(kind, data)
    }

    /// Returns whether a proposal would be appended now.
    pub fn can_propose(&self) -> bool {
        self.is_established_leader() && !self.raft.is_transferring_leadership()
    }

    /// Returns whether this replica leads, and its per-term state belongs to the current term.
    pub(super) fn is_established_leader(&self) -> bool {
        self.is_leader() && self.consensus.leader_term == Some(self.term())
    }

    /// Processes the output of Raft. Returns whether this replica gained or lost the leadership.
    pub fn poll_consensus(&mut self, context: &mut Context, log: &mut SharedLog) -> bool {
        let leader_term = self.is_leader().then(|| self.term());
        let has_changed = leader_term != self.consensus.leader_term;
        if has_changed {
            tracing::debug!(group = %self.group, ?leader_term, "leadership changed");
            self.consensus.leader_term = leader_term;
            self.consensus.role_tick_count = 0;
            // Another leader's entries may commit at the indexes of the pending proposals.
            self.requests.fail_all(context);
            self.deferred_intakes.fail_all(context);
            self.channels.reset();
            self.consensus.deferred = DeferredAppends::default();
        }
        self.release_persisted(context, log);
        while self.raft.has_ready() {
            self.handle_ready(context, log);
            self.release_persisted(context, log);
        }
        if self.is_active && self.raft.log().needs_record(log) {
            self.raft.append_record(log, &[]);
        }
        if (self.consensus.deferred).is_hedge_due(self.commit_index(), context.now_ms()) {
            self.send_deferred_appends(context);
        }
        has_changed
    }

    fn handle_ready(&mut self, context: &mut Context, log: &mut SharedLog) {
        let mut ready = self.raft.take_ready();
        assert!(
            ready.snapshot().is_empty(),
            "snapshots are installed outside raft-rs"
        );
        let mut position = 0;
        if ready.must_sync() || self.is_active && self.raft.log().needs_record(log) {
            self.raft.append_record(log, ready.entries());
            position = log.end_position();
            if self.consensus.logged_term != self.term() {
                self.consensus.logged_term = self.term();
                self.consensus.term_position = position;
            }
        }
        // A heartbeat response promises nothing durable, so a slow fsync causes no election.
        let (heartbeat_responses, mut messages): (Vec<_>, Vec<_>) = ready
            .take_persisted_messages()
            .into_iter()
            .partition(|message| message.msg_type == MessageType::MsgHeartbeatResponse);
        // raft-rs assumes that a leader's term is durable, but a sole voter leads before its fsync.
        // After a crash it would lead the same term again, with other entries than a learner has.
        if self.consensus.term_position > log.durable_position() {
            messages.extend(ready.take_messages());
        }
        self.send_raft_messages(context, ready.take_messages());
        self.send_raft_messages(context, heartbeat_responses);
        let number = ready.number();
        self.consensus.unpersisted.push_back(UnpersistedReady {
            position,
            number,
            messages,
        });
        for read in ready.take_read_states() {
            self.requests.confirm_read(&read.request_ctx, read.index);
        }
        let committed_entries = ready.take_committed_entries();
        self.raft.finish_ready(ready);
        if self.is_leader() && !committed_entries.is_empty() {
            self.record_fast_followers();
        }
        for entry in committed_entries {
            self.commit_entry(context, log, &entry);
            self.raft.record_applied(entry.index);
        }
    }

    /// Sends the votes and acknowledgements whose log records are now fsynced.
    fn release_persisted(&mut self, context: &mut Context, log: &SharedLog) {
        while let Some(ready) = self
            .consensus
            .unpersisted
            .pop_front_if(|ready| ready.position <= log.durable_position())
        {
            self.raft.record_persisted(ready.number);
            self.send_raft_messages(context, ready.messages);
        }
    }

    fn send_raft_messages(&mut self, context: &mut Context, messages: Vec<eraftpb::Message>) {
        let (now_ms, deferred) = (context.now_ms(), &mut self.consensus.deferred);
        for message in messages {
            deferred.route_message(message, now_ms, |message| {
                send_raft_message(context, self.group, message)
            });
        }
    }

    fn send_deferred_appends(&mut self, context: &mut Context) {
        for append in self.consensus.deferred.take_appends() {
            send_raft_message(context, self.group, append);
        }
    }

    fn record_fast_followers(&mut self) {
        let has_acknowledged = |&voter: &u64| {
            let progress = self.raft.get_member(ReplicaId(voter));
            voter != self.id.0
                && progress.is_some_and(|progress| progress.matched_index >= self.commit_index())
        };
        let voters = self.state.voters.iter().map(|voter| voter.0);
        let required_count = raft::majority(voters.len()) - 1;
        let followers = voters.filter(has_acknowledged).collect();
        self.consensus
            .deferred
            .record_commit(followers, required_count);
    }

    fn commit_entry(&mut self, context: &mut Context, log: &mut SharedLog, entry: &Entry) {
        let kind = EntryKind::from_raft(entry);
        self.apply_queue.record_commit(entry.index, kind);
        match kind {
            EntryKind::Empty | EntryKind::Command => return,
            EntryKind::Intake => {
                return self
                    .requests
                    .complete_intake(context, entry.index, self.state.phase);
            }
            EntryKind::CloseIntake => self.state.phase = self.state.phase.max(Phase::IntakeClosed),
            EntryKind::Freeze => self.state.phase = Phase::Frozen,
            EntryKind::Membership => {
                (self.state.voters, self.state.learners) = self.raft.apply_membership(entry);
                // After a restart, the stored commit index decides which configuration holds.
                self.raft.append_record(log, &[]);
            }
        }
        self.apply_queue
            .record_state_change(entry.index, self.state.clone());
    }

    /// Makes the leader probe the replicas on `node`, because frames to it were lost.
    pub fn report_unreachable(&mut self, node: asterism_cluster_api::NodeId) {
        let members = self.state.voters.iter().chain(&self.state.learners);
        for member in members.filter(|member| member.node() == node) {
            self.raft.report_unreachable(*member);
        }
    }
}

fn send_raft_message(context: &mut Context, group: RaftGroupId, message: eraftpb::Message) {
    let destination = ReplicaId(message.to).node();
    context.send_message(
        destination,
        Message::Raft(group, RaftMessage::from_raft(message)),
    );
}

#[cfg(test)]
mod tests;
