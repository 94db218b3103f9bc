//! Drives raft-rs: messages and ticks go in; log records, messages and commits come out.

mod fetch;
mod followers;
mod timelines;

use std::collections::VecDeque;
use std::path::Path;

use asterism_storage::{Result, StorageError};
use bytes::Bytes;

use raft::eraftpb::{self, Entry, MessageType};

use super::SnapshotState;
use super::deferred_appends::DeferredAppends;
use super::raft_group::RaftGroup;
use crate::checkpoint::{Checkpoint, GroupState, Phase};
use crate::context::Context;
use crate::history::History;
use crate::ids::{RaftGroupId, ReplicaId};
use crate::log::{EntryKind, SharedLog};
use crate::message::{Message, RaftMessage};

/// How long a follower listens to its leader before it trusts that it is not behind.
const CATCH_UP_TICKS: u32 = 4;
/// How long the followers of a new leader have to answer its first append.
const FIRST_PROBE_TICKS: u32 = 4;

/// A replica's part in its Raft group. It knows nothing of the state machine.
pub(crate) struct Consensus {
    pub(super) group: RaftGroupId,
    pub(super) id: ReplicaId,
    pub(super) raft: RaftGroup,
    /// The state after the last committed entry.
    pub(super) state: GroupState,
    /// Also after the last committed entry.
    pub(super) history: History,
    /// That of the group's epoch, or 0 for the metadata group. `None` until the cluster is upgraded.
    pub(super) generation: Option<u32>,
    proposed_history: timelines::ProposedHistory,
    /// False while the replica cannot persist or apply. It then acts as if its node were down.
    pub(super) is_active: bool,
    /// True while the replica is inactive only for lack of disk space. It still frees its log.
    pub(super) is_paused: bool,
    /// True while a job is overdue. The replica then takes no leadership by a transfer.
    pub(super) is_stalled: bool,
    pub(super) is_fetching: bool,
    /// The voter to which this replica last tried to resign.
    last_successor: Option<ReplicaId>,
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

/// What Raft has decided.
pub(super) enum Decision<'a> {
    /// An entry is committed, and leaves the group in this state.
    Commit(&'a Entry, &'a GroupState, &'a History),
    /// A majority has confirmed the leadership for a read.
    Read(raft::ReadState),
}

struct UnpersistedReady {
    position: u64,
    number: u64,
    messages: Vec<eraftpb::Message>,
}

impl Consensus {
    pub(super) fn new(
        group: RaftGroupId,
        id: ReplicaId,
        raft: RaftGroup,
        checkpoint: &Checkpoint,
    ) -> Self {
        Self {
            group,
            id,
            raft,
            state: checkpoint.state.clone(),
            history: History::clone(&checkpoint.history),
            generation: None,
            proposed_history: Default::default(),
            is_active: false,
            is_paused: false,
            is_stalled: false,
            is_fetching: false,
            last_successor: None,
            unpersisted: VecDeque::new(),
            deferred: DeferredAppends::default(),
            logged_term: 0,
            term_position: 0,
            leader_term: None,
            role_tick_count: 0,
            catch_up_index: None,
            ticks_with_leader: 0,
            is_caught_up: false,
        }
    }

