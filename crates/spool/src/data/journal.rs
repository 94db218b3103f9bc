//! Files that grow by one block per commit.
//!
//! ```text
//! commit = block || padding || footer || END_MARKER
//! footer = u32le(envelopes of the journal so far) || u32le(CRC-32 of the name, the size and that count)
//! ```
//!
//! Release 0.3.0 has padding instead of the footer, and so does a commit that has no space for it.
//! Of several commits that a peer writes at once, only the last keeps its end marker.

use std::io;
use std::ops::Range;

use asterism_storage::{DIRECT_IO_ALIGNMENT_BYTES, Disk};
use aws_lc_rs::aead::LessSafeKey;
use bytes::Bytes;

use super::directory::{create_file, write_uncached};
use super::format::{BLOCK_OVERHEAD_BYTES, FilePart, PageEncoder, Source, create_cipher};
use super::{Batches, FileDecoder, FileId, FilePrefix, Header, Layout, PooledBuffer, ReadError};

/// The last bytes of each write. With nonzero padding, they show that all of it was written.
const END_MARKER: &[u8] = b"ASTS-END";
const FOOTER_BYTES: usize = 8;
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

    /// Returns the pages that append `batches` to the journal, which then holds `prefix`.
    pub fn encode_commit<'a>(
        &mut self,
        prefix: FilePrefix,
        batches: impl Iterator<Item = &'a Bytes> + Clone,
    ) -> Bytes {
        let block_bytes = BLOCK_OVERHEAD_BYTES + batches.clone().map(Bytes::len).sum::<usize>();
        let header = std::mem::take(&mut self.header);
        let mut encoder = PageEncoder::new(
            &self.cipher,
            self.size_bytes,
            &header,
            block_bytes + END_MARKER.len(),
        );
        _ = encoder.append_block(|block| batches.for_each(|batch| block.extend_from_slice(batch)));
        let used_bytes = header.len() + block_bytes + END_MARKER.len();
        let commit_bytes = used_bytes.next_multiple_of(DIRECT_IO_ALIGNMENT_BYTES);
        self.size_bytes += commit_bytes as u64;
        // A further page would move the next block.
        match commit_bytes - used_bytes {
            FOOTER_BYTES.. => encoder.into_pages(0xff, &encode_suffix(prefix, self.size_bytes)),
            _ => encoder.into_pages(0xff, END_MARKER),
        }
    }
}

/// Returns the footer and the end marker of a journal that holds `prefix` in `size_bytes`.
fn encode_suffix(prefix: FilePrefix, size_bytes: u64) -> Vec<u8> {
    let count = prefix.envelope_count.to_le_bytes();
    let content = [&prefix.id.suffix[..], &size_bytes.to_le_bytes(), &count].concat();
    [&count, &crc32fast::hash(&content).to_le_bytes(), END_MARKER].concat()
}

/// Returns the number of envelopes in the journal `id` if it ends with an intact footer. It needs
/// neither the header nor any block.
pub(crate) fn read_envelope_count(disk: &dyn Disk, id: FileId) -> Option<u32> {
    let file = disk.open_file(&id.to_path()).ok()?;
    let (size_bytes, suffix_bytes) = (file.get_size().ok()?, FOOTER_BYTES + END_MARKER.len());
    let offset = size_bytes.checked_sub(suffix_bytes as u64)?;
    let suffix = file.read_range(offset, suffix_bytes).ok()?;
    let envelope_count = suffix.read_u32(0).ok()?;
    let prefix = FilePrefix { id, envelope_count };
    (suffix == encode_suffix(prefix, size_bytes)).then_some(envelope_count)
}

/// Makes the commits in `parts` durable at `offset`, which is the size of the journal.
pub(crate) fn append_journal(
    disk: &dyn Disk,
    id: FileId,
    offset: u64,
    parts: &[Bytes],
) -> io::Result<()> {
    let pages = &join_commits(parts);
    if offset == 0 {
        return create_file(disk, id, pages);
    }
    let file = disk.open_file(&id.to_path())?;
    write_uncached(&*file, offset, pages)?;
    file.sync()
}

/// Returns the concatenation of `parts` with only its last end marker. A power loss can keep any of the
/// pages of one write, and a marker after a missing page would make that look like damage.
fn join_commits(parts: &[Bytes]) -> Bytes {
    let has_marker = |page: &[u8]| page.ends_with(END_MARKER);
    if let [pages] = parts
        && !(pages.chunks(DIRECT_IO_ALIGNMENT_BYTES).rev().skip(1)).any(has_marker)
    {
        return pages.clone();
    }
    let mut buffer = PooledBuffer::new(parts.iter().map(Bytes::len).sum(), 0);
    let start_index = buffer.memory.len();
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
    let pages = buffer.memory[start_index..].chunks_mut(DIRECT_IO_ALIGNMENT_BYTES);
    for page in pages.rev().skip(1).filter(|page| has_marker(page)) {
        page[DIRECT_IO_ALIGNMENT_BYTES - END_MARKER.len()..].fill(0xff);
    }
    buffer.into()
}

/// Returns the plaintext of the commits in `parts`, which start at `offset` of their journal, unless
/// one is invalid.
pub(crate) fn decrypt_commits(
    decoder: &FileDecoder,
    mut offset: u64,
    parts: &[Bytes],
) -> Option<Batches> {
    let mut batches = Batches::default();
    for bytes in parts {
        let (part, block_offset) = (FilePart { offset, bytes }, offset.max(decoder.body_offset));
        offset += bytes.len() as u64;
        if read_journal(decoder, &part, block_offset, &mut batches).ok()? != offset {
            return None;
        }
    }
    Some(batches)
}

/// Returns the first `size_bytes` of the journal `id`, if they are intact commits.
pub(crate) fn read_commits(disk: &dyn Disk, id: FileId, size_bytes: u64) -> Option<Bytes> {
    let file = disk.open_file(&id.to_path()).ok()?;
    let pages = Bytes::from(file.read_range(0, size_bytes as usize).ok()?.into_owned());
    decrypt_commits(
        &FileDecoder::open(&*pages).ok()?,
        0,
        std::slice::from_ref(&pages),
    )?;
    Some(pages)
}

/// Appends the batches from `offset` up to the first invalid block to `batches`, and returns the offset
/// of that block.
pub(super) fn read_journal(
    decoder: &FileDecoder,
    source: &(impl Source + ?Sized),
    mut offset: u64,
    batches: &mut Batches,
) -> Result<u64, ReadError> {
    let (marker_bytes, alignment_bytes) = match decoder.header.layout {
        Layout::Version1 { .. } => (0, 1),
        _ => (END_MARKER.len(), DIRECT_IO_ALIGNMENT_BYTES as u64),
    };
    loop {
        let batch = match decoder.read_block(source, offset) {
            Err(ReadError::Damaged) => return Ok(offset),
            result => result?,
        };
        offset += (BLOCK_OVERHEAD_BYTES + batch.len() + marker_bytes) as u64;
        offset = offset.next_multiple_of(alignment_bytes);
        batches.push_batch(batch);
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
    // A write starts only after the previous one is durable, so only the last one can be torn.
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
