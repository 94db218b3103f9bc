//! Files that grow by one block per commit.

use std::io;
use std::ops::Range;

use asterism_storage::{DIRECT_IO_ALIGNMENT_BYTES, Disk};
use aws_lc_rs::aead::LessSafeKey;
use bytes::Bytes;

use super::directory::{create_file, write_uncached};
use super::format::{BLOCK_OVERHEAD_BYTES, PageEncoder, Source, create_cipher};
use super::{FileDecoder, FileId, Header, Layout, ReadError};

/// The last bytes of each commit. With nonzero padding, they show that all of it was written.
const END_MARKER: &[u8] = b"ASTS-END";
/// The smallest unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

/// What follows the readable blocks of a file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tail {
    Intact,
    /// A commit that lacks its end or a sector, as after a power loss before its confirmation.
    Torn,
    /// A commit that was written completely, and may be confirmed.
    Damaged,
}

pub(crate) struct JournalEncoder {
    cipher: LessSafeKey,
    /// Empty after the first commit.
    header: Vec<u8>,
    size_bytes: u64,
}

impl JournalEncoder {
    pub fn new(header: &Header, key: &[u8; 16]) -> Self {
        Self {
            cipher: create_cipher(key),
            header: header.encode(key),
            size_bytes: 0,
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns the pages that append `batches` to the journal.
    pub fn encode_commit<'a>(&mut self, batches: impl Iterator<Item = &'a Bytes> + Clone) -> Bytes {
        let block_bytes = BLOCK_OVERHEAD_BYTES + batches.clone().map(Bytes::len).sum::<usize>();
        let header = std::mem::take(&mut self.header);
        let mut encoder = PageEncoder::new(
            &self.cipher,
            self.size_bytes,
            &header,
            block_bytes + END_MARKER.len(),
        );
        encoder.append_block(|block| batches.for_each(|batch| block.extend_from_slice(batch)));
        let pages = encoder.into_pages(0xff, END_MARKER);
        self.size_bytes += pages.len() as u64;
        pages
    }
}

/// Makes `pages` durable at `offset`, which is the size of the journal.
pub(crate) fn append_journal(
    disk: &dyn Disk,
    id: FileId,
    offset: u64,
    pages: &[u8],
) -> io::Result<()> {
    if offset == 0 {
        return create_file(disk, id, pages);
    }
    let file = disk.open_file(&id.to_path())?;
    write_uncached(&*file, offset, pages)?;
    file.sync()
}

/// Appends the batches before the first invalid block to `batches`, and returns the offset of that block.
pub(super) fn read_journal(
    decoder: &FileDecoder,
    source: &(impl Source + ?Sized),
    batches: &mut Vec<Bytes>,
) -> Result<u64, ReadError> {
    let (marker_bytes, alignment_bytes) = match decoder.header.layout {
        Layout::Version1 { .. } => (0, 1),
        _ => (END_MARKER.len(), DIRECT_IO_ALIGNMENT_BYTES as u64),
    };
    let mut offset = decoder.body_offset;
    loop {
        let batch = match decoder.read_block(source, offset) {
            Err(ReadError::Damaged) => return Ok(offset),
            result => result?,
        };
        offset += (BLOCK_OVERHEAD_BYTES + batch.len() + marker_bytes) as u64;
        offset = offset.next_multiple_of(alignment_bytes);
        batches.push(batch);
    }
}

/// Classifies `offsets`, which reach from the first unreadable block to the end of the journal.
pub(super) fn classify_tail(
    source: &(impl Source + ?Sized),
    offsets: Range<u64>,
) -> Result<Tail, ReadError> {
    if offsets.is_empty() {
        return Ok(Tail::Intact);
    }
    let start_offset = offsets.start - offsets.start % DIRECT_IO_ALIGNMENT_BYTES as u64;
    let bytes = source.read_range(start_offset, (offsets.end - start_offset) as usize)?;
    // A commit starts only after the previous one is durable, so only the last one can be torn.
    let mut pages = bytes.chunks(DIRECT_IO_ALIGNMENT_BYTES).rev();
    let is_complete = pages.next().is_some_and(|page| page.ends_with(END_MARKER))
        && !bytes.as_chunks().0.contains(&[0; SECTOR_BYTES]);
    Ok(
        match is_complete || pages.any(|page| page.ends_with(END_MARKER)) {
            true => Tail::Damaged,
            false => Tail::Torn,
        },
    )
}
