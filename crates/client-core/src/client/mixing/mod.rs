//! Delivery through mixing relays, as in that section of `docs/protocol.md`.
//!
//! A session fetches the signed configuration, evaluates new prefixes and uploads.

mod metric_list;
mod schedule;
mod service_time;
mod uploads;

use std::collections::BTreeMap;

use asterism_envelope::{
    CONFIGURATION_PATH, ConfigurationResponse, EpochConfiguration, FULL_LIST_QUERY, SUMMARY_QUERY,
    SignedDocument,
};
use asterism_protocol::{Epoch, Schedule, ScheduleId, Slot};
use rand::RngExt;

use self::metric_list::ListRequest;
use self::schedule::{UploadSchedule, compute_later_windows};
use self::service_time::ServiceTime;
use self::uploads::PendingUpload;
pub(super) use self::uploads::UploadStep;
use super::preparation::{Plan, PreparationStep};
use super::timers::Timers;
use super::{ClientCore, Event, PlannedRequest, Step};
use crate::failover::{Attempt, CONFIGURATION_HEDGE_MS, EVALUATION_HEDGE_MS, Failure, ServerPool};
use crate::services::{Destination, EpochKey, OK_STATUS, RequestResult, draw_backoff, select_keys};
use crate::state::{Announcement, LaterWindows, Partition, get_slot_start_ms};
use crate::{
    CLOCK_TOLERANCE_MS, ClientConfig, ClientError, Generator, HttpRequest, MAX_CLOCK_OFFSET_MS,
    Result, Service,
};

const MAX_SESSION_MS: u64 = 600_000;
/// An older evaluation is not hedged, because overlapping hedges would keep the uploads waiting.
/// It exceeds the age at which a first hedge reaches its connect timeout.
const MAX_HEDGED_AGE_MS: u64 = 15_000;
/// These backoffs outlast the `max_delay` for which a relay keeps its list of metrics.
const MAX_REGISTRATION_RETRY_COUNT: u32 = 12;

pub(super) struct Mixing {
    schedule: UploadSchedule,
    relays: ServerPool,
    pub replicas: ServerPool,
    session: Option<Session>,
    list_request: Option<ListRequest>,
    /// When the application was told to poll again.
    expected_poll_ms: u64,
    /// When the idle one of the two queues can start a request beside that of the other.
    concurrent_due_ms: Option<u64>,
    registration_retry_count: u32,
}

/// What a relay may recognize. It is discarded before the client can have changed its network.
struct Session {
    end_ms: u64,
    /// The announced slot of each schedule.
    slots: BTreeMap<ScheduleId, Slot>,
    time: ServiceTime,
    windows: LaterWindows,
    /// The relay that served the configuration, if it forwards evaluations and has failed none.
    forwarder_index: Option<usize>,
    uploads: BTreeMap<Epoch, PendingUpload>,
}

impl Mixing {
    pub fn new(config: &ClientConfig, timers: &Timers, generator: &mut Generator) -> Self {
        Self {
            schedule: UploadSchedule::new(config, timers),
            relays: ServerPool::with_fallbacks(
                config.relay_urls.len(),
                config.fallback_relay_count,
                timers.max_interval,
                generator,
            ),
            replicas: ServerPool::new(config.randomness_urls.len(), timers.max_interval, generator),
            session: None,
            list_request: None,
            expected_poll_ms: u64::MAX,
            concurrent_due_ms: None,
            registration_retry_count: 0,
        }
    }

    pub fn observe_measurement(&mut self, now_ms: u64) {
        self.schedule.observe_measurement(now_ms);
    }

    pub fn advance_session(&mut self, session_ms: u64) {
        self.schedule.advance_session(session_ms);
    }

    pub fn request_flush(&mut self) {
        self.schedule.request_flush();
        self.set_flushing(true);
    }

    pub fn is_starting(&self) -> bool {
        self.schedule.is_starting()
    }

    pub fn is_flushing(&self) -> bool {
        self.relays.is_flushing
    }

    /// The end of one flush does not cancel another that was requested during its last request.
    fn set_flushing(&mut self, is_flushing: bool) {
        let is_flushing = is_flushing || self.schedule.is_flush_requested();
        (self.relays.is_flushing, self.replicas.is_flushing) = (is_flushing, is_flushing);
    }

