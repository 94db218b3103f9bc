//! The disk space that the replicas need, and the intake that fits into it.

use std::cmp::Reverse;

use asterism_cluster_api::{NodeId, Unavailable};

use super::ReplicaSet;
use crate::context::Context;
use crate::disk_monitor::{DiskMonitor, ReplicaDemand};
use crate::ids::{LogId, RaftGroupId};
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::replica::Replica;
use crate::resource_budget::DiskUse;
use crate::state_file::StateFile;

impl ReplicaSet {
    pub fn describe_demand(
        &self,
        context: &Context,
        peers: &PeerTable,
        disk: &DiskMonitor,
    ) -> ReplicaDemand {
        let now_ms = context.now_ms();
        let is_low = |node| disk.is_node_low(context, peers, node);
        let needs_low_voter = |replica: &Replica| {
            let voters = replica.voters();
            replica.is_leader() && voters.iter().any(|voter| is_low(voter.node())) && {
                let is_writable = |node| peers.is_up(node, now_ms) && !is_low(node);
                let report = replica.consensus.describe_group(None, is_writable);
                report.healthy_replicas.len() < raft::majority(voters.len())
            }
        };
        let shards = || (self.values()).filter(|replica| replica.group != RaftGroupId::Metadata);
        ReplicaDemand {
            has_replicas: !self.is_empty(),
            unwritten_result_bytes: shards()
                .map(|replica| replica.progress.max_result_bytes)
                .sum(),
            max_reveal_bytes: shards()
                .map(|replica| replica.apply_queue.max_reveal_bytes)
                .sum(),
            checkpoint_bytes: shards()
                .map(|replica| replica.apply_queue.checkpoint_claim_bytes)
                .sum(),
            has_leaderless_shard: disk.is_low()
                && shards().any(|replica| peers.find_leader(replica.group, now_ms).is_none()),
            needs_low_voter: shards().any(needs_low_voter),
        }
    }

    /// Returns whether this node leads `group`, and replicates to a majority without `follower`.
    pub fn is_follower_redundant(
        &self,
        context: &Context,
        peers: &PeerTable,
        group: RaftGroupId,
        follower: NodeId,
    ) -> bool {
        let is_counted = |node| node != follower && peers.is_up(node, context.now_ms());
        (self.get(&group)).is_some_and(|replica| replica.has_replicating_majority(is_counted))
    }

    /// Frees space for a snapshot of the shard `group`. A replica keeps its checkpoint until it has
    /// the whole snapshot, so an empty one replaces it.
    pub fn discard_outdated_files(
        &mut self,
        context: &mut Context,
        state: &mut StateFile,
        sync: &MetadataSync,
        group: RaftGroupId,
    ) {
        let has_files = |replica: &Replica| !replica.checkpoint.files.is_empty();
        if group != RaftGroupId::Metadata && self.get(&group).is_some_and(has_files) {
            tracing::warn!(%group, "the snapshot does not fit beside the outdated replica; rebuilding it");
            self.remove_replica(context, state, group);
            self.reconcile_replicas(context, state, sync);
        }
    }

    /// Shortens a log that exceeds the spare space. A checkpoint uses space before it frees any, so
    /// each measurement of the free space permits only one call.
    pub fn request_early_checkpoint(&mut self, disk: &DiskMonitor) {
        let group =
            (self.logs.keys()).find_map(|&log_id| self.select_early_checkpoint(disk, log_id));
        if let Some(Ok(replica)) = group.map(|group| self.wake_replica(group)) {
            replica.request_checkpoint();
        }
    }

    /// Returns the shard with the oldest entry of `log_id`, if it retains more than the spare space.
    /// The log shrinks only to the next shard's oldest entry, so the checkpoints of some number of the
    /// oldest shards must fit together, and free more than they write.
    fn select_early_checkpoint(&self, disk: &DiskMonitor, log_id: LogId) -> Option<RaftGroupId> {
        let log = self.get_log(log_id).filter(|_| log_id != LogId::Metadata)?;
        // After a restart, the applied part of the log looks small, and its checkpoint frees only that.
        let is_reapplying = |replica: &Replica| {
            !replica.consensus.is_paused
                && replica.apply_queue.applied_index < replica.initial_last_index
        };
        if self
            .range(log_id.groups())
            .any(|(_, replica)| is_reapplying(replica))
        {
            return None;
        }
        let replicas = (self.range(log_id.groups()))
            .filter(|(_, replica)| replica.is_active() || replica.consensus.is_paused);
        let mut replicas =
            Vec::from_iter(replicas.map(|(_, replica)| (replica.get_retained_bytes(log), replica)));
        replicas.sort_by_key(|&(retained_bytes, _)| Reverse(retained_bytes));
        let &(log_bytes, oldest) = replicas.first()?;
        // Truncation keeps a tail of one segment, and frees only whole ones.
        let segment_bytes = log.segment_bytes();
        let mut written_bytes = 0;
        let is_due = log_bytes > disk.get_spare_bytes()
            && replicas.iter().enumerate().any(|(index, (_, replica))| {
                written_bytes += replica.estimate_checkpoint_bytes();
                let next_bytes = replicas.get(index + 1).map_or(0, |next| next.0);
                let freed_bytes = log_bytes.saturating_sub(next_bytes.max(segment_bytes));
                freed_bytes > written_bytes.max(segment_bytes)
                    && disk.has_checkpoint_space(written_bytes)
            });
        is_due.then_some(oldest.group)
    }

    /// Returns whether the follower of `group` has space for more of the log that it has missed,
    /// which may arrive much faster than checkpoints free it. The leader repeats a dropped append.
    pub fn has_catch_up_space(
        &self,
        context: &Context,
        disk: &DiskMonitor,
        group: RaftGroupId,
    ) -> bool {
        let Some(replica) = self.get(&group).filter(|_| group != RaftGroupId::Metadata) else {
            return true;
        };
        let shard_count = self.range(group.log_id().groups()).count() as u64;
        // In a full cluster, the close may need this replica, so it may use its reserve.
        (!disk.is_low() || disk.is_cluster_full())
            && !disk.awaits_freed_space(context.now_ms())
            && self.select_early_checkpoint(disk, group.log_id()).is_none()
            && !replica.has_committed_backlog(disk.get_backlog_limit_bytes() / shard_count)
    }

    /// Checks that the disks have space for the backlog of `group`. Each shard has an equal part,
    /// because their leaders do not see each other's latest entries.
    pub fn check_intake_space(
        &self,
        disk: &DiskMonitor,
        group: RaftGroupId,
        disk_use: DiskUse,
    ) -> Result<(), Unavailable> {
        if disk.is_cluster_full_for(disk_use) {
            return Err(Unavailable::DiskFull);
        }
        let replica = self.get(&group).ok_or(Unavailable::NoQuorum)?;
        let backlog_bytes = replica.get_backlog_bytes()
            + replica.consensus.raft.get_proposed_bytes()
            + replica.deferred_intakes.size_bytes();
        let shard_count = self.range(group.log_id().groups()).count() as u64;
        match disk.is_low() || backlog_bytes > disk.get_backlog_limit_bytes() / shard_count {
            true => Err(Unavailable::Overloaded),
            false => Ok(()),
        }
    }
}
