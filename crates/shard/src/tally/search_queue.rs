//! The groups that only a [`DeepSearch`] can reveal. A search costs up to 2 s, and anyone can cause one,
//! so searches use only the time that the retries leave. See `journal/deep-search.md`.

use std::collections::BTreeMap;

use asterism_protocol::DeepSearch;
use serde::{Deserialize, Serialize};

use super::schedule::GroupKeyBytes;
use crate::routing::TagGroupId;

/// The estimated work of the searches after the end of the intake, which delays the close.
const MAX_CLOSING_WORK_US: u64 = 10_000_000;
/// Beyond these limits, the deepest searches are dropped.
const MAX_WAITING_COUNT: usize = 1024;
const MAX_PREFIX_BYTES: usize = 1 << 20;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SearchQueue {
    /// By depth, so that the cheapest run first. A group has one entry, with its prefix.
    waiting: BTreeMap<(u8, GroupKeyBytes), (TagGroupId, Vec<u8>)>,
    running: Option<RunningSearch>,
    closing_work_us: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RunningSearch {
    pub key: GroupKeyBytes,
    pub group: TagGroupId,
    /// The values of the enclosing layers, encoded as in a row key.
    pub prefix: Vec<u8>,
    pub search: DeepSearch,
    pub has_read_group: bool,
}

impl SearchQueue {
    pub fn iterate_groups(&self) -> impl Iterator<Item = &TagGroupId> {
        let waiting = self.waiting.values().map(|(group, _)| group);
        waiting.chain(self.running.iter().map(|running| &running.group))
    }

    /// A group that is waiting keeps the lower depth, from which the higher one follows.
    pub(super) fn request_search(
        &mut self,
        key: GroupKeyBytes,
        group: TagGroupId,
        prefix: Vec<u8>,
        depth: u8,
    ) {
        let known_depth = self.waiting.keys().find(|entry| entry.1 == key);
        let known_depth = known_depth.map_or(depth, |entry| entry.0);
        self.waiting.remove(&(known_depth, key));
        (self.waiting).insert((depth.min(known_depth), key), (group, prefix));
        while self.waiting.len() > MAX_WAITING_COUNT || self.sum_prefix_bytes() > MAX_PREFIX_BYTES {
            self.waiting.pop_last();
        }
    }

    /// Returns the search whose step is next. Drops all once they have delayed the close for too long.
    pub(super) fn dequeue_search(&mut self) -> Option<RunningSearch> {
        if self.closing_work_us >= MAX_CLOSING_WORK_US {
            self.waiting.clear();
            self.running = None;
        }
        self.running.take().or_else(|| {
            let ((depth, key), (group, prefix)) = self.waiting.pop_first()?;
            Some(RunningSearch {
                key,
                group,
                prefix,
                search: DeepSearch::new(depth),
                has_read_group: false,
            })
        })
    }

    pub(super) fn suspend_search(&mut self, search: RunningSearch) {
        self.running = Some(search);
    }

    pub(super) fn charge_closing_work(&mut self, work_us: u64) {
        self.closing_work_us = self.closing_work_us.saturating_add(work_us);
    }

    fn sum_prefix_bytes(&self) -> usize {
        self.waiting.values().map(|(_, prefix)| prefix.len()).sum()
    }
}
