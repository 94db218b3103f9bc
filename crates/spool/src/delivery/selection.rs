//! Selects the envelopes of the next step: those of all segments with the earliest departure times.

use std::collections::BTreeMap;

use asterism_protocol::Epoch;

use super::departures::Departures;
use crate::data::delivery::SegmentRead;
use crate::data::segment::SegmentReader;
use crate::data::{FileId, FileRange};
use crate::state::context::Context;
use crate::state::files::{File, FileState, Files};
use crate::state::lease::Ownership;

/// The position of the sender in each segment of an epoch that this relay owns.
#[derive(Default)]
pub(super) struct Cursors {
    entries: BTreeMap<FileId, Cursor>,
    backlog: Backlog,
}

struct Cursor {
    /// At the first envelope that is neither released nor in a step.
    departures: Departures,
    reader: Option<SegmentReader>,
}

/// The result of the last selection.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    /// It has taken the envelopes that depart until this time.
    pub selected_ms: i64,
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
        due_ms: i64,
        max_bytes: usize,
    ) -> Vec<SegmentRead> {
        let (arbiter, due_ms) = (context.create_arbiter(), due_ms as f64);
        let segments = (context.files.iterate_epoch(epoch))
            .filter(|(_, file)| is_deliverable(file) && (!file.is_locked || file.is_transferring));
        let mut candidates = Vec::from_iter(segments.filter_map(|(id, file)| {
            (self.find_candidate(id, file, due_ms)).filter(|_| arbiter.may_forward(file))
        }));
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
            size_bytes: due_bytes - size_bytes,
        };
        let reads = candidates.into_iter().map(|Candidate { id, file, .. }| {
            let cursor = self.get_cursor(id, file);
            let start_index = cursor.departures.index();
            // Rounding must not leave the envelope that has made the segment a candidate.
            cursor.departures.skip_to(start_index + 1);
            cursor.departures.skip_due(file.window.to_fraction(end_ms));
            let indexes = start_index..cursor.departures.index();
            SegmentRead {
                range: FileRange { id, indexes },
                reader: cursor.reader.take(),
                error: None,
            }
        });
        reads.collect()
    }

    /// Takes back the reader of `read`, which the next read of its segment continues.
    pub fn return_reader(&mut self, read: &mut SegmentRead) {
        if let Some(cursor) = self.entries.get_mut(&read.range.id) {
            cursor.reader = read.reader.take();
        }
    }

    /// Forgets the segments that this relay no longer delivers. Without a step, a cursor that is ahead
    /// of the released envelopes has lost its step, and starts again.
    pub fn expire_cursors(&mut self, files: &Files, has_steps: bool) {
        self.entries.retain(|&id, cursor| {
            files.get(id).is_some_and(|file| {
                (has_steps && file.count_pending() > 0)
                    || (is_deliverable(file) && cursor.departures.index() <= file.released_count)
            })
        });
    }

    fn find_candidate<'a>(
        &mut self,
        id: FileId,
        file: &'a File,
        due_ms: f64,
    ) -> Option<Candidate<'a>> {
        let departures = &self.get_cursor(id, file).departures;
        let stored_count = file.envelope_count - file.trimmed_count;
        let candidate = Candidate {
            id,
            file,
            departure_ms: file.window.to_time_ms(departures.get_fraction()),
            envelope_bytes: file.size_bytes as f64 / f64::from(stored_count),
            later_count: departures.count_remaining().checked_sub(1)?,
        };
        (candidate.departure_ms <= due_ms).then_some(candidate)
    }

    fn get_cursor(&mut self, id: FileId, file: &File) -> &mut Cursor {
        let cursor = self.entries.entry(id).or_insert_with(|| Cursor {
            departures: Departures::new(file.departure_seed, file.envelope_count, 0),
            reader: None,
        });
        cursor.departures.skip_to(file.released_count);
        cursor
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
