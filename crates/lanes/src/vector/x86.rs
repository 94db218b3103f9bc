//! The vectors of x86-64.
//!
//! The vector types are private, and only [`run_with_ifma`] and [`run_with_avx2`] name them, after
//! detecting the processor's features. That makes every intrinsic below safe to execute.

use std::arch::x86_64::*;
use std::mem::{MaybeUninit, transmute};

use super::{LIMB_UNIT, Multiply52, MultiplyFloat, Vector, Words};
use crate::backend::Kernel;
use crate::field::{FmaMultiplier, IfmaMultiplier};
use crate::montgomery::{LadderPoints, ScheduledStep};

pub(crate) fn has_ifma() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512ifma")
}

pub(crate) fn has_avx2() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}

/// Returns `None` if the processor lacks AVX-512 IFMA.
pub(crate) fn run_with_ifma<K: Kernel>(kernel: K) -> Option<K::Output> {
    has_ifma().then(|| kernel.run::<IfmaMultiplier<Avx512>>())
}

/// Returns `None` if the processor lacks AVX2 or FMA.
pub(crate) fn run_with_avx2<K: Kernel>(kernel: K) -> Option<K::Output> {
    has_avx2().then(|| kernel.run::<FmaMultiplier<Avx2>>())
}

/// Defines methods whose bodies are intrinsics on registers.
macro_rules! define_methods {
    ($(fn $name:ident($($parameter:tt)*) $body:block)*) => {$(
        #[inline(always)]
        fn $name($($parameter)*) -> Self {
            // SAFETY: The processor has the feature (see the module), and no pointer is involved.
            Self(unsafe { $body })
        }
    )*};
}

/// Makes the compiler align the caller's frame, so that no spill of a `V` crosses a cache line.
#[inline(always)]
fn align_frame<V>() {
    std::hint::black_box(&mut MaybeUninit::<V>::uninit());
}

#[derive(Clone, Copy)]
struct Avx512(__m512i);

impl Vector for Avx512 {
    const LANE_COUNT: usize = 8;

    #[inline(never)]
    fn call<T>(function: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
        fn call_with_ifma<T>(function: impl FnOnce() -> T) -> T {
            align_frame::<Avx512>();
            function()
        }
        // SAFETY: `run_with_ifma` detected these features.
        unsafe { call_with_ifma(function) }
    }

    #[inline(always)]
    fn to_words(self) -> Words {
        // SAFETY: The sizes are equal, and every bit pattern is valid in both types.
        unsafe { transmute::<__m512i, Words>(self.0) }
    }

    define_methods! {
        fn splat(word: u64) { _mm512_set1_epi64(word as i64) }
        fn from_words(words: &Words) { transmute::<Words, __m512i>(*words) }
        fn add(self, other: Self) { _mm512_add_epi64(self.0, other.0) }
        fn subtract(self, other: Self) { _mm512_sub_epi64(self.0, other.0) }
        fn and(self, other: Self) { _mm512_and_si512(self.0, other.0) }
        fn or(self, other: Self) { _mm512_or_si512(self.0, other.0) }
        fn shift_left(self, bit_count: u32) {
            _mm512_sllv_epi64(self.0, Self::splat(bit_count.into()).0)
        }
        fn shift_right(self, bit_count: u32) {
            _mm512_srlv_epi64(self.0, Self::splat(bit_count.into()).0)
        }
        fn compare_equal(self, other: Self) {
            _mm512_movm_epi64(_mm512_cmpeq_epi64_mask(self.0, other.0))
        }
        fn select(self, if_set: Self, if_clear: Self) {
            // 0xca is the truth table of `a ? b : c`.
            _mm512_ternarylogic_epi64::<0xca>(self.0, if_set.0, if_clear.0)
        }
    }
}

impl Multiply52 for Avx512 {
    define_methods! {
        fn add_product_low(self, left: Self, right: Self) {
            _mm512_madd52lo_epu64(self.0, left.0, right.0)
        }
        fn add_product_high(self, left: Self, right: Self) {
            _mm512_madd52hi_epu64(self.0, left.0, right.0)
        }
    }
}

#[derive(Clone, Copy)]
#[repr(transparent)]
struct Avx2(__m256i);

impl Vector for Avx2 {
    const LANE_COUNT: usize = 4;

    #[inline(never)]
    fn call<T>(function: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,fma")]
        fn call_with_avx2<T>(function: impl FnOnce() -> T) -> T {
            align_frame::<Avx2>();
            function()
        }
        // SAFETY: `run_with_avx2` detected these features.
        unsafe { call_with_avx2(function) }
    }

