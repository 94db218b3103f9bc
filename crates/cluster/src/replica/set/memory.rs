//! Divides the node's memory for backlogs among its shard replicas.

use super::ReplicaSet;
use crate::ids::LogId;
use crate::replica::backlog_limit::compute_share_bytes;
use crate::tuning::Tuning;

impl ReplicaSet {
    /// Reports spread evenly over an epoch's shards, so its replicas get equal shares.
    pub(super) fn divide_backlog_limit(&mut self, tuning: &Tuning) {
        let measure_epoch = |&log: &LogId| {
            let replicas = (self.replicas.range(log.groups())).map(|(_, replica)| replica);
            let sizes = (replicas.clone()).map(|replica| replica.get_resident_bytes(tuning));
            (log, replicas.count() as u64, sizes.sum::<u64>())
        };
        // The replicas of the other logs have no backlog.
        let epochs: Vec<_> = (self.activity.active_logs.iter())
            .filter(|&&log| log != LogId::Metadata)
            .map(measure_epoch)
            .collect();
        let total_bytes: u64 = epochs.iter().map(|&(.., size_bytes)| size_bytes).sum();
        let busy_count = (epochs.iter().filter(|&&(.., size_bytes)| size_bytes > 0)).count() as u64;
        for (log, replica_count, size_bytes) in epochs {
            let share_bytes = compute_share_bytes(
                tuning,
                replica_count,
                total_bytes - size_bytes,
                busy_count - u64::from(size_bytes > 0),
            );
            for (_, replica) in self.replicas.range_mut(log.groups()) {
                replica.backlog_limit.set_share(share_bytes);
            }
        }
    }
}
