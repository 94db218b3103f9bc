//! The alternative layout: append-only segments in which each record points to its group's
//! previous record.
//!
//! This is the best case for chains. The index of all groups stays in memory whatever the budget,
//! nothing is ever rewritten, and so the space of removed groups is not reclaimed.

use asterism_sealed_store::{GroupKey, RecordBuffer};
use asterism_storage::{
    BlockReader, FileId, FileSet, MemoryAccount, MemoryBudget, Result, StorageError,
    prefetch_cache_line,
};

/// `key || u64le(previous pointer) || u16le(entry size) || kind`.
const HEADER_BYTES: usize = 27;
const SHARE_KIND: u8 = 1;
const REMOVAL_KIND: u8 = 2;

/// A sealed store with per-group chains.
pub struct SealedStore {
    files: FileSet,
    segments: Vec<(FileId, BlockReader)>,
    open_segment: Vec<u8>,
    /// Linear probing; a slot with `head == 0` is free.
    slots: Vec<Slot>,
    used_slot_count: usize,
    removed_count: usize,
    chain_buffer: Vec<u8>,
    account: MemoryAccount,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    key: u128,
    /// `u16(segment index) || u32(offset) || u16(entry size)`.
    head: u64,
    share_count: u32,
    is_removed: bool,
}

impl SealedStore {
    /// Rebuilds the index by scanning every segment.
    pub fn open(files: FileSet, budget: &MemoryBudget, state: Option<&[u8]>) -> Result<Self> {
        let file_ids: Vec<FileId> = postcard::from_bytes(state.unwrap_or(&[0]))
            .map_err(|_| StorageError::corrupt(files.directory(), "invalid state"))?;
        let mut store = Self {
            files,
            segments: Vec::new(),
            open_segment: Vec::new(),
            slots: vec![Slot::default(); 1024],
            used_slot_count: 0,
            removed_count: 0,
            chain_buffer: Vec::new(),
            account: budget.register_account(),
        };
        let mut content = Vec::new();
        for file_id in file_ids {
            let file = store.files.open_file(file_id)?;
            content.clear();
            file.read_into_vec(0, file.size_bytes(), &mut content)?;
            let mut offset = 0;
            while let Some(&[key @ .., _, _, _, _, _, _, _, _, low, high, kind]) =
                content[offset..].first_chunk::<HEADER_BYTES>()
            {
                let entry_bytes = usize::from(u16::from_le_bytes([low, high]));
                store.link_entry(GroupKey(key), kind, offset, entry_bytes);
                offset += entry_bytes;
            }
            store.segments.push((file_id, file));
        }
        Ok(store)
    }

    pub fn prefetch_group(&self, group: GroupKey) {
        prefetch_cache_line(
            &self.slots[u128::from_le_bytes(group.0) as usize & (self.slots.len() - 1)],
        );
    }

    pub fn insert_layer(
        &mut self,
        group: GroupKey,
        has_share: bool,
        record: &[u8],
        threshold: u16,
    ) -> Result<Option<u32>> {
        let share_count = self
            .append_entry(group, has_share.into(), record)
            .share_count
            + 1;
        Ok((has_share && share_count >= threshold.into()).then_some(share_count))
    }

    pub fn read_group(
        &mut self,
        group: GroupKey,
        first_record_index: u64,
        max_bytes: usize,
        output: &mut RecordBuffer,
    ) -> Result<bool> {
        let mut pointer = self.slots[self.find_slot(u128::from_le_bytes(group.0))].head;
        let mut ranges = Vec::with_capacity(64);
        self.chain_buffer.clear();
        while pointer != 0 {
            let (offset, entry_bytes) = ((pointer >> 16) as u32, pointer as u16);
            let start = self.chain_buffer.len();
            match self.segments.get((pointer >> 48) as usize) {
                Some((_, file)) => {
                    file.read_into_vec(offset.into(), entry_bytes.into(), &mut self.chain_buffer)?
                }
                None => self
                    .chain_buffer
                    .extend_from_slice(&self.open_segment[offset as usize..][..entry_bytes.into()]),
            }
            ranges.push(start + HEADER_BYTES..self.chain_buffer.len());
            pointer = u64::from_le_bytes(
                *self.chain_buffer[start + 16..]
                    .first_chunk()
                    .expect("an entry has a header"),
            );
        }
        output.clear();
        let mut ranges = ranges.into_iter().rev().skip(first_record_index as usize);
        Ok(!ranges.all(|range| output.try_push(&self.chain_buffer[range], max_bytes)))
    }

    pub fn remove_group(&mut self, group: GroupKey) -> Result<()> {
        self.append_entry(group, REMOVAL_KIND, &[]);
        Ok(())
    }

    pub fn group_count(&self) -> u64 {
        (self.used_slot_count - self.removed_count) as u64
    }

    pub fn write_checkpoint(&mut self) -> Result<(Vec<u8>, Vec<FileId>)> {
        let (file_id, mut writer) = self.files.create_file()?;
        writer.append(&self.open_segment)?;
        self.segments.push((file_id, writer.finish()?));
        self.open_segment.clear();
        let file_ids: Vec<FileId> = self.segments.iter().map(|(file_id, _)| *file_id).collect();
        Ok((
            postcard::to_stdvec(&file_ids).expect("integers always serialize"),
            file_ids,
        ))
    }

    pub fn run_maintenance(&mut self) -> Result<bool> {
        self.account
            .set_usage(size_of_val(&*self.slots) + self.open_segment.capacity());
        Ok(false)
    }

    /// Returns the group's slot as it was before the entry.
    fn append_entry(&mut self, group: GroupKey, kind: u8, record: &[u8]) -> Slot {
        let entry_bytes = HEADER_BYTES + record.len();
        let previous = self.link_entry(group, kind, self.open_segment.len(), entry_bytes);
        self.open_segment.extend_from_slice(&group.0);
        self.open_segment
            .extend_from_slice(&previous.head.to_le_bytes());
        self.open_segment
            .extend_from_slice(&(entry_bytes as u16).to_le_bytes());
        self.open_segment.push(kind);
        self.open_segment.extend_from_slice(record);
        previous
    }

    fn link_entry(&mut self, group: GroupKey, kind: u8, offset: usize, entry_bytes: usize) -> Slot {
        if 4 * self.used_slot_count > 3 * self.slots.len() {
            self.grow_slots();
        }
        let key = u128::from_le_bytes(group.0);
        let index = self.find_slot(key);
        let previous = self.slots[index];
        self.used_slot_count += usize::from(previous.head == 0);
        self.removed_count += usize::from(kind == REMOVAL_KIND);
        self.slots[index] = Slot {
            key,
            head: (self.segments.len() << 48 | offset << 16 | entry_bytes) as u64,
            share_count: previous.share_count + u32::from(kind == SHARE_KIND),
            is_removed: kind == REMOVAL_KIND,
        };
        previous
    }

    fn find_slot(&self, key: u128) -> usize {
        let mask = self.slots.len() - 1;
        let mut index = key as usize & mask;
        while self.slots[index].head != 0 && self.slots[index].key != key {
            index = (index + 1) & mask;
        }
        index
    }

    fn grow_slots(&mut self) {
        let slots = vec![Slot::default(); 2 * self.slots.len()];
        for slot in std::mem::replace(&mut self.slots, slots) {
            if slot.head != 0 && !slot.is_removed {
                let index = self.find_slot(slot.key);
                self.slots[index] = slot;
            }
        }
        self.used_slot_count -= std::mem::take(&mut self.removed_count);
    }
}
