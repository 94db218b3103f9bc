//! Backoffs, pauses and the validity of the pinned epoch. None of them is persisted.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use asterism_protocol::MetricId;

use crate::config::DEFAULT_MAX_SEND_DELAY;
use crate::failover::{Backoff, GRACE_PERIOD_DIVISOR};
use crate::{CLOCK_TOLERANCE_MS, ClientConfig, ClientError, Generator};

const MIN_INTERVAL: Duration = Duration::from_millis(250);
const MAX_INTERVAL: Duration = Duration::from_secs(3600);

pub(super) struct Timers {
    /// The longest backoff or pause, and the time for which a fetched epoch counts as current.
    pub max_interval: Duration,
    pub max_send_delay_ms: u64,
    /// No request goes to a collector before this time, which a `Retry-After` has set.
    pub collector_resume_ms: u64,
    /// The client waited for a response or a save since it last scheduled its reports.
    pub was_busy: bool,
    /// The latest time at which the reports stopped waiting for the evaluation queue.
    pub overtaking_ms: Option<u64>,
    pub latest_ms: u64,
    epoch_validity_ms: Range<u64>,
    /// The local time from which the services may be in a later epoch than the announced one.
    pub earliest_rollover_ms: u64,
    preparation: Backoff,
    save: Backoff,
    failed_save_ms: u64,
    reports: BTreeMap<MetricId, Backoff>,
}

impl Timers {
    pub fn new(config: &ClientConfig) -> Self {
        let schedules = config.schedules().iter();
        let grace_period_s = schedules.fold(u64::MAX, |min_s, own| own.grace_period_s.min(min_s));
        let grace_fraction = Duration::from_secs(grace_period_s) / GRACE_PERIOD_DIVISOR;
        let max_send_delay = match config.max_send_delay {
            Duration::MAX if !config.has_relays() => DEFAULT_MAX_SEND_DELAY,
            delay => delay,
        };
        // A total must be sent in the epoch after its own, which may be shorter than the grace period.
        let metrics = (config.metrics.iter()).filter(|metric| metric.aggregate().is_some());
        let max_interval = (metrics.filter_map(|metric| config.find_schedule(metric).ok()))
            .map(|own| Duration::from_millis(own.get_min_length_ms()) / GRACE_PERIOD_DIVISOR)
            .fold(grace_fraction, Duration::min);
        Self {
            max_interval: max_interval.clamp(MIN_INTERVAL, MAX_INTERVAL),
            max_send_delay_ms: max_send_delay.min(grace_fraction).as_millis() as u64,
            collector_resume_ms: 0,
            was_busy: false,
            overtaking_ms: None,
            latest_ms: 0,
            epoch_validity_ms: 0..0,
            earliest_rollover_ms: 0,
            preparation: Backoff::default(),
            save: Backoff::default(),
            failed_save_ms: 0,
            reports: BTreeMap::new(),
        }
    }

    /// Discards the timers that a backward jump of the clock has invalidated, and returns whether
    /// there was one.
    pub fn observe_time(&mut self, now_ms: u64) -> bool {
        let has_jumped_back = self.latest_ms.saturating_sub(now_ms) > CLOCK_TOLERANCE_MS;
        self.latest_ms = self.latest_ms.max(now_ms);
        if has_jumped_back {
            self.latest_ms = now_ms;
            (self.preparation, self.save, self.collector_resume_ms) = Default::default();
            self.invalidate_epoch();
        }
        has_jumped_back
    }

    /// Returns when to ask the services again, if nothing else happens.
    pub fn get_recheck_ms(&self, now_ms: u64) -> u64 {
        add_delay(now_ms, self.max_interval)
    }

    pub fn is_epoch_valid(&self, now_ms: u64) -> bool {
        self.epoch_validity_ms.contains(&now_ms)
    }

    /// `end_ms` is the next end of an announced epoch on the local clock.
    pub fn validate_epoch(&mut self, end_ms: Option<u64>, now_ms: u64) {
        let expiry_ms = self.get_recheck_ms(now_ms);
        self.epoch_validity_ms = now_ms..expiry_ms.min(end_ms.unwrap_or(u64::MAX));
    }

    pub fn invalidate_epoch(&mut self) {
        self.epoch_validity_ms = 0..0;
    }

    pub fn get_preparation_due_ms(&self) -> u64 {
        self.preparation.due_ms.max(self.collector_resume_ms)
    }

    pub fn reset_preparation(&mut self) {
        self.preparation = Backoff::default();
    }

    pub fn delay_preparation(
        &mut self,
        error: &ClientError,
        now_ms: u64,
        generator: &mut Generator,
    ) {
        let retry_after = error.get_retry_after(self.max_interval);
        (self.preparation).extend_delay(retry_after, self.max_interval, now_ms, generator);
    }

    pub fn pause_collector(&mut self, error: &ClientError, now_ms: u64) {
        self.collector_resume_ms = add_delay(now_ms, error.get_retry_after(self.max_interval));
    }

    /// Returns when to repeat the report of a metric that has just failed.
    pub fn delay_report(&mut self, id: MetricId, now_ms: u64, generator: &mut Generator) -> u64 {
        let backoff = self.reports.entry(id).or_default();
        let start_ms = now_ms.max(self.collector_resume_ms);
        backoff.extend_delay(Duration::ZERO, self.max_interval, start_ms, generator);
        backoff.due_ms
    }

    pub fn reset_report(&mut self, id: MetricId) {
        self.reports.remove(&id);
    }

    /// Returns the remaining backoff after a failed save.
    pub fn get_save_delay(&self, now_ms: u64) -> Option<Duration> {
        (self.save.due_ms > now_ms).then(|| Duration::from_millis(self.save.due_ms - now_ms))
    }

    /// The application may exit after its next poll, so its changes do not wait for the backoff.
    pub fn cancel_save_delay(&mut self) {
        self.save.due_ms = 0;
    }

    /// Ends the backoff at most `max_delay_ms` after the failed save.
    pub fn limit_save_delay(&mut self, max_delay_ms: u64) {
        self.save.due_ms = (self.save.due_ms).min(self.failed_save_ms.saturating_add(max_delay_ms));
    }

    pub fn finish_save(&mut self, is_saved: bool, now_ms: u64, generator: &mut Generator) {
        if is_saved {
            self.save = Backoff::default();
        } else {
            self.failed_save_ms = now_ms;
            (self.save).extend_delay(Duration::ZERO, self.max_interval, now_ms, generator);
        }
    }
}

fn add_delay(time_ms: u64, delay: Duration) -> u64 {
    time_ms.saturating_add(delay.as_millis() as u64)
}
