//! A vector whose lanes are intervals. An operation panics if any values in its operands' intervals
//! could wrap, exceed the input of a multiplier, or be rounded where the result must be exact.

use crate::vector::{LIMB_UNIT, Multiply52, MultiplyFloat, Vector, Words};

/// The values that any lane can hold.
///
/// As floats, the bit patterns `min` and `max` are positive. If `min` is zero, the lanes may be
/// negative too, down to `-max`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Interval<const LANE_COUNT: usize> {
    min: u64,
    max: u64,
    /// As floats, the lanes are multiples of this power of two.
    unit: f64,
    /// Whether the lanes have arbitrary bits from 52 on, besides their value.
    is_factor_only: bool,
}

impl<const N: usize> Interval<N> {
    /// The only floats that integer operations produce are a limb that is loaded, whose unit
    /// [`Vector::to_words`] has checked, and a mantissa added to 2.
    fn new(min: u128, max: u128) -> Self {
        Self {
            min: min as u64,
            max: max.try_into().expect("result exceeds 64 bits"),
            unit: LIMB_UNIT,
            is_factor_only: false,
        }
    }

    fn up_to(max: u64) -> Self {
        Self::new(0, max.into())
    }

    fn get_range(self) -> (u128, u128) {
        assert!(
            !self.is_factor_only,
            "only a multiplier ignores bits 52 to 63"
        );
        (self.min.into(), self.max.into())
    }

    fn compute_max_product(self, other: Self) -> u128 {
        assert!(self.max.max(other.max) >> 52 == 0, "factor exceeds 52 bits");
        u128::from(self.max) * u128::from(other.max)
    }

    /// The exact result of an operation on floats, which must be representable.
    fn from_floats((min, max): (f64, f64), unit: f64) -> Self {
        let magnitude = max.max(-min);
        assert!(magnitude <= unit * 2_f64.powi(53), "result exceeds 53 bits");
        assert!(unit >= f64::MIN_POSITIVE, "result can be subnormal");
        let min = if min > 0.0 { min.to_bits() } else { 0 };
        Self {
            unit,
            ..Self::new(min.into(), magnitude.abs().to_bits().into())
        }
    }

    fn from_magnitude(magnitude: f64, unit: f64) -> Self {
        Self::from_floats((-magnitude, magnitude), unit)
    }

    fn get_magnitude(self) -> f64 {
        f64::from_bits(self.max)
    }

    fn get_float_range(self) -> (f64, f64) {
        match self.min {
            0 => (-self.get_magnitude(), self.get_magnitude()),
            _ => (f64::from_bits(self.min), self.get_magnitude()),
        }
    }

    /// The range of `self + left * right`. Its ends are rounded outward.
    fn compute_sum_range(self, left: Self, right: Self) -> (f64, f64) {
        let product = (left.get_magnitude() * right.get_magnitude()).next_up();
        let (min, max) = self.get_float_range();
        ((min - product).next_down(), (max + product).next_up())
    }
}

/// The range of a sum. An end that is rounded moves outward.
fn add_ranges(left: (f64, f64), right: (f64, f64)) -> (f64, f64) {
    let add_upward = |left: f64, right: f64| match left + right {
        sum if sum - left == right && sum - right == left => sum,
        sum => sum.next_up(),
    };
    (-add_upward(-left.0, -right.0), add_upward(left.1, right.1))
}

/// The largest error of rounding a value up to `magnitude` to a float.
fn compute_rounding_error(magnitude: f64) -> f64 {
    (magnitude.next_up() - magnitude) / 2.0
}

impl<const N: usize> Vector for Interval<N> {
    const LANE_COUNT: usize = N;

    fn call<T>(function: impl FnOnce() -> T) -> T {
        function()
    }

    fn splat(word: u64) -> Self {
        Self::new(word.into(), word.into())
    }

    fn from_words(words: &Words) -> Self {
        Self::up_to(*words[..N].iter().max().unwrap())
    }

    fn to_words(self) -> Words {
        assert!(self.unit >= LIMB_UNIT, "{self:?} is not a limb");
        [self.get_range().1 as u64; _]
    }

    fn add(self, other: Self) -> Self {
        let ((min, max), (other_min, other_max)) = (self.get_range(), other.get_range());
        Self::new(min + other_min, max + other_max)
    }

    fn subtract(self, other: Self) -> Self {
        let ((min, max), (other_min, other_max)) = (self.get_range(), other.get_range());
        assert!(min >= other_max, "difference can be negative");
        Self::new(min - other_max, max - other_min)
    }

    fn and(self, other: Self) -> Self {
        Self::new(0, self.get_range().1.min(other.get_range().1))
    }

    fn or(self, other: Self) -> Self {
        Self::new(
            0,
            (self.get_range().1 + other.get_range().1).min(u64::MAX.into()),
        )
    }

    fn shift_left(self, bit_count: u32) -> Self {
        let (min, max) = self.get_range();
        Self::new(min << bit_count, max << bit_count)
    }

    fn shift_right(self, bit_count: u32) -> Self {
        let (min, max) = self.get_range();
        Self::new(min >> bit_count, max >> bit_count)
    }

    fn compare_equal(self, _other: Self) -> Self {
        Self::up_to(u64::MAX)
    }

