//! Shuffled files that shrink as their envelopes leave.
//!
//! The body starts with a *trim mark*, `u32le(count) || u32le(CRC-32)`. It tells the removal of the
//! first `count` envelopes from a truncation by damage.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use asterism_storage::{DIRECT_IO_ALIGNMENT_BYTES, Disk, File};
use bytes::Bytes;

use super::format::{BLOCK_OVERHEAD_BYTES, BlockSize, Source, read_exactly, split_batch};
use super::{Batches, FileDecoder, FileId, FilePrefix, Layout, PooledBuffer, ReadError};

/// The unit of decryption and of damage.
pub(crate) const BLOCK_SIZE_BYTES: u32 = 16 << 10;
/// With the padding for its alignment, a read fills a buffer of 128 KiB.
const READ_SIZE_BYTES: u64 = (128 << 10) - PAGE_BYTES;
const PAGE_BYTES: u64 = DIRECT_IO_ALIGNMENT_BYTES as u64;
const TRIM_MARK_BYTES: usize = 8;

/// The errors for which a read leaves out envelopes instead of failing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SkipPolicy {
    Never,
    Damaged,
    DamagedOrUnreadable,
}

impl SkipPolicy {
    pub(super) fn skips_error(self, error: &ReadError) -> bool {
        match error {
            ReadError::Damaged => self != Self::Never,
            ReadError::Unreadable(_) => self == Self::DamagedOrUnreadable,
            _ => false,
        }
    }
}

pub(super) fn get_stored_bytes(block: &BlockSize) -> usize {
    BLOCK_OVERHEAD_BYTES + block.plaintext_bytes as usize
}

/// Returns the pages of a segment, after reading each envelope that it should still have. It uses the
/// reader of the deliveries, so a segment that passes can be delivered.
pub(crate) fn read_segment(disk: &dyn Disk, id: FileId) -> Result<Bytes, ReadError> {
    let file = disk.open_file(&id.to_path())?;
    let mut reader = SegmentReader::new(FileDecoder::open(&*file)?);
    let trimmed_count = read_trim_mark(&reader.decoder, &*file)?;
    let pages = file.read_range(0, reader.get_trimmed_size(trimmed_count) as usize)?;
    let pages = Bytes::from(pages.into_owned());
    reader.buffer.pages = pages.clone();
    let blocks = (reader.blocks.iter()).filter(|block| block.indexes.end > trimmed_count);
    for block in Vec::from_iter(blocks.cloned()) {
        // The reader takes the length from the header, but a peer of an earlier release checks this one.
        if pages.read_u32(block.offset)? as usize != block.size_bytes - 4 {
            return Err(ReadError::Damaged);
        }
        let (open_file, output) = (|| Ok(file.clone()), &mut Batches::default());
        reader.read_envelopes(open_file, block.indexes, SkipPolicy::Never, output)?;
    }
    Ok(pages)
}

/// Frees the blocks within the `released` prefix, and returns the new size.
pub(crate) fn trim_segment(disk: &dyn Disk, released: FilePrefix) -> io::Result<u64> {
    let file = disk.open_file(&released.id.to_path())?;
    let reader = SegmentReader::new(FileDecoder::open(&*file).map_err(io::Error::other)?);
    file.write_at(
        reader.decoder.body_offset,
        &encode_trim_mark(released.envelope_count),
    )?;
    file.sync()?;
    let size_bytes = reader.get_trimmed_size(released.envelope_count);
    file.set_size(size_bytes).map(|()| size_bytes)
}

/// Returns 0 for a torn or damaged mark.
pub(crate) fn read_trim_mark(
    decoder: &FileDecoder,
    source: &(impl Source + ?Sized),
) -> Result<u32, ReadError> {
    let mark = source.read_range(decoder.body_offset, TRIM_MARK_BYTES)?;
    let count = mark.read_u32(0)?;
    Ok(if *mark == encode_trim_mark(count) {
        count
    } else {
        0
    })
}

pub(super) fn encode_trim_mark(count: u32) -> Vec<u8> {
    [count, crc32fast::hash(&count.to_le_bytes())]
        .map(u32::to_le_bytes)
        .concat()
}

