//! Asking a randomness replica for the time.
//!
//! A signed slot is only a lower bound of the time. It cannot tell the epoch of a single value from near
//! the epoch's start, nor date the calls of a total unless it confirms the local clock.
//!
//! If the local clock is in a later epoch, either it is ahead or the relay's is behind. That epoch is
//! *disputed*, and no measurement is assigned to it until a replica has decided.
//! An *epoch probe* decides that without another connection: replicas refuse to evaluate in an epoch
//! that has ended, so a verified evaluation that the relay forwards proves its epoch.

use std::ops::RangeInclusive;

use asterism_oprf::BlindedBatch;
use asterism_protocol::{KeysDocument, Schedules};

use crate::client::preparation::read_service_time_ms;
use crate::client::{ClientCore, Event, PlannedRequest, Step};
use crate::failover::{Attempt, EVALUATION_HEDGE_MS, Failure};
use crate::services::{
    Destination, EpochKey, KEY_DESTROYED_STATUS, KEYS_PATH, OK_STATUS, RequestResult,
    decode_document, select_keys,
};
use crate::state::{Announcement, Partition};
use crate::{ClientError, HttpRequest, MAX_UNVERIFIED_AGE_MS};

/// Replicas that time out would otherwise be asked in turn forever.
const MAX_FAILURE_COUNT: usize = 3;
/// After this wait for a replica, the session first delivers what does not depend on the answer.
const EPOCH_CHECK_TIMEOUT_MS: u64 = 5000;

/// It is blinded, and its output is discarded.
const PROBE_INPUT: &[u8] = b"epoch probe";

/// What a session knows of the time of the services.
pub(super) struct ServiceTime {
    /// The latest start of a signed slot.
    slot_start_ms: u64,
    /// The local time at which the configuration arrived.
    announced_ms: u64,
    failure_count: usize,
    /// The key of an announced epoch that has ended by the local clock. If there are several, it is
    /// the one that ends first, whose evaluation proves them all.
    disputed_key: Option<EpochKey>,
    has_sent_probe: bool,
    /// The relay that served the configuration.
    relay_index: usize,
}

impl ServiceTime {
    pub fn new(
        schedules: Schedules<'_>,
        announcements: &[Announcement],
        relay_index: usize,
        now_ms: u64,
    ) -> Self {
        let keys = announcements.iter().map(|announcement| announcement.key);
        let disputed_keys = (schedules.iter().zip(keys))
            .filter(|(schedule, key)| schedule.epoch_at(now_ms) > key.epoch);
        Self {
            slot_start_ms: (announcements.iter()).fold(0, |ms, own| ms.max(*own.time_ms.start())),
            announced_ms: now_ms,
            failure_count: 0,
            disputed_key: (disputed_keys.map(|(_, key)| key))
                .min_by_key(|key| schedules.end_ms(key.epoch)),
            has_sent_probe: false,
            relay_index,
        }
    }

    /// Counts the request in flight as a failure. Hedges that overlap would otherwise never end.
    pub fn allows_hedge(&self) -> bool {
        self.failure_count + 1 < MAX_FAILURE_COUNT
    }

    fn get_earliest_ms(&self, now_ms: u64) -> u64 {
        (self.slot_start_ms).saturating_add(now_ms.saturating_sub(self.announced_ms))
    }
}

impl ClientCore {
    /// Returns `None` once nothing depends on the time, or no `replica` has answered. The earliest time
    /// of the signed slot then decides the single values, and the rest waits for [`Self::plan_time_retry`].
    pub(super) fn plan_time_request(
        &mut self,
        replica: Attempt,
        now_ms: u64,
    ) -> Option<PlannedRequest> {
        let (time, is_disputed) = (
            &self.mixing.session.as_ref()?.time,
            self.is_epoch_disputed(),
        );
        let needs_time = self.has_undecided_single_value() || self.has_undated_totals();
        let can_ask = replica.start_ms <= now_ms && time.failure_count < MAX_FAILURE_COUNT;
        if needs_time && can_ask {
            return Some(PlannedRequest::Time(replica.index));
        }
        if is_disputed {
            let request = can_ask.then_some(PlannedRequest::Time(replica.index));
            return self.plan_epoch_probe().or(request);
        }
        if self.has_undecided_single_value() {
            let earliest_ms = time.get_earliest_ms(now_ms);
            let latest_ms = earliest_ms.saturating_add(MAX_UNVERIFIED_AGE_MS);
            self.decide_single_values(now_ms.clamp(earliest_ms, latest_ms), now_ms);
        }
        None
    }

