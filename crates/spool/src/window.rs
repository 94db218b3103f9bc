//! The period in which the envelopes of a file leave.

use serde::{Deserialize, Serialize};

use crate::SpoolSettings;

/// Its times are Unix times in a file's header, so that a restart or a takeover continues the
/// delay. In memory they are monotonic, so that a step of the clock changes nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Window {
    /// When the file's first envelope arrived, or stopped waiting for sources.
    pub received_ms: i64,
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

    /// Returns the rest of the window that a repeat would have had, but at least `max_delay`.
    pub fn convert_to_repeat(self, settings: &SpoolSettings, now_ms: i64) -> Self {
        let window = Self::new(settings, self.received_ms, true, false);
        let offset_ms = (now_ms + settings.get_max_delay_ms() - window.end_ms).max(0);
        Self {
            start_ms: now_ms,
            ..window.shift_by(offset_ms)
        }
    }

    /// Returns the part from `now_ms` on, but at least a merge period, so that nothing is overdue.
    pub fn restart_at(self, settings: &SpoolSettings, now_ms: i64) -> Self {
        Self {
            start_ms: self.start_ms.max(now_ms),
            end_ms: self.end_ms.max(now_ms + settings.get_merge_period_ms()),
            ..self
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

    /// Lets envelopes that still wait for sources leave within `max_delay` from `now_ms`.
    ///
    /// The header of a large segment is never rewritten, so it is deferred again after a restart.
    /// The `released_share` of its envelopes then shows how much of the delay has passed.
    pub fn end_deferral(
        &mut self,
        settings: &SpoolSettings,
        is_repeat: bool,
        released_share: f64,
        now_ms: i64,
    ) {
        let elapsed_ms = Self::new(settings, 0, is_repeat, false).estimate_time_ms(released_share);
        // At least half of a merge period counts. The other half lets a rewrite store the new window.
        let elapsed_ms = elapsed_ms.max(settings.get_merge_period_ms() / 2);
        let received_ms = self.received_ms.max(now_ms - elapsed_ms);
        if self.is_deferred && received_ms + settings.get_merge_period_ms() < self.start_ms {
            *self = Self::new(settings, received_ms, is_repeat, false);
        }
    }

    /// Returns the expected time by which `share` of the envelopes have left.
    pub fn estimate_time_ms(&self, share: f64) -> i64 {
        match share > 0.0 {
            true => self.start_ms + ((self.end_ms - self.start_ms) as f64 * share) as i64,
            false => self.received_ms,
        }
    }

    /// Makes it end by `deadline_ms`. The wait before its start shrinks before its length does.
    pub fn apply_deadline(&mut self, settings: &SpoolSettings, deadline_ms: i64) {
        if deadline_ms < self.end_ms {
            self.end_ms = deadline_ms.max(self.received_ms);
            let latest_start_ms = self.end_ms - settings.get_max_delay_ms();
            self.start_ms = self.start_ms.min(latest_start_ms).max(self.received_ms);
        }
    }
}
