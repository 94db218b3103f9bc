//! The field of integers modulo `p = 2^128 - 159`.
//!
//! The operators use native 128-bit integers because recovery is quadratic in the threshold
//! (`journal/key-recovery.md`). Tests compare them with `crypto-bigint`.

use std::ops::{Add, AddAssign, Mul, MulAssign, Sub};

/// `2^128 - p`.
const MODULUS_OFFSET: u64 = 159;
pub(crate) const MODULUS: u128 = (MODULUS_OFFSET as u128).wrapping_neg();

/// An integer below [`MODULUS`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct FieldElement(u128);

impl zeroize::DefaultIsZeroes for FieldElement {}

impl FieldElement {
    pub(crate) const ZERO: Self = Self(0);
    pub(crate) const ONE: Self = Self(1);

    /// Returns `integer mod p`.
    #[inline]
    pub(crate) fn from_integer(integer: u128) -> Self {
        Self(reduce_once(integer, MODULUS))
    }

    /// Returns `integer mod p`.
    #[inline]
    pub(crate) fn from_signed(integer: i128) -> Self {
        subtract_offset_if(integer < 0, integer.cast_unsigned())
    }

    /// Returns the integer if it is below `2^63`.
    pub(crate) fn to_small_integer(self) -> Option<i64> {
        self.0.try_into().ok()
    }

    pub(crate) fn to_bytes(self) -> [u8; 16] {
        self.0.to_be_bytes()
    }

    /// Returns `self^(p - 2)`, which is the inverse of a nonzero element.
    pub(crate) fn invert(self) -> Self {
        (0..u128::BITS).rev().fold(Self::ONE, |power, bit_index| {
            let square = power * power;
            if ((MODULUS - 2) >> bit_index) & 1 == 1 {
                square * self
            } else {
                square
            }
        })
    }
}

/// Inverts the nonzero `elements` in place with a single field inversion.
pub(crate) fn invert_all(elements: &mut [FieldElement]) {
    let mut prefix_products = Vec::with_capacity(elements.len());
    let mut product = FieldElement::ONE;
    for &element in &*elements {
        prefix_products.push(product);
        product *= element;
    }
    let mut inverse = product.invert();
    for (element, prefix_product) in elements.iter_mut().zip(prefix_products).rev() {
        (*element, inverse) = (inverse * prefix_product, inverse * *element);
    }
}

/// Returns `integer mod modulus` for a `modulus` of at least `2^127`.
#[inline]
pub(crate) fn reduce_once(integer: u128, modulus: u128) -> u128 {
    integer.checked_sub(modulus).unwrap_or(integer)
}

/// Evaluates the polynomial with `coefficients`, constant term first, at `x`.
pub(crate) fn evaluate_polynomial(coefficients: &[FieldElement], x: FieldElement) -> FieldElement {
    // Four independent Horner chains in `x^4` hide the latency of a multiplication.
    let x_squared = x * x;
    let x_fourth = x_squared * x_squared;
    let (chunks, remainder) = coefficients.as_chunks::<4>();
    let mut sums = [FieldElement::ZERO; 4];
    sums[..remainder.len()].copy_from_slice(remainder);
    for chunk in chunks.iter().rev() {
        for (sum, &coefficient) in sums.iter_mut().zip(chunk) {
            *sum = *sum * x_fourth + coefficient;
        }
    }
    (sums[3] * x + sums[2]) * x_squared + sums[1] * x + sums[0]
}

impl Add for FieldElement {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        // The sum reaches p exactly if adding MODULUS_OFFSET to it overflows.
        let (sum, carry) = self.0.overflowing_add(other.0 + u128::from(MODULUS_OFFSET));
        subtract_offset_if(!carry, sum)
    }
}

impl Sub for FieldElement {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        let (difference, borrow) = self.0.overflowing_sub(other.0);
        subtract_offset_if(borrow, difference)
    }
}

impl Mul for FieldElement {
    type Output = Self;

    #[inline]
    fn mul(self, other: Self) -> Self {
        let [left, right] =
            [self.0, other.0].map(|integer| [integer as u64, (integer >> 64) as u64]);
        let (limb_0, carry) = left[0].carrying_mul(right[0], 0);
        let (limb_1, limb_2) = left[0].carrying_mul(right[1], carry);
        let (limb_1, carry) = left[1].carrying_mul(right[0], limb_1);
        let (limb_2, limb_3) = left[1].carrying_mul_add(right[1], limb_2, carry);
        // 2^128 is congruent to MODULUS_OFFSET, so the high limbs fold into the low limbs.
        let (limb_0, carry) = limb_2.carrying_mul(MODULUS_OFFSET, limb_0);
        let (limb_1, carry) = limb_3.carrying_mul_add(MODULUS_OFFSET, limb_1, carry);
        let low = u128::from(limb_1) << 64 | u128::from(limb_0);
        let folded_carry = u128::from(carry * MODULUS_OFFSET);
        if limb_1 >= u64::MAX - 1 {
            return reduce_large_sum(low, folded_carry);
        }
        Self(low + folded_carry)
    }
}

/// The last step of a multiplication whose sum may reach p: a `2^-63` fraction of all products.
#[cold]
fn reduce_large_sum(left: u128, right: u128) -> FieldElement {
    FieldElement::from_integer(left) + FieldElement::from_integer(right)
}

#[inline]
fn subtract_offset_if(condition: bool, integer: u128) -> FieldElement {
    // A 128-bit selection compiles to an unpredictable branch; a 64-bit mask does not.
    let mask = u64::from(condition).wrapping_neg();
    FieldElement(integer.wrapping_sub((mask & MODULUS_OFFSET).into()))
}

impl AddAssign for FieldElement {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl MulAssign for FieldElement {
    #[inline]
    fn mul_assign(&mut self, other: Self) {
        *self = *self * other;
    }
}

#[cfg(test)]
mod tests {
    use crypto_bigint::{NonZero, U128};
    use rand::prelude::*;

    use super::*;

    #[test]
    fn arithmetic_matches_reference_on_boundary_and_random_operands() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut operands: Vec<u128> = (0..200).map(|_| rng.random_range(0..MODULUS)).collect();
        for center in [2, 159, 1 << 64, 1 << 127, MODULUS / 2, MODULUS / 159] {
            operands.extend(center - 2..center + 2);
            operands.extend(MODULUS - center - 2..MODULUS - center + 2);
        }
        let modulus = NonZero::new(U128::from(MODULUS)).unwrap();
        for left in operands.iter().copied().map(FieldElement) {
            assert_eq!((left * left.invert()).0, u128::from(left.0 != 0));
            for right in operands.iter().copied().map(FieldElement) {
                let (first, second) = (U128::from(left.0), U128::from(right.0));
                assert_eq!(
                    first.add_mod(&second, &modulus),
                    U128::from((left + right).0)
                );
                assert_eq!(
                    first.sub_mod(&second, &modulus),
                    U128::from((left - right).0)
                );
                assert_eq!(
                    first.mul_mod(&second, &modulus),
                    U128::from((left * right).0)
                );
            }
        }
    }

    #[test]
    fn integers_are_reduced() {
        for (integer, expected) in [(MODULUS - 1, MODULUS - 1), (MODULUS, 0), (u128::MAX, 158)] {
            assert_eq!(FieldElement::from_integer(integer).0, expected);
        }
    }
}
