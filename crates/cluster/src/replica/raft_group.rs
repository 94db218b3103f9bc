//! The only module that reads or overwrites the internal state of raft-rs.
//!
//! It was checked against raft-rs 0.7.0. Each method that works around a behavior of that version
//! names the behavior, so that an update of the library needs a review of this file alone.

mod commit_timer;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, Message, MessageType};
use raft::{GetEntriesContext, Progress, ProgressState, RawNode, Ready, SnapshotStatus, StateRole};
use rand::{RngExt, rngs::StdRng};

use self::commit_timer::CommitTimer;
use crate::ids::{RaftGroupId, ReplicaId};
use crate::log::{EntryKind, LogTail, RaftLog, SharedLog};
use crate::tuning::HEARTBEAT_TICKS;

/// Elections start after 1 to 2 s without a leader.
pub(super) const ELECTION_TICKS: Range<usize> = 20..40;
/// A vote takes two fsyncs in sequence, so the timeout doubles with each failed election, up to this factor.
const MAX_ELECTION_BACKOFF: usize = 16;
/// The longest extension of an election after slow commits.
const MAX_VOTE_TICKS: usize = ELECTION_TICKS.start * MAX_ELECTION_BACKOFF;
/// With the message size, this bounds what a follower's catch-up reads from disk at once.
pub(super) const MAX_INFLIGHT_MESSAGE_COUNT: usize = 32;
/// The minimum time between two empty appends to a follower whose window is full.
const RETRANSMISSION_TICKS: u32 = 10;

/// One member's Raft state.
pub(super) struct RaftGroup {
    node: RawNode<RaftLog>,
    election_timeout_ticks: usize,
    /// The last term with a known leader, or that of the start.
    last_leader_term: u64,
    commit_timer: CommitTimer,
    /// The remaining ticks in which this member starts no election.
    campaign_delay_ticks: usize,
    /// By follower, the ticks until a heartbeat response may cause another append.
    retransmission_ticks: BTreeMap<u64, u32>,
}

/// What a leader knows of one member.
#[derive(Clone, Copy)]
pub(super) struct MemberProgress {
    pub matched_index: u64,
    pub commit_index: u64,
    /// Whether the member takes appends without a probe, or has every committed entry.
    pub is_replicating: bool,
    pub is_recently_active: bool,
}

impl RaftGroup {
    /// Continues after `applied_index`, to which `log` must be attached.
    pub fn new(
        group: RaftGroupId,
        id: ReplicaId,
        log: RaftLog,
        applied_index: u64,
        max_message_bytes: u64,
    ) -> raft::Result<Self> {
        let config = raft::Config {
            election_tick: ELECTION_TICKS.start,
            max_election_tick: ELECTION_TICKS.end * MAX_ELECTION_BACKOFF,
            heartbeat_tick: HEARTBEAT_TICKS as usize,
            applied: applied_index,
            max_size_per_msg: max_message_bytes,
            max_inflight_msgs: MAX_INFLIGHT_MESSAGE_COUNT,
            check_quorum: true,
            pre_vote: true,
            // Followers answer no request, so the next append or heartbeat is early enough.
            skip_bcast_commit: group != RaftGroupId::Metadata,
            ..raft::Config::new(id.0)
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, log, &logger)?;
        Ok(Self {
            last_leader_term: node.raft.term,
            node,
            election_timeout_ticks: 0,
            commit_timer: CommitTimer::default(),
            campaign_delay_ticks: 0,
            retransmission_ticks: BTreeMap::new(),
        })
    }
}

