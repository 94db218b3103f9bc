//! Replaces the replicas of a paused node if they themselves are what fills its disk.
//!
//! A replica can pause at its largest, such as in the middle of a reveal. It then has no space for the
//! checkpoint that would shrink it, while the same shard is small on the other nodes.

use std::collections::BTreeMap;

use asterism_cluster_api::NodeId;

use super::ReplicaSet;
use crate::context::Context;
use crate::disk_monitor::DiskMonitor;
use crate::ids::{LogId, RaftGroupId};
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::replica::Replica;
use crate::state_file::StateFile;

impl ReplicaSet {
    /// Returns the size of each shard that this node leads, and replicates to a majority of nodes with
    /// free space. It is empty unless the disk of `follower` is low.
    pub fn list_replaceable_sizes(
        &self,
        context: &Context,
        peers: &PeerTable,
        disk: &DiskMonitor,
        follower: NodeId,
    ) -> BTreeMap<RaftGroupId, u64> {
        if !disk.is_node_low(context, peers, follower) {
            return BTreeMap::new();
        }
        let is_counted =
            |node| peers.is_up(node, context.now_ms()) && !disk.is_node_low(context, peers, node);
        let replicas = self.values().filter(|replica| {
            replica.group != RaftGroupId::Metadata && replica.has_replicating_majority(is_counted)
        });
        replicas
            .map(|replica| (replica.group, self.estimate_disk_bytes(replica)))
            .collect()
    }

    /// Replaces the replicas of each epoch that is smaller at its leaders by empty ones, provided that
    /// this ends the pause. An epoch's replicas share a log, so they are replaced together.
    pub fn reclaim_space(
        &mut self,
        context: &mut Context,
        state: &mut StateFile,
        sync: &MetadataSync,
        peers: &PeerTable,
        disk: &DiskMonitor,
    ) {
        let now_ms = context.now_ms();
        let Some(missing_bytes) = disk.get_pause_deficit_bytes(now_ms) else {
            return;
        };
        let get_leader_bytes = |group| {
            let (ping, _) = peers.get_ping(peers.find_leader(group, now_ms)?, now_ms)?;
            ping.replaceable_sizes_bytes.get(&group).copied()
        };
        let gains_bytes = Vec::from_iter(self.logs.keys().filter_map(|&log_id| {
            let (mut own_bytes, mut leader_bytes) = (0, 0);
            for (&group, replica) in self.range(log_id.groups()) {
                own_bytes += self.estimate_disk_bytes(replica);
                leader_bytes += get_leader_bytes(group)?;
            }
            (own_bytes > leader_bytes).then(|| (log_id, own_bytes - leader_bytes))
        }));
        if gains_bytes
            .iter()
            .map(|(_, gain_bytes)| gain_bytes)
            .sum::<u64>()
            < missing_bytes
        {
            return;
        }
        for (log_id, gain_bytes) in gains_bytes {
            self.discard_log(context, state, log_id, gain_bytes);
        }
        self.reconcile_replicas(context, state, sync);
    }

    fn discard_log(
        &mut self,
        context: &mut Context,
        state: &mut StateFile,
        log_id: LogId,
        gain_bytes: u64,
    ) {
        for group in Vec::from_iter(self.range(log_id.groups()).map(|(&group, _)| group)) {
            tracing::warn!(%group, gain_bytes, "the paused replicas are larger than their leaders; rebuilding them");
            self.remove_replica(context, state, group);
        }
        // Only a segment that has a successor can be deleted.
        if let Some(log) = self.logs.get_mut(&log_id) {
            log.start_erasure();
        }
        self.wake_log(log_id);
    }

    /// Returns the size of the replica's checkpoint, and of its part of the shared log.
    fn estimate_disk_bytes(&self, replica: &Replica) -> u64 {
        let log_id = replica.group.log_id();
        let segments = self
            .get_log(log_id)
            .into_iter()
            .flat_map(|log| log.iterate_durable_segments());
        let log_bytes: u64 = segments.map(|(_, size_bytes)| size_bytes).sum();
        replica.load.stored_bytes + log_bytes / self.range(log_id.groups()).count() as u64
    }
}

impl Replica {
    /// Returns whether this replica leads its group, and replicates to a majority that `is_counted`.
    pub(super) fn has_replicating_majority(&self, is_counted: impl Fn(NodeId) -> bool) -> bool {
        self.is_leader() && !self.consensus.is_new_leader() && {
            let report = self.consensus.describe_group(None, is_counted);
            report.healthy_replicas.len() >= raft::majority(report.voter_count)
        }
    }
}
