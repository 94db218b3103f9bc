//! HMAC-SHA256 of several messages that have the same layout, one per SIMD lane.
//!
//! The padding and the constant parts are written once, in a [`Template`].

use std::array::from_fn;

use asterism_lanes::get_backend;
use asterism_lanes::sha256::{LANE_COUNT, Words, compress_lanes};

/// `H(0)` in FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// One key, input or output of 32 bytes for each message.
#[derive(Clone)]
pub(crate) struct Values {
    words: [Words; 8],
    lane_count: usize,
}

impl Values {
    /// Takes at most [`LANE_COUNT`] values.
    pub fn new(values: &[[u8; 32]]) -> Self {
        let (mut words, lane_count) = ([Words::default(); 8], values.len());
        for (lane, value) in values.iter().enumerate() {
            for (words, bytes) in words.iter_mut().zip(value.as_chunks().0) {
                words[lane] = u32::from_be_bytes(*bytes);
            }
        }
        Self { words, lane_count }
    }

    pub fn get_value(&self, lane: usize) -> [u8; 32] {
        let mut value = [0; 32];
        for (bytes, words) in value.as_chunks_mut().0.iter_mut().zip(&self.words) {
            *bytes = words[lane].to_be_bytes();
        }
        value
    }

    fn compress_blocks(mut self, blocks: &[[Words; 16]]) -> Self {
        for block in blocks {
            compress_lanes(get_backend(), &mut self.words, block, self.lane_count);
        }
        self
    }
}

/// A message in each lane, with the padding that it has after the block of the key.
#[derive(Clone)]
pub(crate) struct Template<const BLOCK_COUNT: usize>([[Words; 16]; BLOCK_COUNT]);

impl<const BLOCK_COUNT: usize> Template<BLOCK_COUNT> {
    #[inline]
    pub fn new(message: &[u8]) -> Self {
        assert_eq!((message.len() + 9).div_ceil(64), BLOCK_COUNT);
        let mut blocks = [[[0; 4]; 16]; BLOCK_COUNT];
        let bytes = blocks.as_flattened_mut().as_flattened_mut();
        let bit_count = 8 * (64 + message.len() as u64);
        bytes[..message.len()].copy_from_slice(message);
        bytes[message.len()] = 0x80;
        bytes[64 * BLOCK_COUNT - 8..].copy_from_slice(&bit_count.to_be_bytes());
        Self(blocks.map(|block| block.map(|bytes| [u32::from_be_bytes(bytes); LANE_COUNT])))
    }

    /// Writes `values` over the zeros at byte `offset`.
    #[inline]
    pub fn insert_values(mut self, offset: usize, values: &Values) -> Self {
        let targets = &mut self.0.as_flattened_mut()[offset / 4..][..9];
        let shift = 8 * (offset as u32 % 4);
        for (index, words) in values.words.iter().enumerate() {
            for (lane, word) in words.iter().enumerate() {
                targets[index][lane] |= word >> shift;
                targets[index + 1][lane] |= word.unbounded_shl(32 - shift);
            }
        }
        self
    }
}

/// The hashed pads of each message's key.
#[derive(Clone)]
pub(crate) struct HmacKeys {
    inner: Values,
    outer: Values,
}

impl HmacKeys {
    pub fn new(keys: &Values) -> Self {
        let hash_pads = |pad| {
            let mut block = [[pad; LANE_COUNT]; 16];
            let words = block.as_flattened_mut().iter_mut();
            (words.zip(keys.words.as_flattened())).for_each(|(word, key_word)| *word ^= key_word);
            let words = from_fn(|index| [INITIAL_STATE[index]; LANE_COUNT]);
            Values { words, ..*keys }.compress_blocks(&[block])
        };
        Self {
            inner: hash_pads(0x3636_3636_u32),
            outer: hash_pads(0x5c5c_5c5c),
        }
    }

    pub fn copy_first_lanes(&self, lane_count: usize) -> Self {
        let mut keys = self.clone();
        (keys.inner.lane_count, keys.outer.lane_count) = (lane_count, lane_count);
        keys
    }

    pub fn compute_tags<const BLOCK_COUNT: usize>(
        &self,
        messages: &Template<BLOCK_COUNT>,
    ) -> Values {
        let mut digests = Template::<1>::new(&[0; 32]);
        digests.0[0][..8].copy_from_slice(&self.inner.clone().compress_blocks(&messages.0).words);
        self.outer.clone().compress_blocks(&digests.0)
    }
}
