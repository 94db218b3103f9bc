//! Tables of multiples of points, for lookups by public digits.

use crate::edwards::{Addend, Point};
use crate::field::{Element, LIMB_COUNT, Multiplier};
use crate::vector::{MAX_LANE_COUNT, Vector, Words};

/// Multiples of a point in a table, besides the identity.
pub(crate) const MULTIPLE_COUNT: usize = 8;

/// The identity, followed by multiples of a point.
pub(crate) struct Table<M: Multiplier>(pub [Addend<M>; MULTIPLE_COUNT + 1]);

impl<M: Multiplier> Table<M> {
    /// The multiples are `point`, `point + step`, `point + 2 * step` and so on.
    #[inline(always)]
    pub fn new(point: &Point<M>, step: &Point<M>) -> Self {
        M::Vector::call(
            #[inline(always)]
            || {
                let mut entries = [Point::identity().to_addend(); MULTIPLE_COUNT + 1];
                let (mut multiple, step) = (*point, step.to_addend());
                for (index, entry) in entries.iter_mut().enumerate().skip(1) {
                    *entry = multiple.to_addend();
                    if index < MULTIPLE_COUNT {
                        multiple.add(&step);
                    }
                }
                Self(entries)
            },
        )
    }
}

/// The part of a [`Table`] in two adjacent lanes, for lookups by public digits. An entry is
/// contiguous, so a lookup reads five cache lines.
#[repr(align(64))]
pub(crate) struct PairTable([PairEntry; MULTIPLE_COUNT + 1]);

type PairEntry = [[[u64; 2]; LIMB_COUNT]; 4];

impl PairTable {
    /// Appends one table per pair of lanes of `table`.
    #[inline(always)]
    pub fn split_table<M: Multiplier>(table: &Table<M>, pair_tables: &mut Vec<Self>) {
        let start = pair_tables.len();
        pair_tables.resize_with(start + M::Vector::LANE_COUNT / 2, || {
            Self(Default::default())
        });
        let pair_tables = &mut pair_tables[start..][..M::Vector::LANE_COUNT / 2];
        for (index, entry) in table.0.iter().enumerate() {
            for (coordinate_index, coordinate) in entry.0.iter().enumerate() {
                for (limb_index, limb) in coordinate.0.iter().enumerate() {
                    let words = limb.to_words();
                    for (pair_table, pair) in pair_tables.iter_mut().zip(words.as_chunks().0) {
                        pair_table.0[index][coordinate_index][limb_index] = *pair;
                    }
                }
            }
        }
    }

    pub fn get_entry(&self, index: usize) -> &PairEntry {
        &self.0[index]
    }
}

impl<M: Multiplier> Addend<M> {
    /// Places `entries[i]` in lanes `2i` and `2i + 1`.
    #[inline(always)]
    pub fn gather_entries(entries: &[&PairEntry; MAX_LANE_COUNT / 2]) -> Self {
        let mut result = Self([Element::zero(); 4]);
        for (coordinate_index, coordinate) in result.0.iter_mut().enumerate() {
            for (limb_index, limb) in coordinate.0.iter_mut().enumerate() {
                let mut words = Words::default();
                for (pair, entry) in words.as_chunks_mut().0.iter_mut().zip(entries) {
                    *pair = entry[coordinate_index][limb_index];
                }
                *limb = M::Vector::from_words(&words);
            }
        }
        result
    }
}
