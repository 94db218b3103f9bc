//! Makes this replica the only voter of a group that has lost its majority.
//!
//! The replica withdraws from Raft and applies its whole log, including the entries that it does not
//! know to be committed. Nothing of that state is durable or visible. One checkpoint then promotes
//! it atomically; without a promotion the replica reopens its previous checkpoint.

use std::sync::Arc;

use asterism_cluster_api::Unavailable;
use asterism_shard::{ShardAudit, ShardId};

use super::{Replica, SnapshotState};
use crate::checkpoint::{Checkpoint, GroupState, Phase};
use crate::job::{ReadQuery, WorkerInput};
use crate::log::EntryKind;
use crate::message::Caller;
use crate::metadata::Metadata;
use crate::recovery::{Generation, Promotion, RecoveryResponse, ReplicaSurvey};

/// A replica rejoins its group after this time without a request of the recovery.
const WITHDRAWAL_TIMEOUT_MS: u64 = 10_000;

pub(super) enum Recovery {
    /// No job of the recovery has started.
    Withdrawn,
    ApplyingCommitted,
    /// Has the audit of the committed entries.
    AppliedCommitted(Option<ShardAudit>),
    ApplyingTail(Option<ShardAudit>),
    Inspected {
        state: Option<RecoveryResponse>,
        deadline_ms: u64,
    },
    Approved(Promotion),
    Promoting,
}

impl Replica {
    /// Returns `None` while the replica's position is about to change.
    pub fn create_survey(&self) -> Option<ReplicaSurvey> {
        let is_promoting = matches!(
            self.recovery,
            Some(Recovery::Approved(_) | Recovery::Promoting)
        );
        let tail = self.consensus.raft.get_tail();
        (!is_promoting && !self.needs_reopen()).then(|| ReplicaSurvey {
            id: self.id,
            last_entry: (tail.term, tail.index),
            voters: self.consensus.state.voters.clone(),
            is_leader: self.is_leader(),
            is_intake_closed: self.is_intake_closed(),
        })
    }

    pub fn is_intake_closed(&self) -> bool {
        self.consensus.state.phase != Phase::Open
    }

    /// Returns whether the applied state of a shard has any report.
    pub fn has_reports(&self) -> bool {
        self.progress.counters.accepted > 0
    }

    /// Returns whether a leader or candidate of `term` belongs to this replica's history.
    pub fn admits_term(&self, term: u64) -> bool {
        // Local requests, such as a leadership transfer, have no term.
        term == 0
            || self
                .get_generation()
                .is_none_or(|own| own == Generation::from_counter(term))
    }

    /// Returns `None` for a replica without a state, which may join any generation.
    pub fn get_generation(&self) -> Option<Generation> {
        (self.checkpoint.index > 0).then(|| Generation::from_counter(self.checkpoint.term))
    }

    /// Answers `caller` with the audit of a shard that has its majority, once nothing that came
    /// from `lost_shards` waits to be applied.
    pub fn start_audit(
        &mut self,
        caller: Caller,
        lost_shards: &[ShardId],
    ) -> Result<(), Unavailable> {
        let is_applied = |&peer| self.channels.has_applied_input(peer, &self.progress);
        if self.consensus.state.phase != Phase::Frozen && !lost_shards.iter().all(is_applied) {
            return Err(Unavailable::Overloaded);
        }
        self.start_read(caller, ReadQuery::State)
    }

    /// Withdraws the replica, and returns the state after its whole log once that is applied.
    pub fn poll_inspection(&mut self, now_ms: u64) -> Option<RecoveryResponse> {
        if let Some(Recovery::Inspected { state, deadline_ms }) = &mut self.recovery {
            *deadline_ms = now_ms + WITHDRAWAL_TIMEOUT_MS;
            return state.clone();
        }
        if self.recovery.is_none() && !self.needs_reopen() {
            self.recovery = Some(Recovery::Withdrawn);
            self.snapshot = SnapshotState::Unneeded;
            self.suspend_activity();
        }
        None
    }