    pub fn expect_poll(&mut self, poll_ms: u64) {
        self.expected_poll_ms = poll_ms;
    }

    /// Discards the envelopes, and lets the next configuration come from any relay.
    pub fn end_session(&mut self) {
        (self.session, self.list_request) = (None, None);
    }
}

impl ClientCore {
    pub(super) fn plan_session_request(&mut self, now_ms: u64) -> Option<PlannedRequest> {
        let expected_poll_ms = std::mem::replace(&mut self.mixing.expected_poll_ms, u64::MAX);
        let was_suspended = now_ms.saturating_sub(expected_poll_ms) > CLOCK_TOLERANCE_MS;
        if was_suspended {
            self.queues.clear_all();
        }
        if was_suspended || !self.mixing.schedule.has_started() {
            let budget = self.state.find_applicable_budget(&self.config.metrics);
            let session_ms = budget.and_then(|budget| budget.get_next_session_ms(now_ms));
            self.mixing.schedule.observe_start(session_ms, now_ms);
        }
        self.expire_epoch_check(now_ms);
        self.mixing.concurrent_due_ms = None;
        if !self.queues.evaluation().is_empty() || self.queues.is_delivering() {
            return self.plan_hedge(now_ms).or_else(|| {
                (self.plan_concurrent_request(now_ms))
                    .inspect_err(|&due_ms| self.mixing.concurrent_due_ms = Some(due_ms))
                    .ok()
            });
        }
        (self.mixing.session).take_if(|session| was_suspended || session.end_ms <= now_ms);
        let pending_count = self.count_pending();
        if !self.mixing.schedule.poll_due(pending_count, now_ms) {
            return None;
        }
        (self.plan_active_request(now_ms))
            .inspect_err(|&retry_ms| self.suspend_session(retry_ms, now_ms))
            .ok()
    }

    /// `retry_ms` is `u64::MAX` if no step has failed.
    fn suspend_session(&mut self, retry_ms: u64, now_ms: u64) {
        if retry_ms == u64::MAX && self.schedule_registration_retry(now_ms) {
            return;
        }
        let is_complete = retry_ms == u64::MAX && self.has_current_session(now_ms);
        if is_complete {
            self.schedule_next_session(now_ms);
        }
        if retry_ms == u64::MAX {
            self.mixing.set_flushing(false);
        }
        let retry_ms = retry_ms.min(self.timers.get_recheck_ms(now_ms));
        self.mixing
            .schedule
            .suspend_until((!is_complete).then_some(retry_ms));
    }

    /// Returns whether a flush continues, because the relay may list a pending metric soon.
    fn schedule_registration_retry(&mut self, now_ms: u64) -> bool {
        let retry_count = std::mem::take(&mut self.mixing.registration_retry_count);
        let is_needed = self.mixing.relays.is_flushing
            && retry_count < MAX_REGISTRATION_RETRY_COUNT
            && self.find_unregistered_metric().is_some();
        if is_needed {
            let delay = draw_backoff(retry_count, self.timers.max_interval, &mut *self.generator);
            let retry_ms = now_ms.saturating_add(delay.as_millis() as u64);
            self.mixing.schedule.suspend_until(Some(retry_ms));
            self.mixing.registration_retry_count = retry_count + 1;
            self.mixing.end_session();
        }
        is_needed
    }

    fn schedule_next_session(&mut self, now_ms: u64) {
        let (Some(session), schedule) = (&self.mixing.session, &mut self.mixing.schedule) else {
            return;
        };
        let (windows, generator) = (&session.windows, &mut *self.generator);
        let recheck_ms = generator.random_range(windows.next_ms.clone());
        let budget = self.state.active.get_session_budget();
        let is_flush = self.mixing.relays.is_flushing;
        let count_session =
            || budget.observe_session(&self.session_schedule, windows, is_flush, now_ms, generator);
        schedule.observe_success(count_session, recheck_ms, &self.timers, now_ms);
    }

