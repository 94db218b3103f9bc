//! How a client spends an epoch's sessions. `journal/session-budget.md` compares the options.
//!
//! One session is reserved for each window that has not started, so that every day's first run
//! delivers. The others are *spare*, and are spread over the expected duration of the current *visit*:
//! a period of use of up to 16 slots. What the epoch's last visit leaves behind misses the epoch, so
//! the visit that is probably the last also gets the reserved sessions, except one.
//!
//! A single value cannot move to a later epoch. If no session of its epoch remains, it gets a *final* one.

use std::ops::Range;

use asterism_protocol::{Epoch, SLOTS_PER_EPOCH, Schedule};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::Generator;

/// Less than a day, so that daily use at varying hours is one visit per day.
const MAX_VISIT_SLOTS: u64 = 16;
/// Before the jitter, unless the visit is expected to be too short for it.
const MIN_SPARE_DELAY_MS: u64 = 750_000;
/// A visit is not the last while this many of the intervals before it fit in the rest of the epoch.
const MAX_REMAINING_INTERVAL_COUNT: u64 = 3;

/// Many new clients run only once, and briefly. What they record in this time gets a second session.
const FIRST_RUN_MS: u64 = 60_000;
/// That session leaves a few seconds for its requests.
const FIRST_RUN_SESSION_MS: u64 = 55_000;

/// A final session is in this many slots before the epoch's end, so that it takes all values until then.
const FINAL_SLOT_COUNT: u64 = 2;

/// All times are on the local clock. Its errors affect the predictions, but not the count.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SessionBudget {
    /// The epoch of the latest session, to which the two counts apply.
    epoch: Option<Epoch>,
    session_count: u8,
    visit_count: u8,
    /// That of the previous epoch with a session.
    previous_visit_count: Option<u8>,
    /// From the first to the latest measurement or session of the current visit.
    visit_ms: Range<u64>,
    previous_duration_ms: u64,
    /// From the start of the previous visit to that of the current one.
    visit_interval_ms: u64,
    session_ms: u64,
    /// The next session's time: the start for a starting application, and the end for a running one.
    next_session_ms: Range<u64>,
}

/// The windows after that of a session.
pub(crate) struct LaterWindows {
    pub epoch: Epoch,
    /// The number of all windows of an epoch, which is also its limit on sessions.
    pub max_session_count: u8,
    /// Their number in `epoch`.
    pub count: u8,
    pub next_ms: Range<u64>,
    /// The first window of the next epoch.
    pub next_epoch_ms: Range<u64>,
}

impl SessionBudget {
    /// Returns `None` if the clock was set back.
    pub fn get_next_session_ms(&self, now_ms: u64) -> Option<Range<u64>> {
        (self.session_ms <= now_ms).then(|| self.next_session_ms.clone())
    }

    pub fn has_counted_session(&self) -> bool {
        self.epoch.is_some()
    }

    pub fn is_exhausted(&self, windows: &LaterWindows) -> bool {
        self.epoch == Some(windows.epoch) && self.session_count == windows.max_session_count
    }

    pub fn observe_activity(&mut self, schedule: &Schedule, now_ms: u64) {
        let max_visit_ms = schedule.get_min_length_ms().saturating_mul(MAX_VISIT_SLOTS)
            / u64::from(SLOTS_PER_EPOCH);
        let elapsed_ms = now_ms.abs_diff(self.visit_ms.start);
        if elapsed_ms >= max_visit_ms {
            self.previous_duration_ms = self.visit_ms.end - self.visit_ms.start;
            (self.visit_ms, self.visit_interval_ms) = (now_ms..now_ms, elapsed_ms);
            self.visit_count = self.visit_count.saturating_add(1);
        }
        self.visit_ms.end = self.visit_ms.end.max(now_ms);
    }

