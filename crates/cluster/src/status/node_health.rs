//! Decides what `/healthz` answers: whether the node has its data and can serve now.
//!
//! Unlike readiness, it never stops the node from serving. See `journal/node-health.md`.

use asterism_cluster_api::{NodeFault, NodeHealth};

use super::Inspector;
use crate::files::ResultSource;
use crate::ids::RaftGroupId;
use crate::metadata::{Metadata, Placement};
use crate::replica::SnapshotState;
use crate::time::Interval;

/// A healthy listener stays so through a fault of this duration, which covers an election, the
/// creation of an epoch and its close.
const FAULT_DELAY_MS: u64 = 3000;

const NOT_READY: NodeHealth = NodeHealth {
    collector_fault: Some(NodeFault::NotReady),
    operator_fault: Some(NodeFault::NotReady),
};

#[derive(Clone)]
pub(crate) struct HealthMonitor {
    published: NodeHealth,
    /// Set once the node, since its start, has had everything that its peers could give it.
    has_caught_up: bool,
    collector_fault_since_ms: Option<u64>,
    operator_fault_since_ms: Option<u64>,
    check_interval: Interval,
}

impl Default for HealthMonitor {
    fn default() -> Self {
        Self {
            published: NOT_READY,
            has_caught_up: false,
            collector_fault_since_ms: None,
            operator_fault_since_ms: None,
            check_interval: Interval::default(),
        }
    }
}

impl HealthMonitor {
    pub fn published(&self) -> NodeHealth {
        self.published
    }

    /// Returns whether the published health has changed.
    pub fn update_health(&mut self, inspector: &Inspector) -> bool {
        let (now_ms, previous) = (inspector.now_ms(), self.published);
        let Some(metadata) = inspector
            .sync
            .metadata()
            .filter(|_| inspector.sync.is_ready())
        else {
            *self = Self::default();
            return previous != NOT_READY;
        };
        // A check reads every placement, and most of its inputs change only with a ping.
        let interval_ms = inspector.peers.get_ping_interval_ms();
        if !self.check_interval.poll_due(now_ms, interval_ms) {
            return false;
        }
        let catch_up_fault = match self.has_caught_up {
            true => None,
            false => inspector.find_catch_up_fault(metadata),
        };
        self.has_caught_up = catch_up_fault.is_none();
        let store_fault = inspector.find_store_fault(metadata);
        let collector_fault =
            (catch_up_fault.or(store_fault)).or_else(|| inspector.find_intake_fault(metadata));
        let operator_fault =
            (inspector.find_storage_fault(metadata, self.has_caught_up)).or(store_fault);

        let filter_fault = |fault: Option<_>, published: Option<_>, since_ms: &mut Option<u64>| {
            *since_ms = fault.map(|_| since_ms.unwrap_or(now_ms));
            let is_lasting = since_ms.is_some_and(|time_ms| now_ms >= time_ms + FAULT_DELAY_MS);
            fault.filter(|_| published.is_some() || is_lasting)
        };

        let health = NodeHealth {
            collector_fault: filter_fault(
                collector_fault,
                previous.collector_fault,
                &mut self.collector_fault_since_ms,
            ),
            operator_fault: filter_fault(
                operator_fault,
                previous.operator_fault,
                &mut self.operator_fault_since_ms,
            ),
        };
        self.published = health;
        if health.collector_fault.is_some() != previous.collector_fault.is_some()
            || health.operator_fault.is_some() != previous.operator_fault.is_some()
        {
            tracing::info!(?health, "node health changed");
        }
        health != previous
    }
}

/// Data that the node is assigned but does not have.
struct MissingData {
    fault: NodeFault,
    /// Whether a reachable peer can provide it.
    has_source: bool,
}

