//! An unopened layer on the way to the shard of its group. The sealed store keeps only `packed`,
//! which omits what the group determines and an all-zero share. In the compact layout it also omits
//! the digest of enclosing layers that have no share. The size of `packed` shows what is omitted.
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
        let digest = match &self.context.0[PARENT_SHARE_DIGEST] {
            digest
                if self.layout == Layout::Compact
                    && digest == LayerContext::get_shareless_digest(self.layer_index.into()) =>
            {
                &[]
            }
            digest => digest,
        };
        write_varint(output, self.metric_index.into());
        output.push(self.layer_index);
        output.extend_from_slice(&self.context.0[PARENT_TAG]);
        output.extend_from_slice(tag);
        write_prefixed(output, self.prefix);
        write_varint(
            output,
            (SLOT_AND_NONCE.len() + digest.len() + body.len()) as u64,
        );
        output.extend_from_slice(&self.context.0[SLOT_AND_NONCE]);
        output.extend_from_slice(digest);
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
        let fields = PackedFields::split(self.packed, layout, layer_bytes)?;
        match fields.has_share {
            true => layout.parse_share(fields.body),
            false => Some(Share::ABSENT),
        }
    }
}

struct PackedFields<'a> {
    slot_and_nonce: &'a [u8],
    digest: Option<&'a [u8]>,
    /// Whether `body` starts with the share.
    has_share: bool,
    body: &'a [u8],
}

impl<'a> PackedFields<'a> {
    /// Returns `None` unless `packed` is of a layer with `layer_bytes`.
    #[inline]
    fn split(packed: &'a [u8], layout: Layout, layer_bytes: usize) -> Option<Self> {
        let (slot_and_nonce, mut body) = packed.split_at_checked(SLOT_AND_NONCE.len())?;
        let (digest_bytes, share_bytes) = (PARENT_SHARE_DIGEST.len(), layout.share_size_bytes());
        let omitted_bytes =
            (digest_bytes + layer_bytes).checked_sub(TAG_SIZE_BYTES + body.len())?;
        // A share is longer than a digest, so each combination has its own size.
        let has_share = omitted_bytes < share_bytes;
        let digest = match omitted_bytes - if has_share { 0 } else { share_bytes } {
            0 => Some(body.split_off(..digest_bytes)?),
            bytes if bytes == digest_bytes && layout == Layout::Compact => None,
            _ => return None,
        };
        Some(Self {
            slot_and_nonce,
            digest,
            has_share,
            body,
        })
    }
}

/// Restores the records of one group.
pub(crate) struct RecordUnpacker {
    template: [u8; SHARE_OFFSET],
    layer_bytes: usize,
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
        template[PARENT_SHARE_DIGEST]
            .copy_from_slice(LayerContext::get_shareless_digest(group.layer_index));
        template[LAYER_CONTEXT_SIZE_BYTES..].copy_from_slice(&group.tag.0);
        Self {
            template,
            layout: group.metric.layout(),
            layer_bytes: group.metric.layer_size_bytes(group.layer_index),
        }
    }

    /// Replaces `record` with the original of `packed`. Returns `None` if its size is wrong.
    #[inline]
    pub fn unpack_record(&self, packed: &[u8], record: &mut Vec<u8>) -> Option<()> {
        let fields = PackedFields::split(packed, self.layout, self.layer_bytes)?;
        record.clear();
        record.extend_from_slice(&self.template);
        record[SLOT_AND_NONCE].copy_from_slice(fields.slot_and_nonce);
        if let Some(digest) = fields.digest {
            record[PARENT_SHARE_DIGEST].copy_from_slice(digest);
        }
        if !fields.has_share {
            record.extend_from_slice(self.layout.encode_share(&Share::ABSENT));
        }
        record.extend_from_slice(fields.body);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use asterism_protocol::{
        Attribute, ClientSecret, Epoch, LayerCipher, LayerSecrets, Metric, seal_report,
        split_report,
    };

    use super::*;

    /// Packs and restores the inner layer of a report, and returns the size of `packed`.
    fn pack_inner_layer(metric: &Metric, share_flags: [bool; 2]) -> usize {
        let (epoch, secret) = (Epoch::new(1), ClientSecret::new(&[1; 32]));
        let derive = |index, parent_tag| {
            LayerSecrets::derive(metric, epoch, index, parent_tag, "a", &[index as u8; 64]).unwrap()
        };
        let outer = derive(0, Tag::ROOT);
        let inner = derive(1, outer.tag());
        let layers =
            [(&outer, share_flags[0]), (&inner, share_flags[1])].map(|(layer, has_share)| {
                (
                    layer,
                    if has_share {
                        layer.compute_share(&secret)
                    } else {
                        Share::ABSENT
                    },
                )
            });
        let header = Header {
            metric_id: metric.id(),
            epoch,
            slot: Slot(3),
            nonce: [4; NONCE_SIZE_BYTES],
        };
        let (mut report, mut encoded, mut record) = (Vec::new(), Vec::new(), Vec::new());
        seal_report(&header, layers, &mut report);
        let (mut context, layer) = split_report(&mut report).unwrap();
        let layer = (LayerCipher::new(&outer.derive_key()))
            .open_layer(&mut context, layer, b"a", &metric.layer_formats()[0])
            .unwrap();
        let layout = metric.layout();
        UnopenedLayer {
            metric_index: 0,
            layout,
            layer_index: 1,
            prefix: &[],
            context: &context,
            layer,
        }
        .write_message(&mut encoded);

        let message = LayerMessage::read(&mut Reader(&encoded)).unwrap();
        assert_eq!(message.read_share(layout, layer.len()), Some(layers[1].1));
        assert_eq!(message.read_share(layout, layer.len() + 1), None);
        let group = GroupDescriptor {
            metric,
            epoch,
            layer_index: 1,
            parent_tag: outer.tag(),
            tag: inner.tag(),
        };
        RecordUnpacker::new(&group)
            .unpack_record(message.packed, &mut record)
            .unwrap();
        assert_eq!(record, [&context.0[..], layer].concat());
        message.packed.len()
    }

    #[test]
    fn packed_layer_omits_absent_shares_and_restores_its_record() {
        let standard = Metric::new(
            "m",
            2,
            ["x", "y"].map(|name| Attribute::new(name, 1)).into(),
        )
        .unwrap();
        let compact = standard.clone().with_compact_layout().unwrap();
        let share_flags = [[true, true], [true, false], [false, true], [false, false]];
        assert_eq!(
            share_flags.map(|flags| pack_inner_layer(&standard, flags)),
            [81, 49, 81, 49]
        );
        assert_eq!(
            share_flags.map(|flags| pack_inner_layer(&compact, flags)),
            [70, 48, 54, 32]
        );
    }
}
