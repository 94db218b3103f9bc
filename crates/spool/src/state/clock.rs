//! A wall clock that a step forward does not advance at once.
//!
//! Waits shrink before a close. A clock that is wrongly ahead would end them all at once, and the
//! envelopes of one upload would arrive together.

use crate::Now;

/// It follows a step at this fraction of the elapsed time.
const SLEW_DIVISOR: i64 = 10;

pub(super) struct SlewedClock {
    /// Its Unix time minus the monotonic time.
    offset_ms: i64,
    updated_ms: i64,
}

impl SlewedClock {
    pub fn new(now: Now) -> Self {
        Self {
            offset_ms: now.unix_ms as i64 - now.monotonic_ms as i64,
            updated_ms: now.monotonic_ms as i64,
        }
    }

    /// Returns the Unix time minus the monotonic time, by this clock or the system's if it is behind.
    pub fn update_offset_ms(&mut self, now: Now) -> i64 {
        let system = Self::new(now);
        let max_change_ms = (system.updated_ms - self.updated_ms) / SLEW_DIVISOR;
        self.offset_ms += (system.offset_ms - self.offset_ms).clamp(-max_change_ms, max_change_ms);
        self.updated_ms = system.updated_ms;
        self.offset_ms.min(system.offset_ms)
    }
}
