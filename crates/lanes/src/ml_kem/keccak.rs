//! The sponges of FIPS 202, with one message per lane.

use std::arch::x86_64::{
    __m512i, _mm512_rolv_epi64 as rotate, _mm512_set1_epi64 as splat,
    _mm512_ternarylogic_epi64 as combine, _mm512_xor_si512 as xor,
};

use bytemuck::cast;

pub const LANE_COUNT: usize = 8;
/// The largest rate.
pub const MAX_BLOCK_BYTES: usize = SHAKE_128.rate_bytes;

pub const SHA3_256: Function = Function::new(136, 0x06);
pub const SHA3_512: Function = Function::new(72, 0x06);
pub const SHAKE_128: Function = Function::new(168, 0x1f);
pub const SHAKE_256: Function = Function::new(136, 0x1f);

/// The truth tables of `a ^ b ^ c` and `a ^ (!b & c)`.
const XOR: i32 = 0x96;
const CHI: i32 = 0xd2;

/// The offsets of the step ρ, by `x + 5 * y` (algorithm 2).
const ROTATIONS: [i64; 25] = {
    let (mut rotations, mut x, mut y, mut t) = ([0; 25], 1, 0, 0);
    while t < 24 {
        rotations[x + 5 * y] = (t + 1) * (t + 2) / 2 % 64;
        (x, y, t) = (y, (2 * x + 3 * y) % 5, t + 1);
    }
    rotations
};

/// The constants of the step ι (algorithms 5 and 6).
const ROUND_CONSTANTS: [i64; 24] = {
    let (mut constants, mut register, mut t) = ([0; 24], 1_i64, 0);
    while t < 24 * 7 {
        constants[t / 7] |= (register & 1) << ((1 << (t % 7)) - 1);
        register = (register << 1) ^ ((register >> 7) * 0x171);
        t += 1;
    }
    constants
};

#[derive(Clone, Copy)]
pub struct Function {
    rate_bytes: usize,
    /// The domain bits and the first bit of the padding.
    suffix: u8,
}

impl Function {
    const fn new(rate_bytes: usize, suffix: u8) -> Self {
        Self { rate_bytes, suffix }
    }
}

/// Its value is `[word][lane]`. It stays on the stack, which the caller erases.
#[repr(align(64))]
pub struct Sponges([[u64; LANE_COUNT]; 25]);

impl Sponges {
    /// Absorbs up to [`LANE_COUNT`] `messages`, and computes the first block of their outputs.
    #[target_feature(enable = "avx512f")]
    pub fn new<'a, const SIZE_BYTES: usize>(
        function: Function,
        messages: impl Iterator<Item = &'a [u8; SIZE_BYTES]> + Clone,
    ) -> Self {
        let (mut sponges, rate_bytes) = (Self([[0; LANE_COUNT]; 25]), function.rate_bytes);
        for offset in (0..=SIZE_BYTES).step_by(rate_bytes) {
            let size_bytes = rate_bytes.min(SIZE_BYTES - offset);
            for (lane, message) in messages.clone().enumerate() {
                let (words, rest) = message[offset..][..size_bytes].as_chunks();
                for (state_words, word) in sponges.0.iter_mut().zip(words) {
                    state_words[lane] ^= u64::from_le_bytes(*word);
                }
                if size_bytes < rate_bytes {
                    let append_byte = |word: u64, &byte| word << 8 | u64::from(byte);
                    let last_word = rest.iter().rfold(function.suffix.into(), append_byte);
                    sponges.0[words.len()][lane] ^= last_word;
                    sponges.0[rate_bytes / 8 - 1][lane] ^= 1 << 63;
                }
            }
            sponges.permute_states();
        }
        sponges
    }

    /// Fills `output` from the start of the current block of `lane`. Its size is a multiple of 8.
    pub fn read_block(&self, lane: usize, output: &mut [u8]) {
        for (bytes, words) in output.as_chunks_mut().0.iter_mut().zip(&self.0) {
            *bytes = words[lane].to_le_bytes();
        }
    }

    /// Keccak-f\[1600\], which advances to the next block. The names are the standard's.
    #[target_feature(enable = "avx512f")]
    #[inline(never)]
    pub fn permute_states(&mut self) {
        let mut a: [__m512i; 25] = cast(self.0);
        for round_constant in ROUND_CONSTANTS {
            let (mut b, mut c) = (a, [a[0]; 5]);
            unroll!(x in [0 1 2 3 4] {
                c[x] = combine::<XOR>(combine::<XOR>(a[x], a[x + 5], a[x + 10]), a[x + 15], a[x + 20]);
            });
            unroll!(x in [0 1 2 3 4] {
                let (left, right) = (c[(x + 4) % 5], rotate(c[(x + 1) % 5], splat(1)));
                unroll!(y in [0 1 2 3 4] {
                    let word = combine::<XOR>(a[x + 5 * y], left, right);
                    b[y + 5 * ((2 * x + 3 * y) % 5)] = rotate(word, splat(ROTATIONS[x + 5 * y]));
                });
            });
            unroll!(y in [0 5 10 15 20] {
                unroll!(x in [0 1 2 3 4] {
                    a[x + y] = combine::<CHI>(b[x + y], b[(x + 1) % 5 + y], b[(x + 2) % 5 + y]);
                });
            });
            a[0] = xor(a[0], splat(round_constant));
        }
        self.0 = cast(a);
    }
}
