//! What the results and durations of recent jobs say about the local disk.

use std::collections::BTreeMap;
use std::io;

/// A small write with its fsync is slow from this duration on.
pub(crate) const SLOW_WRITE_MS: i64 = 150;
/// A shorter stall, which the disks of all relays may share, is no reason to refuse uploads.
const SUSTAINED_SLOWNESS_MS: i64 = 3000;
const WRITE_TIMEOUT_MS: i64 = 2000;
/// The same for any other job, which may read or erase many files.
const JOB_TIMEOUT_MS: i64 = 20_000;
/// The time from an error until the disk is tested again.
const RETRY_DELAY_MS: i64 = 1000;

#[derive(Default)]
pub(crate) struct DiskHealth {
    pub available_bytes: u64,
    /// By job ID.
    running_jobs: BTreeMap<u64, RunningJob>,
    /// When the first and the last of the latest uninterrupted slow writes ended.
    slow_period_ms: Option<(i64, i64)>,
    last_error: Option<(i64, io::ErrorKind)>,
    /// Whether no test of the disk has succeeded since `last_error`.
    is_failing: bool,
}

struct RunningJob {
    start_ms: i64,
    is_small_write: bool,
}

impl DiskHealth {
    pub fn start_job(&mut self, job_id: u64, now_ms: i64) {
        let job = RunningJob {
            start_ms: now_ms,
            is_small_write: false,
        };
        self.running_jobs.insert(job_id, job);
    }

    pub fn mark_small_write(&mut self, job_id: u64) {
        (self.running_jobs.entry(job_id)).and_modify(|job| job.is_small_write = true);
    }

    pub fn finish_job(&mut self, job_id: u64, now_ms: i64) {
        if let Some(job) = self.running_jobs.remove(&job_id)
            && job.is_small_write
        {
            let first_ms = self.slow_period_ms.map_or(now_ms, |(first_ms, _)| first_ms);
            self.slow_period_ms =
                (now_ms - job.start_ms >= SLOW_WRITE_MS).then_some((first_ms, now_ms));
        }
    }

    pub fn record_error(&mut self, error: &io::Error, now_ms: i64) {
        tracing::warn!(%error, "an operation on the spool's disk failed");
        self.last_error = Some((now_ms, error.kind()));
        self.is_failing = true;
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing
    }

    pub fn is_retry_due(&self, now_ms: i64) -> bool {
        !self.has_error_since(now_ms - RETRY_DELAY_MS + 1)
    }

    /// Records the success of a test that started at `start_ms`.
    pub fn record_success(&mut self, start_ms: i64) {
        self.is_failing &= self.has_error_since(start_ms);
    }

    pub fn find_failure(&self, now_ms: i64) -> Option<io::ErrorKind> {
        match self.last_error {
            Some((_, kind)) if self.is_failing => Some(kind),
            _ => self
                .has_hung_job(0, now_ms)
                .then_some(io::ErrorKind::TimedOut),
        }
    }

    /// Returns whether a job has exceeded both its timeout and `min_duration_ms`.
    pub fn has_hung_job(&self, min_duration_ms: i64, now_ms: i64) -> bool {
        self.running_jobs.values().any(|job| {
            let timeout_ms = match job.is_small_write {
                true => WRITE_TIMEOUT_MS,
                false => JOB_TIMEOUT_MS,
            };
            now_ms - job.start_ms >= timeout_ms.max(min_duration_ms)
        })
    }

    pub fn has_error_since(&self, time_ms: i64) -> bool {
        self.last_error
            .is_some_and(|(error_ms, _)| error_ms >= time_ms)
    }

    pub fn is_slow(&self) -> bool {
        self.slow_period_ms.is_some()
    }

    pub fn is_persistently_slow(&self) -> bool {
        (self.slow_period_ms)
            .is_some_and(|(first_ms, last_ms)| last_ms - first_ms >= SUSTAINED_SLOWNESS_MS)
    }
}
