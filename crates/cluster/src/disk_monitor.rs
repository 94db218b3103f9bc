//! The free space of the data disk, and what is reserved of it.
//!
//! Each [`DiskUse`] may take it down to its own floor. Space for result files, large reveals, rebuilds and
//! running checkpoints is claimed before it is written, and the reserve file holds the first two back from
//! other programs. A drain or a rebuild lowers the reserve. The shards' logs leave only a margin for the metadata.

mod drain_allowance;
mod failures;
mod rebuild_claim;

use std::ops::Range;

use asterism_cluster_api::{EpochState, NodeId, ScarceResource};
use serde::{Deserialize, Serialize};

use self::drain_allowance::DrainAllowance;
use self::rebuild_claim::RebuildClaim;
use crate::context::Context;
use crate::job::Task;
use crate::message::Ping;
use crate::metadata::EpochRecord;
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::reserve_file::{ReserveFile, ReserveInputs};
use crate::resource_budget::DiskUse;
use crate::spare_inodes::SpareInodes;
use crate::time::Interval;
use crate::tuning::MIB;

const CHECK_INTERVAL_MS: u64 = 200;
/// A measurement that takes longer counts as failed.
const MEASUREMENT_TIMEOUT_MS: u64 = 10_000;
/// A sealed report enters the logs of two shards, a checkpoint's backlog and the sealed store.
const WRITE_AMPLIFICATION: u64 = 4;
/// The same per byte of the logs.
const LOG_AMPLIFICATION: u64 = WRITE_AMPLIFICATION / 2;
const BLOCK_BYTES: u64 = asterism_storage::DIRECT_IO_ALIGNMENT_BYTES as u64;
/// Disks of equal size fill together, so a node waits this long for the pings that show it.
const PAUSE_DELAY_MS: u64 = 500;
/// A shard without a leader for this long may need the vote of a paused replica.
const LEADERLESS_TIMEOUT_MS: u64 = 5000;
/// The time within which the space of a truncated log is expected to be free.
const DELETION_TIMEOUT_MS: u64 = 5000;
/// The pressure is rounded up to a multiple of this, because each change causes pings.
const PRESSURE_STEP_PERCENT: u64 = 5;

pub(crate) struct DiskMonitor {
    configured_reserve_bytes: u64,
    /// Lower than `configured_reserve_bytes` while an epoch drains, closes or is rebuilt.
    reserve_bytes: u64,
    /// The reserve that new reports must leave. A rebuild does not lower it.
    report_reserve_bytes: u64,
    /// The reserve of the checkpoints. A drain does not lower it, because its backlog and the close need
    /// the rest. A rebuild does, because its replay fits only while checkpoints keep the log short.
    checkpoint_reserve_bytes: u64,
    drain: DrainAllowance,
    rebuild: RebuildClaim,
    /// The last measurement of the free space, unless it has failed or the next one hangs.
    measured_bytes: Option<u64>,
    /// The size of the log writes that `measured_bytes` may not include.
    unmeasured_bytes: u64,
    /// The time and `unmeasured_bytes` at the start of the measurement in progress.
    measurement_start: Option<(u64, u64)>,
    freed_space_deadline_ms: u64,
    unwritten_result_bytes: u64,
    max_reveal_bytes: u64,
    /// The claims of the checkpoints that are being written.
    checkpoint_bytes: u64,
    /// The time of the last write that has failed for lack of space.
    space_exhaustion_ms: Option<u64>,
    /// What the last pings have said.
    announced_space: (bool, Option<ScarceResource>, SpacePing),
    /// Since when this disk has been low while one of its shards has no leader.
    leaderless_since_ms: Option<u64>,
    /// After an election, the leader needs until this time to learn which voters answer.
    needed_until_ms: u64,
    needs_low_voter: bool,
    /// When this disk last had space, or the cluster was full.
    unpaused_ms: u64,
    should_pause_shards: bool,
    /// Whether some shard has no majority of replicas that are not low.
    is_cluster_low: bool,
    /// The worst state that no majority of some shard's replicas is free of.
    cluster_space: SpacePing,
    cluster_scarcity: Option<ScarceResource>,
    reserve_file: ReserveFile,
    spare_inodes: SpareInodes,
    check_interval: Interval,
    /// The times of the first and the last failure of the latest series.
    series_ms: Option<Range<u64>>,
    /// The time of the last failure that an open-file limit has caused.
    descriptor_exhaustion_ms: Option<u64>,
}

