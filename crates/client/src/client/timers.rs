//! When the client contacts a server. Not persisted: a restart draws new delays.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use asterism_protocol::{Epoch, EpochSchedule, MetricId};

use crate::{ClientConfig, ClientError};

const MIN_INTERVAL: Duration = Duration::from_millis(250);
const MAX_INTERVAL: Duration = Duration::from_secs(3600);
/// No single wait takes more than this fraction of the grace period.
const GRACE_PERIOD_DIVISOR: u32 = 8;
/// A timer that is overdue by more than this indicates a suspended process or a clock jump.
const OVERDUE_TOLERANCE_MS: u64 = 5000;

pub(super) struct Timers {
    schedule: EpochSchedule,
    /// The longest backoff, and the time for which a fetched epoch counts as current.
    max_interval: Duration,
    max_send_delay_ms: u64,
    latest_ms: u64,
    epoch_validity_ms: Range<u64>,
    /// Set after a failure to fetch the epoch or randomness.
    preparation_retry: Option<Timer>,
    sends: BTreeMap<MetricId, Timer>,
}

#[derive(Default)]
struct Timer {
    due_ms: u64,
    failure_count: u32,
}

impl Timers {
    pub fn new(config: &ClientConfig) -> Self {
        let grace_fraction =
            Duration::from_secs(config.schedule.grace_period_s) / GRACE_PERIOD_DIVISOR;
        Self {
            schedule: config.schedule,
            max_interval: grace_fraction.clamp(MIN_INTERVAL, MAX_INTERVAL),
            max_send_delay_ms: config.max_send_delay.min(grace_fraction).as_millis() as u64,
            latest_ms: 0,
            epoch_validity_ms: 0..0,
            preparation_retry: None,
            sends: BTreeMap::new(),
        }
    }

    /// Discards the timers that a clock jump or a suspension has invalidated.
    pub fn observe_time(&mut self, now_ms: u64) {
        if now_ms < std::mem::replace(&mut self.latest_ms, now_ms) {
            self.sends.clear();
            self.preparation_retry = None;
            self.invalidate_epoch();
        }
        // Overdue reports would arrive together, so all but one draw a new delay.
        let mut is_first = true;
        self.sends.retain(|_, timer| {
            now_ms.saturating_sub(timer.due_ms) <= OVERDUE_TOLERANCE_MS
                || std::mem::take(&mut is_first)
        });
    }

    pub fn is_epoch_valid(&self, now_ms: u64) -> bool {
        self.epoch_validity_ms.contains(&now_ms)
    }

    pub fn validate_epoch(&mut self, epoch: Epoch, now_ms: u64) {
        let expiry_ms = add_delay(now_ms, self.max_interval);
        let end_ms = self.schedule.end_ms(epoch);
        self.epoch_validity_ms = now_ms..if now_ms < end_ms {
            expiry_ms.min(end_ms)
        } else {
            expiry_ms
        };
    }

    pub fn invalidate_epoch(&mut self) {
        self.epoch_validity_ms = 0..0;
    }

    pub fn is_preparation_due(&self, now_ms: u64) -> bool {
        self.preparation_retry
            .as_ref()
            .is_none_or(|timer| timer.due_ms <= now_ms)
    }

    pub fn finish_preparation(&mut self, error: Option<&ClientError>, now_ms: u64) {
        let timer = self.preparation_retry.take().unwrap_or_default();
        self.preparation_retry = error.map(|error| self.create_retry_timer(timer, error, now_ms));
    }

    /// Starts a random delay for each of `sendable_ids` that has none, and returns one that is due.
    /// A retry must have been due at `start_ms`, so that slow failures cannot prolong a pass forever.
    pub fn select_due_metric(
        &mut self,
        sendable_ids: &[MetricId],
        start_ms: u64,
        now_ms: u64,
    ) -> Option<MetricId> {
        self.observe_time(now_ms);
        self.sends.retain(|id, _| sendable_ids.contains(id));
        for &id in sendable_ids {
            self.sends.entry(id).or_insert_with(|| Timer {
                due_ms: now_ms.saturating_add(rand::random_range(0..=self.max_send_delay_ms)),
                failure_count: 0,
            });
        }
        let is_due = |timer: &Timer| {
            timer.due_ms
                <= if timer.failure_count == 0 {
                    now_ms
                } else {
                    start_ms.min(now_ms)
                }
        };
        self.sends
            .iter()
            .find(|(_, timer)| is_due(timer))
            .map(|(&id, _)| id)
    }

    pub fn finish_send(&mut self, id: MetricId, error: Option<&ClientError>, now_ms: u64) {
        let timer = self.sends.remove(&id).unwrap_or_default();
        if let Some(error) = error {
            self.sends
                .insert(id, self.create_retry_timer(timer, error, now_ms));
        }
    }

    /// The end of an epoch is deliberately no deadline: the whole fleet would wake at one instant.
    pub fn get_next_delay(&self, now_ms: u64) -> Duration {
        let timers = self.sends.values().chain(&self.preparation_retry);
        timers
            .map(|timer| Duration::from_millis(timer.due_ms.saturating_sub(now_ms)))
            .fold(self.max_interval, Duration::min)
    }

    fn create_retry_timer(&self, previous: Timer, error: &ClientError, now_ms: u64) -> Timer {
        let delay = error.draw_retry_delay(previous.failure_count, self.max_interval);
        Timer {
            due_ms: add_delay(now_ms, delay),
            failure_count: previous.failure_count.saturating_add(1),
        }
    }
}

fn add_delay(time_ms: u64, delay: Duration) -> u64 {
    time_ms.saturating_add(delay.as_millis() as u64)
}
