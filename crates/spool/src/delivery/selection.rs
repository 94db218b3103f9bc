//! Selects the envelopes of the next step: those of all segments with the earliest departure times.

use std::collections::BTreeMap;
use std::ops::Range;

use asterism_protocol::Epoch;

use super::departures::Departures;
use crate::data::delivery::SegmentRead;
use crate::data::segment::SegmentReader;
use crate::data::{FileId, FileRange};
use crate::state::context::Context;
use crate::state::files::{File, FileState, Files};
use crate::state::lease::Ownership;

/// Returns the indexes of a segment that a set of cursors may select.
pub(super) type Bounds<'a> = &'a dyn Fn(FileId, &File) -> Range<u32>;

/// A position of the sender in each segment of an epoch that this relay owns.
#[derive(Default)]
pub(super) struct Cursors {
    entries: BTreeMap<FileId, Cursor>,
    backlog: Backlog,
}

struct Cursor {
    /// At the first envelope of its bounds that is in no step.
    departures: Departures,
    reader: Option<SegmentReader>,
    /// The end of the range that a job reads with `reader`.
    read_end: Option<u32>,
}

/// The result of the last selection.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    /// It has taken the envelopes that depart until this time.
    pub selected_ms: i64,
    /// Their expected size.
    pub selected_bytes: f64,
    /// The expected size of the due envelopes that it has left.
    pub size_bytes: f64,
}

/// A segment with an envelope that is due.
struct Candidate<'a> {
    id: FileId,
    file: &'a File,
    departure_ms: f64,
    envelope_bytes: f64,
    /// The number of its envelopes after the one at `departure_ms`.
    later_count: u32,
    end_index: u32,
}

impl Cursors {
    pub fn backlog(&self) -> Backlog {
        self.backlog
    }

    /// Takes envelopes that depart until `due_ms`, with an expected size of at most `max_bytes`.
    pub fn select_envelopes(
        &mut self,
        context: &Context,
        epoch: Epoch,
        bounds: Bounds,
        due_ms: i64,
        max_bytes: usize,
    ) -> Vec<SegmentRead> {
        let due_ms = due_ms as f64;
        let mut candidates = self.list_candidates(context, epoch, bounds, due_ms);
        let estimate_bytes = |candidates: &[Candidate], time_ms| -> f64 {
            let sizes = candidates.iter().map(|each| each.estimate_bytes(time_ms));
            sizes.sum()
        };
        let due_bytes = estimate_bytes(&candidates, due_ms);
        let first_ms = (candidates.iter().map(|each| each.departure_ms)).fold(due_ms, f64::min);
        let (mut span_ms, mut end_ms, mut size_bytes) = (due_ms - first_ms, due_ms, due_bytes);
        while size_bytes > max_bytes as f64 && end_ms > first_ms {
            span_ms *= (max_bytes as f64 / size_bytes).sqrt().min(0.9);
            end_ms = first_ms + span_ms;
            candidates.retain(|candidate| candidate.departure_ms <= end_ms);
            size_bytes = estimate_bytes(&candidates, end_ms);
        }
        self.backlog = Backlog {
            selected_ms: end_ms as i64,
            selected_bytes: size_bytes,
            size_bytes: due_bytes - size_bytes,
        };
        let reads = candidates.into_iter().map(|candidate| {
            let (cursor, range) = self.advance_cursor(&candidate, end_ms);
            cursor.read_end = Some(range.indexes.end);
            SegmentRead {
                range,
                reader: cursor.reader.take(),
                error: None,
            }
        });
        reads.collect()
    }

    /// Moves past the envelopes that depart until `time_ms`, and returns them.
    pub fn skip_envelopes(
        &mut self,
        context: &Context,
        epoch: Epoch,
        bounds: Bounds,
        time_ms: i64,
    ) -> Vec<FileRange> {
        let candidates = self.list_candidates(context, epoch, bounds, time_ms as f64);
        let ranges = (candidates.iter()).map(|each| self.advance_cursor(each, time_ms as f64).1);
        ranges.collect()
    }

