//! The data disk: when reports are refused for lack of space, and whether the disk keeps failing.

use std::io::ErrorKind;
use std::ops::Range;

use asterism_cluster_api::{EpochState, NodeId, ScarceResource};
use asterism_storage::StorageError;

use crate::context::Context;
use crate::job::Task;
use crate::message::Ping;
use crate::metadata::EpochRecord;
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::reserve_file::{ReserveFile, ReserveInputs};
use crate::spare_inodes::SpareInodes;
use crate::time::Interval;
use crate::tuning::MIB;

const CHECK_INTERVAL_MS: u64 = 200;
/// A measurement that takes longer counts as failed.
const MEASUREMENT_TIMEOUT_MS: u64 = 10_000;
/// The reserve shrinks to this fraction while an epoch drains and closes, because only that frees
/// space. An epoch above its share stops at 1.5 times as much, a third of `disk_reserve_mib`.
const DRAIN_RESERVE_FRACTION: (u64, u64) = (2, 9);
/// If the cluster has less than its reserve when a drain starts, that fraction applies to the free
/// space instead, but to no less than the reserve divided by this.
const MIN_DRAIN_BASE_DIVISOR: u64 = 8;
/// A drain with less than the reserve divided by this uses the drain space of the reserve file. An
/// epoch above its share would otherwise stop there, even with the smallest base.
const DRAIN_RELEASE_DIVISOR: u64 = 3 * MIN_DRAIN_BASE_DIVISOR;
/// A drain that has stopped may write the reserve divided by this once more, whatever is free.
const DRAIN_EXTENSION_DIVISOR: u64 = 16;
/// A sealed report enters the logs of two shards, a checkpoint's backlog and the sealed store.
const WRITE_AMPLIFICATION: u64 = 4;
/// The same per byte of the logs.
const LOG_AMPLIFICATION: u64 = WRITE_AMPLIFICATION / 2;
/// Disks of equal size fill together, so a node waits this long for the pings that show it.
const PAUSE_DELAY_MS: u64 = 500;
/// A shard without a leader for this long may need the vote of a paused replica.
const LEADERLESS_TIMEOUT_MS: u64 = 5000;
/// Failures that are at most this far apart form a series. It exceeds the interval of the scrub.
const MAX_FAILURE_INTERVAL_MS: u64 = 30_000;
/// A series that lasts this long is reported.
const MIN_SERIES_MS: u64 = 3000;
/// The report ends once the disk has worked for this fraction of the series.
const RECOVERY_DIVISOR: u64 = 4;

pub(crate) struct DiskMonitor {
    configured_reserve_bytes: u64,
    /// Lower than `configured_reserve_bytes` while an epoch drains or closes.
    reserve_bytes: u64,
    /// The usable space before the current drain or close, if the cluster was full then.
    drain_start_bytes: Option<u64>,
    /// The size of the log writes since the current drain was extended, if it was.
    extension_log_bytes: Option<u64>,
    is_drain_space_released: bool,
    /// The last measurement of the free space, unless it has failed or the next one hangs.
    measured_bytes: Option<u64>,
    /// The size of the log writes that `measured_bytes` may not include.
    unmeasured_bytes: u64,
    /// The time and `unmeasured_bytes` at the start of the measurement in progress.
    measurement_start: Option<(u64, u64)>,
    unwritten_result_bytes: u64,
    /// `is_low` and the scarcity in the last pings.
    announced_space: (bool, Option<ScarceResource>),
    /// Since when this disk has been low while one of its shards has no leader.
    leaderless_since_ms: Option<u64>,
    /// After an election, the leader needs until this time to learn which voters answer.
    needed_until_ms: u64,
    needs_low_voter: bool,
    /// When this disk last had space, or the cluster was full.
    unpaused_ms: u64,
    should_pause_shards: bool,
    is_cluster_full: bool,
    cluster_scarcity: Option<ScarceResource>,
    reserve_file: ReserveFile,
    spare_inodes: SpareInodes,
    check_interval: Interval,
    /// The times of the first and the last failure of the latest series.
    series_ms: Option<Range<u64>>,
    /// The time of the last failure that an open-file limit has caused.
    descriptor_exhaustion_ms: Option<u64>,
}

