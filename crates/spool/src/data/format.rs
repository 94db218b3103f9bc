//! The bytes of a spool file, which are the same on every relay that holds it.
//!
//! ```text
//! file  = "ASTS" || u32le(version) || key || u32le(len(header)) || header || u32le(CRC-32) || body
//! block = u32le(len(ciphertext)) || AES-128-GCM(key, nonce = offset of the block, lp(envelope)...)
//! ```
//!
//! [`Layout`] describes the body. Each file has its own key. Overwriting it makes the blocks that a
//! deletion frees unreadable.

use std::borrow::Cow;
use std::ops::Range;
use std::path::PathBuf;
use std::{fmt, io};

use asterism_protocol::{Epoch, parse_batch};
use asterism_storage::{DIRECT_IO_ALIGNMENT_BYTES, File};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, Tag, UnboundKey};
use aws_lc_rs::hmac;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::PooledBuffer;
use crate::window::Window;

pub(super) const DIRECTORY: &str = "spool";
/// The bytes up to the end of the key.
pub(super) const KEY_END_OFFSET: usize = 24;
/// The length prefix and the authentication tag.
pub(super) const BLOCK_OVERHEAD_BYTES: usize = 4 + 16;

const MAGIC: &[u8; 4] = b"ASTS";
const FORMAT_VERSION: u32 = 2;
const KEY_OFFSET: usize = 8;
const HEADER_OFFSET: usize = KEY_END_OFFSET + 4;

/// A random name that is never reused. Only the process that drew it writes new envelopes under it,
/// so an ID with an envelope count identifies content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FileId {
    pub epoch: Epoch,
    pub suffix: [u8; 16],
}

impl FileId {
    pub fn to_path(self) -> PathBuf {
        [DIRECTORY, &self.to_string()].iter().collect()
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}-{:032x}",
            self.epoch,
            u128::from_be_bytes(self.suffix)
        )
    }
}

/// The first `envelope_count` envelopes of a file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FilePrefix {
    pub id: FileId,
    pub envelope_count: u32,
}

/// Envelopes of a file. Those before `indexes` are released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FileRange {
    pub id: FileId,
    pub indexes: Range<u32>,
}

impl FileRange {
    pub fn to_prefix(&self) -> FilePrefix {
        FilePrefix {
            id: self.id,
            envelope_count: self.indexes.end,
        }
    }
}

