//! The polynomials of FIPS 203, with 32 signed coefficients per vector.
//!
//! A *reduced* coefficient is above `-Q` and below `Q`. `R` is 2^16.

use std::arch::x86_64::*;

use bytemuck::{cast, pod_read_unaligned};

pub const Q: i16 = 3329;
/// The inverse of `Q` modulo `R`.
const Q_INVERSE: i16 = -3327;
const LAYER_COUNT: usize = 7;

pub type Polynomial = [__m512i; 8];

/// Evaluates `$value` for each `$index` of an array at compile time.
macro_rules! tabulate {
    ($index:ident in $length:expr => $value:expr) => {
        const {
            let (mut table, mut $index) = ([0; $length], 0_usize);
            while $index < $length {
                table[$index] = $value as _;
                $index += 1;
            }
            table
        }
    };
}

/// Returns `17^exponent * R`, at most `Q / 2` from zero.
const fn compute_root(exponent: usize) -> i16 {
    let (mut root, mut count) = ((1 << 16) % Q as i32, 0);
    while count < exponent {
        (root, count) = (root * 17 % Q as i32, count + 1);
    }
    (root as i16 + Q / 2) % Q - Q / 2
}

const fn reverse_7_bits(index: usize) -> usize {
    (index as u8).reverse_bits() as usize >> 1
}

/// The factors of algorithms 9 and 10, in the order of the first.
const ZETAS: [i16; 128] = tabulate!(index in 128 => compute_root(reverse_7_bits(index)));

/// Each layer of the NTT combines the two halves of a polynomial, and then interleaves their pairs of
/// coefficients. That rotates the 7 bits of a pair's index, so its low `layer` bits select its factor,
/// and the last layer restores the order.
const fn select_zeta(layer: usize, coefficient_index: usize, is_inverse: bool) -> i16 {
    let block_index = (coefficient_index / 2) % (1 << layer);
    match is_inverse {
        true => ZETAS[(2 << layer) - 1 - block_index],
        false => ZETAS[(1 << layer) + block_index],
    }
}

static FORWARD_ZETAS: [i16; LAYER_COUNT * 128] =
    tabulate!(index in LAYER_COUNT * 128 => select_zeta(index / 128, index % 128, false));
static INVERSE_ZETAS: [i16; LAYER_COUNT * 128] =
    tabulate!(index in LAYER_COUNT * 128 => select_zeta(index / 128, index % 128, true));
/// The pairs `(R, γ * R)` of algorithm 11.
static GAMMAS: [i16; 256] =
    tabulate!(index in 256 => compute_root(index % 2 * (2 * reverse_7_bits(index / 2) + 1)));

fn load_vector(table: &[i16], index: usize) -> __m512i {
    cast::<[i16; 32], _>(table.as_chunks().0[index])
}

/// Algorithm 9. Coefficients grow by less than `Q` per layer, so they may start as reduced ones.
#[target_feature(enable = "avx512bw")]
pub fn compute_ntt(mut input: Polynomial) -> Polynomial {
    let low_indexes = cast::<[u32; 16], _>(tabulate!(index in 16 => index / 2 + index % 2 * 16));
    let high_indexes = _mm512_add_epi32(low_indexes, _mm512_set1_epi32(8));
    for layer in 0..LAYER_COUNT {
        let mut output = input;
        for index in 0..4 {
            let zeta = load_vector(&FORWARD_ZETAS, 4 * layer + index);
            let product = multiply_coefficients(input[index + 4], zeta);
            let sum = _mm512_add_epi16(input[index], product);
            let difference = _mm512_sub_epi16(input[index], product);
            output[2 * index] = _mm512_permutex2var_epi32(sum, low_indexes, difference);
            output[2 * index + 1] = _mm512_permutex2var_epi32(sum, high_indexes, difference);
        }
        input = output;
    }
    input
}

