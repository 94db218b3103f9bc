//! Runs a [`SpoolState`] on a real disk, network and clock.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use asterism_envelope::{
    BatchQuery, DeliveryResult, EpochConfiguration, Receipt, RelayDirective, RelaySync, RetryQuery,
    Upload,
};
use asterism_protocol::Epoch;
use asterism_storage::{Disk, StorageError};
use asterism_witness::{Verdict, VersionReport};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio_util::sync::CancellationToken;

use crate::data::free_stale_buffers;
use crate::{
    Action, Event, Now, PeerError, PreparedUpload, Refusal, SpoolSettings, SpoolState, SpoolStatus,
    UploadFailure, WitnessId,
};

/// Several times the life of a journal, within which a steady load reuses each of its buffers.
const BUFFER_EXPIRY_INTERVAL: Duration = Duration::from_secs(30);

/// The network of one relay. Each call ends within a timeout, and returns `None` after any error.
#[async_trait::async_trait]
pub trait Environment: Send + Sync + 'static {
    /// Passes the concatenation of `request` to [`Spool::handle_peer_request`] of the relay named
    /// `peer`, over a confidential connection.
    async fn call_peer(&self, peer: &str, request: Vec<Bytes>) -> Option<Bytes>;

    /// Posts a `batch` of length-prefixed envelopes to a collector.
    async fn deliver_envelopes(&self, query: BatchQuery, batch: Bytes) -> Option<DeliveryResult>;

    /// Executes an [`Action::CallWitness`].
    async fn call_witness(
        &self,
        witness: WitnessId,
        ca_certificate: Option<String>,
        report: VersionReport,
    ) -> Option<Verdict>;
}

/// A running spool.
pub struct Spool(Arc<Driver>);

struct Driver {
    /// Each caller applies its own event, which saves it two wake-ups of another task.
    machine: Mutex<Machine>,
    disk: Arc<dyn Disk>,
    environment: Arc<dyn Environment>,
    runtime: Handle,
    start_time: Instant,
    timeout_changed: Notify,
    shutdown: CancellationToken,
}

struct Machine {
    state: SpoolState,
    /// The uploads that the next event passes to `state`, with the IDs of their waiters.
    arrived_uploads: Vec<(u64, PreparedUpload)>,
    uploads: Waiters<Result<Receipt, UploadFailure>>,
    peer_requests: Waiters<Result<Bytes, PeerError>>,
}

impl Spool {
    /// Loads the files of `disk`, and runs on the current runtime until `shutdown` is cancelled.
    pub fn start(
        settings: SpoolSettings,
        disk: Arc<dyn Disk>,
        environment: Arc<dyn Environment>,
        shutdown: CancellationToken,
    ) -> Result<Self, StorageError> {
        let start_time = Instant::now();
        let machine = Machine {
            state: SpoolState::open(settings, &*disk, rand::random(), read_clocks(start_time))?,
            arrived_uploads: Vec::new(),
            uploads: Waiters::new(),
            peer_requests: Waiters::new(),
        };
        let driver = Arc::new(Driver {
            machine: Mutex::new(machine),
            disk,
            environment,
            runtime: Handle::current(),
            start_time,
            timeout_changed: Notify::new(),
            shutdown,
        });
        tokio::spawn(driver.clone().run_timer());
        tokio::spawn(driver.shutdown.clone().run_until_cancelled_owned(async {
            loop {
                tokio::time::sleep(BUFFER_EXPIRY_INTERVAL).await;
                free_stale_buffers();
            }
        }));
        Ok(Self(driver))
    }

    /// Returns once the envelopes of `upload` are durable here and on a peer, and their loss would show. See
    /// [`PreparedUpload::new`] for `source`.
    pub async fn store_upload(
        &self,
        upload: Upload<'_>,
        retry: Option<RetryQuery>,
        source: u64,
    ) -> Result<Receipt, UploadFailure> {
        let answer = (self.0).submit_upload(PreparedUpload::new(upload, retry, source));
        answer.await.unwrap_or(Err(UploadFailure::Unknown))
    }

