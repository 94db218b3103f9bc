//! Proves that a node writes to the store that has the epoch's key.
//!
//! An object is useless without that key. The store lacks it if `[report_log]` names an empty
//! directory or another cluster's log, or if the store has lost its content. So a writer finds the
//! wrapped key before its first object, and reads it again after each one.

use asterism_protocol::Epoch;
use asterism_report_log::{ObjectEntry, StoreRequest};

use crate::facts::{format_keys_prefix, is_wrapped_key_of};

const SEARCH_INTERVAL_MS: u64 = 1000;
/// An epoch has one object per key and recovery key, so only a fork or a rotation adds one.
const MAX_KEY_OBJECT_COUNT: usize = 1000;

#[derive(Default)]
pub(super) struct KeyObject {
    /// The name of the wrapped key in the store, once it is found.
    name: Option<String>,
    /// True if the last answer of the store has lacked the key.
    is_missing: bool,
    is_search_running: bool,
    next_search_ms: u64,
}

impl KeyObject {
    pub fn name(&self) -> Option<&str> {
        self.name.as_deref()
    }

    pub fn is_missing(&self) -> bool {
        self.is_missing
    }

    /// Returns the request whose answer belongs to [`Self::finish_search`], if one is due.
    pub fn poll_search(&mut self, epoch: Epoch, now_ms: u64) -> Option<StoreRequest> {
        if self.name.is_some() || self.is_search_running || now_ms < self.next_search_ms {
            return None;
        }
        (self.is_search_running, self.next_search_ms) = (true, now_ms + SEARCH_INTERVAL_MS);
        Some(StoreRequest::List {
            prefix: format_keys_prefix(epoch),
            start_after: None,
            max_count: MAX_KEY_OBJECT_COUNT,
        })
    }

    pub fn finish_search(&mut self, epoch: Epoch, epoch_key: &[u8; 32], entries: &[ObjectEntry]) {
        let mut names = entries.iter().map(|entry| &entry.key);
        self.name = (names.find(|name| is_wrapped_key_of(name, epoch, epoch_key))).cloned();
        (self.is_search_running, self.is_missing) = (false, self.name.is_none());
    }

    /// The store no longer has the object of [`Self::name`].
    pub fn record_loss(&mut self) {
        (self.name, self.is_missing) = (None, true);
    }
}