/// A file has the envelopes of one pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pool {
    pub epoch: Epoch,
    pub is_repeat: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub pool: Pool,
    /// `None` in format version 1.
    pub window: Option<Window>,
    /// The relays that may hold the file: its writer, and that one's successors. Empty in version 1.
    pub replicas: Vec<String>,
    pub layout: Layout,
    /// A hash of the file's key, so that it needs no bytes of its own and is erased with the key.
    #[serde(skip)]
    pub departure_seed: [u8; 32],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Layout {
    /// One block per commit, each padded to the end of its page.
    Journal,
    /// A trim mark, and then `blocks` in reverse order, so that truncation frees the released ones.
    Segment {
        blocks: Vec<BlockSize>,
        /// The files whose envelopes it contains.
        inputs: Vec<FileRange>,
    },
    /// A file of format version 1: blocks without padding. The mixer replaces it like a journal.
    #[serde(skip)]
    Version1 { envelope_count: Option<u32> },
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BlockSize {
    pub envelope_count: u16,
    pub plaintext_bytes: u32,
}

impl Header {
    /// Returns `None` for a journal, because it grows.
    pub fn count_envelopes(&self) -> Option<u32> {
        match &self.layout {
            Layout::Journal => None,
            Layout::Segment { blocks, .. } => {
                let counts = blocks.iter().map(|block| block.envelope_count.into());
                Some(counts.fold(0, u32::saturating_add))
            }
            Layout::Version1 { envelope_count } => *envelope_count,
        }
    }

    pub(super) fn encode(&self, key: &[u8; 16]) -> Vec<u8> {
        let header = postcard::to_stdvec(self).expect("no file is written in version 1");
        let length = (header.len() as u32).to_le_bytes();
        let mut bytes = [
            MAGIC,
            &FORMAT_VERSION.to_le_bytes()[..],
            key,
            &length,
            &header,
        ]
        .concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    fn decode(version: u32, bytes: &[u8]) -> Result<Self, ReadError> {
        let header = match version {
            FORMAT_VERSION => postcard::from_bytes(bytes),
            1 => postcard::from_bytes(bytes).map(|(pool, envelope_count)| Self {
                pool,
                window: None,
                replicas: Vec::new(),
                layout: Layout::Version1 { envelope_count },
                departure_seed: [0; 32],
            }),
            _ => return Err(ReadError::Version(version)),
        };
        header.map_err(|_| ReadError::Damaged)
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ReadError {
    #[error("{0}")]
    Io(io::Error),
    /// `EIO`, which is a bad sector or an outage of the storage.
    #[error("{0}")]
    Unreadable(io::Error),
    #[error("the file is missing or truncated, or fails a checksum")]
    Damaged,
    #[error("its format version is {0}, expected at most {FORMAT_VERSION}")]
    Version(u32),
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound => Self::Damaged,
            _ => Self::Io(error),
        }
    }
}

/// Returns whether a read has failed with `EIO`, as that of a bad sector does.
pub(super) fn is_media_error(error: &io::Error) -> bool {
    error.raw_os_error() == Some(5)
}

pub(super) fn read_exactly(
    file: &dyn File,
    offset: u64,
    buffer: &mut [u8],
) -> Result<(), ReadError> {
    match file.read_at(offset, buffer) {
        Err(error) if is_media_error(&error) => Err(ReadError::Unreadable(error)),
        result => Ok(result?),
    }
}

/// Builds whole pages of a file in aligned memory, which the disk and the network use uncopied.
pub(super) struct PageEncoder<'a> {
    cipher: &'a LessSafeKey,
    file_offset: u64,
    buffer: PooledBuffer,
}

impl<'a> PageEncoder<'a> {
    /// Starts with `prefix`, and reserves memory for blocks of `capacity_bytes` in all.
    pub fn new(
        cipher: &'a LessSafeKey,
        file_offset: u64,
        prefix: &[u8],
        capacity_bytes: usize,
    ) -> Self {
        let size_bytes =
            (prefix.len() + capacity_bytes).next_multiple_of(DIRECT_IO_ALIGNMENT_BYTES);
        let mut buffer = PooledBuffer::new(size_bytes, 0);
        buffer.extend_from_slice(prefix);
        Self {
            cipher,
            file_offset,
            buffer,
        }
    }

    /// Appends a block whose plaintext `write_batch` appends to the vector, and returns its tag.
    pub fn append_block(&mut self, write_batch: impl FnOnce(&mut Vec<u8>)) -> Tag {
        let nonce = build_nonce(self.file_offset + self.buffer.as_ref().len() as u64);
        let memory = &mut self.buffer.memory;
        let index = memory.len();
        memory.extend([0; 4]);
        write_batch(memory);
        let plaintext = &mut memory[index + 4..];
        let tag = (self.cipher).seal_in_place_separate_tag(nonce, Aad::empty(), plaintext);
        let tag = tag.expect("a block is below the input limit of AES-GCM");
        memory.extend(tag.as_ref());
        let length = (memory.len() - index - 4) as u32;
        memory[index..index + 4].copy_from_slice(&length.to_le_bytes());
        tag
    }

    /// Pads the last page with `padding_byte`, and ends it with `suffix`.
    pub fn into_pages(mut self, padding_byte: u8, suffix: &[u8]) -> Bytes {
        let size_bytes = self.buffer.as_ref().len() + suffix.len();
        let padding_bytes = size_bytes.next_multiple_of(DIRECT_IO_ALIGNMENT_BYTES) - size_bytes;
        self.buffer.append_zeros(padding_bytes).fill(padding_byte);
        self.buffer.extend_from_slice(suffix);
        self.buffer.into()
    }
}

/// A file on a disk, or in memory.
pub(crate) trait Source {
    fn read_range(&self, offset: u64, size_bytes: usize) -> Result<Cow<'_, [u8]>, ReadError>;

    fn read_u32(&self, offset: u64) -> Result<u32, ReadError> {
        let bytes = self.read_range(offset, 4)?;
        Ok(u32::from_le_bytes(
            *bytes.first_chunk().expect("the range has 4 bytes"),
        ))
    }
}

impl Source for dyn File {
    fn read_range(&self, offset: u64, size_bytes: usize) -> Result<Cow<'_, [u8]>, ReadError> {
        // A damaged length field must not cause a large allocation.
        if size_bytes > crate::MAX_PEER_REQUEST_BYTES {
            return Err(ReadError::Damaged);
        }
        let mut buffer = vec![0; size_bytes];
        read_exactly(self, offset, &mut buffer)?;
        Ok(buffer.into())
    }
}

