//! The stored form of a sealed layer, which omits what its group determines and an all-zero share.
//!
//! ```text
//! record = version || metric_id || epoch || slot || nonce || parent_tag || parent_share_digest
//!          || tag || share || ciphertext
//! packed = slot || nonce || parent_share_digest || share, unless all zero || ciphertext
//! ```

use std::ops::Range;

use asterism_protocol::{
    GroupDescriptor, HEADER_SIZE_BYTES, Header, LAYER_CONTEXT_SIZE_BYTES, NONCE_SIZE_BYTES,
    SHARE_SIZE_BYTES, Share, Slot, TAG_SIZE_BYTES,
};

use crate::message::LayerMessage;

const SLOT_AND_NONCE: Range<usize> =
    HEADER_SIZE_BYTES - NONCE_SIZE_BYTES - size_of::<Slot>()..HEADER_SIZE_BYTES;
const PARENT_TAG: Range<usize> = HEADER_SIZE_BYTES..HEADER_SIZE_BYTES + TAG_SIZE_BYTES;
const PARENT_SHARE_DIGEST: Range<usize> = PARENT_TAG.end..LAYER_CONTEXT_SIZE_BYTES;
const SHARE_OFFSET: usize = LAYER_CONTEXT_SIZE_BYTES + TAG_SIZE_BYTES;

/// Replaces `packed` with the stored form of `message`.
#[inline]
pub(super) fn pack_record(message: &LayerMessage<'_>, packed: &mut Vec<u8>) {
    let body = &message.layer[TAG_SIZE_BYTES..];
    packed.clear();
    packed.extend_from_slice(&message.context[SLOT_AND_NONCE]);
    packed.extend_from_slice(&message.context[PARENT_SHARE_DIGEST]);
    packed.extend_from_slice(body.strip_prefix(&Share::ABSENT.0).unwrap_or(body));
}

/// Restores the records of one group.
pub(super) struct RecordUnpacker {
    template: [u8; SHARE_OFFSET],
    record_bytes: usize,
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
        if SHARE_OFFSET + SHARE_SIZE_BYTES + body.len() == self.record_bytes {
            record.extend_from_slice(&Share::ABSENT.0);
        }
        record.extend_from_slice(body);
        (record.len() == self.record_bytes).then_some(())
    }
}
