//! The client of one user profile: [`ClientCore`] with a store, a transport and Tokio's timers.

use std::sync::Arc;
use std::time::Duration;

use asterism_client_core::{Action, ClientCore, Event, RequestId, StoredState};
use futures::future::{BoxFuture, select_all};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::store::read_state;
use crate::transport::describe_error;
use crate::{
    ClientConfig, ClientError, Clock, ConnectError, DropReason, DroppedMeasurement, HttpResponse,
    Result, StateStore, SystemClock, Transport, TransportError, create_generator, run_blocking,
};

/// Continuous recording extends the pause after a start, and a [`Clock`] that stands still never ends it.
const MAX_START_DELAY_COUNT: usize = 4;

/// Records measurements and delivers each as one report, with one share per tag and epoch.
pub struct Client {
    /// Never locked across a request, so [`Client::record`] does not wait for the network.
    stored: Arc<Mutex<StoredCore>>,
    transport: Arc<dyn Transport>,
    clock: Arc<dyn Clock>,
    drop_handler: Arc<dyn Fn(DroppedMeasurement) + Send + Sync>,
    /// Held for a whole pass, so that only one pass at a time sends.
    pass_lock: tokio::sync::Mutex<()>,
    /// Signals each change by the application to every loop and pass.
    changes: watch::Sender<()>,
    /// Ends a flush whose measurements another pass has delivered or dropped.
    queue_emptied: Arc<Notify>,
    /// Lets measurements that are recorded in a burst share one request.
    batching_delay: Duration,
    /// Ends a pass, in which slow failures could otherwise fall due again forever.
    max_failure_count: usize,
}

/// The outcome of [`Client::process_pending`].
#[derive(Debug)]
pub struct Progress {
    /// Reports that were acknowledged in this pass, and measurements outside a private metric's sample.
    pub acknowledged_count: usize,
    /// The last failure of this pass. The failed step is retried in a later pass.
    pub last_error: Option<ClientError>,
    /// Time until the next pass is due, unless a measurement is recorded earlier.
    pub next_delay: Duration,
}

impl Client {
    /// Loads the client's state from `store`. Sends no request.
    ///
    /// A damaged or lost state may have held this epoch's secret, so the client then keeps new
    /// measurements until the next epoch.
    pub fn open(
        config: ClientConfig,
        transport: Arc<dyn Transport>,
        mut store: impl StateStore + 'static,
    ) -> Result<Self> {
        let result = read_state(&mut store);
        let state = StoredState::from_read_result(&result)?;
        let batching_delay = config.max_send_delay.min(Duration::from_secs(1));
        let max_failure_count =
            config.metrics.len() + config.relay_urls.len() + config.randomness_urls.len() + 1;
        let core = ClientCore::open(config, state, Box::new(create_generator()))?;
        let store = Box::new(store);
        Ok(Self {
            stored: Arc::new(Mutex::new(StoredCore { core, store })),
            transport,
            clock: Arc::new(SystemClock),
            drop_handler: Arc::new(drop),
            pass_lock: tokio::sync::Mutex::new(()),
            changes: watch::Sender::new(()),
            queue_emptied: Arc::default(),
            batching_delay,
            max_failure_count,
        })
    }

    /// Replaces the system clock.
    pub fn with_clock(self, clock: Arc<dyn Clock>) -> Self {
        Self { clock, ..self }
    }

    /// Calls `handler`, from a blocking task of the pass, for each measurement that is dropped.
    pub fn with_drop_handler(
        self,
        handler: impl Fn(DroppedMeasurement) + Send + Sync + 'static,
    ) -> Self {
        let drop_handler = Arc::new(handler);
        Self {
            drop_handler,
            ..self
        }
    }

    /// Queues a measurement, with one value per attribute. Blocks until the store has saved it.
    /// A disabled client only validates it.
    ///
    /// A value longer than its attribute's `max_bytes` is an error, and is never truncated.
    pub fn record(&self, metric_name: &str, values: &[impl AsRef<str>]) -> Result<()> {
        self.record_batch(&[(metric_name, values)])
    }

