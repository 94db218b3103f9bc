//! The replicas of a node ([`ReplicaSet`]), each a member of one Raft group ([`Replica`]).
//!
//! An entry passes two stages. When it *commits*, the node's thread applies its effect on
//! membership and on the intake phase, and answers the collector. Then a job *applies* it to the
//! state machine. So a reveal, spill or checkpoint never delays an acknowledgement.

mod apply;
mod backlog_limit;
mod catch_up;
mod channel_ends;
mod channels;
mod consensus;
mod credit;
mod deferred_appends;
mod deferred_intakes;
mod exchange_schedule;
mod history;
mod idle;
mod membership;
mod raft_group;
mod recovery;
mod replay;
mod requests;
mod set;
mod stall;

use std::path::PathBuf;
use std::sync::Arc;

use asterism_cluster_api::NodeId;
use asterism_shard::{ShardIdentity, ShardProgress};
use asterism_storage::{FileSet, Result, StorageError};

use backlog_limit::BacklogLimit;
use consensus::Decision;
use credit::{Credit, Throttle};
pub(crate) use deferred_intakes::IntakeRequest;
use raft_group::RaftGroup;
pub(crate) use set::ReplicaSet;

use crate::checkpoint::{Checkpoint, Phase};
use crate::context::Context;
use crate::history::HistoryCheck;
use crate::ids::{RaftGroupId, ReplicaId};
use crate::log::{EntryKind, LogTail, RaftLog, SharedLog};
use crate::message::RaftMessage;
use crate::metadata::{Metadata, ShardLoad};
use crate::tuning::Tuning;

pub(crate) struct Replica {
    pub group: RaftGroupId,
    pub id: ReplicaId,
    pub directory: PathBuf,
    /// The last durable checkpoint.
    pub checkpoint: Checkpoint,
    /// The files of an open shard, which only a job may use.
    pub shard_files: Option<FileSet>,
    /// The end of the log that the replica has started with.
    initial_last_index: u64,
    is_reopen_requested: bool,
    idle_since_ms: Option<u64>,
    pub consensus: consensus::Consensus,
    apply_queue: apply::ApplyQueue,
    requests: requests::PendingRequests,
    deferred_intakes: deferred_intakes::DeferredIntakes,
    pub channels: channels::Channels,
    history_check: HistoryCheck,
    /// [`crate::metadata::EpochRecord::is_incomplete`] at this leader's last tick.
    is_epoch_stopped: bool,
    /// True if `recover` has promoted a survivor of this shard, and the epoch has no report log.
    is_audited: bool,
    rate_meter: catch_up::RateMeter,
    stall: stall::StallDetector,
    throttle: Throttle,
    backlog_limit: BacklogLimit,
    /// Present while the replica is withdrawn from its group for a recovery.
    recovery: Option<recovery::Recovery>,
    pub membership: membership::Membership,
    /// The applied progress of a shard.
    pub progress: ShardProgress,
    pub load: ShardLoad,
    /// The applied state of the metadata group.
    pub metadata: Option<Arc<Metadata>>,
    pub snapshot: SnapshotState,
}

/// The progress of replacing a replica's state by a snapshot.
pub(crate) enum SnapshotState {
    Unneeded,
    /// The leader on this node no longer has the entries that the replica lacks.
    Needed(NodeId),
    /// The files are being written to this file set.
    Downloading(u64),
    Downloaded(Checkpoint),
}

impl Replica {
    /// Creates a replica that continues from `checkpoint`. It becomes active once its first job
    /// has made the checkpoint's manifest durable and opened the state machine.
    pub fn new(
        group: RaftGroupId,
        id: ReplicaId,
        directory: PathBuf,
        identity: Option<ShardIdentity>,
        checkpoint: Checkpoint,
        mut log: RaftLog,
        tuning: &Tuning,
    ) -> Result<Self> {
        let index = checkpoint.index;
        if !log.attach_checkpoint(index, checkpoint.term, checkpoint.state.to_configuration()) {
            let reason = format!("the log does not continue from checkpoint index {index}");
            return Err(StorageError::corrupt(directory, reason));
        }
        let raft = RaftGroup::new(group, id, log, index, tuning.get_max_message_bytes())
            .map_err(|error| StorageError::corrupt(&directory, error.to_string()))?;
        Ok(Self {
            group,
            id,
            shard_files: None,
            is_reopen_requested: false,
            initial_last_index: raft.last_index(),
            idle_since_ms: None,
            consensus: consensus::Consensus::new(group, id, raft, &checkpoint),
            apply_queue: apply::ApplyQueue::new(identity, &checkpoint),
            requests: requests::PendingRequests::default(),
            deferred_intakes: Default::default(),
            channels: channels::Channels::new(identity.map_or(0, |identity| identity.shard_count)),
            history_check: HistoryCheck::default(),
            is_epoch_stopped: false,
            is_audited: false,
            rate_meter: Default::default(),
            stall: Default::default(),
            throttle: Throttle::default(),
            backlog_limit: BacklogLimit::new(tuning),
            recovery: None,
            membership: Default::default(),
            progress: ShardProgress::default(),
            load: ShardLoad::default(),
            metadata: None,
            snapshot: SnapshotState::Unneeded,
            directory,
            checkpoint,
        })
    }

