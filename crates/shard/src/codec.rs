//! Primitives of the packed formats of this crate.
//!
//! A varint is little-endian, and its low 3 bits hold its size in bytes minus 1. Unlike LEB128, it
//! is encoded and decoded without a data-dependent branch.

const SIZE_BITS: u32 = 3;

/// Appends `value`, which must be below 2^61.
#[inline]
pub(crate) fn write_varint(output: &mut Vec<u8>, value: u64) {
    assert!(value.leading_zeros() >= SIZE_BITS, "varint exceeds 61 bits");
    let extra_bytes = (value << SIZE_BITS | 1).ilog2() / 8;
    let end = output.len() + 1 + extra_bytes as usize;
    output.extend_from_slice(&(value << SIZE_BITS | u64::from(extra_bytes)).to_le_bytes());
    output.truncate(end);
}

/// Appends the length of `bytes` as a varint, then `bytes`.
#[inline]
pub(crate) fn write_prefixed(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// The unread part of an input. Every method returns `None` if the input is too short.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn read_u8(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Option<&'a [u8; N]> {
        let (array, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(array)
    }

    #[inline]
    pub fn read_bytes(&mut self, size_bytes: usize) -> Option<&'a [u8]> {
        self.0.split_off(..size_bytes)
    }

    /// Reads a varint. Also returns `None` if it does not fit in `T`.
    #[inline]
    pub fn read_varint<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let word = u64::from_le_bytes(match self.0.first_chunk() {
            Some(word) => *word,
            None => pad_word(self.0),
        });
        let extra_bytes = (word & 7) as usize;
        self.read_bytes(1 + extra_bytes)?;
        T::try_from((word & u64::MAX >> (56 - 8 * extra_bytes)) >> SIZE_BITS).ok()
    }

    /// Reads the output of [`write_prefixed`].
    #[inline]
    pub fn read_prefixed(&mut self) -> Option<&'a [u8]> {
        let size_bytes = self.read_varint()?;
        self.read_bytes(size_bytes)
    }

    /// Reads entries up to the first that `read_entry` rejects, which stays unread. So the input
    /// was well-formed if the reader is empty afterwards.
    #[inline]
    pub fn read_entries<T>(
        &mut self,
        read_entry: impl Fn(&mut Self) -> Option<T>,
    ) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || {
            let mut reader = *self;
            let entry = read_entry(&mut reader)?;
            *self = reader;
            Some(entry)
        })
    }

    /// Returns whether the input is a whole number of entries that `read_entry` accepts.
    pub fn is_sequence_of<T>(mut self, read_entry: impl Fn(&mut Self) -> Option<T>) -> bool {
        self.read_entries(read_entry).for_each(drop);
        self.is_empty()
    }
}

#[cold]
fn pad_word(bytes: &[u8]) -> [u8; 8] {
    let mut word = [0; 8];
    word[..bytes.len()].copy_from_slice(bytes);
    word
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varint_round_trips_at_every_size_boundary() {
        for value in (0..61).flat_map(|shift| [(1u64 << shift) - 1, 1 << shift]) {
            let mut encoded = Vec::new();
            write_varint(&mut encoded, value);
            let truncated = &encoded[..encoded.len() - 1];
            assert_eq!(Reader(truncated).read_varint::<u64>(), None);
            assert_eq!(Reader(&encoded).read_varint(), Some(value));

            encoded.extend([0xff; 8]);
            let mut reader = Reader(&encoded);
            assert_eq!(reader.read_varint(), Some(value));
            assert_eq!(reader.0, [0xff; 8]);
        }
    }
}
