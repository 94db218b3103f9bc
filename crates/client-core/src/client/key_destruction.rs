//! With `hold_until_key_destroyed`, confirming with the randomness replicas that a key is gone.
//!
//! The cluster starts an epoch by its own clocks, so its announcement says nothing of a replica that
//! is down or late. The client therefore asks each replica in turn.

use std::time::Duration;

use asterism_protocol::{Epoch, KeysDocument};

use super::{ClientCore, Event, PlannedRequest, Step};
use crate::failover::Backoff;
use crate::services::{Destination, KEYS_PATH, OK_STATUS, RequestResult, decode_document};
use crate::{ClientError, HttpRequest};

/// After this fraction of the grace period, the replicas that answer suffice. One that was removed
/// would otherwise cost installed clients all their reports.
const UNANSWERED_WAIT_DIVISOR: u64 = 4;
/// After that wait, a replica that hangs must not outlast short sessions.
const CHECK_TIMEOUT_MS: u64 = 3000;

/// It is not stored, because a session in the grace period usually delivers everything.
#[derive(Default)]
pub(super) struct KeyDestruction {
    /// The keys of the epochs before this one are destroyed.
    confirmed_epoch: Epoch,
    /// The epoch and the time of each replica that this round has asked, unless it has failed.
    answers: Vec<Option<(Epoch, u64)>>,
    /// No replica has answered the previous round, possibly because of [`CHECK_TIMEOUT_MS`].
    was_unanswered: bool,
    /// A request of this round has reached [`CHECK_TIMEOUT_MS`].
    has_timed_out: bool,
    backoff: Backoff,
}

impl KeyDestruction {
    pub fn reset_backoff(&mut self) {
        self.backoff = Backoff::default();
    }
}

impl ClientCore {
    /// Returns the first epoch whose reports must not be sent yet, if the application holds reports.
    pub(super) fn get_first_held_epoch(&self) -> Option<Epoch> {
        (self.config.hold_until_key_destroyed).then_some(self.key_destruction.confirmed_epoch)
    }

    /// Returns when to ask the next replica, if a report of an ended epoch is held.
    pub(super) fn get_destruction_check_ms(&self) -> Option<u64> {
        self.find_held_epoch()?;
        Some(self.key_destruction.backoff.due_ms)
    }

    pub(super) fn plan_destruction_check(&self, now_ms: u64) -> Option<PlannedRequest> {
        (self.get_destruction_check_ms()? <= now_ms).then_some(PlannedRequest::DestructionCheck)
    }

    pub(super) fn start_destruction_check(&self) -> (Step, (HttpRequest, Destination)) {
        let index = self.key_destruction.answers.len();
        let request = self.randomness.build_request_to(index, KEYS_PATH, None);
        (Step::DestructionCheck, request)
    }

    /// Returns `None` unless a check is in flight whose answer the round can do without.
    pub(super) fn get_destruction_deadline_ms(&self) -> Option<u64> {
        let request = self.queues.evaluation().first()?;
        let (answers, schedule) = (&self.key_destruction.answers, &self.config.schedule);
        let is_required = self.key_destruction.was_unanswered
            || (answers.len() + 1 == self.randomness.urls.len()
                && answers.iter().all(Option::is_none));
        let time_ms = request
            .start_ms
            .saturating_sub(self.get_unanswered_wait_ms());
        (matches!(request.step, Step::DestructionCheck)
            && !is_required
            && schedule.epoch_at(time_ms) > self.find_held_epoch()?)
        .then(|| request.start_ms.saturating_add(CHECK_TIMEOUT_MS))
    }

    pub(super) fn expire_destruction_check(&mut self, now_ms: u64) {
        if (self.get_destruction_deadline_ms()).is_some_and(|deadline_ms| deadline_ms <= now_ms) {
            let reason = format!("no response within {CHECK_TIMEOUT_MS} ms");
            self.key_destruction.has_timed_out = true;
            self.handle_response(self.queues.evaluation()[0].id, Err(reason), now_ms);
        }
    }

    fn get_unanswered_wait_ms(&self) -> u64 {
        self.config.schedule.grace_period_s.saturating_mul(1000) / UNANSWERED_WAIT_DIVISOR
    }

    pub(super) fn finish_destruction_check(
        &mut self,
        destination: Destination,
        result: RequestResult,
        now_ms: u64,
    ) {
        let read_answer = |keys: KeysDocument| {
            let time_ms = (keys.unix_time_s).map_or(now_ms, |time_s| time_s.saturating_mul(1000));
            (keys.oldest_key_epoch.unwrap_or(keys.current_epoch), time_ms)
        };
        let answer = (self.randomness)
            .decode_response(destination, result, OK_STATUS, decode_document)
            .map_err(|error| self.events.push_back(Event::Failed(error)));
        (self.key_destruction.answers).push(answer.ok().map(read_answer));
        if self.key_destruction.answers.len() == self.randomness.urls.len() {
            self.finish_round(now_ms);
        }
    }

    fn finish_round(&mut self, now_ms: u64) {
        let answers = std::mem::take(&mut self.key_destruction.answers);
        let schedule = &self.config.schedule;
        let wait_ms = self.get_unanswered_wait_ms();
        self.key_destruction.was_unanswered = answers.iter().all(Option::is_none);
        let has_timed_out = std::mem::take(&mut self.key_destruction.has_timed_out);
        if has_timed_out && self.key_destruction.was_unanswered {
            // The next round has no timeout, and starts without a backoff.
            return;
        }
        let is_complete = answers.iter().all(Option::is_some);
        let epochs = (answers.iter().flatten()).map(|&(epoch, time_ms)| match is_complete {
            true => epoch,
            false => epoch.min(schedule.epoch_at(time_ms.saturating_sub(wait_ms))),
        });
        if let (Some(epoch), Some(key)) = (epochs.min(), self.state.active.get_pinned_key()) {
            let confirmed_epoch = &mut self.key_destruction.confirmed_epoch;
            *confirmed_epoch = epoch.min(key.epoch).max(*confirmed_epoch);
        }
        let Some(epoch) = self.find_held_epoch() else {
            return self.key_destruction.reset_backoff();
        };
        let (max_delay, generator) = (self.timers.max_interval, &mut *self.generator);
        (self.key_destruction.backoff).extend_delay(Duration::ZERO, max_delay, now_ms, generator);
        (self.events).push_back(Event::Failed(ClientError::KeyNotDestroyed(epoch)));
    }

    /// Returns an ended epoch that has measurements, and whose key may still exist.
    fn find_held_epoch(&self) -> Option<Epoch> {
        let (first_epoch, partition) = (self.get_first_held_epoch()?, &self.state.active);
        (partition.list_epochs().into_iter())
            .find(|&epoch| first_epoch <= epoch && partition.has_ended(epoch))
    }
}
