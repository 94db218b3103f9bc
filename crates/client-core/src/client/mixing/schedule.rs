//! When the client contacts the relays.
//!
//! The relay supplies the random delay, so the client only batches. An epoch has 8 *windows*: its
//! sevenths, of which the last hours are a window of their own. A window's session is at once if the
//! application starts or resumes in it, and otherwise at a random time. The stored session budget
//! decides which windows get one, and adds spare sessions. A shorter named schedule has 3 windows instead.

use std::ops::Range;
use std::time::Duration;

use asterism_protocol::{Epoch, SLOTS_PER_EPOCH, Schedule, Slot};

use super::get_latest_time_ms;
use crate::ClientConfig;
use crate::client::timers::Timers;
use crate::state::{LaterWindows, get_slot_start_ms};

const MAX_DEBOUNCE_MS: u64 = 2000;
/// A burst that never pauses ends after this many debounce delays.
const MAX_DEBOUNCE_COUNT: u64 = 3;
/// A relay keeps a document for its `max_delay`, which exceeds the slots of a short epoch.
const MAX_RELAY_DELAY_MS: u64 = 600_000;
/// The slots at which the windows end, through the first window of the next epoch.
const WINDOW_END_SLOTS: [u16; 9] = [24, 48, 72, 96, 120, 144, 162, 168, 192];
/// The same for a named schedule, which has the sessions only if it is shorter than the default one.
/// Eight padded uploads a day would be most of a client's traffic.
const NAMED_WINDOW_END_SLOTS: [u16; 4] = [84, 162, 168, 252];

pub(super) struct UploadSchedule {
    debounce_ms: u64,
    /// The application's own interval between uploads, which replaces the windows.
    interval_ms: Option<u64>,
    /// The times of the first and the last measurement since the client was last active.
    burst_ms: Option<(u64, u64)>,
    /// No measurement starts a session before this time.
    earliest_ms: u64,
    /// When to become active without a new measurement. `None` before the first poll.
    recheck_ms: Option<u64>,
    is_flush_requested: bool,
    has_been_active: bool,
    /// While the client is active, how many more reports it may deliver. Later ones wait for the
    /// next session, so that continuous recording does not cause continuous uploads.
    remaining_count: Option<usize>,
    /// The budget has counted this period of activity, which may have several uploads.
    is_counted: bool,
}

impl UploadSchedule {
    pub fn new(config: &ClientConfig, timers: &Timers) -> Self {
        let has_interval = config.max_send_delay < Duration::MAX;
        let length_ms = config.get_session_schedule().get_min_length_ms();
        let max_debounce_ms = match has_interval {
            true => timers.max_send_delay_ms,
            false => length_ms / u64::from(SLOTS_PER_EPOCH) / MAX_DEBOUNCE_COUNT,
        };
        Self {
            debounce_ms: max_debounce_ms.min(MAX_DEBOUNCE_MS),
            interval_ms: has_interval.then_some(timers.max_send_delay_ms),
            burst_ms: None,
            earliest_ms: 0,
            recheck_ms: None,
            is_flush_requested: false,
            has_been_active: false,
            remaining_count: None,
            is_counted: false,
        }
    }

    pub fn observe_measurement(&mut self, now_ms: u64) {
        self.burst_ms.get_or_insert((now_ms, now_ms)).1 = now_ms;
    }

    /// Lets a measurement start a session from `session_ms` on, if not earlier.
    pub fn advance_session(&mut self, session_ms: u64) {
        self.earliest_ms = self.earliest_ms.min(session_ms);
    }

    pub fn request_flush(&mut self) {
        self.is_flush_requested = true;
    }

    pub fn is_flush_requested(&self) -> bool {
        self.is_flush_requested
    }

    pub fn has_started(&self) -> bool {
        self.recheck_ms.is_some()
    }

    /// Whether only the pause after the application's start delays its first session.
    pub fn is_starting(&self) -> bool {
        self.has_started() && !self.has_been_active && self.earliest_ms == 0
    }

    /// The application has started or resumed, and may be online for only a few seconds.
    pub fn observe_start(&mut self, session_ms: Option<Range<u64>>, now_ms: u64) {
        let future_ms = session_ms.filter(|ms| self.interval_ms.is_none() && now_ms < ms.start);
        if !self.has_started() {
            self.earliest_ms = future_ms.map_or(0, |ms| ms.end);
            self.recheck_ms = Some(u64::MAX);
        } else if future_ms.is_some() || self.interval_ms.is_some() {
            return;
        } else {
            self.earliest_ms = 0;
        }
        // The start counts as a measurement, so that a backlog shares the first burst's upload.
        self.burst_ms.get_or_insert((now_ms, now_ms));
    }

    /// Returns whether the client is active, and activates it if it is due.
    pub fn poll_due(&mut self, pending_count: usize, now_ms: u64) -> bool {
        let is_due = self.remaining_count.is_none() && self.get_due_ms() <= now_ms;
        if std::mem::take(&mut self.is_flush_requested) || is_due {
            (self.burst_ms, self.remaining_count) = (None, Some(pending_count));
            (self.is_counted, self.has_been_active) = (false, true);
        }
        self.remaining_count.is_some()
    }

    /// The session is not counted. Otherwise a rarely used application would spend each run's only
    /// session on the expired measurements of the previous run.
    pub fn observe_expired_backlog(&mut self) {
        self.remaining_count = self.remaining_count.and(Some(0));
    }

