//! A Bloom filter that accesses one cache line per key.

use asterism_storage::prefetch_cache_line;

use crate::key::{Key, Lookup};
use crate::memory::{PREFETCH_DISTANCE, allocate_array};

/// A key sets one bit in each word of its block.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Block([u64; 8]);

pub(crate) struct Filter {
    blocks: Vec<Block>,
}

impl Filter {
    pub(crate) fn new(size_bytes: usize) -> Self {
        let block_count = (size_bytes / size_of::<Block>()).max(1);
        Self {
            blocks: allocate_array(Block([0; 8]), block_count),
        }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        size_of_val(self.blocks.as_slice())
    }

    pub(crate) fn insert_keys(&mut self, keys: &[Key]) {
        for (index, &key) in keys.iter().enumerate() {
            if let Some(&later) = keys.get(index + PREFETCH_DISTANCE) {
                prefetch_cache_line(self.get_block(later));
            }
            let block_index = key.select_bucket(self.blocks.len());
            for (word, bit_index) in self.blocks[block_index].0.iter_mut().zip(select_bits(key)) {
                *word |= 1 << bit_index;
            }
        }
    }

    /// Appends to `candidates` every lookup whose key may have been inserted.
    pub(crate) fn collect_candidates(&self, lookups: &[Lookup], candidates: &mut Vec<Lookup>) {
        for lookup in lookups.iter().take(PREFETCH_DISTANCE) {
            prefetch_cache_line(self.get_block(lookup.key));
        }
        for (index, lookup) in lookups.iter().enumerate() {
            if let Some(later) = lookups.get(index + PREFETCH_DISTANCE) {
                prefetch_cache_line(self.get_block(later.key));
            }
            let words = self
                .get_block(lookup.key)
                .0
                .iter()
                .zip(select_bits(lookup.key));
            if words.fold(1, |result, (word, bit_index)| result & (word >> bit_index)) == 1 {
                candidates.push(*lookup);
            }
        }
    }

    #[inline]
    fn get_block(&self, key: Key) -> &Block {
        &self.blocks[key.select_bucket(self.blocks.len())]
    }
}

#[inline]
fn select_bits(key: Key) -> [u64; 8] {
    // The keys of a block share their high bits. The multiplication propagates the others upward.
    let hash = key.high().wrapping_mul(0xd6e8_feb8_6659_fd93);
    std::array::from_fn(|word_index| (hash >> (16 + 6 * word_index)) % 64)
}
