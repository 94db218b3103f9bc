//! Decides in which ticks a shard's leader may propose an exchange.
//!
//! An exchange costs each replica an fsync and about ten wake-ups, whatever its size. Under
//! sustained load from relays, a node therefore proposes those of all its shards together, twice a
//! second. See `journal/node-cost-behind-relays.md`.

use asterism_shard::compute_exchange_interval_ms;

use crate::tuning::{
    DEFERRAL_INTERVAL_MS, DEFERRAL_TICKS, HEARTBEAT_INTERVAL_MS, HEARTBEAT_TICKS, TICK_INTERVAL_MS,
};

/// After an idle period, this many exchanges are not deferred. That covers the first
/// reveals of an epoch through all layers.
const BURST_EXCHANGE_COUNT: u64 = 40;
/// With little backlog, the frames of many channels cost more than their content.
const LOW_LOAD_INTERVAL_MS_PER_SHARD: u64 = 8;

/// How much a shard loses by waiting for its next exchange.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    Low,
    /// The input of one deferral would take a large part of its credit, or the epoch drains.
    Medium,
    /// It closes, or has enough work to amortize an exchange.
    High,
}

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

    pub fn is_due(&self, now_ms: u64, urgency: Urgency, tick_count: u64) -> bool {
        // Half a tick more, so that the jitter of ticks does not skip one.
        let elapsed_ms = now_ms - self.last_exchange_ms + TICK_INTERVAL_MS / 2;
        match urgency {
            Urgency::High => elapsed_ms >= self.min_interval_ms,
            _ if self.has_token(now_ms) => elapsed_ms >= self.low_load_interval_ms,
            Urgency::Medium => tick_count.is_multiple_of(HEARTBEAT_TICKS),
            Urgency::Low => tick_count.is_multiple_of(DEFERRAL_TICKS),
        }
    }

    pub fn has_token(&self, now_ms: u64) -> bool {
        self.refill_time_ms < now_ms + BURST_EXCHANGE_COUNT * DEFERRAL_INTERVAL_MS
    }

    /// Direct reports have commits of their own, beside which exchanges cost little.
    pub fn refill_tokens(&mut self) {
        self.refill_time_ms = 0;
    }

    /// Permits one exchange at once, for a reader that may wait for its result.
    pub fn add_token(&mut self, now_ms: u64) {
        let empty_time_ms = now_ms + BURST_EXCHANGE_COUNT * DEFERRAL_INTERVAL_MS;
        self.refill_time_ms = self.refill_time_ms.min(empty_time_ms - 1);
    }

    pub fn record_exchange(&mut self, now_ms: u64) {
        self.last_exchange_ms = now_ms;
        // A deficit of two tokens keeps the bucket empty for a whole interval.
        let max_time_ms = now_ms + (BURST_EXCHANGE_COUNT + 2) * DEFERRAL_INTERVAL_MS;
        self.refill_time_ms =
            max_time_ms.min(self.refill_time_ms.max(now_ms) + DEFERRAL_INTERVAL_MS);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    #[test]
    fn many_shards_under_low_load_exchange_less_often() {
        for (shard_count, urgency, expected_ms) in [
            (6, Urgency::Low, 50),
            (24, Urgency::Low, 200),
            (48, Urgency::Low, 250),
            (48, Urgency::High, 100),
        ] {
            let schedule = ExchangeSchedule::new(shard_count);
            let mut tick_times_ms = (0..).map(|tick| tick * TICK_INTERVAL_MS);
            let due_ms = tick_times_ms.find(|&time_ms| schedule.is_due(time_ms, urgency, 1));
            assert_eq!(due_ms, Some(expected_ms));
        }
    }

    fn list_exchange_ticks(
        schedule: &mut ExchangeSchedule,
        ticks: Range<u64>,
        urgency: Urgency,
    ) -> Vec<u64> {
        Vec::from_iter(ticks.filter(|&tick| {
            let is_due = schedule.is_due(tick * TICK_INTERVAL_MS, urgency, tick);
            if is_due {
                schedule.record_exchange(tick * TICK_INTERVAL_MS);
            }
            is_due
        }))
    }

    #[test]
    fn sustained_load_exchanges_by_its_urgency_and_an_idle_period_restores_the_burst() {
        let schedule = &mut ExchangeSchedule::new(6);
        let mut list_ticks = |ticks, urgency| list_exchange_ticks(schedule, ticks, urgency);
        assert_eq!(list_ticks(1..41, Urgency::Low).len(), 40);
        assert_eq!(list_ticks(41..1001, Urgency::High).len(), 960);
        assert_eq!(list_ticks(1001..1020, Urgency::Medium), [1005, 1010, 1015]);
        assert_eq!(list_ticks(1020..1050, Urgency::Low), [1020, 1030, 1040]);
        assert_eq!(list_ticks(2000..2040, Urgency::Low).len(), 40);
    }

    #[test]
    fn reader_causes_one_early_exchange() {
        let schedule = &mut ExchangeSchedule::new(6);
        list_exchange_ticks(schedule, 1..101, Urgency::High);
        schedule.add_token(101 * TICK_INTERVAL_MS);
        assert_eq!(list_exchange_ticks(schedule, 102..110, Urgency::Low), [102]);
    }
}
