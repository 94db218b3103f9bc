//! The layers that an intake shard keeps while another shard deduplicates their reports.
//!
//! Channels are FIFO and exactly-once, so the n-th verdict from a shard belongs to the n-th layer
//! that was withheld from it, and a verdict needs no ID.

use std::collections::VecDeque;

use bytes::{Buf, BytesMut};
use serde::{Deserialize, Serialize};

use crate::codec::Reader;
use crate::layer_message::LayerMessage;

const CHUNK_BYTES: usize = 32 << 10;

/// A queue of encoded layer messages. None spans two chunks, and no chunk is empty.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WithheldLayers {
    chunks: VecDeque<BytesMut>,
}

impl WithheldLayers {
    pub fn get_size_bytes(&self) -> usize {
        self.chunks.iter().map(BytesMut::len).sum()
    }

    #[inline]
    pub fn push_layer(&mut self, message: &LayerMessage<'_>) {
        match self.chunks.back_mut() {
            Some(chunk) if chunk.capacity() - chunk.len() >= message.encoded.len() => {
                chunk.extend_from_slice(message.encoded);
            }
            _ => {
                let mut chunk = BytesMut::with_capacity(CHUNK_BYTES);
                chunk.extend_from_slice(message.encoded);
                self.chunks.push_back(chunk);
            }
        }
    }

    /// Passes the oldest layer to `consume` and removes it. Returns `None` if there is none.
    #[inline]
    pub fn pop_layer(&mut self, consume: impl FnOnce(&LayerMessage<'_>)) -> Option<()> {
        let chunk = self.chunks.front_mut()?;
        let message = LayerMessage::read(&mut Reader(chunk))?;
        consume(&message);
        chunk.advance(message.encoded.len());
        self.chunks.pop_front_if(|chunk| chunk.is_empty());
        Some(())
    }
}
