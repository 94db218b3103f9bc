//! The client of one user profile.
//!
//! No request leaves while the state has unsaved changes, so a restart forgets nothing that was sent.
//! [`queues`] has the rules for concurrent requests.

mod key_destruction;
mod mixing;
mod preparation;
mod queues;
mod recording;
mod reports;
mod timers;

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use asterism_oprf::BlindedBatch;
use asterism_protocol::Schedule;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use self::key_destruction::KeyDestruction;
use self::mixing::{Mixing, UploadStep};
use self::preparation::{Preparation, PreparationStep};
use self::queues::{InFlight, Queues};
pub use self::recording::AppliedBatch;
use self::reports::ReportStep;
use self::timers::Timers;
use crate::failover::Failure;
use crate::services::{Endpoints, EpochKey, RequestResult};
use crate::state::{Carrier, Drops, Partition, State};
use crate::{
    ClientConfig, ClientError, Generator, HttpRequest, MAX_RESPONSE_AGE_MS, Result, Service,
    StoredState,
};

/// Records measurements and delivers each as one report, with one share per tag and epoch.
///
/// Every `now_ms` is the Unix time in milliseconds. It may be wrong or jump.
pub struct ClientCore {
    config: ClientConfig,
    /// See [`ClientConfig::get_session_schedule`].
    session_schedule: Schedule,
    generator: Box<Generator>,
    state: State,
    /// The encoding of the state that is known to be in the store.
    saved_state: Option<Zeroizing<Vec<u8>>>,
    /// The encoding of the state that the application is saving.
    saving_state: Option<Zeroizing<Vec<u8>>>,
    /// The failure of the latest save, until the application is told.
    save_error: Option<io::Error>,
    /// The mixing relays, if there are any.
    collector: Endpoints,
    randomness: Endpoints,
    timers: Timers,
    uptime_ms: Option<u64>,
    boot_id: Option<u64>,
    preparation: Preparation,
    key_destruction: KeyDestruction,
    mixing: Mixing,
    queues: Queues,
    /// Evaluations and reports alternate, so that neither starves the other.
    was_last_request_an_evaluation: bool,
    events: VecDeque<Event>,
    drops: Drops,
    is_test: bool,
}

/// What the application must do next.
pub enum Action {
    /// Replace the stored state atomically and durably, then call
    /// [`ClientCore::handle_save_result`]. It contains secrets and plaintext measurements.
    SaveState(Zeroizing<Vec<u8>>),
    /// Send the request, with a timeout and without anything that links it to another, then call
    /// [`ClientCore::handle_response`]. Keep polling meanwhile: a slow request is hedged by another.
    SendRequest(RequestId, HttpRequest),
    /// Information for the application. It needs no answer.
    Notify(Event),
    /// Poll again after this delay, or after any other call.
    Wait(Duration),
}

/// Identifies a request, so that the response to a cancelled one is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestId(pub u64);

/// Something that happened to the application's measurements.
#[derive(Debug)]
pub enum Event {
    /// This many reports are stored durably by the servers. A measurement outside a private metric's
    /// sample counts too, because the sample is secret.
    Acknowledged(usize),
    /// A measurement was removed without an acknowledgement.
    Dropped(DroppedMeasurement),
    /// A step failed, and will be retried.
    Failed(ClientError),
}

/// A measurement that the client has removed without an acknowledgement.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct DroppedMeasurement {
    /// The name of its metric, or the hexadecimal ID if the configuration no longer has that metric.
    pub metric_name: String,
    /// The cause.
    pub reason: DropReason,
}

/// Why a measurement was dropped.
// The stored state has the index of the variant, so add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum DropReason {
    /// It was more than one epoch old before it could be sealed, or five if the limit of sessions
    /// deferred it. With one value per epoch, it could not be sealed in its own epoch. A total could
    /// not be sealed in the epoch after its own, or its period may lack calls: after an opt-out or a lost
    /// state, or if the clock was set and the period of a call is unknown.
    Expired,
    /// The epoch of its report closed, and the relays had refused every upload of it.
    EpochClosed,
    /// The collector can never accept its report.
    Refused,
    /// The cluster has retired its metric, so the application can stop recording it.
    MetricRetired,
    /// The configuration no longer has its metric, or has another definition of it.
    MetricRemoved,
    /// Its metric takes one value per epoch, and an earlier measurement is that value.
    AlreadyRecorded,
    /// Its report was sent, and its epoch closed before an acknowledgement arrived. **It may have
    /// counted**, so recording it again may count it twice.
    Unconfirmed,
}

/// The purpose of a request.
enum Step {
    Preparation(PreparationStep),
    Report(ReportStep),
    Configuration,
    Time,
    EpochProbe(Box<BlindedBatch>),
    DestructionCheck,
    Upload(UploadStep),
}

