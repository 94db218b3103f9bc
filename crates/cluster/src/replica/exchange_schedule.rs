//! Decides in which ticks a shard's leader may propose an exchange.
//!
//! An exchange costs each replica an fsync and about ten wake-ups, whatever its size. Under
//! sustained load from relays, a node therefore proposes those of all its shards in its heartbeat
//! tick. See `journal/node-cost-behind-relays.md`.

use asterism_shard::compute_exchange_interval_ms;

use crate::tuning::{HEARTBEAT_INTERVAL_MS, TICK_INTERVAL_MS};

/// After an idle period, this many exchanges need not wait for a heartbeat. That covers the first
/// reveals of an epoch through all layers.
const BURST_EXCHANGE_COUNT: u64 = 40;
/// With little backlog, the frames of many channels cost more than their content.
const LOW_LOAD_INTERVAL_MS_PER_SHARD: u64 = 8;

/// A token bucket.
pub(super) struct ExchangeSchedule {
    min_interval_ms: u64,
    low_load_interval_ms: u64,
    last_exchange_ms: u64,
    /// The time at which the bucket is full again.
    refill_time_ms: u64,
}

impl ExchangeSchedule {
    pub fn new(shard_count: u16) -> Self {
        let min_interval_ms = compute_exchange_interval_ms(shard_count);
        Self {
            min_interval_ms,
            low_load_interval_ms: (LOW_LOAD_INTERVAL_MS_PER_SHARD * u64::from(shard_count))
                .clamp(min_interval_ms, HEARTBEAT_INTERVAL_MS.max(min_interval_ms)),
            last_exchange_ms: 0,
            refill_time_ms: 0,
        }
    }

    pub fn is_due(&self, now_ms: u64, is_urgent: bool, is_heartbeat_tick: bool) -> bool {
        // Half a tick more, so that the jitter of ticks does not skip one.
        let elapsed_ms = now_ms - self.last_exchange_ms + TICK_INTERVAL_MS / 2;
        match (is_urgent, self.has_token(now_ms)) {
            (true, _) => elapsed_ms >= self.min_interval_ms,
            (false, true) => elapsed_ms >= self.low_load_interval_ms,
            (false, false) => is_heartbeat_tick,
        }
    }

    pub fn has_token(&self, now_ms: u64) -> bool {
        self.refill_time_ms < now_ms + BURST_EXCHANGE_COUNT * HEARTBEAT_INTERVAL_MS
    }

    /// Direct reports have commits of their own, beside which exchanges cost little.
    pub fn refill_tokens(&mut self) {
        self.refill_time_ms = 0;
    }

    pub fn record_exchange(&mut self, now_ms: u64) {
        self.last_exchange_ms = now_ms;
        // A deficit of two tokens keeps the bucket empty until the next heartbeat.
        let max_time_ms = now_ms + (BURST_EXCHANGE_COUNT + 2) * HEARTBEAT_INTERVAL_MS;
        self.refill_time_ms =
            max_time_ms.min(self.refill_time_ms.max(now_ms) + HEARTBEAT_INTERVAL_MS);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::tuning::HEARTBEAT_TICKS;

    #[test]
    fn many_shards_under_low_load_exchange_less_often() {
        for (shard_count, is_urgent, expected_ms) in [
            (6, false, 50),
            (24, false, 200),
            (48, false, 250),
            (48, true, 100),
        ] {
            let schedule = ExchangeSchedule::new(shard_count);
            let mut tick_times_ms = (0..).map(|tick| tick * TICK_INTERVAL_MS);
            let due_ms = tick_times_ms.find(|&time_ms| schedule.is_due(time_ms, is_urgent, false));
            assert_eq!(due_ms, Some(expected_ms));
        }
    }

    #[test]
    fn sustained_load_exchanges_only_at_heartbeats_and_an_idle_period_restores_the_burst() {
        let mut schedule = ExchangeSchedule::new(6);
        let mut list_exchange_ticks = |ticks: Range<u64>, is_urgent: bool| {
            Vec::from_iter(ticks.filter(|tick| {
                let is_due = schedule.is_due(
                    tick * TICK_INTERVAL_MS,
                    is_urgent,
                    tick % HEARTBEAT_TICKS == 0,
                );
                if is_due {
                    schedule.record_exchange(tick * TICK_INTERVAL_MS);
                }
                is_due
            }))
        };
        assert_eq!(list_exchange_ticks(1..41, false).len(), 40);
        assert_eq!(list_exchange_ticks(41..1001, true).len(), 960);
        assert_eq!(list_exchange_ticks(1001..1020, false), [1005, 1010, 1015]);
        assert_eq!(list_exchange_ticks(1300..1340, false).len(), 40);
    }
}
