//! The client's source of time.

use std::time::UNIX_EPOCH;

/// A wall clock. It may be wrong or jump: it schedules work, but never selects the epoch.
pub trait Clock: Send + Sync {
    /// Returns the Unix time in milliseconds.
    fn read_unix_ms(&self) -> u64;
}

/// The operating system's wall clock.
#[derive(Clone, Copy, Debug)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn read_unix_ms(&self) -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }
}
