//! The transitions of a partition's epochs: pinning, closing, and erasing their secrets.

use std::ops::RangeInclusive;

use asterism_envelope::EnvelopeKey;
use asterism_oprf::Output;
use asterism_protocol::{Epoch, SLOTS_PER_EPOCH, Schedule, Slot};
use rand::RngExt;
use zeroize::Zeroizing;

use super::{Drops, EpochState, Partition};
use crate::services::EpochKey;
use crate::{ClientConfig, DropReason, Generator, Result};

/// The current epoch according to the services.
pub(crate) struct Announcement {
    pub key: EpochKey,
    /// `None` without mixing relays.
    pub envelope_key: Option<EnvelopeKey>,
    /// A slot that has started.
    pub slot: Slot,
    /// The time of the services is at least its start. It exceeds its end only if the slot is outdated.
    pub time_ms: RangeInclusive<u64>,
    /// The time that a randomness replica has told.
    pub service_ms: Option<u64>,
    /// The local clock differs from that of the services.
    pub has_clock_offset: bool,
}

impl Partition {
    pub fn get_pinned_key(&self) -> Option<EpochKey> {
        self.epochs.values().next_back().map(|state| state.key)
    }

    pub fn get_envelope_key(&self, epoch: Epoch) -> Option<EnvelopeKey> {
        self.epochs.get(&epoch)?.envelope_key
    }

    /// Returns the current epoch and the earlier ones that have measurements, oldest first.
    pub fn list_epochs(&self) -> Vec<Epoch> {
        self.epochs.keys().copied().collect()
    }

    /// Whether the next epoch to be pinned is the one in which a lost state may have had a secret.
    pub fn has_lost_secret(&self) -> bool {
        self.has_lost_secret
    }

    pub fn has_ended(&self, epoch: Epoch) -> bool {
        self.get_pinned_key().is_some_and(|key| epoch < key.epoch)
    }

    /// Whether a measurement, or secrets that are due for erasure, depend on the current epoch.
    pub fn needs_current_epoch(&self, config: &ClientConfig, now_ms: u64) -> bool {
        let local_epoch = self.schedule.epoch_at(now_ms);
        let is_outdated = |(&epoch, state): (&Epoch, &EpochState)| {
            (epoch != local_epoch || state.local_close_ms <= now_ms)
                && state.randomness.count_outputs() > 0
        };
        let is_pending = |metric| self.count_pending(metric) > 0;
        config.metrics.iter().any(is_pending)
            || self.epochs.iter().any(is_outdated)
            || self.has_period_for_announcement(now_ms)
    }

    /// Whether an unsealed measurement is assigned to an epoch that has closed by the local clock.
    pub fn has_outdated_assignment(&self, now_ms: u64) -> bool {
        let entries = self
            .queues
            .values()
            .flatten()
            .filter(|entry| !entry.is_sealed());
        (entries.filter_map(|entry| self.epochs.get(&entry.epoch?)))
            .any(|state| state.local_close_ms <= now_ms)
    }

    /// Pins the current epoch.
    pub fn pin_epoch(
        &mut self,
        announcement: &Announcement,
        now_ms: u64,
        generator: &mut Generator,
    ) -> Result<()> {
        let (key, schedule) = (announcement.key, &self.schedule);
        // A relay can serve a signed key that a reseed has replaced. No evaluation passes under it.
        if let Some(state) = self.epochs.values_mut().next_back()
            && (state.key.epoch == key.epoch && announcement.envelope_key.is_some())
            && state.randomness.count_outputs() == 0
        {
            state.key = key;
        }
        let pinned = self.get_pinned_key();
        if pinned.map_or(Ok(true), |pinned| pinned.check_successor(key))? {
            let secret = (!std::mem::take(&mut self.has_lost_secret))
                .then(|| Box::new(Zeroizing::new(generator.random())));
            self.epochs.insert(key.epoch, EpochState::new(key, secret));
            self.sent.clear();
        }
        for state in self.epochs.values_mut() {
            state.is_clock_wrong =
                announcement.has_clock_offset || schedule.epoch_at(now_ms) != key.epoch;
            if state.key == key {
                state.envelope_key = announcement.envelope_key.or(state.envelope_key);
                state.local_close_ms = estimate_local_close_ms(schedule, key.epoch, now_ms);
            }
        }
        Ok(())
    }