impl Step {
    /// Whether its response tells the current time or epoch.
    fn states_time(&self) -> bool {
        matches!(
            self,
            Self::Configuration
                | Self::Time
                | Self::EpochProbe(_)
                | Self::Preparation(PreparationStep::Keys | PreparationStep::Config(_))
        )
    }
}

impl ClientCore {
    /// Loads the client's state. After a loss, measurements wait for the next epoch.
    pub fn open(
        config: ClientConfig,
        stored_state: StoredState,
        generator: Box<Generator>,
    ) -> Result<Self> {
        config.validate()?;
        config.check_named_schedules()?;
        Self::load_state(config, stored_state, generator)
    }

    fn load_state(
        config: ClientConfig,
        stored_state: StoredState,
        mut generator: Box<Generator>,
    ) -> Result<Self> {
        let mut drops = Drops::new();
        let state = State::open(stored_state, &config, &mut drops)?;
        let is_lost = state.iterate_partitions().any(Partition::has_lost_secret);
        let saved_state = match stored_state {
            StoredState::New => Some(state.encode(&drops)),
            StoredState::Saved(bytes) => Some(bytes.to_vec().into()),
            StoredState::Lost => None,
        };
        let mut create_endpoints = |service, urls| Endpoints::new(service, urls, &mut *generator);
        let mut collector = create_endpoints(Service::Collector, config.select_report_urls().1);
        if config.has_relays() {
            // Sessions shuffle the indexes, and all clients must agree on each relay's successor.
            collector.urls.clone_from(&config.relay_urls);
        }
        let timers = Timers::new(&config);
        Ok(Self {
            collector,
            randomness: create_endpoints(Service::Randomness, &config.randomness_urls),
            mixing: Mixing::new(&config, &timers, &mut *generator),
            timers,
            uptime_ms: None,
            boot_id: None,
            session_schedule: config.get_session_schedule(),
            config,
            generator,
            state,
            saved_state,
            saving_state: None,
            save_error: None,
            preparation: Preparation::default(),
            key_destruction: KeyDestruction::default(),
            queues: Queues::default(),
            was_last_request_an_evaluation: false,
            events: VecDeque::from_iter(is_lost.then_some(Event::Failed(ClientError::StateLost))),
            drops,
            is_test: false,
        })
    }

    /// Returns the settings.
    pub fn config(&self) -> &ClientConfig {
        &self.config
    }

    /// Supplies the time on a clock that is never set, and that keeps running during a suspension.
    /// Called before each [`Self::record`], [`Self::poll_action`] and [`Self::handle_response`], it
    /// keeps any step of the Unix time from changing the age of this process's measurements.
    pub fn observe_uptime(&mut self, uptime_ms: u64, now_ms: u64) {
        if self.uptime_ms.replace(uptime_ms).is_none() {
            self.state.observe_boot(self.boot_id);
        }
        for partition in self.state.iterate_partitions_mut() {
            partition.correct_recording_times(&self.config, uptime_ms, now_ms);
        }
    }

    /// Declares that every process with this `boot_id` supplies the same clock to
    /// [`Self::observe_uptime`], whose first call it must precede. The uptime then also shows a step of
    /// the Unix time between two runs.
    pub fn set_boot_id(&mut self, boot_id: u64) {
        self.boot_id = Some(boot_id);
    }

    /// Uploads the pending measurements without waiting for more, as before a shutdown. Without
    /// mixing relays it only retries a failed save, because the delays there keep the reports unlinkable.
    pub fn request_flush(&mut self) {
        /// Without it, an application that flushes before each poll would never get [`Action::Wait`].
        const SAVE_RETRY_DELAY_MS: u64 = 1000;
        self.timers.limit_save_delay(SAVE_RETRY_DELAY_MS);
        if std::mem::take(&mut self.preparation.is_key_suspect)
            || self.count_due_totals(self.timers.latest_ms) > 0
        {
            // A replaced key ends the replicas' backoff, which could otherwise outlast the flush.
            // And only an announcement queues a total.
            self.timers.invalidate_epoch();
        }
        self.mixing.request_flush();
    }

    /// Returns whether the latest [`Action::Wait`] is the pause of a few seconds in which the first
    /// measurements join the first session. Each new process has it, so one that exits in it sends nothing.
    pub fn is_starting(&self) -> bool {
        self.state.is_enabled && self.mixing.is_starting()
    }

    /// Stops collection, and erases every value, total, report and secret with the next save. Only the
    /// number and public key of the latest epoch remain, which prevents a second share in it.
    pub fn disable(&mut self) {
        self.state.is_enabled = false;
        self.timers.cancel_save_delay();
        self.state.erase_partitions();
        self.drops.clear();
        self.queues.clear_all();
        self.mixing.end_session();
    }

