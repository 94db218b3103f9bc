//! Deletes all objects of a closed epoch, or the result files of an expired one.

use asterism_protocol::Epoch;
use asterism_report_log::{StoreRequest, StoreResponse, format_epoch_prefix};

use super::lane::Lane;
use super::objects;
use crate::context::Context;
use crate::store_calls::{StoreContinuation, StoreResult};

#[derive(Clone, Copy)]
pub(super) enum Deletion {
    /// Continues as `Reports`, which cannot be opened without the keys.
    Keys(Epoch),
    Reports(Epoch),
    Results(Epoch),
}

#[derive(Default)]
pub(super) struct Cleaner {
    pub lane: Lane,
    deletion: Option<Deletion>,
}

impl Cleaner {
    pub fn start_deletion(&mut self, context: &mut Context, deletion: Deletion) {
        let id = self.lane.start_operation(context);
        context.call_store(self.enter_step(deletion), StoreContinuation::Facts(id));
    }

    /// Returns the deletion once it is complete.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        id: u64,
        response: StoreResult,
    ) -> Option<Deletion> {
        let request = match (response, self.deletion?) {
            (Ok(StoreResponse::Entries(mut entries)), Deletion::Keys(epoch)) => match entries.pop()
            {
                Some(entry) => StoreRequest::Erase { key: entry.key },
                None => self.enter_step(Deletion::Reports(epoch)),
            },
            (Ok(_), deletion @ Deletion::Keys(_)) => self.enter_step(deletion),
            (response, deletion) => {
                let result = response.map(drop).map_err(|error| error.to_string());
                let completed = result.is_ok().then_some(deletion);
                self.lane.finish_operation(result, context.now_ms());
                return completed;
            }
        };
        context.call_store(request, StoreContinuation::Facts(id));
        None
    }

    fn enter_step(&mut self, deletion: Deletion) -> StoreRequest {
        match *self.deletion.insert(deletion) {
            Deletion::Keys(epoch) => StoreRequest::List {
                prefix: objects::format_keys_prefix(epoch),
                start_after: None,
                max_count: 1,
            },
            Deletion::Reports(epoch) => StoreRequest::DeleteAll {
                prefix: format_epoch_prefix(epoch),
            },
            Deletion::Results(epoch) => StoreRequest::DeleteAll {
                prefix: objects::format_results_prefix(epoch),
            },
        }
    }
}
