//! Decides in which ticks a shard's leader may propose an exchange.
//!
//! An exchange costs each replica an fsync and about ten wake-ups, whatever its size. Under
//! sustained load, a node therefore proposes those of all its shards in its heartbeat tick. See
//! `journal/node-cost-behind-relays.md`.

use crate::tuning::{HEARTBEAT_TICKS, TICK_INTERVAL_MS};

const SUSTAINED_INTERVAL_MS: u64 = HEARTBEAT_TICKS * TICK_INTERVAL_MS;
/// After an idle period, this many exchanges need not wait for a heartbeat. That covers the first
/// reveals of an epoch through all layers.
const BURST_EXCHANGE_COUNT: u64 = 40;

/// A token bucket.
pub(super) struct ExchangeSchedule {
    min_interval_ms: u64,
    next_exchange_ms: u64,
    /// The time at which the bucket is full again.
    refill_time_ms: u64,
}

impl ExchangeSchedule {
    pub fn new(min_interval_ms: u64) -> Self {
        Self {
            min_interval_ms,
            next_exchange_ms: 0,
            refill_time_ms: 0,
        }
    }

    pub fn is_due(&self, now_ms: u64, needs_token: bool) -> bool {
        let has_token = self.refill_time_ms < now_ms + BURST_EXCHANGE_COUNT * SUSTAINED_INTERVAL_MS;
        now_ms >= self.next_exchange_ms && (has_token || !needs_token)
    }

    pub fn record_exchange(&mut self, now_ms: u64) {
        // Half a tick less, so that the jitter of ticks does not skip one.
        self.next_exchange_ms = now_ms + self.min_interval_ms - TICK_INTERVAL_MS / 2;
        // A deficit of two tokens keeps the bucket empty until the next heartbeat.
        let max_time_ms = now_ms + (BURST_EXCHANGE_COUNT + 2) * SUSTAINED_INTERVAL_MS;
        self.refill_time_ms =
            max_time_ms.min(self.refill_time_ms.max(now_ms) + SUSTAINED_INTERVAL_MS);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    #[test]
    fn sustained_load_exchanges_only_at_heartbeats_and_an_idle_period_restores_the_burst() {
        let mut schedule = ExchangeSchedule::new(TICK_INTERVAL_MS);
        let mut list_exchange_ticks = |ticks: Range<u64>, is_urgent: bool| {
            Vec::from_iter(ticks.filter(|tick| {
                let needs_token = !is_urgent && tick % HEARTBEAT_TICKS != 0;
                let is_due = schedule.is_due(tick * TICK_INTERVAL_MS, needs_token);
                if is_due {
                    schedule.record_exchange(tick * TICK_INTERVAL_MS);
                }
                is_due
            }))
        };
        assert_eq!(list_exchange_ticks(0..40, false).len(), 40);
        assert_eq!(list_exchange_ticks(40..1000, true).len(), 960);
        assert_eq!(list_exchange_ticks(1001..1020, false), [1005, 1010, 1015]);
        assert_eq!(list_exchange_ticks(1300..1340, false).len(), 40);
    }
}