    /// `directory` is for the error, which means that the log has lost entries.
    pub fn handle_message(
        &mut self,
        message: eraftpb::Message,
        snapshot: &mut SnapshotState,
        directory: &Path,
    ) -> Result<()> {
        // A message for an earlier identity of this node must not reach the new one.
        if !self.is_active || message.to != self.id.0 {
            return Ok(());
        }
        let last_index = self.raft.last_index();
        let is_current = message.term >= self.raft.term();
        match message.msg_type {
            // A heartbeat's commit index is at most what this replica has acknowledged.
            MessageType::MsgHeartbeat if is_current && message.commit > last_index => {
                let reason = format!("the log ends at {last_index}, expected {}", message.commit);
                return Err(StorageError::corrupt(directory, reason));
            }
            MessageType::MsgSnapshot
                if message.get_snapshot().get_metadata().index > self.raft.commit_index() =>
            {
                if matches!(snapshot, SnapshotState::Unneeded) {
                    *snapshot = SnapshotState::Needed(ReplicaId(message.from).node());
                }
                return Ok(());
            }
            // A transfer blocks proposals until the follower has caught up. Its request shows that it
            // is active, even just after a quorum check, with which each repetition may coincide.
            MessageType::MsgTransferLeader
                if !self.raft.is_leader() || !self.has_current_log(ReplicaId(message.from)) =>
            {
                return Ok(());
            }
            MessageType::MsgTimeoutNow if self.is_stalled => return Ok(()),
            MessageType::MsgAppend => {
                self.catch_up_index.get_or_insert(message.commit);
            }
            MessageType::MsgHeartbeatResponse
                if self.raft.is_leader() && message.term == self.raft.term() =>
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

    /// Returns whether the replica votes, and has applied what was committed when it started.
    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }

    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        snapshot: &SnapshotState,
        applied_index: u64,
    ) {
        self.send_deferred_appends(context);
        if !self.is_active {
            return;
        }
        // A sole voter wins its election at once, and raft-rs asserts that its log is durable then.
        let may_elect =
            self.raft.is_leader() || self.state.voters.len() > 1 || self.unpersisted.is_empty();
        self.raft.tick_timers(&mut context.rng, may_elect);
        if context.is_heartbeat_tick() {
            self.raft.expire_heartbeat_timer();
        }

        let has_leader =
            self.raft.leader().is_some() && matches!(snapshot, SnapshotState::Unneeded);
        self.role_tick_count = self.role_tick_count.saturating_add(1);
        self.ticks_with_leader = if has_leader {
            self.ticks_with_leader.saturating_add(1)
        } else {
            0
        };
        if self.ticks_with_leader >= CATCH_UP_TICKS && self.raft.has_committed_in_term() {
            let index = *self.catch_up_index.get_or_insert(self.raft.commit_index());
            self.is_caught_up |= self.raft.is_voter() && applied_index >= index;
        }
    }

    pub(super) fn is_new_leader(&self) -> bool {
        self.raft.is_leader() && self.role_tick_count < FIRST_PROBE_TICKS
    }

    pub(super) fn is_persisted(&self) -> bool {
        self.unpersisted.is_empty() && !self.raft.has_ready()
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
        self.raft.is_leader() && self.leader_term == Some(self.raft.term())
    }

    /// Returns whether this replica has gained or lost the leadership since the last call.
    pub fn poll_leadership(&mut self) -> bool {
        let leader_term = self.raft.is_leader().then(|| self.raft.term());
        let has_changed = leader_term != self.leader_term;
        if has_changed {
            tracing::debug!(group = %self.group, ?leader_term, "leadership changed");
            self.leader_term = leader_term;
            self.role_tick_count = 0;
            self.proposed_history = Default::default();
            self.deferred = DeferredAppends::default();
        }
        has_changed
    }

    /// Processes the output of Raft.
    pub(super) fn poll_output(
        &mut self,
        context: &mut Context,
        log: &mut SharedLog,
        mut handle_decision: impl FnMut(&mut Context, Decision),
    ) {
        self.release_persisted(context, log);
        while self.raft.has_ready() {
            self.handle_ready(context, log, &mut handle_decision);
            self.release_persisted(context, log);
        }
        if (self.is_active || self.is_paused) && self.raft.log().needs_record(log) {
            self.raft.append_record(log, &[]);
        }
        if (self.deferred).is_hedge_due(self.raft.commit_index(), context.now_ms()) {
            self.send_deferred_appends(context);
        }
    }

