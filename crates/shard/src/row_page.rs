//! A packed list of published rows.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::codec::{Reader, write_prefixed, write_varint};

/// Rows of one shard with distinct keys, ascending. The reader sums equal keys across shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowPage {
    #[serde(deserialize_with = "deserialize_entries")]
    entries: Bytes,
    /// The `start_key` of the next page, or `None` at the end of the range.
    pub next_key: Option<Vec<u8>>,
}

impl RowPage {
    /// Returns `(key, clients, reports)` of each row.
    pub fn iter(&self) -> RowPageIter<'_> {
        RowPageIter(Reader(&self.entries))
    }

    /// Removes the first row, if there is one. With [`Self::iter`], this makes an owning cursor.
    pub fn remove_first_row(&mut self) {
        let mut reader = Reader(&self.entries);
        read_row(&mut reader);
        let row_bytes = self.entries.len() - reader.0.len();
        bytes::Buf::advance(&mut self.entries, row_bytes);
    }

    /// Returns whether the page has no row.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The packed size of the rows.
    pub fn size_bytes(&self) -> usize {
        self.entries.len()
    }
}

/// Iterator over `(key, clients, reports)`.
#[derive(Clone)]
pub struct RowPageIter<'a>(Reader<'a>);

impl<'a> Iterator for RowPageIter<'a> {
    type Item = (&'a [u8], u64, u64);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        read_row(&mut self.0)
    }
}

/// Encodes a [`RowPage`].
#[derive(Debug, Default)]
pub struct RowPageBuilder {
    entries: Vec<u8>,
}

impl RowPageBuilder {
    /// Creates a builder without rows.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends a row. `key` must be above the previous key.
    #[inline]
    pub fn push_row(&mut self, key: &[u8], clients: u64, reports: u64) {
        write_prefixed(&mut self.entries, key);
        write_varint(&mut self.entries, clients);
        write_varint(&mut self.entries, reports);
    }

    /// The packed size of the rows.
    pub fn size_bytes(&self) -> usize {
        self.entries.len()
    }

    /// Returns the page.
    pub fn finish(self, next_key: Option<Vec<u8>>) -> RowPage {
        RowPage {
            entries: self.entries.into(),
            next_key,
        }
    }
}

#[inline]
fn read_row<'a>(reader: &mut Reader<'a>) -> Option<(&'a [u8], u64, u64)> {
    Some((
        reader.read_prefixed()?,
        reader.read_varint()?,
        reader.read_varint()?,
    ))
}

/// Rejects a malformed page, which would otherwise read as a shorter list.
fn deserialize_entries<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    Some(Bytes::deserialize(deserializer)?)
        .filter(|entries| Reader(entries).is_sequence_of(read_row))
        .ok_or_else(|| de::Error::custom("row page has a truncated entry"))
}
