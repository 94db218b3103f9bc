//! Finding the epoch of a call from its local time. `docs/protocol.md` has the rules.
//!
//! A call's time on the clock of the services is its local time plus the local clock's offset at the
//! call. That offset is unknown if the clock was set between the readings before and after the call.
//! So a call has a range of possible epochs, and it is *dated* if that range has one element.

use std::ops::RangeInclusive;

use asterism_protocol::{Epoch, SLOTS_PER_EPOCH, Schedule};
use serde::{Deserialize, Serialize};

use super::expiry::MAX_PLAUSIBLE_AGE_MS;
use crate::MAX_CLOCK_OFFSET_MS;

/// The tolerance is at most this fraction of an epoch.
const TOLERANCE_DIVISOR: u64 = 8;

/// One comparison of the local clock with that of the services.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ClockReading {
    pub local_ms: u64,
    /// The time of the services minus `local_ms`.
    pub offset_ms: i64,
}

/// When a sequence of calls took place.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CallTimes {
    /// The local times of the first and the last call, without any correction.
    pub first_ms: u64,
    pub last_ms: u64,
    /// The epoch that was pinned at the first call, and so had started.
    pub min_epoch: Option<Epoch>,
    /// The local time minus the uptime, which changes only when the clock is set.
    pub origin_ms: Option<i64>,
}

/// What the client knows at a reading of the clock.
pub(super) struct Dating {
    pub schedule: Schedule,
    pub current_epoch: Epoch,
    /// The latest reading before the calls.
    pub previous: Option<ClockReading>,
    pub reading: ClockReading,
    /// [`CallTimes::origin_ms`] at `reading`.
    pub origin_ms: Option<i64>,
}

impl ClockReading {
    pub fn is_wrong(&self) -> bool {
        self.offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS
    }

    fn get_service_ms(&self) -> u64 {
        self.local_ms.saturating_add_signed(self.offset_ms)
    }
}

impl Dating {
    /// Returns the possible epochs of each of `calls`, which are in the order in which they were made.
    pub fn date_calls<'a>(
        &self,
        calls: impl Iterator<Item = &'a CallTimes>,
    ) -> Vec<RangeInclusive<Epoch>> {
        let mut bounds = Vec::from_iter(calls.map(|times| self.bound_epochs(times)));
        // A later call is not of an earlier epoch.
        for index in 1..bounds.len() {
            bounds[index].0 = bounds[index].0.max(bounds[index - 1].0);
        }
        for index in (1..bounds.len()).rev() {
            bounds[index - 1].1 = bounds[index - 1].1.min(bounds[index].1);
        }
        // If the bounds have crossed, the clock was wrong for one of the calls, and it is unknown which.
        Vec::from_iter((bounds.into_iter()).map(|(low, high)| low.min(high)..=low.max(high)))
    }

    fn bound_epochs(&self, times: &CallTimes) -> (Epoch, Epoch) {
        let (schedule, tolerance_ms) = (&self.schedule, get_tolerance_ms(&self.schedule));
        let min_epoch = times.min_epoch.unwrap_or(schedule.id.get_first_epoch());
        // Calls that cross an epoch's start by less than the tolerance count on one side of it.
        let margin_ms = tolerance_ms.min((times.last_ms - times.first_ms) / 2);
        let local_ms = [times.first_ms + margin_ms, times.last_ms - margin_ms];
        let epochs = self.list_offsets(times).into_iter().flat_map(|offset_ms| {
            local_ms.map(|ms| schedule.epoch_at(ms.saturating_add_signed(offset_ms)))
        });
        let epochs = epochs.map(|epoch| epoch.max(min_epoch).min(self.current_epoch));
        (
            epochs.clone().min().unwrap_or(min_epoch),
            epochs.max().unwrap_or(self.current_epoch),
        )
    }

    /// Returns the offsets that the clock can have had at the calls. Without any, nothing is known.
    fn list_offsets(&self, times: &CallTimes) -> Vec<i64> {
        let offset_ms = self.reading.offset_ms;
        let is_previous = |offset_ms: i64| {
            (self.previous).is_some_and(|previous| {
                previous.offset_ms.abs_diff(offset_ms) <= self.get_precision_ms()
            })
        };
        let is_plausible = |offset_ms: &i64| self.is_plausible(times, *offset_ms);
        let is_unchanged = is_previous(offset_ms);
        let previous_ms = (self.previous.filter(|_| !is_unchanged)).map(|own| own.offset_ms);
        let mut offsets_ms = Vec::from_iter([offset_ms].into_iter().chain(previous_ms));
        offsets_ms.retain(is_plausible);
        let Some((now_ms, then_ms)) = self.origin_ms.zip(times.origin_ms) else {
            return offsets_ms;
        };
        let step_ms = now_ms.saturating_sub(then_ms);
        let has_step = step_ms.unsigned_abs() > get_tolerance_ms(&self.schedule);
        let uptime_offset_ms = offset_ms.saturating_add(if has_step { step_ms } else { 0 });
        // The end of a virtual machine's pause looks like a forward step, so such a step is only a
        // further possibility, unless it explains the change of the offset. During that pause the
        // uptime stands still too, so the lack of a step excludes no offset.
        if has_step && (step_ms < 0 || !is_unchanged && is_previous(uptime_offset_ms)) {
            offsets_ms.clear();
        }
        if offsets_ms.is_empty() || !is_unchanged {
            offsets_ms.extend(Some(uptime_offset_ms).filter(is_plausible));
        }
        offsets_ms
    }

    /// Whether `offset_ms` puts the calls between the two readings.
    fn is_plausible(&self, times: &CallTimes, offset_ms: i64) -> bool {
        let (now_ms, precision_ms) = (self.reading.get_service_ms(), self.get_precision_ms());
        let earliest_ms = [
            Some(now_ms.saturating_sub(MAX_PLAUSIBLE_AGE_MS)),
            (self.previous).map(|previous| previous.get_service_ms().saturating_sub(precision_ms)),
            (times.min_epoch.map(|epoch| self.schedule.start_ms(epoch)))
                .map(|start_ms| start_ms.saturating_sub(get_tolerance_ms(&self.schedule))),
        ];
        let [first_ms, last_ms] =
            [times.first_ms, times.last_ms].map(|ms| ms.saturating_add_signed(offset_ms));
        earliest_ms.into_iter().flatten().all(|ms| ms <= first_ms)
            && last_ms <= now_ms.saturating_add(precision_ms)
    }

    /// Returns the largest error of a clock that agrees with a signed slot.
    fn get_precision_ms(&self) -> u64 {
        2 * (self.schedule.get_min_length_ms() / u64::from(SLOTS_PER_EPOCH)) + MAX_CLOCK_OFFSET_MS
    }
}

