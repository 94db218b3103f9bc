//! A rollback that is found only after the old disk has voted.
//!
//! Before a node votes in a group without the checks of enough witnesses, it saves an
//! [`UnwitnessedStart`]. Its peers store the record too, and each shows it to the witnesses. If one
//! of them proves that the start had lost records, the group has two histories, which Raft cannot
//! merge. The one that a majority continued stays: the witness rebuilds its replica, and the epochs
//! that lost entries are marked incomplete. The old disk discards its replicas of all other groups.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{Cause, CauseCode, NodeId};
use asterism_protocol::Epoch;

use super::check::list_shorter_logs;
use super::logged_epochs::select_marked_epochs;
use super::{RollbackDetector, RollbackScope};
use crate::ids::{DiskId, LogId, RaftGroupId};
use crate::message::{Ping, RollbackPing, RollbackRisk, UnwitnessedStart};
use crate::node_state::PeerDisk;

const MAX_UNWITNESSED_START_COUNT: usize = 8;

/// The key in `found_forks` of the epochs whose mark has no evidence against a particular disk. No
/// node has this ID.
pub(super) const UNKNOWN_NODE: NodeId = NodeId(0);

/// The metadata leader marks the epochs of this cause incomplete.
pub(super) fn create_fork_cause(node: NodeId, epochs: &BTreeSet<Epoch>) -> Cause {
    let message = "A node has voted with an old copy of its disk, or after a restart that no peer and \
                   no report log could verify, so reports and operator commands may be lost";
    Cause::new(CauseCode::OldDiskVoted, message)
        .with_nodes(Some(node).filter(|&node| node != UNKNOWN_NODE))
        .with_epochs(epochs.iter().copied())
}

/// The side of the node that votes.
impl RollbackDetector {
    /// Returns true once it is saved that this start votes in `group` without some witnesses.
    pub(super) fn record_unwitnessed_group(
        &mut self,
        scope: &mut RollbackScope,
        group: RaftGroupId,
    ) -> bool {
        let start_ms = self.get_start_ms(scope, 0);
        let mut saved_starts = scope.get_saved_starts().iter();
        if saved_starts.any(|start| start.start_ms == start_ms && start.groups.contains_key(&group))
        {
            return true;
        }
        let peers = scope.peers.addresses().keys().copied();
        let witnesses = peers.filter(|&node| !scope.peers.has_verified(node, self.boot_id));
        let state = &mut scope.state.current;
        let starts = &mut state.rollback.unwitnessed_starts;
        if starts.last().is_none_or(|last| last.start_ms != start_ms) {
            // The oldest records are the closest to what an absent witness has seen.
            starts.truncate(MAX_UNWITNESSED_START_COUNT - 1);
            starts.push(UnwitnessedStart {
                disk_id: state.disk_id,
                start_ms,
                risk: state.rollback.risk.to_reported_risk(),
                boot_positions: self.boot_positions.clone(),
                boot_tombstone: self.boot_tombstone.clone(),
                witnesses: BTreeSet::new(),
                groups: BTreeMap::new(),
                is_resolved: false,
                unverified_votes: BTreeMap::new(),
            });
            state.rollback.last_unwitnessed_start_ms = start_ms;
        }
        let start = starts.last_mut().expect("a missing record was added");
        start.witnesses.extend(witnesses);
        start.groups.entry(group).or_default();
        scope.state.request_save();
        false
    }

    /// Takes a witness's claim that this disk is old. Returns false if no history has forked.
    pub(super) fn resolve_fork(&mut self, scope: &mut RollbackScope, ping: &RollbackPing) -> bool {
        // The witness repeats its claim until it has received the resolved record.
        if self.has_resolved_fork {
            return true;
        }
        let state = &mut scope.state.current;
        // Records that were lost after a start do not make that start a fork.
        let starts = state
            .rollback
            .unwitnessed_starts
            .iter_mut()
            .filter(|start| {
                list_shorter_logs(
                    &start.boot_positions,
                    &self.boot_positions,
                    &state.tombstone,
                )
                .is_empty()
            });
        let mut forked_groups = BTreeSet::<RaftGroupId>::new();
        for start in starts.filter(|start| start.is_after(ping.admitted_start_ms)) {
            start.is_resolved = true;
            forked_groups.extend(start.groups.keys());
            self.has_resolved_fork = true;
        }
        if !self.has_resolved_fork {
            return false;
        }
        tracing::error!("this data directory was an old copy, and has voted since it was restored");
        // After a fork of the metadata, the witnesses keep no replica.
        if !forked_groups.contains(&RaftGroupId::Metadata) {
            self.discard_replicas(scope, |group| !forked_groups.contains(&group));
        }
        scope.state.request_save();
        true
    }