impl Inspector<'_> {
    /// Returns data that the node is still copying after its start.
    fn find_catch_up_fault(&self, metadata: &Metadata) -> Option<NodeFault> {
        if self.disk.is_low() || self.is_disk_failing() {
            return None;
        }
        let mut missing_data = self.iterate_missing_data(metadata, false);
        missing_data.find_map(|data| data.has_source.then_some(data.fault))
    }

    /// An outage of the whole store is no fault of a node, because no other would do better.
    fn find_store_fault(&self, metadata: &Metadata) -> Option<NodeFault> {
        let record = (metadata.epochs).get(&self.sync.current_epoch().get_default());
        (self.context.store_calls.access.is_isolated() && record?.is_logged())
            .then_some(NodeFault::ReportLogUnreachable)
    }

    fn find_intake_fault(&self, metadata: &Metadata) -> Option<NodeFault> {
        if self.disk.is_cluster_full() {
            return Some(NodeFault::DiskFull);
        }
        let epoch = self.sync.current_epoch().get_default();
        let record = metadata.epochs.get(&epoch);
        let mut shards = record.iter().flat_map(|record| record.iterate_shards());
        let has_leader =
            shards.any(|(shard, _)| self.find_leader(RaftGroupId::Shard(epoch, shard)).is_some());
        // Like any other effect of an outage of the whole store, that is no fault of this node.
        let awaits_log = record.is_none()
            && metadata.has_epoch_or_awaits_log(epoch)
            && self.context.store_calls.access.get_failure().is_some();
        (!has_leader && !awaits_log).then_some(NodeFault::NoIntakeLeader(epoch))
    }

    fn find_storage_fault(&self, metadata: &Metadata, has_caught_up: bool) -> Option<NodeFault> {
        if self.is_disk_failing() {
            Some(NodeFault::DiskFailing)
        } else if self.disk.should_pause_shards() && !self.replicas.is_empty() {
            Some(NodeFault::DiskFull)
        } else if self.find_leader(RaftGroupId::Metadata).is_none() {
            Some(NodeFault::NoLeader(None))
        } else {
            self.iterate_missing_data(metadata, has_caught_up)
                .next()
                .map(|data| data.fault)
        }
    }

    fn is_disk_failing(&self) -> bool {
        self.disk.get_failure_duration_ms(self.now_ms()).is_some()
    }

    fn iterate_missing_data(
        &self,
        metadata: &Metadata,
        has_caught_up: bool,
    ) -> impl Iterator<Item = MissingData> {
        // A removal moves data to all other nodes at once, while its former holders keep it.
        let is_expected = move |placement: &Placement| {
            placement.replicas.contains(&self.node_id())
                && (placement.retiring.is_empty() || !has_caught_up)
        };
        let placements = metadata.iterate_placements();
        placements
            .filter(move |(_, placement)| is_expected(placement))
            .filter_map(|(group, placement)| {
                if metadata.is_live(group) {
                    return self.check_replica(group);
                }
                let result = metadata.get_result(group)?;
                self.results.missing_results().get(&result)?;
                let has_source =
                    match self
                        .results
                        .find_source(self.context, self.peers, result, placement)
                    {
                        ResultSource::Reachable => true,
                        ResultSource::Unreachable => false,
                        // No node is better off. The cluster's verdict reports the loss.
                        ResultSource::Lost => return None,
                    };
                let fault = NodeFault::ResultMissing(result.epoch);
                Some(MissingData { fault, has_source })
            })
    }

    fn check_replica(&self, group: RaftGroupId) -> Option<MissingData> {
        if self.find_leader(group).is_none() {
            return Some(MissingData {
                fault: NodeFault::NoLeader(group.epoch()),
                has_source: false,
            });
        }
        let is_current = self.replicas.get(&group).is_some_and(|replica| {
            replica.is_active()
                && replica.is_caught_up()
                && matches!(replica.snapshot, SnapshotState::Unneeded)
        });
        (!is_current).then_some(MissingData {
            fault: NodeFault::ReplicaBehind(group.epoch()),
            has_source: true,
        })
    }
}
