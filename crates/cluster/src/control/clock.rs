//! The time that may close an epoch: the wall clock, as far as the monotonic clock confirms it.
//!
//! An estimate runs on the monotonic clock and survives restarts. It adopts the wall clock once
//! their difference has lasted long enough, but never beyond the clock of the randomness service. That
//! clock only withholds a confirmation, so it alone cannot close an epoch. See `journal/close-confirmation.md`.

use crate::metadata::Metadata;
use crate::node_state::ClockRecord;
use crate::state_file::StateFile;
use crate::time::Timestamp;

/// A step of the wall clock is adopted after this many times its size.
const STEP_DELAY_FACTOR: u64 = 10;
/// An earlier time closes nothing, so it is adopted after this delay at most.
const MAX_BACKWARD_DELAY_MS: u64 = 3_600_000;
/// Downtime cannot be measured. This much is trusted at once.
const TRUSTED_DOWNTIME_MS: u64 = 300_000;
/// The rest is adopted after this fraction of it, in which a wrong clock can be corrected.
const DOWNTIME_DELAY_DIVISOR: u64 = 100;
const SAVE_INTERVAL_MS: u64 = 10_000;
const MAX_UNSAVED_STEP_MS: u64 = 1000;

pub(crate) struct ConfirmedClock {
    /// `None` on a new disk until it has read a committed time, at which its estimate starts.
    record: Option<ClockRecord>,
    last_reading: Option<Timestamp>,
    /// The monotonic time at which the estimate last adopted the wall clock.
    adopted_ms: u64,
    /// The last reading of the randomness service's clock.
    witness: Option<Timestamp>,
}

impl ConfirmedClock {
    pub fn new(record: Option<ClockRecord>) -> Self {
        Self {
            record,
            last_reading: None,
            adopted_ms: 0,
            witness: None,
        }
    }

    /// Returns the latest time that the randomness service supports, if the cluster has one.
    fn compute_limit_ms(&self, monotonic_ms: u64) -> Option<u64> {
        let witness_ms = self.witness.map_or(0, |witness| {
            (witness.unix_ms).saturating_add(monotonic_ms - witness.monotonic_ms)
        });
        self.record?.has_witness.then_some(witness_ms)
    }

    /// Raises the estimate to the time of `metadata`, which a majority or the operator has confirmed.
    pub fn advance_to(&mut self, now: Timestamp, metadata: Option<&Metadata>) {
        let committed_ms = metadata.map_or(0, |metadata| metadata.time_ms);
        if self.record.is_none() {
            self.record = metadata
                .filter(|metadata| metadata.has_time())
                .map(ClockRecord::new);
        }
        let limit_ms = self.compute_limit_ms(now.monotonic_ms);
        let Some(record) = &mut self.record else {
            return;
        };
        if let Some(last) = self.last_reading.replace(now) {
            let elapsed_ms = now.monotonic_ms - last.monotonic_ms;
            record.estimate_ms += elapsed_ms;
            record.step_ms += now.unix_ms as i64 - (last.unix_ms + elapsed_ms) as i64;
        } else if now.unix_ms < record.estimate_ms.saturating_add_signed(record.step_ms / 2) {
            // The step was corrected while the process was down.
            record.step_ms = record.step_ms.min(0);
        }
        record.estimate_ms = record.estimate_ms.max(committed_ms);
        // The estimate keeps running, so a slow witness delays a close by the downtime at most.
        let target_ms = limit_ms.map_or(now.unix_ms, |limit_ms| {
            (record.estimate_ms).clamp(now.unix_ms.min(limit_ms), now.unix_ms.max(limit_ms))
        });
        if now.monotonic_ms - self.adopted_ms >= record.compute_delay_ms(target_ms) {
            (record.estimate_ms, self.adopted_ms) = (target_ms, now.monotonic_ms);
            record.step_ms = record
                .step_ms
                .clamp(0, now.unix_ms.saturating_sub(target_ms) as i64);
        }
    }

    /// Takes the time that a majority has confirmed, so that a new disk need not wait for its own.
    pub fn observe_majority(&mut self, confirmed_ms: u64) {
        if let Some(record) = &mut self.record {
            record.estimate_ms = record.estimate_ms.max(confirmed_ms);
        }
    }

    /// Takes the time of the randomness service, and copies the confirmed clock into the node state,
    /// so that a restart does not confirm a step.
    pub fn handle_tick(&mut self, now: Timestamp, state: &mut StateFile, witness_ms: Option<u64>) {
        if let Some(unix_ms) = witness_ms {
            self.witness = Some(Timestamp { unix_ms, ..now });
        }
        if let Some(record) = &mut self.record {
            record.has_witness |= self.witness.is_some();
        }
        let stored = &mut state.current.clock;
        if stored.zip(self.record).is_none_or(|(old, new)| {
            old.estimate_ms.abs_diff(new.estimate_ms) >= SAVE_INTERVAL_MS
                || old.step_ms.abs_diff(new.step_ms) >= MAX_UNSAVED_STEP_MS
                || old.has_witness != new.has_witness
        }) {
            *stored = self.record;
            state.request_save();
        }
    }

    /// Returns the earlier of the estimate and the wall clock.
    pub fn get_confirmed_ms(&self) -> u64 {
        let readings = self.record.zip(self.last_reading);
        readings.map_or(0, |(record, now)| record.estimate_ms.min(now.unix_ms))
    }
}

impl ClockRecord {
    /// A new disk is like one that has been down since the committed time.
    fn new(metadata: &Metadata) -> Self {
        let mut records = metadata.epochs.values();
        Self {
            estimate_ms: metadata.time_ms,
            step_ms: 0,
            has_witness: records.any(|record| record.public_key.is_some()),
        }
    }

    /// Returns how long the wall clock must differ from the estimate before it is adopted.
    fn compute_delay_ms(&self, unix_ms: u64) -> u64 {
        let difference_ms = unix_ms.abs_diff(self.estimate_ms);
        if unix_ms < self.estimate_ms {
            return MAX_BACKWARD_DELAY_MS.min(difference_ms * STEP_DELAY_FACTOR);
        }
        let step_ms = difference_ms.min(self.step_ms.max(0) as u64);
        let downtime_ms = difference_ms - step_ms;
        step_ms * STEP_DELAY_FACTOR
            + downtime_ms.saturating_sub(TRUSTED_DOWNTIME_MS) / DOWNTIME_DELAY_DIVISOR
    }
}