    /// The session is counted, even if all its measurements were recorded after its start.
    pub fn observe_receipt(&mut self) {
        self.remaining_count = self.remaining_count.max(Some(1));
    }

    /// Whether the client is active for measurements, and not only to erase secrets.
    pub fn has_measurements(&self) -> bool {
        self.remaining_count > Some(0)
    }

    /// Whether the session budget applies, and has not counted this period of activity yet.
    pub fn needs_budget(&self) -> bool {
        self.interval_ms.is_none() && !self.is_counted
    }

    /// Schedules the session that follows a successful one. `count_session` returns its time, and
    /// `window_ms` is a time in the next window.
    pub fn observe_success(
        &mut self,
        count_session: impl FnOnce() -> u64,
        window_ms: u64,
        timers: &Timers,
        now_ms: u64,
    ) {
        if self.has_measurements() && !std::mem::replace(&mut self.is_counted, true) {
            self.earliest_ms =
                (self.interval_ms).map_or_else(count_session, |ms| now_ms.saturating_add(ms));
        }
        self.recheck_ms = Some(match self.interval_ms {
            Some(_) => timers.get_recheck_ms(now_ms),
            None => window_ms.max(self.earliest_ms),
        });
    }

    pub fn count_delivered(&mut self, report_count: usize) {
        self.remaining_count = (self.remaining_count)
            .filter(|&count| count > report_count)
            .map(|count| count - report_count);
    }

    /// Deactivates the client. Without `retry_ms`, it waits for the next session.
    pub fn suspend_until(&mut self, retry_ms: Option<u64>) {
        (self.recheck_ms, self.remaining_count) = (retry_ms.or(self.recheck_ms), None);
    }

    pub fn get_due_ms(&self) -> u64 {
        let burst_due_ms = self.burst_ms.map_or(u64::MAX, |(first_ms, last_ms)| {
            let deadline_ms = first_ms.saturating_add(MAX_DEBOUNCE_COUNT * self.debounce_ms);
            let pause_ms = last_ms.saturating_add(self.debounce_ms);
            deadline_ms.min(pause_ms).max(self.earliest_ms)
        });
        burst_due_ms.min(self.recheck_ms.unwrap_or(0))
    }
}

/// Returns the windows on the local clock. Each starts after `now_ms`.
pub(super) fn compute_later_windows(
    config: &ClientConfig,
    schedule: &Schedule,
    (epoch, slot): (Epoch, Slot),
    now_ms: u64,
) -> LaterWindows {
    let end_slots: &[u16] = match schedule.id.is_default() {
        true => &WINDOW_END_SLOTS,
        false => &NAMED_WINDOW_END_SLOTS,
    };
    let get_start_ms = |slot| match slot {
        SLOTS_PER_EPOCH => schedule.end_ms(epoch),
        _ => get_slot_start_ms(schedule, epoch, Slot(slot)),
    };
    // If the clock is wrong, the window must not start early.
    let slot_ms = get_start_ms(slot.0.min(SLOTS_PER_EPOCH - 1));
    let latest_ms = get_latest_time_ms(schedule, epoch, slot).saturating_add(MAX_RELAY_DELAY_MS);
    let latest_ms = latest_ms.min(schedule.end_ms(epoch));
    let time_ms = if (slot_ms..latest_ms).contains(&now_ms) {
        now_ms
    } else {
        slot_ms
    };
    let get_window_ms = |index: usize| {
        let [start_ms, mut end_ms] = [index - 1, index].map(|index| get_start_ms(end_slots[index]));
        if end_ms == schedule.end_ms(epoch) {
            // Leaves time for retries before the epoch's key is destroyed.
            end_ms = get_start_ms(SLOTS_PER_EPOCH - 1);
        } else if config.hold_until_key_destroyed {
            // Relays admit an epoch at least in the first half of its grace period.
            end_ms = end_ms.min(schedule.end_ms(epoch).midpoint(schedule.close_ms(epoch)));
        }
        let [start_ms, end_ms] = [start_ms, end_ms].map(|ms| now_ms.saturating_add(ms - time_ms));
        start_ms.min(end_ms - 1)..end_ms
    };
    let last_index = end_slots.len() - 1;
    let next_index =
        1 + end_slots[..last_index - 1].partition_point(|&slot| get_start_ms(slot) <= time_ms);
    LaterWindows {
        epoch,
        max_session_count: last_index as u8,
        count: (last_index - next_index) as u8,
        next_ms: get_window_ms(next_index),
        next_epoch_ms: get_window_ms(last_index),
    }
}

#[cfg(test)]
mod tests {
    use asterism_protocol::EpochSchedule;

    use super::*;

    #[test]
    fn slot_that_a_relay_has_kept_for_eight_minutes_does_not_move_the_last_window() {
        let hourly = EpochSchedule {
            length_s: 3600,
            ..EpochSchedule::default()
        };
        let config = ClientConfig::new(Vec::new(), Vec::new(), hourly, Vec::new());
        let (schedule, epoch) = (Schedule::from(hourly), Epoch::new(100));
        let now_ms = get_slot_start_ms(&schedule, epoch, Slot(150));
        let slot = schedule.slot_at(epoch, now_ms - 480_000);
        let windows = compute_later_windows(&config, &schedule, (epoch, slot), now_ms);
        let get_start_ms = |slot| get_slot_start_ms(&schedule, epoch, Slot(slot));
        assert_eq!(windows.next_ms, get_start_ms(162)..get_start_ms(167));
    }
}
