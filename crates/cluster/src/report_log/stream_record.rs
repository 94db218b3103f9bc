//! Keeps the metadata's record of one stream up to date.

use crate::metadata::StreamRecord;

/// Each change makes every node save the metadata, so the count follows the stream at this interval.
pub(super) const COUNT_INTERVAL_MS: u64 = 30_000;

pub(super) struct DesiredRecord {
    record: StreamRecord,
    next_count_ms: u64,
}

impl DesiredRecord {
    pub fn new(generation: u32) -> Self {
        Self {
            record: StreamRecord {
                revision: 0,
                generation,
                object_count: 0,
                has_gap: false,
            },
            next_count_ms: 0,
        }
    }

    /// The record does not change before `min_count_ms`.
    pub fn update_record(&mut self, object_count: u64, min_count_ms: u64, now_ms: u64) {
        let record = &mut self.record;
        if object_count > record.object_count && now_ms >= self.next_count_ms.max(min_count_ms) {
            record.revision += 1;
            record.object_count = object_count;
            self.next_count_ms = now_ms + COUNT_INTERVAL_MS;
        }
    }

    /// Returns the record unless it is committed. A recovery of the metadata may lose it again.
    pub fn get_update(&self, committed: Option<StreamRecord>) -> Option<StreamRecord> {
        let revision = committed.map_or(0, |committed| committed.revision);
        (revision < self.record.revision).then_some(self.record)
    }
}