/// How much space a node has for new reports.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SpacePing {
    /// See [`asterism_cluster_api::Cluster::get_disk_pressure_percent`].
    pressure_percent: u8,
    lacks_report_space: bool,
}

/// What the replicas of this node show about the need for disk space.
pub(crate) struct ReplicaDemand {
    pub has_replicas: bool,
    pub unwritten_result_bytes: u64,
    pub max_reveal_bytes: u64,
    pub checkpoint_bytes: u64,
    pub has_leaderless_shard: bool,
    /// Whether this node leads a shard that can commit only with a voter on a low disk.
    pub needs_low_voter: bool,
}

impl DiskMonitor {
    pub fn new(context: &Context, available_bytes: u64, reserve_file_bytes: u64) -> Self {
        let reserve_bytes = context.config.disk_reserve_mib.saturating_mul(MIB);
        let reserve_file = ReserveFile::new(reserve_file_bytes, reserve_bytes);
        Self {
            configured_reserve_bytes: reserve_bytes,
            reserve_bytes,
            report_reserve_bytes: reserve_bytes,
            checkpoint_reserve_bytes: reserve_bytes,
            rebuild: RebuildClaim::default(),
            drain: DrainAllowance::new(reserve_bytes, reserve_file.base_bytes(), available_bytes),
            measured_bytes: Some(available_bytes),
            unmeasured_bytes: 0,
            measurement_start: None,
            unwritten_result_bytes: 0,
            max_reveal_bytes: 0,
            checkpoint_bytes: 0,
            freed_space_deadline_ms: 0,
            space_exhaustion_ms: None,
            announced_space: Default::default(),
            leaderless_since_ms: None,
            needed_until_ms: 0,
            needs_low_voter: false,
            unpaused_ms: 0,
            should_pause_shards: false,
            is_cluster_low: false,
            cluster_space: SpacePing::default(),
            cluster_scarcity: None,
            spare_inodes: SpareInodes::new(reserve_file.base_bytes()),
            reserve_file,
            check_interval: Interval::default(),
            series_ms: None,
            descriptor_exhaustion_ms: None,
        }
    }

    /// Returns the free space for new files.
    pub fn available_bytes(&self) -> u64 {
        (self.get_appendable_bytes()).min(self.spare_inodes.get_limit_bytes())
    }

    fn get_appendable_bytes(&self) -> u64 {
        (self.measured_bytes.unwrap_or(0)).saturating_sub(self.unmeasured_bytes)
    }

    /// Returns the free space that neither the result files nor the running checkpoints will need.
    fn get_usable_bytes(&self) -> u64 {
        (self.available_bytes())
            .saturating_add(self.reserve_file.get_claimed_bytes())
            .saturating_sub(self.unwritten_result_bytes + self.checkpoint_bytes)
    }

    /// Returns the usable space that no reveal of a large group will need. Only new reports must
    /// leave the rest: checkpoints and compactions are part of a reveal.
    fn get_unclaimed_bytes(&self) -> u64 {
        (self.get_usable_bytes()).saturating_sub(self.max_reveal_bytes)
    }

    /// Returns the unclaimed space that no rebuild will need.
    fn get_report_bytes(&self) -> u64 {
        let claimed_bytes = self
            .rebuild
            .get_claimed_bytes(self.configured_reserve_bytes);
        self.get_unclaimed_bytes().saturating_sub(claimed_bytes)
    }

    /// Returns the space that `disk_use` may still take, or `None` below its floor.
    pub fn get_headroom_bytes(&self, disk_use: DiskUse) -> Option<u64> {
        let (free_bytes, reserve_bytes) = match disk_use <= DiskUse::Reports {
            true => (self.get_report_bytes(), self.report_reserve_bytes),
            false => (self.get_usable_bytes(), self.reserve_bytes),
        };
        let floor_bytes = disk_use.get_floor_bytes(reserve_bytes, self.checkpoint_reserve_bytes);
        free_bytes.checked_sub(floor_bytes)
    }

