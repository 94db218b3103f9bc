//! Deletes all objects of a closed epoch, or the result files of an expired one.
//!
//! A write that has timed out can take effect at any later time. So the leader also looks through
//! `epochs/` periodically, and deletes a closed epoch again if it has an object.

use asterism_protocol::Epoch;
use asterism_report_log::{
    ObjectEntry, StoreRequest, StoreResponse, format_epoch_prefix, is_epoch_object_key,
};

use super::lane::Lane;
use super::objects;
use crate::context::Context;
use crate::store_calls::StoreContinuation;

/// A sweep takes one listing for each epoch that has objects, and one more.
const SWEEP_INTERVAL_MS: u64 = 15_000;
const PAGE_SIZE: usize = 100;

#[derive(Clone, Copy)]
pub(super) enum Deletion {
    /// Continues as `Reports`, which cannot be opened without the keys.
    Keys(Epoch),
    Reports(Epoch),
    Results(Epoch),
    /// Finds the next epoch that has an object, and continues as `Keys` if that is deletable.
    Sweep,
}

#[derive(Default)]
pub(super) struct Cleaner {
    pub lane: Lane,
    deletion: Option<Deletion>,
    /// The key after which the listing of [`Deletion::Keys`] continues.
    last_key: Option<String>,
    /// The same for the current sweep.
    last_swept_key: Option<String>,
    next_sweep_ms: u64,
}

impl Cleaner {
    pub fn is_sweep_due(&self, now_ms: u64) -> bool {
        now_ms >= self.next_sweep_ms
    }

    pub fn start_deletion(&mut self, context: &mut Context, deletion: Deletion) {
        let id = self.lane.start_operation(context);
        context.call_store(self.enter_step(deletion), StoreContinuation::Facts(id));
    }

    /// Returns the deletion once it is complete.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        id: u64,
        response: StoreResponse,
        is_deletable: impl FnOnce(Epoch) -> bool,
    ) -> Option<Deletion> {
        let (deletion, now_ms) = (self.deletion?, context.now_ms());
        let request = match (response, deletion) {
            (StoreResponse::Entries(entries), Deletion::Keys(epoch)) => {
                Some(self.continue_erasure(epoch, &entries))
            }
            (StoreResponse::Entries(entries), Deletion::Sweep) => {
                let epoch = self.advance_sweep(&entries, now_ms);
                (epoch.filter(|&epoch| is_deletable(epoch)))
                    .map(|epoch| self.enter_step(Deletion::Keys(epoch)))
            }
            (_, Deletion::Keys(_)) => Some(self.enter_step(deletion)),
            _ => None,
        };
        let Some(request) = request else {
            self.lane.finish_operation(Ok(()), now_ms);
            return Some(deletion);
        };
        context.call_store(request, StoreContinuation::Facts(id));
        None
    }

    fn continue_erasure(&mut self, epoch: Epoch, entries: &[ObjectEntry]) -> StoreRequest {
        self.last_key = select_entry(entries).map(|entry| entry.key.clone());
        match self.last_key.clone() {
            Some(key) if is_epoch_object_key(&key) => StoreRequest::Erase { key },
            Some(_) => self.enter_step(Deletion::Keys(epoch)),
            None => self.enter_step(Deletion::Reports(epoch)),
        }
    }

    /// Returns the epoch of the first object of the log in `entries`.
    fn advance_sweep(&mut self, entries: &[ObjectEntry], now_ms: u64) -> Option<Epoch> {
        self.last_swept_key = select_entry(entries).map(|entry| entry.key.clone());
        let Some(key) = &mut self.last_swept_key else {
            self.next_sweep_ms = now_ms + SWEEP_INTERVAL_MS;
            return None;
        };
        let number = key.split('/').nth(1).filter(|_| is_epoch_object_key(key))?;
        let epoch = Epoch::new(number.parse().ok()?);
        // The last character sorts after every name of the epoch.
        *key = format!("epochs/{number}/~");
        Some(epoch)
    }

    fn enter_step(&mut self, deletion: Deletion) -> StoreRequest {
        match *self.deletion.insert(deletion) {
            Deletion::Keys(epoch) => StoreRequest::List {
                prefix: objects::format_keys_prefix(epoch),
                start_after: self.last_key.clone(),
                max_count: PAGE_SIZE,
            },
            Deletion::Reports(epoch) => StoreRequest::DeleteAll {
                prefix: format_epoch_prefix(epoch),
            },
            Deletion::Results(epoch) => StoreRequest::DeleteAll {
                prefix: objects::format_results_prefix(epoch),
            },
            Deletion::Sweep => StoreRequest::List {
                prefix: "epochs".into(),
                start_after: self.last_swept_key.clone(),
                max_count: PAGE_SIZE,
            },
        }
    }
}

/// Returns the first object of the log, or else the entry after which the listing continues.
fn select_entry(entries: &[ObjectEntry]) -> Option<&ObjectEntry> {
    (entries.iter().find(|own| is_epoch_object_key(&own.key))).or(entries.last())
}
