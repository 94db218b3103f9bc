//! Multiplication of the base point by one secret scalar per lane, from a table of its multiples.
//!
//! A scalar has 64 signed digits of four bits. Each takes one addition, of an entry that is selected
//! by reading all entries. That is about a quarter of the ladder's work.

use crate::edwards::{Addend, Point};
use crate::field::{Element, LIMB_COUNT, Multiplier};
use crate::montgomery::Scalars;
use crate::table::{MULTIPLE_COUNT, Table};
use crate::vector::{MAX_LANE_COUNT, Vector};

const DIGIT_BITS: usize = 4;
const DIGIT_COUNT: usize = 64;
/// The base point of edwards25519 (RFC 7748, section 4.1).
const BASE_X: [u64; 4] = [
    0xc956_2d60_8f25_d51a,
    0x692c_c760_9525_a7b2,
    0xc0a4_e231_fdd6_dc5c,
    0x2169_36d3_cd6e_53fe,
];
const BASE_Y: [u64; 4] = [
    0x6666_6666_6666_6658,
    0x6666_6666_6666_6666,
    0x6666_6666_6666_6666,
    0x6666_6666_6666_6666,
];

/// One lane of an [`Addend`].
type Entry = [[u64; LIMB_COUNT]; 4];

/// Row `i` has 0 to 8 times `256^i` times the base point, in the limb format of one multiplier.
pub(crate) struct BaseTable(Vec<[Entry; MULTIPLE_COUNT + 1]>);

impl BaseTable {
    pub fn new<M: Multiplier>() -> Self {
        let (x, y) = (Element::<M>::splat(&BASE_X), Element::splat(&BASE_Y));
        let (z, t) = (Element::one(), x * y);
        let mut point = Point { x, y, z, t };
        let build_row = |_| {
            let table = Table::new(&point, &point);
            (0..2 * DIGIT_BITS).for_each(|_| point.double());
            let read_limbs = |element: Element<M>| element.0.map(|limb| limb.to_words()[0]);
            table.0.map(|addend| addend.0.map(read_limbs))
        };
        Self((0..DIGIT_COUNT / 2).map(build_row).collect())
    }

    /// `scalars` must be below 2^255, and `M` must be the multiplier that built the table.
    #[inline(always)]
    pub fn multiply_base<M: Multiplier>(&self, scalars: &Scalars<M::Vector>) -> Point<M> {
        M::Vector::call(
            #[inline(always)]
            || {
                let splat = M::Vector::splat;
                let mut digits = [(splat(0), splat(0)); DIGIT_COUNT];
                let mut carry = splat(0);
                for (index, (magnitude, is_negative)) in digits.iter_mut().enumerate() {
                    // A value above 8 becomes negative, and carries 1 into the next digit.
                    let value =
                        (scalars.get_bits(DIGIT_BITS * index, DIGIT_BITS as u32)).add(carry);
                    carry = value.add(splat(7)).shift_right(DIGIT_BITS as u32);
                    *is_negative = carry.mask_equal(1);
                    *magnitude = is_negative.select(splat(16).subtract(value), value);
                }
                // The odd digits count 16 times, so they share the rows of the even ones.
                let mut sum = Point::identity();
                for parity in [1, 0] {
                    for (row, pair) in self.0.iter().zip(digits.as_chunks::<2>().0) {
                        let (magnitude, is_negative) = pair[parity];
                        sum.add_signed(&select_entry(row, magnitude), is_negative, true);
                    }
                    for _ in 0..DIGIT_BITS * parity {
                        sum.double();
                    }
                }
                sum
            },
        )
    }
}

/// Returns `row[index]` in each lane, in constant time.
#[inline(always)]
fn select_entry<M: Multiplier>(row: &[Entry; MULTIPLE_COUNT + 1], index: M::Vector) -> Addend<M> {
    let mut masks = [index; MULTIPLE_COUNT + 1];
    for (candidate, mask) in masks.iter_mut().enumerate() {
        *mask = index.mask_equal(candidate as u64);
    }
    let mut addend = Addend([Element::<M>::zero(); 4]);
    for (coordinate_index, coordinate) in addend.0.iter_mut().enumerate() {
        for (entry, mask) in row.iter().zip(masks) {
            for (limb, word) in coordinate.0.iter_mut().zip(entry[coordinate_index]) {
                *limb = mask.select(M::Vector::from_words(&[word; MAX_LANE_COUNT]), *limb);
            }
        }
    }
    addend
}
