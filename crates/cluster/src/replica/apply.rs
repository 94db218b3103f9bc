//! Feeds committed entries and reads to the worker, one job at a time, and truncates the log.

use std::collections::VecDeque;

use asterism_shard::ShardIdentity;
use asterism_storage::Result;

use super::Replica;
use crate::checkpoint::{Checkpoint, GroupState};
use crate::context::Context;
use crate::disk_monitor::DiskMonitor;
use crate::ids::RaftGroupId;
use crate::job::{Task, Worker, WorkerInput, WorkerOutput, WorkerSource};
use crate::log::{EntryKind, SharedLog};
use crate::metadata::ResultId;
use crate::resource_budget::DiskUse;
use crate::tuning::MIB;

const MAX_JOB_BYTES: u64 = 2 * MIB;
const REOPEN_DELAY_MS: u64 = 1000;
/// A replica with low traffic writes a checkpoint when it keeps this many checkpoint intervals of the shared
/// log alive.
const MAX_SHARED_LOG_INTERVAL_COUNT: u64 = 8;
/// A checkpoint rewrites the whole backlog, so this multiple of it in log bytes must amortize that.
/// It applies up to `backlog_limit_bytes`, which bounds the retained log (`journal/deep-cost.md`).
const LOG_BYTES_PER_BACKLOG_BYTE: u64 = 8;
/// The metadata is small, and a restart replays each change by copying it.
const METADATA_CHECKPOINT_INTERVAL_BYTES: u64 = 32 << 10;

pub(super) struct ApplyQueue {
    pub identity: Option<ShardIdentity>,
    worker: WorkerState,
    is_open: bool,
    pub committed_index: u64,
    pub dispatched_index: u64,
    pub applied_index: u64,
    /// The last entry with a visible effect. An intake has none before the next exchange, so it
    /// does not wake the worker by itself.
    apply_trigger_index: u64,
    needs_maintenance: bool,
    /// See [`asterism_shard::Shard::get_max_reveal_bytes`].
    pub max_reveal_bytes: u64,
    /// See [`asterism_shard::Shard::get_unsaved_bytes`].
    pub unsaved_bytes: u64,
    /// The disk space that the running job has claimed for a checkpoint.
    pub checkpoint_claim_bytes: u64,
    /// The metadata before this index may have the key of an epoch that is closed now.
    last_close_index: u64,
    /// The next job writes a checkpoint, unless the last one has at least this index.
    min_checkpoint_index: u64,
    /// The state after the entry at `dispatched_index`.
    dispatched_state: GroupState,
    /// The later committed states, by index.
    state_changes: VecDeque<(u64, GroupState)>,
}

enum WorkerState {
    Unopened,
    Idle(Box<Worker>),
    Running,
    Failed { retry_ms: u64 },
}

impl ApplyQueue {
    pub fn new(identity: Option<ShardIdentity>, checkpoint: &Checkpoint) -> Self {
        let index = checkpoint.index;
        Self {
            identity,
            worker: WorkerState::Unopened,
            is_open: false,
            committed_index: index,
            dispatched_index: index,
            applied_index: index,
            apply_trigger_index: index,
            needs_maintenance: false,
            max_reveal_bytes: 0,
            unsaved_bytes: 0,
            checkpoint_claim_bytes: 0,
            last_close_index: 0,
            min_checkpoint_index: 0,
            dispatched_state: checkpoint.state.clone(),
            state_changes: VecDeque::new(),
        }
    }

    pub fn record_commit(&mut self, index: u64, kind: EntryKind, state: &GroupState) {
        assert_eq!(
            index,
            self.committed_index + 1,
            "entries must commit in order"
        );
        self.committed_index = index;
        if !matches!(kind, EntryKind::Intake | EntryKind::StreamLength) {
            self.apply_trigger_index = index;
        }
        if matches!(
            kind,
            EntryKind::CloseIntake | EntryKind::Freeze | EntryKind::Membership
        ) {
            self.state_changes.push_back((index, state.clone()));
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.worker, WorkerState::Failed { .. })
    }

