//! Arithmetic modulo p = 2^255 - 19, on one field element per lane.
//!
//! An element has five limbs, whose format depends on the [`Multiplier`]. They are not normalized
//! after each operation:
//!
//! - A factor or a subtrahend must be carried. A product is, and a sum or a difference is after
//!   [`Element::carry`].
//! - The inner loops use the cheaper, inlined operations of [`lazy`].
//!
//! `tests::bounds` proves that every formula in this crate follows these rules.

mod fma;
mod ifma;
mod inversion;
pub(crate) mod lazy;

use std::ops::{Add, Mul, Neg, Sub};

pub(crate) use fma::FmaMultiplier;
pub(crate) use ifma::IfmaMultiplier;
pub(crate) use inversion::{Fractions, compute_inverse_square_roots, invert_batch};
#[cfg(test)]
pub(crate) use {fma::MAX_CARRIED_LIMB as MAX_FLOAT_LIMB, ifma::MAX_TOP_LIMB};

use crate::montgomery::ScheduledStep;
use crate::vector::{MAX_LANE_COUNT, Vector, Words};

pub(crate) const LIMB_COUNT: usize = 5;
/// Elements are encoded and compared as unsigned integer limbs in this radix, on every multiplier.
const INTEGER_LIMB_BITS: u32 = 51;
const INTEGER_LIMB_MASK: u64 = (1 << INTEGER_LIMB_BITS) - 1;
const INTEGER_MODULUS: [u64; LIMB_COUNT] = {
    let mut limbs = [INTEGER_LIMB_MASK; LIMB_COUNT];
    limbs[0] -= 18;
    limbs
};

pub(crate) type Limbs<M> = [<M as Multiplier>::Vector; LIMB_COUNT];

/// The format of the limbs and its operations, which depend on the processor's multiplication
/// instructions. In every format, limbs whose bits are all zero represent zero.
pub(crate) trait Multiplier: Copy {
    type Vector: Vector;
    /// A factor that is prepared for many multiplications.
    type FixedFactor;

    /// Whether products, and the results of `add_multiple`, need no carry.
    const IS_PRODUCT_CARRIED: bool;
    const SCHEDULED_LADDER_STEP: Option<ScheduledStep<Self>> = None;

