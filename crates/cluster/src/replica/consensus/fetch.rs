//! Reads old entries for a follower that catches up, without blocking the node's thread.

use std::collections::BTreeMap;

use asterism_storage::Result;
use bytes::Bytes;

use super::Consensus;
use crate::context::Context;
use crate::job::{EntryFetch, Task};
use crate::replica::backlog_limit::BacklogLimit;
use crate::tuning::MIB;

const FETCH_BYTES: u64 = 4 * MIB;

impl Consensus {
    pub fn poll_fetch(&mut self, context: &mut Context, limit: &BacklogLimit) {
        let store = self.raft.log();
        if self.is_fetching {
            return;
        }
        let Some((first_index, token)) = store.take_fetch_request() else {
            return;
        };
        let max_bytes = limit.scale_buffer(&context.tuning, FETCH_BYTES);
        let entries: Vec<_> = store
            .iterate_entries(first_index..u64::MAX, max_bytes)
            .cloned()
            .collect();
        let fetch = EntryFetch {
            group: self.group,
            id: self.id,
            first_index,
            token,
        };
        self.is_fetching = true;
        context.start_job(Task::FetchEntries(fetch, entries));
    }

    /// `payloads` are by log position.
    pub fn finish_fetch(
        &mut self,
        fetch: EntryFetch,
        payloads: Result<BTreeMap<u64, Bytes>>,
    ) -> Result<()> {
        self.is_fetching = false;
        let store = self.raft.log_mut();
        // A request that came meanwhile is probably for these entries. If not, it is repeated.
        store.take_fetch_request();
        // The log may have been truncated meanwhile, and then a missing segment is no damage.
        if store.get_entry(fetch.first_index).is_some() {
            store.add_fetched(payloads?);
            self.raft.resume_append(fetch.token);
        }
        Ok(())
    }
}
