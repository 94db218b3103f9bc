//! Arithmetic modulo p = 2^255 - 19, on one field element per lane.
//!
//! An element has five limbs of 51 bits, which are not normalized after each operation:
//!
//! - A factor must have passed through [`Element::carry`], since the multipliers take 52 bits.
//!   Products are left uncarried, since most are added or subtracted first.
//! - A subtrahend must be a product or carried.
//!
//! `tests::bounds` proves that every formula in this crate follows these rules.

mod fma;
mod ifma;
mod inversion;

use std::ops::{Add, Mul, Neg, Sub};

pub(crate) use fma::FmaMultiplier;
pub(crate) use ifma::IfmaMultiplier;
pub(crate) use inversion::{compute_inverse_square_roots, invert_batch};

use crate::vector::{MAX_LANE_COUNT, Vector, Words};

pub(crate) const LIMB_COUNT: usize = 5;
pub(crate) const LIMB_BITS: u32 = 51;
pub(crate) const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
pub(crate) const MODULUS: [u64; LIMB_COUNT] =
    [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];
pub(crate) const MAX_CARRIED_LIMB: u64 = (1 << LIMB_BITS) + (1 << 18);
pub(crate) const MAX_PRODUCT_LIMB: u64 = 1 << 59;
/// Subtraction adds this multiple of p, each limb of which exceeds that of any product.
const SUBTRACTION_BIAS: [u64; LIMB_COUNT] = {
    let mut limbs = MODULUS;
    unroll!(index in [0 1 2 3 4] { limbs[index] *= 512; });
    limbs
};

pub(crate) type Limbs<M> = [<M as Multiplier>::Vector; LIMB_COUNT];

/// The field operations that depend on the processor's multiplication instructions.
pub(crate) trait Multiplier: Copy {
    type Vector: Vector;

    fn multiply(left: &Limbs<Self>, right: &Limbs<Self>) -> Limbs<Self>;
    fn square(limbs: &Limbs<Self>) -> Limbs<Self>;
    /// Multiplies by a `factor` below 2^17.
    fn multiply_small(limbs: &Limbs<Self>, factor: u64) -> Limbs<Self>;
    /// Adds `19 * carry`, since 2^255 is 19 modulo p.
    fn add_top_carry(limb: Self::Vector, carry: Self::Vector) -> Self::Vector;
}

/// One field element per lane.
#[derive(Clone, Copy)]
pub(crate) struct Element<M: Multiplier>(pub Limbs<M>);

impl<M: Multiplier> Element<M> {
    pub const LANE_COUNT: usize = M::Vector::LANE_COUNT;

    #[inline(always)]
    pub fn zero() -> Self {
        Self([M::Vector::splat(0); LIMB_COUNT])
    }

    #[inline(always)]
    pub fn one() -> Self {
        Self::splat(&[1, 0, 0, 0])
    }

    /// The little-endian integer `words` in every lane.
    #[inline(always)]
    pub fn splat(words: &[u64; 4]) -> Self {
        let mut result = Self::zero();
        for index in 0..LIMB_COUNT {
            result.0[index] = M::Vector::splat(extract_limb(words, index));
        }
        result
    }

    /// Decodes at most `LANE_COUNT` integers, ignoring bit 255. The remaining lanes are zero.
    #[inline(always)]
    pub fn from_bytes(encodings: &[[u8; 32]]) -> Self {
        assert!(encodings.len() <= Self::LANE_COUNT);
        let mut integers = [[0; 4]; MAX_LANE_COUNT];
        for (integer, encoding) in integers.iter_mut().zip(encodings) {
            for (word, bytes) in integer.iter_mut().zip(encoding.as_chunks().0) {
                *word = u64::from_le_bytes(*bytes);
            }
        }
        let mut result = Self::zero();
        for index in 0..LIMB_COUNT {
            let mut words = Words::default();
            for (word, integer) in words.iter_mut().zip(&integers) {
                *word = extract_limb(integer, index);
            }
            result.0[index] = M::Vector::from_words(&words);
        }
        result
    }

    /// Writes the canonical encodings of the first `encodings.len()` lanes.
    #[inline(always)]
    pub fn write_bytes(&self, encodings: &mut [[u8; 32]]) {
        assert!(encodings.len() <= Self::LANE_COUNT);
        let canonical = self.canonicalize();
        let mut integers = [[0_u64; 5]; MAX_LANE_COUNT];
        for index in 0..LIMB_COUNT {
            let (word_index, shift) = locate_limb(index);
            for (integer, limb) in integers.iter_mut().zip(canonical.0[index].to_words()) {
                let shifted = u128::from(limb) << shift;
                integer[word_index] |= shifted as u64;
                integer[word_index + 1] |= (shifted >> 64) as u64;
            }
        }
        for (encoding, integer) in encodings.iter_mut().zip(&integers) {
            for (bytes, word) in encoding.as_chunks_mut().0.iter_mut().zip(integer) {
                *bytes = word.to_le_bytes();
            }
        }
    }

    #[inline(always)]
    pub fn square(&self) -> Self {
        Self(M::square(&self.0))
    }

    #[inline(always)]
    pub fn multiply_small(&self, factor: u64) -> Self {
        Self(M::multiply_small(&self.0, factor))
    }

