//! The mapping between the epochs of one schedule and Unix time.
//!
//! All arithmetic saturates, so no clock reading or parameter causes a panic.

use serde::{Deserialize, Serialize};

use crate::calendar::{self, DAY_S};
use crate::{Epoch, SLOTS_PER_EPOCH, ScheduleId, Slot};

const DAY_MS: u64 = 1000 * DAY_S;

/// The epochs of one schedule.
///
/// An epoch of another schedule starts, ends and closes at `u64::MAX`, so mixing up two schedules
/// cannot close an epoch early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// The ID in the upper bits of the schedule's epochs.
    pub id: ScheduleId,
    /// Unix time at which the epoch with index 0 starts. It is 0 for calendar months.
    pub origin_s: u64,
    /// Length of each epoch, or [`Self::CALENDAR_MONTH`].
    pub length_s: u64,
    /// Time after the end of an epoch during which its reports are still accepted.
    pub grace_period_s: u64,
}

impl Schedule {
    /// The `length_s` of calendar months in UTC. The default schedule cannot have it.
    pub const CALENDAR_MONTH: u64 = 0;

    /// Returns whether the epochs are calendar months.
    pub fn is_monthly(&self) -> bool {
        self.length_s == Self::CALENDAR_MONTH && !self.id.is_default()
    }

    /// Returns the epoch that contains `unix_ms`, or the first epoch before the origin.
    pub fn epoch_at(&self, unix_ms: u64) -> Epoch {
        self.id.get_epoch(if self.is_monthly() {
            calendar::get_month_index(unix_ms / DAY_MS)
        } else {
            unix_ms.saturating_sub(self.get_boundary_ms(0)) / self.get_min_length_ms()
        })
    }

    /// Returns the slot of a report of `epoch` that is sealed at `unix_ms`.
    pub fn slot_at(&self, epoch: Epoch, unix_ms: u64) -> Slot {
        let elapsed_ms = u128::from(unix_ms.saturating_sub(self.start_ms(epoch)));
        let slot = elapsed_ms * u128::from(SLOTS_PER_EPOCH) / u128::from(self.get_length_ms(epoch));
        Slot(u16::try_from(slot).unwrap_or(u16::MAX))
    }

    /// Returns the first Unix millisecond of `epoch`.
    pub fn start_ms(&self, epoch: Epoch) -> u64 {
        if epoch.schedule_id() != self.id {
            return u64::MAX;
        }
        self.get_boundary_ms(epoch.index().into())
    }

    /// Returns the first Unix millisecond after `epoch`.
    pub fn end_ms(&self, epoch: Epoch) -> u64 {
        (self.start_ms(epoch)).saturating_add(self.get_length_ms(epoch))
    }

    /// Returns the first Unix millisecond after the grace period of `epoch`.
    pub fn close_ms(&self, epoch: Epoch) -> u64 {
        self.end_ms(epoch)
            .saturating_add(self.grace_period_s.saturating_mul(1000))
    }

    /// Returns the length of `epoch`, which is at least 1.
    pub fn get_length_ms(&self, epoch: Epoch) -> u64 {
        if !self.is_monthly() {
            return self.get_min_length_ms();
        }
        let index = u64::from(epoch.index());
        (calendar::get_first_day(index + 1) - calendar::get_first_day(index)) * DAY_MS
    }

    /// Returns the length of the shortest epoch, which is at least 1.
    pub fn get_min_length_ms(&self) -> u64 {
        if self.is_monthly() {
            return 28 * DAY_MS;
        }
        self.length_s.saturating_mul(1000).max(1)
    }

    /// Returns how long before an epoch's start relays announce it, so that the sessions of the
    /// previous epoch are evaluated before its key is destroyed.
    pub fn get_lead_ms(&self) -> u64 {
        (self.get_min_length_ms() / 1000).min(2000)
    }

    /// Returns the epoch that relays announce at `unix_ms`.
    pub fn get_announced_epoch(&self, unix_ms: u64) -> Epoch {
        self.epoch_at(unix_ms.saturating_add(self.get_lead_ms()))
    }

    /// Names the period of `epoch` as in ISO 8601: `2027-01` for a month, `2027-W01` for a week that
    /// starts on a Monday, and otherwise the start, as `2027-01-10` or `2027-01-10T05:00:00Z`.
    pub fn format_period(&self, epoch: Epoch) -> String {
        if self.is_monthly() {
            return calendar::format_month(epoch.index().into());
        }
        let start_s = self.start_ms(epoch) / 1000;
        if !start_s.is_multiple_of(DAY_S) || !self.length_s.is_multiple_of(DAY_S) {
            return calendar::format_time(start_s);
        }
        let day = start_s / DAY_S;
        let week = calendar::format_week(day).filter(|_| self.length_s == 7 * DAY_S);
        week.unwrap_or_else(|| calendar::format_date(day))
    }

    fn get_boundary_ms(&self, index: u64) -> u64 {
        if self.is_monthly() {
            return calendar::get_first_day(index) * DAY_MS;
        }
        let offset_ms = self.get_min_length_ms().saturating_mul(index);
        self.origin_s.saturating_mul(1000).saturating_add(offset_ms)
    }
}

/// The parameters of the default schedule. Its methods are those of [`Schedule`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochSchedule {
    /// Unix time at which epoch 0 starts.
    pub origin_s: u64,
    /// Length of each epoch.
    pub length_s: u64,
    /// Time after the end of an epoch during which its reports are still accepted.
    pub grace_period_s: u64,
}

impl Default for EpochSchedule {
    /// Weeks that start on Monday 00:00 UTC, with a grace period of 24 hours.
    fn default() -> Self {
        Self {
            origin_s: 4 * DAY_S,
            length_s: 7 * DAY_S,
            grace_period_s: DAY_S,
        }
    }
}

impl From<EpochSchedule> for Schedule {
    fn from(schedule: EpochSchedule) -> Self {
        Self {
            id: ScheduleId::DEFAULT,
            origin_s: schedule.origin_s,
            length_s: schedule.length_s,
            grace_period_s: schedule.grace_period_s,
        }
    }
}

impl EpochSchedule {
    /// See [`Schedule::epoch_at`].
    pub fn epoch_at(&self, unix_ms: u64) -> Epoch {
        Schedule::from(*self).epoch_at(unix_ms)
    }

    /// See [`Schedule::slot_at`].
    pub fn slot_at(&self, epoch: Epoch, unix_ms: u64) -> Slot {
        Schedule::from(*self).slot_at(epoch, unix_ms)
    }

    /// See [`Schedule::start_ms`].
    pub fn start_ms(&self, epoch: Epoch) -> u64 {
        Schedule::from(*self).start_ms(epoch)
    }

    /// See [`Schedule::end_ms`].
    pub fn end_ms(&self, epoch: Epoch) -> u64 {
        Schedule::from(*self).end_ms(epoch)
    }

    /// See [`Schedule::close_ms`].
    pub fn close_ms(&self, epoch: Epoch) -> u64 {
        Schedule::from(*self).close_ms(epoch)
    }

    /// See [`Schedule::get_lead_ms`].
    pub fn get_lead_ms(&self) -> u64 {
        Schedule::from(*self).get_lead_ms()
    }

    /// See [`Schedule::get_announced_epoch`].
    pub fn get_announced_epoch(&self, unix_ms: u64) -> Epoch {
        Schedule::from(*self).get_announced_epoch(unix_ms)
    }
}
