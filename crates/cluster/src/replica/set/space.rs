//! The disk space that the replicas need, and the intake that fits into it.

use asterism_cluster_api::{NodeId, Unavailable};

use super::ReplicaSet;
use crate::context::Context;
use crate::disk_monitor::{DiskMonitor, ReplicaDemand};
use crate::ids::RaftGroupId;
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::replica::Replica;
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
        self.get(&group).is_some_and(|replica| {
            replica.is_leader() && !replica.consensus.is_new_leader() && {
                let report = replica.consensus.describe_group(None, is_counted);
                report.healthy_replicas.len() >= raft::majority(report.voter_count)
            }
        })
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

    /// Checks that the disks have space for the backlog of `group`. Each shard has an equal part,
    /// because their leaders do not see each other's latest entries.
    pub fn check_intake_space(
        &self,
        disk: &DiskMonitor,
        group: RaftGroupId,
    ) -> Result<(), Unavailable> {
        if disk.is_cluster_full() {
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
