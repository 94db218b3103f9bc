//! Spreads the load of each open epoch over the storage nodes.
//!
//! [`weights`] measures the relative load of the shards, and the metadata stores the result.
//! [`moves`] derives moves from the stored weights alone, and each move lowers the variance of the
//! nodes' loads. So moves end, and resume only after the weights or the nodes have changed.
//! This module decides when a move may start. See `journal/elasticity.md`.

mod moves;
#[cfg(test)]
mod tests;
mod weights;

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::{EpochState, NodeId};
use asterism_protocol::Epoch;

use self::moves::MovePlanner;
pub(crate) use self::weights::ShardLoad;
use self::weights::WeightMeter;
use super::controller::is_settled;
use super::{Change, EpochRecord, Metadata, Observations, ShardRecord};
use crate::ids::{DiskId, RaftGroupId};
use crate::time::Interval;

const PLANNING_INTERVAL_MS: u64 = 1000;
/// Moves wait until the same nodes have been healthy for this long, so a node that keeps failing
/// gets none.
const STABLE_DURATION_MS: u64 = 10_000;
/// An epoch that ends sooner is left as it is. The next one is placed on all nodes.
const MIN_REMAINING_MS: u64 = 60_000;

/// The state of the metadata group's leader. A new leader starts without it.
#[derive(Default)]
pub(crate) struct Balancer {
    interval: Interval,
    /// The nodes that may take part in moves, and since when this set is unchanged.
    healthy_nodes: (BTreeMap<NodeId, DiskId>, u64),
    meters: BTreeMap<Epoch, WeightMeter>,
}

/// The limits of the node that plans.
#[derive(Clone, Copy)]
pub(crate) struct BalanceLimits {
    /// A measurement of an epoch's weights needs this many bytes in the logs of its shards.
    pub min_sample_bytes: u64,
    /// A node takes a replica only if it keeps this much free disk space.
    pub min_free_bytes: u64,
}

impl Balancer {
    /// Returns the new weights and placements to commit. `now_ms` is monotonic.
    pub fn plan_changes(
        &mut self,
        metadata: &Metadata,
        observations: &Observations,
        limits: BalanceLimits,
        now_ms: u64,
    ) -> Vec<Change> {
        let nodes = list_healthy_nodes(metadata, observations).unwrap_or_default();
        if nodes != self.healthy_nodes.0 {
            self.healthy_nodes = (nodes, now_ms);
        }
        let (nodes, since_ms) = &self.healthy_nodes;
        let Some(time) = observations.time.filter(|_| metadata.supports_v5()) else {
            return Vec::new();
        };
        if nodes.is_empty() || !self.interval.poll_due(now_ms, PLANNING_INTERVAL_MS) {
            return Vec::new();
        }
        let schedules = metadata.settings.schedules();
        let epochs =
            BTreeMap::from_iter(metadata.iterate_live_epochs().filter(|(epoch, record)| {
                record.state == EpochState::Open
                    && !record.is_incomplete
                    && schedules.end_ms(*epoch) > time.wall_ms + MIN_REMAINING_MS
            }));
        self.meters.retain(|epoch, _| epochs.contains_key(epoch));
        let weights = Vec::from_iter(epochs.iter().filter_map(|(&epoch, record)| {
            let meter = self.meters.entry(epoch).or_default();
            let samples = collect_samples(observations, epoch, record)?;
            let weights = meter.record_samples(record, samples, limits.min_sample_bytes, now_ms)?;
            Some(Change::SetShardWeights(epoch, weights))
        }));
        if !weights.is_empty()
            || now_ms < since_ms + STABLE_DURATION_MS
            || !are_all_settled(metadata, observations)
        {
            return weights;
        }
        let has_space = |group, node| {
            let size_bytes = find_sample(observations, group).map(|own| own.load.stored_bytes);
            // A compaction needs the size of the replica once more.
            (observations.get_report(node).zip(size_bytes)).is_some_and(|(report, size_bytes)| {
                report
                    .available_disk_bytes
                    .saturating_sub(limits.min_free_bytes)
                    / 2
                    > size_bytes
            })
        };
        let mut planner = MovePlanner::new(metadata, BTreeSet::from_iter(nodes.keys().copied()));
        let epochs = epochs.into_iter();
        Vec::from_iter(
            epochs.flat_map(|(epoch, record)| planner.plan_moves(epoch, record, has_space)),
        )
    }
}

/// Returns the storage nodes with their disks, or `None` while one has a fault that is too recent
/// for its replicas to be rebuilt. A move would then compete with the node's recovery.
fn list_healthy_nodes(
    metadata: &Metadata,
    observations: &Observations,
) -> Option<BTreeMap<NodeId, DiskId>> {
    (metadata.iterate_storage_nodes())
        .filter_map(|record| Some((record.member.id, record.disk_id?)))
        .filter(|(node, _)| !observations.lost_nodes.contains(node))
        .map(|(node, disk_id)| {
            let report = observations.get_report(node)?;
            let is_healthy = report.disk_failure_ms.is_none()
                && !report.has_paused_shards
                && !report.health.is_starting;
            is_healthy.then_some((node, disk_id))
        })
        .collect()
}

/// Returns whether every shard has all of its replicas and its data, so that no move, repair or
/// replay is in progress.
fn are_all_settled(metadata: &Metadata, observations: &Observations) -> bool {
    let mut epochs = (metadata.iterate_live_epochs()).filter(|(_, record)| !record.is_incomplete);
    epochs.all(|(epoch, record)| {
        !record.is_replaying()
            && (record.iterate_shards()).all(|(shard, ShardRecord { placement, .. })| {
                let group = RaftGroupId::Shard(epoch, shard);
                placement.retiring.is_empty()
                    && is_settled(metadata, observations, group, placement)
            })
    })
}

/// Returns `None` unless each shard of `epoch` has a leader.
fn collect_samples(
    observations: &Observations,
    epoch: Epoch,
    record: &EpochRecord,
) -> Option<Vec<weights::Sample>> {
    (record.iterate_shards())
        .map(|(shard, _)| find_sample(observations, RaftGroupId::Shard(epoch, shard)))
        .collect()
}

fn find_sample(observations: &Observations, group: RaftGroupId) -> Option<weights::Sample> {
    let (leader, report) = observations.find_leader(group)?;
    Some(weights::Sample {
        term: report.term,
        load: *observations.get_report(leader)?.shard_loads.get(&group)?,
    })
}