    pub fn is_quiescent(&self, now_ms: u64) -> bool {
        match self.worker {
            WorkerState::Running => false,
            WorkerState::Failed { retry_ms } => now_ms >= retry_ms,
            _ => true,
        }
    }

    /// Frees the state machine in a job, because that may take long.
    pub fn release_worker(&mut self, group: RaftGroupId, context: &mut Context) {
        if let WorkerState::Idle(worker) = std::mem::replace(&mut self.worker, WorkerState::Running)
        {
            context.start_job(Task::DropWorker(group, worker));
        }
    }
}

impl Replica {
    /// Starts the next job, if there is work.
    pub fn poll_worker(&mut self, context: &mut Context, log: &SharedLog, disk: &mut DiskMonitor) {
        let input = match self.apply_queue.worker {
            WorkerState::Unopened => WorkerInput::default(),
            WorkerState::Idle(_) if !self.needs_reopen() => {
                let input = match self.recovery {
                    Some(_) => self.take_recovery_input(context.now_ms()),
                    None => self.take_input(context, log, disk),
                };
                let Some(input) = input else { return };
                input
            }
            _ => return,
        };
        let source = match std::mem::replace(&mut self.apply_queue.worker, WorkerState::Running) {
            WorkerState::Idle(worker) => WorkerSource::Open(worker),
            _ => WorkerSource::Stored {
                directory: self.directory.clone(),
                identity: self.apply_queue.identity,
                checkpoint: Box::new(self.checkpoint.clone()),
                budget: context.budget.tables.clone(),
            },
        };
        context.start_job(Task::RunWorker(
            self.group,
            self.id,
            source,
            Box::new(input),
        ));
    }

    fn take_input(
        &mut self,
        context: &Context,
        log: &SharedLog,
        disk: &mut DiskMonitor,
    ) -> Option<WorkerInput> {
        let store = self.consensus.raft.log();
        let blocks_erasure = self.checkpoint.index < self.apply_queue.applied_index
            && (store.get_entry(self.checkpoint.index + 1))
                .is_some_and(|entry| entry.position() < log.erasure_position());
        let is_required =
            blocks_erasure || self.checkpoint.index < self.apply_queue.min_checkpoint_index;
        let size_bytes = self.estimate_checkpoint_bytes();
        let checkpoint = (is_required
            || disk.has_checkpoint_space(size_bytes) && self.is_checkpoint_due(context, log))
        .then(|| self.plan_checkpoint());
        if checkpoint.is_some() {
            disk.claim_checkpoint_space(size_bytes);
            self.apply_queue.checkpoint_claim_bytes = size_bytes;
        }
        let has_full_job = self.has_committed_backlog(0);
        let apply_queue = &mut self.apply_queue;
        let first_index = apply_queue.dispatched_index + 1;
        let is_due = apply_queue.apply_trigger_index >= first_index
            || has_full_job
            || self.requests.has_read(apply_queue.committed_index)
            || checkpoint.is_some()
            || apply_queue.needs_maintenance;
        if !is_due {
            return None;
        }
        let indexes = first_index..apply_queue.committed_index + 1;
        let entries: Vec<_> = store
            .iterate_entries(indexes, MAX_JOB_BYTES)
            .cloned()
            .collect();
        apply_queue.dispatched_index += entries.len() as u64;
        while let Some((_, state)) = apply_queue
            .state_changes
            .pop_front_if(|(index, _)| *index <= apply_queue.dispatched_index)
        {
            apply_queue.dispatched_state = state;
        }
        let reads = self.requests.take_reads(apply_queue.dispatched_index);
        Some(WorkerInput {
            checkpoint,
            first_index,
            entries,
            reads,
            may_run_maintenance: disk.has_space(DiskUse::AcceptedWork, 0),
            ..WorkerInput::default()
        })
    }

