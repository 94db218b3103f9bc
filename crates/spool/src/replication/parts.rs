//! Assembles the segments that peers send in parts. They count as no copy until they are complete.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::data::FileId;
use crate::state::context::Context;
use crate::{MAX_PEER_REQUEST_BYTES, PeerError};

#[derive(Default)]
pub(super) struct PartialSegments {
    /// By sender too, because each holder truncates its own copy.
    segments: BTreeMap<(usize, FileId), PartialSegment>,
}

struct PartialSegment {
    bytes: Vec<u8>,
    size_bytes: usize,
    /// When its last part arrived.
    received_ms: i64,
}

impl PartialSegments {
    /// Returns the whole segment if `part` is its last.
    pub fn add_part(
        &mut self,
        key: (usize, FileId),
        offset: usize,
        size_bytes: usize,
        part: &[u8],
        now_ms: i64,
    ) -> Result<Option<Bytes>, PeerError> {
        let segment = self.segments.remove(&key);
        let segment = segment.filter(|segment| offset > 0 && segment.size_bytes == size_bytes);
        let mut bytes = segment.map_or_else(Vec::new, |segment| segment.bytes);
        if offset != bytes.len() || offset + part.len() > size_bytes.min(MAX_PEER_REQUEST_BYTES) {
            let message = format!(
                "the part at offset {offset} does not continue a segment of {size_bytes} bytes"
            );
            return Err(PeerError::Write(message.into()));
        }
        bytes.extend_from_slice(part);
        if bytes.len() == size_bytes {
            return Ok(Some(bytes.into()));
        }
        let segment = PartialSegment {
            bytes,
            size_bytes,
            received_ms: now_ms,
        };
        self.segments.insert(key, segment);
        Ok(None)
    }

    /// Drops the segments whose sender has timed out, or whose epoch takes no copies.
    pub fn expire_segments(&mut self, context: &Context) {
        let oldest_ms = context.now_ms() - 2 * context.settings.get_copy_timeout_ms();
        self.segments.retain(|(_, id), segment| {
            segment.received_ms > oldest_ms && context.record.check_copy(id.epoch).is_ok()
        });
    }
}
