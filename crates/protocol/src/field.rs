//! The field of integers modulo `p = 2^128 - 159`.

use std::ops::{Add, AddAssign, Mul, MulAssign, Sub};

use crypto_bigint::{Limb, U128};

/// `2^128 - p`.
const MODULUS_OFFSET: u8 = 159;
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
        Self(
            U128::from(self.0)
                .add_mod_special(&other.0.into(), Limb::from(MODULUS_OFFSET))
                .into(),
        )
    }
}

impl Sub for FieldElement {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(
            U128::from(self.0)
                .sub_mod_special(&other.0.into(), Limb::from(MODULUS_OFFSET))
                .into(),
        )
    }
}

impl Mul for FieldElement {
    type Output = Self;

    #[inline]
    fn mul(self, other: Self) -> Self {
        Self(
            U128::from(self.0)
                .mul_mod_special(&other.0.into(), Limb::from(MODULUS_OFFSET))
                .into(),
        )
    }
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
