//! A cluster's schedules: the default one, and those that metrics select by name.

use serde::{Deserialize, Serialize};

use crate::{Epoch, EpochSchedule, Schedule, ScheduleId};

const MAX_NAME_BYTES: usize = 32;
/// 2026-01-01T00:00:00Z. From then on, the 28 bits of an index last 8 years with 1-second epochs.
const RECENT_ORIGIN_S: u64 = 1_767_225_600;

/// A schedule other than the default one. [`Schedule`] describes its numeric fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedSchedule {
    /// The name by which metrics select it.
    pub name: String,
    /// From 1, in the order in which the cluster's schedules were added.
    pub id: ScheduleId,
    /// See [`Schedule::origin_s`].
    pub origin_s: u64,
    /// See [`Schedule::length_s`].
    pub length_s: u64,
    /// See [`Schedule::grace_period_s`].
    pub grace_period_s: u64,
}

impl From<&NamedSchedule> for Schedule {
    fn from(schedule: &NamedSchedule) -> Self {
        Self {
            id: schedule.id,
            origin_s: schedule.origin_s,
            length_s: schedule.length_s,
            grace_period_s: schedule.grace_period_s,
        }
    }
}

/// All schedules of a cluster. An epoch of an unknown schedule never starts, ends or closes.
#[derive(Clone, Copy, Debug)]
pub struct Schedules<'a> {
    default: EpochSchedule,
    named: &'a [NamedSchedule],
}

impl<'a> Schedules<'a> {
    /// How commands and messages name the default schedule.
    pub const DEFAULT_NAME: &'static str = "default";

    /// `named` is in the order of its IDs.
    pub fn new(default: EpochSchedule, named: &'a [NamedSchedule]) -> Self {
        Self { default, named }
    }

    /// Iterates over the schedules, the default one first.
    pub fn iter(self) -> impl Iterator<Item = Schedule> + Clone + 'a {
        std::iter::once(self.default.into()).chain(self.named.iter().map(Schedule::from))
    }

    /// Returns the schedule with `id`.
    pub fn get(self, id: ScheduleId) -> Option<Schedule> {
        self.iter().find(|schedule| schedule.id == id)
    }

    /// Returns the schedule with `name`, or the default one for `None`.
    pub fn find(self, name: Option<&str>) -> Option<Schedule> {
        let Some(name) = name else {
            return Some(self.default.into());
        };
        (self.named.iter().find(|schedule| schedule.name == name)).map(Schedule::from)
    }

    /// Returns the name of the schedule with `id`, or `None` for the default one.
    pub fn get_name(self, id: ScheduleId) -> Option<&'a str> {
        let schedule = self.named.iter().find(|schedule| schedule.id == id)?;
        Some(&schedule.name)
    }

    /// See [`Schedule::start_ms`].
    pub fn start_ms(self, epoch: Epoch) -> u64 {
        self.get_by_epoch(epoch).start_ms(epoch)
    }

    /// See [`Schedule::end_ms`].
    pub fn end_ms(self, epoch: Epoch) -> u64 {
        self.get_by_epoch(epoch).end_ms(epoch)
    }

    /// See [`Schedule::close_ms`].
    pub fn close_ms(self, epoch: Epoch) -> u64 {
        self.get_by_epoch(epoch).close_ms(epoch)
    }

    /// See [`Schedule::format_period`].
    pub fn format_period(self, epoch: Epoch) -> String {
        let schedule = self.get(epoch.schedule_id());
        schedule.map_or_else(|| epoch.to_string(), |own| own.format_period(epoch))
    }

    /// Returns whether an envelope of the epoch `carrier` may contain a report of `epoch`.
    ///
    /// `epoch` must be current when `carrier` starts, so a collector never has to wait for its start.
    /// And it must not close earlier, so its close can wait until relays have delivered `carrier`.
    pub fn can_carry(self, carrier: Epoch, epoch: Epoch) -> bool {
        carrier == epoch
            || (self.start_ms(epoch)..self.end_ms(epoch)).contains(&self.start_ms(carrier))
                && self.close_ms(carrier) <= self.close_ms(epoch)
    }

    /// Returns the schedule that `name` has or would get. Its epochs have the default schedule's
    /// phase, so every party computes the same parameters from the same arguments.
    pub fn create_named(
        self,
        name: &str,
        length_s: u64,
        grace_period_s: u64,
    ) -> Result<NamedSchedule, ScheduleError> {
        let known = self.find(Some(name));
        let number = known.map_or(self.named.len() as u8 + 1, |known| known.id.number());
        let lead_s = RECENT_ORIGIN_S.saturating_sub(self.default.origin_s);
        let schedule = NamedSchedule {
            name: name.to_owned(),
            id: number.try_into().map_err(|_| ScheduleError::Count)?,
            origin_s: (lead_s.checked_div(length_s))
                .map_or(0, |count| self.default.origin_s + count * length_s),
            length_s,
            grace_period_s,
        };
        self.check_addition(&schedule)?;
        Ok(schedule)
    }

    /// Checks every named schedule.
    pub fn validate(self) -> Result<(), ScheduleError> {
        for (index, schedule) in self.named.iter().enumerate() {
            if !Self::new(self.default, &self.named[..index]).check_addition(schedule)? {
                return Err(ScheduleError::Conflict(schedule.name.clone()));
            }
        }
        Ok(())
    }

    /// Returns true if `schedule` can be appended, and false if it is present already.
    pub fn check_addition(self, schedule: &NamedSchedule) -> Result<bool, ScheduleError> {
        let (name, expected) = (schedule.name.clone(), self.named.len() + 1);
        let is_valid_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-');
        if self.named.contains(schedule) {
            Ok(false)
        } else if !name.starts_with(|first: char| first.is_ascii_lowercase())
            || !name.bytes().all(is_valid_byte)
            || name.len() > MAX_NAME_BYTES
            || name == Self::DEFAULT_NAME
        {
            Err(ScheduleError::Name(name))
        } else if self.find(Some(&name)).is_some() {
            Err(ScheduleError::Conflict(name))
        } else if usize::from(schedule.id.number()) != expected {
            Err(ScheduleError::Id {
                name,
                actual: schedule.id,
                expected,
            })
        } else if schedule.length_s == Schedule::CALENDAR_MONTH && schedule.origin_s != 0 {
            Err(ScheduleError::MonthOrigin(name))
        } else {
            Ok(true)
        }
    }

    fn get_by_epoch(self, epoch: Epoch) -> Schedule {
        (self.get(epoch.schedule_id())).unwrap_or(self.default.into())
    }
}

/// Why a schedule cannot be added.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScheduleError {
    /// The name is malformed or reserved.
    #[error(
        "schedule name is {0:?}, expected a lowercase letter and then lowercase letters, digits, \
         \"_\" or \"-\", at most {MAX_NAME_BYTES} in all, and not \"default\""
    )]
    Name(String),
    /// Installed clients have the existing parameters.
    #[error("schedule {0:?} is already defined, and its parameters cannot change")]
    Conflict(String),
    /// All IDs are in use.
    #[error("a cluster has at most {max} schedules besides the default one", max = ScheduleId::MAX)]
    Count,
    /// The ID is not the next one.
    #[error("schedule {name:?} has id {actual}, expected {expected}")]
    Id {
        /// The schedule's name.
        name: String,
        /// Its ID.
        actual: ScheduleId,
        /// The lowest unused ID.
        expected: usize,
    },
    /// Months count from January 1970.
    #[error("schedule {0:?} has calendar months, so its origin_s must be 0")]
    MonthOrigin(String),
}