impl Source for [u8] {
    fn read_range(&self, offset: u64, size_bytes: usize) -> Result<Cow<'_, [u8]>, ReadError> {
        let range = self
            .get(offset as usize..)
            .and_then(|rest| rest.get(..size_bytes));
        range.map(Cow::from).ok_or(ReadError::Damaged)
    }
}

/// The bytes of a file from `offset` on.
pub(super) struct FilePart<'a> {
    pub offset: u64,
    pub bytes: &'a [u8],
}

impl Source for FilePart<'_> {
    fn read_range(&self, offset: u64, size_bytes: usize) -> Result<Cow<'_, [u8]>, ReadError> {
        let offset = offset.checked_sub(self.offset).ok_or(ReadError::Damaged)?;
        self.bytes.read_range(offset, size_bytes)
    }
}

/// Decrypts the blocks of a file. It holds no descriptor, because thousands exist at once.
pub(crate) struct FileDecoder {
    pub(super) cipher: LessSafeKey,
    pub header: Header,
    pub body_offset: u64,
}

impl FileDecoder {
    pub fn open(source: &(impl Source + ?Sized)) -> Result<Self, ReadError> {
        let size_bytes = HEADER_OFFSET + source.read_u32(KEY_END_OFFSET as u64)? as usize + 4;
        let bytes = Zeroizing::new(source.read_range(0, size_bytes)?.into_owned());
        let (content, checksum) = bytes.split_last_chunk().ok_or(ReadError::Damaged)?;
        if !content.starts_with(MAGIC) || crc32fast::hash(content).to_le_bytes() != *checksum {
            return Err(ReadError::Damaged);
        }
        let version = content.read_u32(MAGIC.len() as u64)?;
        let key = &content[KEY_OFFSET..KEY_END_OFFSET];
        Ok(Self {
            cipher: create_cipher(key),
            header: Header {
                departure_seed: derive_departure_seed(key),
                ..Header::decode(version, &content[HEADER_OFFSET..])?
            },
            body_offset: size_bytes as u64,
        })
    }

    /// Returns the plaintext of the block at `offset`, whose framing [`split_batch`] may rely on.
    pub fn read_block(
        &self,
        source: &(impl Source + ?Sized),
        offset: u64,
    ) -> Result<Bytes, ReadError> {
        let length = source.read_u32(offset)? as usize;
        self.decrypt_block(offset, &source.read_range(offset + 4, length)?)
    }

    /// Like [`Self::read_block`], for the `block` that follows the length prefix at `offset`.
    pub fn decrypt_block(&self, offset: u64, block: &[u8]) -> Result<Bytes, ReadError> {
        let (ciphertext, tag) = block.split_last_chunk::<16>().ok_or(ReadError::Damaged)?;
        let mut plaintext = PooledBuffer::with_stale_content(ciphertext.len());
        let (nonce, output) = (build_nonce(offset), plaintext.as_mut());
        (self
            .cipher
            .open_separate_gather(nonce, Aad::empty(), ciphertext, tag, output))
        .map_err(|_| ReadError::Damaged)?;
        parse_batch(output).map_err(|_| ReadError::Damaged)?;
        Ok(plaintext.into())
    }
}

/// Iterates over the envelopes of a block or of a prepared upload.
pub(super) fn split_batch(batch: &Bytes) -> impl Iterator<Item = &[u8]> {
    parse_batch(batch).expect("the spool has written or checked the framing")
}

pub(super) fn create_cipher(key: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("the key has 16 bytes"))
}

pub(super) fn derive_departure_seed(key: &[u8]) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), b"departures");
    tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn build_nonce(offset: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
