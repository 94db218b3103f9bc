//! Lets the node's thread sleep through the arrival of frames and job results.
//!
//! [`crate::latency_demand`] decides when it may. Only `Thread::unpark` ends the sleep early.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Tokio rounds a timer up to a millisecond, so an earlier end would be followed by a second sleep.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

thread_local! {
    static WAKE_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Makes this thread's next sleep last until the timer of `next_tick_time` is due.
pub(super) fn set_wake_time(next_tick_time: Option<Instant>) {
    WAKE_TIME.set(next_tick_time.map(|time| time + TIMER_RESOLUTION));
}

/// The runtime calls this before it waits for I/O.
pub(super) fn delay_wake_up() {
    if let Some(timeout) =
        (WAKE_TIME.take()).and_then(|time| time.checked_duration_since(Instant::now()))
    {
        std::thread::park_timeout(timeout);
    }
}
