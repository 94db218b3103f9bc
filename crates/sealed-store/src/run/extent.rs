//! The header of an extent, which holds all records of one group in one run.

use crate::group_key::Key;

/// Encoded as the key and three varints.
#[derive(Clone, Copy, Default)]
pub(crate) struct ExtentHeader {
    pub key: Key,
    pub record_count: u64,
    pub share_count: u64,
    pub payload_bytes: u64,
}

impl ExtentHeader {
    pub const MAX_ENCODED_BYTES: usize = size_of::<Key>() + 3 * 10;

    #[inline]
    pub fn encode<'a>(&self, buffer: &'a mut [u8; Self::MAX_ENCODED_BYTES]) -> &'a [u8] {
        let (key, rest) = buffer.split_at_mut(size_of::<Key>());
        key.copy_from_slice(&self.key.to_le_bytes());
        let counts = (self.record_count, self.share_count, self.payload_bytes);
        let counts_bytes = postcard::to_slice(&counts, rest)
            .expect("a varint has at most 10 bytes")
            .len();
        &buffer[..size_of::<Key>() + counts_bytes]
    }

    /// Returns the header at the start of `bytes` and its encoded size.
    #[inline]
    pub fn decode(bytes: &[u8]) -> Option<(Self, usize)> {
        let (key, rest) = bytes.split_first_chunk()?;
        let ((record_count, share_count, payload_bytes), rest) =
            postcard::take_from_bytes(rest).ok()?;
        let header = Self {
            key: Key::from_le_bytes(*key),
            record_count,
            share_count,
            payload_bytes,
        };
        (share_count <= record_count && record_count <= payload_bytes)
            .then_some((header, bytes.len() - rest.len()))
    }

    /// Returns the size of the header and the payload.
    pub fn get_extent_bytes(&self) -> u64 {
        self.encode(&mut [0; _]).len() as u64 + self.payload_bytes
    }

    /// Returns the header of the concatenation of this extent and `other`.
    pub fn concatenate(self, other: &Self) -> Self {
        Self {
            key: other.key,
            record_count: self.record_count + other.record_count,
            share_count: self.share_count + other.share_count,
            payload_bytes: self.payload_bytes + other.payload_bytes,
        }
    }
}