    fn handle_ready(
        &mut self,
        context: &mut Context,
        log: &mut SharedLog,
        handle_decision: &mut impl FnMut(&mut Context, Decision),
    ) {
        let mut ready = self.raft.take_ready();
        assert!(
            ready.snapshot().is_empty(),
            "snapshots are installed outside raft-rs"
        );
        let mut position = 0;
        // After a restart, the stored commit index decides which configuration holds.
        if ready.must_sync()
            || self.raft.has_unapplied_membership()
            || self.is_active && self.raft.log().needs_record(log)
        {
            self.raft.append_record(log, ready.entries());
            position = log.end_position();
            if self.logged_term != self.raft.term() {
                self.logged_term = self.raft.term();
                self.term_position = position;
            }
        }
        // A heartbeat response promises nothing durable, so a slow fsync causes no election.
        let (mut heartbeat_responses, mut messages): (Vec<_>, Vec<_>) = ready
            .take_persisted_messages()
            .into_iter()
            .partition(|message| message.msg_type == MessageType::MsgHeartbeatResponse);
        // A retiring replica is deleted once all others report the commit of its removal, so that
        // report must be durable.
        if position > log.durable_position() || !self.unpersisted.is_empty() {
            (heartbeat_responses.iter_mut()).for_each(|message| message.commit = 0);
        }
        // raft-rs assumes that a leader's term is durable, but a sole voter leads before its fsync.
        // After a crash it would lead the same term again, with other entries than a learner has.
        if self.term_position > log.durable_position() {
            messages.extend(ready.take_messages());
        }
        self.send_raft_messages(context, ready.take_messages());
        self.send_raft_messages(context, heartbeat_responses);
        let number = ready.number();
        self.unpersisted.push_back(UnpersistedReady {
            position,
            number,
            messages,
        });
        for read in ready.take_read_states() {
            handle_decision(context, Decision::Read(read));
        }
        let committed_entries = ready.take_committed_entries();
        self.raft.finish_ready(ready);
        if self.raft.is_leader() && !committed_entries.is_empty() {
            self.record_fast_followers();
        }
        for entry in committed_entries {
            self.commit_entry(&entry);
            handle_decision(
                context,
                Decision::Commit(&entry, &self.state, &self.history),
            );
            self.raft.record_applied(entry.index);
        }
    }

    /// Sends the votes and acknowledgements whose log records are now fsynced.
    fn release_persisted(&mut self, context: &mut Context, log: &SharedLog) {
        while let Some(ready) = self
            .unpersisted
            .pop_front_if(|ready| ready.position <= log.durable_position())
        {
            self.raft.record_persisted(ready.number);
            self.send_raft_messages(context, ready.messages);
        }
    }

    fn send_raft_messages(&mut self, context: &mut Context, messages: Vec<eraftpb::Message>) {
        let mut due_messages = Vec::new();
        for message in messages {
            (self.deferred).route_message(message, context.now_ms(), |due| due_messages.push(due));
        }
        for message in due_messages {
            self.send_raft_message(context, message);
        }
    }

    fn send_deferred_appends(&mut self, context: &mut Context) {
        for append in Vec::from_iter(self.deferred.take_appends()) {
            self.send_raft_message(context, append);
        }
    }

    fn send_raft_message(&self, context: &mut Context, message: eraftpb::Message) {
        let destination = ReplicaId(message.to).node();
        let timelines = self.list_offered_timelines(&message);
        let mut message = RaftMessage::from_raft(message);
        message.timelines = timelines;
        context.send_message(destination, Message::Raft(self.group, message));
    }

    fn record_fast_followers(&mut self) {
        let has_acknowledged = |&voter: &u64| {
            let progress = self.raft.get_member(ReplicaId(voter));
            voter != self.id.0
                && progress
                    .is_some_and(|progress| progress.matched_index >= self.raft.commit_index())
        };
        let voters = self.state.voters.iter().map(|voter| voter.0);
        let required_count = raft::majority(voters.len()) - 1;
        let followers = voters.filter(has_acknowledged).collect();
        self.deferred.record_commit(followers, required_count);
    }

    fn commit_entry(&mut self, entry: &Entry) {
        self.history.record_entry(entry);
        match EntryKind::from_raft(entry) {
            EntryKind::Empty
            | EntryKind::Command
            | EntryKind::Intake
            | EntryKind::History
            | EntryKind::StreamLength => {}
            EntryKind::CloseIntake => self.state.phase = self.state.phase.max(Phase::IntakeClosed),
            EntryKind::Freeze => self.state.phase = Phase::Frozen,
            EntryKind::Membership => {
                (self.state.voters, self.state.learners) = self.raft.apply_membership(entry);
            }
        }
    }

    /// Makes the leader probe the replicas on `node`, because frames to it were lost.
    pub fn report_unreachable(&mut self, node: asterism_cluster_api::NodeId) {
        let members = self.state.voters.iter().chain(&self.state.learners);
        for member in members.filter(|member| member.node() == node) {
            self.raft.report_unreachable(*member);
        }
    }
}

#[cfg(test)]
mod tests;
