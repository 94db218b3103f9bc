//! The commands of the metadata group.

use asterism_cluster_api::{AdminCommand, Cause, EpochState, NodeId};
use asterism_protocol::{Epoch, PublicKeyBytes, ScheduleId};
use asterism_storage::FormatVersion;
use serde::{Deserialize, Serialize};

use super::lost_history::HistoryChange;
use super::relays::{Drain, RelayChange};
use super::{
    ClusterTime, Digest, EpochRecord, LogChange, Metadata, Placement, RebuildChange,
    RecoveryChanges,
};
use crate::ids::{DiskId, RaftGroupId};

/// A log entry of the metadata group is a list of changes. The leader plans all but
/// [`Change::Admin`] and [`Change::Recover`] only when it has applied its whole log, so they need no
/// validation.
#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Admin(AdminCommand),
    SetDiskId(NodeId, DiskId),
    AdvanceTime(ClusterTime),
    CreateEpoch(Epoch, EpochRecord),
    /// Has one digest for each shard.
    CloseEpoch(Epoch, Vec<Option<Digest>>),
    ConfirmDeletion(Epoch, NodeId),
    SetReplicas(RaftGroupId, Vec<NodeId>),
    ClearRetiring(RaftGroupId),
    RemoveMember(NodeId),
    SetClusterVersion(FormatVersion),
    SetSeedGeneration(u32),
    CommitPublicKey(Epoch, PublicKeyBytes),
    RecordIncident(Cause),
    MarkLostReports(Epoch),
    Recover(RecoveryChanges),
    Relay(String, RelayChange),
    /// Only release 0.3.0 proposes it. It closes the epoch after the drain timeout.
    CountDrainTime(Epoch, u64),
    SetExpectedMetricCount(u32),
    ReserveKey(Epoch, [u8; 32]),
    SetOldRelayCount(Epoch, u8),
    History(HistoryChange),
    /// A relay has seen a lost history, up to this version at most.
    SkipVersions(u64),
    /// Adds the closed record of an epoch below `next_epoch`, which only a lost history has served.
    RecordLostEpoch(Epoch, EpochRecord),
    Rebuild(RebuildChange),
    Fact(super::FactChange),
    Log(Epoch, LogChange),
    SetNamedSeedGeneration(ScheduleId, u32),
    SetShardWeights(Epoch, Vec<u32>),
}

impl Metadata {
    /// Returns the next version, or why an operator command is invalid.
    pub fn apply_changes(&self, changes: Vec<Change>) -> Result<Self, String> {
        let mut next = self.clone();
        next.version += 1;
        changes
            .into_iter()
            .try_for_each(|change| next.apply_change(change))?;
        next.reconcile_relays();
        next.mark_carried_epochs();
        next.propagate_gap_check();
        debug_assert!(
            next.fits_cluster_version(),
            "a change set a field that cluster_version {} lacks",
            next.cluster_version
        );
        Ok(next)
    }