/// Algorithm 10, times `R`. The input and the output are reduced.
#[target_feature(enable = "avx512bw")]
pub fn invert_ntt(mut input: Polynomial) -> Polynomial {
    /// `R^2 / 128` modulo `Q`.
    const SCALE: i16 = ((1 << 25) % Q as i32) as i16;
    let even_indexes = cast::<[u32; 16], _>(tabulate!(index in 16 => 2 * index));
    let odd_indexes = _mm512_add_epi32(even_indexes, _mm512_set1_epi32(1));
    for layer in (0..LAYER_COUNT).rev() {
        let mut output = input;
        for index in 0..4 {
            let (first, second) = (input[2 * index], input[2 * index + 1]);
            let low = _mm512_permutex2var_epi32(first, even_indexes, second);
            let high = _mm512_permutex2var_epi32(first, odd_indexes, second);
            let zeta = load_vector(&INVERSE_ZETAS, 4 * layer + index);
            output[index] = reduce_coefficients(_mm512_add_epi16(low, high));
            output[index + 4] = multiply_coefficients(_mm512_sub_epi16(high, low), zeta);
        }
        input = output;
    }
    for vector in &mut input {
        *vector = multiply_coefficients(*vector, _mm512_set1_epi16(SCALE));
    }
    input
}

/// Returns the reduced sum of three products by algorithm 11, divided by `R`. `left` must be reduced,
/// so that each sum of six products is below `Q * R / 2`.
#[target_feature(enable = "avx512bw")]
pub fn compute_inner_product(left: &[Polynomial; 3], right: &[Polynomial; 3]) -> Polynomial {
    const ODD_MASK: u32 = 0xaaaa_aaaa;
    let mut output = left[0];
    for (index, vector) in output.iter_mut().enumerate() {
        let (mut even, mut odd) = (_mm512_setzero_si512(), _mm512_setzero_si512());
        for (left, right) in left.iter().zip(right) {
            let scaled = multiply_coefficients(right[index], load_vector(&GAMMAS, index));
            let swapped = _mm512_rol_epi32::<16>(reduce_coefficients(right[index]));
            even = _mm512_add_epi32(even, _mm512_madd_epi16(left[index], scaled));
            odd = _mm512_add_epi32(odd, _mm512_madd_epi16(left[index], swapped));
        }
        let low = _mm512_mask_blend_epi16(ODD_MASK, even, _mm512_slli_epi32::<16>(odd));
        let high = _mm512_mask_blend_epi16(ODD_MASK, _mm512_srli_epi32::<16>(even), odd);
        *vector = divide_by_r(low, high);
    }
    output
}

#[target_feature(enable = "avx512bw")]
pub fn add_polynomials(mut left: Polynomial, right: &Polynomial) -> Polynomial {
    for (left, right) in left.iter_mut().zip(right) {
        *left = _mm512_add_epi16(*left, *right);
    }
    left
}

/// Returns the reduced `left * right / R`. `right` must be reduced.
#[target_feature(enable = "avx512bw")]
fn multiply_coefficients(left: __m512i, right: __m512i) -> __m512i {
    divide_by_r(
        _mm512_mullo_epi16(left, right),
        _mm512_mulhi_epi16(left, right),
    )
}

/// Montgomery's reduction of `high * R + low`, whose magnitude must be below `Q * R / 2`.
#[target_feature(enable = "avx512bw")]
fn divide_by_r(low: __m512i, high: __m512i) -> __m512i {
    let factor = _mm512_mullo_epi16(low, _mm512_set1_epi16(Q_INVERSE));
    _mm512_sub_epi16(high, _mm512_mulhi_epi16(factor, _mm512_set1_epi16(Q)))
}

/// Reduces any coefficients.
#[target_feature(enable = "avx512bw")]
pub fn reduce_coefficients(input: __m512i) -> __m512i {
    // 10 is 2^15 / Q, rounded.
    let quotient = _mm512_mulhrs_epi16(input, _mm512_set1_epi16(10));
    _mm512_sub_epi16(input, _mm512_mullo_epi16(quotient, _mm512_set1_epi16(Q)))
}

/// Returns the 32 values of 12 bits in `bytes`, and a mask of those below `Q`.
#[target_feature(enable = "avx512vbmi")]
pub fn decode_coefficients(bytes: &[u8; 48]) -> (__m512i, u32) {
    let indexes =
        cast::<[u8; 64], _>(tabulate!(index in 64 => index / 4 * 3 + (index % 4).div_ceil(2)));
    let mut words = [0_u8; 64];
    words[..48].copy_from_slice(bytes);
    let words = _mm512_permutexvar_epi8(indexes, cast(words));
    let words = _mm512_srlv_epi16(words, _mm512_set1_epi32(4 << 16));
    let values = _mm512_and_si512(words, _mm512_set1_epi16(0xfff));
    (
        values,
        _mm512_cmplt_epi16_mask(values, _mm512_set1_epi16(Q)),
    )
}