/// Roles and elections.
impl RaftGroup {
    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        let leader_id = self.node.raft.leader_id;
        (leader_id != raft::INVALID_ID).then_some(ReplicaId(leader_id))
    }

    pub fn is_voter(&self) -> bool {
        self.node.raft.promotable()
    }

    pub fn is_transferring_leadership(&self) -> bool {
        self.node.raft.lead_transferee.is_some()
    }

    /// Returns whether the leader has been silent for longer than the shortest election timeout.
    pub fn has_lease_expired(&self) -> bool {
        self.node.raft.election_elapsed > ELECTION_TICKS.start
    }

    /// Advances the election timer to the end of the leader's lease.
    pub fn expire_lease(&mut self) {
        let elapsed_ticks = &mut self.node.raft.election_elapsed;
        *elapsed_ticks = ELECTION_TICKS.start.max(*elapsed_ticks);
    }

    /// Advances the timers. Those of elections and heartbeats stand still unless `may_elect`.
    pub fn tick_timers(&mut self, rng: &mut StdRng, may_elect: bool) {
        self.retransmission_ticks.retain(|_, ticks| {
            *ticks -= 1;
            *ticks > 0
        });
        // raft-rs draws its timeout from the operating system, which no seed would reproduce.
        let raft = &mut self.node.raft;
        if raft.election_elapsed == 0 || self.election_timeout_ticks == 0 {
            self.election_timeout_ticks = rng.random_range(ELECTION_TICKS);
        }
        if raft.leader_id != raft::INVALID_ID {
            self.last_leader_term = raft.term;
        }
        // A pre-vote needs no fsync, and only one that reaches a majority starts a term.
        let failure_count = match raft.state {
            StateRole::PreCandidate => 0,
            _ => (raft.term - self.last_leader_term).saturating_sub(1),
        };
        let exponent = failure_count.min(MAX_ELECTION_BACKOFF.ilog2().into());
        let mut timeout_ticks = self.election_timeout_ticks << exponent;
        (self.commit_timer).handle_tick(
            raft.term,
            raft.raft_log.last_index(),
            raft.raft_log.committed,
        );
        // A vote needs the fsyncs of a majority, as a commit does, and a further term would discard it.
        let is_voting = raft.term > self.last_leader_term
            && raft.vote != raft::INVALID_ID
            && raft.state != StateRole::PreCandidate;
        if is_voting && self.commit_timer.last_ticks >= ELECTION_TICKS.end {
            let vote_ticks = (2 * self.commit_timer.last_ticks).min(MAX_VOTE_TICKS);
            timeout_ticks = timeout_ticks.max(self.election_timeout_ticks + vote_ticks);
        }
        raft.set_randomized_election_timeout(timeout_ticks);
        self.campaign_delay_ticks = self.campaign_delay_ticks.saturating_sub(1);
        if may_elect && (self.campaign_delay_ticks == 0 || self.leader().is_some()) {
            self.node.tick();
        }
    }

    /// Makes a leader send its heartbeats now, unless it has in this tick. raft-rs has no setter
    /// for that timer, so this ticks it with the election timer stopped.
    pub fn expire_heartbeat_timer(&mut self) {
        while self.is_leader() && self.node.raft.heartbeat_elapsed() > 0 {
            let election_ticks = std::mem::take(&mut self.node.raft.election_elapsed);
            self.node.tick();
            self.node.raft.election_elapsed = election_ticks;
        }
    }

    /// A campaign starts with a pre-vote, so a failed one disturbs nobody.
    pub fn start_campaign(&mut self) {
        let _ = self.node.campaign();
    }

    pub fn transfer_leadership(&mut self, successor: ReplicaId) {
        self.node.transfer_leader(successor.0);
    }

    /// Lets the others elect a leader. Unlike a transfer, this needs no follower that has caught up.
    ///
    /// Each append that is still queued would reset a follower's election timer. So this starts the
    /// next term, and announces it with the empty response that raft-rs sends to a stale leader.
    pub fn yield_leadership(&mut self) {
        let raft = &mut self.node.raft;
        let (from, term) = (raft.id, raft.term + 1);
        raft.become_follower(term, raft::INVALID_ID);
        let members = raft.prs().iter().filter(|(id, _)| **id != from);
        let responses: Vec<_> = members
            .map(|(&to, _)| Message {
                msg_type: MessageType::MsgAppendResponse,
                from,
                to,
                term,
                ..Message::default()
            })
            .collect();
        raft.msgs.extend(responses);
        self.campaign_delay_ticks = 3 * ELECTION_TICKS.end;
    }

    pub fn step_down(&mut self) {
        let term = self.term();
        self.node.raft.become_follower(term, raft::INVALID_ID);
    }
}

/// Messages, and the output that they cause.
impl RaftGroup {
    /// Ignores a message whose sender is not a member.
    pub fn handle_message(&mut self, message: Message) {
        let (sender, is_probe_accepted) = (message.from, self.accepts_empty_probe(&message));
        if !self.would_split_vote(&message) {
            let _ = self.node.step(message);
        }
        if is_probe_accepted && let Some(progress) = self.node.raft.mut_prs().get_mut(sender) {
            progress.become_replicate();
            self.node.raft.send_append(sender);
        }
    }

    /// raft-rs ends a probe only if its response raises the matched index.
    fn accepts_empty_probe(&self, message: &Message) -> bool {
        message.msg_type == MessageType::MsgAppendResponse
            && !message.reject
            && message.term == self.term()
            && self.is_leader()
            && (self.node.raft.prs().get(message.from)).is_some_and(|progress| {
                progress.state == ProgressState::Probe
                    && (progress.matched, progress.next_idx - 1) == (message.index, message.index)
            })
    }

