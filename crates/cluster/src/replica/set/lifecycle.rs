//! Creates, reopens and removes this node's replicas to match the metadata.
//!
//! A replica is recorded in the node state before it starts, so its identity is never used twice.

use std::collections::BTreeSet;

use asterism_protocol::Epoch;
use asterism_storage::{Result, StorageError};

use super::ReplicaSet;
use crate::checkpoint::Checkpoint;
use crate::context::{Context, Signal};
use crate::ids::{LogId, RaftGroupId, ReplicaId};
use crate::job::Task;
use crate::layout;
use crate::log::{LogTail, RaftLog, SharedLog};
use crate::metadata::Metadata;
use crate::metadata_sync::MetadataSync;
use crate::node_state::{NodeState, ReplicaRecord};
use crate::recovery::Generation;
use crate::replica::{Replica, SnapshotState};
use crate::state_file::StateFile;

impl ReplicaSet {
    /// Records the replicas that the metadata assigns to this node, and removes the others.
    pub fn reconcile_replicas(
        &mut self,
        context: &mut Context,
        file: &mut StateFile,
        sync: &MetadataSync,
    ) {
        let Some(metadata) = sync.metadata() else {
            return;
        };
        let node_id = context.node_id;
        let is_assigned = |group: RaftGroupId| {
            let placement = metadata.get_placement(group);
            metadata.is_live(group)
                && placement.is_some_and(|placement| placement.contains(node_id))
        };
        let state = &mut file.current;
        let former_ids =
            std::mem::replace(&mut state.generation_ids, metadata.list_generation_ids());
        let is_rebuilt = |epoch: Epoch| {
            let record = &metadata.epochs[&epoch];
            record.get_generation_id() != former_ids.get(&epoch).copied()
                && !state.tombstone.contains(epoch)
        };
        let epochs = metadata.epochs.keys().copied();
        let rebuilt_epochs = BTreeSet::from_iter(epochs.filter(|&epoch| is_rebuilt(epoch)));
        (state.computed_results).retain(|result| !rebuilt_epochs.contains(&result.epoch));
        // A recovery that has lost the record of an epoch creates it again, with another hash key.
        let is_recreated = |group: RaftGroupId| {
            let record = group.epoch().and_then(|epoch| metadata.epochs.get(&epoch));
            record.is_some_and(|record| record.created_version > file.current.bootstrapped_version)
                || group
                    .epoch()
                    .is_some_and(|epoch| rebuilt_epochs.contains(&epoch))
        };
        let groups = file.current.replicas.keys().copied();
        let obsolete = groups.filter(|&group| !is_assigned(group) || is_recreated(group));
        for group in obsolete.collect::<Vec<_>>() {
            self.remove_replica(context, file, group);
        }
        let state = &mut file.current;
        (context.messages).retain_mut(|(_, message)| {
            message.retain_common_generations(&state.generation_ids, &former_ids)
        });
        let is_current_disk = metadata.is_current_disk(node_id, state.disk_id);
        for (group, placement) in metadata.iterate_placements() {
            if !is_current_disk || !is_assigned(group) || state.replicas.contains_key(&group) {
                continue;
            }
            if let Some(record) = plan_initial_voter(state, metadata, group) {
                state.replicas.insert(group, record);
            } else if placement.replicas.contains(&node_id) {
                let reserved_id = (metadata.get_reserved_id(group, node_id))
                    .filter(|_| placement.version > state.bootstrapped_version);
                let record = ReplicaRecord {
                    id: reserved_id
                        .unwrap_or_else(|| ReplicaId::new_random(node_id, &mut context.rng)),
                    initial_voters: Vec::new(),
                };
                state.replicas.insert(group, record);
            }
        }
        state.bootstrapped_version = state.bootstrapped_version.max(metadata.version);
        state.addresses = metadata.get_addresses();
        state.tombstone = metadata.get_tombstone();
        // A node that is leaving never gets a replica again, so each epoch is closed for it.
        if (metadata.members.get(&node_id)).is_none_or(|record| record.is_draining) {
            for (epoch, _) in metadata.iterate_live_epochs() {
                let mut replicas = state.replicas.range(LogId::Epoch(epoch).groups());
                if replicas.next().is_none() {
                    state.tombstone.insert(epoch);
                }
            }
        }
        self.logs.retain(
            |log, _| !matches!(log, LogId::Epoch(epoch) if state.tombstone.contains(*epoch)),
        );
        (self.retained_lengths).retain(|&epoch, _| !metadata.is_closed(epoch));
        self.removed_logs.retain(|&group, _| {
            metadata.is_live(group)
                && group
                    .epoch()
                    .is_none_or(|epoch| !rebuilt_epochs.contains(&epoch))
        });
        file.request_save();
    }

