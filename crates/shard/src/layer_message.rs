//! An unopened layer on the way to the shard of its group. The sealed store keeps only `packed`,
//! which omits what the group determines and an all-zero share.
//!
//! ```text
//! message = varint(metric index) || u8(layer index) || parent_tag || tag || prefixed(prefix)
//!           || prefixed(packed)
//! packed  = slot || nonce || parent_share_digest || share, unless all zero || ciphertext
//! record  = version || metric_id || epoch || slot || nonce || parent_tag || parent_share_digest
//!           || tag || share || ciphertext
//! ```

use std::ops::Range;

use asterism_protocol::{
    GroupDescriptor, HEADER_SIZE_BYTES, Header, LAYER_CONTEXT_SIZE_BYTES, LayerContext, Layout,
    NONCE_SIZE_BYTES, Share, Slot, TAG_SIZE_BYTES, Tag, read_tag,
};
use asterism_storage::prefetch_value;

use crate::codec::{Reader, write_prefixed, write_varint};
use crate::routing::TagGroupId;

const SLOT_AND_NONCE: Range<usize> =
    HEADER_SIZE_BYTES - NONCE_SIZE_BYTES - size_of::<Slot>()..HEADER_SIZE_BYTES;
const PARENT_TAG: Range<usize> = HEADER_SIZE_BYTES..HEADER_SIZE_BYTES + TAG_SIZE_BYTES;
const PARENT_SHARE_DIGEST: Range<usize> = PARENT_TAG.end..LAYER_CONTEXT_SIZE_BYTES;
/// A message's address depends on the size of the previous one, so without a prefetch each would
/// wait for main memory.
const PREFETCH_DISTANCE_BYTES: usize = 2048;
const SHARE_OFFSET: usize = LAYER_CONTEXT_SIZE_BYTES + TAG_SIZE_BYTES;
const PACKED_SHARE_OFFSET: usize =
    SLOT_AND_NONCE.end - SLOT_AND_NONCE.start + PARENT_SHARE_DIGEST.end - PARENT_SHARE_DIGEST.start;

/// The input of a [`LayerMessage`].
pub(crate) struct UnopenedLayer<'a> {
    pub metric_index: u32,
    pub layout: Layout,
    pub layer_index: u8,
    pub prefix: &'a [u8],
    pub context: &'a LayerContext,
    pub layer: &'a [u8],
}

impl UnopenedLayer<'_> {
    #[inline]
    pub fn get_group(&self) -> TagGroupId {
        TagGroupId {
            metric_index: self.metric_index,
            layer_index: self.layer_index,
            parent_tag: self.context.parent_tag(),
            tag: read_tag(self.layer).expect("a layer is longer than its tag"),
        }
    }

    #[inline]
    pub fn write_message(&self, output: &mut Vec<u8>) {
        let (tag, body) = self.layer.split_at(TAG_SIZE_BYTES);
        let absent_share = self.layout.encode_share(&Share::ABSENT);
        let body = body.strip_prefix(absent_share).unwrap_or(body);
        write_varint(output, self.metric_index.into());
        output.push(self.layer_index);
        output.extend_from_slice(&self.context.0[PARENT_TAG]);
        output.extend_from_slice(tag);
        write_prefixed(output, self.prefix);
        write_varint(output, (PACKED_SHARE_OFFSET + body.len()) as u64);
        output.extend_from_slice(&self.context.0[SLOT_AND_NONCE]);
        output.extend_from_slice(&self.context.0[PARENT_SHARE_DIGEST]);
        output.extend_from_slice(body);
    }
}

#[derive(Clone, Copy)]
pub(crate) struct LayerMessage<'a> {
    pub group: TagGroupId,
    /// The values of the enclosing layers, encoded as in a row key.
    pub prefix: &'a [u8],
    pub packed: &'a [u8],
    /// The whole message.
    pub encoded: &'a [u8],
}

impl<'a> LayerMessage<'a> {
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Option<Self> {
        let unread = reader.0;
        let message = Self {
            group: TagGroupId {
                metric_index: reader.read_varint()?,
                layer_index: reader.read_u8()?,
                parent_tag: Tag(*reader.read_array()?),
                tag: Tag(*reader.read_array()?),
            },
            prefix: reader.read_prefixed()?,
            packed: reader.read_prefixed()?,
            encoded: &unread[..unread.len() - reader.0.len()],
        };
        let upcoming = PREFETCH_DISTANCE_BYTES..PREFETCH_DISTANCE_BYTES + message.encoded.len();
        prefetch_value(unread.get(upcoming).unwrap_or_default());
        Some(message)
    }

    /// Returns the layer's share, or `None` if the layer's size is not `layer_bytes`.
    #[inline]
    pub fn read_share(&self, layout: Layout, layer_bytes: usize) -> Option<Share> {
        let body = self.packed.get(PACKED_SHARE_OFFSET..)?;
        match layer_bytes.checked_sub(TAG_SIZE_BYTES + body.len())? {
            0 => layout.parse_share(body),
            omitted_bytes => (omitted_bytes == layout.share_size_bytes()).then_some(Share::ABSENT),
        }
    }
}

/// Restores the records of one group.
pub(crate) struct RecordUnpacker {
    template: [u8; SHARE_OFFSET],
    record_bytes: usize,
    layout: Layout,
}

impl RecordUnpacker {
    pub fn new(group: &GroupDescriptor<'_>) -> Self {
        let header = Header {
            metric_id: group.metric.id(),
            epoch: group.epoch,
            slot: Slot(0),
            nonce: [0; NONCE_SIZE_BYTES],
        };
        let mut template = [0; SHARE_OFFSET];
        template[..HEADER_SIZE_BYTES].copy_from_slice(&header.encode());
        template[PARENT_TAG].copy_from_slice(&group.parent_tag.0);
        template[LAYER_CONTEXT_SIZE_BYTES..].copy_from_slice(&group.tag.0);
        Self {
            template,
            layout: group.metric.layout(),
            record_bytes: LAYER_CONTEXT_SIZE_BYTES
                + group.metric.layer_size_bytes(group.layer_index),
        }
    }

    /// Replaces `record` with the original of `packed`. Returns `None` if its size is wrong.
    #[inline]
    pub fn unpack_record(&self, packed: &[u8], record: &mut Vec<u8>) -> Option<()> {
        let (slot_and_nonce, packed) = packed.split_at_checked(SLOT_AND_NONCE.len())?;
        let (digest, body) = packed.split_at_checked(PARENT_SHARE_DIGEST.len())?;
        record.clear();
        record.extend_from_slice(&self.template);
        record[SLOT_AND_NONCE].copy_from_slice(slot_and_nonce);
        record[PARENT_SHARE_DIGEST].copy_from_slice(digest);
        let absent_share = self.layout.encode_share(&Share::ABSENT);
        if SHARE_OFFSET + absent_share.len() + body.len() == self.record_bytes {
            record.extend_from_slice(absent_share);
        }
        record.extend_from_slice(body);
        (record.len() == self.record_bytes).then_some(())
    }
}