/// Algorithm 8 with η = 2.
#[target_feature(enable = "avx512bw")]
pub fn sample_noise(bytes: &[u8; 128]) -> Polynomial {
    // The table is in a register, and only the low 5 bits of each index matter.
    let table = cast::<[i16; 32], _>(
        tabulate!(bits in 32 => (bits & 3).count_ones() as i16 - (bits & 12).count_ones() as i16),
    );
    let mut output = [_mm512_setzero_si512(); 8];
    for (vector, bytes) in output.iter_mut().zip(bytes.as_chunks::<16>().0) {
        let pairs = _mm512_cvtepu8_epi32(pod_read_unaligned(bytes));
        let nibbles = _mm512_or_si512(pairs, _mm512_slli_epi32::<12>(pairs));
        *vector = _mm512_permutexvar_epi16(nibbles, table);
    }
    output
}

/// Maps each bit of `message` to 0 or `(Q + 1) / 2`.
#[target_feature(enable = "avx512bw")]
pub fn decompress_message(message: &[u8; 32]) -> Polynomial {
    let half_indexes = cast::<[u16; 32], _>(tabulate!(index in 32 => index / 16));
    let shifts = cast::<[u16; 32], _>(tabulate!(index in 32 => 15 - index % 16));
    let mut output = [_mm512_setzero_si512(); 8];
    for (vector, bytes) in output.iter_mut().zip(message.as_chunks().0) {
        let bits = _mm512_set1_epi32(i32::from_le_bytes(*bytes));
        let bits = _mm512_sllv_epi16(_mm512_permutexvar_epi16(half_indexes, bits), shifts);
        // The compiler would otherwise make the message the mask of a load.
        let mask = std::hint::black_box(_mm512_srai_epi16::<15>(bits));
        *vector = _mm512_and_si512(mask, _mm512_set1_epi16((Q + 1) / 2));
    }
    output
}

/// Equation 4.7 for any coefficients, without a division. `BITS` is 4 or 10.
#[target_feature(enable = "avx512bw")]
pub fn compress_coefficients<const BITS: u32>(input: __m512i) -> __m512i {
    let (q, reduced) = (_mm512_set1_epi16(Q), reduce_coefficients(input));
    let value = _mm512_add_epi16(
        reduced,
        _mm512_and_si512(_mm512_srai_epi16::<15>(reduced), q),
    );
    // The estimate is at most 2 below the rounded quotient, so the remainder fits in 16 bits.
    let reciprocal = _mm512_set1_epi16(((1 << (12 + BITS)) / Q as i32) as i16);
    let mut quotient = _mm512_mulhi_epu16(_mm512_slli_epi16::<4>(value), reciprocal);
    let dividend = _mm512_add_epi16(_mm512_slli_epi16::<BITS>(value), _mm512_set1_epi16(Q / 2));
    let remainder = _mm512_sub_epi16(dividend, _mm512_mullo_epi16(quotient, q));
    for limit in [Q - 1, 2 * Q - 1] {
        let slack = _mm512_sub_epi16(_mm512_set1_epi16(limit), remainder);
        quotient = _mm512_add_epi16(quotient, _mm512_srli_epi16::<15>(slack));
    }
    _mm512_and_si512(quotient, _mm512_set1_epi16((1 << BITS) - 1))
}

/// Appends the compressed coefficients of `input` to `output`, with `BITS` bits each.
#[target_feature(enable = "avx512vbmi2")]
pub fn encode_compressed<const BITS: u32>(input: &Polynomial, output: &mut Vec<u8>) {
    let byte_mask = u64::from_le_bytes([(1 << (BITS / 2)) - 1; 8]);
    for &vector in input {
        let factors = _mm512_set1_epi32(1 << (16 + BITS) | 1);
        let pairs = _mm512_madd_epi16(compress_coefficients::<BITS>(vector), factors);
        let high_pairs = _mm512_srli_epi64::<32>(pairs);
        let high_pairs = _mm512_sllv_epi64(high_pairs, _mm512_set1_epi64(2 * i64::from(BITS)));
        let quadruples = _mm512_or_si512(_mm512_maskz_mov_epi32(0x5555, pairs), high_pairs);
        let bytes: [u8; 64] = cast(_mm512_maskz_compress_epi8(byte_mask, quadruples));
        output.extend_from_slice(&bytes[..4 * BITS as usize]);
    }
}