    pub(super) fn prune_rollback_record(&mut self, scope: &mut RollbackScope) {
        // A replica votes only once it finds the record of this start saved.
        let needed_start_ms = self.start_ms.filter(|_| scope.is_quarantined());
        let state = &mut scope.state.current;
        let is_missing = |node: &NodeId| {
            scope.peers.addresses().contains_key(node)
                && !scope.peers.has_verified(*node, self.boot_id)
        };
        state.rollback.unwitnessed_starts.retain_mut(|start| {
            let is_live = |epoch| !state.tombstone.contains(epoch);
            // A witness needs the tail to mark a closed epoch. Groups after the quarantine have none.
            (start.groups)
                .retain(|group, tail| tail.is_some() || group.epoch().is_none_or(is_live));
            start.witnesses.iter().any(is_missing)
                || !start.unverified_votes.is_empty()
                || Some(start.start_ms) == needed_start_ms
        });
        if let Some(metadata) = &scope.sync.metadata().cloned() {
            let waiting_nodes = self.request_fork_replays(scope, metadata);
            let state = &mut scope.state.current;
            let is_unmarked = |epoch: &Epoch| match metadata.epochs.get(epoch) {
                Some(record) => !record.has_lost_reports,
                None => *epoch >= metadata.next_epoch,
            };
            let mut forks = std::mem::take(&mut state.rollback.found_forks);
            forks.retain(|&node, epochs| {
                let epochs = select_marked_epochs(state, metadata, node, epochs);
                waiting_nodes.contains(&node)
                    || epochs.iter().any(is_unmarked)
                    || !metadata.has_incident(&create_fork_cause(node, &epochs))
            });
            state.rollback.found_forks = forks;
        }
    }

    pub(super) fn discard_replicas(
        &mut self,
        scope: &mut RollbackScope,
        is_discarded: impl Fn(RaftGroupId) -> bool,
    ) {
        let groups: Vec<_> = scope.state.current.replicas.keys().copied().collect();
        for group in groups.into_iter().filter(|&group| is_discarded(group)) {
            scope.context.counters.repair_count += 1;
            // The rest of this ping must not see the log, and the signal comes after it.
            self.forget_replica_log(group);
            scope
                .replicas
                .remove_replica(scope.context, scope.state, group);
        }
        scope
            .replicas
            .reconcile_replicas(scope.context, scope.state, scope.sync);
    }
}

/// The side of the peers.
impl RollbackDetector {
    /// A start whose own log positions prove the rollback comes first, so that the incident names
    /// only its node, and not the others that have voted with it.
    pub(super) fn inspect_unwitnessed_starts(
        &mut self,
        scope: &mut RollbackScope,
        starts: &[(NodeId, UnwitnessedStart)],
    ) {
        let mut starts = Vec::from_iter(starts);
        starts.sort_by_cached_key(|(node, start)| {
            (scope.list_forgotten_logs(*node, start)).is_none_or(|logs| logs.is_empty())
        });
        for (node, start) in starts {
            self.inspect_unwitnessed_start(scope, *node, start);
        }
    }

    /// Compares `start` of `node` with what this node knows, and leaves a history that has forked.
    fn inspect_unwitnessed_start(
        &mut self,
        scope: &mut RollbackScope,
        node: NodeId,
        start: &UnwitnessedStart,
    ) {
        // A removed majority forks too, but the history of the members stays. This node may not have
        // read the metadata since its start.
        if !scope.state.current.addresses.contains_key(&node) {
            return;
        }
        let Some(mut lossy_logs) = scope.list_forgotten_logs(node, start) else {
            return;
        };
        // Without a saved position, any of the voters may be the old one.
        let suspect = match lossy_logs.is_empty() {
            true => UNKNOWN_NODE,
            false => node,
        };
        let (boot_id, disk) = (self.boot_id, scope.get_peer_disk_mut(node, start.disk_id));
        let disk = disk.expect("the disk was found above");
        // Once this node has followed the voters, its logs are longer for a good reason.
        let inspected_start = &mut disk.starts.inspected_start;
        if start.start_ms > inspected_start.0 {
            *inspected_start = (start.start_ms, boot_id);
        }
        if inspected_start.1 == boot_id {
            scope.state.request_save();
            lossy_logs.extend(self.list_longer_logs(start));
        }
        let disk = scope.get_peer_disk_mut(node, start.disk_id);
        let starts = &mut disk.expect("the disk was found above").starts;
        if lossy_logs.is_empty() && starts.forked_groups.is_none() {
            return;
        }
        let is_new_fork = starts.forked_groups.is_none();
        let known_groups = starts.forked_groups.get_or_insert_default();
        let has_left_metadata = known_groups.contains(&RaftGroupId::Metadata);
        let mut new_groups: BTreeSet<_> = start.groups.keys().copied().collect();
        new_groups.retain(|&group| known_groups.insert(group));
        if is_new_fork {
            scope.record_fork(suspect, start, &lossy_logs);
        }
        if new_groups.contains(&RaftGroupId::Metadata) {
            scope.sync.forget_metadata(scope.context, scope.state);
            // Both histories may have created an epoch, with the same identities for its voters.
            if scope
                .state
                .current
                .replicas
                .contains_key(&RaftGroupId::Metadata)
            {
                return self.abandon_disk(
                    scope,
                    &format!("a majority has followed the old disk of node {node}"),
                );
            }
        }
        if !has_left_metadata && !new_groups.is_empty() {
            self.discard_replicas(scope, |group| new_groups.contains(&group));
            // This empties the collector's key cache, whose row numbers are of the lost history.
            scope.sync.revoke_readiness(scope.context);
        }
    }