    /// Converts integer limbs below 2^51. The result is carried.
    fn from_integers(integers: &Limbs<Self>) -> Limbs<Self>;
    /// Converts carried limbs to integer limbs in radix 2^51, which may have more bits.
    fn to_integers(limbs: &Limbs<Self>) -> Limbs<Self>;
    fn add(left: Self::Vector, right: Self::Vector) -> Self::Vector;
    /// `minuend` must contain the bias.
    fn subtract(minuend: Self::Vector, subtrahend: Self::Vector) -> Self::Vector;
    /// Adds the multiple of p that keeps unsigned limbs from becoming negative in a subtraction.
    fn add_bias(limbs: &Limbs<Self>) -> Limbs<Self>;
    /// If `IS_FACTOR_ONLY`, the result may only be selected and multiplied.
    fn carry<const IS_FACTOR_ONLY: bool>(limbs: &Limbs<Self>) -> Limbs<Self>;
    /// If `HAS_BIAS`, the result contains the bias, at no cost.
    fn multiply<const HAS_BIAS: bool>(left: &Limbs<Self>, right: &Limbs<Self>) -> Limbs<Self>;
    fn square<const HAS_BIAS: bool>(limbs: &Limbs<Self>) -> Limbs<Self>;
    /// `limbs` must be carried.
    fn prepare_factor(limbs: &Limbs<Self>) -> Self::FixedFactor;
    fn multiply_fixed(left: &Limbs<Self>, right: &Self::FixedFactor) -> Limbs<Self>;
    /// Returns `addend + limbs * factor`, for a `factor` below 2^17.
    fn add_multiple(addend: &Limbs<Self>, limbs: &Limbs<Self>, factor: u32) -> Limbs<Self>;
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
        Self(M::from_integers(&result.0))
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
        Self(M::from_integers(&result.0))
    }

    /// Writes the canonical encodings of the first `encodings.len()` lanes.
    #[inline(always)]
    pub fn write_bytes(&self, encodings: &mut [[u8; 32]]) {
        assert!(encodings.len() <= Self::LANE_COUNT);
        let canonical = self.canonicalize();
        let mut integers = [[0_u64; 5]; MAX_LANE_COUNT];
        for (index, limbs) in canonical.iter().enumerate() {
            let (word_index, shift) = locate_limb(index);
            for (integer, limb) in integers.iter_mut().zip(limbs.to_words()) {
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
        M::Vector::call(
            #[inline(always)]
            || Self::from_product(&M::square::<false>(&self.0)),
        )
    }

    /// Moves the excess of every limb to the next limb.
    #[inline(always)]
    pub fn carry(&self) -> Self {
        Self(M::carry::<false>(&self.0))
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
        let mut bits = canonical[0];
        for limb in &canonical[1..] {
            bits = bits.or(*limb);
        }
        bits.mask_equal(0)
    }

    /// `IS_NEGATIVE` of RFC 9496: the lanes whose canonical value is odd.
    #[inline(always)]
    pub fn mask_negative(&self) -> M::Vector {
        truncate(self.canonicalize()[0], 1).mask_equal(1)
    }

    /// Negates the lanes in `mask`. The input and the result are carried.
    #[inline(always)]
    pub fn negate_lanes(&self, mask: M::Vector) -> Self {
        Self::select(mask, &-*self, self).carry()
    }

    /// `CT_ABS` of RFC 9496. The input and the result are carried.
    #[inline(always)]
    pub fn to_absolute(self) -> Self {
        self.negate_lanes(self.mask_negative())
    }

    #[inline(always)]
    fn from_product(product: &Limbs<M>) -> Self {
        match M::IS_PRODUCT_CARRIED {
            true => Self(*product),
            false => Self(*product).carry(),
        }
    }

    /// The value below p, as integer limbs of 51 bits.
    #[inline(always)]
    fn canonicalize(&self) -> Limbs<M> {
        M::Vector::call(
            #[inline(always)]
            || {
                let mut limbs = M::to_integers(&self.carry().0);
                let excess = propagate_carries(&mut limbs, M::Vector::splat(0));
                // The value is now the limbs plus `19 * excess`, and below 2p. So the quotient by p
                // is bit 255 of the value plus 19.
                let addend = multiply_by_19(excess.declare_bound(3).add(M::Vector::splat(1)));
                let quotient = propagate_carries(&mut { limbs }, addend).declare_bound(1);
                // Adding 19 and dropping bit 255 subtracts p.
                propagate_carries(&mut limbs, multiply_by_19(excess.add(quotient)));
                limbs
            },
        )
    }
}

impl<M: Multiplier> Add for Element<M> {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for index in 0..LIMB_COUNT {
            self.0[index] = M::add(self.0[index], other.0[index]);
        }
        self
    }
}

impl<M: Multiplier> Sub for Element<M> {
    type Output = Self;

    #[inline(always)]
    fn sub(mut self, other: Self) -> Self {
        for (index, minuend) in M::add_bias(&self.0).into_iter().enumerate() {
            self.0[index] = M::subtract(minuend, other.0[index]);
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
        M::Vector::call(
            #[inline(always)]
            || Self::from_product(&M::multiply::<false>(&self.0, &other.0)),
        )
    }
}

/// Adds `addend` to integer `limbs`, and leaves 51 bits in each. Returns the bits from 255 on.
#[inline(always)]
fn propagate_carries<V: Vector>(limbs: &mut [V; LIMB_COUNT], addend: V) -> V {
    let mut carry = addend;
    for limb in limbs {
        let sum = limb.add(carry);
        carry = sum.shift_right(INTEGER_LIMB_BITS);
        *limb = truncate(sum, INTEGER_LIMB_BITS);
    }
    carry
}

#[inline(always)]
fn multiply_by_19<V: Vector>(value: V) -> V {
    value.add(value.shift_left(1)).add(value.shift_left(4))
}

#[inline(always)]
fn truncate<V: Vector>(limb: V, bit_count: u32) -> V {
    limb.and(V::splat((1 << bit_count) - 1))
}

/// The 64-bit word in which limb `index` starts, and its bit offset there.
#[inline(always)]
fn locate_limb(index: usize) -> (usize, usize) {
    let offset = INTEGER_LIMB_BITS as usize * index;
    (offset / 64, offset % 64)
}

#[inline(always)]
fn extract_limb(words: &[u64; 4], index: usize) -> u64 {
    let (word_index, shift) = locate_limb(index);
    let next_word = words.get(word_index + 1).copied().unwrap_or(0);
    let pair = u128::from(words[word_index]) | u128::from(next_word) << 64;
    (pair >> shift) as u64 & INTEGER_LIMB_MASK
}
