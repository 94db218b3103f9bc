//! A sequence of operations of which one runs at a time.
//!
//! `store_calls` repeats each request of an operation. The operation itself fails only for another
//! reason, such as a damaged snapshot, and the next one then starts after a delay.

use crate::context::Context;
use crate::store_calls::StoreContinuation;

const RETRY_DELAY_MS: u64 = 500;
/// A request that succeeds within this time of its first failure is no error of the lane.
const ERROR_DELAY_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Lane {
    /// The ID of the running operation, and its start.
    running: Option<(u64, u64)>,
    /// The failure of the last operation, with its time.
    failure: Option<(String, u64)>,
    /// Why the running operation's request is being repeated, and since when.
    store_failure: Option<(String, u64)>,
}

impl Lane {
    pub fn is_ready(&self, now_ms: u64) -> bool {
        self.running.is_none()
            && (self.failure.as_ref()).is_none_or(|(_, time_ms)| now_ms >= time_ms + RETRY_DELAY_MS)
    }

    /// Returns the ID that the operation's responses must have.
    pub fn start_operation(&mut self, context: &mut Context) -> u64 {
        let id = context.calls.allocate_id();
        self.running = Some((id, context.now_ms()));
        id
    }

    pub fn is_running(&self, id: u64) -> bool {
        self.running.is_some_and(|(own_id, _)| own_id == id)
    }

    pub fn finish_operation(&mut self, result: Result<(), String>, now_ms: u64) {
        (self.running, self.store_failure) = (None, None);
        self.failure = result.err().map(|error| (error, now_ms));
    }

    /// Must precede the calls of [`Self::get_error`] and [`Self::is_failing`] in each tick.
    pub fn observe_store(&mut self, context: &Context) {
        let failure = context.store_calls.find_failure(|own| self.is_caller(own));
        let failure = failure.filter(|own| context.now_ms() >= own.since_ms + ERROR_DELAY_MS);
        self.store_failure = failure.map(|failure| (failure.message.clone(), failure.since_ms));
    }

    /// Ends the running operation as failed, if its request has failed for `duration_ms`.
    pub fn cancel_if_failing(&mut self, context: &mut Context, duration_ms: u64) {
        let now_ms = context.now_ms();
        let is_due = |(_, since_ms): &mut (String, u64)| now_ms >= *since_ms + duration_ms;
        if let Some((error, _)) = self.store_failure.take_if(is_due) {
            context.store_calls.cancel_calls(|own| self.is_caller(own));
            self.finish_operation(Err(error), now_ms);
        }
    }

    pub fn get_error(&self) -> Option<&str> {
        (self.get_store_error()).or(self.failure.as_ref().map(|(error, _)| error.as_str()))
    }

    pub fn get_store_error(&self) -> Option<&str> {
        Some(&self.store_failure.as_ref()?.0)
    }

    /// Returns whether the lane has an error, or the running operation has taken `timeout_ms`.
    pub fn is_failing(&self, now_ms: u64, timeout_ms: u64) -> bool {
        self.get_error().is_some()
            || (self.running).is_some_and(|(_, start_ms)| now_ms >= start_ms + timeout_ms)
    }

    fn is_caller(&self, continuation: &StoreContinuation) -> bool {
        matches!(*continuation, StoreContinuation::Facts(id) if self.is_running(id))
    }
}