    /// Takes back the reader of `read` if it is of these cursors. The next read continues it.
    pub fn return_reader(&mut self, read: &mut SegmentRead) {
        if let Some(cursor) = self.entries.get_mut(&read.range.id)
            && (cursor
                .read_end
                .take_if(|end| *end == read.range.indexes.end))
            .is_some()
        {
            cursor.reader = read.reader.take();
        }
    }

    /// Forgets the segments that this relay no longer delivers. Without a step, a cursor that is ahead
    /// of the start of its bounds has lost its step, and starts again.
    pub fn expire_cursors(&mut self, files: &Files, bounds: Bounds, has_steps: bool) {
        self.entries.retain(|&id, cursor| {
            files.get(id).is_some_and(|file| {
                let indexes = bounds(id, file);
                !indexes.is_empty()
                    && (has_steps
                        || is_deliverable(file) && cursor.departures.index() <= indexes.start)
            })
        });
    }

    fn list_candidates<'a>(
        &mut self,
        context: &'a Context,
        epoch: Epoch,
        bounds: Bounds,
        due_ms: f64,
    ) -> Vec<Candidate<'a>> {
        let arbiter = context.create_arbiter();
        let segments = (context.files.iterate_epoch(epoch))
            .filter(|(_, file)| is_deliverable(file) && (!file.is_locked || file.is_transferring));
        Vec::from_iter(segments.filter_map(|(id, file)| {
            let candidate = self.find_candidate(id, file, bounds(id, file))?;
            (candidate.departure_ms <= due_ms && arbiter.may_forward(file)).then_some(candidate)
        }))
    }

    fn find_candidate<'a>(
        &mut self,
        id: FileId,
        file: &'a File,
        indexes: Range<u32>,
    ) -> Option<Candidate<'a>> {
        if indexes.is_empty() {
            return None;
        }
        let cursor = self.entries.entry(id).or_insert_with(|| Cursor {
            departures: Departures::new(file.departure_seed, file.envelope_count, 0),
            reader: None,
            read_end: None,
        });
        let departures = &mut cursor.departures;
        departures.skip_to(indexes.start);
        let stored_count = file.envelope_count - file.trimmed_count;
        (departures.index() < indexes.end).then(|| Candidate {
            id,
            file,
            departure_ms: file.window.to_time_ms(departures.get_fraction()),
            envelope_bytes: file.size_bytes as f64 / f64::from(stored_count),
            later_count: departures.count_remaining() - 1,
            end_index: indexes.end,
        })
    }

    /// Returns the cursor of `candidate`, and the envelopes until `end_ms` that it has moved past.
    fn advance_cursor(&mut self, candidate: &Candidate, end_ms: f64) -> (&mut Cursor, FileRange) {
        let (id, fraction) = (candidate.id, candidate.file.window.to_fraction(end_ms));
        let cursor = self.entries.get_mut(&id).expect("a candidate has a cursor");
        let start_index = cursor.departures.index();
        // Rounding must not leave the envelope that has made the segment a candidate.
        cursor.departures.skip_to(start_index + 1);
        cursor.departures.skip_due(fraction, candidate.end_index);
        let indexes = start_index..cursor.departures.index();
        (cursor, FileRange { id, indexes })
    }
}

impl Candidate<'_> {
    /// Returns the expected size of its envelopes that depart until `time_ms`.
    fn estimate_bytes(&self, time_ms: f64) -> f64 {
        let elapsed_ms = time_ms - self.departure_ms;
        let remaining_ms = self.file.window.to_time_ms(1.0) - self.departure_ms;
        let later_share = (elapsed_ms / remaining_ms.max(f64::EPSILON)).clamp(0.0, 1.0);
        self.envelope_bytes * (1.0 + later_share * f64::from(self.later_count))
    }
}

fn is_deliverable(file: &File) -> bool {
    file.is_segment
        && file.ownership == Ownership::Owner
        && file.state != FileState::Damaged
        && file.count_pending() > 0
}
