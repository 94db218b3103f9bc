//! Vectors of unsigned 64-bit lanes: the only processor-specific code.
//!
//! Every function that handles a vector is `#[inline(always)]`, and closures that do are avoided,
//! because an intrinsic compiles to one instruction only inside a function with its target
//! feature. [`Vector::call`] is the way to create such a function.

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
pub(crate) mod x86;

use crate::field::FmaMultiplier;
use crate::montgomery::ScheduledStep;

/// Lanes of the widest vector.
pub(crate) const MAX_LANE_COUNT: usize = 8;

/// One word per lane. A narrower vector ignores the rest.
pub(crate) type Words = [u64; MAX_LANE_COUNT];

/// Constant-time operations on all lanes at once. Arithmetic must not wrap. A mask is all ones or
/// all zeros in each lane.
pub(crate) trait Vector: Copy {
    const LANE_COUNT: usize;

    /// Runs `function`, which must be `#[inline(always)]`, in a frame of its own that is compiled
    /// for this vector's instructions.
    fn call<T>(function: impl FnOnce() -> T) -> T;

    fn splat(word: u64) -> Self;
    fn from_words(words: &Words) -> Self;
    fn to_words(self) -> Words;
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn shift_left(self, bit_count: u32) -> Self;
    fn shift_right(self, bit_count: u32) -> Self;
    /// The mask of the lanes that are equal. The compiler may know that the result is a mask.
    fn compare_equal(self, other: Self) -> Self;
    /// With `self` as the mask, `if_set` where it is set and `if_clear` elsewhere.
    fn select(self, if_set: Self, if_clear: Self) -> Self;

    /// The mask of the lanes that equal `word`. It is opaque to the compiler, which could otherwise
    /// turn a selection into a branch or a masked load.
    #[inline(always)]
    fn mask_equal(self, word: u64) -> Self {
        std::hint::black_box(self.compare_equal(Self::splat(word)))
    }

    /// States that no lane exceeds `bound`. The interval analysis in the tests proves it.
    #[inline(always)]
    fn declare_bound(self, _bound: u64) -> Self {
        self
    }
}

/// The value of the last bit of a float between 2 and 4.
pub(crate) const LIMB_UNIT: f64 = 1.0 / (1_u64 << 51) as f64;

/// Operations on lanes that hold double-precision floats. Every result must be exact, unless it is
/// stated to be rounded.
pub(crate) trait MultiplyFloat: Vector {
    const SCHEDULED_LADDER_STEP: Option<ScheduledStep<FmaMultiplier<Self>>> = None;

    fn add_float(self, other: Self) -> Self;
    fn subtract_float(self, other: Self) -> Self;
    /// Returns `self + left * right`, which is rounded once.
    fn add_rounded_product(self, left: Self, right: Self) -> Self;
    /// Returns `left * right - self`, which is rounded once.
    fn subtract_from_product(self, left: Self, right: Self) -> Self;
    /// Rounds to the nearest integer.
    fn round(self) -> Self;

    #[inline(always)]
    fn splat_float(value: f64) -> Self {
        Self::splat(value.to_bits())
    }

    #[inline(always)]
    fn add_exact_product(self, left: Self, right: Self) -> Self {
        self.add_rounded_product(left, right)
    }

    #[inline(always)]
    fn subtract_from_exact_product(self, left: Self, right: Self) -> Self {
        self.subtract_from_product(left, right)
    }

    /// Returns `self + left * right`, rounded, and what the rounding removed. `self` and the sum must
    /// be between 2 and 8.
    #[inline(always)]
    fn accumulate_product(self, left: Self, right: Self) -> (Self, Self) {
        let sum = self.add_rounded_product(left, right);
        (sum, self.subtract_float(sum).add_exact_product(left, right))
    }

    /// Returns the nearest integer, and the rest.
    #[inline(always)]
    fn split_integer(self) -> (Self, Self) {
        let integer = self.round();
        (integer, self.subtract_float(integer))
    }

    /// Returns the nearest multiple of [`LIMB_UNIT`], and the rest. `offset`, and its sum with `self`,
    /// must be between 2 and 4.
    #[inline(always)]
    fn split_units(self, offset: Self) -> (Self, Self) {
        let units = self.add_float(offset).subtract_float(offset);
        (units, self.subtract_float(units))
    }

    /// [`split_integer`](Self::split_integer) of `self + left * right`, which may exceed 53 bits.
    #[inline(always)]
    fn add_product_and_split(self, left: Self, right: Self) -> (Self, Self) {
        let integer = self.add_rounded_product(left, right).round();
        (
            integer,
            integer.subtract_from_product(left, right).add_float(self),
        )
    }

    /// States that each lane is a multiple of [`LIMB_UNIT`] whose magnitude does not exceed `bound`.
    #[inline(always)]
    fn declare_float_bound(self, _bound: f64) -> Self {
        self
    }
}

/// The multipliers of AVX-512.
pub(crate) trait Multiply52: Vector {
    /// Adds bits 0 to 51 of the product of factors below 2^52.
    fn add_product_low(self, left: Self, right: Self) -> Self;
    /// Adds bits 52 to 103 of the product of factors below 2^52.
    fn add_product_high(self, left: Self, right: Self) -> Self;

    /// Adds a product below 2^52.
    #[inline(always)]
    fn add_small_product(self, left: Self, right: Self) -> Self {
        self.add_product_low(left, right)
    }

    /// Returns bits 0 to 51, for use as a factor only. The multipliers ignore the other bits, so
    /// this takes no instruction.
    #[inline(always)]
    fn truncate_factor(self) -> Self {
        self
    }
}
