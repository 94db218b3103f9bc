//! A section of a run with sorted `key || u16le(value)` entries, read one partition at a time.

use asterism_storage::{BlockReader, BlockWriter, Result, StorageError};
use serde::{Deserialize, Serialize};

use crate::group_key::{Key, get_partition};

const ENTRY_BYTES: usize = size_of::<Key>() + 2;

/// The location of a table in its file.
#[derive(Serialize, Deserialize)]
pub(super) struct KeyTable {
    offset: u64,
    /// The index of each partition's first entry up to the last non-empty one, then the entry count.
    partition_starts: Vec<u32>,
}

impl KeyTable {
    pub fn visit_partition(
        &self,
        file: &BlockReader,
        partition: usize,
        mut visit: impl FnMut(Key, u16),
    ) -> Result<()> {
        let Some(&[start, end]) = self.partition_starts.get(partition..partition + 2) else {
            return Ok(());
        };
        let offset = self
            .offset
            .saturating_add(u64::from(start) * ENTRY_BYTES as u64);
        let mut encoded = Vec::new();
        file.read_into_vec(
            offset,
            u64::from(end.wrapping_sub(start)) * ENTRY_BYTES as u64,
            &mut encoded,
        )?;
        for &[key @ .., low, high] in encoded.as_chunks::<ENTRY_BYTES>().0 {
            let key = Key::from_le_bytes(key);
            if get_partition(key) != partition {
                let reason =
                    format!("partition {partition} of a key table has a key of another partition");
                return Err(StorageError::corrupt(file.path(), reason));
            }
            visit(key, u16::from_le_bytes([low, high]));
        }
        Ok(())
    }
}

/// Buffers a table while the extents before it are written.
#[derive(Default)]
pub(super) struct KeyTableBuilder {
    entries: Vec<[u8; ENTRY_BYTES]>,
    partition_starts: Vec<u32>,
}

impl KeyTableBuilder {
    /// Appends an entry. Calls come in key order.
    #[inline]
    pub fn append_entry(&mut self, key: Key, value: u16) {
        self.partition_starts
            .resize(get_partition(key) + 1, self.entries.len() as u32);
        let mut entry = [0; ENTRY_BYTES];
        entry[..size_of::<Key>()].copy_from_slice(&key.to_le_bytes());
        entry[size_of::<Key>()..].copy_from_slice(&value.to_le_bytes());
        self.entries.push(entry);
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.entries)
    }

    pub fn finish(mut self, file: &mut BlockWriter) -> Result<KeyTable> {
        let offset = file.size_bytes();
        file.append(self.entries.as_flattened())?;
        self.partition_starts.push(self.entries.len() as u32);
        Ok(KeyTable {
            offset,
            partition_starts: self.partition_starts,
        })
    }
}