    /// Adapts the credit to the time that committed entries wait for the worker.
    pub(super) fn measure_apply_delay(&mut self, context: &Context) {
        let queue = &self.apply_queue;
        let running_indexes = matches!(queue.worker, WorkerState::Running)
            .then_some((queue.applied_index, queue.committed_index));
        (self.backlog_limit).measure_delay(&context.tuning, running_indexes, context.tick_count);
    }

    /// Returns whether the committed entries that are not applied have `min_bytes`, and fill a job.
    pub(super) fn has_committed_backlog(&self, min_bytes: u64) -> bool {
        let store = self.consensus.raft.log();
        let committed_bytes = store
            .get_bytes_after(self.apply_queue.applied_index)
            .saturating_sub(store.get_bytes_after(self.apply_queue.committed_index));
        committed_bytes
            >= min_bytes.max(MAX_JOB_BYTES.min(self.backlog_limit.get_apply_limit_bytes()))
    }

    /// Returns the size of the entries that were applied since the checkpoint.
    pub(super) fn get_applied_bytes(&self) -> u64 {
        let store = self.consensus.raft.log();
        store.get_bytes_after(self.checkpoint.index) - self.get_unapplied_bytes()
    }

    /// A checkpoint has the backlog, and no more new data than the entries since the last one.
    pub(super) fn estimate_checkpoint_bytes(&self) -> u64 {
        let state_bytes = self.apply_queue.unsaved_bytes + self.progress.max_result_bytes;
        state_bytes.min(self.get_applied_bytes()) + self.progress.backlog_bytes
    }

    /// Returns how much of `log` the entries that were applied since the checkpoint keep alive.
    pub(super) fn get_retained_bytes(&self, log: &SharedLog) -> u64 {
        (self
            .consensus
            .get_retained_bytes(log, self.checkpoint.index))
        .filter(|_| self.get_applied_bytes() > 0)
        .unwrap_or(0)
    }

    /// The replica must have applied an entry since its checkpoint.
    pub(super) fn request_checkpoint(&mut self) {
        self.apply_queue.min_checkpoint_index = self.checkpoint.index + 1;
    }

    fn is_checkpoint_due(&self, context: &Context, log: &SharedLog) -> bool {
        let backlog_bytes = self.progress.backlog_bytes;
        let mut interval_bytes = (context.tuning.checkpoint_interval_bytes)
            .max(LOG_BYTES_PER_BACKLOG_BYTE * backlog_bytes.min(context.tuning.backlog_limit_bytes))
            .max(backlog_bytes);
        if self.group == RaftGroupId::Metadata {
            interval_bytes = interval_bytes.min(METADATA_CHECKPOINT_INTERVAL_BYTES);
        }
        // Logs grow at the same rate, and simultaneous checkpoints delay the fsyncs of a majority.
        if let (RaftGroupId::Shard(_, shard), 1) = (self.group, self.checkpoint.index) {
            let phase = (3 * u64::from(shard.0) + 11 * u64::from(context.node_id.0)) % 32;
            interval_bytes -= interval_bytes / 64 * phase;
        }
        let (applied_bytes, retained_bytes) =
            (self.get_applied_bytes(), self.get_retained_bytes(log));
        // A replica that is far behind also retains old segments, but must not checkpoint per job.
        let is_low_traffic = self.get_unapplied_bytes() < applied_bytes;
        applied_bytes >= interval_bytes
            || is_low_traffic && retained_bytes >= MAX_SHARED_LOG_INTERVAL_COUNT * interval_bytes
    }

    fn plan_checkpoint(&self) -> Checkpoint {
        let index = self.apply_queue.applied_index;
        let term = self
            .consensus
            .raft
            .get_entry_term(index)
            .expect("the log holds every entry after the last checkpoint");
        Checkpoint {
            index,
            term,
            state: self.apply_queue.dispatched_state.clone(),
            history: self.consensus.history.create_checkpoint(index).into(),
            ..self.checkpoint.clone()
        }
    }

