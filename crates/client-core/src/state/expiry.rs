//! Dropping the measurements that no longer describe the current epoch.
//!
//! An age is the difference of two readings of the local clock, so a constant error does not affect
//! it. A correction between the readings does, so an age that shows signs of one is unknown. That drops
//! only a single value of an earlier process, which may be of any epoch.

use asterism_protocol::{Epoch, Mode};

use super::{Announcement, Drops, Entry, Partition};
use crate::services::Numbering;
use crate::{CLOCK_TOLERANCE_MS, ClientConfig, DropReason};

/// A clock that was reset, as to 1970, is far more likely than a profile that was offline for longer.
const MAX_PLAUSIBLE_AGE_MS: u64 = 5 * 365 * 86_400_000;
/// The maximum age of a measurement that the session budget may have deferred. It covers monthly use.
const DEFERRED_EPOCH_COUNT: u64 = 5;

impl Partition {
    /// Drops the unassigned measurements that are older than one epoch, unless they were deferred. If the
    /// services have just announced the epoch in which one was recorded, only the local clock has jumped.
    pub fn expire_measurements(
        &mut self,
        numbering: Numbering,
        has_session_budget: bool,
        announced_epoch: Option<Epoch>,
        now_ms: u64,
        drops: &mut Drops,
    ) {
        self.drop_entries(DropReason::Expired, drops, |entry| {
            let Some(age_ms) = entry.get_age_ms(numbering, now_ms) else {
                if !entry.is_restored_single_value {
                    entry.recorded_ms = Some(now_ms);
                }
                return false;
            };
            // The client had already had a session in the epoch of the recording.
            let is_deferred = has_session_budget
                && (entry.earliest_epoch).is_some_and(|epoch| {
                    now_ms - age_ms < numbering.get_start_ms(Epoch(epoch.0.saturating_add(1)))
                });
            let epoch_count = if is_deferred { DEFERRED_EPOCH_COUNT } else { 1 };
            entry.epoch.is_none()
                && age_ms > numbering.length_s.saturating_mul(1000 * epoch_count)
                && (announced_epoch.is_none() || entry.earliest_epoch != announced_epoch)
        });
    }

    /// For the metrics with one value per epoch, drops the unassigned measurements of earlier epochs,
    /// which would displace this epoch's value. One of unknown age yields to a later one of known age.
    pub fn expire_single_values(
        &mut self,
        announcement: &Announcement,
        config: &ClientConfig,
        now_ms: u64,
        drops: &mut Drops,
    ) {
        let (schedule, epoch) = (&config.schedule, announcement.key.epoch);
        let elapsed_ms = (announcement.time_ms.min(schedule.end_ms(epoch)))
            .saturating_sub(schedule.start_ms(epoch));
        let get_age_ms = |entry: &Entry| entry.get_age_ms(schedule.into(), now_ms);
        for metric in (config.metrics.iter()).filter(|metric| metric.mode() != Mode::AllValues) {
            let Some(queue) = self.queues.get_mut(&metric.id()) else {
                continue;
            };
            let mut has_later_age = false;
            for index in (0..queue.len()).rev() {
                let (entry, age_ms) = (&queue[index], get_age_ms(&queue[index]));
                let is_outdated = match (age_ms, entry.recorded_ms) {
                    (Some(age_ms), _) => age_ms > elapsed_ms,
                    (_, Some(ms)) if entry.is_restored_single_value => {
                        schedule.epoch_at(ms) != epoch
                    }
                    _ => has_later_age,
                };
                if is_outdated && entry.epoch.is_none() && entry.earliest_epoch != Some(epoch) {
                    queue.remove(index);
                    drops.push_back((metric.id(), DropReason::Expired));
                }
                has_later_age |= age_ms.is_some();
            }
        }
        self.erase_unused_state();
    }

    /// Applies a step of the local clock to the times of the measurements of this process.
    pub fn correct_recording_times(&mut self, uptime_ms: u64, now_ms: u64) {
        for entry in self.queues.values_mut().flatten() {
            if let (Some(recorded_ms), Some(start_ms)) = (&mut entry.recorded_ms, entry.uptime_ms) {
                let expected_ms = now_ms.saturating_sub(uptime_ms.saturating_sub(start_ms));
                if expected_ms.abs_diff(*recorded_ms) > CLOCK_TOLERANCE_MS {
                    *recorded_ms = expected_ms;
                }
            }
        }
    }
}

impl Entry {
    /// Returns `None` if the age is unknown, or if the clock must have been set since the recording.
    fn get_age_ms(&self, numbering: Numbering, now_ms: u64) -> Option<u64> {
        let recorded_ms = self.recorded_ms?;
        // That epoch had started at the recording, so a right clock cannot pass its start later.
        // Only an error of over an epoch counts, because a smaller one may never have been corrected.
        let epoch = self.earliest_epoch.unwrap_or_default();
        let was_behind = recorded_ms < numbering.get_start_ms(Epoch(epoch.0.saturating_sub(1)))
            && numbering.get_start_ms(epoch) <= now_ms;
        (now_ms.checked_sub(recorded_ms))
            .filter(|&age_ms| age_ms <= MAX_PLAUSIBLE_AGE_MS && !was_behind)
    }
}
