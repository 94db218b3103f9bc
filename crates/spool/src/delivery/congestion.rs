//! Limits the bytes that a relay sends to the collectors at once.
//!
//! A distant collector needs a high limit, because the rate is at most one limit per round trip. But
//! concurrent batches share the link and the collectors. Beyond their capacity the batches only wait,
//! and if all of them time out, sending them again changes nothing.

/// An earlier failure is a refusal, which says nothing about the link.
const MIN_TIMEOUT_MS: i64 = 1000;
/// A collector holds a small batch for up to this long, so that others share its commit.
const MAX_COMMIT_TIME_MS: i64 = 2500;
const MIN_LIMIT_BYTES: usize = 16 << 10;
/// Only a timeout reduces the limit below this.
const INITIAL_LIMIT_BYTES: usize = 16 << 20;
/// Enough for 300,000 envelopes of 384 bytes per second, if each batch takes a second.
const MAX_LIMIT_BYTES: usize = 128 << 20;
const DECREASE_DIVISOR: usize = 4;
/// An outage leaves the lowest limit, from which fast batches recover in five round trips.
const FAST_INCREASE_FACTOR: usize = 3;
/// Near the link's capacity, the limit grows by this fraction per round trip instead of doubling.
const SLOW_INCREASE_DIVISOR: usize = 16;
/// A batch may take this long, plus [`ROUND_TRIP_FACTOR`] times the fastest recent batch, before it
/// counts as having waited in a queue. An idle collector holds a batch for up to 1 s, in which it
/// waits for further ones, so a lower limit would lengthen that wait.
const QUEUE_TIME_MS: i64 = 1250;
/// A new connection needs several round trips for its handshake and for TCP's slow start.
const ROUND_TRIP_FACTOR: i64 = 6;
/// If even the fastest batch takes longer, the cause is no distance.
const MAX_ROUND_TRIP_MS: i64 = 500;
const FASTEST_BATCH_LIFETIME_MS: i64 = 60_000;

pub(super) struct CongestionWindow {
    limit_bytes: usize,
    /// The duration of the last batch that timed out.
    timeout_ms: i64,
    /// The duration of the last batch that was committed.
    last_duration_ms: i64,
    /// The duration of the fastest recent batch, and when it ended.
    fastest_batch: Option<(i64, i64)>,
}

/// One attempt to deliver a batch.
#[derive(Clone, Copy)]
pub(super) struct Transmission {
    pub sent_ms: i64,
    pub size_bytes: usize,
    /// The size of the epoch's unanswered batches when it was sent, including its own.
    pub flight_bytes: usize,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self {
            limit_bytes: INITIAL_LIMIT_BYTES,
            timeout_ms: 0,
            last_duration_ms: 0,
            fastest_batch: None,
        }
    }
}

impl CongestionWindow {
    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Returns whether batches have timed out, and those that commit take seconds. An outage causes only
    /// the first.
    pub fn is_link_slow(&self) -> bool {
        self.is_reduced() && self.last_duration_ms >= MAX_COMMIT_TIME_MS
    }

    fn is_reduced(&self) -> bool {
        self.limit_bytes < INITIAL_LIMIT_BYTES
    }

    pub fn record_commit(&mut self, batch: Transmission, now_ms: i64) {
        let duration_ms = now_ms - batch.sent_ms;
        self.last_duration_ms = duration_ms;
        self.fastest_batch.take_if(|&mut (fastest_ms, end_ms)| {
            duration_ms <= fastest_ms || now_ms - end_ms > FASTEST_BATCH_LIFETIME_MS
        });
        let (fastest_ms, _) = *self.fastest_batch.get_or_insert((duration_ms, now_ms));
        if self.is_reduced() {
            self.limit_bytes += if duration_ms < QUEUE_TIME_MS {
                FAST_INCREASE_FACTOR * batch.size_bytes
            } else if duration_ms < MAX_COMMIT_TIME_MS.max(self.timeout_ms / 3) {
                batch.size_bytes
            } else {
                batch.size_bytes / SLOW_INCREASE_DIVISOR
            };
        } else if duration_ms
            > QUEUE_TIME_MS + ROUND_TRIP_FACTOR * fastest_ms.min(MAX_ROUND_TRIP_MS)
        {
            self.limit_bytes = (self.limit_bytes - batch.size_bytes / 2).max(INITIAL_LIMIT_BYTES);
        } else if 4 * batch.flight_bytes > self.limit_bytes {
            self.limit_bytes = (self.limit_bytes + batch.size_bytes).min(MAX_LIMIT_BYTES);
        }
    }

    /// The limit follows from what was in flight, so concurrent failures count once.
    pub fn record_failure(&mut self, batch: Transmission, now_ms: i64) {
        let duration_ms = now_ms - batch.sent_ms;
        let min_limit_bytes = match duration_ms >= MIN_TIMEOUT_MS {
            true => {
                self.timeout_ms = duration_ms;
                MIN_LIMIT_BYTES
            }
            false => INITIAL_LIMIT_BYTES,
        };
        let limit_bytes = (batch.flight_bytes / DECREASE_DIVISOR).max(min_limit_bytes);
        self.limit_bytes = self.limit_bytes.min(limit_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Commits one limit's worth of bytes after `duration_ms`, and returns the new limit.
    fn commit_flight(window: &mut CongestionWindow, duration_ms: i64) -> usize {
        let size_bytes = window.limit_bytes();
        let batch = Transmission {
            sent_ms: 0,
            size_bytes,
            flight_bytes: size_bytes,
        };
        window.record_commit(batch, duration_ms);
        window.limit_bytes()
    }

    #[test]
    fn batch_that_a_near_collector_holds_for_a_second_is_no_sign_of_a_queue() {
        let mut window = CongestionWindow {
            limit_bytes: 1 << 20,
            ..CongestionWindow::default()
        };
        let limits_mib = [10, 1100, 1100, 1310, 1311]
            .map(|duration_ms| commit_flight(&mut window, duration_ms) >> 20);
        assert_eq!(limits_mib, [4, 16, 32, 64, 32]);
    }
}