/// Reads ascending ranges of a segment's envelopes, and each block once.
pub(crate) struct SegmentReader {
    decoder: FileDecoder,
    /// The blocks from the current one on.
    blocks: VecDeque<Block>,
    /// The unread plaintext of the current block, and the index of its first envelope.
    remainder: Option<(Bytes, u32)>,
    buffer: ReadBuffer,
}

/// The pages of the last read. A step visits hundreds of segments, so each read must serve many steps.
#[derive(Default)]
struct ReadBuffer {
    offset: u64,
    pages: Bytes,
}

#[derive(Clone)]
struct Block {
    indexes: Range<u32>,
    offset: u64,
    size_bytes: usize,
}

impl SegmentReader {
    pub fn new(decoder: FileDecoder) -> Self {
        let mut blocks = VecDeque::new();
        if let Layout::Segment { blocks: sizes, .. } = &decoder.header.layout {
            let mut offset = decoder.body_offset + TRIM_MARK_BYTES as u64;
            let mut end_index = decoder.header.count_envelopes().unwrap_or(0);
            for size in sizes.iter().rev() {
                let indexes = end_index.saturating_sub(size.envelope_count.into())..end_index;
                let size_bytes = get_stored_bytes(size);
                end_index = indexes.start;
                blocks.push_front(Block {
                    indexes,
                    offset,
                    size_bytes,
                });
                offset += size_bytes as u64;
            }
        }
        Self {
            decoder,
            blocks,
            remainder: None,
            buffer: ReadBuffer::default(),
        }
    }

    /// Appends batches with the envelopes at `indexes`, which must follow those of the last call, to
    /// `output`. Most calls find them in memory, and do not call `open_file`.
    pub fn read_envelopes(
        &mut self,
        open_file: impl Fn() -> io::Result<Arc<dyn File>>,
        mut indexes: Range<u32>,
        skip_policy: SkipPolicy,
        output: &mut Batches,
    ) -> Result<(), ReadError> {
        while !indexes.is_empty() {
            let block = self.blocks.front().ok_or(ReadError::Damaged)?;
            if block.indexes.end <= indexes.start {
                (_, self.remainder) = (self.blocks.pop_front(), None);
                continue;
            }
            let mut read_batch = || {
                let (offset, size_bytes) = (block.offset + 4, block.size_bytes - 4);
                let ciphertext = self.buffer.read_range(&open_file, offset, size_bytes)?;
                let batch = (self.decoder).decrypt_block(block.offset, ciphertext)?;
                // Otherwise a delivery would release envelopes that it has not sent.
                match split_batch(&batch).count() == block.indexes.len() {
                    true => Ok(batch),
                    false => Err(ReadError::Damaged),
                }
            };
            let (mut batch, first_index) = match self.remainder.take() {
                Some(remainder) => remainder,
                None => match read_batch() {
                    Err(error) if skip_policy.skips_error(&error) => (Bytes::new(), indexes.start),
                    result => (result?, block.indexes.start),
                },
            };
            let skipped_count = (indexes.start.checked_sub(first_index))
                .expect("a reader is dropped when its envelopes are not released");
            let end_index = indexes.end.min(block.indexes.end);
            split_off_count(&mut batch, skipped_count);
            output.push_batch(split_off_count(&mut batch, end_index - indexes.start));
            self.remainder = (end_index < block.indexes.end).then_some((batch, end_index));
            indexes.start = end_index;
        }
        Ok(())
    }

    /// Returns the size of the file without the blocks of its first `count` envelopes.
    pub(super) fn get_trimmed_size(&self, count: u32) -> u64 {
        let block = self.blocks.iter().find(|block| block.indexes.end > count);
        let empty_size_bytes = self.decoder.body_offset + TRIM_MARK_BYTES as u64;
        let size_bytes = block.map_or(empty_size_bytes, |block| {
            block.offset + block.size_bytes as u64
        });
        size_bytes.next_multiple_of(PAGE_BYTES)
    }
}

