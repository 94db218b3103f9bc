//! Asking a randomness replica for the time.
//!
//! A signed slot is too coarse to tell the epoch of a single value from near the epoch's start.
//! And if the local clock is in the next epoch, either it is ahead or the relay's is behind.
//! An *epoch probe* decides that without another connection: replicas refuse to evaluate in an epoch
//! that has ended, so a verified evaluation that the relay forwards proves its epoch.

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
/// The wait for a replica if only the epoch is disputed. A longer one would outlast short sessions.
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
    /// The key of an announced epoch that has just ended by the local clock. If there are several, it is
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
            .filter(|(schedule, key)| schedule.epoch_at(now_ms).count_since(key.epoch) == Some(1));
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
    /// Returns `None` once the epoch and every single value are decided. If no `replica` answers, the
    /// earliest time of the signed slot decides.
    pub(super) fn plan_time_request(
        &mut self,
        replica: Attempt,
        now_ms: u64,
    ) -> Option<PlannedRequest> {
        let session = self.mixing.session.as_ref()?;
        let time = &session.time;
        if !self.has_undecided_single_value() {
            let is_needed = self
                .state
                .iterate_partitions()
                .any(Partition::has_unassigned_measurement);
            let key = time.disputed_key.filter(|_| is_needed)?;
            if let Some(relay_index) = session.forwarder_index.filter(|_| !time.has_sent_probe) {
                return Some(PlannedRequest::EpochProbe(relay_index, key));
            }
        }
        if replica.start_ms <= now_ms && time.failure_count < MAX_FAILURE_COUNT {
            return Some(PlannedRequest::Time(replica.index));
        }
        let earliest_ms = time.get_earliest_ms(now_ms);
        let latest_ms = earliest_ms.saturating_add(MAX_UNVERIFIED_AGE_MS);
        self.apply_service_time(now_ms.clamp(earliest_ms, latest_ms), now_ms);
        None
    }

    fn has_undecided_single_value(&self) -> bool {
        (self.state.iterate_partitions())
            .any(|partition| partition.has_undecided_single_value(&self.config))
    }

    /// Returns `None` unless a probe is in flight, or time requests on which no single value depends.
    pub(super) fn get_epoch_check_deadline_ms(&self) -> Option<u64> {
        let request = self.queues.evaluation().first()?;
        let timeout_ms = match request.step {
            Step::EpochProbe(_) => EVALUATION_HEDGE_MS,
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
            let is_probe = matches!(self.queues.evaluation()[0].step, Step::EpochProbe(_));
            session.time.disputed_key.take_if(|_| !is_probe);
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
        now_ms: u64,
    ) {
        let (index, key) = (destination.index, self.state.active.get_pinned_key());
        let (Some(session), Some(key)) = (&mut self.mixing.session, key) else {
            return;
        };
        let decode_time = |body| {
            let keys: KeysDocument = decode_document(body)?;
            if let Some(EpochKey { epoch, .. }) = session.time.disputed_key {
                let own_keys =
                    select_keys(&keys, epoch.schedule_id()).map_err(|error| error.to_string())?;
                if own_keys.current_epoch > epoch {
                    return Ok(Err(ClientError::EpochDisagreement {
                        randomness: own_keys.current_epoch,
                        collector: epoch,
                    }));
                }
            }
            read_service_time_ms(&keys, &self.config.schedule, key.epoch, now_ms)
                .map(Ok)
                .ok_or_else(|| format!("unix_time_s is not a time in epoch {}", key.epoch))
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
                let time_ms = time_ms.max(session.time.slot_start_ms);
                self.queues.clear_evaluation();
                self.mixing.replicas.prefer_server(index);
                self.apply_service_time(time_ms, now_ms);
            }
            Err(error) => {
                session.time.failure_count += 1;
                self.events.push_back(Event::Failed(error));
                (self.mixing.replicas).handle_failure(index, failure, now_ms, &mut *self.generator);
            }
        }
    }

    fn apply_service_time(&mut self, time_ms: u64, now_ms: u64) {
        if let Some(session) = &mut self.mixing.session {
            session.time.disputed_key = None;
        }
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