    /// Closes the epochs that closed before the announced slot, and erases the secrets of those that
    /// have closed since by the local clock.
    pub fn retire_ended_epochs(
        &mut self,
        announcement: &Announcement,
        config: &ClientConfig,
        now_ms: u64,
        drops: &mut Drops,
    ) {
        let (schedule, current_epoch) = (self.schedule, announcement.key.epoch);
        let announced_ms = get_slot_start_ms(&schedule, current_epoch, announcement.slot);
        for epoch in (self.list_epochs().into_iter()).filter(|&epoch| epoch < current_epoch) {
            let close_ms = schedule.close_ms(epoch);
            // The local clock may be wrong, so it only moves measurements and drops no report.
            // A held measurement stays, or a clock that is ahead would postpone it forever.
            let appears_closed = close_ms <= now_ms && !config.hold_until_key_destroyed;
            // An epoch that ended before the application switched to relays has no envelope key.
            let is_unreachable = config.has_relays() && self.get_envelope_key(epoch).is_none();
            if close_ms <= announced_ms {
                self.close_epoch(epoch, drops);
            } else if appears_closed || is_unreachable {
                self.erase_secrets(epoch);
            }
        }
        self.erase_unused_state();
    }

    pub fn insert_outputs(&mut self, epoch: Epoch, inputs: &[Vec<u8>], outputs: &[Output]) {
        let state = self.epochs.get_mut(&epoch);
        if let Some(state) = state.filter(|state| state.secret.is_some()) {
            state.randomness.insert_outputs(inputs, outputs);
        }
    }

    /// Erases the secrets of each epoch whose close the local clock has passed.
    pub fn expire_secrets(&mut self, now_ms: u64) {
        let is_expired = |state: &&EpochState| state.local_close_ms <= now_ms;
        let states = self.epochs.values().filter(is_expired);
        for epoch in Vec::from_iter(states.map(|state| state.key.epoch)) {
            self.erase_secrets(epoch);
        }
    }

    /// Drops the sealed reports of `epoch`, erases its secrets, and never seals in it again.
    pub fn close_epoch(&mut self, epoch: Epoch, drops: &mut Drops) {
        self.erase_secrets(epoch);
        let refused_count = (self.epochs.get(&epoch)).and_then(|state| state.refused_count);
        // A report is sealed for its first attempt, so only refusals prove that no server has it.
        let reason = match refused_count == Some(self.iterate_sealed(epoch).count()) {
            true => DropReason::EpochClosed,
            false => DropReason::Unconfirmed,
        };
        self.drop_entries(reason, drops, |entry| entry.epoch == Some(epoch));
    }

    pub(super) fn erase_content(&mut self) {
        self.queues.clear();
        self.aggregates = Default::default();
        self.session_budget = None;
        (self.epochs.values_mut()).for_each(|state| state.unanswered_upload = None);
        self.expire_secrets(u64::MAX);
        self.erase_unused_state();
    }

    /// Moves the unsealed measurements of `epoch` to a later one. It stays pinned, and gets no new secret.
    fn erase_secrets(&mut self, epoch: Epoch) {
        if !self.has_ended(epoch) {
            self.sent.clear();
        }
        if let Some(state) = self.epochs.get_mut(&epoch) {
            (state.secret, state.randomness, state.shares) = Default::default();
        }
        for entry in self.queues.values_mut().flatten() {
            if !entry.is_sealed() && entry.epoch == Some(epoch) {
                (entry.epoch, entry.report) = (None, None);
            }
        }
    }
}

pub(crate) fn get_slot_start_ms(schedule: &Schedule, epoch: Epoch, slot: Slot) -> u64 {
    let elapsed_ms =
        schedule.get_length_ms(epoch).saturating_mul(slot.0.into()) / u64::from(SLOTS_PER_EPOCH);
    schedule.start_ms(epoch).saturating_add(elapsed_ms)
}

/// A clock that disagrees with the announced `epoch` is wrong, so the epoch may have just started.
fn estimate_local_close_ms(schedule: &Schedule, epoch: Epoch, now_ms: u64) -> u64 {
    if schedule.epoch_at(now_ms) == epoch {
        return schedule.close_ms(epoch);
    }
    now_ms.saturating_add(schedule.close_ms(epoch) - schedule.start_ms(epoch))
}