    pub fn remove_replica(
        &mut self,
        context: &mut Context,
        state: &mut StateFile,
        group: RaftGroupId,
    ) {
        if let Some(mut replica) = self.replicas.remove(&group) {
            self.record_removed_log(group, replica.id, replica.get_log_tail());
            if let Some(epoch) = group.epoch() {
                let lengths = replica.consensus.compute_log_history().stream_lengths;
                (self.retained_lengths.entry(epoch).or_default()).extend(lengths.iter());
            }
            replica.stop(context);
        } else if let Some(record) = state.current.replicas.get(&group)
            && let Some(log) = self.recovered_logs.get(&(group, record.id))
        {
            self.record_removed_log(group, record.id, log.summarize().tail);
        }
        state.current.replicas.remove(&group);
        state.request_save();
        self.recovered_logs.retain(|(other, _), _| *other != group);
        context.send_signal(Signal::ReplicaRemoved(group));
    }

    fn record_removed_log(&mut self, group: RaftGroupId, id: ReplicaId, tail: LogTail) {
        // An empty log may have ended in a checkpoint that is unreadable.
        if tail > LogTail::default() {
            let (_, removed_tail) = self.removed_logs.entry(group).or_insert((id, tail));
            *removed_tail = tail.max(*removed_tail);
        }
    }

    /// Drops every replica and log of a disk that the node has abandoned.
    pub fn remove_all(&mut self, context: &mut Context) {
        for mut replica in std::mem::take(&mut self.replicas).into_values() {
            replica.stop(context);
        }
        self.logs.clear();
        self.recovered_logs.clear();
        self.removed_logs.clear();
        self.retained_lengths.clear();
    }

    /// Replaces a replica whose data is damaged by an empty one with a new identity.
    pub fn rebuild_replica(
        &mut self,
        context: &mut Context,
        state: &mut StateFile,
        sync: &MetadataSync,
        group: RaftGroupId,
        error: &StorageError,
    ) {
        tracing::error!(%group, %error, "the replica is damaged; rebuilding it from its peers");
        context.counters.repair_count += 1;
        self.remove_replica(context, state, group);
        self.reconcile_replicas(context, state, sync);
    }

    /// Replaces each replica that a recovery has left out, by the `generations` of a member.
    pub fn fence_replicas(
        &mut self,
        context: &mut Context,
        state: &mut StateFile,
        sync: &MetadataSync,
        generations: &[(RaftGroupId, Generation)],
    ) {
        for &(group, generation) in generations {
            let own_generation = self.get(&group).and_then(Replica::get_generation);
            if own_generation.is_some_and(|own| own < generation) {
                tracing::warn!(%group, "the group was recovered without this replica; rebuilding it");
                self.remove_replica(context, state, group);
                self.reconcile_replicas(context, state, sync);
            }
        }
    }

    /// Reads the manifests of the replicas that may start. The peers must have had the chance to
    /// object to the disk.
    pub fn start_replicas(
        &mut self,
        context: &mut Context,
        state: &StateFile,
        sync: &MetadataSync,
    ) {
        if self.len() == state.current.replicas.len() {
            return;
        }
        for (&group, record) in &state.current.replicas {
            if self.is_startable(state, sync, group) && self.manifest_reads.insert(group) {
                context.start_job(Task::ReadManifest(group, state.current.disk_id, record.id));
            }
        }
    }

    fn is_startable(&self, state: &StateFile, sync: &MetadataSync, group: RaftGroupId) -> bool {
        let is_saved = |saved: &NodeState| {
            saved.disk_id == state.current.disk_id
                && saved.replicas.get(&group) == state.current.replicas.get(&group)
        };
        !self.contains_key(&group)
            && state.saved().is_some_and(is_saved)
            && (group == RaftGroupId::Metadata
                || sync.metadata().is_some_and(|own| !own.facts.is_suspended))
    }

    /// Takes the next step for a replica that has failed or needs a snapshot.
    pub(super) fn recover_replica(
        &mut self,
        context: &mut Context,
        state: &mut StateFile,
        sync: &MetadataSync,
        group: RaftGroupId,
    ) {
        let Some(replica) = self.replicas.get(&group) else {
            return;
        };
        if !replica.is_reopen_due(context.now_ms()) {
            if let SnapshotState::Needed(source) = replica.snapshot {
                context.send_signal(Signal::SnapshotNeeded(group, source));
            }
        } else if !replica.apply_queue.is_open() {
            if let Err(error) = self.reopen_replica(context, group, None) {
                self.rebuild_replica(context, state, sync, group, &error);
            }
        } else if self.manifest_reads.insert(group) {
            // A job may have completed a checkpoint before it failed, and removed the previous one.
            context.start_job(Task::ReadManifest(group, state.current.disk_id, replica.id));
        }
    }