    /// Returns the request that a session without other work repeats, or else when it is due.
    pub(super) fn plan_time_retry(
        &self,
        replica: Attempt,
        now_ms: u64,
    ) -> Result<PlannedRequest, u64> {
        let is_waiting = |own: &Partition| own.needs_service_time() && own.has_due_totals(now_ms);
        if !self.is_epoch_disputed() && !self.state.iterate_partitions().any(is_waiting) {
            return Err(u64::MAX);
        }
        let request = PlannedRequest::Time(replica.index);
        (replica.start_ms <= now_ms)
            .then_some(request)
            .ok_or(replica.start_ms)
    }

    /// Whether a measurement waits for the decision on a disputed epoch.
    pub(super) fn is_epoch_disputed(&self) -> bool {
        (self.mixing.session.as_ref()).is_some_and(|session| session.time.disputed_key.is_some())
            && (self.state.iterate_partitions()).any(Partition::has_unassigned_measurement)
    }

    fn plan_epoch_probe(&self) -> Option<PlannedRequest> {
        let session = self.mixing.session.as_ref()?;
        let relay_index = session
            .forwarder_index
            .filter(|_| !session.time.has_sent_probe)?;
        Some(PlannedRequest::EpochProbe(
            relay_index,
            session.time.disputed_key?,
        ))
    }

    fn has_undecided_single_value(&self) -> bool {
        (self.state.iterate_partitions())
            .any(|partition| partition.has_undecided_single_value(&self.config))
    }

    fn has_undated_totals(&self) -> bool {
        (self.state.iterate_partitions()).any(Partition::needs_service_time)
    }

    /// Returns `None` unless a probe is in flight, or time requests on which no single value depends.
    /// Retries have no deadline, because the link may only be slow.
    pub(super) fn get_epoch_check_deadline_ms(&self) -> Option<u64> {
        let (request, session) = (
            self.queues.evaluation().first()?,
            self.mixing.session.as_ref()?,
        );
        let timeout_ms = match request.step {
            _ if session.time.failure_count >= MAX_FAILURE_COUNT => return None,
            Step::EpochProbe(_) if session.time.failure_count == 0 => EVALUATION_HEDGE_MS,
            Step::Time if !self.has_undecided_single_value() => EPOCH_CHECK_TIMEOUT_MS,
            _ => return None,
        };
        Some(request.start_ms.saturating_add(timeout_ms))
    }

    pub(super) fn expire_epoch_check(&mut self, now_ms: u64) {
        if (self.get_epoch_check_deadline_ms()).is_some_and(|deadline_ms| deadline_ms <= now_ms)
            && let Some(session) = &mut self.mixing.session
        {
            // After a probe, the replicas are asked.
            if matches!(self.queues.evaluation()[0].step, Step::Time) {
                (session.time.failure_count, session.time.has_sent_probe) =
                    (MAX_FAILURE_COUNT, false);
            }
            self.queues.clear_evaluation();
        }
    }

    pub(in crate::client) fn start_epoch_probe(
        &mut self,
        relay_index: usize,
        key: EpochKey,
    ) -> (Step, (HttpRequest, Destination)) {
        let session = self.mixing.session.as_mut();
        session.expect("the probe was planned").time.has_sent_probe = true;
        let batch = BlindedBatch::new([PROBE_INPUT], &mut *self.generator)
            .expect("one short input is within the limits");
        let (path, body) = (key.build_evaluation_path(), batch.request().to_vec());
        let request = (self.collector).build_request_to(relay_index, &path, Some(body));
        (Step::EpochProbe(Box::new(batch)), request)
    }