    /// Moves the excess of every limb to the next limb, all at once.
    #[inline(always)]
    pub fn carry(&self) -> Self {
        let mut result = *self;
        for index in 0..LIMB_COUNT {
            let previous = (index + LIMB_COUNT - 1) % LIMB_COUNT;
            let carry = self.0[previous].shift_right(LIMB_BITS);
            let limb = truncate(self.0[index], LIMB_BITS);
            let limb = match index {
                0 => M::add_top_carry(limb, carry),
                _ => limb.add(carry),
            };
            result.0[index] = limb.declare_bound(MAX_CARRIED_LIMB);
        }
        result
    }

    #[inline(always)]
    pub fn select(mask: M::Vector, if_set: &Self, if_clear: &Self) -> Self {
        let mut result = *if_clear;
        for index in 0..LIMB_COUNT {
            result.0[index] = mask.select(if_set.0[index], if_clear.0[index]);
        }
        result
    }

    /// Lane `i` of the result is lane `sources[i]` of `self` followed by `other`. The indices are
    /// public.
    #[inline(always)]
    pub fn shuffle(&self, other: &Self, sources: &[usize; MAX_LANE_COUNT]) -> Self {
        let mut result = *self;
        for index in 0..LIMB_COUNT {
            let inputs = [self.0[index].to_words(), other.0[index].to_words()];
            let mut words = Words::default();
            for (word, source) in words.iter_mut().zip(sources).take(Self::LANE_COUNT) {
                *word = inputs[source / Self::LANE_COUNT][source % Self::LANE_COUNT];
            }
            result.0[index] = M::Vector::from_words(&words);
        }
        result
    }

    #[inline(always)]
    pub fn mask_zero(&self) -> M::Vector {
        let canonical = self.canonicalize();
        let mut bits = canonical.0[0];
        for index in 1..LIMB_COUNT {
            bits = bits.or(canonical.0[index]);
        }
        bits.mask_equal(0)
    }

    /// `IS_NEGATIVE` of RFC 9496: the lanes whose canonical value is odd.
    #[inline(always)]
    pub fn mask_negative(&self) -> M::Vector {
        truncate(self.canonicalize().0[0], 1).mask_equal(1)
    }

    /// Negates the lanes in `mask`. The result is carried.
    #[inline(always)]
    pub fn negate_lanes(&self, mask: M::Vector) -> Self {
        let carried = self.carry();
        Self::select(mask, &-carried, &carried).carry()
    }

    /// `CT_ABS` of RFC 9496. The result is carried.
    #[inline(always)]
    pub fn to_absolute(self) -> Self {
        self.negate_lanes(self.mask_negative())
    }

    /// The representation below p whose limbs have 51 bits.
    #[inline(always)]
    fn canonicalize(&self) -> Self {
        M::Vector::call(
            #[inline(always)]
            || {
                // A carried value is below 2p, so the quotient by p is bit 255 of the value plus 19.
                let mut result = self.carry();
                let mut quotient = M::Vector::splat(19);
                for index in 0..LIMB_COUNT {
                    quotient = result.0[index].add(quotient).shift_right(LIMB_BITS);
                }
                // Adding 19 and dropping bit 255 subtracts p.
                let mut carry = M::add_top_carry(M::Vector::splat(0), quotient.declare_bound(1));
                for index in 0..LIMB_COUNT {
                    let limb = result.0[index].add(carry);
                    carry = limb.shift_right(LIMB_BITS);
                    result.0[index] = truncate(limb, LIMB_BITS);
                }
                result
            },
        )
    }
}

impl<M: Multiplier> Add for Element<M> {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for index in 0..LIMB_COUNT {
            self.0[index] = self.0[index].add(other.0[index]);
        }
        self
    }
}

impl<M: Multiplier> Sub for Element<M> {
    type Output = Self;

    #[inline(always)]
    fn sub(mut self, other: Self) -> Self {
        for (index, bias_limb) in SUBTRACTION_BIAS.into_iter().enumerate() {
            let bias = M::Vector::splat(bias_limb);
            self.0[index] = self.0[index].add(bias).subtract(other.0[index]);
        }
        self
    }
}

impl<M: Multiplier> Neg for Element<M> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self::zero() - self
    }
}

impl<M: Multiplier> Mul for Element<M> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(M::multiply(&self.0, &other.0))
    }
}

#[inline(always)]
fn truncate<V: Vector>(limb: V, bit_count: u32) -> V {
    limb.and(V::splat((1 << bit_count) - 1))
}

/// The 64-bit word in which limb `index` starts, and its bit offset there.
#[inline(always)]
fn locate_limb(index: usize) -> (usize, usize) {
    let offset = LIMB_BITS as usize * index;
    (offset / 64, offset % 64)
}

#[inline(always)]
fn extract_limb(words: &[u64; 4], index: usize) -> u64 {
    let (word_index, shift) = locate_limb(index);
    let next_word = words.get(word_index + 1).copied().unwrap_or(0);
    let pair = u128::from(words[word_index]) | u128::from(next_word) << 64;
    (pair >> shift) as u64 & LIMB_MASK
}