    /// A clock that was set back, or a frozen slot, makes a session due that the count does not allow.
    fn exceeds_budget(&self, session: &Session, now_ms: u64) -> bool {
        let budget = self.state.find_applicable_budget(&self.config.metrics);
        !self.mixing.relays.is_flushing
            && self.mixing.schedule.needs_budget()
            && !(self.state.iterate_partitions()).any(|partition| {
                partition.has_expiring_single_value(&self.config, &self.session_schedule, now_ms)
            })
            && budget.is_some_and(|budget| budget.is_exhausted(&session.windows))
    }

    fn has_current_session(&self, now_ms: u64) -> bool {
        self.timers.is_epoch_valid(now_ms)
            && (self.mixing.session.as_ref())
                .is_some_and(|session| now_ms < session.windows.next_ms.start)
    }

    /// Returns the time of the next hedge or timeout, or without a request in flight that of the next session.
    pub(super) fn get_session_due_ms(&self, now_ms: u64) -> Option<u64> {
        if self.queues.evaluation().is_empty() && !self.queues.is_delivering() {
            return Some(self.mixing.schedule.get_due_ms());
        }
        let hedge_ms = self.find_hedge(now_ms).map(|hedge| hedge.start_ms);
        let times = [
            hedge_ms,
            self.get_epoch_check_deadline_ms(),
            self.mixing.concurrent_due_ms,
        ];
        times.into_iter().flatten().filter(|&ms| ms > now_ms).min()
    }

    /// Returns the request that is due, or else when a failed one is.
    fn plan_active_request(&mut self, now_ms: u64) -> Result<PlannedRequest, u64> {
        if !(self.state.iterate_partitions())
            .any(|partition| partition.needs_current_epoch(&self.config, now_ms))
        {
            return Err(u64::MAX);
        }
        if self
            .state
            .iterate_partitions()
            .any(Partition::has_lost_secret)
            && self.preparation.keys.is_none()
        {
            let due_ms = self.timers.get_preparation_due_ms();
            let request = PlannedRequest::Preparation(Plan::Keys);
            return (due_ms <= now_ms).then_some(request).ok_or(due_ms);
        }
        if self.mixing.session.is_none() && self.mixing.list_request.is_none() {
            // A fixed choice of servers would identify the client.
            self.mixing.relays.shuffle_servers(&mut *self.generator);
            self.mixing.replicas.shuffle_servers(&mut *self.generator);
            // Duplicates from two relays are easier to link than those from one.
            let relay_url = self
                .state
                .iterate_partitions()
                .find_map(Partition::find_unanswered_relay_url);
            if let Some(index) = relay_url.and_then(|url| self.collector.find_index(url)) {
                self.mixing.relays.prefer_server(index);
            }
        }
        let [relay, replica] = [&self.mixing.relays, &self.mixing.replicas]
            .map(|pool| (pool.plan_attempt(None, &[], now_ms)).expect("the pool has a server"));
        if relay.start_ms > now_ms {
            return Err(relay.start_ms);
        }
        if !self.has_current_session(now_ms) {
            return Ok(PlannedRequest::Configuration(relay.index));
        }
        let session = self.mixing.session.as_ref();
        if session.is_some_and(|session| self.exceeds_budget(session, now_ms)) {
            return Err(u64::MAX);
        }
        if let Some(request) = self.plan_time_request(replica, now_ms) {
            return Ok(request);
        }
        let evaluation = self.plan_session_evaluation(replica, now_ms);
        let retry_ms = *evaluation.as_ref().err().unwrap_or(&u64::MAX);
        let mut evaluation = evaluation.ok();
        // An upload within a round would have only the first schedules.
        let has_priority = !self.was_last_request_an_evaluation || self.preparation.is_in_round();
        if let Some(request) = evaluation.take_if(|_| has_priority) {
            return Ok(request);
        }
        self.plan_upload(now_ms).or_else(|upload_ms| {
            let check_ms = self.get_destruction_check_ms().unwrap_or(u64::MAX);
            (evaluation.or(self.plan_destruction_check(now_ms)))
                .map_or_else(|| self.plan_time_retry(replica, now_ms), Ok)
                .map_err(|time_ms| time_ms.min(retry_ms).min(upload_ms).min(check_ms))
        })
    }