    /// Resumes collection. If the client had a secret in this epoch, measurements wait for the next.
    /// This epoch's totals lack calls, so they are dropped.
    pub fn enable(&mut self) {
        self.state.enable();
        self.timers.cancel_save_delay();
    }

    /// Like [`Self::enable`], for an application that may exit before its next poll. That poll would
    /// otherwise date the end of the opt-out, and could cost a later period its totals.
    pub fn enable_at(&mut self, now_ms: u64) {
        self.enable();
        self.observe_gap_end(now_ms);
    }

    /// Returns whether collection is enabled, as it is in a new store.
    pub fn is_enabled(&self) -> bool {
        self.state.is_enabled
    }

    /// Returns the next action.
    pub fn poll_action(&mut self, now_ms: u64) -> Action {
        if self.is_test {
            let wait = Action::Wait(self.timers.max_interval);
            return self.pop_event().map_or(wait, Action::Notify);
        }
        let now_ms = self.observe_time(now_ms);
        self.expire_destruction_check(now_ms);
        let mut request = None;
        if self.state.is_enabled && self.saving_state.is_none() {
            (self.state).expire_inactive_partitions(now_ms, &mut self.drops);
            self.observe_gap_end(now_ms);
            // Planning applies the transitions that are due. Planning again changes nothing further.
            request = if self.config.has_relays() {
                self.plan_session_request(now_ms)
            } else {
                self.plan_separate_request(now_ms)
            };
        }
        if let Some(measurement) = self.pop_drop() {
            return Action::Notify(Event::Dropped(measurement));
        }
        if let Some(delay) = self.timers.get_save_delay(now_ms) {
            return (self.pop_event()).map_or(Action::Wait(delay), Action::Notify);
        }
        if let Some(state) = self.begin_save() {
            self.timers.was_busy = true;
            return Action::SaveState(state);
        }
        if self.saving_state.is_some() {
            return Action::Wait(self.timers.max_interval);
        }
        if let Some(event) = self.pop_event() {
            return Action::Notify(event);
        }
        match request {
            Some(request) => self.start_request(request, now_ms),
            None if self.state.is_enabled => Action::Wait(self.compute_next_delay(now_ms)),
            None => Action::Wait(self.timers.max_interval),
        }
    }

    /// Returns the state if it has unsaved changes and no save is in progress, for a caller that
    /// saves at once. The caller treats it like [`Action::SaveState`].
    pub fn begin_save(&mut self) -> Option<Zeroizing<Vec<u8>>> {
        if self.saving_state.is_some() || self.is_test {
            return None;
        }
        self.saving_state = Some(self.state.encode(&self.drops))
            .filter(|state| Some(state) != self.saved_state.as_ref());
        self.saving_state.clone()
    }

    /// Completes a save. A failure yields [`Event::Failed`], and the core sends nothing until a later
    /// save succeeds.
    pub fn handle_save_result(&mut self, is_saved: bool, now_ms: u64) {
        let error = (!is_saved).then(|| io::Error::other("the state could not be saved"));
        self.finish_save(error, now_ms);
    }

    /// Like [`Self::handle_save_result`], with the cause of a failure.
    pub fn finish_save(&mut self, error: Option<io::Error>, now_ms: u64) {
        // After a failure, the store may hold either state.
        self.saved_state = self.saving_state.take().filter(|_| error.is_none());
        (self.timers).finish_save(error.is_none(), now_ms, &mut *self.generator);
        self.save_error = error;
    }

    /// Completes a request with the response, whatever its status, or the reason why there was none.
    pub fn handle_response(&mut self, id: RequestId, result: RequestResult, now_ms: u64) {
        self.finish_request(id, Failure::new(result.as_ref().ok()), result, now_ms);
    }

    /// Completes a request of which no byte can have reached the server, because the name resolution,
    /// the connect or the TLS handshake failed. Its retry is then not delayed as a possible duplicate.
    pub fn handle_connect_failure(&mut self, id: RequestId, reason: String, now_ms: u64) {
        self.finish_request(id, Failure::new_unsent(), Err(reason), now_ms);
    }