/// Removes and returns the first `envelope_count` envelopes of `batch`.
fn split_off_count(batch: &mut Bytes, envelope_count: u32) -> Bytes {
    if envelope_count == 0 {
        return Bytes::new();
    }
    let envelopes = split_batch(batch).take(envelope_count as usize);
    let size_bytes = envelopes.map(|envelope| 2 + envelope.len()).sum();
    batch.split_to(size_bytes)
}

impl ReadBuffer {
    /// Also reads the preceding pages, because the next blocks are there.
    fn read_range(
        &mut self,
        open_file: impl Fn() -> io::Result<Arc<dyn File>>,
        offset: u64,
        size_bytes: usize,
    ) -> Result<&[u8], ReadError> {
        // A block size from a damaged header must not cause a large allocation.
        if size_bytes > crate::MAX_PEER_REQUEST_BYTES {
            return Err(ReadError::Damaged);
        }
        let end_offset = (offset + size_bytes as u64).next_multiple_of(PAGE_BYTES);
        if offset < self.offset || end_offset > self.offset + self.pages.len() as u64 {
            let start_offset =
                (offset - offset % PAGE_BYTES).min(end_offset.saturating_sub(READ_SIZE_BYTES));
            let read_bytes = (end_offset - start_offset) as usize;
            let mut buffer = PooledBuffer::with_stale_content(read_bytes);
            let file = open_file()?;
            file.enable_direct_io();
            read_exactly(&*file, start_offset, buffer.as_mut())?;
            (self.offset, self.pages) = (start_offset, buffer.into());
        }
        Ok(&self.pages[(offset - self.offset) as usize..][..size_bytes])
    }
}

#[cfg(test)]
mod tests {
    use asterism_protocol::Epoch;
    use asterism_storage::MemoryDisk;

    use super::*;
    use crate::data::directory::create_file;
    use crate::data::format::{PageEncoder, create_cipher};
    use crate::data::{Header, Pool};

    /// Stores a block with two envelopes of 3 bytes, under a header with a valid checksum and `size`.
    /// Returns whether the verification and a delivery succeed.
    fn check_segment(size: BlockSize) -> (bool, bool) {
        let (key, epoch, disk) = ([1; 16], Epoch::new(0), MemoryDisk::new(0));
        let header = Header {
            pool: Pool {
                epoch,
                is_repeat: false,
            },
            window: None,
            replicas: Vec::new(),
            layout: Layout::Segment {
                blocks: vec![size],
                inputs: Vec::new(),
            },
            departure_seed: [0; 32],
        };
        let (cipher, prefix) = (create_cipher(&key), header.encode(&key));
        let mut encoder = PageEncoder::new(&cipher, 0, &[prefix, encode_trim_mark(0)].concat(), 64);
        _ = encoder.append_block(|batch| {
            (0..2).for_each(|_| asterism_protocol::append_to_batch(batch, b"abc"))
        });
        let id = FileId { epoch, suffix: key };
        disk.create_directory("spool".as_ref()).unwrap();
        create_file(&disk, id, &encoder.into_pages(0, &[])).unwrap();
        let file = disk.open_file(&id.to_path()).unwrap();
        let result = SegmentReader::new(FileDecoder::open(&*file).unwrap()).read_envelopes(
            || Ok(file.clone()),
            0..size.envelope_count.into(),
            SkipPolicy::Never,
            &mut Batches::default(),
        );
        (read_segment(&disk, id).is_ok(), result.is_ok())
    }

    #[test]
    fn segment_is_verified_and_readable_only_if_its_header_describes_its_blocks() {
        for (envelope_count, plaintext_bytes) in [(2, 10), (2, 9), (2, 11), (1, 10), (3, 10)] {
            let size = BlockSize {
                envelope_count,
                plaintext_bytes,
            };
            let expected = (envelope_count, plaintext_bytes) == (2, 10);
            assert_eq!(check_segment(size), (expected, expected), "{size:?}");
        }
    }

    #[test]
    fn fuzzed_segment_with_a_wrong_block_size_fails_its_verification() {
        crate::fuzzing::check_file(include_bytes!("../../tests/fixtures/wrong_block_size"));
    }
}
