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
use crate::montgomery::ScheduledStep;
use crate::vector::{LIMB_UNIT, MultiplyFloat};

/// A carry adds less than 2^22 units to a rounded limb.
pub(crate) const MAX_CARRIED_LIMB: f64 = 0.5 + (1 << 22) as f64 * LIMB_UNIT;
/// From this value up to its double, a float's mantissa counts units.
const MIN_SUM: f64 = 2.0;

#[derive(Clone, Copy)]
pub(crate) struct FmaMultiplier<V>(PhantomData<V>);

impl<V: MultiplyFloat> Multiplier for FmaMultiplier<V> {
    type Vector = V;
    /// With precomputed multiples, every column would have five products, which saves nothing.
    type FixedFactor = [V; 5];

    const IS_PRODUCT_CARRIED: bool = true;
    const SCHEDULED_LADDER_STEP: Option<ScheduledStep<Self>> = V::SCHEDULED_LADDER_STEP;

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
    fn prepare_factor(limbs: &[V; 5]) -> [V; 5] {
        *limbs
    }

    #[inline(always)]
    fn multiply_fixed(left: &[V; 5], right: &[V; 5]) -> [V; 5] {
        multiply_limbs::<V, false>(left, right)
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
    let columns = sum_columns::<V, IS_SQUARE>(left, right);
    let mut parts = [(left[0], left[0]); 5];
    // Column `i + 5` counts 19 times in limb `i`.
    unroll!(i in [0 1 2 3 4] {
        let (upper, factor) = match i {
            4 => (columns[8].high, -19.0),
            _ => (join_halves(&columns, i + 5), 19.0),
        };
        parts[i] = join_halves(&columns, i).add_product_and_split(upper, V::splat_float(factor));
        if i > 0 {
            parts[i].1 = add_carry(&parts, i);
        }
    });
    [
        add_carry(&parts, 0),
        parts[1].1,
        parts[2].1,
        parts[3].1,
        parts[4].1,
    ]
}

/// Returns the columns of a product, with negated high halves.
#[inline(always)]
fn sum_columns<V: MultiplyFloat, const IS_SQUARE: bool>(
    left: &[V; 5],
    right: &[V; 5],
) -> [Column<V>; 9] {
    let mut columns = [Column::<V>::new(0); 9];
    // Each step of a column's sum waits for the previous one, so the columns alternate. The
    // registers suffice for five of them.
    unroll!(is_lower in [0 1] {
        unroll!(step in [0 1 2 3 4] { unroll!(index in [4 5 6 7 8 0 1 2 3] {
            let i = step + index.saturating_sub(4);
            let j = index.wrapping_sub(i);
            if usize::from(index < 4) == is_lower && i < 5 && j < 5 && (i <= j || !IS_SQUARE) {
                let factor = if IS_SQUARE && i < j { left[i].add_float(left[i]) } else { left[i] };
                let column = if step == 0 { Column::new(index) } else { columns[index] };
                let (high, error) = column.high.accumulate_product(factor, right[j]);
                let low = if step == 0 { error } else { column.low.add_float(error) };
                columns[index] = Column { high, low };
            }
        }); });
        unroll!(index in [4 5 6 7 8 0 1 2 3] {
            if usize::from(index < 4) == is_lower {
                columns[index].remove_offset(index);
            }
        });
    });
    columns
}

/// The two halves of the sum of the products whose limb indices add up to the column's index.
#[derive(Clone, Copy)]
struct Column<V> {
    high: V,
    low: V,
}

impl<V: MultiplyFloat> Column<V> {
    #[inline(always)]
    fn new(index: usize) -> Self {
        // A product is at most about 1/4. The errors double from 4 on, so the offset is kept low.
        let max_product_count = if index == 4 { 5.0 } else { 4.0 };
        Self {
            high: V::splat_float(MIN_SUM + max_product_count / 4.0 + 1.0 / 1024.0),
            low: V::splat(0),
        }
    }

    /// Also negates the high half. For a column with one product, that is a value that
    /// `accumulate_product` has already computed.
    #[inline(always)]
    fn remove_offset(&mut self, index: usize) {
        self.high = Self::new(index).high.subtract_float(self.high);
        if index == 4 {
            // Together with the previous column's high half, this low half would exceed 53 bits.
            let excess;
            (excess, self.low) = self.low.split_units(Self::new(0).high);
            self.high = self.high.subtract_float(excess);
        }
    }
}

/// Returns the low half of column `index` plus the high half of the previous column, as a limb.
#[inline(always)]
fn join_halves<V: MultiplyFloat>(columns: &[Column<V>; 9], index: usize) -> V {
    let negated_high = if index == 0 {
        V::splat(0)
    } else {
        columns[index - 1].high
    };
    negated_high.subtract_from_exact_product(columns[index].low, V::splat_float(1.0 / LIMB_UNIT))
}

/// Takes the integer and the fraction of each limb, and adds each integer to the next fraction.
#[inline(always)]
fn add_carries<V: MultiplyFloat>(parts: &[(V, V); 5]) -> [V; 5] {
    let mut limbs = [parts[0].1; 5];
    unroll!(i in [1 2 3 4 0] { limbs[i] = add_carry(parts, i); });
    limbs
}

#[inline(always)]
fn add_carry<V: MultiplyFloat>(parts: &[(V, V); 5], index: usize) -> V {
    let weight = V::splat_float(if index == 0 {
        19.0 * LIMB_UNIT
    } else {
        LIMB_UNIT
    });
    let limb = parts[index]
        .1
        .add_exact_product(parts[(index + 4) % 5].0, weight);
    limb.declare_float_bound(MAX_CARRIED_LIMB)
}