    /// `failure` applies unless `result` is the expected response.
    fn finish_request(
        &mut self,
        id: RequestId,
        failure: Failure,
        result: RequestResult,
        now_ms: u64,
    ) {
        let now_ms = self.observe_time(now_ms);
        let Some(request) = self.queues.take_request(id) else {
            return;
        };
        let (destination, age_ms) = (request.destination, now_ms.abs_diff(request.start_ms));
        let result = match request.step.states_time() && age_ms > MAX_RESPONSE_AGE_MS {
            true => result.and(Err(format!(
                "the local clock moved by {age_ms} ms during the request, expected at most {MAX_RESPONSE_AGE_MS}"
            ))),
            false => result,
        };
        // The server has read its clock between these two readings of the local one.
        let local_ms = request.start_ms.min(now_ms)..=now_ms;
        match request.step {
            Step::Preparation(step) => {
                self.finish_preparation(step, destination, result, failure, local_ms)
            }
            Step::Report(step) => self.finish_report(step, destination, result, now_ms),
            Step::Configuration => self.finish_configuration(destination, result, failure, now_ms),
            Step::Time => self.finish_time_request(destination, result, failure, local_ms),
            Step::EpochProbe(batch) => {
                self.finish_epoch_probe(*batch, destination, result, failure, now_ms)
            }
            Step::DestructionCheck => self.finish_destruction_check(destination, result, now_ms),
            Step::Upload(step) => self.finish_upload(step, destination, result, failure, now_ms),
        }
        self.timers.was_busy = true;
    }

    /// Returns the requests whose response is still needed. The application may abort any other.
    pub fn list_requests(&self) -> Vec<RequestId> {
        self.queues.list_ids()
    }

    /// Forgets a request that the application has aborted. It is repeated if it is still needed.
    pub fn cancel_request(&mut self, id: RequestId) {
        let Some(InFlight { destination, .. }) = self.queues.take_request(id) else {
            return;
        };
        // Otherwise an application whose timeout is below the transport's never leaves a hanging server.
        match destination.service {
            Service::Collector => self.collector.select_next_url(destination.index),
            Service::Randomness => self.randomness.select_next_url(destination.index),
        }
    }

    fn observe_gap_end(&mut self, now_ms: u64) {
        for partition in self.state.iterate_partitions_mut() {
            partition.observe_gap_end(&self.config.metrics, now_ms);
        }
    }

    /// Returns `now_ms`, or the latest earlier reading if `now_ms` is only slightly before it.
    fn observe_time(&mut self, now_ms: u64) -> u64 {
        if self.timers.observe_time(now_ms) {
            self.key_destruction.reset_backoff();
            let is_flushing = self.mixing.is_flushing();
            self.mixing = Mixing::new(&self.config, &self.timers, &mut *self.generator);
            if is_flushing {
                self.mixing.request_flush();
            }
        }
        self.timers.latest_ms
    }

    fn start_request(&mut self, request: PlannedRequest, now_ms: u64) -> Action {
        self.was_last_request_an_evaluation = matches!(
            request,
            PlannedRequest::Preparation(preparation::Plan::Evaluation(..))
        );
        let (step, (request, destination)) = match request {
            PlannedRequest::Preparation(plan) => self.start_preparation(plan),
            PlannedRequest::Report(step) => self.start_report(step),
            PlannedRequest::Configuration(relay_index) => self.start_configuration(relay_index),
            PlannedRequest::Time(replica_index) => self.start_time_request(replica_index),
            PlannedRequest::EpochProbe(relay_index, key) => {
                self.start_epoch_probe(relay_index, key)
            }
            PlannedRequest::DestructionCheck => self.start_destruction_check(),
            PlannedRequest::Upload(relay_index, carrier) => {
                self.start_upload(relay_index, carrier, now_ms)
            }
        };
        let id = (self.queues).push_request(step, destination, now_ms, &mut *self.generator);
        Action::SendRequest(id, request)
    }

    /// The end of an epoch is deliberately no deadline: the whole fleet would wake at one instant.
    fn compute_next_delay(&mut self, now_ms: u64) -> Duration {
        let due_ms = if self.config.has_relays() {
            self.get_session_due_ms(now_ms)
        } else {
            self.get_separate_due_ms(now_ms)
        };
        let due_ms = (due_ms.unwrap_or(u64::MAX))
            .min(self.get_destruction_deadline_ms().unwrap_or(u64::MAX))
            .min(self.timers.get_recheck_ms(now_ms));
        self.mixing.expect_poll(due_ms);
        Duration::from_millis(due_ms.saturating_sub(now_ms))
    }

    fn pop_event(&mut self) -> Option<Event> {
        let save_error = self.save_error.take().map(ClientError::Store);
        (save_error.map(Event::Failed)).or_else(|| self.events.pop_front())
    }

    fn pop_drop(&mut self) -> Option<DroppedMeasurement> {
        let (id, reason) = self.drops.pop_front()?;
        let metric = self.config.metrics.iter().find(|metric| metric.id() == id);
        Some(DroppedMeasurement {
            metric_name: metric.map_or_else(|| id.to_string(), |metric| metric.name().into()),
            reason,
        })
    }
}

/// A request that can be sent once the state is saved.
enum PlannedRequest {
    Preparation(preparation::Plan),
    Report(ReportStep),
    /// With the index of the relay.
    Configuration(usize),
    EpochProbe(usize, EpochKey),
    Upload(usize, Carrier),
    /// With the index of the randomness replica.
    Time(usize),
    DestructionCheck,
}
