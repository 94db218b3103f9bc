//! What the HTTP services see of the cluster: readiness, the current epoch and the metadata.

use asterism_cluster_api::{
    ClusterSettings, ClusterView, EpochState, EpochVector, EpochView, TimeReading,
};
use asterism_envelope::{RelayDirective, RelaySync};

use super::Inspector;

/// The current epoch goes back only if the clocks are this far before its start.
const CLOCK_JITTER_MS: u64 = 5000;
/// A start waits this long for a group without a leader, which may be lost.
const LEADERLESS_TIMEOUT_MS: u64 = 10_000;

impl Inspector<'_> {
    /// Returns the view that the node last published or is about to publish.
    pub fn create_view(&self) -> ClusterView {
        let metadata = self.sync.metadata();
        let epochs = metadata
            .into_iter()
            .flat_map(|metadata| &metadata.epochs)
            .map(|(&epoch, record)| {
                let view = EpochView {
                    state: record.state,
                    shard_count: record.shards.len() as u16,
                    generation: record.generation,
                    is_replaying: record.is_replaying(),
                    hash_key: record.hash_key,
                    is_incomplete: record.may_lack_reports(),
                    has_metric_counters: record.has_metric_counters,
                    is_draining: record.drain.is_some(),
                    is_stopped: record.is_incomplete,
                    restored_shard_count: (record.lost_close.as_ref())
                        .map(|close| close.restored_shards.len() as u16),
                    lost_shard_count: (record.shards.iter())
                        .filter(|shard| {
                            record.state == EpochState::Closed && shard.digest.is_none()
                        })
                        .count() as u16,
                    result_digests: record.shards.iter().map(|shard| shard.digest).collect(),
                };
                (epoch, view)
            });
        let reserved_keys = metadata.iter().flat_map(|metadata| {
            (metadata.reserved_keys.iter())
                .filter(|(epoch, _)| !metadata.facts.unlogged_keys.contains(epoch))
        });
        let reserved_epochs = reserved_keys.map(|(&epoch, &hash_key)| {
            let view = EpochView {
                state: EpochState::Open,
                shard_count: 0,
                generation: 0,
                is_replaying: false,
                hash_key,
                is_incomplete: false,
                has_metric_counters: true,
                is_draining: false,
                is_stopped: false,
                restored_shard_count: None,
                lost_shard_count: 0,
                result_digests: Vec::new(),
            };
            (epoch, view)
        });
        let unknown_settings = ClusterSettings {
            schedule: Default::default(),
            minimum_threshold: u16::MAX,
            replication_factor: None,
            shard_count: None,
            drain_timeout_s: None,
            named_schedules: Vec::new(),
        };
        ClusterView {
            node_id: self.node_id(),
            is_ready: self.sync.is_ready(),
            health: self.node_health,
            settings: metadata.map_or(unknown_settings, |metadata| metadata.settings.clone()),
            current_epoch: self.sync.current_epoch(),
            min_direct_epoch: self.sync.min_direct_epoch(),
            metrics: metadata.map_or(Vec::new(), |metadata| metadata.metrics.clone()),
            retired_metrics: metadata.map_or_else(Default::default, |metadata| {
                metadata.retired_metrics.clone()
            }),
            metric_records: metadata
                .map_or_else(Default::default, |metadata| metadata.metric_records.clone()),
            revision: metadata.map_or(0, |metadata| metadata.get_revision()),
            epochs: epochs.collect(),
            reserved_epochs: reserved_epochs.collect(),
            next_epoch: metadata.map_or_else(Default::default, |metadata| metadata.next_epoch),
            public_keys: self.randomness.list_public_keys(self.sync),
        }
    }

    pub fn create_relay_directive(&self, sync: &RelaySync) -> Option<RelayDirective> {
        let metadata = self.sync.metadata()?;
        (self.sync.is_ready() && metadata.supports_v4()).then(|| RelayDirective {
            witnesses: Some(metadata.create_witness_directive(self.context.node_id)),
            ..metadata.create_relay_directive(sync, self.health.relays(), self.now_ms())
        })
    }

    pub fn read_time(&self) -> TimeReading {
        let time = (self.sync.metadata()).and_then(|metadata| self.compute_cluster_time(metadata));
        let wall_ms = time.map_or(self.context.now.unix_ms, |time| time.wall_ms);
        TimeReading {
            wall_ms,
            confirmed_ms: wall_ms.min(self.clock.get_confirmed_ms()),
        }
    }

    pub fn compute_min_direct_epoch(&self) -> EpochVector {
        self.sync
            .metadata()
            .map_or_else(Default::default, |metadata| {
                let confirmed_ms = self.read_time().confirmed_ms;
                metadata.settings.select_epochs(|schedule| {
                    let grace_period_ms = schedule.grace_period_s.saturating_mul(1000);
                    schedule.epoch_at(confirmed_ms.saturating_sub(grace_period_ms))
                })
            })
    }

    pub fn compute_current_epoch(&self) -> EpochVector {
        let previous = self.sync.current_epoch();
        let Some(metadata) = self.sync.metadata() else {
            return previous;
        };
        let settings = &metadata.settings;
        let epochs = self
            .compute_cluster_time(metadata)
            .map_or(previous, |time| {
                (previous.join(settings.get_epochs_at(time.wall_ms)))
                    .meet(settings.get_epochs_at(time.wall_ms.saturating_add(CLOCK_JITTER_MS)))
            });
        epochs.join(settings.get_epochs_at(metadata.time_ms))
    }

    /// A node starts to serve once it has deleted closed epochs and its replicas have caught up, and
    /// goes on while it is a member. Whether it is healthy is decided in [`super::node_health`].
    pub fn compute_readiness(&self) -> bool {
        let Some(metadata) = self.sync.metadata().filter(|own| !own.facts.is_suspended) else {
            return false;
        };
        let has_waited = self.now_ms() >= self.sync.starting_since_ms() + LEADERLESS_TIMEOUT_MS;
        // A replica outside the placement may receive no more entries.
        let has_assigned_replica = |group| {
            self.state.current.replicas.contains_key(&group)
                && (metadata.get_placement(group))
                    .is_some_and(|placement| placement.replicas.contains(&self.node_id()))
        };
        let is_group_ready = |group| match self.find_leader(group) {
            Some(_) if has_assigned_replica(group) && !self.disk.is_low() => self
                .replicas
                .get(&group)
                .is_some_and(|replica| replica.is_caught_up()),
            Some(_) => true,
            None => has_waited,
        };
        let groups = metadata.iterate_placements().map(|(group, _)| group);
        let member = metadata.members.get(&self.node_id());
        member.is_some()
            && (self.sync.is_ready()
                || metadata.has_epoch_or_awaits_log(self.compute_current_epoch().get_default())
                    && member.and_then(|record| record.disk_id) == Some(self.state.current.disk_id)
                    && self.deleter.iterate_pending_epochs(self.state).count() == 0
                    && groups
                        .filter(|&group| metadata.is_live(group))
                        .all(is_group_ready))
    }
}
