//! How many objects the report log's store must have of each stream.
//!
//! A missing object in the middle of a stream leaves a hole, but a stream that has lost its last
//! objects looks complete. So a shard commits an object's number before the object's content.

use std::collections::BTreeMap;

use asterism_report_log::{ObjectId, StreamId};
use serde::{Deserialize, Serialize};

/// States that the store has had the first `object_count` objects of `stream`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamLength {
    pub stream: StreamId,
    /// The generation of the epoch for which the objects were written.
    pub generation: u32,
    pub object_count: u64,
}

impl StreamLength {
    /// Returns the length of a stream whose last object is `id`.
    pub fn new(id: ObjectId, generation: u32) -> Self {
        Self {
            stream: id.stream,
            generation,
            object_count: id.sequence + 1,
        }
    }
}

/// The highest known length of each stream of one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamLengths(BTreeMap<StreamId, (u32, u64)>);

impl StreamLengths {
    /// Returns whether the known length of the stream is at least `length`.
    pub fn contains(&self, length: &StreamLength) -> bool {
        (self.0.get(&length.stream)).is_some_and(|&(_, count)| count >= length.object_count)
    }

    pub fn iter(&self) -> impl Iterator<Item = StreamLength> {
        (self.0.iter()).map(|(&stream, &(generation, object_count))| StreamLength {
            stream,
            generation,
            object_count,
        })
    }
}

impl Extend<StreamLength> for StreamLengths {
    fn extend<T: IntoIterator<Item = StreamLength>>(&mut self, lengths: T) {
        for length in lengths {
            if !self.contains(&length) {
                (self.0).insert(length.stream, (length.generation, length.object_count));
            }
        }
    }
}