    /// Returns whether the replica must be replaced by [`Self::reopen`], and is quiescent.
    pub fn is_reopen_due(&self, now_ms: u64) -> bool {
        self.needs_reopen()
            && self.apply_queue.is_quiescent(now_ms)
            && self.consensus.is_persisted()
    }

    /// Replays the log from the last checkpoint, which writes a finished shard's results again.
    pub fn request_reopen(&mut self) {
        self.is_reopen_requested = true;
    }

    /// While this holds, the files of `self.checkpoint` may have been replaced.
    pub fn needs_reopen(&self) -> bool {
        self.is_reopen_requested
            || self.apply_queue.has_failed()
            || matches!(self.snapshot, SnapshotState::Downloaded(_))
    }

    /// Restarts the replica from a downloaded snapshot, or from its last checkpoint. `manifest` is
    /// the one on disk, if that was read.
    pub fn reopen(mut self, context: &mut Context, manifest: Option<Checkpoint>) -> Result<Self> {
        self.stop(context);
        let checkpoint = match self.snapshot {
            SnapshotState::Downloaded(checkpoint) => checkpoint,
            _ => manifest.unwrap_or(self.checkpoint),
        };
        let empty_log = RaftLog::new(self.group, self.id);
        let log = std::mem::replace(self.consensus.raft.log_mut(), empty_log);
        let replica = Self::new(
            self.group,
            self.id,
            self.directory,
            self.apply_queue.identity,
            checkpoint,
            log,
            &context.tuning,
        )?;
        // The other replicas must keep retaining the log while a snapshot is opened.
        Ok(Self {
            rate_meter: self.rate_meter,
            ..replica
        })
    }

    /// Fails the pending requests and releases the state machine.
    pub fn stop(&mut self, context: &mut Context) {
        self.requests.fail_all(context);
        self.deferred_intakes.fail_all(context);
        self.apply_queue.release_worker(self.group, context);
    }

    /// Activates or suspends the replica. `is_allowed` is false while its disk cannot take writes.
    pub fn update_activity(&mut self, is_allowed: bool, should_pause: bool) {
        let is_operable = is_allowed
            && self.apply_queue.is_open()
            && !self.needs_reopen()
            && self.recovery.is_none();
        let is_active = is_operable && !should_pause;
        self.consensus.is_paused = is_operable && should_pause;
        if self.consensus.is_active && !is_active {
            self.consensus.raft.step_down();
        }
        self.consensus.is_active = is_active;
    }

    pub fn suspend_activity(&mut self) {
        self.update_activity(false, false);
    }

    /// Returns false, and ignores `message`, if it proves that the group's history has forked.
    pub fn handle_raft_message(&mut self, mut message: RaftMessage) -> Result<bool> {
        let timelines = std::mem::take(&mut message.timelines);
        if let Some(message) =
            (message.into_raft()).filter(|message| self.admits_term(message.term))
        {
            if self.consensus.is_from_fork(&message, &timelines) {
                return Ok(false);
            }
            (self.consensus).handle_message(message, &mut self.snapshot, &self.directory)?;
        }
        Ok(true)
    }

