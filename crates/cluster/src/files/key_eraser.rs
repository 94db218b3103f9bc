//! Removes the secrets of closed epochs from the files of the metadata group.
//!
//! The close zeroes an epoch's `hash_key` in the metadata, but the log entry that created the epoch
//! and the earlier checkpoints still contain it. So the node starts a new log segment, writes a
//! checkpoint, removes the earlier segments and the files of former replicas, and overwrites them
//! ([`crate::erasing_disk`]). It does the same after each start and each change of its replica, because
//! it does not know those files' age. See `journal/epoch-key-erasure.md`.

use asterism_protocol::Epoch;
use asterism_storage::Result;

use crate::context::{Context, Signal};
use crate::ids::{LogId, RaftGroupId, ReplicaId};
use crate::job::Task;
use crate::metadata::{Metadata, Tombstone};
use crate::metadata_copy::MetadataCopy;
use crate::node_state::NodeState;
use crate::replica::{ReplicaSet, SnapshotState};

/// Removed files are overwritten at this interval too, which frees their space.
const OVERWRITE_INTERVAL_MS: u64 = 5000;

#[derive(Default)]
pub(super) struct KeyEraser {
    /// The replica of the metadata group to which the other fields apply.
    replica: Option<ReplicaId>,
    /// The closed epochs at the start of the erasure in progress.
    running: Option<Tombstone>,
    /// The closed epochs at the start of the last complete erasure.
    completed: Option<Tombstone>,
    /// Like `running`, once that erasure has removed its files.
    removed: Option<Tombstone>,
    /// `removed` at the start of the overwrite in progress.
    overwritten: Option<Tombstone>,
    is_overwriting: bool,
    has_overwrite_failed: bool,
    next_overwrite_ms: u64,
}

impl KeyEraser {
    pub fn may_store_key(&self, state: &NodeState, epoch: Epoch) -> bool {
        self.replica != get_replica_id(state)
            || (self.completed.as_ref())
                .is_none_or(|closed| self.replica.is_some() && !closed.contains(epoch))
    }

    /// Must run on every tick: a replica can come and go while a full disk prevents any erasure.
    pub fn update_replica(&mut self, state: &NodeState) {
        let replica = get_replica_id(state);
        if self.replica != replica {
            *self = Self {
                replica,
                is_overwriting: self.is_overwriting,
                ..Self::default()
            };
        }
    }

    /// Starts an erasure if one is due, and the replica has applied the closes of `metadata`.
    pub fn poll_start(&mut self, metadata: &Metadata, replicas: &mut ReplicaSet) {
        let closed = Some(metadata.get_tombstone());
        let is_due = match self.replica {
            None => self.completed.is_none(),
            Some(_) => replicas.get(&RaftGroupId::Metadata).is_some_and(|replica| {
                let applied_version = replica.metadata.as_ref().map(|applied| applied.version);
                closed != self.completed
                    && applied_version >= Some(metadata.version)
                    // A download may have started before the close.
                    && matches!(replica.snapshot, SnapshotState::Unneeded)
            }),
        };
        if is_due && self.running.is_none() && self.removed.is_none() {
            self.running = closed;
            if let Some(log) = replicas.get_log_mut(LogId::Metadata) {
                log.start_erasure();
            }
        }
    }

    /// Call it only while no former replica of the metadata group has files.
    pub fn poll_completion(&mut self, replicas: &mut ReplicaSet) {
        let log = replicas.get_log_mut(LogId::Metadata);
        if self.running.is_some() && log.is_none_or(|log| log.is_erasure_complete()) {
            (self.removed, self.next_overwrite_ms) = (self.running.take(), 0);
        }
    }

    pub fn poll_overwrite(&mut self, context: &mut Context, copy: &mut MetadataCopy) {
        let is_due = context.now_ms() >= self.next_overwrite_ms
            || copy.needs_overwrite() && !self.has_overwrite_failed;
        if !self.is_overwriting && is_due {
            copy.start_overwrite();
            self.next_overwrite_ms = context.now_ms() + OVERWRITE_INTERVAL_MS;
            (self.is_overwriting, self.overwritten) = (true, self.removed.clone());
            context.start_job(Task::EraseObsoleteFiles);
        }
    }

    pub fn finish_overwrite(
        &mut self,
        context: &mut Context,
        copy: &mut MetadataCopy,
        result: Result<()>,
    ) {
        (self.is_overwriting, self.has_overwrite_failed) = (false, result.is_err());
        if result.is_ok() {
            copy.finish_overwrite();
        }
        match (result, self.overwritten.take()) {
            (Ok(()), None) => {}
            (Ok(()), closed) => (self.completed, self.removed) = (closed, None),
            (Err(error), _) => context.send_signal(Signal::IoFailed(error)),
        }
    }
}

fn get_replica_id(state: &NodeState) -> Option<ReplicaId> {
    Some(state.replicas.get(&RaftGroupId::Metadata)?.id)
}