    /// Like [`Client::record`] for each metric name and its values, with one write. After an error,
    /// none is queued.
    pub fn record_batch<V: AsRef<str>>(
        &self,
        measurements: &[(impl AsRef<str>, impl AsRef<[V]>)],
    ) -> Result<()> {
        self.update_core(|stored, now_ms| {
            stored.core.record_batch(measurements, now_ms)?;
            stored.save_changes(now_ms).inspect_err(|_| {
                for (metric_name, _) in measurements {
                    stored.core.retract_measurement(metric_name.as_ref());
                }
                // The failed save may have taken effect, and the application may exit next.
                _ = stored.save_changes(now_ms);
            })
        })
    }

    /// Stops collection, also across restarts, and erases every value, report and secret in one write.
    ///
    /// Use it for an opt-out. Deleting the store instead would make the user a second client.
    /// After an error this process still collects nothing, and retries the write.
    pub fn disable(&self) -> Result<()> {
        self.update_core(|stored, now_ms| {
            stored.core.disable();
            stored.save_changes(now_ms)
        })
    }

    /// Resumes collection. If the client had a secret in this epoch, measurements wait for the next.
    pub fn enable(&self) -> Result<()> {
        self.update_core(|stored, now_ms| {
            stored.core.enable();
            stored.save_changes(now_ms)
        })
    }

    /// Returns whether collection is enabled, as it is in a new store.
    pub fn is_enabled(&self) -> bool {
        self.stored.lock().core.is_enabled()
    }

    /// Returns the number of measurements that are neither acknowledged nor dropped.
    pub fn count_pending(&self) -> usize {
        self.stored.lock().core.count_pending()
    }

    /// Delivers measurements until the future is dropped, which is safe at any point.
    pub async fn run(&self) {
        self.run_until_done(false).await;
    }

    /// Like [`Client::run`], but returns once no measurement is pending. With mixing relays it uploads
    /// at once. Without, it keeps the random delays.
    pub async fn flush(&self) {
        self.run_until_done(true).await;
    }

    /// Does the work that is due, for applications that schedule the client themselves.
    ///
    /// With mixing relays, the first call may wait a few seconds for further measurements.
    pub async fn process_pending(&self) -> Progress {
        let mut progress = self.run_pass(false).await;
        for _ in 0..MAX_START_DELAY_COUNT {
            // Every start reports a lost state until a session has pinned an epoch.
            let has_failed = !matches!(progress.last_error, None | Some(ClientError::StateLost));
            if has_failed || !self.stored.lock().core.is_starting() {
                break;
            }
            sleep(progress.next_delay).await;
            let earlier_error = progress.last_error;
            progress = self.run_pass(false).await;
            progress.last_error = progress.last_error.or(earlier_error);
        }
        progress
    }

    async fn run_until_done(&self, is_flush: bool) {
        loop {
            let mut changes = self.changes.subscribe();
            let progress = self.run_pass(is_flush).await;
            if let Some(error) = progress.last_error {
                tracing::warn!(%error, "report delivery will be retried");
            }
            let queue_emptied = self.queue_emptied.notified();
            if is_flush && self.count_pending() == 0 {
                return;
            }
            let deadline = Instant::now() + progress.next_delay;
            let has_changed = tokio::select! {
                result = timeout_at(deadline, changes.changed()) => result.is_ok(),
                () = queue_emptied, if is_flush => return,
            };
            if has_changed && !is_flush {
                sleep_until(deadline.min(Instant::now() + self.batching_delay)).await;
            }
        }
    }

    async fn run_pass(&self, is_flush: bool) -> Progress {
        let _pass = self.pass_lock.lock().await;
        if is_flush {
            self.stored.lock().core.request_flush();
        }
        let mut progress = Progress {
            acknowledged_count: 0,
            last_error: None,
            next_delay: Duration::ZERO,
        };
        let (mut requests, mut response, mut failure_count) = (Vec::new(), None, 0);
        while failure_count < self.max_failure_count {
            let mut changes = self.changes.subscribe();
            match self.poll_core(&mut requests, response.take()).await {
                Action::SaveState(_) | Action::Notify(Event::Dropped(_)) => {
                    unreachable!("poll_core performs these actions")
                }
                Action::SendRequest(id, request) => {
                    requests.push((id, self.transport.send_request(request)));
                }
                Action::Notify(Event::Acknowledged(count)) => progress.acknowledged_count += count,
                Action::Notify(Event::Failed(error)) => {
                    progress.last_error = Some(error);
                    failure_count += 1;
                }
                Action::Wait(delay) if requests.is_empty() => {
                    progress.next_delay = delay;
                    break;
                }
                Action::Wait(delay) => tokio::select! {
                    result = wait_for_response(&mut requests, delay) => response = result,
                    // An opt-out aborts the requests in flight.
                    _ = changes.changed() => {}
                },
            }
        }
        progress
    }

