//! The errors of [`Recorder`](crate::Recorder) calls, which have returned before they were applied.
//!
//! They are apart from the failures of a pass: an application may exit without one, and they say
//! nothing about the servers.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{ClientError, Result};

/// Bounds the memory while the handler blocks.
const MAX_ERROR_COUNT: usize = 4096;

pub(crate) type ErrorHandler = Arc<dyn Fn(&ClientError) + Send + Sync>;

#[derive(Default)]
pub(crate) struct RefusedCalls(Mutex<State>);

#[derive(Default)]
struct State {
    handler: Option<ErrorHandler>,
    unreported_errors: Vec<Arc<ClientError>>,
    first_error: Option<Arc<ClientError>>,
}

impl RefusedCalls {
    pub fn set_handler(&self, handler: ErrorHandler) {
        self.0.lock().handler = Some(handler);
    }

    pub fn push_error(&self, error: ClientError) {
        let (mut state, error) = (self.0.lock(), Arc::new(error));
        state.first_error.get_or_insert_with(|| error.clone());
        if state.unreported_errors.len() < MAX_ERROR_COUNT {
            state.unreported_errors.push(error);
        }
    }

    /// Takes the error of a save in the background, which is repeated.
    pub fn push_save_error(&self, error: ClientError) {
        self.0.lock().unreported_errors.push(error.into());
    }

    /// Passes each new error to the handler. That may use the client, so the core must not be locked.
    pub fn report_errors(&self) {
        let mut state = self.0.lock();
        let errors = std::mem::take(&mut state.unreported_errors);
        let handler = state.handler.clone();
        drop(state);
        match handler {
            Some(handler) => errors.iter().for_each(|error| handler(error)),
            None => (errors.first().into_iter()).for_each(
                |error| tracing::warn!(%error, count = errors.len(), "calls were not saved"),
            ),
        }
    }

    /// Returns the first error since the previous call.
    pub fn take_result(&self) -> Result<()> {
        let error = self.0.lock().first_error.take();
        error.map_or(Ok(()), |error| Err(ClientError::QueuedCall(error)))
    }
}
