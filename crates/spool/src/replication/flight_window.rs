//! Limits the unanswered bytes to what a link and the peer's disk take within a target time.

use std::ops::RangeInclusive;

pub(super) struct FlightWindow {
    limit_bytes: usize,
    range_bytes: RangeInclusive<usize>,
}

impl FlightWindow {
    pub fn new(initial_bytes: usize, range_bytes: RangeInclusive<usize>) -> Self {
        Self {
            limit_bytes: initial_bytes,
            range_bytes,
        }
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Records the end of a request. `flight_bytes`, its own included, were unanswered when it was sent.
    pub fn record_request(&mut self, flight_bytes: usize, duration_ms: i64, target_ms: i64) {
        let capacity_bytes = (flight_bytes as i64 * target_ms / duration_ms.max(1)) as usize;
        // A small or quick request shows only a lower bound, because its time is mostly latency.
        let is_lower_bound = duration_ms <= target_ms
            && (duration_ms < target_ms / 4 || flight_bytes < *self.range_bytes.start());
        let limit_bytes = match is_lower_bound {
            true => self.limit_bytes.max(capacity_bytes),
            false => capacity_bytes,
        };
        self.limit_bytes = limit_bytes.clamp(*self.range_bytes.start(), *self.range_bytes.end());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_the_bytes_that_the_link_carries_in_the_target_time() {
        let mut window = FlightWindow::new(1000, 100..=5000);
        for (flight_bytes, duration_ms, expected_bytes) in [
            (10, 500, 1000),
            (1000, 250, 4000),
            (4000, 2000, 2000),
            (100, 249, 2000),
            (100, 250, 400),
            (10, 5000, 100),
            (100, 0, 5000),
        ] {
            window.record_request(flight_bytes, duration_ms, 1000);
            assert_eq!(window.limit_bytes(), expected_bytes);
        }
    }
}
