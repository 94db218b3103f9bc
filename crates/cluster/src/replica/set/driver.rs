//! Drives the replicas and their shared logs.

use std::collections::BTreeMap;

use asterism_storage::Result;

use super::ReplicaSet;
use crate::context::Context;
use crate::disk_monitor::DiskMonitor;
use crate::ids::{DiskId, LogId, RaftGroupId};
use crate::job::Task;
use crate::log::LogWrite;
use crate::message::ReplicaProgress;
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::state_file::StateFile;

impl ReplicaSet {
    /// Returns whether any replica has gained or lost its leadership.
    pub fn poll_replicas(
        &mut self,
        context: &mut Context,
        peers: &PeerTable,
        disk: &mut DiskMonitor,
    ) -> bool {
        let now_ms = context.now_ms();
        let mut has_leadership_changed = false;
        for log_id in &self.activity.active_logs {
            let Some(log) = self.logs.get_mut(log_id) else {
                continue;
            };
            for (group, replica) in self.replicas.range_mut(log_id.groups()) {
                let is_paused = disk.should_pause_shards() && *group != RaftGroupId::Metadata;
                replica.update_activity(log.is_writable(now_ms), is_paused);
                has_leadership_changed |= replica.poll_consensus(context, log);
                replica.poll_worker(context, log, disk);
                replica
                    .consensus
                    .poll_fetch(context, &replica.backlog_limit);
                replica.channels.poll_messages(
                    context,
                    &replica.consensus,
                    &replica.progress,
                    replica.backlog_limit.get_channel_window_bytes() as usize,
                    |group| peers.find_leader(group, now_ms),
                );
            }
        }
        has_leadership_changed
    }

    pub fn poll_logs(&mut self, context: &mut Context, disk: &mut DiskMonitor, disk_id: DiskId) {
        for &log_id in &self.activity.active_logs {
            let Some(log) = self.logs.get_mut(&log_id) else {
                continue;
            };
            let size_bytes = log.end_position() - log.durable_position();
            if log_id != LogId::Metadata && !disk.admit_shard_write(context, size_bytes) {
                log.postpone_write(context.now_ms());
            } else if !disk.should_batch_write(context, size_bytes)
                && let Some(write) = log.poll_write(context.now_ms())
            {
                disk.record_log_write(size_bytes);
                context.start_job(Task::WriteLog(log_id, disk_id, Box::new(write)));
            }
        }
    }

