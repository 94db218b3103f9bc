//! Field elements as five signed double-precision floats, for the fused multiply-add of AVX2.
//!
//! A limb is an integer times [`LIMB_UNIT`], and a carried one is between about -1/2 and 1/2. A carry
//! is then the nearest integer, and a subtraction needs no bias.
//!
//! Each column of a product is summed onto an offset that keeps it between 2 and 8, where floats are
//! multiples of the unit. That sum is the column's high half. What each step rounds away is recovered
//! exactly (see [`MultiplyFloat::accumulate_product`]), and the sum of those errors is the low half.
//! No value is subnormal.

use std::marker::PhantomData;

use super::{INTEGER_MODULUS, Multiplier};
use crate::vector::{LIMB_UNIT, MultiplyFloat};

/// A carry adds less than 2^22 units to a rounded limb.
pub(crate) const MAX_CARRIED_LIMB: f64 = 0.5 + (1 << 22) as f64 * LIMB_UNIT;
/// From this value up to its double, a float's mantissa counts units.
const MIN_SUM: f64 = 2.0;

#[derive(Clone, Copy)]
pub(crate) struct FmaMultiplier<V>(PhantomData<V>);

impl<V: MultiplyFloat> Multiplier for FmaMultiplier<V> {
    type Vector = V;

    const IS_PRODUCT_CARRIED: bool = true;

    #[inline(always)]
    fn from_integers(integers: &[V; 5]) -> [V; 5] {
        let (mut limbs, offset) = (*integers, V::splat_float(MIN_SUM));
        unroll!(i in [0 1 2 3 4] { limbs[i] = integers[i].add(offset).subtract_float(offset); });
        Self::carry::<false>(&limbs)
    }

    #[inline(always)]
    fn to_integers(limbs: &[V; 5]) -> [V; 5] {
        let mut integers = *limbs;
        unroll!(i in [0 1 2 3 4] {
            // Adding p makes every limb positive.
            let offset = V::splat_float(MIN_SUM + INTEGER_MODULUS[i] as f64 * LIMB_UNIT);
            let mantissa = limbs[i].add_float(offset).subtract(V::splat_float(MIN_SUM));
            integers[i] = mantissa.declare_bound((1 << 52) - 1);
        });
        integers
    }

    #[inline(always)]
    fn add(left: V, right: V) -> V {
        left.add_float(right)
    }

    #[inline(always)]
    fn subtract(minuend: V, subtrahend: V) -> V {
        minuend.subtract_float(subtrahend)
    }

    #[inline(always)]
    fn add_bias(limbs: &[V; 5]) -> [V; 5] {
        *limbs
    }

    #[inline(always)]
    fn carry<const IS_FACTOR_ONLY: bool>(limbs: &[V; 5]) -> [V; 5] {
        let mut parts = [(limbs[0], limbs[0]); 5];
        unroll!(i in [0 1 2 3 4] { parts[i] = limbs[i].split_integer(); });
        add_carries(&parts)
    }

    #[inline(always)]
    fn multiply<const HAS_BIAS: bool>(left: &[V; 5], right: &[V; 5]) -> [V; 5] {
        multiply_limbs::<V, false>(left, right)
    }

    #[inline(always)]
    fn square<const HAS_BIAS: bool>(limbs: &[V; 5]) -> [V; 5] {
        multiply_limbs::<V, true>(limbs, limbs)
    }

    #[inline(always)]
    fn add_multiple(addend: &[V; 5], limbs: &[V; 5], factor: u32) -> [V; 5] {
        let (mut parts, factor) = ([(limbs[0], limbs[0]); 5], V::splat_float(factor.into()));
        unroll!(i in [0 1 2 3 4] { parts[i] = addend[i].add_product_and_split(limbs[i], factor); });
        add_carries(&parts)
    }
}

#[inline(always)]
fn multiply_limbs<V: MultiplyFloat, const IS_SQUARE: bool>(
    left: &[V; 5],
    right: &[V; 5],
) -> [V; 5] {
    let mut halves = [(left[0], left[0]); 9];
    let mut parts = [(left[0], left[0]); 5];
    // Column `i + 5` counts 19 times in limb `i`. Each limb is finished as early as possible, so
    // that few halves occupy registers.
    halves[4] = sum_column::<V, IS_SQUARE>(left, right, 4);
    unroll!(i in [0 1 2 3 4] {
        if i < 4 {
            halves[i + 5] = sum_column::<V, IS_SQUARE>(left, right, i + 5);
            halves[i] = sum_column::<V, IS_SQUARE>(left, right, i);
        }
        let (lower, upper) = (join_halves(&halves, i), join_halves(&halves, i + 5));
        parts[i] = lower.add_product_and_split(upper, V::splat_float(19.0));
        parts[i].1 = parts[i].1.pin();
    });
    add_carries(&parts)
}

/// Returns the high and the low half of the sum of the products whose limb indices add up to `column`.
#[inline(always)]
fn sum_column<V: MultiplyFloat, const IS_SQUARE: bool>(
    left: &[V; 5],
    right: &[V; 5],
    column: usize,
) -> (V, V) {
    // A product is at most about 1/4. The errors double from 4 on, so the offset is as low as possible.
    let product_count = (column + 1).min(9 - column);
    let offset = V::splat_float(MIN_SUM + product_count as f64 / 4.0 + 1.0 / 1024.0);
    let (mut sum, mut low) = (offset, None::<V>);
    unroll!(i in [0 1 2 3 4] {
        let j = column.wrapping_sub(i);
        if j < 5 && (i <= j || !IS_SQUARE) {
            let factor = if IS_SQUARE && i < j { left[i].add_float(left[i]) } else { left[i] };
            let error;
            (sum, error) = sum.accumulate_product(factor, right[j]);
            low = Some(match low {
                Some(low) => low.add_float(error),
                None => error,
            }.pin());
        }
    });
    let (mut high, mut low) = (
        sum.subtract_float(offset),
        low.expect("a column has a product"),
    );
    if product_count == 5 {
        // Together with the previous column's high half, this low half would exceed 53 bits.
        let excess;
        (excess, low) = low.split_units();
        high = high.add_float(excess);
    }
    (high, low)
}

/// Returns the low half of `column` plus the high half of the previous column, as a limb.
#[inline(always)]
fn join_halves<V: MultiplyFloat>(halves: &[(V, V); 9], column: usize) -> V {
    let scale = V::splat_float(1.0 / LIMB_UNIT);
    match column {
        0 => V::splat(0).add_exact_product(halves[0].1, scale),
        9 => halves[8].0,
        _ => halves[column - 1]
            .0
            .add_exact_product(halves[column].1, scale),
    }
}

/// Takes the integer and the fraction of each limb, and adds each integer to the next fraction.
#[inline(always)]
fn add_carries<V: MultiplyFloat>(parts: &[(V, V); 5]) -> [V; 5] {
    let mut limbs = [parts[0].1; 5];
    unroll!(i in [0 1 2 3 4] {
        let weight = V::splat_float(if i == 0 { 19.0 * LIMB_UNIT } else { LIMB_UNIT });
        let limb = parts[i].1.add_exact_product(parts[(i + 4) % 5].0, weight);
        limbs[i] = limb.pin().declare_float_bound(MAX_CARRIED_LIMB);
    });
    limbs
}