    pub fn has_space(&self, disk_use: DiskUse, size_bytes: u64) -> bool {
        self.get_headroom_bytes(disk_use) >= Some(size_bytes)
    }

    /// Claims `size_bytes` until the demand of the replicas no longer includes them.
    pub fn claim_checkpoint_space(&mut self, size_bytes: u64) {
        self.checkpoint_bytes += size_bytes;
    }

    pub fn create_ping(&self) -> SpacePing {
        let reserve_bytes = self.configured_reserve_bytes;
        let missing_bytes =
            (reserve_bytes.saturating_mul(2)).saturating_sub(self.get_report_bytes());
        let step_bytes = (reserve_bytes / (100 / PRESSURE_STEP_PERCENT)).max(1);
        let percent = missing_bytes
            .div_ceil(step_bytes)
            .saturating_mul(PRESSURE_STEP_PERCENT);
        SpacePing {
            pressure_percent: percent.min(100) as u8,
            lacks_report_space: !self.has_space(DiskUse::Reports, 0),
        }
    }

    fn describe_space(&self) -> (bool, Option<ScarceResource>, SpacePing) {
        (self.is_low(), self.get_local_scarcity(), self.create_ping())
    }

    /// See [`asterism_cluster_api::Cluster::get_disk_pressure_percent`].
    pub fn get_pressure_percent(&self) -> u8 {
        self.cluster_space.pressure_percent
    }

    /// Returns whether some shard lacks a majority of replicas with space for `disk_use`, which is
    /// [`DiskUse::Reports`] or [`DiskUse::Replica`].
    pub fn is_cluster_full_for(&self, disk_use: DiskUse) -> bool {
        self.is_cluster_low || disk_use == DiskUse::Reports && self.cluster_space.lacks_report_space
    }

    /// True if some shard lacks a majority of replicas with space for further reports.
    pub fn is_cluster_full(&self) -> bool {
        self.is_cluster_full_for(DiskUse::Reports)
    }

    /// True if this node leads a shard whose existing voters with free space are no majority.
    pub fn needs_low_voter(&self) -> bool {
        self.needs_low_voter
    }

    /// The worst scarcity that no majority of some shard's replicas is free of.
    pub fn cluster_scarcity(&self) -> Option<ScarceResource> {
        self.cluster_scarcity
    }

    pub fn get_local_scarcity(&self) -> Option<ScarceResource> {
        if !self.has_space(DiskUse::LargeEpoch, 0) {
            return Some(ScarceResource::CriticalDiskSpace);
        }
        (!self.has_space(DiskUse::LargeMetric, 0)).then_some(ScarceResource::DiskSpace)
    }

    pub fn is_low(&self) -> bool {
        !self.has_space(DiskUse::Replica, 0)
    }

    /// Returns whether `node`, which may be this one, is up and below its reserve.
    pub fn is_node_low(&self, context: &Context, peers: &PeerTable, node: NodeId) -> bool {
        match peers.get_ping(node, context.now_ms()) {
            Some((ping, _)) => ping.is_disk_low,
            None => node == context.node_id && self.is_low(),
        }
    }

    /// Returns the free space above the reserve.
    pub fn get_spare_bytes(&self) -> u64 {
        self.get_headroom_bytes(DiskUse::Replica).unwrap_or(0)
    }

    /// Returns whether a download of `size_bytes` would use over half of the reserve. That is
    /// unknown on a low disk, which another program may have filled only briefly.
    pub fn is_snapshot_too_large(&self, size_bytes: u64) -> bool {
        !self.is_low() && !self.has_space(DiskUse::AcceptedWork, size_bytes)
    }

    /// Returns whether a checkpoint of about `size_bytes` fits. That is an estimate, so it counts as at
    /// least the floor.
    pub fn has_checkpoint_space(&self, size_bytes: u64) -> bool {
        let min_bytes = DiskUse::Checkpoint.get_floor_bytes(0, self.checkpoint_reserve_bytes);
        self.has_space(DiskUse::Checkpoint, size_bytes.max(min_bytes))
    }

    /// Returns whether the space for a checkpoint has run out so recently that the deletion of the log
    /// before the last one may still return it.
    pub fn awaits_freed_space(&self, now_ms: u64) -> bool {
        !self.has_checkpoint_space(0) && now_ms < self.freed_space_deadline_ms
    }