    /// Returns the error of the write, unless its log is gone.
    pub fn finish_write(
        &mut self,
        log_id: LogId,
        write: LogWrite,
        result: Result<()>,
    ) -> Result<()> {
        let Some(log) = self.logs.get_mut(&log_id) else {
            return Ok(());
        };
        log.finish_write(write, result.is_err());
        self.wake_log(log_id);
        result
    }

    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        state: &mut StateFile,
        sync: &MetadataSync,
        peers: &mut PeerTable,
        disk: &mut DiskMonitor,
    ) {
        let groups = self.tick_activity(context, sync, peers);
        self.divide_backlog_limit(&context.tuning);
        for group in groups {
            self.tick_catch_up(context, peers, group);
            let get_progress = |node| peers.get_replica_progress(node, group, context.now_ms());
            if (self.get_mut(&group))
                .is_some_and(|replica| replica.tick_stall(context, get_progress))
            {
                disk.record_failure(context.now_ms());
            }
            if self.tick_replica(context, sync, peers, group)
                || self
                    .get(&group)
                    .is_some_and(|replica| replica.consensus.is_paused)
            {
                self.truncate_log(context, peers, group, disk.get_spare_bytes());
            }
            self.recover_replica(context, state, sync, group);
        }
        for log_id in &self.activity.active_logs {
            let Some(log) = self.logs.get_mut(log_id) else {
                continue;
            };
            if log.has_write_timed_out(context.now_ms()) {
                disk.record_failure(context.now_ms());
            }
            let states = state.saved().into_iter().chain([&state.current]);
            // A recorded replica that has not started may need any segment.
            let positions = states
                .flat_map(|state| state.replicas.range(log_id.groups()))
                .map(|(group, _)| {
                    let replica = self.replicas.get(group);
                    replica.map_or(0, |replica| replica.get_needed_position(log))
                });
            let position = positions.min().unwrap_or(log.end_position());
            log.purge_segments(position);
        }
    }

    /// Returns false unless the replica is active.
    fn tick_replica(
        &mut self,
        context: &mut Context,
        sync: &MetadataSync,
        peers: &mut PeerTable,
        group: RaftGroupId,
    ) -> bool {
        let Some(replica) = self.get_mut(&group).filter(|replica| replica.is_active()) else {
            return false;
        };
        let metadata = sync.metadata().or(replica.metadata.as_ref()).cloned();
        let placement = metadata
            .as_ref()
            .and_then(|metadata| metadata.get_placement(group));
        let record = (metadata.as_ref().zip(group.epoch()))
            .and_then(|(metadata, epoch)| metadata.epochs.get(&epoch));
        let supports_v5 = (metadata.as_ref()).is_some_and(|metadata| metadata.supports_v5());
        replica.consensus.generation =
            supports_v5.then(|| record.map_or(0, |record| record.generation));
        replica.consensus.handle_tick(
            context,
            &replica.snapshot,
            replica.apply_queue.applied_index,
        );
        replica.tick_links(context, peers);
        replica.tick_fsync_lag(context, peers);
        let needs_store = record.is_none_or(|record| record.is_logged());
        if needs_store {
            replica.tick_store_access(context, peers);
        }
        if !replica.is_leader() {
            let known_leader = peers.find_leader(group, context.now_ms());
            let may_lead = sync.is_ready()
                && !context.is_stopping
                && !(replica.backlog_limit).is_slow(replica.get_unapplied_bytes())
                && (!needs_store || context.store_calls.access.may_request_leadership())
                && peers.may_request_leadership(context.now_ms());
            replica.throttle = Default::default();
            replica.membership.tick_follower(
                context,
                &mut replica.consensus,
                placement,
                known_leader,
                may_lead,
            );
        } else if context.is_stopping {
            replica.consensus.resign_leadership();
        } else {
            replica.membership.tick_leader(
                &mut replica.consensus,
                placement.filter(|_| sync.is_current()),
                |node| {
                    let id = metadata.as_ref()?.get_reserved_id(group, node);
                    id.filter(|_| !peers.is_up(node, context.now_ms()))
                },
            );
            if let Some(record) = record {
                replica.tick_shard(context, record);
            }
        }
        if let Some(record) = record {
            replica.tick_history(context, record);
        }
        true
    }

    /// `spare_bytes` is the disk space that the unapplied entries of all replicas may take.
    pub fn describe_progress(
        &self,
        now_ms: u64,
        spare_bytes: u64,
    ) -> BTreeMap<RaftGroupId, ReplicaProgress> {
        let spare_bytes = spare_bytes / self.len().max(1) as u64;
        self.values()
            .filter_map(|replica| {
                Some((
                    replica.group,
                    replica.describe_progress(now_ms, spare_bytes)?,
                ))
            })
            .collect()
    }

    /// Acts on the progress of the other nodes' replicas.
    fn tick_catch_up(&mut self, context: &Context, peers: &PeerTable, group: RaftGroupId) {
        let now_ms = context.now_ms();
        let replica_count = self.range(group.log_id().groups()).count() as u64;
        let Some(replica) = self.get_mut(&group) else {
            return;
        };
        replica.rate_meter.measure_progress(
            replica.consensus.raft.log(),
            replica.apply_queue.applied_index,
            now_ms,
        );
        if group != RaftGroupId::Metadata {
            replica.measure_apply_delay(context);
        }
        if replica.is_leader() && group != RaftGroupId::Metadata {
            let get_progress = |node| peers.get_replica_progress(node, group, now_ms);
            // One shard can get all the bandwidth of a node that is below the floor.
            let node_rate = context.tuning.get_min_log_rate_bytes_per_s();
            replica.update_throttle(context, node_rate / replica_count, |node| {
                get_progress(node)
                    .filter(|_| peers.sum_replica_rates(node, group.log_id(), now_ms) > node_rate)
            });
            replica.membership.resign_if_slow(
                context,
                &mut replica.consensus,
                replica.apply_queue.applied_index,
                &replica.backlog_limit,
                get_progress,
            );
        }
    }

    /// Keeps the entries that a progressing replica needs, while they take less than `spare_bytes`.
    /// Followers keep them too, so that an election restarts no download.
    fn truncate_log(
        &mut self,
        context: &Context,
        peers: &PeerTable,
        group: RaftGroupId,
        spare_bytes: u64,
    ) {
        let Some(replica) = self.replicas.get_mut(&group) else {
            return;
        };
        let log = self
            .logs
            .get(&group.log_id())
            .expect("a log outlives its replicas");
        let pinned_index = replica
            .iterate_member_nodes()
            .filter_map(|node| {
                Some(
                    peers
                        .get_replica_progress(node, group, context.now_ms())?
                        .index,
                )
            })
            .filter(|&index| {
                let retained_bytes = replica.consensus.get_retained_bytes(log, index);
                retained_bytes.is_some_and(|size_bytes| size_bytes < spare_bytes)
            })
            .min()
            .unwrap_or(u64::MAX);
        let retention_bytes = context.tuning.lagging_log_bytes.min(spare_bytes);
        replica.truncate_log(context, log, retention_bytes, pinned_index);
    }
}
