//! Keeps the metadata's record of one stream up to date.

use crate::metadata::StreamRecord;

/// Each change makes every node save the metadata, so the count follows the stream at this interval.
pub(super) const COUNT_INTERVAL_MS: u64 = 30_000;
/// A gap stays open this long after its last use, so that a slow store does not toggle it.
const GAP_LINGER_MS: u64 = 3000;

pub(super) struct DesiredRecord {
    record: StreamRecord,
    /// The revision that last opened the gap.
    gap_revision: u64,
    /// The highest revision whose gap a write quorum of the randomness replicas has stored.
    stored_revision: u64,
    last_gap_use_ms: u64,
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
            gap_revision: 0,
            stored_revision: 0,
            last_gap_use_ms: 0,
            next_count_ms: 0,
        }
    }

    /// Requests a gap, and returns whether `committed` and the randomness replicas have it. An earlier
    /// revision does not count, because the request that has ended its gap may still commit.
    pub fn open_gap(&mut self, committed: Option<StreamRecord>, now_ms: u64) -> bool {
        self.last_gap_use_ms = now_ms;
        if !std::mem::replace(&mut self.record.has_gap, true) {
            self.record.revision += 1;
            self.gap_revision = self.record.revision;
        }
        committed.is_some_and(|committed| committed.revision >= self.gap_revision)
            && self.stored_revision >= self.gap_revision
    }

    pub fn record_stored_gap(&mut self, revision: u64) {
        self.stored_revision = self.stored_revision.max(revision);
    }

    pub fn defer_count(&mut self, time_ms: u64) {
        self.next_count_ms = self.next_count_ms.max(time_ms);
    }

    /// `is_complete` says that the store has every object of the stream that was released.
    pub fn update_record(&mut self, object_count: u64, is_complete: bool, now_ms: u64) {
        let record = &mut self.record;
        let should_close_gap =
            record.has_gap && is_complete && now_ms >= self.last_gap_use_ms + GAP_LINGER_MS;
        if should_close_gap || object_count > record.object_count && now_ms >= self.next_count_ms {
            record.revision += 1;
            record.object_count = object_count;
            record.has_gap &= !should_close_gap;
            self.next_count_ms = now_ms + COUNT_INTERVAL_MS;
        }
    }

    /// Returns the record unless it is committed. A recovery of the metadata may lose it again.
    pub fn get_update(&self, committed: Option<StreamRecord>) -> Option<StreamRecord> {
        let revision = committed.map_or(0, |committed| committed.revision);
        (revision < self.record.revision).then_some(self.record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reopened_gap_waits_for_its_own_revision() {
        let mut desired = DesiredRecord::new(0);
        assert!(!desired.open_gap(None, 0));
        let first_gap = desired.get_update(None);
        assert!(!desired.open_gap(first_gap, 0));
        desired.record_stored_gap(1);
        assert!(desired.open_gap(first_gap, 0));
        desired.update_record(0, false, GAP_LINGER_MS);
        assert_eq!(desired.get_update(first_gap), None);
        desired.update_record(1, true, GAP_LINGER_MS);
        assert!(!desired.get_update(first_gap).unwrap().has_gap);
        // The metadata still has the first gap, but its end may be in the leader's log.
        assert!(!desired.open_gap(first_gap, GAP_LINGER_MS));
        let second_gap = desired.get_update(first_gap);
        assert!(!desired.open_gap(second_gap, GAP_LINGER_MS));
        desired.record_stored_gap(3);
        assert!(!desired.open_gap(first_gap, GAP_LINGER_MS));
        assert!(desired.open_gap(second_gap, GAP_LINGER_MS));
    }
}
