//! Skips the epochs whose replicas are idle, so that many epochs can be in their grace period.
//!
//! An input wakes its epoch for one poll. Each epoch also gets an occasional tick, so all timeouts
//! and heartbeats continue at a low rate. See `journal/idle-epochs.md`.

use std::collections::BTreeSet;

use asterism_cluster_api::EpochState;

use super::ReplicaSet;
use crate::context::Context;
use crate::ids::{LogId, RaftGroupId};
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::tuning::TICK_INTERVAL_MS;

const MIN_IDLE_TICK_INTERVAL_MS: u64 = 1000;
const SCAN_INTERVAL_MS_PER_EPOCH: u64 = 8;
const MAX_SCAN_INTERVAL_MS: u64 = 2000;

#[derive(Default)]
pub(super) struct Activity {
    /// The logs whose replicas are polled.
    pub active_logs: BTreeSet<LogId>,
    scan_interval_ms: u64,
    up_peer_count: usize,
}

impl Activity {
    fn is_idle_tick_due(&self, context: &Context, log: LogId) -> bool {
        let LogId::Epoch(epoch) = log else {
            return true;
        };
        let interval_ms = MIN_IDLE_TICK_INTERVAL_MS.max(self.scan_interval_ms);
        (context.tick_count + u64::from(epoch.number()))
            .is_multiple_of(interval_ms / TICK_INTERVAL_MS)
    }
}

impl ReplicaSet {
    /// The shortest interval of periodic work that visits every group, such as pings.
    pub fn scan_interval_ms(&self) -> u64 {
        self.activity.scan_interval_ms
    }

    pub fn set_epoch_count(&mut self, live_epoch_count: usize) {
        self.activity.scan_interval_ms =
            MAX_SCAN_INTERVAL_MS.min(live_epoch_count as u64 * SCAN_INTERVAL_MS_PER_EPOCH);
    }

    /// Has the replicas of `log` polled at least once.
    pub fn wake_log(&mut self, log: LogId) {
        self.activity.active_logs.insert(log);
    }

    /// Returns the groups that get this tick.
    pub(super) fn tick_activity(
        &mut self,
        context: &Context,
        sync: &MetadataSync,
        peers: &PeerTable,
    ) -> Vec<RaftGroupId> {
        let up_count = peers
            .iterate_nodes()
            .filter(|&node| peers.is_up(node, context.now_ms()))
            .count();
        let has_lost_peer =
            up_count < std::mem::replace(&mut self.activity.up_peer_count, up_count);
        for &log in self.logs.keys() {
            if context.is_stopping || has_lost_peer || self.activity.is_idle_tick_due(context, log)
            {
                self.activity.active_logs.insert(log);
            }
        }
        let mut groups = Vec::new();
        for log in self.activity.active_logs.clone() {
            if self.activity.is_idle_tick_due(context, log) || !self.may_be_idle(context, sync, log)
            {
                groups.extend(self.replicas.range(log.groups()).map(|(&group, _)| group));
            } else {
                groups.extend(self.iterate_busy_groups(peers, context.now_ms(), log));
            }
        }
        groups
    }

    pub fn poll_activity(&mut self, context: &Context, sync: &MetadataSync, peers: &PeerTable) {
        let mut logs = std::mem::take(&mut self.activity.active_logs);
        logs.retain(|&log| {
            self.logs.contains_key(&log)
                && (!self.may_be_idle(context, sync, log)
                    || self
                        .iterate_busy_groups(peers, context.now_ms(), log)
                        .count()
                        > 0)
        });
        self.activity.active_logs = logs;
    }

    /// The metadata, the current and the next epoch, and a closing one keep their fast failover.
    fn may_be_idle(&self, context: &Context, sync: &MetadataSync, log: LogId) -> bool {
        let (LogId::Epoch(epoch), Some(metadata)) = (log, sync.metadata()) else {
            return false;
        };
        let current_epoch = sync.current_epoch().get(epoch.schedule_id());
        epoch
            .count_since(current_epoch)
            .is_none_or(|count| count > 1)
            && !context.is_stopping
            && metadata
                .epochs
                .get(&epoch)
                .is_some_and(|record| record.state < EpochState::Closing)
    }

    fn iterate_busy_groups(
        &mut self,
        peers: &PeerTable,
        now_ms: u64,
        log: LogId,
    ) -> impl Iterator<Item = RaftGroupId> {
        self.replicas
            .range_mut(log.groups())
            .filter_map(move |(&group, replica)| {
                let known_leader = peers.find_leader(group, now_ms);
                (!replica.poll_idle(now_ms, known_leader, |node| peers.is_up(node, now_ms)))
                    .then_some(group)
            })
    }
}
