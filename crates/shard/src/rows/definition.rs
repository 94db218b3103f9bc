//! The immutable part of a row, in one format for memory and checkpoints.
//!
//! ```text
//! definition = prefixed(row key) || trailer
//! trailer    = varint(threshold) || varint(value size) || parent_tag || tag || key
//! ```

use std::borrow::Cow;

use asterism_protocol::{KEY_SIZE_BYTES, Metric, RecoveredGroup, TAG_SIZE_BYTES, Tag};

use crate::codec::{Reader, write_varint};
use crate::routing::TagGroupId;
use crate::row_key;

/// Each of the two varints has at most 3 bytes.
pub(super) const MAX_TRAILER_BYTES: usize = 6 + 2 * TAG_SIZE_BYTES + KEY_SIZE_BYTES;

/// A definition that was validated when its row was added.
pub(crate) struct StoredDefinition<'a> {
    /// Starts with the row key and the trailer.
    pub(super) bytes: Cow<'a, [u8]>,
    pub(super) key_bytes: usize,
}

impl StoredDefinition<'_> {
    #[inline(always)]
    pub fn row_key(&self) -> &[u8] {
        &self.bytes[..self.key_bytes]
    }

    #[inline(always)]
    pub fn parse_threshold(&self) -> u64 {
        let threshold = Reader(&self.bytes[self.key_bytes..]).read_varint();
        threshold.expect("the definition was validated")
    }

    #[inline]
    pub fn parse(&self) -> RowDefinition<'_> {
        let (row_key, trailer) = self.bytes.split_at(self.key_bytes);
        RowDefinition::read(row_key, &mut Reader(trailer)).expect("the definition was validated")
    }
}

pub(crate) struct RowDefinition<'a> {
    /// The part of the row key that holds the values.
    pub encoded_values: &'a [u8],
    /// The innermost value.
    pub value: &'a [u8],
    pub group: TagGroupId,
    pub key: &'a [u8; KEY_SIZE_BYTES],
}

impl<'a> RowDefinition<'a> {
    /// Reads the trailer of `row_key`.
    #[inline]
    pub fn read(row_key: &'a [u8], reader: &mut Reader<'a>) -> Option<Self> {
        let _threshold: u16 = reader.read_varint()?;
        let mut key_reader = Reader(row_key);
        let value_offset = row_key.len().checked_sub(reader.read_varint()?)?;
        let group = TagGroupId {
            metric_index: u32::from_be_bytes(*key_reader.read_array()?),
            layer_index: key_reader.read_u8()?.checked_sub(1)?,
            parent_tag: Tag(*reader.read_array()?),
            tag: Tag(*reader.read_array()?),
        };
        Some(Self {
            encoded_values: key_reader.0,
            value: &row_key[value_offset..],
            group,
            key: reader.read_array()?,
        })
    }
}

pub(super) fn write_definition(
    output: &mut Vec<u8>,
    group: &TagGroupId,
    metric: &Metric,
    prefix: &[u8],
    recovered: &RecoveredGroup,
) {
    let header = row_key::encode_header(group.metric_index, group.layer_index + 1);
    let value = recovered.value.as_bytes();
    write_varint(
        output,
        (header.len() + prefix.len() + size_of::<u16>() + value.len()) as u64,
    );
    output.extend_from_slice(&header);
    output.extend_from_slice(prefix);
    row_key::append_value(output, value);
    write_varint(output, metric.threshold().into());
    write_varint(output, value.len() as u64);
    output.extend_from_slice(&group.parent_tag.0);
    output.extend_from_slice(&group.tag.0);
    output.extend_from_slice(&recovered.key.0);
}