    /// Returns the logs in which this node has entries that the voters of `start` lacked. They
    /// cover the second before a crash, whose positions a witness has not saved.
    fn list_longer_logs(&self, start: &UnwitnessedStart) -> Vec<LogId> {
        let logs = self.boot_logs.iter();
        let longer_logs = logs.filter(|(group, log)| match start.groups.get(group) {
            // Only the lost disk knew whether the last reports were acknowledged.
            Some(&Some(tail)) => {
                log.commit_index > tail.index
                    || start.risk == RollbackRisk::Copied && log.last_intake > tail
            }
            _ => false,
        });
        longer_logs.map(|(group, _)| group.log_id()).collect()
    }
}

impl RollbackScope<'_> {
    /// Peers get only saved records, so that a later start always has a higher `start_ms`.
    fn get_saved_starts(&self) -> &[UnwitnessedStart] {
        match self.state.saved() {
            Some(saved) if saved.disk_id == self.state.current.disk_id => {
                &saved.rollback.unwitnessed_starts
            }
            Some(_) => &[],
            // No replica runs before the first save, so these are the records that the node read.
            None => &self.state.current.rollback.unwitnessed_starts,
        }
    }

    pub(super) fn list_unwitnessed_starts(
        &self,
        receiver: NodeId,
    ) -> Vec<(NodeId, UnwitnessedStart)> {
        let own_starts = self.get_saved_starts().iter();
        let mut starts: Vec<_> = own_starts
            .map(|start| (self.context.node_id, start.clone()))
            .collect();
        for (&node, disks) in &self.state.current.peer_disks {
            let known_starts = disks
                .iter()
                .flat_map(|disk| &disk.starts.unwitnessed_starts);
            let missed_starts = known_starts.filter(|start| start.witnesses.contains(&receiver));
            starts.extend(missed_starts.map(|start| (node, start.clone())));
        }
        starts
    }

    pub(super) fn store_unwitnessed_starts(&mut self, sender: NodeId, ping: &Ping) {
        let starts = ping.rollback.unwitnessed_starts.iter();
        let own_starts = starts.filter(|(node, _)| *node == sender);
        let own_starts: Vec<_> = own_starts.map(|(_, start)| start.clone()).collect();
        if let Some(disk) = self.get_peer_disk_mut(sender, ping.disk_id)
            && disk.starts.unwitnessed_starts != own_starts
        {
            disk.starts.unwitnessed_starts = own_starts;
            self.state.request_save();
        }
    }

    /// Returns the logs that `start` found shorter than this node had seen them, or `None` if this
    /// node has seen no earlier start of that disk.
    fn list_forgotten_logs(
        &mut self,
        node: NodeId,
        start: &UnwitnessedStart,
    ) -> Option<Vec<LogId>> {
        let disk = self.get_peer_disk_mut(node, start.disk_id)?;
        (start.is_after(disk.starts.admitted_start_ms)).then(|| {
            list_shorter_logs(
                &disk.log_positions,
                &start.boot_positions,
                &start.boot_tombstone,
            )
        })
    }

    fn record_fork(&mut self, node: NodeId, start: &UnwitnessedStart, lossy_logs: &[LogId]) {
        // This node no longer has the log of an epoch that the lost history has closed. Neither
        // does the record show an epoch that only the lost history has created.
        let closed_epochs = self.results.iterate_stored().map(|result| result.epoch);
        let groups = self.state.current.replicas.keys();
        let created_epochs = groups
            .filter_map(|group| group.epoch())
            .filter(|&epoch| !start.boot_positions.contains_key(&LogId::Epoch(epoch)));
        let other_epochs = closed_epochs.chain(created_epochs).filter(|&epoch| {
            lossy_logs.contains(&LogId::Metadata) && !start.boot_tombstone.contains(epoch)
        });
        let epochs = lossy_logs.iter().filter_map(|log| match log {
            LogId::Epoch(epoch) => Some(*epoch),
            LogId::Metadata => None,
        });
        let epochs: BTreeSet<_> = epochs.chain(other_epochs).collect();
        tracing::error!(
            %node,
            ?epochs,
            "a node has voted with an old copy of its disk; reports of these epochs are lost"
        );
        (self.state.current.computed_results).retain(|result| !epochs.contains(&result.epoch));
        let found_forks = &mut self.state.current.rollback.found_forks;
        found_forks.entry(node).or_default().extend(&epochs);
        self.state.request_save();
    }

    pub(super) fn get_peer_disk_mut(
        &mut self,
        node: NodeId,
        disk_id: DiskId,
    ) -> Option<&mut PeerDisk> {
        let mut disks = self.state.current.peer_disks.get_mut(&node)?.iter_mut();
        disks.find(|disk| disk.disk_id == disk_id)
    }
}