    /// Returns the evaluation that is due, or else when a failed one is.
    fn plan_session_evaluation(
        &mut self,
        replica: Attempt,
        now_ms: u64,
    ) -> Result<PlannedRequest, u64> {
        if self.is_epoch_disputed() {
            return Err(u64::MAX);
        }
        let session = self.mixing.session.as_ref();
        let (server, due_ms) = match session.and_then(|session| session.forwarder_index) {
            Some(index) => (
                (Service::Collector, index),
                self.mixing.relays.get_forwarding_due_ms(),
            ),
            None => ((Service::Randomness, replica.index), replica.start_ms),
        };
        let evaluation = self.plan_evaluation(Some(server), now_ms).ok_or(u64::MAX)?;
        (due_ms <= now_ms).then_some(evaluation).ok_or(due_ms)
    }

    /// Returns the request of the idle queue while the other has one in flight, or else when it is due.
    fn plan_concurrent_request(&mut self, now_ms: u64) -> Result<PlannedRequest, u64> {
        if !self.has_current_session(now_ms) {
            return Err(u64::MAX);
        }
        if self.queues.can_start_evaluation() {
            let replica = self.mixing.replicas.plan_attempt(None, &[], now_ms);
            let replica = replica.expect("the pool has a server");
            return match self.plan_time_request(replica, now_ms) {
                Some(request) => Ok(request),
                None => self.plan_session_evaluation(replica, now_ms),
            };
        }
        let start_ms = self.queues.get_overtaking_ms().ok_or(u64::MAX)?;
        // A relay that owes an answer may be frozen, and an upload to it would have an unknown outcome.
        let is_relay_busy = (self.queues.evaluation().iter())
            .any(|request| request.destination.service == Service::Collector);
        // New measurements wait, so that they share one upload with those that lack randomness.
        if is_relay_busy || !self.state.has_sealed_report(&self.config.metrics) {
            return Err(u64::MAX);
        }
        if now_ms < start_ms {
            return Err(start_ms);
        }
        self.plan_upload(now_ms)
    }

    /// Repeats the request in flight at another server, if it has taken too long.
    fn plan_hedge(&mut self, now_ms: u64) -> Option<PlannedRequest> {
        let hedge = (self.find_hedge(now_ms)).filter(|hedge| hedge.start_ms <= now_ms)?;
        match self.queues.evaluation().last()?.step {
            Step::Configuration => Some(PlannedRequest::Configuration(hedge.index)),
            Step::Time => Some(PlannedRequest::Time(hedge.index)),
            _ => self.plan_evaluation(Some((Service::Randomness, hedge.index)), now_ms),
        }
    }

    fn find_hedge(&self, now_ms: u64) -> Option<Attempt> {
        let request = self.queues.evaluation().last()?;
        let (pool, delay_ms) = match request.step {
            Step::Configuration => (&self.mixing.relays, CONFIGURATION_HEDGE_MS),
            Step::Time if !self.mixing.session.as_ref()?.time.allows_hedge() => return None,
            Step::Preparation(_) if now_ms.saturating_sub(request.start_ms) > MAX_HEDGED_AGE_MS => {
                return None;
            }
            Step::Time | Step::Preparation(PreparationStep::Evaluation(..)) => {
                (&self.mixing.replicas, EVALUATION_HEDGE_MS)
            }
            _ => return None,
        };
        if self.queues.evaluation().len() == 1
            && matches!(
                (&request.step, request.destination.service),
                (Step::Preparation(_), Service::Collector)
            )
        {
            // Any replica may hedge a forwarded evaluation.
            let hedge_ms = request.start_ms.saturating_add(delay_ms).max(now_ms);
            return pool.plan_attempt(None, &[], hedge_ms);
        }
        let attempts = self.queues.evaluation().iter().map(|request| Attempt {
            index: request.destination.index,
            start_ms: request.start_ms,
        });
        pool.plan_attempt(Some(delay_ms), &Vec::from_iter(attempts), now_ms)
    }