    /// A destroyed key shows that the relay is behind. Other failures leave the decision to the replicas.
    pub(in crate::client) fn finish_epoch_probe(
        &mut self,
        batch: BlindedBatch,
        destination: Destination,
        result: RequestResult,
        failure: Failure,
        now_ms: u64,
    ) {
        let index = destination.index;
        let key = (self.mixing.session.as_ref()).and_then(|session| session.time.disputed_key);
        let (Some(session), Some(key)) = (&mut self.mixing.session, key) else {
            return;
        };
        let result = (self.collector)
            .decode_response(destination, result, OK_STATUS, Ok)
            .and_then(|body| Ok(batch.finalize(&key.decode_public_key()?, &body)?));
        match result {
            Ok(_) => session.time.disputed_key = None,
            Err(error) if error.has_status(KEY_DESTROYED_STATUS) => {
                (self.mixing.relays).handle_failure(index, failure, now_ms, &mut *self.generator);
                self.events.push_back(Event::Failed(error));
                self.mixing.end_session();
            }
            Err(_) => {}
        }
    }

    pub(in crate::client) fn start_time_request(
        &self,
        replica_index: usize,
    ) -> (Step, (HttpRequest, Destination)) {
        let request = (self.randomness).build_request_to(replica_index, KEYS_PATH, None);
        (Step::Time, request)
    }

    pub(in crate::client) fn finish_time_request(
        &mut self,
        destination: Destination,
        result: RequestResult,
        failure: Failure,
        local_ms: RangeInclusive<u64>,
    ) {
        let (index, now_ms) = (destination.index, *local_ms.end());
        let partitions = self.state.iterate_partitions();
        let epochs = Vec::from_iter(partitions.flat_map(|own| Some(own.get_pinned_key()?.epoch)));
        let (Some(session), Some(&epoch)) = (&mut self.mixing.session, epochs.first()) else {
            return;
        };
        let decode_time = |body| {
            let keys: KeysDocument = decode_document(body)?;
            for &epoch in &epochs {
                let own_keys =
                    select_keys(&keys, epoch.schedule_id()).map_err(|error| error.to_string())?;
                if own_keys.current_epoch > epoch {
                    return Ok(Err(ClientError::EpochDisagreement {
                        randomness: own_keys.current_epoch,
                        collector: epoch,
                    }));
                }
            }
            let schedules = self.config.schedules();
            read_service_time_ms(&keys, &self.config.schedule, epoch, local_ms)
                .map(|time_ms| time_ms.max(session.time.slot_start_ms))
                .filter(|&time_ms| epochs.iter().all(|&own| time_ms < schedules.end_ms(own)))
                .map(Ok)
                .ok_or_else(|| format!("unix_time_s is not a time in epoch {epoch}"))
        };
        match (self.randomness).decode_response(destination, result, OK_STATUS, decode_time) {
            Ok(Err(disagreement)) => {
                let (relay_index, generator) = (session.time.relay_index, &mut *self.generator);
                (self.mixing.relays).handle_failure(relay_index, failure, now_ms, generator);
                self.events.push_back(Event::Failed(disagreement));
                self.queues.clear_evaluation();
                self.mixing.end_session();
            }
            Ok(Ok(time_ms)) => {
                session.time.disputed_key = None;
                self.queues.clear_evaluation();
                self.mixing.replicas.prefer_server(index);
                for partition in self.state.iterate_partitions_mut() {
                    partition.finish_periods(
                        time_ms,
                        &self.config.metrics,
                        now_ms,
                        &mut self.drops,
                    );
                }
                self.decide_single_values(time_ms, now_ms);
            }
            Err(error) => {
                // The relay may reach a replica that the client does not.
                session.time.has_sent_probe = false;
                session.time.failure_count += 1;
                self.events.push_back(Event::Failed(error));
                (self.mixing.replicas).handle_failure(index, failure, now_ms, &mut *self.generator);
            }
        }
    }

    fn decide_single_values(&mut self, time_ms: u64, now_ms: u64) {
        for partition in self.state.iterate_partitions_mut() {
            partition.expire_single_values(
                &(time_ms..=time_ms),
                &self.config,
                self.uptime_ms,
                now_ms,
                &mut self.drops,
            );
        }
        if self.count_pending() == 0 {
            self.mixing.schedule.observe_expired_backlog();
        }
    }
}
