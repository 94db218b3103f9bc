//! A sequence of operations of which one runs at a time, with a delay after a failure.

use crate::context::Context;

const RETRY_DELAY_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Lane {
    /// The ID of the running operation, and its start.
    running: Option<(u64, u64)>,
    /// The failure of the last operation, with its time.
    failure: Option<(String, u64)>,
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
        (self.running, self.failure) = (None, result.err().map(|error| (error, now_ms)));
    }

    pub fn get_error(&self) -> Option<&str> {
        Some(&self.failure.as_ref()?.0)
    }

    /// Returns whether the last operation has failed, or the running one has taken `timeout_ms`.
    pub fn is_failing(&self, now_ms: u64, timeout_ms: u64) -> bool {
        self.failure.is_some()
            || (self.running).is_some_and(|(_, start_ms)| now_ms >= start_ms + timeout_ms)
    }
}
