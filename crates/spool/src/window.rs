//! The period in which the envelopes of a file leave.

use serde::{Deserialize, Serialize};

use crate::SpoolSettings;

/// Its times are Unix times in a file's header, so that a restart or a takeover continues the
/// delay. In memory they are monotonic, so that a step of the clock changes nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Window {
    /// When the file's first envelope arrived, or stopped waiting for sources.
    pub received_ms: i64,
    /// After a move, the envelopes that had already left fill a part from here that never passed.
    pub start_ms: i64,
    pub end_ms: i64,
    /// Whether it starts late because the relay had too few sources.
    pub is_deferred: bool,
}

impl Window {
    pub fn new(
        settings: &SpoolSettings,
        received_ms: i64,
        is_repeat: bool,
        is_deferred: bool,
    ) -> Self {
        let multiply_delay = |factor: u32| settings.get_max_delay_ms() * i64::from(factor);
        let source_factor = if is_deferred {
            SpoolSettings::MIN_SOURCES_DELAY_FACTOR
        } else {
            1
        };
        let end_factor = if is_repeat {
            settings.get_repeat_delay_factor()
        } else {
            source_factor
        };
        Self {
            received_ms,
            start_ms: received_ms
                + multiply_delay(source_factor - 1)
                + settings.get_merge_period_ms(),
            end_ms: received_ms + multiply_delay(end_factor),
            is_deferred,
        }
    }

    /// A receipt after `latest_ms` shows a wrong clock, which must not delay the envelopes.
    pub fn limit_receipt_time(self, latest_ms: i64) -> Self {
        self.shift_by(latest_ms.saturating_sub(self.received_ms).min(0))
    }

    pub fn shift_by(self, offset_ms: i64) -> Self {
        Self {
            received_ms: self.received_ms.saturating_add(offset_ms),
            start_ms: self.start_ms.saturating_add(offset_ms),
            end_ms: self.end_ms.saturating_add(offset_ms),
            ..self
        }
    }

    pub fn is_waiting_for_sources(&self, now_ms: i64) -> bool {
        self.is_deferred && now_ms < self.start_ms
    }

    /// Returns the time at `fraction` of the window.
    pub fn to_time_ms(self, fraction: f64) -> f64 {
        self.start_ms as f64 + fraction * self.get_length_ms()
    }

    /// Returns the part of the window that has passed at `time_ms`.
    pub fn to_fraction(self, time_ms: f64) -> f64 {
        ((time_ms - self.start_ms as f64) / self.get_length_ms()).clamp(0.0, 1.0)
    }

    /// Moves the part after `fraction` to the period from `from_ms` to `end_ms`.
    pub fn move_rest(&mut self, fraction: f64, from_ms: i64, end_ms: i64) {
        // The limit keeps `start_ms` within range.
        let passed_ratio = (fraction / (1.0 - fraction)).min(1e6);
        let passed_ms = passed_ratio * (end_ms as f64 - from_ms as f64);
        (self.start_ms, self.end_ms) = (from_ms.saturating_sub(passed_ms as i64), end_ms);
    }

    /// Lets envelopes that still wait for sources leave within `max_delay` from `now_ms`.
    ///
    /// The header of a large segment is never rewritten, so it is deferred again after a restart.
    /// The departure `fraction` of its last released envelope then shows how much of the delay has passed.
    pub fn end_deferral(
        &mut self,
        settings: &SpoolSettings,
        is_repeat: bool,
        fraction: f64,
        now_ms: i64,
    ) {
        let elapsed_ms = match fraction > 0.0 {
            true => Self::new(settings, 0, is_repeat, false).to_time_ms(fraction) as i64,
            // The other half lets a rewrite store the new window.
            false => settings.get_merge_period_ms() / 2,
        };
        let received_ms = self.received_ms.max(now_ms - elapsed_ms);
        if self.is_deferred && received_ms + settings.get_merge_period_ms() < self.start_ms {
            *self = Self::new(settings, received_ms, is_repeat, false);
        }
    }

    fn get_length_ms(self) -> f64 {
        (self.end_ms as f64 - self.start_ms as f64).max(1.0)
    }
}