    /// Starts `promotion`, unless the replica has changed since its survey or is not inspected.
    pub fn approve_promotion(&mut self, promotion: Promotion) -> Result<(), Unavailable> {
        let position = self
            .create_survey()
            .map(|survey| (survey.id, survey.last_entry));
        if !matches!(self.recovery, Some(Recovery::Inspected { .. }))
            || position != Some((promotion.replica, promotion.last_entry))
        {
            return Err(Unavailable::NotReady);
        }
        tracing::warn!(group = %self.group, promotion.is_frozen, "this replica becomes the only voter");
        self.recovery = Some(Recovery::Approved(promotion));
        Ok(())
    }

    pub(super) fn take_recovery_input(&mut self, now_ms: u64) -> Option<WorkerInput> {
        let last_index = self.consensus.raft.last_index();
        let (next, input) = match self.recovery.take()? {
            Recovery::Withdrawn => {
                let input = self.take_entries(self.commit_index());
                (Recovery::ApplyingCommitted, Some(input))
            }
            Recovery::AppliedCommitted(audit) => {
                let input = self.take_entries(last_index);
                (Recovery::ApplyingTail(audit), Some(input))
            }
            Recovery::Approved(promotion) => {
                let input = WorkerInput {
                    checkpoint: Some(self.plan_promoted_checkpoint(&promotion)),
                    metadata: promotion.metadata,
                    ..WorkerInput::default()
                };
                (Recovery::Promoting, Some(input))
            }
            other => {
                self.is_reopen_requested |= matches!(other,
                    Recovery::Inspected { deadline_ms, .. } if now_ms >= deadline_ms);
                (other, None)
            }
        };
        self.recovery = Some(next);
        input
    }

    /// Returns false if the job that produced these outputs was not one of the recovery.
    pub(super) fn finish_recovery_job(
        &mut self,
        mut audit: Option<ShardAudit>,
        metadata: &Option<Arc<Metadata>>,
        now_ms: u64,
    ) -> bool {
        self.recovery = Some(match &self.recovery {
            Some(Recovery::ApplyingCommitted) => Recovery::AppliedCommitted(audit),
            Some(Recovery::ApplyingTail(committed)) => {
                if let Some((audit, committed)) = audit.as_mut().zip(committed.as_ref()) {
                    audit.limit_to_committed(committed);
                }
                let metadata = metadata.clone().map(RecoveryResponse::Metadata);
                Recovery::Inspected {
                    state: audit.map(RecoveryResponse::Audit).or(metadata),
                    deadline_ms: now_ms + WITHDRAWAL_TIMEOUT_MS,
                }
            }
            Some(Recovery::Promoting) => {
                self.request_reopen();
                return true;
            }
            _ => return false,
        });
        true
    }

    fn take_entries(&mut self, last_index: u64) -> WorkerInput {
        let first_index = std::mem::replace(&mut self.apply_queue.dispatched_index, last_index) + 1;
        let entries =
            (self.consensus.raft.log()).iterate_entries(first_index..last_index + 1, u64::MAX);
        WorkerInput {
            first_index,
            entries: entries.cloned().collect(),
            needs_audit: true,
            ..WorkerInput::default()
        }
    }

    /// The checkpoint is beyond the log, like a snapshot, so reopening discards the log.
    fn plan_promoted_checkpoint(&self, promotion: &Promotion) -> Checkpoint {
        let (_, last_index) = promotion.last_entry;
        let tail = (self.consensus.raft.log())
            .iterate_entries(self.commit_index() + 1..last_index + 1, u64::MAX);
        let phases = tail.map(|entry| match entry.kind() {
            EntryKind::CloseIntake => Phase::IntakeClosed,
            EntryKind::Freeze => Phase::Frozen,
            _ => Phase::Open,
        });
        let phase = match promotion.is_frozen {
            true => Phase::Frozen,
            false => phases.fold(self.consensus.state.phase, Phase::max),
        };
        Checkpoint {
            index: last_index + 1,
            term: promotion.generation.get_first_counter(),
            state: GroupState {
                voters: vec![self.id],
                learners: Vec::new(),
                phase,
            },
            history: self.consensus.compute_log_history().into(),
            ..self.checkpoint.clone()
        }
    }
}