    /// Returns the backlog that the shards of an epoch may have in all, so that it fits into the
    /// upper half of the reserve after the intake has stopped.
    pub fn get_backlog_limit_bytes(&self) -> u64 {
        let local_bytes = self.get_headroom_bytes(DiskUse::AcceptedWork).unwrap_or(0);
        // The followers may have less space than this node.
        let headroom_bytes = match self.cluster_scarcity {
            Some(_) => local_bytes.min(self.reserve_bytes / 2),
            None => local_bytes,
        };
        headroom_bytes / WRITE_AMPLIFICATION
    }

    /// Returns whether a write of `size_bytes` to an epoch's log leaves space for the metadata and the
    /// node state. If not, the reserve file makes room for it, because an election needs such writes.
    pub fn admit_shard_write(&mut self, context: &mut Context, size_bytes: u64) -> bool {
        let missing_bytes = (size_bytes + self.reserve_file.get_margin_bytes(size_bytes))
            .saturating_sub(self.get_appendable_bytes());
        // Without a measurement of the blocks, only the write itself can tell.
        let is_measured = self.measured_bytes.is_some() && !self.spare_inodes.is_volume_exhausted();
        let is_admitted = size_bytes == 0 || missing_bytes == 0 || !is_measured;
        if !is_admitted && !self.should_pause_shards {
            self.reserve_file.release_log_space(context, missing_bytes);
        }
        is_admitted
    }

    /// Returns whether a log write of `size_bytes` should wait for further entries. Each write takes a
    /// whole block, and the many small ones of a close must fit into what the reserve file has released.
    pub fn should_batch_write(&self, context: &Context, size_bytes: u64) -> bool {
        (1..BLOCK_BYTES).contains(&size_bytes)
            && self
                .measured_bytes
                .is_some_and(|bytes| bytes < 2 * self.reserve_file.base_bytes())
            && !context.is_heartbeat_tick()
    }

    pub fn record_log_write(&mut self, size_bytes: u64) {
        self.unmeasured_bytes += size_bytes;
        self.drain.record_write(LOG_AMPLIFICATION * size_bytes);
        self.rebuild.record_write(LOG_AMPLIFICATION * size_bytes);
    }

    /// Returns whether the other nodes accept reports that this disk has no space for. Its shard
    /// replicas then pause, so that the reserve stays free.
    pub fn should_pause_shards(&self) -> bool {
        self.should_pause_shards
    }

    /// Returns the space that would end the pause with a margin, once pending deletions cannot do that.
    pub fn get_pause_deficit_bytes(&self, now_ms: u64) -> Option<u64> {
        let target_bytes = self.reserve_bytes.saturating_add(self.reserve_bytes / 8);
        (self.measured_bytes.is_some() && now_ms >= self.unpaused_ms + DELETION_TIMEOUT_MS)
            .then(|| target_bytes.saturating_sub(self.get_usable_bytes()))
    }

    /// Returns true if [`Self::check_space`] is due.
    pub fn poll_check(&mut self, now_ms: u64) -> bool {
        self.check_interval.poll_due(now_ms, CHECK_INTERVAL_MS)
            || self.announced_space != self.describe_space()
    }

