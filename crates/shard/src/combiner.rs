//! Sums the opened layers of a row between flushes, so that a popular row costs its shard one delta
//! per source and flush.

use serde::{Deserialize, Serialize};

use crate::RowNumber;
use crate::message::Counts;

const SLOT_BITS: u32 = 13;

/// A direct-mapped cache of increments. A collision evicts the older row, so the size is fixed and
/// the cost per layer is constant.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(RowNumber, Counts)>", into = "Vec<(RowNumber, Counts)>")]
pub(crate) struct Combiner {
    /// An index into `entries` plus 1, or 0 for an empty slot.
    slots: Box<[u16; 1 << SLOT_BITS]>,
    /// In the order in which their slots were filled, which is a function of the log.
    entries: Vec<(RowNumber, Counts)>,
}

impl Combiner {
    /// Adds `counts` to `row`. Returns an evicted entry, which the caller must send.
    #[inline]
    #[must_use]
    pub fn add_counts(&mut self, row: RowNumber, counts: Counts) -> Option<(RowNumber, Counts)> {
        const FIBONACCI_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let slot = &mut self.slots
            [(row.0.wrapping_mul(FIBONACCI_MULTIPLIER) >> (64 - SLOT_BITS)) as usize];
        match self.entries.get_mut(usize::from(*slot).wrapping_sub(1)) {
            Some(entry) if entry.0 == row => entry.1 += counts,
            Some(entry) => return Some(std::mem::replace(entry, (row, counts))),
            None => {
                self.entries.push((row, counts));
                *slot = self.entries.len() as u16;
            }
        }
        None
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn drain_entries(&mut self) -> impl Iterator<Item = (RowNumber, Counts)> {
        if !self.is_empty() {
            self.slots.fill(0);
        }
        self.entries.drain(..)
    }
}

impl Default for Combiner {
    fn default() -> Self {
        Self {
            slots: Box::new([0; 1 << SLOT_BITS]),
            entries: Vec::new(),
        }
    }
}

impl From<Vec<(RowNumber, Counts)>> for Combiner {
    fn from(entries: Vec<(RowNumber, Counts)>) -> Self {
        let mut combiner = Self::default();
        for (row, counts) in entries {
            // The entries of one combiner have distinct slots, so none is evicted.
            let _ = combiner.add_counts(row, counts);
        }
        combiner
    }
}

impl From<Combiner> for Vec<(RowNumber, Counts)> {
    fn from(combiner: Combiner) -> Self {
        combiner.entries
    }
}
