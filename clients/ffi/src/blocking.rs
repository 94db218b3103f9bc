//! Blocking forms of the asynchronous methods, for Python, where most programs have no event loop.

use std::time::Duration;

use futures::executor::block_on;

use crate::{Client, ClientStatus, Result, Timeout};

#[uniffi::export]
impl Client {
    /// Blocks until `save` returns.
    pub fn save_blocking(&self) -> Result<()> {
        block_on(self.save())
    }

    /// Blocks until `flush` returns.
    pub fn flush_blocking(&self, timeout: Timeout) -> Result<bool> {
        block_on(self.flush(timeout))
    }

    /// Blocks until `process_pending` returns.
    pub fn process_pending_blocking(&self) -> Result<Duration> {
        block_on(self.process_pending())
    }

    /// Blocks until `get_status` returns.
    pub fn get_status_blocking(&self) -> Result<ClientStatus> {
        block_on(self.get_status())
    }

    /// Blocks until `shutdown` returns.
    pub fn shutdown_blocking(&self) -> Result<()> {
        block_on(self.shutdown())
    }
}
