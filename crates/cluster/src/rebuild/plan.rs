//! The objects that a replay has yet to submit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use asterism_report_log::{StreamEnd, StreamId};

use crate::history::Dependencies;
use crate::metadata::EpochRecord;

/// An assignment has a sixteenth of the objects, within these bounds.
const ASSIGNMENT_SIZE: (u64, u64) = (8, 256);

pub(super) type ObjectRange = (StreamId, Range<u64>);

pub(super) struct ReplayPlan {
    object_counts: BTreeMap<StreamId, u64>,
    pending: VecDeque<ObjectRange>,
    assigned: Vec<ObjectRange>,
    assignment_size: u64,
    /// They are replayed first, so that the collectors open most layers.
    secret_streams: BTreeSet<StreamId>,
    /// The size of the intakes of each stream that this generation replays as a whole.
    intake_sizes_bytes: BTreeMap<StreamId, u64>,
    /// The same for the objects below a sequence, at the end of each finished assignment.
    prefix_sizes_bytes: BTreeMap<(StreamId, u64), u64>,
    /// The commits of all objects that are neither pending nor assigned.
    pub positions: Dependencies,
    pub has_damage: bool,
    pub has_unopened_object: bool,
}

impl ReplayPlan {
    /// `record` must be from before the scan that has found `ends`.
    pub fn new(record: &EpochRecord, ends: &BTreeMap<StreamId, StreamEnd>) -> Self {
        let (mut pending, mut positions) = (VecDeque::new(), Dependencies::default());
        let secret_streams = ends.iter().filter(|(_, end)| end.has_secrets);
        let secret_streams = BTreeSet::from_iter(secret_streams.map(|(&stream, _)| stream));
        let mut intake_sizes_bytes = BTreeMap::new();
        let mut streams = Vec::from_iter(ends);
        streams.sort_by_key(|(stream, _)| !secret_streams.contains(stream));
        for (&stream, end) in streams {
            let summary = (end.summary.as_ref().ok())
                .filter(|summary| summary.generation == record.generation);
            for (shard, position) in summary.iter().flat_map(|own| own.iterate_positions()) {
                positions.insert(shard, position);
            }
            let size = end.intake_size.filter(|_| summary.is_none());
            let size_bytes = size.and_then(|own| own.unmask_size(&record.hash_key));
            intake_sizes_bytes.extend(size_bytes.map(|size_bytes| (stream, size_bytes)));
            let all_objects = 0..end.object_count;
            let ranges = summary.map_or(std::slice::from_ref(&all_objects), |own| &own.uncommitted);
            let first = record.get_replayed_count(stream);
            let ranges = ranges.iter().map(|range| range.start.max(first)..range.end);
            pending.extend(
                ranges
                    .filter(|range| !range.is_empty())
                    .map(|range| (stream, range)),
            );
        }
        let object_counts =
            BTreeMap::from_iter(ends.iter().map(|(&stream, end)| (stream, end.object_count)));
        let has_damage = (record.log.iterate_recorded_counts()).any(|(stream, recorded_count)| {
            let found_count = object_counts.get(&stream).copied().unwrap_or(0);
            recorded_count > found_count.max(record.get_replayed_count(stream))
        });
        let pending_count = count_objects(&pending);
        Self {
            object_counts,
            pending,
            assigned: Vec::new(),
            assignment_size: (pending_count / 16).clamp(ASSIGNMENT_SIZE.0, ASSIGNMENT_SIZE.1),
            secret_streams,
            intake_sizes_bytes,
            prefix_sizes_bytes: BTreeMap::new(),
            positions,
            has_damage,
            has_unopened_object: false,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.pending.is_empty() && self.assigned.is_empty()
    }

    pub fn assign_range(&mut self) -> Option<ObjectRange> {
        let has_secrets = |(stream, _): &ObjectRange| self.secret_streams.contains(stream);
        let is_seeded = !self.assigned.iter().any(has_secrets);
        let (stream, range) = self
            .pending
            .pop_front_if(|next| is_seeded || has_secrets(next))?;
        let end = range
            .end
            .min(range.start.saturating_add(self.assignment_size));
        if end < range.end {
            self.pending.push_front((stream, end..range.end));
        }
        self.assigned.push((stream, range.start..end));
        self.assigned.last().cloned()
    }

    pub fn finish_range(&mut self, range: &ObjectRange) {
        self.assigned.retain(|other| other != range);
    }

    /// Assigns the object again after all others.
    pub fn defer_object(&mut self, stream: StreamId, sequence: u64) {
        self.pending.push_back((stream, sequence..sequence + 1));
    }

    pub fn return_range(&mut self, range: ObjectRange) {
        self.finish_range(&range);
        self.pending.push_front(range);
    }

    /// Returns the length of each stream's prefix that is committed.
    pub fn list_replayed_counts(&self) -> BTreeMap<StreamId, u64> {
        let mut counts = self.object_counts.clone();
        for (stream, range) in self.pending.iter().chain(&self.assigned) {
            (counts.entry(*stream)).and_modify(|count| *count = range.start.min(*count));
        }
        counts
    }

    /// Takes the size of the stream's intakes up to the end of a finished `range`.
    pub fn record_intake_size(&mut self, (stream, range): &ObjectRange, size_bytes: u64) {
        (self.prefix_sizes_bytes).insert((*stream, range.end), size_bytes);
    }

    /// Returns the size of the intakes that follow each stream's committed prefix.
    pub fn compute_unreplayed_bytes(&self) -> u64 {
        let counts = self.list_replayed_counts();
        let streams = (self.intake_sizes_bytes.iter())
            .filter(|(stream, _)| counts[stream] < self.object_counts[stream]);
        let sizes_bytes = streams.map(|(&stream, size_bytes)| {
            let mut prefixes =
                (self.prefix_sizes_bytes).range((stream, 0)..=(stream, counts[&stream]));
            size_bytes.saturating_sub(prefixes.next_back().map_or(0, |(_, &size)| size))
        });
        sizes_bytes.sum()
    }

    pub fn compute_percent(&self) -> u8 {
        let total_count = self
            .object_counts
            .values()
            .map(|&count| count as f64)
            .sum::<f64>();
        let remaining_count = count_objects(self.pending.iter().chain(&self.assigned));
        (100.0 - 100.0 * remaining_count as f64 / total_count.max(1.0)).min(99.0) as u8
    }
}

fn count_objects<'a>(ranges: impl IntoIterator<Item = &'a ObjectRange>) -> u64 {
    let counts = ranges.into_iter().map(|(_, range)| range.end - range.start);
    counts.fold(0, u64::saturating_add)
}
