//! Limits the bytes that a relay sends to the collectors at once.
//!
//! Concurrent batches share the link. If it is too slow for their sum, all of them time out, and
//! sending them again changes nothing.

/// An earlier failure is a refusal, which says nothing about the link.
const MIN_TIMEOUT_MS: i64 = 1000;
const MIN_LIMIT_BYTES: usize = 16 << 10;
const DECREASE_DIVISOR: usize = 4;
/// Near the link's capacity, the limit grows by this fraction per round trip instead of doubling.
const SLOW_INCREASE_DIVISOR: usize = 16;

pub(super) struct CongestionWindow {
    limit_bytes: usize,
    /// The duration of the last batch that timed out.
    timeout_ms: i64,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self {
            limit_bytes: usize::MAX,
            timeout_ms: 0,
        }
    }
}

impl CongestionWindow {
    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn record_commit(&mut self, size_bytes: usize, duration_ms: i64) {
        let increase_bytes = match duration_ms < MIN_TIMEOUT_MS.max(self.timeout_ms / 3) {
            true => size_bytes,
            false => size_bytes / SLOW_INCREASE_DIVISOR,
        };
        self.limit_bytes = self.limit_bytes.saturating_add(increase_bytes);
    }

    /// `flight_bytes` were unanswered when the batch was sent, so concurrent failures count once.
    pub fn record_failure(&mut self, flight_bytes: usize, duration_ms: i64) {
        if duration_ms >= MIN_TIMEOUT_MS {
            self.timeout_ms = duration_ms;
            self.limit_bytes =
                (flight_bytes / DECREASE_DIVISOR).clamp(MIN_LIMIT_BYTES, self.limit_bytes);
        }
    }
}
