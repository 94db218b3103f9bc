//! For the metrics with one value per epoch, deciding whether a measurement is of the current epoch.
//!
//! One of an earlier epoch would be published in the wrong epoch and displace this epoch's value, so
//! a measurement is kept only on evidence. Its `earliest_epoch` then becomes the current epoch.

use std::ops::RangeInclusive;

use asterism_protocol::{Mode, Schedule};
use serde::{Deserialize, Serialize};

use super::session_budget::get_final_start_ms;
use super::{Drops, Entry, Partition};

use crate::{ClientConfig, DropReason, MAX_CLOCK_OFFSET_MS};

/// The most by which the local clock and the uptime were behind the services at an announcement.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MaxLags([i64; 2]);

impl Partition {
    /// Notes an announcement with the time `service_ms`. If the clock and the uptime have both lost time
    /// since the previous one, as in a paused virtual machine, no age is known. The waiting single values
    /// are then decided by their recording time, like those of an earlier process.
    pub fn observe_lags(
        &mut self,
        service_ms: &RangeInclusive<u64>,
        config: &ClientConfig,
        uptime_ms: Option<u64>,
        now_ms: u64,
    ) {
        let metrics = (config.metrics.iter()).filter(|metric| metric.mode() != Mode::AllValues);
        let Some(uptime_ms) = uptime_ms.filter(|_| metrics.clone().next().is_some()) else {
            return;
        };
        let compute_lags = |ms: u64| [now_ms, uptime_ms].map(|own| ms.wrapping_sub(own) as i64);
        let [clock_lag_ms, uptime_lag_ms] = compute_lags(*service_ms.start());
        let previous = (self.max_lags).replace(MaxLags(compute_lags(*service_ms.end())));
        let has_paused = previous.is_some_and(|MaxLags([clock_ms, uptime_ms])| {
            let pause_ms = (clock_lag_ms.saturating_sub(clock_ms.max(0)))
                .min(uptime_lag_ms.saturating_sub(uptime_ms));
            pause_ms > MAX_CLOCK_OFFSET_MS as i64
        });
        for metric in metrics.filter(|_| has_paused) {
            for entry in self.queues.get_mut(&metric.id()).into_iter().flatten() {
                entry.is_restored_single_value = true;
            }
        }
    }

    /// Drops the unassigned single values of earlier epochs. `service_ms` bounds the time of the
    /// services. If it is one instant, every value is decided.
    pub fn expire_single_values(
        &mut self,
        service_ms: &RangeInclusive<u64>,
        config: &ClientConfig,
        uptime_ms: Option<u64>,
        now_ms: u64,
        drops: &mut Drops,
    ) {
        let Some(epoch) = self.get_pinned_key().map(|key| key.epoch) else {
            return;
        };
        let start_ms = self.schedule.start_ms(epoch);
        let is_exact = service_ms.start() == service_ms.end();
        for metric in (config.metrics.iter()).filter(|metric| metric.mode() != Mode::AllValues) {
            let Some(queue) = self.queues.get_mut(&metric.id()) else {
                continue;
            };
            let mut has_later_age = false;
            for index in (0..queue.len()).rev() {
                let entry = &mut queue[index];
                let elapsed_ms = uptime_ms.and_then(|ms| ms.checked_sub(entry.uptime_ms?));
                let age_ms = entry.get_age_ms(self.schedule, now_ms).max(elapsed_ms);
                let is_current = match age_ms {
                    _ if entry.is_restored_single_value => {
                        check_restored_entry(entry, start_ms, service_ms, now_ms)
                    }
                    Some(age_ms) => check_age(age_ms, start_ms, service_ms, now_ms),
                    // The clock was set, and the application supplies no uptime.
                    None => Some(!has_later_age),
                };
                has_later_age |= age_ms.is_some();
                if entry.epoch.is_some() || entry.earliest_epoch == Some(epoch) {
                    continue;
                }
                if is_current == Some(true) {
                    (entry.earliest_epoch, entry.is_redundant) = (Some(epoch), false);
                } else if is_current == Some(false) || is_exact {
                    queue.remove(index);
                    drops.push_back((metric.id(), DropReason::Expired));
                }
            }
        }
        self.erase_unused_state();
    }

    /// Returns the end of the pinned epoch, if the local clock is in it and the client can report in it.
    pub fn get_open_end_ms(&self, now_ms: u64) -> Option<u64> {
        let (&epoch, state) = self.epochs.last_key_value()?;
        (state.secret.is_some() && self.schedule.epoch_at(now_ms) == epoch)
            .then(|| self.schedule.end_ms(epoch))
    }

    /// Whether a single value waits in the time of a final session. `schedule` has the session budget.
    pub fn has_expiring_single_value(
        &self,
        config: &ClientConfig,
        schedule: &Schedule,
        now_ms: u64,
    ) -> bool {
        let metrics = (config.metrics.iter()).filter(|metric| metric.mode() != Mode::AllValues);
        let mut entries = (metrics.filter_map(|metric| self.queues.get(&metric.id()))).flatten();
        (self.get_open_end_ms(now_ms)).is_some_and(|ms| get_final_start_ms(schedule, ms) <= now_ms)
            && entries.any(|entry| !entry.is_redundant)
    }

    /// Whether [`Self::expire_single_values`] needs the exact time of the services.
    pub fn has_undecided_single_value(&self, config: &ClientConfig) -> bool {
        let epoch = self.get_pinned_key().map(|key| key.epoch);
        let metrics = (config.metrics.iter()).filter(|metric| metric.mode() != Mode::AllValues);
        (metrics.filter_map(|metric| self.queues.get(&metric.id())))
            .flatten()
            .any(|entry| entry.epoch.is_none() && entry.earliest_epoch != epoch)
    }
}

/// Returns whether an earlier process recorded `entry` after `start_ms`, or `None` if that is unknown.
///
/// A clock that restarts at each boot makes any age look small. If such a clock is behind, the
/// recording time shows the earlier epoch. If it is ahead, nothing tells it from a constant error.
fn check_restored_entry(
    entry: &Entry,
    start_ms: u64,
    service_ms: &RangeInclusive<u64>,
    now_ms: u64,
) -> Option<bool> {
    let recorded_ms = entry.recorded_ms?;
    if recorded_ms < start_ms {
        return Some(false);
    }
    let was_ahead = recorded_ms > now_ms.max(*service_ms.start());
    if was_ahead || now_ms > service_ms.end().saturating_add(MAX_CLOCK_OFFSET_MS) {
        return None;
    }
    let age_ms = now_ms.saturating_sub(recorded_ms);
    check_age(age_ms, start_ms, service_ms, now_ms)
}

/// Returns whether `age_ms` ago was after `start_ms`, or `None` if `service_ms` is too wide to tell.
fn check_age(
    age_ms: u64,
    start_ms: u64,
    service_ms: &RangeInclusive<u64>,
    now_ms: u64,
) -> Option<bool> {
    if age_ms <= service_ms.start().saturating_sub(start_ms) {
        return Some(true);
    }
    // If the local clock is beyond the bound, the relay may have an outdated slot.
    (age_ms > service_ms.end().saturating_sub(start_ms) && now_ms <= *service_ms.end())
        .then_some(false)
}
