//! The envelopes that collectors have stored while they could not read the cluster's revision.
//!
//! Such a collector may lack a metric, and has then discarded its reports. The relay continues, so that
//! the other reports count in time, but releases nothing. The first batch with a current revision
//! decides: if it is the same, no metric was missing, and otherwise the relay sends everything again.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::data::{FileId, FileRange};

pub(super) struct ProvisionalEnvelopes {
    pub since_ms: i64,
    /// The lowest revision at which a collector has validated any of them.
    revision: u32,
    indexes: BTreeMap<FileId, Range<u32>>,
}

impl ProvisionalEnvelopes {
    pub fn new(now_ms: i64) -> Self {
        Self {
            since_ms: now_ms,
            revision: u32::MAX,
            indexes: BTreeMap::new(),
        }
    }

    /// Ignores a range after a dropped step, which is sent again with that step.
    pub fn add_ranges(&mut self, ranges: Vec<FileRange>, revision: u32) {
        self.revision = self.revision.min(revision);
        for FileRange { id, indexes } in ranges {
            let known = (self.indexes.entry(id)).or_insert(indexes.start..indexes.start);
            if known.end == indexes.start {
                known.end = indexes.end;
            }
        }
    }

    /// Returns the envelopes if the cluster was still at their revision when a later batch arrived.
    pub fn confirm_ranges(self, current_revision: Option<u32>) -> Option<Vec<FileRange>> {
        let ranges = (self.indexes.into_iter()).map(|(id, indexes)| FileRange { id, indexes });
        (current_revision == Some(self.revision)).then(|| ranges.collect())
    }
}
