//! The compression function of SHA-256 (FIPS 180-4, section 6.2.2), on one message per lane.

use std::array::from_fn;

use sha2::block_api::compress256;

use crate::backend::Backend;

/// The number of messages in one call.
pub const LANE_COUNT: usize = 16;

/// One word of each message.
pub type Words = [u32; LANE_COUNT];

/// Compresses `block` into `state`. Lanes from `lane_count` on have no defined result.
pub fn compress_lanes(
    backend: Backend,
    state: &mut [Words; 8],
    block: &[Words; 16],
    lane_count: usize,
) {
    // A whole vector costs about as much as four messages in the library.
    #[cfg(target_arch = "x86_64")]
    if backend == Backend::Ifma && lane_count > 4 && is_x86_feature_detected!("avx512f") {
        #[allow(unsafe_code)]
        // SAFETY: The processor has AVX-512F.
        return unsafe { avx512::compress_lanes(state, block) };
    }
    // The processor overlaps consecutive compressions, so the transpositions have their own loops.
    let mut messages = [([0; 8], [0; 64]); LANE_COUNT];
    let messages = &mut messages[..lane_count];
    for (lane, (words, bytes)) in messages.iter_mut().enumerate() {
        *words = from_fn(|index| state[index][lane]);
        for (chunk, words) in bytes.as_chunks_mut().0.iter_mut().zip(block) {
            *chunk = words[lane].to_be_bytes();
        }
    }
    for (words, bytes) in messages.iter_mut() {
        compress256(words, std::slice::from_ref(bytes));
    }
    for (lane, (words, _)) in messages.iter().enumerate() {
        (0..8).for_each(|index| state[index][lane] = words[index]);
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::{
        __m512i, _mm512_add_epi32 as add, _mm512_ror_epi32 as rotate, _mm512_set1_epi32 as splat,
        _mm512_srli_epi32 as shift, _mm512_ternarylogic_epi32 as combine,
    };

    use bytemuck::cast;

    use super::Words;

    // Truth tables of three inputs.
    const XOR: i32 = 0x96;
    const CHOICE: i32 = 0xca;
    const MAJORITY: i32 = 0xe8;

    /// The first 32 fractional bits of the cube roots of the first 64 primes (section 4.2.2).
    const ROUND_CONSTANTS: [i32; 64] = {
        let (mut constants, mut count, mut number) = ([0; 64], 0, 2_u128);
        while count < 64 {
            let (mut divisor, mut root, mut bit) = (2, 0_u128, 1 << 35);
            while number % divisor != 0 {
                divisor += 1;
            }
            while bit > 0 {
                if (root + bit).pow(3) <= number << 96 {
                    root += bit;
                }
                bit /= 2;
            }
            if divisor == number {
                constants[count] = root as i32;
                count += 1;
            }
            number += 1;
        }
        constants
    };

    /// The names are the standard's.
    #[target_feature(enable = "avx512f")]
    pub fn compress_lanes(state: &mut [Words; 8], block: &[Words; 16]) {
        let mut w: [__m512i; 16] = cast(*block);
        let mut variables: [__m512i; 8] = cast(*state);
        for (pass, k) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
            unroll!(t in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
                if pass > 0 {
                    let (x, y) = (w[(t + 1) % 16], w[(t + 14) % 16]);
                    let sigma_0 = combine::<XOR>(rotate::<7>(x), rotate::<18>(x), shift::<3>(x));
                    let sigma_1 = combine::<XOR>(rotate::<17>(y), rotate::<19>(y), shift::<10>(y));
                    w[t] = add(add(w[t], w[(t + 9) % 16]), add(sigma_0, sigma_1));
                }
                let [a, b, c, d, e, f, g, h] = variables;
                let sum_0 = combine::<XOR>(rotate::<2>(a), rotate::<13>(a), rotate::<22>(a));
                let sum_1 = combine::<XOR>(rotate::<6>(e), rotate::<11>(e), rotate::<25>(e));
                let t_1 = add(add(h, add(w[t], splat(k[t]))), add(sum_1, combine::<CHOICE>(e, f, g)));
                let t_2 = add(sum_0, combine::<MAJORITY>(a, b, c));
                variables = [add(t_1, t_2), a, b, c, add(d, t_1), e, f, g];
            });
        }
        for (words, variable) in state.iter_mut().zip(variables) {
            *words = cast(add(cast(*words), variable));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn lanes_equal_the_library() {
        for seed in 0..200 {
            let (mut rng, lane_count) = (StdRng::seed_from_u64(seed), 1 + seed as usize % 16);
            let (initial_state, block) = rng.random();
            for backend in Backend::list_supported() {
                let mut state = initial_state;
                compress_lanes(backend, &mut state, &block, lane_count);
                for lane in 0..lane_count {
                    let mut expected = initial_state.map(|words| words[lane]);
                    let bytes = block.map(|words| words[lane].to_be_bytes());
                    compress256(&mut expected, bytes.as_flattened().as_chunks().0);
                    assert_eq!(state.map(|words| words[lane]), expected, "seed={seed}");
                }
            }
        }
    }
}