/// What the replicas of this node show about the need for disk space.
pub(crate) struct ReplicaDemand {
    pub has_replicas: bool,
    pub unwritten_result_bytes: u64,
    pub has_leaderless_shard: bool,
    /// Whether this node leads a shard that can commit only with a voter on a low disk.
    pub needs_low_voter: bool,
}

/// Free space.
impl DiskMonitor {
    pub fn new(context: &Context, available_bytes: u64, reserve_file_bytes: u64) -> Self {
        let reserve_bytes = context.config.disk_reserve_mib.saturating_mul(MIB);
        let reserve_file = ReserveFile::new(reserve_file_bytes, reserve_bytes);
        Self {
            configured_reserve_bytes: reserve_bytes,
            reserve_bytes,
            drain_start_bytes: Some(available_bytes),
            extension_log_bytes: None,
            is_drain_space_released: false,
            measured_bytes: Some(available_bytes),
            unmeasured_bytes: 0,
            measurement_start: None,
            unwritten_result_bytes: 0,
            announced_space: (false, None),
            leaderless_since_ms: None,
            needed_until_ms: 0,
            needs_low_voter: false,
            unpaused_ms: 0,
            should_pause_shards: false,
            is_cluster_full: false,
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

    /// Returns the free space that the result files of the open epochs will not need.
    fn get_usable_bytes(&self) -> u64 {
        (self.available_bytes())
            .saturating_add(self.reserve_file.get_result_bytes())
            .saturating_sub(self.unwritten_result_bytes)
    }

    /// True if some shard lacks a majority of replicas with free space.
    pub fn is_cluster_full(&self) -> bool {
        self.is_cluster_full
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
        match self.get_spare_bytes() {
            bytes if bytes < self.reserve_bytes / 2 => Some(ScarceResource::CriticalDiskSpace),
            bytes if bytes < self.reserve_bytes => Some(ScarceResource::DiskSpace),
            _ => None,
        }
    }

    pub fn is_low(&self) -> bool {
        self.get_usable_bytes() < self.reserve_bytes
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
        self.get_usable_bytes().saturating_sub(self.reserve_bytes)
    }

    /// Returns whether a download of `size_bytes` would use over half of the reserve. That is
    /// unknown on a low disk, which another program may have filled only briefly.
    pub fn is_snapshot_too_large(&self, size_bytes: u64) -> bool {
        !self.is_low() && size_bytes > self.get_spare_bytes() + self.reserve_bytes / 2
    }

    /// Returns whether checkpoints and compactions may use disk space. A close needs neither.
    pub fn has_space(&self) -> bool {
        self.get_usable_bytes() >= self.reserve_bytes / 2
    }

    /// Returns whether an early checkpoint of `size_bytes` would leave a quarter of the reserve.
    /// A drain does not lower that limit, because its backlog and the close need the rest.
    pub fn has_checkpoint_space(&self, size_bytes: u64) -> bool {
        let quarter_bytes = self.configured_reserve_bytes / 4;
        self.get_usable_bytes() >= size_bytes.max(quarter_bytes) + quarter_bytes
    }

    /// Returns the backlog that the shards of an epoch may have in all, so that it fits into the
    /// upper half of the reserve after the intake has stopped.
    pub fn get_backlog_limit_bytes(&self) -> u64 {
        let half_bytes = self.reserve_bytes / 2;
        let local_bytes = self.get_usable_bytes().saturating_sub(half_bytes);
        // The followers may have less space than this node.
        let headroom_bytes = match self.cluster_scarcity {
            Some(_) => local_bytes.min(half_bytes),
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

    pub fn record_log_write(&mut self, size_bytes: u64) {
        self.unmeasured_bytes += size_bytes;
        if let Some(log_bytes) = &mut self.extension_log_bytes {
            *log_bytes += size_bytes;
        }
    }

    /// Returns whether the other nodes accept reports that this disk has no space for. Its shard
    /// replicas then pause, so that the reserve stays free.
    pub fn should_pause_shards(&self) -> bool {
        self.should_pause_shards
    }

    /// Returns true if [`Self::check_space`] is due.
    pub fn poll_check(&mut self, now_ms: u64) -> bool {
        self.check_interval.poll_due(now_ms, CHECK_INTERVAL_MS)
            || self.announced_space != (self.is_low(), self.get_local_scarcity())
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
        let configured_bytes = self.configured_reserve_bytes;
        let is_ending = is_closing || has_epoch(|record| record.drain.is_some());
        if !is_ending || self.get_usable_bytes() >= configured_bytes {
            (self.extension_log_bytes, self.is_drain_space_released) = (None, false);
        }
        if is_ending {
            let start_bytes = (self.drain_start_bytes.unwrap_or(configured_bytes))
                .clamp(configured_bytes / MIN_DRAIN_BASE_DIVISOR, configured_bytes);
            if !is_closing {
                self.extend_stopped_drain(start_bytes);
            }
            let base_bytes = self.compute_drain_base_bytes(start_bytes);
            self.reserve_bytes = base_bytes / DRAIN_RESERVE_FRACTION.1 * DRAIN_RESERVE_FRACTION.0;
        } else {
            self.reserve_bytes = configured_bytes;
            if sync.metadata().is_some() {
                self.drain_start_bytes = self.is_cluster_full.then(|| self.get_usable_bytes());
            }
        }
        self.unwritten_result_bytes = demand.unwritten_result_bytes;
        let inputs = ReserveInputs {
            available_bytes: self.available_bytes(),
            unwritten_result_bytes: demand.unwritten_result_bytes,
            is_closing,
            holds_drain_space: !self.is_drain_space_released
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

        let space = (self.is_low(), self.get_local_scarcity());
        if space.0 != self.announced_space.0 {
            tracing::warn!(
                inputs.available_bytes,
                inputs.unwritten_result_bytes,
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
        if self.poll_own_vote(now_ms, demand) || !self.is_low() || self.is_cluster_full {
            self.unpaused_ms = now_ms;
        }
        self.should_pause_shards = now_ms >= self.unpaused_ms + PAUSE_DELAY_MS;
    }

    /// Extends a drain that has stopped. Its part of the reserve file is released last, because
    /// another program may take it.
    fn extend_stopped_drain(&mut self, start_bytes: u64) {
        let usable_bytes = self.get_usable_bytes();
        let is_nearly_full = usable_bytes < self.configured_reserve_bytes / DRAIN_RELEASE_DIVISOR;
        // A minority of low disks pauses instead.
        let is_stopped = usable_bytes < self.compute_drain_base_bytes(start_bytes) / 3
            && (self.is_cluster_full
                || self.cluster_scarcity == Some(ScarceResource::CriticalDiskSpace));
        if is_stopped || is_nearly_full {
            self.is_drain_space_released |= is_nearly_full || self.extension_log_bytes.is_some();
            self.extension_log_bytes.get_or_insert(0);
        }
    }

    /// Returns the size to which `DRAIN_RESERVE_FRACTION` applies. Only this node's log writes use up
    /// an extension, so another program cannot end it, and the reveals keep the rest of the space.
    fn compute_drain_base_bytes(&self, start_bytes: u64) -> u64 {
        let Some(log_bytes) = self.extension_log_bytes else {
            return start_bytes;
        };
        let file_bytes = self.reserve_file.base_bytes();
        let extension_bytes = self.configured_reserve_bytes / DRAIN_EXTENSION_DIVISOR
            + file_bytes * u64::from(self.is_drain_space_released);
        let limit_bytes = (self.get_usable_bytes())
            .saturating_add(LOG_AMPLIFICATION * log_bytes)
            .saturating_sub(extension_bytes);
        limit_bytes.saturating_mul(3).clamp(file_bytes, start_bytes)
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
        let lacks_majority = |is_local_low: bool, is_peer_low: &dyn Fn(&Ping) -> bool| {
            is_any_shard_full(context, sync, peers, |node| {
                match peers.get_ping(node, context.now_ms()) {
                    Some((ping, _)) => Some(is_peer_low(ping)),
                    None => (node == context.node_id).then_some(is_local_low),
                }
            })
        };
        let mut pings = (peers.iterate_nodes())
            .filter(|&node| !sync.is_removed(node))
            .filter_map(|node| peers.get_ping(node, context.now_ms()));
        self.is_cluster_full = self.needs_low_voter
            || pings.any(|(ping, _)| ping.needs_low_voter)
            || lacks_majority(self.is_low(), &|ping| ping.is_disk_low);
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

/// Failures.
impl DiskMonitor {
    pub fn record_error(&mut self, context: &mut Context, error: &StorageError) {
        // The files of a failing disk move to other nodes, and are then deleted.
        if let StorageError::UnsupportedVersion { .. } = error {
            return tracing::error!(%error, "the file is kept unchanged; upgrade this node");
        }
        tracing::error!(%error, "a disk operation failed and will be retried");
        context.counters.io_error_count += 1;
        // Moving the replicas of a full disk would fill the next one.
        let is_full = matches!(error, StorageError::Io { source, .. }
            if matches!(source.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded));
        if error.is_descriptor_exhaustion() {
            self.descriptor_exhaustion_ms = Some(context.now_ms());
        }
        if !is_full {
            self.record_failure(context.now_ms());
        }
    }

    pub fn record_failure(&mut self, now_ms: u64) {
        let series = self.series_ms.take();
        let ongoing = series.filter(|series| now_ms <= series.end + MAX_FAILURE_INTERVAL_MS);
        self.series_ms = Some(ongoing.map_or(now_ms, |series| series.start)..now_ms);
    }

    /// Returns whether the disk counts as failing, and a recent failure was due to an open-file limit.
    pub fn lacks_descriptors(&self, now_ms: u64) -> bool {
        self.get_failure_duration_ms(now_ms).is_some()
            && (self.descriptor_exhaustion_ms)
                .is_some_and(|time_ms| now_ms <= time_ms + MAX_FAILURE_INTERVAL_MS)
    }

    /// Returns for how long the disk has been failing, if it is.
    pub fn get_failure_duration_ms(&self, now_ms: u64) -> Option<u64> {
        let series = self.series_ms.as_ref()?;
        let duration_ms = series.end - series.start;
        let recovery_ms =
            (duration_ms / RECOVERY_DIVISOR).clamp(MIN_SERIES_MS, MAX_FAILURE_INTERVAL_MS);
        (duration_ms >= MIN_SERIES_MS && now_ms < series.end + recovery_ms).then_some(duration_ms)
    }
}

/// `is_low` returns `None` for a node that is down.
fn is_any_shard_full(
    context: &Context,
    sync: &MetadataSync,
    peers: &PeerTable,
    is_low: impl Fn(NodeId) -> Option<bool> + Copy,
) -> bool {
    let mut nodes = peers.iterate_nodes().chain([context.node_id]);
    if !nodes.any(|node| is_low(node) == Some(true)) {
        return false;
    }
    let metadata = sync.metadata().into_iter();
    let epochs = metadata.flat_map(|metadata| metadata.iterate_live_epochs());
    epochs.flat_map(|(_, record)| &record.shards).any(|shard| {
        let states = shard.placement.replicas.iter().copied().map(is_low);
        let writable_count = states.clone().filter(|&state| state == Some(false)).count();
        writable_count < raft::majority(states.len())
            && states.into_iter().any(|state| state == Some(true))
    })
}