    #[inline(always)]
    fn to_words(self) -> Words {
        // SAFETY: The sizes are equal, and every bit pattern is valid in both types.
        let [a, b, c, d] = unsafe { transmute::<__m256i, [u64; 4]>(self.0) };
        [a, b, c, d, 0, 0, 0, 0]
    }

    define_methods! {
        fn splat(word: u64) { _mm256_set1_epi64x(word as i64) }
        fn from_words(words: &Words) {
            transmute::<[u64; 4], __m256i>([words[0], words[1], words[2], words[3]])
        }
        fn add(self, other: Self) { _mm256_add_epi64(self.0, other.0) }
        fn subtract(self, other: Self) { _mm256_sub_epi64(self.0, other.0) }
        fn and(self, other: Self) { _mm256_and_si256(self.0, other.0) }
        fn or(self, other: Self) { _mm256_or_si256(self.0, other.0) }
        fn shift_left(self, bit_count: u32) {
            _mm256_sllv_epi64(self.0, Self::splat(bit_count.into()).0)
        }
        fn shift_right(self, bit_count: u32) {
            _mm256_srlv_epi64(self.0, Self::splat(bit_count.into()).0)
        }
        fn compare_equal(self, other: Self) { _mm256_cmpeq_epi64(self.0, other.0) }
        fn select(self, if_set: Self, if_clear: Self) {
            _mm256_blendv_epi8(if_clear.0, if_set.0, self.0)
        }
    }
}

impl Avx2 {
    #[inline(always)]
    fn to_floats(self) -> __m256d {
        bytemuck::cast(self.0)
    }
}

/// The constants that `ladder_step_avx2.s` reads.
pub(crate) static STEP_CONSTANTS: [__m256d; 8] = {
    const fn splat(value: f64) -> __m256d {
        // SAFETY: The sizes are equal, and every bit pattern is valid in both types.
        unsafe { transmute::<[f64; 4], __m256d>([value; 4]) }
    }
    [
        splat(3.0 + 1.0 / 1024.0),
        splat(3.25 + 1.0 / 1024.0),
        splat(1.0 / LIMB_UNIT),
        splat(LIMB_UNIT),
        splat(19.0 * LIMB_UNIT),
        splat(19.0),
        splat(-19.0),
        splat(121_665.0),
    ]
};
/// The vectors that `ladder_step_avx2.s` may spill.
pub(crate) const STEP_SPILL_COUNT: usize = 96;

/// The compiler's order of this step keeps the processor's scheduler full of waiting instructions.
/// `experiments/schedule_ladder.rs` found this one (`journal/ladder-schedule.md`).
#[inline(always)]
fn run_scheduled_step(
    points: &mut LadderPoints<FmaMultiplier<Avx2>>,
    x_1: &[Avx2; 5],
    swap: &Avx2,
) {
    let mut spills = MaybeUninit::<[Avx2; STEP_SPILL_COUNT]>::uninit();
    // SAFETY: The processor has the features (see the module). `tests::scheduled_step` proves that the
    // code reads only the initialized part of these five objects, writes only to `points` and
    // `spills`, and changes no register but the vectors.
    unsafe {
        std::arch::asm!(
            include_str!("ladder_step_avx2.s"),
            in("rdi") points,
            in("rsi") x_1,
            in("rdx") swap,
            in("rcx") &STEP_CONSTANTS,
            in("rax") spills.as_mut_ptr(),
            clobber_abi("sysv64"),
            options(nostack, preserves_flags),
        );
    }
}

impl MultiplyFloat for Avx2 {
    const SCHEDULED_LADDER_STEP: Option<ScheduledStep<FmaMultiplier<Self>>> =
        Some(run_scheduled_step);

    define_methods! {
        fn add_float(self, other: Self) {
            _mm256_castpd_si256(_mm256_add_pd(self.to_floats(), other.to_floats()))
        }
        fn subtract_float(self, other: Self) {
            _mm256_castpd_si256(_mm256_sub_pd(self.to_floats(), other.to_floats()))
        }
        fn add_rounded_product(self, left: Self, right: Self) {
            _mm256_castpd_si256(_mm256_fmadd_pd(left.to_floats(), right.to_floats(), self.to_floats()))
        }
        fn subtract_from_product(self, left: Self, right: Self) {
            _mm256_castpd_si256(_mm256_fmsub_pd(left.to_floats(), right.to_floats(), self.to_floats()))
        }
        fn round(self) {
            const MODE: i32 = _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC;
            _mm256_castpd_si256(_mm256_round_pd::<MODE>(self.to_floats()))
        }
    }
}
