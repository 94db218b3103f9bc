//! Detects a replica whose job, log or links make no progress, although it still exchanges heartbeats.
//!
//! Such a replica keeps voting, but gives up the leadership. A long computation stalls every replica
//! of the group, so they refuse each other's leadership, and none of them blames its disk.

use std::collections::VecDeque;

use asterism_cluster_api::NodeId;

use super::Replica;
use crate::context::Context;
use crate::ids::RaftGroupId;
use crate::job::JobQueue;
use crate::message::ReplicaProgress;
use crate::peers::PeerTable;
use crate::time::Interval;
use crate::tuning::TICK_INTERVAL_MS;

/// A leader resigns once a job has run this long.
const JOB_TIMEOUT_MS: u64 = 10_000;
/// Shorter, because a follower starts the same job later than its leader.
const SUCCESSOR_JOB_TIMEOUT_MS: u64 = JOB_TIMEOUT_MS / 2;
/// A refused transfer blocks proposals for a second.
const RESIGNATION_INTERVAL_MS: u64 = 10_000;
/// The disk counts as failing if the job still runs this long after a working peer has applied its entries.
const DISK_TIMEOUT_MS: u64 = 60_000;
/// An entry is late if the local fsync ends this long after a majority of other voters has it.
const FSYNC_LAG_TICKS: u64 = 2000 / TICK_INTERVAL_MS;
/// A leader resigns after this many late entries in sequence, which are at most the interval apart.
const MAX_LATE_ENTRY_COUNT: u32 = 3;
/// A single entry that is this late makes a leader resign.
const MAX_FSYNC_LAG_TICKS: u64 = 10_000 / TICK_INTERVAL_MS;
const LATE_ENTRY_INTERVAL_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct StallDetector {
    resignation_interval: Interval,
    /// When a peer was first seen to have applied the entries of the overdue job.
    peer_finish_ms: Option<u64>,
    unpersisted_entry: Option<UnpersistedEntry>,
    /// Each commit index that is not fsynced, with the tick at which it was first seen.
    unpersisted_commits: VecDeque<(u64, u64)>,
    late_entry_count: u32,
    last_late_entry_ms: u64,
}

/// A committed entry that this replica has not fsynced.
struct UnpersistedEntry {
    index: u64,
    /// Ticks do not count a pause of the whole process.
    commit_tick: u64,
    is_late: bool,
}

impl Replica {
    /// Acts on an overdue job. Returns whether it shows that the disk hangs.
    pub(super) fn tick_stall(
        &mut self,
        context: &Context,
        get_progress: impl Fn(NodeId) -> Option<ReplicaProgress>,
    ) -> bool {
        let now_ms = context.now_ms();
        self.consensus.is_stalled = self.has_overdue_job(context, SUCCESSOR_JOB_TIMEOUT_MS);
        if !self.has_overdue_job(context, JOB_TIMEOUT_MS) {
            self.stall.peer_finish_ms = None;
            return false;
        }
        self.membership.postpone_leadership_request(now_ms);
        if self.poll_resignation(now_ms) {
            tracing::warn!(group = %self.group, "resigning, because a job has run for over {JOB_TIMEOUT_MS} ms");
        }
        let (log, index) = (self.consensus.raft.log(), self.apply_queue.dispatched_index);
        let has_finished = |progress: ReplicaProgress| {
            progress.rate_bytes_per_s > 0
                && progress.index >= index
                && progress.unapplied_bytes + log.get_bytes_after(progress.index)
                    <= log.get_bytes_after(index)
        };
        if (self.iterate_member_nodes().filter_map(get_progress)).any(has_finished) {
            self.stall.peer_finish_ms.get_or_insert(now_ms);
        }
        (self.stall.peer_finish_ms).is_some_and(|time_ms| now_ms >= time_ms + DISK_TIMEOUT_MS)
    }

    /// Moves the leadership to a node with better links. It moves only to a lower penalty, so a
    /// congestion of all links moves none.
    pub(super) fn tick_links(&mut self, context: &Context, peers: &mut PeerTable) {
        let now_ms = context.now_ms();
        let has_faster_majority = peers.has_faster_majority(self.voters(), now_ms);
        if !has_faster_majority && !peers.is_worse_link_end(now_ms) {
            return;
        }
        let successors = self
            .voters()
            .iter()
            .filter_map(|&voter| Some((peers.get_successor_penalty(voter.node(), now_ms)?, voter)));
        if !has_faster_majority && successors.clone().next().is_none() {
            return;
        }
        let successor = successors
            .filter(|&(_, voter)| self.consensus.is_follower_current(voter))
            .min();
        self.membership.postpone_leadership_request(now_ms);
        if !self.is_leader() {
            return;
        }
        if has_faster_majority {
            tracing::warn!(group = %self.group, "stepping down, because the links to the peers are slow or broken");
            self.consensus.raft.yield_leadership();
        } else if let Some((_, successor)) = successor
            && (self.stall.resignation_interval).poll_due(now_ms, RESIGNATION_INTERVAL_MS)
        {
            tracing::warn!(group = %self.group, node = %successor.node(), "transferring the leadership, because a link to a peer is slow or broken");
            self.consensus.raft.transfer_leadership(successor);
        } else {
            return;
        }
        if peers.has_slow_link() {
            peers.start_leadership_backoff(now_ms);
        }
    }

