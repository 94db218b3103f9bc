//! What a shard's leader may append. See "Flow control" in `docs/architecture.md`.

use super::backlog_limit::BacklogLimit;
use crate::log::RaftLog;

/// The state of a leader's credit.
pub(crate) struct Credit {
    pub permits_intake: bool,
    /// Deliveries may overdraw the credit, so the backlog drains before new reports enter. They wait for
    /// a delayed worker whatever their size, because each exchange also starts reveals.
    pub permits_delivery: bool,
    /// True once half of the credit is used.
    pub is_scarce: bool,
}

/// A token bucket that limits a leader's log to half the rate of a follower that lags, so that the
/// lag shrinks. See `journal/rebuild-convergence.md`.
#[derive(Default)]
pub(super) struct Throttle(Option<Bucket>);

struct Bucket {
    rate_bytes_per_s: i64,
    refilled_ms: u64,
    /// The bytes that may be appended after `last_index`.
    balance_bytes: i64,
    last_index: u64,
}

impl Credit {
    /// `pending_bytes` is the backlog of the applied entries.
    pub(super) fn new(
        limit: &BacklogLimit,
        unapplied_bytes: u64,
        pending_bytes: u64,
        throttle: &Throttle,
        log: &RaftLog,
    ) -> Self {
        let (used_bytes, limit_bytes) = (unapplied_bytes + pending_bytes, limit.get_limit_bytes());
        let (balance_bytes, burst_bytes) = throttle.0.as_ref().map_or((0, 0), |bucket| {
            (bucket.get_balance_bytes(log), bucket.rate_bytes_per_s)
        });
        Self {
            permits_intake: used_bytes < limit_bytes && balance_bytes >= 0,
            permits_delivery: unapplied_bytes < 2 * limit_bytes
                && !limit.is_delayed()
                && balance_bytes >= -burst_bytes,
            is_scarce: used_bytes >= limit_bytes / 2 || balance_bytes < burst_bytes / 2,
        }
    }
}

impl Throttle {
    /// Refills the bucket, or removes it if there is no rate. `last_index` is that of `log`.
    pub fn set_rate(
        &mut self,
        rate_bytes_per_s: Option<u64>,
        log: &RaftLog,
        last_index: u64,
        now_ms: u64,
    ) {
        self.0 = rate_bytes_per_s.map(|rate| {
            let rate = rate.min(u32::MAX.into()) as i64;
            let balance_bytes = self.0.as_ref().map_or(rate, |bucket| {
                bucket.get_balance_bytes(log) + rate * (now_ms - bucket.refilled_ms) as i64 / 1000
            });
            Bucket {
                rate_bytes_per_s: rate,
                refilled_ms: now_ms,
                balance_bytes: balance_bytes.min(rate),
                last_index,
            }
        });
    }
}

impl Bucket {
    fn get_balance_bytes(&self, log: &RaftLog) -> i64 {
        self.balance_bytes - log.get_bytes_after(self.last_index) as i64
    }
}
