//! The envelopes that this relay has sent but cannot release, because a verdict was provisional.
//!
//! A collector that cannot read the cluster's revision may lack a metric, and one whose disks are
//! flooded leaves a metric out. The relay continues, so that the other reports count in time, but
//! releases nothing. The next final verdict decides: if it has the same revision, nothing was left out.
//! Otherwise the envelopes become *repeats*, which use the capacity that new envelopes leave.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::data::{FileId, FileRange};
use crate::state::files::{File, Files};

#[derive(Default)]
pub(super) struct ProvisionalEnvelopes {
    /// Present from a provisional verdict until the next final one.
    series: Option<Series>,
    entries: BTreeMap<FileId, Entry>,
}

struct Series {
    since_ms: i64,
    /// The lowest revision of its verdicts.
    revision: u32,
}

/// Divides a file's unreleased envelopes by index: repeats, final ones, provisional ones and new ones.
struct Entry {
    /// The repeats before this index have had a verdict, so another provisional one would gain nothing.
    answered_end: u32,
    repeat_end: u32,
    final_end: u32,
    provisional_end: u32,
}

impl ProvisionalEnvelopes {
    /// Returns since when the verdicts have been provisional.
    pub fn get_since_ms(&self) -> Option<i64> {
        self.series.as_ref().map(|series| series.since_ms)
    }

    /// Returns whether the collectors leave out a flooded metric.
    pub fn is_deferred(&self) -> bool {
        (self.series.as_ref()).is_some_and(|series| series.revision == 0)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_repeat(&self, range: &FileRange) -> bool {
        (self.entries.get(&range.id)).is_some_and(|entry| range.indexes.start < entry.repeat_end)
    }

    pub fn get_new_indexes(&self, id: FileId, file: &File) -> Range<u32> {
        let start = self.entries.get(&id).map_or(0, |each| each.provisional_end);
        start.max(file.released_count)..file.envelope_count
    }

    /// Returns the repeats that are worth sending now.
    pub fn get_repeat_indexes(&self, id: FileId, file: &File) -> Range<u32> {
        self.entries.get(&id).map_or(0..0, |entry| {
            let start = self.series.as_ref().map_or(0, |_| entry.answered_end);
            start.max(file.released_count)..entry.repeat_end
        })
    }

    /// Turns the envelopes up to the end of `range` into repeats, without a verdict.
    pub fn skip_range(&mut self, files: &Files, range: &FileRange) {
        if let Some(entry) = self.get_entry(files, range.id) {
            entry.repeat_until(range.indexes.end);
        }
    }

    pub fn record_provisional_verdict(
        &mut self,
        files: &Files,
        ranges: &[FileRange],
        revision: u32,
        since_ms: i64,
    ) {
        let series = self.series.get_or_insert(Series { since_ms, revision });
        series.revision = series.revision.min(revision);
        for range in ranges {
            if let Some(entry) = self.get_entry(files, range.id) {
                entry.add_answered_range(&range.indexes);
            }
        }
    }

    /// Returns those of `ranges` that follow no unreleased repeat. `revision` is the cluster's.
    pub fn record_final_verdict(
        &mut self,
        files: &Files,
        mut ranges: Vec<FileRange>,
        revision: Option<u32>,
    ) -> Vec<FileRange> {
        if let Some(series) = self.series.take() {
            for entry in self.entries.values_mut() {
                if revision != Some(series.revision) && entry.provisional_end > entry.final_end {
                    entry.repeat_until(entry.provisional_end);
                }
                entry.final_end = entry.provisional_end;
            }
        }
        ranges.retain(|range| {
            if !self.entries.contains_key(&range.id) {
                return true;
            }
            self.get_entry(files, range.id).is_none_or(|entry| {
                entry.add_answered_range(&range.indexes);
                entry.final_end = entry.provisional_end;
                range.indexes.start < entry.repeat_end
            })
        });
        ranges
    }

    /// Returns the final envelopes of the files whose repeats are released, and forgets finished files.
    pub fn collect_final_ranges(&mut self, files: &Files) -> Vec<FileRange> {
        let mut ranges = Vec::new();
        self.entries.retain(|&id, entry| {
            files.get(id).is_some_and(|file| {
                if (entry.repeat_end..entry.final_end).contains(&file.released_count) {
                    let indexes = file.released_count..entry.final_end;
                    ranges.push(FileRange { id, indexes });
                }
                file.released_count < entry.provisional_end
            })
        });
        // After a close or a takeover, no envelope waits for a final verdict, and none may ever come.
        self.series.take_if(|_| self.entries.is_empty());
        ranges
    }

    /// Returns `None` if the file is deleted. No end of the entry precedes the released envelopes.
    fn get_entry(&mut self, files: &Files, id: FileId) -> Option<&mut Entry> {
        let released_count = files.get(id)?.released_count;
        let entry = self.entries.entry(id).or_insert(Entry {
            answered_end: 0,
            repeat_end: 0,
            final_end: 0,
            provisional_end: 0,
        });
        for end in [
            &mut entry.answered_end,
            &mut entry.repeat_end,
            &mut entry.final_end,
            &mut entry.provisional_end,
        ] {
            *end = released_count.max(*end);
        }
        Some(entry)
    }
}

impl Entry {
    fn repeat_until(&mut self, end: u32) {
        let end = end.max(self.provisional_end);
        (self.repeat_end, self.final_end, self.provisional_end) = (end, end, end);
    }

    /// Ignores a range after a dropped step, which is sent again with that step.
    fn add_answered_range(&mut self, indexes: &Range<u32>) {
        for end in [&mut self.answered_end, &mut self.provisional_end] {
            if indexes.contains(end) {
                *end = indexes.end;
            }
        }
        if self.answered_end >= self.repeat_end {
            self.answered_end = self.provisional_end;
        }
    }
}
