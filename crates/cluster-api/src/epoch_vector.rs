//! A watermark over the epochs of all schedules.

use std::cmp::Ordering;
use std::fmt;

use asterism_protocol::{Epoch, ScheduleId};
use serde::{Deserialize, Serialize};

const ENTRY_COUNT: usize = ScheduleId::MAX.number() as usize + 1;

/// One epoch for each schedule, by default its first.
///
/// Comparing an [`Epoch`] with it selects the entry of that epoch's schedule, so `epoch < vector`
/// never depends on the order of two schedules.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "StoredVector", into = "StoredVector")]
pub struct EpochVector {
    indexes: [u32; ENTRY_COUNT],
}

/// Before version 5, it has the encoding of the default schedule's epoch.
#[derive(Serialize, Deserialize)]
struct StoredVector {
    default_epoch: Epoch,
    #[serde(default, with = "asterism_storage::since_v5")]
    named_epochs: Vec<Epoch>,
}

impl EpochVector {
    /// Returns the entry of the schedule with `id`.
    pub fn get(&self, id: ScheduleId) -> Epoch {
        let index = self.indexes.get(usize::from(id.number()));
        id.get_epoch(index.map_or(0, |&index| index.into()))
    }

    /// Returns the entry of the default schedule.
    pub fn get_default(&self) -> Epoch {
        self.get(ScheduleId::DEFAULT)
    }

    /// Replaces the entry of the schedule of `epoch`, if `epoch` is later.
    pub fn raise_to(&mut self, epoch: Epoch) {
        let position = usize::from(epoch.schedule_id().number());
        if let Some(index) = self.indexes.get_mut(position) {
            *index = epoch.index().max(*index);
        }
    }

    /// Returns the later entry of each schedule.
    pub fn join(self, other: Self) -> Self {
        let indexes = std::array::from_fn(|id| self.indexes[id].max(other.indexes[id]));
        Self { indexes }
    }

    /// Returns the earlier entry of each schedule.
    pub fn meet(self, other: Self) -> Self {
        let indexes = std::array::from_fn(|id| self.indexes[id].min(other.indexes[id]));
        Self { indexes }
    }

    /// Iterates over the entries that are not the first epoch of their schedule.
    pub fn iterate_raised(self) -> impl Iterator<Item = Epoch> {
        let ids = (0..=ScheduleId::MAX.number()).filter_map(|number| number.try_into().ok());
        (ids.map(move |id| self.get(id))).filter(|epoch| epoch.index() > 0)
    }
}

/// Takes the latest epoch of each schedule.
impl FromIterator<Epoch> for EpochVector {
    fn from_iter<I: IntoIterator<Item = Epoch>>(epochs: I) -> Self {
        let mut vector = Self::default();
        epochs.into_iter().for_each(|epoch| vector.raise_to(epoch));
        vector
    }
}

impl From<Epoch> for EpochVector {
    fn from(epoch: Epoch) -> Self {
        Self::from_iter([epoch])
    }
}

impl PartialEq<EpochVector> for Epoch {
    fn eq(&self, vector: &EpochVector) -> bool {
        *self == vector.get(self.schedule_id())
    }
}

impl PartialOrd<EpochVector> for Epoch {
    fn partial_cmp(&self, vector: &EpochVector) -> Option<Ordering> {
        Some(self.cmp(&vector.get(self.schedule_id())))
    }
}

impl fmt::Debug for EpochVector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let numbers = self.iterate_raised().map(Epoch::number);
        formatter.debug_list().entries(numbers).finish()
    }
}

impl TryFrom<StoredVector> for EpochVector {
    type Error = &'static str;

    fn try_from(stored: StoredVector) -> Result<Self, Self::Error> {
        if !stored.default_epoch.schedule_id().is_default() {
            return Err("default_epoch is of a named schedule");
        }
        Ok(Self::from_iter(
            stored
                .named_epochs
                .into_iter()
                .chain([stored.default_epoch]),
        ))
    }
}

impl From<EpochVector> for StoredVector {
    fn from(vector: EpochVector) -> Self {
        let epochs = vector.iterate_raised();
        Self {
            default_epoch: vector.get_default(),
            named_epochs: Vec::from_iter(epochs.filter(|epoch| !epoch.schedule_id().is_default())),
        }
    }
}