    /// Answers a request that a peer passed to [`Environment::call_peer`].
    pub async fn handle_peer_request(&self, request: Bytes) -> Result<Bytes, PeerError> {
        (self.0.submit_peer_request(request))
            .await
            .map_err(|_| PeerError::Write("the relay is stopping".into()))?
    }

    /// Applies a collector's answer to the report that was sent at `request_time`.
    pub fn handle_directive(&self, directive: RelayDirective, request_time: Instant) {
        let requested_ms = (request_time - self.0.start_time).as_millis() as u64;
        self.0.handle_event(Event::Directive {
            directive: Box::new(directive),
            requested_ms,
        });
    }

    /// Records the reading of a collector's clock in an answer that has just arrived.
    pub fn handle_collector_time(&self, unix_ms: u64) {
        self.0.handle_event(Event::CollectorTime { unix_ms });
    }

    /// Records a configuration that the relay has fetched, or starts to give to its clients.
    pub fn handle_configuration(&self, configuration: EpochConfiguration) {
        self.0.handle_event(Event::Configuration(configuration));
    }

    /// See [`SpoolState::set_configured_peer_count`].
    pub fn set_configured_peer_count(&self, peer_count: usize) {
        (self.0.machine.lock().state).set_configured_peer_count(peer_count);
    }

    /// See [`SpoolState::create_sync`].
    pub fn create_sync(&self) -> RelaySync {
        self.read_state(SpoolState::create_sync)
    }

    /// See [`SpoolState::has_receipt`].
    pub fn has_receipt(&self, receipt: Receipt) -> bool {
        self.0.machine.lock().state.has_receipt(receipt)
    }

    /// See [`SpoolState::check_admission`].
    pub fn check_admission(&self, epoch: Epoch) -> Result<(), Refusal> {
        self.read_state(|state, now| state.check_admission(epoch, now))
    }

    /// See [`SpoolState::check_named_admission`].
    pub fn check_named_admission(&self, epoch: Epoch) -> Result<(), Refusal> {
        self.read_state(|state, now| state.check_named_admission(epoch, now))
    }

    /// See [`SpoolState::check_capacity`].
    pub fn check_capacity(&self) -> Result<(), Refusal> {
        self.read_state(SpoolState::check_capacity)
    }

    /// See [`SpoolState::is_caught_up`].
    pub fn is_caught_up(&self) -> bool {
        self.0.machine.lock().state.is_caught_up()
    }

    /// See [`SpoolState::get_status`].
    pub fn get_status(&self) -> SpoolStatus {
        self.read_state(SpoolState::get_status)
    }

    fn read_state<T>(&self, read: impl FnOnce(&SpoolState, Now) -> T) -> T {
        read(&self.0.machine.lock().state, read_clocks(self.0.start_time))
    }
}

impl Driver {
    async fn run_timer(self: Arc<Self>) {
        loop {
            let timeout = Duration::from_millis(self.machine.lock().state.get_timeout_ms());
            tokio::select! {
                () = self.shutdown.cancelled() => break,
                () = self.timeout_changed.notified() => {}
                () = tokio::time::sleep_until((self.start_time + timeout).into()) => {
                    self.handle_event(Event::Timeout);
                }
            }
        }
        let mut machine = self.machine.lock();
        machine.uploads.senders.clear();
        machine.peer_requests.senders.clear();
    }

