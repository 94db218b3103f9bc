//! Buffered decoding of a range of a run's extents.

use std::ops::Range;

use asterism_storage::{BlockReader, Result, StorageError};

use super::ExtentHeader;

pub(crate) struct Cursor {
    file: BlockReader,
    /// The logical offset of the next byte to decode. Assigning to it seeks without I/O.
    pub offset: u64,
    end_offset: u64,
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// The preferred size of a read.
    read_bytes: usize,
}

impl Cursor {
    pub(super) fn new(file: BlockReader, offsets: Range<u64>, read_bytes: usize) -> Self {
        let end_offset = offsets.end.min(file.size_bytes());
        Self {
            file,
            offset: offsets.start,
            end_offset,
            buffer: Vec::new(),
            buffer_offset: 0,
            read_bytes,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.buffer.capacity()
    }

    /// Starts the device read for the first buffer without waiting for it.
    pub fn prefetch_buffer(&self) {
        self.file.prefetch_range(
            self.offset,
            self.get_remaining_bytes().min(self.read_bytes as u64),
        );
    }

    /// Decodes an extent header and advances to its payload. Returns `None` at the end.
    #[inline]
    pub fn read_header(&mut self) -> Result<Option<ExtentHeader>> {
        let remaining_bytes = self.get_remaining_bytes();
        if remaining_bytes == 0 {
            return Ok(None);
        }
        let max_header_bytes = remaining_bytes.min(ExtentHeader::MAX_ENCODED_BYTES as u64);
        let start_offset = self.offset;
        match ExtentHeader::decode(self.read_exact(max_header_bytes as usize)?) {
            Some((header, header_bytes))
                if header.payload_bytes <= remaining_bytes - header_bytes as u64 =>
            {
                self.offset = start_offset + header_bytes as u64;
                Ok(Some(header))
            }
            _ => Err(self.create_error("invalid extent header")),
        }
    }

    /// Decodes one record of a payload.
    #[inline]
    pub fn read_record(&mut self) -> Result<&[u8]> {
        let size = self.read_exact(2)?;
        let size_bytes = u16::from_le_bytes([size[0], size[1]]);
        self.read_exact(size_bytes.into())
    }

    #[inline]
    pub fn read_exact(&mut self, size_bytes: usize) -> Result<&[u8]> {
        let end_offset = self.offset + size_bytes as u64;
        if self.offset < self.buffer_offset
            || end_offset > self.buffer_offset + self.buffer.len() as u64
        {
            self.fill_buffer(size_bytes)?;
        }
        let start = (self.offset - self.buffer_offset) as usize;
        self.offset = end_offset;
        Ok(&self.buffer[start..][..size_bytes])
    }

    #[cold]
    pub fn create_error(&self, reason: &str) -> StorageError {
        StorageError::corrupt(
            self.file.path(),
            format!("{reason} at offset {}", self.offset),
        )
    }

    fn fill_buffer(&mut self, required_bytes: usize) -> Result<()> {
        let size_bytes = self
            .get_remaining_bytes()
            .min(required_bytes.max(self.read_bytes) as u64);
        if size_bytes < required_bytes as u64 {
            return Err(self.create_error("truncated record"));
        }
        self.buffer.clear();
        self.buffer_offset = self.offset;
        self.file
            .read_into_vec(self.offset, size_bytes, &mut self.buffer)
    }

    fn get_remaining_bytes(&self) -> u64 {
        self.end_offset.saturating_sub(self.offset)
    }
}
