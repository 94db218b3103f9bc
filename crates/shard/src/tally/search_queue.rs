//! The groups that only a [`DeepSearch`] can reveal. A search costs up to 2 s, and anyone can cause one,
//! so searches use only the time that the retries leave. See `journal/deep-search.md`.

use std::collections::BTreeMap;

use asterism_protocol::{DeepSearch, GroupDescriptor};
use serde::{Deserialize, Serialize};

use super::schedule::GroupKeyBytes;
use crate::routing::TagGroupId;

/// The estimated work of the expensive searches after the end of the intake, which delays the close.
/// The close waits for all cheap ones, as it does for the retries.
const MAX_CLOSING_WORK_US: u64 = 10_000_000;
/// Beyond these limits, the most expensive searches are dropped.
const MAX_WAITING_COUNT: usize = 1 << 16;
const MAX_PREFIX_BYTES: usize = 8 << 20;
/// The range of [`SearchCost::depth`].
const DEPTHS: std::ops::RangeInclusive<u8> = 3..=5;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SearchQueue {
    /// The cheapest run first. A group has one entry, with its prefix.
    waiting: BTreeMap<(SearchCost, GroupKeyBytes), (TagGroupId, Vec<u8>)>,
    running: Option<RunningSearch>,
    closing_work_us: u64,
    /// The size of the prefixes in `waiting`, once it is computed.
    #[serde(skip)]
    prefix_bytes: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SearchCost {
    is_expensive: bool,
    depth: u8,
}

impl SearchCost {
    pub fn new(group: &GroupDescriptor<'_>, depth: u8) -> Self {
        Self {
            is_expensive: !DeepSearch::is_cheap(group, depth),
            depth,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct RunningSearch {
    pub key: GroupKeyBytes,
    pub group: TagGroupId,
    /// The values of the enclosing layers, encoded as in a row key.
    pub prefix: Vec<u8>,
    pub search: DeepSearch,
    pub has_read_group: bool,
    pub is_expensive: bool,
}

impl SearchQueue {
    pub fn iterate_groups(&self) -> impl Iterator<Item = &TagGroupId> {
        let waiting = self.waiting.values().map(|(group, _)| group);
        waiting.chain(self.running.iter().map(|running| &running.group))
    }

    /// A group that is waiting keeps the lower cost, from which the higher one follows.
    pub(super) fn request_search(
        &mut self,
        key: GroupKeyBytes,
        group: TagGroupId,
        prefix: Vec<u8>,
        cost: SearchCost,
    ) {
        let costs = [false, true].into_iter().flat_map(|is_expensive| {
            DEPTHS.map(move |depth| SearchCost {
                is_expensive,
                depth,
            })
        });
        let mut known_costs = costs.filter(|&other| self.remove_waiting((other, key)).is_some());
        let cost = known_costs.next().map_or(cost, |known| known.min(cost));
        *self.get_prefix_bytes() += prefix.len();
        self.waiting.insert((cost, key), (group, prefix));
        while (self.waiting.len() > MAX_WAITING_COUNT
            || *self.get_prefix_bytes() > MAX_PREFIX_BYTES)
            && let Some(&last) = self.waiting.keys().next_back()
        {
            self.remove_waiting(last);
        }
    }

    /// Returns the search whose step is next. Drops the expensive ones once they have delayed the close
    /// for too long.
    pub(super) fn dequeue_search(&mut self) -> Option<RunningSearch> {
        let is_overdue = self.closing_work_us >= MAX_CLOSING_WORK_US;
        if let Some(running) = (self.running.take()).filter(|own| !(is_overdue && own.is_expensive))
        {
            return Some(running);
        }
        let entry @ (cost, key) = *self.waiting.keys().next()?;
        if is_overdue && cost.is_expensive {
            (self.waiting, self.prefix_bytes) = (BTreeMap::new(), None);
            return None;
        }
        let (group, prefix) = self.remove_waiting(entry)?;
        Some(RunningSearch {
            key,
            group,
            prefix,
            search: DeepSearch::new(cost.depth),
            has_read_group: false,
            is_expensive: cost.is_expensive,
        })
    }

    pub(super) fn suspend_search(&mut self, search: RunningSearch) {
        self.running = Some(search);
    }

    pub(super) fn charge_closing_work(&mut self, work_us: u64) {
        self.closing_work_us = self.closing_work_us.saturating_add(work_us);
    }

    fn remove_waiting(
        &mut self,
        entry: (SearchCost, GroupKeyBytes),
    ) -> Option<(TagGroupId, Vec<u8>)> {
        let size_bytes = self.waiting.get(&entry)?.1.len();
        *self.get_prefix_bytes() -= size_bytes;
        self.waiting.remove(&entry)
    }

    fn get_prefix_bytes(&mut self) -> &mut usize {
        let sum_sizes = || self.waiting.values().map(|(_, prefix)| prefix.len()).sum();
        self.prefix_bytes.get_or_insert_with(sum_sizes)
    }
}
