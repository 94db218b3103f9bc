//! A store in memory, for simulations and tests.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;

use bytes::Bytes;

use crate::keys::is_epoch_object_key;
use crate::store::{ObjectEntry, StoreRequest, StoreResponse};

/// Executes each request at once, and never fails.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    /// The content of each key.
    pub objects: BTreeMap<String, Bytes>,
}

impl MemoryStore {
    /// Applies `request` to [`Self::objects`].
    pub fn execute_request(&mut self, request: StoreRequest) -> StoreResponse {
        match request {
            StoreRequest::Create { key, content } => match self.objects.entry(key) {
                Entry::Occupied(entry) if *entry.get() == content => {}
                Entry::Occupied(_) => return StoreResponse::AlreadyExists,
                Entry::Vacant(entry) => _ = entry.insert(content),
            },
            StoreRequest::Read { key } => {
                return StoreResponse::Object(self.objects.get(&key).cloned());
            }
            StoreRequest::Find { key } => {
                let size_bytes = self.objects.get(&key).map(|content| content.len() as u64);
                let entry = size_bytes.map(|size_bytes| ObjectEntry { key, size_bytes });
                return StoreResponse::Entries(Vec::from_iter(entry));
            }
            StoreRequest::List {
                prefix,
                start_after,
                max_count,
            } => {
                let prefix = format!("{prefix}/");
                let start = start_after.unwrap_or_default().max(prefix.clone());
                let entries = (self.objects)
                    .range((Bound::Excluded(start), Bound::Unbounded))
                    .take_while(|(key, _)| key.starts_with(&prefix))
                    .map(|(key, content)| ObjectEntry {
                        key: key.clone(),
                        size_bytes: content.len() as u64,
                    });
                return StoreResponse::Entries(entries.take(max_count).collect());
            }
            StoreRequest::Delete { keys } => {
                for key in keys {
                    self.objects.remove(&key);
                }
            }
            StoreRequest::Erase { key } => _ = self.objects.remove(&key),
            StoreRequest::DeleteAll { prefix } => {
                let prefix = format!("{prefix}/");
                (self.objects)
                    .retain(|key, _| !(key.starts_with(&prefix) && is_epoch_object_key(key)));
            }
        }
        StoreResponse::Done
    }
}
