//! Detects that a relay's batches commit, but so slowly that a peer should deliver its files.

/// The samples of the lag per takeover delay.
const SAMPLE_COUNT: i64 = 3;
/// One increase may be a file that the relay has just taken over.
const MIN_INCREASE_COUNT: u32 = 2;
/// The peers keep the files for this many takeover delays before the next attempt.
const BACKOFF_FACTOR: i64 = 8;

#[derive(Default)]
pub(crate) struct LagMonitor {
    next_sample_ms: i64,
    last_lag: Lag,
    /// The number of consecutive samples that were worse than their predecessor.
    increase_count: u32,
    backoff_end_ms: i64,
}

/// How far the deliveries are behind the departure times.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lag {
    pub duration_ms: i64,
    /// The size of the overdue envelopes.
    pub size_bytes: f64,
    pub is_link_slow: bool,
}

impl LagMonitor {
    /// Returns whether the lag has exceeded `takeover_delay_ms` and was growing, now or within the
    /// backoff. A backlog whose size shrinks over a sound link does not count: a peer would be no
    /// faster, and has its own backlog after an outage.
    pub fn detect_lag(&mut self, lag: Lag, takeover_delay_ms: i64, now_ms: i64) -> bool {
        if now_ms >= self.next_sample_ms {
            self.next_sample_ms = now_ms + takeover_delay_ms / SAMPLE_COUNT;
            let last_lag = std::mem::replace(&mut self.last_lag, lag);
            let is_growing = lag.duration_ms > last_lag.duration_ms
                && (lag.is_link_slow || lag.size_bytes > last_lag.size_bytes);
            self.increase_count = match is_growing {
                true => self.increase_count + 1,
                false => 0,
            };
            if lag.duration_ms > takeover_delay_ms && self.increase_count >= MIN_INCREASE_COUNT {
                self.backoff_end_ms = now_ms + BACKOFF_FACTOR * takeover_delay_ms;
            }
        }
        now_ms < self.backoff_end_ms
    }
}