    /// Processes the output of Raft. Returns whether this replica gained or lost the leadership.
    fn poll_consensus(&mut self, context: &mut Context, log: &mut SharedLog) -> bool {
        let has_changed = self.consensus.poll_leadership();
        if has_changed {
            // Another leader's entries may commit at the indexes of the pending proposals.
            self.requests.fail_all(context);
            self.deferred_intakes.fail_all(context);
            self.channels.reset();
            self.history_check = HistoryCheck::default();
        }
        self.consensus.poll_timeline(&mut context.rng);
        self.consensus
            .poll_output(context, log, |context, decision| match decision {
                Decision::Read(read) => self.requests.confirm_read(&read.request_ctx, read.index),
                Decision::Commit(entry, state, history) => {
                    let kind = EntryKind::from_raft(entry);
                    self.apply_queue.record_commit(entry.index, kind, state);
                    // Of a shard's commands, only secrets have a caller.
                    let is_command = kind == EntryKind::Command && self.group.epoch().is_some();
                    if kind == EntryKind::Intake || is_command {
                        let position = history.timelines.find_position(entry.index);
                        (self.requests).complete_intake(
                            context,
                            self.group,
                            entry.index,
                            state.phase == Phase::Open
                                || is_command && state.phase != Phase::Frozen,
                            position,
                        );
                    }
                }
            });
        self.answer_history_checks(context);
        has_changed
    }

    pub fn is_caught_up(&self) -> bool {
        self.consensus.is_caught_up()
    }

    pub fn iterate_member_nodes(&self) -> impl Iterator<Item = NodeId> {
        let members = self
            .consensus
            .state
            .voters
            .iter()
            .chain(&self.consensus.state.learners);
        members.map(|member| member.node())
    }

    pub fn has_member(&self, node: NodeId) -> bool {
        self.iterate_member_nodes().any(|other| other == node)
    }

    pub fn is_active(&self) -> bool {
        self.consensus.is_active
    }

    /// A recovery freezes a shard that has counts for lost rows, so skipping those is no defect.
    pub fn has_skipped_data(&self) -> bool {
        self.progress.counters.malformed_messages > 0 && self.consensus.state.phase != Phase::Frozen
    }

    pub fn term(&self) -> u64 {
        self.consensus.raft.term()
    }

    pub fn is_leader(&self) -> bool {
        self.consensus.raft.is_leader()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.consensus.raft.leader().map(ReplicaId::node)
    }

    pub fn voters(&self) -> &[ReplicaId] {
        &self.consensus.state.voters
    }

    pub fn get_log_tail(&self) -> LogTail {
        self.consensus.raft.get_tail()
    }

    /// The index through which this replica knows its log to be committed.
    pub fn commit_index(&self) -> u64 {
        self.consensus.raft.commit_index()
    }

    /// Returns the bytes that the replica has yet to apply, process or deliver.
    pub fn get_backlog_bytes(&self) -> u64 {
        self.get_unapplied_bytes() + self.progress.backlog_bytes
    }

    /// Returns the part of the backlog that is in memory.
    fn get_resident_bytes(&self, tuning: &Tuning) -> u64 {
        self.get_unapplied_bytes()
            .min(self.get_entry_cache_bytes(tuning))
            + self.progress.backlog_bytes
    }

    fn get_entry_cache_bytes(&self, tuning: &Tuning) -> u64 {
        // A small credit can be cached whole, with the deliveries that overdraw it.
        let max_bytes = tuning.entry_cache_bytes;
        max_bytes.min(self.backlog_limit.scale_buffer(tuning, 4 * max_bytes))
    }

    pub fn get_credit(&self) -> Credit {
        // A burst of requests is proposed before the log gets any of them.
        let unapplied_bytes = self.get_unapplied_bytes() + self.consensus.raft.get_proposed_bytes();
        let log = self.consensus.raft.log();
        let pending_bytes = self.progress.backlog_bytes;
        Credit::new(
            &self.backlog_limit,
            unapplied_bytes,
            pending_bytes,
            &self.throttle,
            log,
        )
    }

    fn get_unapplied_bytes(&self) -> u64 {
        self.consensus
            .raft
            .log()
            .get_bytes_after(self.apply_queue.applied_index)
    }

    /// Returns the oldest position of `log` that the replica needs.
    pub fn get_needed_position(&self, log: &SharedLog) -> u64 {
        // Until the replica is open, the manifest on disk may be older than `self.checkpoint`.
        if !self.apply_queue.is_open() {
            return 0;
        }
        self.consensus
            .raft
            .log()
            .get_needed_position()
            .unwrap_or(log.end_position())
    }
}