/// Returns the largest difference of two times that counts as none.
pub(super) fn get_tolerance_ms(schedule: &Schedule) -> u64 {
    MAX_CLOCK_OFFSET_MS.min(schedule.get_min_length_ms() / TOLERANCE_DIVISOR)
}

#[cfg(test)]
mod tests {
    use asterism_protocol::ScheduleId;

    use super::*;

    const DAY_MS: i64 = 86_400_000;
    const EPOCH: Epoch = Epoch::new(100);

    /// Dates a call on day 2 of [`EPOCH`]. The clock was then set forward by `step_ms`, and the next
    /// reading follows without further uptime.
    fn date_call(has_previous: bool, step_ms: i64, offset_ms: i64) -> RangeInclusive<Epoch> {
        let schedule = Schedule {
            id: ScheduleId::DEFAULT,
            origin_s: 0,
            length_s: 604_800,
            grace_period_s: 0,
        };
        let local_ms = schedule.start_ms(EPOCH) + 2 * DAY_MS as u64;
        let reading = ClockReading {
            local_ms: local_ms + step_ms as u64,
            offset_ms,
        };
        let dating = Dating {
            schedule,
            current_epoch: schedule.epoch_at(reading.get_service_ms()),
            previous: has_previous.then_some(ClockReading {
                local_ms,
                offset_ms: 0,
            }),
            reading,
            origin_ms: Some(step_ms),
        };
        let times = CallTimes {
            first_ms: local_ms,
            last_ms: local_ms,
            min_epoch: has_previous.then_some(EPOCH),
            origin_ms: Some(0),
        };
        dating.date_calls([&times].into_iter()).remove(0)
    }

    #[test]
    fn call_before_a_pause_of_the_clock_and_the_uptime_is_not_dated_by_the_later_offset() {
        assert_eq!(date_call(true, 0, 6 * DAY_MS), EPOCH..=EPOCH.next());
    }

    #[test]
    fn call_before_a_forward_step_and_the_first_reading_is_not_dated_by_that_offset() {
        let epochs = date_call(false, 3 * DAY_MS, -3 * DAY_MS);
        assert_eq!(epochs, Epoch::new(99)..=EPOCH);
    }
}
