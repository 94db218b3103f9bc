//! Lets a follower that is behind catch up under any load.
//!
//! Each replica reports the rate at which it downloads and applies, which sets its leader's throttle.

use asterism_cluster_api::NodeId;

use super::{Replica, SnapshotState};
use crate::checkpoint::Phase;
use crate::context::Context;
use crate::log::RaftLog;
use crate::message::ReplicaProgress;

/// The time constant of the moving average of a replica's rate.
const RATE_WINDOW_MS: u64 = 4000;
/// A replica without progress for this long reports a rate of 0, and throttles nobody.
const STALL_TIMEOUT_MS: u64 = 3000;
/// A replica without progress for this long reports nothing, and no log is retained for it.
const PROGRESS_TIMEOUT_MS: u64 = 60_000;
/// A follower whose log is current may apply it this much later, unless the majority needs it.
const MAX_APPLY_DELAY_S: u64 = 120;

#[derive(Default)]
pub(super) struct RateMeter {
    measured_ms: u64,
    /// The applied index at `measured_ms`.
    measured_index: u64,
    /// The bytes that were downloaded since `measured_ms`.
    downloaded_bytes: u64,
    /// The index of the snapshot that is being downloaded.
    snapshot_index: u64,
    rate_bytes_per_s: u64,
    last_progress_ms: Option<u64>,
}

impl RateMeter {
    /// Updates the rate. It must run before each truncation of the log.
    pub fn measure_progress(&mut self, log: &RaftLog, applied_index: u64, now_ms: u64) {
        let applied_bytes = log
            .get_bytes_after(self.measured_index)
            .saturating_sub(log.get_bytes_after(applied_index));
        let size_bytes = applied_bytes + std::mem::take(&mut self.downloaded_bytes);
        let elapsed_ms = now_ms - self.measured_ms;
        self.rate_bytes_per_s = (self.rate_bytes_per_s * RATE_WINDOW_MS + size_bytes * 1000)
            / (RATE_WINDOW_MS + elapsed_ms);
        (self.measured_ms, self.measured_index) = (now_ms, applied_index);
        if size_bytes > 0 {
            self.last_progress_ms = Some(now_ms);
        }
    }
}

impl Replica {
    pub fn record_download(&mut self, snapshot_index: u64, size_bytes: u64) {
        self.rate_meter.snapshot_index = snapshot_index;
        self.rate_meter.downloaded_bytes += size_bytes;
    }

    /// `spare_disk_bytes` is the space that unapplied entries may take.
    pub fn describe_progress(&self, now_ms: u64, spare_disk_bytes: u64) -> Option<ReplicaProgress> {
        let state = &self.rate_meter;
        let rate_bytes_per_s = match now_ms - state.last_progress_ms? {
            ..STALL_TIMEOUT_MS => state.rate_bytes_per_s,
            STALL_TIMEOUT_MS..PROGRESS_TIMEOUT_MS => 0,
            _ => return None,
        };
        let unapplied_bytes = self.get_unapplied_bytes();
        Some(ReplicaProgress {
            index: match self.snapshot {
                SnapshotState::Downloading(_) | SnapshotState::Downloaded(_) => {
                    state.snapshot_index
                }
                _ => self.commit_index(),
            },
            unapplied_bytes,
            is_apply_overdue: unapplied_bytes
                > spare_disk_bytes.min(rate_bytes_per_s * MAX_APPLY_DELAY_S),
            rate_bytes_per_s,
        })
    }

    pub fn is_apply_lagging(&self, context: &Context) -> bool {
        self.get_unapplied_bytes() > context.tuning.get_lag_limit_bytes()
    }

    /// Starts, refills or ends the throttle of a leader. It never permits less than
    /// `min_rate_bytes_per_s`, so it ignores a follower that is slower than that.
    pub fn update_throttle(
        &mut self,
        context: &Context,
        min_rate_bytes_per_s: u64,
        get_progress: impl Fn(NodeId) -> Option<ReplicaProgress>,
    ) {
        let lowest_rate = self
            .consensus
            .list_lagging_followers(context, get_progress)
            .into_iter()
            .map(|progress| progress.rate_bytes_per_s)
            .filter(|&rate| {
                rate > min_rate_bytes_per_s && self.consensus.state.phase == Phase::Open
            })
            .min();
        let rate = lowest_rate.map(|rate| min_rate_bytes_per_s.max(rate / 2));
        self.throttle.set_rate(
            rate,
            self.consensus.raft.log(),
            self.consensus.raft.last_index(),
            context.now_ms(),
        );
    }
}
