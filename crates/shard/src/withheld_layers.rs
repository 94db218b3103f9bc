//! The layers that an intake shard keeps while another shard deduplicates their reports.
//!
//! Channels are FIFO and exactly-once, so the n-th dedup result from a shard belongs to the n-th layer
//! that was withheld from it, and a dedup result needs no ID.

use std::collections::VecDeque;

use asterism_storage::{prefetch_cache_line, prefetch_value};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ShardId;

/// The number of layers by which prefetching precedes an iteration.
const PREFETCH_DISTANCE: usize = 6;
/// The number of layers whose address translations overlap.
const PREFETCH_BATCH_COUNT: usize = 16;

/// A queue of encoded layer messages, each with the shard of its group.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WithheldLayers {
    layers: VecDeque<(ShardId, Bytes)>,
    size_bytes: usize,
}

impl WithheldLayers {
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// `message` may be a slice of a log entry.
    #[inline]
    pub fn push_layer(&mut self, destination: ShardId, message: Bytes) {
        self.size_bytes += message.len();
        self.layers.push_back((destination, message));
    }

    #[inline]
    pub fn pop_layer(&mut self) -> Option<(ShardId, Bytes)> {
        let layer = self.layers.pop_front()?;
        self.size_bytes = self.size_bytes.saturating_sub(layer.1.len());
        Some(layer)
    }

    /// Returns the capacity beyond what the growth of the queue needs.
    pub fn get_spare_bytes(&self) -> usize {
        (self.layers.capacity()).saturating_sub(2 * self.layers.len())
            * size_of::<(ShardId, Bytes)>()
    }

    pub fn free_spare_capacity(&mut self) {
        self.layers.shrink_to(2 * self.layers.len());
    }

    /// Copies the layers, so that a few which wait for an unreachable shard do not keep whole log
    /// entries in memory.
    pub fn detach_from_entries(&mut self) {
        for (_, message) in &mut self.layers {
            *message = Bytes::copy_from_slice(message);
        }
    }
}

/// Iterates over released `layers`, which have usually left the CPU cache since their intake.
pub(crate) fn iterate_with_prefetch(
    layers: &[(ShardId, Bytes)],
) -> impl Iterator<Item = (ShardId, &[u8])> {
    layers
        .iter()
        .enumerate()
        .map(|(index, (destination, message))| {
            if index.is_multiple_of(PREFETCH_BATCH_COUNT) {
                let batch = layers
                    .iter()
                    .skip(index + PREFETCH_BATCH_COUNT)
                    .take(PREFETCH_BATCH_COUNT);
                batch.for_each(|(_, message)| prefetch_cache_line(&message[..]));
            }
            if let Some((_, upcoming)) = layers.get(index + PREFETCH_DISTANCE) {
                prefetch_value(&upcoming[..]);
            }
            (*destination, &message[..])
        })
}