    /// raft-rs lets two members that time out together grant each other's pre-vote. Each then votes
    /// for itself, which costs another timeout. So with equal logs, the lower ID ignores the other.
    fn would_split_vote(&self, message: &Message) -> bool {
        let raft = &self.node.raft;
        message.msg_type == MessageType::MsgRequestPreVote
            && raft.state == StateRole::PreCandidate
            && raft.election_elapsed <= 1
            && message.from > raft.id
            && (message.log_term, message.index) == (raft.raft_log.last_term(), self.last_index())
    }

    /// raft-rs answers each heartbeat response with an append, even if the follower's window is full.
    /// Those appends can saturate the link with duplicates, so such a follower gets an empty one. Its
    /// response shows whether an earlier append was lost.
    pub fn handle_heartbeat_response(&mut self, message: Message) {
        let follower = message.from;
        let probe = (self.is_leader() && message.term == self.term())
            .then(|| self.create_empty_probe(follower));
        let mut saved_state = None;
        if let Some(probe) = probe.flatten()
            && let Some(progress) = self.node.raft.mut_prs().get_mut(follower)
        {
            // In the snapshot state, the response counts for reads and liveness only.
            saved_state = Some((progress.state, progress.paused));
            progress.state = ProgressState::Snapshot;
            self.retransmission_ticks
                .entry(follower)
                .or_insert_with(|| {
                    self.node.raft.msgs.push(probe);
                    RETRANSMISSION_TICKS
                });
        }
        self.handle_message(message);
        if let Some(saved_state) = saved_state
            && let Some(progress) = self.node.raft.mut_prs().get_mut(follower)
        {
            (progress.state, progress.paused) = saved_state;
        }
    }

    /// Returns `None` if `follower` may get entries, or needs a snapshot.
    fn create_empty_probe(&self, follower: u64) -> Option<Message> {
        let progress = (self.node.raft.prs().get(follower))
            .filter(|progress| progress.is_paused() && progress.state != ProgressState::Snapshot)?;
        let index = progress.next_idx - 1;
        let log = &self.node.raft.raft_log;
        let is_in_log = (log.first_index() - 1..=log.last_index()).contains(&index);
        Some(Message {
            msg_type: MessageType::MsgAppend,
            from: self.node.raft.id,
            to: follower,
            term: self.term(),
            index,
            log_term: is_in_log.then(|| log.term(index))?.ok()?,
            commit: self.commit_index(),
            ..Message::default()
        })
    }

    pub fn report_unreachable(&mut self, member: ReplicaId) {
        self.node.report_unreachable(member.0);
    }

    /// Returns the size of the entries that the next poll adds to [`Self::log`].
    pub fn get_proposed_bytes(&self) -> u64 {
        self.node.raft.raft_log.unstable.entries_size as u64
    }

    pub fn has_ready(&self) -> bool {
        self.node.has_ready()
    }

    /// Pass the value to [`Self::finish_ready`] before any other input.
    pub fn take_ready(&mut self) -> Ready {
        self.node.ready()
    }

    /// The entries of `ready` must be in the log, and need not be durable.
    pub fn finish_ready(&mut self, ready: Ready) {
        self.node.advance_append_async(ready);
    }

    pub fn record_persisted(&mut self, ready_number: u64) {
        self.node.on_persist_ready(ready_number);
    }

    pub fn record_applied(&mut self, index: u64) {
        self.node.advance_apply_to(index);
    }

    /// A later `Ready` has `read_id` and the commit index, once a majority confirms the leadership.
    pub fn request_read_index(&mut self, read_id: u64) {
        self.node.read_index(read_id.to_le_bytes().to_vec());
    }

    pub fn has_pending_reads(&self) -> bool {
        self.node.raft.pending_read_count() > 0
    }
}

/// The log.
impl RaftGroup {
    pub fn log(&self) -> &RaftLog {
        self.node.store()
    }

    pub fn log_mut(&mut self) -> &mut RaftLog {
        self.node.mut_store()
    }

    pub fn first_index(&self) -> u64 {
        self.node.raft.raft_log.first_index()
    }

    pub fn last_index(&self) -> u64 {
        self.node.raft.raft_log.last_index()
    }