    pub(super) fn finish_session_evaluation(
        &mut self,
        (service, index): (Service, usize),
        failure: Option<Failure>,
        now_ms: u64,
    ) {
        // The success of one schedule must not end the backoff of another that keeps failing.
        let is_round_complete = !self.preparation.is_in_round();
        let (relays, generator) = (&mut self.mixing.relays, &mut *self.generator);
        let (has_forwarding_failed, has_relay_answered) = match (service, failure) {
            // A replica's answer to a hedge shows that the relay is too slow.
            (Service::Randomness, _) => (failure.is_none(), false),
            (Service::Collector, None) if is_round_complete => {
                return relays.reset_forwarding_backoff();
            }
            (Service::Collector, None) => return,
            (Service::Collector, Some(failure)) => (
                !relays.handle_forwarding_failure(failure, now_ms, generator),
                failure.status.is_some(),
            ),
        };
        if let Some(session) = &mut self.mixing.session
            && let Some(relay_index) = session.forwarder_index.take_if(|_| has_forwarding_failed)
            && !has_relay_answered
        {
            // An upload to a frozen or dead relay would have an unknown outcome.
            relays.demote_server(relay_index);
        }
        if service == Service::Collector {
            return;
        }
        let replicas = &mut self.mixing.replicas;
        if let Some(failure) = failure {
            return replicas.handle_failure(index, failure, now_ms, &mut *self.generator);
        }
        replicas.prefer_server(index);
        if is_round_complete {
            replicas.reset_backoff(index);
        }
    }

    pub(super) fn start_configuration(
        &self,
        relay_index: usize,
    ) -> (Step, (HttpRequest, Destination)) {
        let query = match self.mixing.list_request {
            Some(_) => FULL_LIST_QUERY,
            None => SUMMARY_QUERY,
        };
        let path = format!("{CONFIGURATION_PATH}?{query}");
        let request = (self.collector).build_request_to(relay_index, &path, None);
        (Step::Configuration, request)
    }

    pub(super) fn finish_configuration(
        &mut self,
        destination: Destination,
        result: RequestResult,
        failure: Failure,
        now_ms: u64,
    ) {
        let index = destination.index;
        let result = (self.collector)
            .decode_response(destination, result, OK_STATUS, Ok)
            .and_then(|body| self.apply_configuration(&body, index, now_ms));
        let session = match result {
            Ok(session) => session,
            Err(error) => {
                self.events.push_back(Event::Failed(error));
                let relays = &mut self.mixing.relays;
                relays.handle_failure(index, failure, now_ms, &mut *self.generator);
                let retry = relays.plan_attempt(None, &[], now_ms);
                if retry.is_some_and(|retry| retry.start_ms > now_ms) {
                    self.expire_by_local_clock(now_ms);
                }
                return;
            }
        };
        self.queues.clear_evaluation();
        self.mixing.relays.prefer_server(index);
        let Some(mut session) = session else {
            return;
        };
        self.mixing.list_request = None;
        if let Some(previous) = self.mixing.session.take() {
            (session.end_ms, session.uploads) = (previous.end_ms, previous.uploads);
        }
        self.mixing.session = Some(session);
    }

    /// Pins the epoch of the signed configuration in a relay's `response`. Returns `None` if the
    /// client must first request the metric list.
    fn apply_configuration(
        &mut self,
        response: &[u8],
        relay_index: usize,
        now_ms: u64,
    ) -> Result<Option<Session>> {
        let ConfigurationResponse {
            features,
            documents,
        } = ConfigurationResponse::parse(response)?;
        let Some(configuration) = self.resolve_configuration(&documents[0], relay_index)? else {
            return Ok(None);
        };
        let mut announcements = vec![read_announcement(
            &self.config.schedule.into(),
            &configuration,
            now_ms,
        )?];
        for schedule in Vec::from_iter(self.config.schedules().iter().skip(1)) {
            // A relay that could leave a schedule out would learn whether only that one has values.
            let document = documents.get(usize::from(schedule.id.number()));
            let document = document.ok_or(ClientError::ScheduleUnavailable(schedule.id))?;
            announcements.push(read_announcement(
                &schedule,
                &self.verify_configuration(document)?,
                now_ms,
            )?);
        }
        self.check_freshness(&announcements)?;
        let is_new_epoch = (self.state.iterate_partitions().zip(&announcements))
            .any(|(partition, announcement)| partition.get_pinned_key() != Some(announcement.key));
        let (registered_ids, retired_ids) =
            (configuration.metric_ids, configuration.retired_metric_ids);
        self.apply_announcements(&announcements, registered_ids, retired_ids, now_ms)?;
        if is_new_epoch && self.count_pending() == 0 {
            self.mixing.schedule.observe_expired_backlog();
        }
        let timed = &announcements[usize::from(self.session_schedule.id.number())];
        Ok(Some(Session {
            end_ms: (now_ms.saturating_add(MAX_SESSION_MS)).min(self.timers.get_recheck_ms(now_ms)),
            slots: BTreeMap::from_iter(
                announcements
                    .iter()
                    .map(|own| (own.key.epoch.schedule_id(), own.slot)),
            ),
            time: ServiceTime::new(self.config.schedules(), &announcements, relay_index, now_ms),
            windows: compute_later_windows(
                &self.config,
                &self.session_schedule,
                (timed.key.epoch, timed.slot),
                now_ms,
            ),
            forwarder_index: features.forwards_evaluations.then_some(relay_index),
            uploads: BTreeMap::new(),
        }))
    }

