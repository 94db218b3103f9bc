//! Finds the row of a group by its hash: a [`HashIndex`](asterism_storage::HashIndex) that can spill.

use asterism_storage::{FileSet, Result, SpillVec, prefetch_cache_line};
use bytemuck::{Pod, Zeroable};

const INITIAL_SLOT_COUNT: usize = 8;

/// It probes linearly over a power-of-two number of slots, at most 3/4 of which are occupied.
pub(super) struct GroupIndex {
    files: FileSet,
    slots: SpillVec<Slot>,
    /// The last argument of [`Self::limit_memory`].
    limit_bytes: usize,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Slot {
    hash: u32,
    /// One more than the row index, or 0 in an empty slot.
    row_number: u32,
}

/// The result of a lookup without I/O.
pub(super) enum Probe {
    Absent,
    Candidate(usize),
    Spilled,
}

impl GroupIndex {
    pub fn new(files: &FileSet) -> Self {
        Self {
            files: files.clone(),
            slots: SpillVec::new_zeroed(files, INITIAL_SLOT_COUNT, usize::MAX),
            limit_bytes: usize::MAX,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.slots.get_memory_bytes()
    }

    /// See [`SpillVec::limit_memory`].
    pub fn limit_memory(&mut self, limit_bytes: usize) -> Result<bool> {
        self.limit_bytes = limit_bytes;
        self.slots.limit_memory(limit_bytes)
    }

    /// Adds the row at `row_index`, which is the number of rows before it.
    pub fn push_row(&mut self, hash: u32, row_index: usize) -> Result<()> {
        if row_index >= self.slots.len() / 4 * 3 {
            let slots = SpillVec::new_zeroed(&self.files, 2 * self.slots.len(), self.limit_bytes);
            let old_slots = std::mem::replace(&mut self.slots, slots);
            // In this order, the writes are two nearly sequential streams.
            for slot_index in 0..old_slots.len() {
                let slot = old_slots.read_element(slot_index)?;
                if slot.row_number != 0 {
                    self.insert_slot(slot)?;
                }
            }
            old_slots.remove_file()?;
        }
        let row_number = u32::try_from(row_index + 1).expect("the row count fits 32 bits");
        self.insert_slot(Slot { hash, row_number })
    }

    /// Returns the index of the first row with `hash` for which `is_match` is true.
    #[inline]
    pub fn find_row(
        &self,
        hash: u32,
        is_match: impl Fn(usize) -> Result<bool>,
    ) -> Result<Option<usize>> {
        let mut slot_index = self.wrap_index(hash as usize);
        loop {
            let slot = self.slots.read_element(slot_index)?;
            let Some(row_index) = (slot.row_number as usize).checked_sub(1) else {
                return Ok(None);
            };
            if slot.hash == hash && is_match(row_index)? {
                return Ok(Some(row_index));
            }
            slot_index = self.wrap_index(slot_index + 1);
        }
    }

    /// Looks for the first row with `hash` in the resident slots.
    #[inline]
    pub fn probe_resident(&self, hash: u32) -> Probe {
        let mut slot_index = self.wrap_index(hash as usize);
        loop {
            match self.slots.resident().get(slot_index) {
                None => return Probe::Spilled,
                Some(slot) if slot.row_number == 0 => return Probe::Absent,
                Some(slot) if slot.hash == hash => {
                    return Probe::Candidate(slot.row_number as usize - 1);
                }
                Some(_) => slot_index = self.wrap_index(slot_index + 1),
            }
        }
    }

    /// Starts loading the memory that a lookup reads first.
    #[inline]
    pub fn prefetch_slot(&self, hash: u32) {
        let slot_index = self.wrap_index(hash as usize);
        self.slots
            .resident()
            .get(slot_index)
            .map(prefetch_cache_line);
    }

    fn insert_slot(&mut self, slot: Slot) -> Result<()> {
        let mut slot_index = self.wrap_index(slot.hash as usize);
        while self.slots.read_element(slot_index)?.row_number != 0 {
            slot_index = self.wrap_index(slot_index + 1);
        }
        self.slots.update_element(slot_index, |empty| *empty = slot)
    }

    #[inline]
    fn wrap_index(&self, position: usize) -> usize {
        position & (self.slots.len() - 1)
    }
}