    /// The receiver fails after a shutdown.
    fn submit_upload(
        self: &Arc<Self>,
        upload: PreparedUpload,
    ) -> oneshot::Receiver<Result<Receipt, UploadFailure>> {
        let (sender, receiver) = oneshot::channel();
        let mut machine = self.machine.lock();
        if !self.shutdown.is_cancelled() {
            if machine.arrived_uploads.is_empty() {
                // It runs after the caller's task has read all of its connections. Otherwise the first
                // upload of a burst would start a commit that is due, and the others wait for the next.
                let driver = self.clone();
                (self.runtime).spawn(async move { driver.handle_event(Event::Timeout) });
            }
            let id = machine.uploads.add_waiter(sender);
            machine.arrived_uploads.push((id, upload));
        }
        receiver
    }

    /// The receiver fails after a shutdown.
    fn submit_peer_request(
        self: &Arc<Self>,
        request: Bytes,
    ) -> oneshot::Receiver<Result<Bytes, PeerError>> {
        let (sender, receiver) = oneshot::channel();
        let mut machine = self.machine.lock();
        if !self.shutdown.is_cancelled() {
            let id = machine.peer_requests.add_waiter(sender);
            self.apply_event(machine, Event::PeerRequest { id, request });
        }
        receiver
    }

    fn handle_event(self: &Arc<Self>, event: Event) {
        if !self.shutdown.is_cancelled() {
            self.apply_event(self.machine.lock(), event);
        }
    }

    fn apply_event(self: &Arc<Self>, mut machine: MutexGuard<'_, Machine>, event: Event) {
        let (timeout_ms, now) = (machine.state.get_timeout_ms(), read_clocks(self.start_time));
        let Machine {
            state,
            arrived_uploads,
            ..
        } = &mut *machine;
        state.queue_uploads(arrived_uploads.drain(..), now);
        state.handle_event(event, now);
        while let Some(action) = machine.state.poll_action() {
            self.start_action(&mut machine, action);
        }
        if machine.state.get_timeout_ms() < timeout_ms {
            self.timeout_changed.notify_one();
        }
    }

    fn start_action(self: &Arc<Self>, machine: &mut Machine, action: Action) {
        let driver = self.clone();
        match action {
            Action::AnswerUpload { id, result } => machine.uploads.answer_waiter(id, result),
            Action::AnswerPeer { id, result } => machine.peer_requests.answer_waiter(id, result),
            Action::CallPeer { id, peer, request } => drop(self.runtime.spawn(async move {
                let response = driver.environment.call_peer(&peer, request).await;
                driver.handle_event(Event::PeerResponse { id, response });
            })),
            Action::Deliver { id, query, batch } => drop(self.runtime.spawn(async move {
                let result = driver.environment.deliver_envelopes(query, batch).await;
                driver.handle_event(Event::DeliveryResponse { id, result });
            })),
            Action::CallWitness {
                id,
                witness,
                ca_certificate,
                report,
            } => drop(self.runtime.spawn(async move {
                let call = (driver.environment).call_witness(witness, ca_certificate, report);
                let verdict = call.await;
                driver.handle_event(Event::WitnessResponse { id, verdict });
            })),
            Action::RunJob(job) => drop(self.runtime.spawn_blocking(move || {
                driver.handle_event(Event::JobCompleted(job.execute(&*driver.disk)));
            })),
        }
    }
}

/// The callers that wait for an answer, by request ID.
struct Waiters<T> {
    senders: HashMap<u64, oneshot::Sender<T>>,
    last_id: u64,
}

impl<T> Waiters<T> {
    fn new() -> Self {
        Self {
            senders: HashMap::new(),
            last_id: 0,
        }
    }

    fn add_waiter(&mut self, sender: oneshot::Sender<T>) -> u64 {
        self.last_id += 1;
        self.senders.insert(self.last_id, sender);
        self.last_id
    }

    fn answer_waiter(&mut self, id: u64, answer: T) {
        if let Some(sender) = self.senders.remove(&id) {
            // The caller may have been cancelled.
            _ = sender.send(answer);
        }
    }
}

fn read_clocks(start_time: Instant) -> Now {
    Now {
        monotonic_ms: start_time.elapsed().as_millis() as u64,
        unix_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
    }
}
