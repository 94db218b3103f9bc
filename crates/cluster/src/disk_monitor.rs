//! The data disk: when reports are refused for lack of space, the reserve that lets a full cluster
//! close, and whether the disk keeps failing.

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
use crate::time::Interval;
use crate::tuning::MIB;

const CHECK_INTERVAL_MS: u64 = 200;
/// The reserve file takes this fraction of `disk_reserve_mib`. The setting protects against this
/// node's own growth; the file protects against other programs that fill the disk.
const RESERVE_FILE_DIVISOR: u64 = 32;
/// The reserve is divided by this while an epoch drains and closes, because only that frees space.
const DRAIN_RESERVE_DIVISOR: u64 = 3;
/// Failures that are at most this far apart form a series. It exceeds the interval of the scrub.
const MAX_FAILURE_INTERVAL_MS: u64 = 30_000;
/// A series that lasts this long is reported.
const MIN_SERIES_MS: u64 = 3000;
/// The report ends once the disk has worked for this fraction of the series.
const RECOVERY_DIVISOR: u64 = 4;

pub(crate) struct DiskMonitor {
    reserve_bytes: u64,
    available_bytes: u64,
    /// The part of `available_bytes` that the result files of the open epochs will not need.
    usable_bytes: u64,
    is_cluster_full: bool,
    cluster_scarcity: Option<ScarceResource>,
    reserve_file_bytes: u64,
    is_measuring: bool,
    is_resizing_reserve: bool,
    check_interval: Interval,
    /// The times of the first and the last failure of the latest series.
    series_ms: Option<Range<u64>>,
}

/// Free space.
impl DiskMonitor {
    pub fn new(context: &Context, available_bytes: u64, reserve_file_bytes: u64) -> Self {
        Self {
            reserve_bytes: context.config.disk_reserve_mib.saturating_mul(MIB),
            available_bytes,
            usable_bytes: available_bytes,
            is_cluster_full: false,
            cluster_scarcity: None,
            reserve_file_bytes,
            is_measuring: false,
            is_resizing_reserve: false,
            check_interval: Interval::default(),
            series_ms: None,
        }
    }

    pub fn available_bytes(&self) -> u64 {
        self.available_bytes
    }

    /// True if some shard lacks a majority of replicas with free space.
    pub fn is_cluster_full(&self) -> bool {
        self.is_cluster_full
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
        self.usable_bytes < self.reserve_bytes
    }

    /// Returns the free space above the reserve.
    pub fn get_spare_bytes(&self) -> u64 {
        self.usable_bytes.saturating_sub(self.reserve_bytes)
    }

    /// Returns whether checkpoints and compactions may use disk space. A close needs neither.
    pub fn has_space(&self) -> bool {
        self.usable_bytes >= self.reserve_bytes / 2
    }

    /// Returns whether the other nodes accept reports that this disk has no space for. Its shard
    /// replicas then pause, so that the reserve stays free.
    pub fn should_pause_shards(&self) -> bool {
        self.is_low() && !self.is_cluster_full
    }

    /// The other nodes' space is checked here, so that a measurement that hangs does not hide it.
    pub fn handle_tick(&mut self, context: &mut Context, sync: &MetadataSync, peers: &PeerTable) {
        if self
            .check_interval
            .poll_due(context.now_ms(), CHECK_INTERVAL_MS)
        {
            self.update_cluster_space(context, sync, peers);
            if !std::mem::replace(&mut self.is_measuring, true) {
                context.start_job(Task::MeasureSpace);
            }
        }
    }

    pub fn finish_measurement(
        &mut self,
        context: &mut Context,
        sync: &MetadataSync,
        peers: &mut PeerTable,
        available_bytes: u64,
        has_replicas: bool,
        unwritten_result_bytes: u64,
    ) {
        let was_low = self.is_low();
        let has_epoch = |predicate: fn(&EpochRecord) -> bool| {
            let mut epochs = sync
                .metadata()
                .into_iter()
                .flat_map(|metadata| metadata.iterate_live_epochs());
            epochs.any(|(_, record)| predicate(record))
        };
        let is_closing = has_epoch(|record| record.state == EpochState::Closing);
        let configured_bytes = context.config.disk_reserve_mib.saturating_mul(MIB);
        self.reserve_bytes = match is_closing || has_epoch(|record| record.drain.is_some()) {
            true => configured_bytes / DRAIN_RESERVE_DIVISOR,
            false => configured_bytes,
        };
        (self.available_bytes, self.is_measuring) = (available_bytes, false);
        self.usable_bytes = available_bytes.saturating_sub(unwritten_result_bytes);
        if self.is_low() != was_low {
            tracing::warn!(
                available_bytes,
                unwritten_result_bytes,
                is_low = !was_low,
                "free space crossed disk_reserve_mib"
            );
            peers.request_pings();
            self.update_cluster_space(context, sync, peers);
        }
        let full_size = configured_bytes / RESERVE_FILE_DIVISOR;
        if available_bytes < full_size && is_closing {
            // The rest is for the tombstone, which must be saved before the deletion.
            self.resize_reserve(context, self.reserve_file_bytes.min(full_size / 8));
        } else if available_bytes >= configured_bytes.saturating_add(full_size) && has_replicas {
            self.resize_reserve(context, full_size);
        }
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
        self.is_cluster_full = lacks_majority(self.is_low(), &|ping| ping.is_disk_low);
        let levels = [ScarceResource::CriticalDiskSpace, ScarceResource::DiskSpace];
        self.cluster_scarcity = levels.into_iter().find(|&level| {
            lacks_majority(self.get_local_scarcity() >= Some(level), &|ping| {
                ping.disk_scarcity >= Some(level)
            })
        });
    }

    /// Frees half of the reserve file after a write failed on a full disk.
    pub fn shrink_reserve(&mut self, context: &mut Context) {
        if !self.has_space() {
            self.resize_reserve(context, self.reserve_file_bytes / 2);
        }
    }

    fn resize_reserve(&mut self, context: &mut Context, size_bytes: u64) {
        if size_bytes != self.reserve_file_bytes && !self.is_resizing_reserve {
            self.is_resizing_reserve = true;
            context.start_job(Task::ResizeReserve { size_bytes });
        }
    }

    pub fn finish_resize(&mut self, result: std::io::Result<u64>) {
        self.is_resizing_reserve = false;
        match result {
            Ok(size_bytes) => self.reserve_file_bytes = size_bytes,
            Err(error) => tracing::debug!(%error, "cannot resize the reserve file"),
        }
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
        if !is_full {
            self.record_failure(context.now_ms());
        }
    }

    pub fn record_failure(&mut self, now_ms: u64) {
        let series = self.series_ms.take();
        let ongoing = series.filter(|series| now_ms <= series.end + MAX_FAILURE_INTERVAL_MS);
        self.series_ms = Some(ongoing.map_or(now_ms, |series| series.start)..now_ms);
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
