//! Readings of the clocks, and periodic actions.

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Timestamp {
    /// Milliseconds since the node was opened. All timeouts use it.
    pub monotonic_ms: u64,
    /// The wall clock. It may jump, and counts only as one vote on the cluster time.
    pub unix_ms: u64,
}

/// Limits how often a periodic action runs.
#[derive(Clone, Default)]
pub(crate) struct Interval {
    next_ms: u64,
}

impl Interval {
    pub fn is_due(&self, now_ms: u64) -> bool {
        now_ms >= self.next_ms
    }

    /// Returns true at most once per `period_ms`.
    pub fn poll_due(&mut self, now_ms: u64, period_ms: u64) -> bool {
        let is_due = self.is_due(now_ms);
        if is_due {
            self.next_ms = now_ms + period_ms;
        }
        is_due
    }

    pub fn postpone_until(&mut self, time_ms: u64) {
        self.next_ms = time_ms;
    }

    pub fn make_due(&mut self) {
        self.next_ms = 0;
    }
}
