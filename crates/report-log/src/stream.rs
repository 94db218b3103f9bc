//! The names of a stream's objects, and what each object states about the earlier ones.
//!
//! A stream is what one process has written for one generation of one epoch. Its objects are
//! numbered from 0, and one is written only after its predecessor exists.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use asterism_protocol::Epoch;
use asterism_shard::{Position, ShardId, TimelineId};
use serde::{Deserialize, Serialize};

/// The random ID of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u64);

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// Identifies an object. Within an epoch, IDs have the order of their keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    /// The epoch of the reports.
    pub epoch: Epoch,
    /// The stream.
    pub stream: StreamId,
    /// The number of earlier objects in the stream.
    pub sequence: u64,
}

/// The last three hexadecimal digits of a sequence name the file, and the others its directory. So
/// a page of a listing reads at most 4,096 entries of a directory, however long the stream is.
const FILE_NAME_BITS: u32 = 12;

impl ObjectId {
    /// Returns `epochs/EPOCH/log/STREAM/SEQUENCE`, with a separator inside the sequence.
    pub fn format_key(self) -> String {
        format!(
            "{}/{:013x}/{:03x}",
            format_stream_prefix(self.epoch, self.stream),
            self.sequence >> FILE_NAME_BITS,
            self.sequence % (1 << FILE_NAME_BITS),
        )
    }

    /// The inverse of [`Self::format_key`]. Returns `None` for any other key.
    pub fn parse_key(key: &str) -> Option<Self> {
        let ["epochs", epoch, "log", stream, high, low] = *Vec::from_iter(key.split('/')) else {
            return None;
        };
        let parse_hex = |digits| u64::from_str_radix(digits, 16).ok();
        let id = Self {
            epoch: Epoch::new(epoch.parse().ok()?),
            stream: StreamId(parse_hex(stream)?),
            sequence: (parse_hex(high)? << FILE_NAME_BITS) | parse_hex(low)?,
        };
        (id.format_key() == key).then_some(id)
    }
}

/// Returns the prefix of everything that the close of `epoch` deletes.
pub fn format_epoch_prefix(epoch: Epoch) -> String {
    format!("epochs/{}", epoch.number())
}

/// Returns the prefix of all streams of `epoch`.
pub fn format_log_prefix(epoch: Epoch) -> String {
    format!("{}/log", format_epoch_prefix(epoch))
}

/// Returns the prefix of one stream.
pub fn format_stream_prefix(epoch: Epoch, stream: StreamId) -> String {
    format!("{}/{stream}", format_log_prefix(epoch))
}

/// Returns the key that a rebuild or a recovery creates before it lists the log.
pub fn format_generation_key(generation: u32) -> String {
    format!("generations/{generation:010}")
}

/// Returns the key that a close creates before it lists the log. It outlives the epoch's other
/// objects, because a writer may have missed the close.
pub fn format_close_marker_key(epoch: Epoch) -> String {
    format!("closes/{:010}", epoch.number())
}

/// Returns whether `key` is that of a generation or of a close. Both objects are empty.
#[cfg(feature = "backends")]
pub(crate) fn is_marker_key(key: &str) -> bool {
    key.starts_with("generations/") || key.starts_with("closes/")
}

/// The commits of a stream's objects, as its writer knew them. It is cumulative, so a check needs
/// only that of the last object.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamSummary {
    /// The generation of the epoch that the stream's reports were submitted to.
    pub generation: u32,
    /// The sequences without a position, ascending and not adjacent. The summary in an object
    /// includes that object. Every other earlier object is committed at or before the positions.
    pub uncommitted: Vec<Range<u64>>,
    /// The highest committed index in each timeline.
    indexes: BTreeMap<(ShardId, TimelineId), u64>,
}

impl StreamSummary {
    /// Returns the summary of an empty stream.
    pub fn new(generation: u32) -> Self {
        Self {
            generation,
            ..Self::default()
        }
    }

    /// Iterates over the highest position of each timeline.
    pub fn iterate_positions(&self) -> impl Iterator<Item = (ShardId, Position)> {
        self.indexes.iter().map(|(&(shard, timeline_id), &index)| {
            let position = Position {
                generation: self.generation,
                timeline_id,
                index,
            };
            (shard, position)
        })
    }

    /// Returns the number of ranges and positions, which determines the encoded size.
    pub fn count_entries(&self) -> usize {
        self.uncommitted.len() + self.indexes.len()
    }

    /// Adds the stream's next object, which has no position yet.
    pub fn append_object(&mut self, sequence: u64) {
        match self.uncommitted.last_mut() {
            Some(last) if last.end == sequence => last.end += 1,
            _ => self.uncommitted.push(sequence..sequence + 1),
        }
    }

    /// Records that all reports of the object at `sequence` are committed at `positions`.
    pub fn record_commit(&mut self, sequence: u64, positions: &[(ShardId, Position)]) {
        for &(shard, position) in positions {
            assert_eq!(position.generation, self.generation, "shard {shard}");
            let index = (self.indexes.entry((shard, position.timeline_id))).or_default();
            *index = position.index.max(*index);
        }
        self.uncommitted = (self.uncommitted.iter())
            .flat_map(|range| match range.contains(&sequence) {
                true => [range.start..sequence, sequence + 1..range.end],
                false => [range.clone(), 0..0],
            })
            .filter(|range| !range.is_empty())
            .collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_have_the_order_of_their_ids_and_parse_back() {
        let ids =
            [(0, 0), (0, 4095), (0, 4096), (0, u64::MAX), (255, 0)].map(|(stream, sequence)| {
                ObjectId {
                    epoch: Epoch::new(7),
                    stream: StreamId(stream),
                    sequence,
                }
            });
        let keys = ids.map(ObjectId::format_key);
        assert!(keys.is_sorted());
        assert_eq!(keys[2], "epochs/7/log/0000000000000000/0000000000001/000");
        assert_eq!(keys.map(|key| ObjectId::parse_key(&key)), ids.map(Some));
        for key in ["epochs/7/key", "epochs/7/log/0/0/0"] {
            assert_eq!(ObjectId::parse_key(key), None, "{key}");
        }
    }

    #[test]
    fn summary_lists_exactly_the_objects_without_a_position() {
        let create_position = |timeline_id, index| Position {
            generation: 3,
            timeline_id: TimelineId(timeline_id),
            index,
        };
        let mut summary = StreamSummary::new(3);
        (0..6).for_each(|sequence| summary.append_object(sequence));
        for (sequence, timeline_id, index) in [(2, 1, 20), (0, 1, 10), (5, 2, 15)] {
            let position = create_position(timeline_id, index);
            summary.record_commit(sequence, &[(ShardId(0), position)]);
        }
        summary.append_object(6);
        assert_eq!(summary.uncommitted, [1..2, 3..5, 6..7]);
        assert_eq!(
            Vec::from_iter(summary.iterate_positions().map(|(_, position)| position)),
            [create_position(1, 20), create_position(2, 15)]
        );
    }
}