    /// Must follow each job that has read a manifest, before the manifest is used.
    pub fn finish_manifest_read(&mut self, group: RaftGroupId) {
        self.manifest_reads.remove(&group);
    }

    /// Starts or reopens the recorded replica of `group` from `manifest`, if that is still due.
    pub fn open_replica(
        &mut self,
        context: &mut Context,
        state: &StateFile,
        sync: &MetadataSync,
        group: RaftGroupId,
        manifest: Option<Checkpoint>,
    ) -> Result<()> {
        if let Some(replica) = self.get(&group) {
            if replica.is_reopen_due(context.now_ms()) {
                self.reopen_replica(context, group, manifest)?;
            }
        } else if self.is_startable(state, sync, group) {
            self.create_replica(context, &state.current, sync, group, manifest)?;
        }
        Ok(())
    }

    fn reopen_replica(
        &mut self,
        context: &mut Context,
        group: RaftGroupId,
        manifest: Option<Checkpoint>,
    ) -> Result<()> {
        let replica = self
            .replicas
            .remove(&group)
            .expect("the caller found the replica");
        let (id, tail) = (replica.id, replica.get_log_tail());
        let replica = (replica.reopen(context, manifest))
            .inspect_err(|_| self.record_removed_log(group, id, tail))?;
        self.replicas.insert(group, replica);
        self.wake_log(group.log_id());
        Ok(())
    }

    fn create_replica(
        &mut self,
        context: &Context,
        state: &NodeState,
        sync: &MetadataSync,
        group: RaftGroupId,
        manifest: Option<Checkpoint>,
    ) -> Result<()> {
        let (record, log_id) = (&state.replicas[&group], group.log_id());
        assert!(
            group
                .epoch()
                .is_none_or(|epoch| !state.tombstone.contains(epoch)),
            "replica {group} would store sealed data of a closed epoch"
        );
        self.logs.entry(log_id).or_insert_with(|| {
            let directory = layout::get_log_directory(log_id, state.disk_id);
            SharedLog::new(directory, context.tuning.get_segment_bytes(log_id))
        });
        self.wake_log(log_id);
        let identity = match (group, sync.metadata()) {
            (RaftGroupId::Shard(epoch, shard), Some(metadata)) => Some(
                metadata
                    .get_shard_identity(epoch, shard)
                    .expect("a recorded replica belongs to a live epoch"),
            ),
            _ => None,
        };
        let directory = layout::get_replica_directory(group, state.disk_id, record.id);
        let checkpoint = manifest.unwrap_or_else(|| {
            let mut checkpoint = Checkpoint::new_initial(&record.initial_voters);
            for voter in &mut checkpoint.state.voters {
                *voter = record.id.with_node(voter.node());
            }
            checkpoint
        });
        let log = self.recovered_logs.remove(&(group, record.id));
        let log = log.unwrap_or_else(|| RaftLog::new(group, record.id));
        let tail = log.summarize().tail;
        let replica = Replica::new(
            group,
            record.id,
            directory,
            identity,
            checkpoint,
            log,
            &context.tuning,
        )
        .inspect_err(|_| self.record_removed_log(group, record.id, tail))?;
        self.replicas.insert(group, replica);
        Ok(())
    }
}

/// Returns the record of an initial voter of `group`, if this disk may create one: it was known
/// when the epoch was created, and has not seen the epoch before.
fn plan_initial_voter(
    state: &NodeState,
    metadata: &Metadata,
    group: RaftGroupId,
) -> Option<ReplicaRecord> {
    let RaftGroupId::Shard(epoch, shard) = group else {
        return None;
    };
    let initial_voters = &metadata.get_shard(epoch, shard)?.initial_voters;
    let record = metadata.epochs.get(&epoch)?;
    let is_allowed = record.get_start_version() > state.bootstrapped_version
        && record.initial_disks.get(&state.node_id) == Some(&state.disk_id)
        && initial_voters.contains(&state.node_id);
    is_allowed.then(|| ReplicaRecord {
        id: match record.get_generation_id() {
            Some(generation_id) => ReplicaId::new_restarted(state.node_id, generation_id),
            None => ReplicaId::new_initial(state.node_id),
        },
        initial_voters: initial_voters.clone(),
    })
}