    /// After a measurement in a new client's first minute, moves the next session to the end of that
    /// minute and returns its time. If no session is spare, the epoch's last window loses its own.
    pub fn advance_first_run_session(&mut self, now_ms: u64) -> Option<u64> {
        let is_new = self.previous_visit_count.is_none() && self.visit_count == 1;
        let is_first_minute = now_ms.abs_diff(self.visit_ms.start) < FIRST_RUN_MS;
        (is_new && is_first_minute && self.session_count <= 1).then(|| {
            let due_ms = self.visit_ms.start.saturating_add(FIRST_RUN_SESSION_MS);
            let Range { start, end } = self.next_session_ms;
            self.next_session_ms = start.min(due_ms)..end.min(due_ms);
            due_ms
        })
    }

    /// Unless the next session precedes `end_ms`, moves it to shortly before that, and returns its time.
    pub fn advance_final_session(
        &mut self,
        schedule: &Schedule,
        end_ms: u64,
        generator: &mut Generator,
    ) -> Option<u64> {
        (end_ms <= self.next_session_ms.end).then(|| {
            let start_ms = get_final_start_ms(schedule, end_ms);
            // The second half is left for retries.
            let due_ms = generator.random_range(start_ms..=start_ms.midpoint(end_ms));
            self.next_session_ms = self.next_session_ms.start.min(start_ms)..due_ms;
            due_ms
        })
    }

    /// Counts a successful session, and returns the time of a running application's next one.
    pub fn observe_session(
        &mut self,
        schedule: &Schedule,
        windows: &LaterWindows,
        is_flush: bool,
        now_ms: u64,
        generator: &mut Generator,
    ) -> u64 {
        self.observe_activity(schedule, now_ms);
        if (self.epoch.replace(windows.epoch)).is_some_and(|epoch| epoch != windows.epoch) {
            self.previous_visit_count = Some(self.visit_count.saturating_sub(1));
            (self.session_count, self.visit_count) = (0, 1);
        }
        self.session_count = windows
            .max_session_count
            .min(self.session_count + u8::from(!is_flush));
        let window_ms = match self.session_count == windows.max_session_count {
            true => &windows.next_epoch_ms,
            false => &windows.next_ms,
        };
        let mut due_ms = generator.random_range(window_ms.clone());
        let used_count = self.session_count + self.count_reserved(windows, now_ms);
        if used_count < windows.max_session_count {
            let delay_ms = self
                .compute_spare_delay_ms((windows.max_session_count - used_count).into(), now_ms);
            due_ms = due_ms
                .min(now_ms.saturating_add(generator.random_range(delay_ms / 5 * 4..=delay_ms)));
        }
        (self.session_ms, self.next_session_ms) = (now_ms, window_ms.start.min(due_ms)..due_ms);
        due_ms
    }

    fn count_reserved(&self, windows: &LaterWindows, now_ms: u64) -> u8 {
        let remaining_ms = windows.next_epoch_ms.start.saturating_sub(now_ms);
        // A client that runs all day has more visits than sessions.
        let visit_count = self.visit_count.min(windows.max_session_count - 1);
        let is_last_visit = self
            .previous_visit_count
            .is_some_and(|count| count <= visit_count)
            && remaining_ms / MAX_REMAINING_INTERVAL_COUNT < self.visit_interval_ms;
        match is_last_visit {
            // The last two windows are on the same day.
            true => u8::from(windows.count > 1),
            false => windows.count,
        }
    }

    /// Beyond the expected duration, the delay grows with the visit.
    fn compute_spare_delay_ms(&self, spare_count: u64, now_ms: u64) -> u64 {
        let elapsed_ms = now_ms.saturating_sub(self.visit_ms.start);
        match self.previous_duration_ms.saturating_sub(elapsed_ms) {
            0 => MIN_SPARE_DELAY_MS.max(elapsed_ms / spare_count),
            remaining_ms => (MIN_SPARE_DELAY_MS.min(self.previous_duration_ms / 2))
                .max(remaining_ms / spare_count),
        }
    }
}

/// Returns the earliest time of a final session before `end_ms`. `schedule` has the budget.
pub(super) fn get_final_start_ms(schedule: &Schedule, end_ms: u64) -> u64 {
    let slot_ms = schedule.get_min_length_ms() / u64::from(SLOTS_PER_EPOCH);
    end_ms.saturating_sub(FINAL_SLOT_COUNT * slot_ms)
}
