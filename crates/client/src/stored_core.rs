//! [`ClientCore`] with its store, and with the calls of its recorders.

use std::sync::Arc;

use asterism_client_core::{Action, ClientCore, RequestId};

use crate::recorder::CallQueue;
use crate::refused_calls::RefusedCalls;
use crate::transport::describe_error;
use crate::{ClientError, Clock, ConnectError, HttpResponse, Result, StateStore, TransportError};

pub(crate) type TransportResult = Result<HttpResponse, TransportError>;

pub(crate) struct StoredCore {
    pub core: ClientCore,
    pub store: Box<dyn StateStore>,
    pub queue: Arc<CallQueue>,
    pub refused_calls: Arc<RefusedCalls>,
}

impl StoredCore {
    pub fn handle_result(&mut self, id: RequestId, result: TransportResult, now_ms: u64) {
        let is_unsent = matches!(&result, Err(error) if error.is::<ConnectError>());
        match result.map_err(|error| describe_error(&*error)) {
            Err(reason) if is_unsent => self.core.handle_connect_failure(id, reason, now_ms),
            result => self.core.handle_response(id, result, now_ms),
        }
    }

    /// Returns the next action that is not a save.
    pub fn poll_action(&mut self, clock: &dyn Clock) -> Action {
        let mut now_ms = self.catch_up(clock);
        loop {
            match self.core.poll_action(now_ms) {
                Action::SaveState(state) => {
                    let error = self.store.save_state(&state).err();
                    self.core.finish_save(error, now_ms);
                    // The core sends only what it has saved, so the calls that arrive during each
                    // save would block it forever. They wait, and the time must not pass theirs.
                    if self.queue.is_empty() {
                        now_ms = self.catch_up(clock);
                    }
                }
                action => return action,
            }
        }
    }

    pub fn save_changes(&mut self, now_ms: u64) -> Result<()> {
        let Some(state) = self.core.begin_save() else {
            return Ok(());
        };
        let result = self.store.save_state(&state);
        self.core.handle_save_result(result.is_ok(), now_ms);
        result.map_err(ClientError::Store)
    }

    /// Applies the recorders' calls, and then returns the time. Every use of the core starts with it.
    pub fn catch_up(&mut self, clock: &dyn Clock) -> u64 {
        if let Some(boot_id) = clock.read_boot_id() {
            self.core.set_boot_id(boot_id);
        }
        for call in self.queue.take_calls() {
            if let Some(uptime_ms) = call.uptime_ms {
                self.core.observe_uptime(uptime_ms, call.unix_ms);
            }
            if let Err(error) = self.core.apply(&call.recording, call.unix_ms) {
                self.refused_calls.push_error(error);
            }
        }
        let now_ms = clock.read_unix_ms();
        if let Some(uptime_ms) = clock.read_uptime_ms() {
            self.core.observe_uptime(uptime_ms, now_ms);
        }
        now_ms
    }
}