    /// Starts a measurement, and acts on the last one, so that one that hangs blocks nothing.
    pub fn check_space(
        &mut self,
        context: &mut Context,
        sync: &MetadataSync,
        peers: &mut PeerTable,
        demand: &ReplicaDemand,
    ) {
        let now_ms = context.now_ms();
        match self.measurement_start {
            Some((start_ms, _)) if now_ms >= start_ms + MEASUREMENT_TIMEOUT_MS => {
                self.measured_bytes = None;
            }
            Some(_) => {}
            None => {
                self.measurement_start = Some((now_ms, self.unmeasured_bytes));
                context.start_job(Task::MeasureSpace);
            }
        }
        let has_epoch = |predicate: fn(&EpochRecord) -> bool| {
            let mut epochs = sync
                .metadata()
                .into_iter()
                .flat_map(|metadata| metadata.iterate_live_epochs());
            epochs.any(|(_, record)| predicate(record))
        };
        let is_closing = has_epoch(|record| record.state == EpochState::Closing);
        self.unwritten_result_bytes = demand.unwritten_result_bytes;
        self.max_reveal_bytes = demand.max_reveal_bytes;
        self.checkpoint_bytes = demand.checkpoint_bytes;
        if self.has_checkpoint_space(0) {
            self.freed_space_deadline_ms = now_ms + DELETION_TIMEOUT_MS;
        }
        if let Some(metadata) = sync.metadata() {
            self.rebuild.update_from(metadata, context.node_id);
        }
        let is_ending = is_closing || has_epoch(|record| record.drain.is_some());
        self.reserve_bytes = if is_ending || has_epoch(EpochRecord::is_rebuilding) {
            if !is_closing {
                // A minority of low disks pauses instead.
                let is_cluster_short = self.is_cluster_low
                    || self.cluster_scarcity == Some(ScarceResource::CriticalDiskSpace);
                (self.drain).extend_if_stopped(self.get_unclaimed_bytes(), is_cluster_short);
            }
            self.drain.update_reserve(self.get_unclaimed_bytes())
        } else {
            if sync.metadata().is_some() {
                self.drain.reset(match self.is_cluster_full() {
                    true => self.get_unclaimed_bytes(),
                    false => u64::MAX,
                });
            }
            self.configured_reserve_bytes
        };
        self.checkpoint_reserve_bytes = match has_epoch(EpochRecord::is_rebuilding) {
            true => self.reserve_bytes,
            false => self.configured_reserve_bytes,
        };
        self.report_reserve_bytes = match is_ending {
            true => self.reserve_bytes,
            false => self.configured_reserve_bytes,
        };
        // A reveal that has started claims more than is free, or has failed before it could say so.
        let holds_reveal_space = self.has_space(DiskUse::Reports, 0)
            && (self.space_exhaustion_ms)
                .is_none_or(|time_ms| now_ms > time_ms + failures::MAX_FAILURE_INTERVAL_MS);
        let inputs = ReserveInputs {
            available_bytes: self.available_bytes(),
            claimed_bytes: demand.unwritten_result_bytes
                + demand.max_reveal_bytes * u64::from(holds_reveal_space),
            is_closing,
            holds_drain_space: !self.drain.uses_reserve_file()
                && sync
                    .metadata()
                    .is_some_and(|metadata| !metadata.relays.is_empty()),
            may_shrink: sync.is_ready(),
            is_needed: demand.has_replicas
                || (sync.metadata())
                    .is_some_and(|metadata| metadata.may_store_keys(context.node_id)),
        };
        self.reserve_file.update_size(context, &inputs);
        let held_bytes = self.reserve_file.get_fixed_bytes(&inputs);
        self.spare_inodes.update_count(context, held_bytes);

        let space = self.describe_space();
        if space.0 != self.announced_space.0 {
            tracing::warn!(
                inputs.available_bytes,
                demand.unwritten_result_bytes,
                is_low = space.0,
                "free space crossed disk_reserve_mib"
            );
        }
        let needs_low_voter = demand.needs_low_voter;
        if (space, needs_low_voter) != (self.announced_space, self.needs_low_voter) {
            (self.announced_space, self.needs_low_voter) = (space, needs_low_voter);
            peers.request_pings();
        }
        self.update_cluster_space(context, sync, peers);
        if self.poll_own_vote(now_ms, demand) || !self.is_low() || self.is_cluster_low {
            self.unpaused_ms = now_ms;
        }
        self.should_pause_shards = now_ms >= self.unpaused_ms + PAUSE_DELAY_MS;
    }

    /// Returns whether a shard may need this low disk for an election. Only a leader knows the
    /// existing voters, since a paused replica misses their changes. This node may just be cut off, so
    /// only a leader stops the intake.
    fn poll_own_vote(&mut self, now_ms: u64, demand: &ReplicaDemand) -> bool {
        let since_ms = self.leaderless_since_ms.unwrap_or(now_ms);
        self.leaderless_since_ms =
            (self.is_low() && demand.has_leaderless_shard).then_some(since_ms);
        if self.leaderless_since_ms.is_some() && now_ms >= since_ms + LEADERLESS_TIMEOUT_MS {
            self.needed_until_ms = now_ms + LEADERLESS_TIMEOUT_MS;
        }
        self.is_low() && now_ms < self.needed_until_ms
    }

