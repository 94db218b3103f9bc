//! The measurements that a node exports.

use asterism_cluster_api::EpochState;

use super::Inspector;
use crate::report_log::LogGauges;

/// One node's measurements of itself and of the cluster.
#[derive(Clone, Debug, Default)]
pub struct NodeGauges {
    /// Whether the node can serve.
    pub is_ready: bool,
    /// Replicas on this node, that of the metadata included.
    pub replica_count: usize,
    /// Groups that this node leads.
    pub leader_count: usize,
    /// Groups of the cluster for which this node knows no leader.
    pub leaderless_group_count: usize,
    /// Members from which this node receives no ping.
    pub down_node_count: usize,
    /// Bytes that its replicas have yet to apply or deliver.
    pub backlog_bytes: u64,
    /// The age of its oldest batch that the next shard has not applied.
    pub pipeline_lag_ms: u64,
    /// How long ago the grace period of the oldest epoch that is not closed ended.
    pub close_overdue_ms: u64,
    /// Closed epochs whose sealed data is still on this disk.
    pub local_pending_deletion_count: usize,
    /// Pairs of a closed epoch and a node that has not confirmed its deletion.
    pub pending_deletion_count: usize,
    /// Result files that this node is assigned but lacks.
    pub missing_result_count: usize,
    /// Free disk space.
    pub available_disk_bytes: u64,
    /// Whether free disk space is below the reserve.
    pub is_disk_low: bool,
    /// The used part of the memory budget.
    pub used_memory_bytes: usize,
    /// This node's clock minus the majority's, if that is known.
    pub clock_offset_ms: Option<i64>,
    /// Intakes that were sent to a second shard.
    pub hedge_count: u64,
    /// Disks, replicas and result files that were found damaged.
    pub repair_count: u64,
    /// Failed disk operations.
    pub io_error_count: u64,
    /// The writer of the report log.
    pub report_log: LogGauges,
}

impl Inspector<'_> {
    /// Returns the current measurements.
    pub fn collect_gauges(&self) -> NodeGauges {
        let now_ms = self.now_ms();
        let replicas = self.replicas.values();
        let mut gauges = NodeGauges {
            is_ready: self.sync.is_ready(),
            replica_count: replicas.len(),
            leader_count: replicas
                .clone()
                .filter(|replica| replica.is_leader())
                .count(),
            leaderless_group_count: usize::from(self.sync.metadata().is_none()),
            backlog_bytes: replicas
                .clone()
                .map(|replica| replica.get_backlog_bytes())
                .sum(),
            pipeline_lag_ms: replicas
                .map(|replica| replica.get_channel_lag_ms(now_ms))
                .max()
                .unwrap_or(0),
            local_pending_deletion_count: self.deleter.iterate_pending_epochs(self.state).count(),
            missing_result_count: self.results.missing_results().len(),
            available_disk_bytes: self.disk.available_bytes(),
            is_disk_low: self.disk.is_low(),
            used_memory_bytes: self.context.budget.tables.get_used_bytes(),
            hedge_count: self.context.counters.hedge_count,
            repair_count: self.context.counters.repair_count,
            io_error_count: self.context.counters.io_error_count,
            report_log: self.log_writer.collect_gauges(self.context),
            ..NodeGauges::default()
        };
        let Some(metadata) = self.sync.metadata() else {
            return gauges;
        };
        let groups = metadata.iterate_placements().map(|(group, _)| group);
        gauges.leaderless_group_count = groups
            .filter(|&group| metadata.is_live(group) && self.find_leader(group).is_none())
            .count();
        gauges.down_node_count = metadata
            .members
            .keys()
            .filter(|&&node| !self.peers.is_up(node, now_ms))
            .count();
        gauges.pending_deletion_count = metadata.iterate_pending_deletions().count();
        let unix_ms = self.context.now.unix_ms;
        let cluster_time_ms = self.compute_cluster_time(metadata).map(|time| time.wall_ms);
        gauges.clock_offset_ms = cluster_time_ms.map(|time_ms| unix_ms as i64 - time_ms as i64);
        let time_ms = cluster_time_ms.unwrap_or(unix_ms);
        let oldest = metadata
            .epochs
            .iter()
            .find(|(_, record)| record.state != EpochState::Closed);
        gauges.close_overdue_ms = oldest.map_or(0, |(&epoch, _)| {
            time_ms.saturating_sub(metadata.settings.schedules().close_ms(epoch))
        });
        gauges
    }
}
