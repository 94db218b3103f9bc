//! The concatenated definitions of all rows, in chunks that are each written once.
//!
//! The files of a checkpoint are also the spill files. The first chunks stay in memory, as many as
//! the budget allows, because the most common values are revealed first. So does the incomplete one.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::Range;

use asterism_storage::{BlockReader, FileId, FileSet, Result, StorageError};

use crate::checkpoint::{VERSION_SIZE_BYTES, read_versioned_file, write_versioned_file};

pub(super) const CHUNK_BYTES: usize = 2 << 20;
const MAX_OPEN_FILE_COUNT: usize = 32;

pub(super) struct DefinitionStore {
    files: FileSet,
    /// By chunk index. Every complete chunk is here, in `resident_chunks`, or in both.
    file_ids: Vec<FileId>,
    resident_chunks: Vec<Vec<u8>>,
    complete_chunk_count: usize,
    incomplete_chunk: Vec<u8>,
    /// Direct-mapped cache of open files, with their chunk indexes.
    readers: RefCell<Vec<Option<(usize, BlockReader)>>>,
}

impl DefinitionStore {
    /// Opens the output of [`Self::write_checkpoint`] without reading a file.
    pub fn new(files: FileSet, file_ids: Vec<FileId>, incomplete_chunk: Vec<u8>) -> Self {
        Self {
            files,
            complete_chunk_count: file_ids.len(),
            file_ids,
            resident_chunks: Vec::new(),
            incomplete_chunk,
            readers: RefCell::default(),
        }
    }

    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.complete_chunk_count * CHUNK_BYTES + self.incomplete_chunk.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.resident_chunks.len() * CHUNK_BYTES + self.incomplete_chunk.len()
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        while let Some(head) = bytes.split_off(..CHUNK_BYTES - self.incomplete_chunk.len()) {
            let chunk = &mut self.incomplete_chunk;
            chunk.extend_from_slice(head);
            if self.resident_chunks.len() == self.complete_chunk_count {
                // The copy has no spare capacity.
                self.resident_chunks.push(chunk.clone());
            } else {
                self.file_ids
                    .push(write_versioned_file(&self.files, chunk)?);
            }
            self.complete_chunk_count += 1;
            chunk.clear();
        }
        self.incomplete_chunk.extend_from_slice(bytes);
        Ok(())
    }

    /// Returns the bytes from `offset` to the end of its chunk, or none if that is spilled.
    #[inline(always)]
    pub fn get_resident_bytes(&self, offset: usize) -> &[u8] {
        let chunk = match self.resident_chunks.get(offset / CHUNK_BYTES) {
            Some(chunk) => chunk,
            None if offset / CHUNK_BYTES == self.complete_chunk_count => &self.incomplete_chunk,
            None => return &[],
        };
        &chunk[offset % CHUNK_BYTES..]
    }

    /// Returns the bytes in `range`, which must not end after [`Self::size_bytes`].
    #[inline(always)]
    pub fn read_range(&self, range: Range<usize>) -> Result<Cow<'_, [u8]>> {
        match self.get_resident_bytes(range.start).get(..range.len()) {
            Some(bytes) => Ok(Cow::Borrowed(bytes)),
            None => self.copy_range(range).map(Cow::Owned),
        }
    }

    /// Returns the file of each complete chunk, and the incomplete chunk.
    pub fn write_checkpoint(&mut self) -> Result<(&[FileId], &[u8])> {
        for chunk in self.resident_chunks.iter().skip(self.file_ids.len()) {
            self.file_ids
                .push(write_versioned_file(&self.files, chunk)?);
        }
        Ok((&self.file_ids, &self.incomplete_chunk))
    }

    /// Releases the chunks that exceed `limit_bytes` of memory.
    pub fn spill_chunks(&mut self, limit_bytes: usize) -> Result<()> {
        let max_count = limit_bytes.saturating_sub(self.incomplete_chunk.len()) / CHUNK_BYTES;
        if self.resident_chunks.len() > max_count {
            if self.resident_chunks.len() > self.file_ids.len() {
                self.write_checkpoint()?;
            }
            self.resident_chunks.truncate(max_count);
        }
        Ok(())
    }

    /// Loads one spilled chunk if `limit_bytes` has room for it, and returns whether it did.
    pub fn load_chunk(&mut self, limit_bytes: usize) -> Result<bool> {
        // The margin keeps a small decrease of the limit from spilling the chunk again.
        let has_room = self.get_memory_bytes() + CHUNK_BYTES <= limit_bytes / 8 * 7;
        let Some(&id) = (self.file_ids.get(self.resident_chunks.len())).filter(|_| has_room) else {
            return Ok(false);
        };
        let mut chunk = Vec::new();
        read_versioned_file(&self.files, id, &mut chunk)?;
        if chunk.len() != CHUNK_BYTES {
            let reason = format!(
                "row chunk has {} bytes, expected {CHUNK_BYTES}",
                chunk.len()
            );
            return Err(StorageError::corrupt(self.files.directory(), reason));
        }
        self.resident_chunks.push(chunk);
        Ok(true)
    }

    #[cold]
    fn copy_range(&self, mut range: Range<usize>) -> Result<Vec<u8>> {
        let mut output = Vec::with_capacity(range.len());
        while !range.is_empty() {
            let size_bytes = range.len().min(CHUNK_BYTES - range.start % CHUNK_BYTES);
            match self.get_resident_bytes(range.start).get(..size_bytes) {
                Some(bytes) => output.extend_from_slice(bytes),
                None => self.read_spilled(range.start, size_bytes, &mut output)?,
            }
            range.start += size_bytes;
        }
        Ok(output)
    }

    fn read_spilled(&self, offset: usize, size_bytes: usize, output: &mut Vec<u8>) -> Result<()> {
        let (chunk_index, mut readers) = (offset / CHUNK_BYTES, self.readers.borrow_mut());
        readers.resize(MAX_OPEN_FILE_COUNT, None);
        let cached = &mut readers[chunk_index % MAX_OPEN_FILE_COUNT];
        let reader = match cached.take() {
            Some((cached_index, reader)) if cached_index == chunk_index => reader,
            _ => self.files.open_file(self.file_ids[chunk_index])?,
        };
        let (_, reader) = cached.insert((chunk_index, reader));
        let file_offset = VERSION_SIZE_BYTES + (offset % CHUNK_BYTES) as u64;
        reader.read_into_vec(file_offset, size_bytes as u64, output)
    }
}