    pub(super) fn apply_change(&mut self, change: Change) -> Result<(), String> {
        match change {
            Change::Admin(command) => self.apply_admin_command(command)?,
            Change::SetDiskId(node, disk_id) => self.get_member_mut(node)?.disk_id = Some(disk_id),
            Change::AdvanceTime(time) => {
                let time = time.raise_to(self.time_ms);
                self.time_ms = time.confirmed_ms;
                let time_ms = self.time_ms;
                self.next_epoch =
                    (self.settings).select_epochs(|schedule| schedule.epoch_at(time_ms).next());
                let epochs: Vec<_> = self.iterate_live_epochs().map(|(epoch, _)| epoch).collect();
                for epoch in epochs {
                    let state = self.compute_state(epoch, time);
                    let is_draining =
                        state < EpochState::Closing && self.is_past_close(epoch, time);
                    let record = self.get_epoch_mut(epoch)?;
                    let drain = record.drain.unwrap_or(Drain {
                        available_ms: 0,
                        step_time_ms: time.wall_ms,
                    });
                    (record.state, record.drain) = (state, is_draining.then_some(drain));
                }
            }
            Change::CreateEpoch(epoch, record) => {
                assert!(
                    epoch >= self.next_epoch && !self.epochs.contains_key(&epoch),
                    "epoch {epoch} was created or skipped before"
                );
                self.reserved_keys.remove(&epoch);
                self.epochs.insert(epoch, record);
                self.await_relay_deletions(epoch);
            }
            Change::RecordLostEpoch(epoch, record) => {
                self.epochs.entry(epoch).or_insert(record);
                self.await_relay_deletions(epoch);
            }
            Change::ReserveKey(epoch, key) => {
                self.reserved_keys.insert(epoch, key);
                (self.facts.unlogged_keys).extend(self.facts.is_enabled.then_some(epoch));
            }
            Change::SetOldRelayCount(epoch, count) => {
                self.get_epoch_mut(epoch)?.old_relay_count = count;
            }
            Change::CloseEpoch(epoch, digests) => {
                self.request_log_deletion(epoch);
                // Any collector may have the backlog of a gap.
                let has_gap = self.supports_v6()
                    && (self.epochs.get(&epoch)).is_some_and(|record| record.log.has_gap());
                let members = self.members.values().map(|record| &record.member);
                let nodes = members
                    .filter(|member| member.is_storage || has_gap)
                    .map(|member| member.id)
                    .collect();
                let record = self.get_epoch_mut(epoch)?;
                record.pending_deletions = nodes;
                (record.state, record.drain) = (EpochState::Closed, None);
                record.hash_key = [0; 32];
                record.initial_disks.clear();
                record.log = Default::default();
                record.shard_weights.clear();
                record.close_rebuild_record();
                for (shard, digest) in record.shards.iter_mut().zip(digests) {
                    shard.initial_voters.clear();
                    shard.digest = digest;
                }
            }
            Change::ConfirmDeletion(epoch, node) => {
                if !self.expired_deletions.remove(&(epoch, node)) {
                    self.get_epoch_mut(epoch)?.pending_deletions.remove(&node);
                }
            }
            Change::SetReplicas(group, replicas) => {
                let version = self.version;
                let placement = self.get_placement_mut(group)?;
                let former = placement
                    .replicas
                    .iter()
                    .chain(&placement.retiring)
                    .copied();
                let retiring = former.filter(|node| !replicas.contains(node)).collect();
                *placement = Placement {
                    replicas,
                    retiring,
                    version,
                };
            }
            Change::SetShardWeights(epoch, weights) => {
                self.get_epoch_mut(epoch)?.shard_weights = weights;
            }
            Change::ClearRetiring(group) => self.get_placement_mut(group)?.retiring.clear(),
            Change::SetClusterVersion(version) => self.cluster_version = version,
            Change::RecordIncident(cause) => self.record_incident(cause),
            Change::MarkLostReports(epoch) => self.get_epoch_mut(epoch)?.has_lost_reports = true,
            Change::Recover(changes) => self.apply_recovery(changes)?,
            Change::Rebuild(change) => self.apply_rebuild_change(change)?,
            Change::Log(epoch, change) => self.apply_log_change(epoch, change),
            Change::Fact(change) => self.apply_fact_change(change),
            Change::History(change) => self.apply_history_change(change)?,
            Change::Relay(name, change) => self.apply_relay_change(&name, change),
            Change::CountDrainTime(epoch, wall_ms) => self.count_drain_time(epoch, wall_ms)?,
            Change::SetExpectedMetricCount(count) => self.expected_metric_count = count,
            Change::SkipVersions(lost_version) => self.skip_versions(lost_version),
            Change::SetSeedGeneration(generation) => self.seed_generation = generation,
            Change::SetNamedSeedGeneration(id, generation) => {
                self.named_seed_generations.insert(id, generation);
            }
            Change::CommitPublicKey(epoch, key) => self.commit_public_key(epoch, key)?,
            Change::RemoveMember(node) => {
                self.members.remove(&node);
                self.expired_deletions.retain(|&(_, other)| other != node);
                for record in self.epochs.values_mut() {
                    record.pending_deletions.remove(&node);
                }
            }
        }
        Ok(())
    }

    pub(super) fn get_member_mut(
        &mut self,
        node: NodeId,
    ) -> Result<&mut super::MemberRecord, String> {
        self.members
            .get_mut(&node)
            .ok_or_else(|| format!("node {node} is not a member"))
    }

    pub(super) fn get_epoch_mut(&mut self, epoch: Epoch) -> Result<&mut EpochRecord, String> {
        self.epochs
            .get_mut(&epoch)
            .ok_or_else(|| format!("epoch {epoch} does not exist"))
    }

    pub(super) fn get_placement_mut(
        &mut self,
        group: RaftGroupId,
    ) -> Result<&mut Placement, String> {
        Ok(match group {
            RaftGroupId::Metadata => &mut self.placement,
            RaftGroupId::Shard(epoch, shard) => {
                &mut self.get_epoch_mut(epoch)?.shards[usize::from(shard.0)].placement
            }
        })
    }
}
