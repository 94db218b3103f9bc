//! Whether the data disk keeps failing.

use asterism_storage::StorageError;

use super::DiskMonitor;
use crate::context::Context;
use crate::reserve_disk::is_space_exhaustion;

/// Failures that are at most this far apart form a series. It exceeds the interval of the scrub.
pub(super) const MAX_FAILURE_INTERVAL_MS: u64 = 30_000;
/// A series that lasts this long is reported.
const MIN_SERIES_MS: u64 = 3000;
/// The report ends once the disk has worked for this fraction of the series.
const RECOVERY_DIVISOR: u64 = 4;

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
            if is_space_exhaustion(source));
        if error.is_descriptor_exhaustion() {
            self.descriptor_exhaustion_ms = Some(context.now_ms());
        }
        match is_full {
            true => self.space_exhaustion_ms = Some(context.now_ms()),
            false => self.record_failure(context.now_ms()),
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
