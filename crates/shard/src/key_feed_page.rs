//! A packed list of revealed keys, with which collectors open layers before replication.

use std::fmt;

use asterism_protocol::{LayerKey, Tag};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::RowNumber;
use crate::codec::{Reader, write_prefixed, write_varint};

/// A revealed group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RevealedKey<'a> {
    /// Index of the group's metric in the cluster's metric list.
    pub metric_index: u32,
    /// Depth of the group's layers, from 1.
    pub depth: u8,
    /// Tag of the enclosing layer, or [`Tag::ROOT`] at depth 1.
    pub parent_tag: Tag,
    /// Tag of the group's layers.
    pub tag: Tag,
    /// Key of the group's layers.
    pub key: LayerKey,
    /// The UTF-8 value that the tag commits to.
    pub value: &'a [u8],
    /// The row that counts the group's layers.
    pub row: RowNumber,
}

/// Consecutive revealed keys of one shard. Their order is the same on every replica.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFeedPage {
    #[serde(deserialize_with = "deserialize_entries")]
    entries: Bytes,
    /// The cursor of the next page.
    pub next_cursor: u64,
    /// Whether the next page is already non-empty.
    pub has_more: bool,
}

impl KeyFeedPage {
    /// Returns the keys in reveal order.
    pub fn iter(&self) -> impl Iterator<Item = RevealedKey<'_>> {
        let mut reader = Reader(&self.entries);
        std::iter::from_fn(move || read_key(&mut reader))
    }

    /// Returns whether the page has no key.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

impl fmt::Debug for KeyFeedPage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("KeyFeedPage")
            .field("next_cursor", &self.next_cursor)
            .field("has_more", &self.has_more)
            .finish_non_exhaustive()
    }
}

/// Encodes a [`KeyFeedPage`].
#[derive(Default)]
pub struct KeyFeedPageBuilder {
    entries: Vec<u8>,
}

impl KeyFeedPageBuilder {
    /// Creates a builder without keys.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends `key`.
    pub fn push_key(&mut self, key: &RevealedKey<'_>) {
        write_varint(&mut self.entries, key.metric_index.into());
        self.entries.push(key.depth);
        self.entries.extend_from_slice(&key.parent_tag.0);
        self.entries.extend_from_slice(&key.tag.0);
        self.entries.extend_from_slice(&key.key.0);
        write_prefixed(&mut self.entries, key.value);
        write_varint(&mut self.entries, key.row.0);
    }

    /// The packed size of the keys.
    pub fn size_bytes(&self) -> usize {
        self.entries.len()
    }

    /// Returns the page.
    pub fn finish(self, next_cursor: u64, has_more: bool) -> KeyFeedPage {
        KeyFeedPage {
            entries: self.entries.into(),
            next_cursor,
            has_more,
        }
    }
}

fn read_key<'a>(reader: &mut Reader<'a>) -> Option<RevealedKey<'a>> {
    Some(RevealedKey {
        metric_index: reader.read_varint()?,
        depth: reader.read_u8()?,
        parent_tag: Tag(*reader.read_array()?),
        tag: Tag(*reader.read_array()?),
        key: LayerKey(*reader.read_array()?),
        value: reader.read_prefixed()?,
        row: RowNumber(reader.read_varint()?),
    })
}

/// Rejects a malformed page, which would otherwise read as a shorter list.
fn deserialize_entries<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    Some(Bytes::deserialize(deserializer)?)
        .filter(|entries| Reader(entries).is_sequence_of(read_key))
        .ok_or_else(|| de::Error::custom("key feed page has a truncated entry"))
}