    /// Moves the leadership to a voter that can use the report log's store, if this node cannot. Only
    /// a leader logs the metadata and a shard's secrets, and scans the log.
    pub(super) fn tick_store_access(&mut self, context: &Context, peers: &PeerTable) {
        if !self.is_leader() || !context.store_calls.access.is_isolated() {
            return;
        }
        let now_ms = context.now_ms();
        let successors = self.voters().iter().copied().filter(|&voter| {
            peers.has_store_access(voter.node(), now_ms)
                && self.consensus.is_follower_current(voter)
        });
        // A successor may refuse, so the choice varies with the attempt, and with the group.
        let successors = Vec::from_iter(successors);
        let shard_index = match self.group {
            RaftGroupId::Metadata => 0,
            RaftGroupId::Shard(_, shard) => u64::from(shard.0),
        };
        let attempt_index = now_ms / RESIGNATION_INTERVAL_MS + shard_index;
        if !successors.is_empty()
            && (self.stall.resignation_interval).poll_due(now_ms, RESIGNATION_INTERVAL_MS)
        {
            let successor = successors[attempt_index as usize % successors.len()];
            tracing::warn!(group = %self.group, node = %successor.node(), "transferring the leadership, because this node cannot use the report log's store");
            self.consensus.raft.transfer_leadership(successor);
        }
    }

    /// Resigns if the other voters keep committing long before this replica's fsync. A leader applies
    /// only what it has fsynced, so its reads would time out. A majority is never that late.
    pub(super) fn tick_fsync_lag(&mut self, context: &Context, peers: &mut PeerTable) {
        let (now_ms, stall, raft) = (context.now_ms(), &mut self.stall, &self.consensus.raft);
        let persisted_entry =
            (stall.unpersisted_entry).take_if(|entry| entry.index <= raft.persisted_index());
        if persisted_entry.is_some_and(|entry| !entry.is_late)
            || now_ms >= stall.last_late_entry_ms + LATE_ENTRY_INTERVAL_MS
        {
            stall.late_entry_count = 0;
        }
        let commits = &mut stall.unpersisted_commits;
        commits.retain(|&(index, _)| index > raft.persisted_index());
        if raft.persisted_index() >= raft.commit_index() {
            return;
        }
        if commits
            .back()
            .is_none_or(|&(index, _)| index < raft.commit_index())
            && commits.len() < MAX_FSYNC_LAG_TICKS as usize
        {
            commits.push_back((raft.commit_index(), context.tick_count));
        }
        // An entry that has missed the previous write is older than `unpersisted_entry`.
        let oldest_tick = commits
            .front()
            .map_or(context.tick_count, |&(_, tick)| tick);
        let entry = stall.unpersisted_entry.get_or_insert(UnpersistedEntry {
            index: raft.commit_index(),
            commit_tick: context.tick_count,
            is_late: false,
        });
        if context.tick_count < entry.commit_tick + FSYNC_LAG_TICKS {
            return;
        }
        stall.late_entry_count += u32::from(!entry.is_late);
        (entry.is_late, stall.last_late_entry_ms) = (true, now_ms);
        if stall.late_entry_count < MAX_LATE_ENTRY_COUNT
            && context.tick_count < oldest_tick + MAX_FSYNC_LAG_TICKS
        {
            return;
        }
        self.membership.postpone_leadership_request(now_ms);
        if self.poll_resignation(now_ms) {
            tracing::warn!(group = %self.group, "resigning, because the log's fsync is slower than that of a majority");
            peers.start_leadership_backoff(now_ms);
        }
    }

    /// Returns whether a transfer has started. Only that starts the interval, because no follower
    /// counts as active just after a quorum check, whose period divides the interval.
    fn poll_resignation(&mut self, now_ms: u64) -> bool {
        let interval = &mut self.stall.resignation_interval;
        interval.is_due(now_ms)
            && self.consensus.resign_leadership()
            && interval.poll_due(now_ms, RESIGNATION_INTERVAL_MS)
    }

    fn has_overdue_job(&self, context: &Context, timeout_ms: u64) -> bool {
        self.is_active()
            && (context.has_overdue_job(JobQueue::Replica(self.group), timeout_ms)
                || self.consensus.is_fetching
                    && context.has_overdue_job(JobQueue::Transfer, timeout_ms))
    }
}