    /// Takes the output of a job, and returns the result file that it wrote, if any.
    pub fn finish_job(
        &mut self,
        context: &mut Context,
        result: Result<(Box<Worker>, Box<WorkerOutput>)>,
    ) -> Result<Option<ResultId>> {
        self.apply_queue.worker = WorkerState::Failed {
            retry_ms: context.now_ms() + REOPEN_DELAY_MS,
        };
        self.apply_queue.checkpoint_claim_bytes = 0;
        let (worker, output) = result?;
        self.shard_files = worker.get_shard_files();
        self.apply_queue.worker = WorkerState::Idle(worker);
        self.apply_queue.is_open = true;
        self.apply_queue.applied_index = self.apply_queue.dispatched_index;
        self.apply_queue.needs_maintenance = output.needs_maintenance;
        if let Some(checkpoint) = output.checkpoint {
            self.checkpoint = checkpoint;
        }
        if self.finish_recovery_job(output.audit, &output.metadata, context.now_ms()) {
            return Ok(None);
        }
        for (index, outcome) in output.outcomes {
            self.requests.complete_proposal(context, index, outcome);
        }
        for (caller, response) in output.responses {
            context.send_response(caller, self.finish_read(response));
        }
        self.channels.record_output(
            output.batches,
            &output.progress.trimmed_sequences,
            self.get_applied_position(),
            context.now_ms(),
        );
        self.apply_queue.max_reveal_bytes = output.max_reveal_bytes;
        self.apply_queue.unsaved_bytes = output.unsaved_bytes;
        (self.progress, self.load) = (output.progress, output.load);
        if let (Some(previous), Some(next)) = (&self.metadata, &output.metadata)
            && previous.get_tombstone() != next.get_tombstone()
        {
            self.apply_queue.last_close_index = self.apply_queue.applied_index;
        }
        self.metadata = output.metadata;
        Ok(output.result)
    }

    /// Returns whether the checkpoint has no key of a closed epoch, and otherwise requests such a
    /// checkpoint. The confirmation of a deletion does not wait for a node that joins later.
    pub fn poll_snapshot(&mut self) -> bool {
        self.apply_queue.min_checkpoint_index = self.apply_queue.last_close_index;
        self.checkpoint.index >= self.apply_queue.last_close_index
    }

    /// Returns whether the state machine has applied every entry of this leader's log.
    pub fn is_fully_applied(&self) -> bool {
        self.consensus.is_established_leader()
            && self.apply_queue.applied_index == self.consensus.raft.last_index()
    }

    /// Forgets the entries that the durable checkpoint covers. A leader keeps those that a follower
    /// lacks, as long as they are within `retention_bytes` of the end of `log`. The entries after
    /// `pinned_index` are always kept.
    pub fn truncate_log(
        &mut self,
        context: &Context,
        log: &SharedLog,
        retention_bytes: u64,
        pinned_index: u64,
    ) {
        let persisted_index = self.consensus.raft.persisted_index();
        let matched_index = self
            .consensus
            .get_lowest_matched_index()
            .unwrap_or(u64::MAX);
        let cache_bytes = self.get_entry_cache_bytes(&context.tuning);
        let mut index = self.consensus.raft.first_index() - 1;
        let store = self.consensus.raft.log_mut();
        while index < self.checkpoint.index.min(pinned_index)
            && let Some(entry) = store.get_entry(index + 1)
        {
            // Every replica keeps a short tail, for followers that lag after an election.
            let kept_bytes = if index < matched_index {
                0
            } else {
                retention_bytes
            };
            if entry.position() >= log.erasure_position()
                && log.end_position() - entry.position() < kept_bytes.max(log.segment_bytes())
            {
                break;
            }
            index += 1;
        }
        store.compact_through(index);
        if matched_index >= self.apply_queue.applied_index {
            store.clear_fetched();
        }
        store.evict_entries(persisted_index, cache_bytes);
        store.evict_entries(matched_index.min(self.apply_queue.applied_index), 0);
    }
}