    pub fn commit_index(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    pub fn persisted_index(&self) -> u64 {
        self.node.raft.raft_log.persisted
    }

    pub fn get_tail(&self) -> LogTail {
        LogTail {
            term: self.node.raft.raft_log.last_term(),
            index: self.last_index(),
        }
    }

    pub fn get_entry_term(&self, index: u64) -> Option<u64> {
        raft::Storage::term(self.log(), index).ok()
    }

    /// Returns the entries after the last [`Self::record_applied`]. Only resident payloads are certain.
    pub fn list_unapplied_entries(&self) -> Vec<Entry> {
        let log = &self.node.raft.raft_log;
        (log.entries(log.applied + 1, None, GetEntriesContext::empty(false)))
            .expect("the log holds every entry after the last checkpoint")
    }

    pub fn has_committed_in_term(&self) -> bool {
        self.node.raft.commit_to_current_term()
    }

    /// Returns the index of the new entry, unless raft-rs drops the proposal.
    pub fn propose_entry(&mut self, kind: EntryKind, data: Bytes) -> Option<u64> {
        assert!(self.is_leader(), "a follower would forward the proposal");
        let context = kind.to_context().to_vec();
        self.node.propose(context, data.into()).ok()?;
        Some(self.last_index())
    }

    /// Queues a record of the term, the vote, the commit index and `entries` in `log`.
    pub fn append_record(&mut self, log: &mut SharedLog, entries: &[Entry]) {
        let state = self.node.raft.hard_state();
        self.log_mut().append_entries(log, &state, entries);
    }

    /// Continues the append that waited for entries from the disk.
    pub fn resume_append(&mut self, token: GetEntriesContext) {
        self.node.on_entries_fetched(token);
    }
}

/// Membership.
impl RaftGroup {
    pub fn get_member(&self, member: ReplicaId) -> Option<MemberProgress> {
        let progress = self.node.raft.prs().get(member.0)?;
        Some(self.describe_member(progress))
    }

    pub fn iterate_members(&self) -> impl Iterator<Item = (ReplicaId, MemberProgress)> {
        let members = self.node.raft.prs().iter();
        members.map(|(&id, progress)| (ReplicaId(id), self.describe_member(progress)))
    }

    fn describe_member(&self, progress: &Progress) -> MemberProgress {
        MemberProgress {
            matched_index: progress.matched,
            commit_index: progress.committed_index,
            // raft-rs keeps probing a follower that has every entry until there is a new one.
            is_replicating: progress.state == ProgressState::Replicate
                || progress.matched >= self.commit_index(),
            is_recently_active: progress.recent_active,
        }
    }

    /// Makes the leader offer its snapshot again, if `member` has not answered the last offer.
    pub fn repeat_snapshot_offer(&mut self, member: ReplicaId) {
        let progress = self.node.raft.prs().get(member.0);
        if progress.is_some_and(|progress| progress.state == ProgressState::Snapshot) {
            self.node.report_snapshot(member.0, SnapshotStatus::Failure);
        }
    }

    pub fn can_change_membership(&self) -> bool {
        !self.node.raft.has_pending_conf() && self.node.raft.apply_to_current_term()
    }

    /// Returns whether the log has a committed change of membership that is not applied. raft-rs
    /// reports its commit to the leader at once, but omits it from each `Ready` until it is durable.
    pub fn has_unapplied_membership(&self) -> bool {
        let indexes = self.node.raft.raft_log.applied + 1..self.commit_index() + 1;
        let mut entries = self.log().iterate_entries(indexes, u64::MAX);
        entries.any(|entry| entry.kind() == EntryKind::Membership)
    }

    /// Returns whether every member knows that the last change of membership is committed.
    pub fn is_membership_settled(&self) -> bool {
        let raft = &self.node.raft;
        let mut members = self.iterate_members();
        !raft.has_pending_conf()
            && members.all(|(_, member)| member.commit_index >= raft.pending_conf_index)
    }

    /// raft-rs drops the proposal during a leadership transfer, so the caller must repeat it.
    pub fn propose_membership(&mut self, change_type: ConfChangeType, member: ReplicaId) {
        let change = ConfChange {
            change_type,
            node_id: member.0,
            ..ConfChange::default()
        };
        let _ = self.node.propose_conf_change(Vec::new(), change);
    }

    /// Applies a committed change of membership, and returns the voters and the learners.
    pub fn apply_membership(&mut self, entry: &Entry) -> (Vec<ReplicaId>, Vec<ReplicaId>) {
        let change: ConfChange = protobuf::Message::parse_from_bytes(&entry.data)
            .expect("raft-rs parsed the change when it was proposed");
        let configuration = (self.node.apply_conf_change(&change))
            .expect("a leader proposes one valid change at a time");
        // A replica can win an election before its own removal commits. raft-rs lets it lead on,
        // and then panics at its next commit.
        if self.is_leader() && !self.is_voter() {
            self.step_down();
        }
        let convert = |ids: Vec<u64>| ids.into_iter().map(ReplicaId).collect();
        (
            convert(configuration.voters),
            convert(configuration.learners),
        )
    }
}