    /// A signature by a standby key revokes the keys before it, which may have leaked.
    fn verify_configuration(
        &mut self,
        document: &SignedDocument<'_>,
    ) -> Result<EpochConfiguration> {
        for &key in self.config.standby_verification_keys.iter().rev() {
            let result = document.verify(&key);
            if result.is_ok() || self.state.active_standby_key == Some(key) {
                self.state.active_standby_key = Some(key);
                return Ok(result?);
            }
        }
        let key = (self.config.verification_key.as_ref()).expect("relays have a verification_key");
        Ok(document.verify(key)?)
    }

    /// After a loss, the client skips the first epoch that it pins. A replayed configuration would
    /// make it skip an old one, so the randomness service must confirm the current epochs.
    fn check_freshness(&mut self, announcements: &[Announcement]) -> Result<()> {
        let Some(keys) = self.preparation.keys.clone() else {
            assert!(
                !self
                    .state
                    .iterate_partitions()
                    .any(Partition::has_lost_secret),
                "keys are fetched before the configuration"
            );
            return Ok(());
        };
        // A hedge that is still in flight needs the document too.
        if self.queues.evaluation().is_empty() {
            self.preparation.keys = None;
        }
        for epoch in announcements
            .iter()
            .map(|announcement| announcement.key.epoch)
        {
            let current_epoch = select_keys(&keys, epoch.schedule_id())?.current_epoch;
            if current_epoch > epoch {
                return Err(ClientError::EpochDisagreement {
                    randomness: current_epoch,
                    collector: epoch,
                });
            }
        }
        Ok(())
    }
}

/// Checks the `configuration` of the client's schedule `own`.
fn read_announcement(
    own: &Schedule,
    configuration: &EpochConfiguration,
    now_ms: u64,
) -> Result<Announcement> {
    let (remote, epoch, slot) = (
        configuration.schedule,
        configuration.epoch,
        configuration.slot,
    );
    if *own != remote {
        return Err(ClientError::Config(format!(
            "schedule is {own:?}, but the collector has {remote:?}"
        )));
    }
    let slot_start_ms = get_slot_start_ms(own, epoch, slot);
    let earliest_ms = slot_start_ms.saturating_sub(MAX_CLOCK_OFFSET_MS);
    // Relays have the next epoch's slot 0 in advance. A client that pinned it would release its
    // held reports, and would be recognizable as the only one that refuses the current epoch.
    let previous_length_ms = own.get_length_ms(epoch.saturating_sub(1));
    if slot == Slot(0) && (1..previous_length_ms).contains(&earliest_ms.saturating_sub(now_ms)) {
        return Err(ClientError::EarlyConfiguration(epoch));
    }
    Ok(Announcement {
        key: EpochKey::new(epoch, configuration.randomness_key)?,
        envelope_key: Some(configuration.envelope_key),
        slot,
        time_ms: slot_start_ms..=get_latest_time_ms(own, epoch, slot),
        service_ms: None,
        has_clock_offset: false,
    })
}

/// Returns the latest time at which a relay normally serves `slot`. In an outage it serves it for longer.
fn get_latest_time_ms(schedule: &Schedule, epoch: Epoch, slot: Slot) -> u64 {
    get_slot_start_ms(schedule, epoch, Slot(slot.0.saturating_add(2)))
        .saturating_add(MAX_CLOCK_OFFSET_MS)
}
