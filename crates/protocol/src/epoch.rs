//! Epoch numbers and slots. [`crate::Schedule`] maps them to Unix time.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// Number of slots between the start and the end of an epoch.
pub const SLOTS_PER_EPOCH: u16 = 168;

/// Set in the number of each epoch that is not of the default schedule.
const SCHEDULE_MARKER: u32 = 1 << 31;
/// The width of the index in such a number. The three bits above it hold the schedule ID minus 1.
const INDEX_BITS: u32 = 28;

/// A collection period of one schedule. Keys, tags and counts are scoped to one epoch.
///
/// Epochs are ordered by schedule and then by index, so the order is chronological only within one
/// schedule. Compare times from [`crate::Schedules`] to order the epochs of different schedules.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Epoch(u32);

impl Epoch {
    /// Returns the epoch with `number`, which is the index for the default schedule.
    pub const fn new(number: u32) -> Self {
        Self(number)
    }

    /// Returns the number that identifies the epoch in all formats, paths and routes.
    pub const fn number(self) -> u32 {
        self.0
    }

    /// Returns the ID of the epoch's schedule.
    pub const fn schedule_id(self) -> ScheduleId {
        match self.0.checked_sub(SCHEDULE_MARKER) {
            None => ScheduleId::DEFAULT,
            Some(bits) => ScheduleId((bits >> INDEX_BITS) as u8 + 1),
        }
    }

    /// Returns the number of earlier epochs in the same schedule.
    pub const fn index(self) -> u32 {
        self.0 - self.schedule_id().get_first_epoch().0
    }

    /// Returns the following epoch of the same schedule, or `self` if it is the last one.
    pub fn next(self) -> Self {
        self.saturating_add(1)
    }

    /// Returns the preceding epoch of the same schedule.
    pub fn previous(self) -> Option<Self> {
        (self.index() > 0).then(|| self.saturating_sub(1))
    }

    /// Returns the epoch `count` later, at most the last one of the same schedule.
    pub fn saturating_add(self, count: u32) -> Self {
        (self.schedule_id()).get_epoch(u64::from(self.index()) + u64::from(count))
    }

    /// Returns the epoch `count` earlier, at least the first one of the same schedule.
    pub fn saturating_sub(self, count: u32) -> Self {
        (self.schedule_id()).get_epoch(self.index().saturating_sub(count).into())
    }

    /// Returns how many epochs `self` is after `earlier`, or `None` if it is before `earlier` or of
    /// another schedule.
    pub fn count_since(self, earlier: Self) -> Option<u32> {
        (self.0.checked_sub(earlier.0)).filter(|_| self.schedule_id() == earlier.schedule_id())
    }

    /// Returns whether `self` is an earlier epoch of the same schedule as `other`.
    pub fn precedes(self, other: Self) -> bool {
        other.count_since(self).is_some_and(|count| count > 0)
    }

    /// Iterates from `self` through `last`. It is empty if `last` is of another schedule.
    pub fn iterate_through(self, last: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
        let count = last.count_since(self).map_or(0, |count| count + 1);
        (0..count).map(move |offset| Self(self.0 + offset))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Identifies one of a cluster's schedules. The upper bits of an [`Epoch`] contain it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "u8")]
pub struct ScheduleId(u8);

impl ScheduleId {
    /// The schedule of the metrics that name none.
    pub const DEFAULT: Self = Self(0);
    /// The highest ID of a schedule. The epochs after its last one belong to no schedule.
    pub const MAX: Self = Self(7);

    /// Returns the ID as a number.
    pub const fn number(self) -> u8 {
        self.0
    }

    /// Returns whether this is [`Self::DEFAULT`].
    pub const fn is_default(self) -> bool {
        self.0 == 0
    }

    /// Returns the epoch with index 0.
    pub const fn get_first_epoch(self) -> Epoch {
        match self.0 {
            0 => Epoch(0),
            id => Epoch(SCHEDULE_MARKER | (id as u32 - 1) << INDEX_BITS),
        }
    }

    /// Returns the epoch with `index`, or the last one if `index` is too large.
    pub fn get_epoch(self, index: u64) -> Epoch {
        let epoch_count = match self.0 {
            0 => SCHEDULE_MARKER,
            _ => 1 << INDEX_BITS,
        };
        Epoch(self.get_first_epoch().0 + index.min(u64::from(epoch_count) - 1) as u32)
    }

    /// Returns all epochs of the schedule, as a range for ordered collections.
    pub fn get_epochs(self) -> RangeInclusive<Epoch> {
        self.get_first_epoch()..=self.get_epoch(u64::MAX)
    }
}

impl TryFrom<u8> for ScheduleId {
    type Error = InvalidScheduleId;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        if number > Self::MAX.0 {
            return Err(InvalidScheduleId(number));
        }
        Ok(Self(number))
    }
}

impl fmt::Display for ScheduleId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A number above [`ScheduleId::MAX`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("schedule ID is {0}, expected at most {max}", max = ScheduleId::MAX)]
pub struct InvalidScheduleId(u8);

/// Coarse sealing time of a report. It partitions the deduplication index and affects no count.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Slot(pub u16);
