//! Dropping the measurements that no longer describe the current epoch.
//!
//! An age is the difference of two readings of the local clock, so a constant error does not affect
//! it. A correction between the readings does, so an age that shows signs of one is unknown.

use asterism_protocol::{Epoch, Metric, Mode, Schedule};

use super::{Drops, Entry, Partition};

use crate::{CLOCK_TOLERANCE_MS, ClientConfig, DropReason};

/// A clock that was reset, as to 1970, is far more likely than a profile that was offline for longer.
pub(super) const MAX_PLAUSIBLE_AGE_MS: u64 = 5 * 365 * 86_400_000;
/// The maximum age of a measurement that the session budget may have deferred. It covers monthly use.
const DEFERRED_EPOCH_COUNT: u64 = 5;

impl Partition {
    /// Drops the unassigned measurements that are older than one epoch, unless they were deferred. If the
    /// services have just announced the epoch in which one was recorded, only the local clock has jumped.
    pub fn expire_measurements(
        &mut self,
        has_session_budget: bool,
        announced_epoch: Option<Epoch>,
        now_ms: u64,
        drops: &mut Drops,
    ) {
        let schedule = self.schedule;
        let length_ms = schedule.get_length_ms(schedule.epoch_at(now_ms));
        // An earlier run may have had a budget.
        let has_session_budget = has_session_budget
            || (self.session_budget.as_ref()).is_some_and(|budget| budget.has_counted_session());
        self.drop_entries(DropReason::Expired, drops, |entry| {
            let Some(age_ms) = entry.get_age_ms(schedule, now_ms) else {
                if !entry.is_restored_single_value {
                    (entry.recorded_ms, entry.is_redundant) = (Some(now_ms), false);
                }
                return false;
            };
            // The client had already had a session in the epoch of the recording.
            let is_deferred = has_session_budget
                && (entry.earliest_epoch)
                    .is_some_and(|epoch| now_ms - age_ms < schedule.start_ms(epoch.next()));
            let epoch_count = if is_deferred { DEFERRED_EPOCH_COUNT } else { 1 };
            entry.epoch.is_none()
                && age_ms > length_ms.saturating_mul(epoch_count)
                && (announced_epoch.is_none() || entry.earliest_epoch != announced_epoch)
        });
    }

    /// Applies a step of the local clock to the times of the measurements that have an uptime.
    ///
    /// The end of a virtual machine's pause looks like a forward step. So a single value keeps a time
    /// that may have been right: one in or after the pinned epoch, or without a pinned epoch, one that
    /// is under two epochs from the new time. That of an earlier process only moves backward.
    pub fn correct_recording_times(&mut self, config: &ClientConfig, uptime_ms: u64, now_ms: u64) {
        self.aggregates.origin_ms = Some(now_ms.wrapping_sub(uptime_ms) as i64);
        let schedule = &self.schedule;
        for (&id, queue) in &mut self.queues {
            let is_single_value =
                |metric: &Metric| metric.id() == id && metric.mode() != Mode::AllValues;
            for entry in queue {
                let (Some(recorded_ms), Some(start_ms)) = (entry.recorded_ms, entry.uptime_ms)
                else {
                    continue;
                };
                let expected_ms = now_ms.saturating_sub(uptime_ms.saturating_sub(start_ms));
                let earliest_ms = match entry.earliest_epoch {
                    _ if entry.is_restored_single_value => 0,
                    Some(epoch) => schedule.start_ms(epoch),
                    None => {
                        expected_ms.saturating_sub(schedule.get_min_length_ms().saturating_mul(2))
                    }
                };
                if expected_ms.abs_diff(recorded_ms) > CLOCK_TOLERANCE_MS
                    && !((earliest_ms..expected_ms).contains(&recorded_ms)
                        && config.metrics.iter().any(is_single_value))
                {
                    (entry.recorded_ms, entry.is_redundant) = (Some(expected_ms), false);
                }
            }
        }
    }
}

impl Entry {
    /// Returns `None` if the age is unknown, or if the clock must have been set since the recording.
    pub(super) fn get_age_ms(&self, schedule: Schedule, now_ms: u64) -> Option<u64> {
        let recorded_ms = self.recorded_ms?;
        // That epoch had started at the recording, so a right clock cannot pass its start later.
        // Only an error of over an epoch counts, because a smaller one may never have been corrected.
        let epoch = self.earliest_epoch.unwrap_or(schedule.id.get_first_epoch());
        let was_behind = recorded_ms < schedule.start_ms(epoch.saturating_sub(1))
            && schedule.start_ms(epoch) <= now_ms;
        (now_ms.checked_sub(recorded_ms))
            .filter(|&age_ms| age_ms <= MAX_PLAUSIBLE_AGE_MS && !was_behind)
    }
}