    pub fn finish_measurement(
        &mut self,
        available_bytes: Option<u64>,
        free_inode_count: Option<u64>,
    ) {
        let (_, included_bytes) = self.measurement_start.take().unwrap_or_default();
        self.unmeasured_bytes -= included_bytes;
        self.spare_inodes.record_free_count(free_inode_count);
        self.measured_bytes = available_bytes;
    }

    fn update_cluster_space(&mut self, context: &Context, sync: &MetadataSync, peers: &PeerTable) {
        let find_level = |local_level: u8, get_peer_level: &dyn Fn(&Ping) -> u8| {
            find_majority_level(context, sync, peers, |node| {
                match peers.get_ping(node, context.now_ms()) {
                    Some((ping, _)) => Some(get_peer_level(ping)),
                    None => (node == context.node_id).then_some(local_level),
                }
            })
        };
        let lacks_majority = |is_local_low: bool, is_peer_low: &dyn Fn(&Ping) -> bool| {
            find_level(is_local_low.into(), &|ping| is_peer_low(ping).into()) > 0
        };
        let mut pings = (peers.iterate_nodes())
            .filter(|&node| !sync.is_removed(node))
            .filter_map(|node| peers.get_ping(node, context.now_ms()));
        self.is_cluster_low = self.needs_low_voter
            || pings.any(|(ping, _)| ping.needs_low_voter)
            || lacks_majority(self.is_low(), &|ping| ping.is_disk_low);
        let local = self.create_ping();
        self.cluster_space = SpacePing {
            // Release 0.4.0-dev sends only the scarcity.
            pressure_percent: find_level(local.pressure_percent, &|ping| {
                ping.space.pressure_percent.max(match ping.disk_scarcity {
                    None => 0,
                    Some(ScarceResource::CriticalDiskSpace) => 50 + PRESSURE_STEP_PERCENT as u8,
                    Some(_) => PRESSURE_STEP_PERCENT as u8,
                })
            }),
            lacks_report_space: lacks_majority(local.lacks_report_space, &|ping| {
                ping.space.lacks_report_space
            }),
        };
        let levels = [ScarceResource::CriticalDiskSpace, ScarceResource::DiskSpace];
        self.cluster_scarcity = levels.into_iter().find(|&level| {
            lacks_majority(self.get_local_scarcity() >= Some(level), &|ping| {
                ping.disk_scarcity >= Some(level)
            })
        });
    }

    /// Frees spare inodes, or part of the reserve file, after a write failed on a full disk.
    pub fn shrink_reserve(&mut self, context: &mut Context) {
        if self.available_bytes() < self.reserve_bytes / 2
            && !self.spare_inodes.release_part(context)
        {
            self.reserve_file.release_part(context);
        }
    }

    pub fn finish_resize(&mut self, result: std::io::Result<u64>) {
        self.reserve_file.finish_resize(result);
    }

    pub fn finish_inode_resize(&mut self, result: std::io::Result<u64>) {
        self.spare_inodes.finish_resize(result);
    }
}

/// Returns the highest level that some shard has no majority of replicas below. `get_level` returns 0
/// for a node with enough space, and `None` for one that is down.
fn find_majority_level(
    context: &Context,
    sync: &MetadataSync,
    peers: &PeerTable,
    get_level: impl Fn(NodeId) -> Option<u8> + Copy,
) -> u8 {
    let mut nodes = peers.iterate_nodes().chain([context.node_id]);
    if !nodes.any(|node| get_level(node) > Some(0)) {
        return 0;
    }
    let metadata = sync.metadata().into_iter();
    let epochs = metadata.flat_map(|metadata| metadata.iterate_live_epochs());
    let levels = epochs
        .flat_map(|(_, record)| &record.shards)
        .filter_map(|shard| {
            let replicas = &shard.placement.replicas;
            let mut levels = Vec::from_iter(replicas.iter().copied().filter_map(get_level));
            levels.sort_unstable();
            levels.truncate(raft::majority(replicas.len()));
            levels.pop()
        });
    levels.max().unwrap_or(0)
}
