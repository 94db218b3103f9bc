//! Field elements as five unsigned limbs of 52 bits, for the multiply-add of AVX-512 IFMA.
//!
//! A carried element has four limbs below 2^52 and a top limb of about 47 bits. The multiplier
//! ignores bits 52 to 63 of a factor, so a value that is only multiplied needs no masks.

use std::marker::PhantomData;
use std::ops::Range;

use super::{INTEGER_LIMB_BITS, Multiplier, truncate};
use crate::vector::Multiply52;

const LIMB_BITS: u32 = 52;
const TOP_LIMB_BITS: u32 = 47;
pub(crate) const MAX_TOP_LIMB: u64 = (1 << TOP_LIMB_BITS) + (1 << 8);
/// 2^260 modulo p: the weight of a sixth limb.
const FOLD_FACTOR: u64 = 19 << 5;
/// From this column of a product on, each sum starts from the previous column's carry. That saves an
/// addition, but the column must wait for the previous one.
const FIRST_CHAINED_COLUMN: usize = 8;
/// A multiple of p, each limb of which exceeds that of any product.
const BIAS: [u64; 5] = {
    let limb = (1 << 57) - 32;
    [(1 << 57) - 19 * 1024, limb, limb, limb, limb]
};

#[derive(Clone, Copy)]
pub(crate) struct IfmaMultiplier<V>(PhantomData<V>);

impl<V: Multiply52> Multiplier for IfmaMultiplier<V> {
    type Vector = V;
    /// The factor times the weight of each limb, so that a product has only six columns.
    type FixedFactor = [[V; 5]; 5];

    const IS_PRODUCT_CARRIED: bool = false;

    #[inline(always)]
    fn from_integers(integers: &[V; 5]) -> [V; 5] {
        let mut limbs = *integers;
        unroll!(i in [0 1 2 3] {
            let upper = truncate(integers[i + 1], i as u32 + 1).shift_left(INTEGER_LIMB_BITS - i as u32);
            limbs[i] = truncate(integers[i].shift_right(i as u32).or(upper), LIMB_BITS);
        });
        limbs[4] = integers[4].shift_right(4);
        limbs
    }

    #[inline(always)]
    fn to_integers(limbs: &[V; 5]) -> [V; 5] {
        let mut integers = *limbs;
        unroll!(i in [1 2 3 4] { integers[i] = limbs[i].shift_left(i as u32); });
        integers
    }

    #[inline(always)]
    fn add(left: V, right: V) -> V {
        left.add(right)
    }

    #[inline(always)]
    fn subtract(minuend: V, subtrahend: V) -> V {
        minuend.subtract(subtrahend)
    }

    #[inline(always)]
    fn add_bias(limbs: &[V; 5]) -> [V; 5] {
        let mut result = *limbs;
        unroll!(i in [0 1 2 3 4] { result[i] = limbs[i].add(V::splat(BIAS[i])); });
        result
    }

    #[inline(always)]
    fn carry<const IS_FACTOR_ONLY: bool>(limbs: &[V; 5]) -> [V; 5] {
        let mut limbs = *limbs;
        limbs[0] = limbs[0].add_small_product(limbs[4].shift_right(TOP_LIMB_BITS), V::splat(19));
        limbs[4] = truncate(limbs[4], TOP_LIMB_BITS);
        unroll!(i in [0 1 2 3] {
            limbs[i + 1] = limbs[i + 1].add(limbs[i].shift_right(LIMB_BITS));
            limbs[i] = match IS_FACTOR_ONLY {
                true => limbs[i].truncate_factor(),
                false => truncate(limbs[i], LIMB_BITS).declare_bound((1 << LIMB_BITS) - 1),
            };
        });
        limbs[4] = limbs[4].declare_bound(MAX_TOP_LIMB);
        limbs
    }

    #[inline(always)]
    fn multiply<const HAS_BIAS: bool>(left: &[V; 5], right: &[V; 5]) -> [V; 5] {
        let mut columns = [V::splat(0); 10];
        if HAS_BIAS {
            unroll!(i in [0 1 2 3 4] { columns[i] = V::splat(BIAS[i]); });
        }
        finish_product::<V, false>(columns, left, right)
    }

