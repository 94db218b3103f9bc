//! Detects that a relay's batches commit, but more slowly than its envelopes become due.

/// The samples of the lag per takeover delay.
const SAMPLE_COUNT: i64 = 3;
/// One increase may be a file that the relay has just taken over.
const MIN_INCREASE_COUNT: u32 = 2;
/// The peers keep the files for this many takeover delays before the next attempt.
const BACKOFF_FACTOR: i64 = 8;

#[derive(Default)]
pub(super) struct LagMonitor {
    next_sample_ms: i64,
    last_lag_ms: i64,
    /// The number of consecutive samples that exceeded their predecessor.
    increase_count: u32,
    backoff_end_ms: i64,
}

impl LagMonitor {
    /// Returns whether the lag has exceeded `takeover_delay_ms` and was growing, now or within the
    /// backoff. The backlog of an outage shrinks, so it does not count.
    pub fn detect_lag(
        &mut self,
        measure_lag_ms: impl FnOnce() -> i64,
        takeover_delay_ms: i64,
        now_ms: i64,
    ) -> bool {
        if now_ms >= self.next_sample_ms {
            self.next_sample_ms = now_ms + takeover_delay_ms / SAMPLE_COUNT;
            let lag_ms = measure_lag_ms();
            self.increase_count = match lag_ms > self.last_lag_ms {
                true => self.increase_count + 1,
                false => 0,
            };
            self.last_lag_ms = lag_ms;
            if lag_ms > takeover_delay_ms && self.increase_count >= MIN_INCREASE_COUNT {
                self.backoff_end_ms = now_ms + BACKOFF_FACTOR * takeover_delay_ms;
            }
        }
        now_ms < self.backoff_end_ms
    }
}
