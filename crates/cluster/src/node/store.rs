//! Routes each result of the report log's store to the component that has requested it.

use super::Node;
use crate::store_calls::{StoreContinuation, StoreResult};

impl Node {
    pub(super) fn handle_store_result(&mut self, call_id: u64, result: StoreResult) {
        match self.context.store_calls.take_call(call_id) {
            StoreContinuation::Log(call) => {
                (self.log_writer).handle_store_result(&mut self.context, call, result)
            }
        }
    }
}
