//! A hash index from group keys to row indexes. Unlike a `HashMap`, it can prefetch a lookup.

use asterism_sealed_store::GroupKey;
use asterism_storage::prefetch_cache_line;

const INITIAL_SLOT_COUNT: usize = 16;
const EMPTY_SLOT: Slot = Slot {
    hash: 0,
    row_index: u32::MAX,
};

/// Linear probing over a power-of-two number of slots, at most 3/4 of which are occupied.
pub(super) struct GroupIndex {
    slots: Vec<Slot>,
}

#[derive(Clone, Copy)]
struct Slot {
    hash: u32,
    row_index: u32,
}

impl GroupIndex {
    pub fn new() -> Self {
        Self {
            slots: vec![EMPTY_SLOT; INITIAL_SLOT_COUNT],
        }
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    /// Adds the next row: `row_index` is the number of rows so far.
    pub fn insert_row(&mut self, key: GroupKey, row_index: usize) {
        assert!(
            row_index < EMPTY_SLOT.row_index as usize,
            "row_index {row_index} exceeds the limit of a shard"
        );
        if row_index >= self.slots.len() / 4 * 3 {
            let doubled = vec![EMPTY_SLOT; 2 * self.slots.len()];
            for slot in std::mem::replace(&mut self.slots, doubled)
                .into_iter()
                .filter(Slot::is_occupied)
            {
                self.insert_slot(slot);
            }
        }
        self.insert_slot(Slot {
            hash: truncate_key(key),
            row_index: row_index as u32,
        });
    }

    /// Returns the rows whose keys start with the same 32 bits as `key`.
    #[inline]
    pub fn list_candidates(&self, key: GroupKey) -> impl Iterator<Item = usize> {
        let hash = truncate_key(key);
        self.list_probes(hash)
            .map(|slot_index| self.slots[slot_index])
            .take_while(Slot::is_occupied)
            .filter(move |slot| slot.hash == hash)
            .map(|slot| slot.row_index as usize)
    }

    #[inline]
    pub fn prefetch_slot(&self, key: GroupKey) {
        prefetch_cache_line(&self.slots[truncate_key(key) as usize & (self.slots.len() - 1)]);
    }

    fn insert_slot(&mut self, slot: Slot) {
        let slot_index = self
            .list_probes(slot.hash)
            .find(|&index| !self.slots[index].is_occupied());
        self.slots[slot_index.expect("a quarter of the slots is empty")] = slot;
    }

    #[inline]
    fn list_probes(&self, hash: u32) -> impl Iterator<Item = usize> + use<> {
        let mask = self.slots.len() - 1;
        (hash as usize..).map(move |position| position & mask)
    }
}

impl Slot {
    #[inline]
    fn is_occupied(&self) -> bool {
        self.row_index != EMPTY_SLOT.row_index
    }
}

#[inline]
fn truncate_key(key: GroupKey) -> u32 {
    u128::from_le_bytes(key.0) as u32
}