    #[inline(always)]
    fn square<const HAS_BIAS: bool>(limbs: &[V; 5]) -> [V; 5] {
        let mut columns = [V::splat(0); 10];
        if HAS_BIAS {
            columns[0] = V::splat(BIAS[0]);
            unroll!(i in [1 2 3 4] { columns[i] = V::splat(BIAS[i] / 2); });
        }
        // Only the top limb can be doubled as a factor, so the other products are doubled as sums.
        unroll!(i in [2 1 0] { unroll!(j in [3 2 1] {
            if i < j {
                add_product(&mut columns, i + j, limbs[i], limbs[j]);
            }
        }); });
        unroll!(i in [1 2 3 4 5 6] { columns[i] = columns[i].add(columns[i]); });
        finish_product::<V, true>(columns, limbs, limbs)
    }

    #[inline(always)]
    fn prepare_factor(limbs: &[V; 5]) -> [[V; 5]; 5] {
        let mut multiples = [*limbs; 5];
        for index in 1..5 {
            let [first, second, third, fourth, top] = multiples[index - 1];
            let mut shifted = [V::splat(0), first, second, third, fourth];
            add_product(&mut shifted, 0, top, V::splat(FOLD_FACTOR));
            multiples[index] = Self::carry::<false>(&shifted);
        }
        multiples
    }

    #[inline(always)]
    fn multiply_fixed(left: &[V; 5], multiples: &[[V; 5]; 5]) -> [V; 5] {
        let mut columns = [V::splat(0); 6];
        unroll!(i in [0 1 2 3 4] { unroll!(j in [4 3 2 1 0] {
            add_product(&mut columns, j, left[i], multiples[i][j]);
        }); });
        let [mut limbs @ .., sixth_limb] = columns;
        add_product(&mut limbs, 0, sixth_limb, V::splat(FOLD_FACTOR));
        limbs
    }

    #[inline(always)]
    fn add_multiple(addend: &[V; 5], limbs: &[V; 5], factor: u32) -> [V; 5] {
        let (mut sum, factor) = (*addend, V::splat(factor.into()));
        let sixth_limb = V::splat(0).add_product_high(limbs[4], factor);
        sum[0] = sum[0].add_small_product(sixth_limb, V::splat(FOLD_FACTOR));
        unroll!(i in [0 1 2 3 4] { sum[i] = sum[i].add_product_low(limbs[i], factor); });
        unroll!(i in [0 1 2 3] { sum[i + 1] = sum[i + 1].add_product_high(limbs[i], factor); });
        sum
    }
}

#[inline(always)]
fn add_product<V: Multiply52>(columns: &mut [V], index: usize, left: V, right: V) {
    columns[index + 1] = columns[index + 1].add_product_high(left, right);
    columns[index] = columns[index].add_product_low(left, right);
}

/// Adds the products of limbs that `columns` lacks, and then [`FOLD_FACTOR`] times the upper five
/// columns to the lower five.
#[inline(always)]
fn finish_product<V: Multiply52, const IS_SQUARE: bool>(
    mut columns: [V; 10],
    left: &[V; 5],
    right: &[V; 5],
) -> [V; 5] {
    add_products::<V, IS_SQUARE>(&mut columns, left, right, 0..FIRST_CHAINED_COLUMN);
    let factor = V::splat(FOLD_FACTOR);
    unroll!(i in [5 6 7 8] {
        let carry = columns[i].shift_right(LIMB_BITS);
        if i + 1 < FIRST_CHAINED_COLUMN {
            columns[i - 4] = columns[i - 4].add_small_product(carry, factor);
        } else {
            columns[i + 1] = carry;
            add_products::<V, IS_SQUARE>(&mut columns, left, right, i + 1..i + 2);
        }
        let upper = columns[i].truncate_factor();
        add_product(&mut columns, i - 5, upper, factor);
    });
    let top = columns[4].add_small_product(columns[9], factor);
    [columns[0], columns[1], columns[2], columns[3], top]
}

/// Adds the halves of products that belong to the columns in `range`. For a square, these are only
/// the squares of limbs and the products with the top limb.
#[inline(always)]
fn add_products<V: Multiply52, const IS_SQUARE: bool>(
    columns: &mut [V; 10],
    left: &[V; 5],
    right: &[V; 5],
    range: Range<usize>,
) {
    // The upper columns come first, because the fold waits for them.
    unroll!(j in [4 3 2 1 0] { unroll!(i in [4 3 2 1 0] {
        if !IS_SQUARE || i == j || j == 4 {
            let factor = if IS_SQUARE && i != j { right[j].add(right[j]) } else { right[j] };
            if range.contains(&(i + j + 1)) {
                columns[i + j + 1] = columns[i + j + 1].add_product_high(left[i], factor);
            }
            if range.contains(&(i + j)) {
                columns[i + j] = columns[i + j].add_product_low(left[i], factor);
            }
        }
    }); });
}