    /// Returns the next action, and aborts the `requests` that the core no longer needs.
    async fn poll_core(
        &self,
        requests: &mut Vec<Request<'_>>,
        response: Option<(RequestId, TransportResult)>,
    ) -> Action {
        let (stored, clock) = (self.stored.clone(), self.clock.clone());
        let (drop_handler, queue_emptied) = (self.drop_handler.clone(), self.queue_emptied.clone());
        let running_ids: Vec<_> = requests.iter().map(|(id, _)| *id).collect();
        let (action, needed_ids) = run_blocking(move || {
            let mut stored = stored.lock();
            if let Some((id, result)) = response {
                let now_ms = stored.read_clock(&*clock);
                stored.handle_result(id, result, now_ms);
            }
            // Any other request belongs to a pass whose future was dropped.
            for id in stored.core.list_requests() {
                if !running_ids.contains(&id) {
                    stored.core.cancel_request(id);
                }
            }
            // This closure finishes even if the pass is dropped, so no drop goes unreported.
            loop {
                let measurement = match stored.poll_action(&*clock) {
                    Action::Notify(Event::Dropped(measurement)) => measurement,
                    action => {
                        if matches!(action, Action::Wait(_)) && stored.core.count_pending() == 0 {
                            queue_emptied.notify_waiters();
                        }
                        return (action, stored.core.list_requests());
                    }
                };
                if measurement.reason != DropReason::AlreadyRecorded {
                    tracing::warn!(?measurement, "measurement dropped");
                }
                MutexGuard::unlocked(&mut stored, || drop_handler(measurement));
            }
        })
        .await;
        requests.retain(|(id, _)| needed_ids.contains(id));
        action
    }

    fn update_core(&self, update: impl FnOnce(&mut StoredCore, u64) -> Result<()>) -> Result<()> {
        let mut stored = self.stored.lock();
        let now_ms = stored.read_clock(&*self.clock);
        let result = update(&mut stored, now_ms);
        self.changes.send_replace(());
        result
    }
}

type TransportResult = Result<HttpResponse, TransportError>;
type Request<'a> = (RequestId, BoxFuture<'a, TransportResult>);

/// Removes the first of `requests` that finishes within `delay`, and returns its result.
async fn wait_for_response(
    requests: &mut Vec<Request<'_>>,
    delay: Duration,
) -> Option<(RequestId, TransportResult)> {
    let futures = requests.iter_mut().map(|(_, future)| future);
    let (result, index, _) = timeout(delay, select_all(futures)).await.ok()?;
    let (id, _) = requests.remove(index);
    Some((id, result))
}

struct StoredCore {
    core: ClientCore,
    store: Box<dyn StateStore>,
}

impl StoredCore {
    fn handle_result(&mut self, id: RequestId, result: TransportResult, now_ms: u64) {
        let is_unsent = matches!(&result, Err(error) if error.is::<ConnectError>());
        match result.map_err(|error| describe_error(&*error)) {
            Err(reason) if is_unsent => self.core.handle_connect_failure(id, reason, now_ms),
            result => self.core.handle_response(id, result, now_ms),
        }
    }

    /// Returns the next action that is not a save.
    fn poll_action(&mut self, clock: &dyn Clock) -> Action {
        loop {
            let now_ms = self.read_clock(clock);
            match self.core.poll_action(now_ms) {
                Action::SaveState(state) => {
                    let error = self.store.save_state(&state).err();
                    self.core.finish_save(error, now_ms);
                }
                action => return action,
            }
        }
    }

    fn save_changes(&mut self, now_ms: u64) -> Result<()> {
        let Some(state) = self.core.begin_save() else {
            return Ok(());
        };
        let result = self.store.save_state(&state);
        self.core.handle_save_result(result.is_ok(), now_ms);
        result.map_err(ClientError::Store)
    }

    fn read_clock(&mut self, clock: &dyn Clock) -> u64 {
        let now_ms = clock.read_unix_ms();
        if let Some(uptime_ms) = clock.read_uptime_ms() {
            self.core.observe_uptime(uptime_ms, now_ms);
        }
        now_ms
    }
}