    fn select(self, if_set: Self, if_clear: Self) -> Self {
        Self {
            min: if_set.min.min(if_clear.min),
            max: if_set.max.max(if_clear.max),
            unit: if_set.unit.min(if_clear.unit),
            is_factor_only: if_set.is_factor_only || if_clear.is_factor_only,
        }
    }

    fn declare_bound(self, bound: u64) -> Self {
        assert!(
            self.get_range().1 <= bound.into(),
            "{self:?} exceeds the declared bound {bound}"
        );
        Self::up_to(bound)
    }
}

/// Interval arithmetic cannot see that a value cancels its own rounding, so the four operations
/// that rely on that are modeled whole. Each model still checks the steps that must be exact.
impl<const N: usize> MultiplyFloat for Interval<N> {
    fn splat_float(value: f64) -> Self {
        let mantissa = value.to_bits() | 1 << 52;
        let unit =
            (value.abs().next_up() - value.abs()) * (1_u64 << mantissa.trailing_zeros()) as f64;
        Self::from_floats((value, value), unit)
    }

    fn add_float(self, other: Self) -> Self {
        let range = add_ranges(self.get_float_range(), other.get_float_range());
        Self::from_floats(range, self.unit.min(other.unit))
    }

    fn subtract_float(self, other: Self) -> Self {
        let (min, max) = other.get_float_range();
        let range = add_ranges(self.get_float_range(), (-max, -min));
        Self::from_floats(range, self.unit.min(other.unit))
    }

    fn add_exact_product(self, left: Self, right: Self) -> Self {
        let unit = self.unit.min(left.unit * right.unit);
        Self::from_floats(self.compute_sum_range(left, right), unit)
    }

    fn subtract_from_exact_product(self, left: Self, right: Self) -> Self {
        Self::from_magnitude(self.get_magnitude(), self.unit).add_exact_product(left, right)
    }

    fn accumulate_product(self, left: Self, right: Self) -> (Self, Self) {
        // Rounding is monotonic, and the ends of the range are floats.
        let (min, max) = self.compute_sum_range(left, right);
        assert!(
            min >= 2.0 && max < 8.0,
            "the range is {min} to {max}, expected a sum from 2 to 8"
        );
        let max_error = compute_rounding_error(max);
        let product = (left.get_magnitude() * right.get_magnitude()).next_up();
        let _difference = Self::from_magnitude(product + max_error, LIMB_UNIT);
        let sum = Self::new(min.to_bits().into(), max.to_bits().into());
        (sum, Self::from_magnitude(max_error, left.unit * right.unit))
    }

    fn split_integer(self) -> (Self, Self) {
        let integer = Self::from_magnitude(self.get_magnitude().ceil(), 1.0);
        (integer, Self::from_magnitude(0.5, self.unit))
    }

    fn split_units(self, offset: Self) -> (Self, Self) {
        let (min, max) = add_ranges(self.get_float_range(), offset.get_float_range());
        assert!(
            min >= 2.0 && max < 4.0,
            "the range is {min} to {max}, expected a sum from 2 to 4"
        );
        let units = Self::from_magnitude(self.get_magnitude() + LIMB_UNIT, LIMB_UNIT);
        (units, Self::from_magnitude(LIMB_UNIT / 2.0, self.unit))
    }

    fn add_product_and_split(self, left: Self, right: Self) -> (Self, Self) {
        let (min, max) = self.compute_sum_range(left, right);
        let (magnitude, unit) = (max.max(-min), self.unit.min(left.unit * right.unit));
        let max_rest = (0.5 + compute_rounding_error(magnitude)).next_up();
        let _difference = Self::from_magnitude((self.get_magnitude() + max_rest).next_up(), unit);
        (
            Self::from_magnitude(magnitude.ceil(), 1.0),
            Self::from_magnitude(max_rest, unit),
        )
    }

    fn declare_float_bound(self, bound: f64) -> Self {
        assert!(self.unit >= LIMB_UNIT, "{self:?} is not a limb");
        self.declare_bound(bound.to_bits())
    }

    fn add_rounded_product(self, _left: Self, _right: Self) -> Self {
        unreachable!("a rounded result must be part of a modeled operation")
    }

    fn subtract_from_product(self, _left: Self, _right: Self) -> Self {
        unreachable!("a rounded result must be part of a modeled operation")
    }

    fn round(self) -> Self {
        unreachable!("a rounded result must be part of a modeled operation")
    }
}

impl<const N: usize> Multiply52 for Interval<N> {
    fn add_product_low(self, left: Self, right: Self) -> Self {
        self.add(Self::new(
            0,
            left.compute_max_product(right).min((1 << 52) - 1),
        ))
    }

    fn add_product_high(self, left: Self, right: Self) -> Self {
        self.add(Self::new(0, left.compute_max_product(right) >> 52))
    }

    fn add_small_product(self, left: Self, right: Self) -> Self {
        assert!(
            left.compute_max_product(right) >> 52 == 0,
            "product exceeds 52 bits"
        );
        self.add_product_low(left, right)
    }

    fn truncate_factor(self) -> Self {
        Self {
            is_factor_only: true,
            ..Self::up_to((1 << 52) - 1)
        }
    }
}
