//! The client of one user profile: [`ClientCore`] with a store, a transport and Tokio's timers.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use asterism_client_core::{Action, ClientCore, Event, RequestId, StoredState};
use futures::future::{BoxFuture, select_all};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::recorder::{CallQueue, Writer};
use crate::refused_calls::{ErrorHandler, RefusedCalls};
use crate::store::read_state;
use crate::stored_core::{StoredCore, TransportResult};
use crate::transport::NoTransport;
use crate::{
    ClientConfig, ClientError, Clock, DropReason, DroppedMeasurement, ListedMeasurement,
    MemoryStore, Metric, Operation, Recorder, Recording, Result, StateStore, SystemClock,
    Transport, create_generator, run_blocking,
};

/// Continuous recording extends the pause after a start to 6 s, and a [`Clock`] that stands still
/// never ends it.
const MAX_START_DELAY: Duration = Duration::from_secs(8);

/// Records measurements and delivers each as one report, with one share per tag and epoch.
pub struct Client {
    /// Never locked across a request, so [`Client::record`] does not wait for the network.
    stored: Arc<Mutex<StoredCore>>,
    queue: Arc<CallQueue>,
    refused_calls: Arc<RefusedCalls>,
    metrics: Arc<[Metric]>,
    /// Started by the first [`Client::recorder`], or by a failed save.
    writer: OnceLock<Writer>,
    transport: Arc<dyn Transport>,
    clock: Arc<dyn Clock>,
    drop_handler: Arc<dyn Fn(DroppedMeasurement) + Send + Sync>,
    error_handler: ErrorHandler,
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
        let core = ClientCore::open(config, state, Box::new(create_generator()))?;
        Ok(Self::from_core(core, transport, Box::new(store)))
    }

    /// Creates a client for an application's tests, without a server or a store. It validates each call,
    /// and [`Client::list_pending`] returns what a real client would report.
    pub fn open_for_test(metrics: Vec<Metric>) -> Result<Self> {
        let core = ClientCore::open_for_test(metrics, Box::new(create_generator()))?;
        Ok(Self::from_core(
            core,
            Arc::new(NoTransport),
            Box::new(MemoryStore::default()),
        ))
    }

    fn from_core(
        core: ClientCore,
        transport: Arc<dyn Transport>,
        store: Box<dyn StateStore>,
    ) -> Self {
        let (config, queue) = (core.config(), Arc::<CallQueue>::default());
        let refused_calls = Arc::<RefusedCalls>::default();
        let batching_delay = config.max_send_delay.min(Duration::from_secs(1));
        let max_failure_count =
            config.metrics.len() + config.relay_urls.len() + config.randomness_urls.len() + 1;
        Self {
            metrics: config.metrics.as_slice().into(),
            queue: queue.clone(),
            refused_calls: refused_calls.clone(),
            stored: Arc::new(Mutex::new(StoredCore {
                core,
                store,
                queue,
                refused_calls,
            })),
            writer: OnceLock::new(),
            transport,
            clock: Arc::new(SystemClock),
            drop_handler: Arc::new(drop),
            error_handler: Arc::new(|_| {}),
            pass_lock: tokio::sync::Mutex::new(()),
            changes: watch::Sender::new(()),
            queue_emptied: Arc::default(),
            batching_delay,
            max_failure_count,
        }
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

    /// Calls `handler`, from the pass, for each step that has failed and will be retried, and from
    /// any of the client's threads for each call of a [`Recorder`] that is refused after its return.
    pub fn with_error_handler(
        self,
        handler: impl Fn(&ClientError) + Send + Sync + 'static,
    ) -> Self {
        let error_handler = Arc::new(handler);
        self.refused_calls.set_handler(error_handler.clone());
        Self {
            error_handler,
            ..self
        }
    }

    /// Returns the recording methods for a thread that must not block. The first call starts a thread.
    pub fn recorder(&self) -> Recorder {
        self.start_writer();
        Recorder {
            queue: self.queue.clone(),
            metrics: self.metrics.clone(),
            clock: self.clock.clone(),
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
        self.apply_batch(&Recording::from_measurements(measurements))
    }

    /// Adds `amount` to this epoch's `count` or `sum`, which is reported in the next epoch. Blocks until
    /// the store has saved it. `leading_values` has one value for each attribute but the last, which
    /// holds the total. An `amount` of 0 makes the client report a zero.
    pub fn add(&self, metric_name: &str, leading_values: &[&str], amount: i64) -> Result<()> {
        self.apply_batch(&[Recording::new(
            metric_name,
            leading_values,
            Operation::Add(amount),
        )])
    }

    /// Like [`Client::record`], for this epoch's `max` or `last`, which is reported in the next epoch.
    /// A call that changes neither writes nothing.
    pub fn set(&self, metric_name: &str, values: &[impl AsRef<str>]) -> Result<()> {
        self.apply_batch(&[Recording::new(metric_name, values, Operation::Set)])
    }

    /// Performs calls of `record`, `add` and `set` with one write. After an error, none has an effect.
    pub fn apply_batch(&self, recordings: &[Recording]) -> Result<()> {
        self.update_core(|stored, now_ms| {
            let batch = stored.core.apply_batch(recordings, now_ms)?;
            stored.save_changes(now_ms).inspect_err(|_| {
                stored.core.retract_batch(batch);
                // The failed save may have taken effect, and the application may exit next.
                _ = stored.save_changes(now_ms);
            })
        })
    }

    /// Blocks until every earlier call of a [`Recorder`] is saved. Call it before the process may be killed.
    ///
    /// Returns [`ClientError::QueuedCall`] once if any was refused since the previous `save`. The others
    /// are saved then.
    pub fn save(&self) -> Result<()> {
        let result = self.save_update(|_, _| {});
        self.refused_calls.report_errors();
        result.and_then(|()| self.refused_calls.take_result())
    }

    /// Stops collection, also across restarts. One write erases every value, total, report and secret,
    /// and the list of sent measurements.
    ///
    /// Use it for an opt-out. Deleting the store instead would make the user a second client.
    /// After an error this process still collects nothing, and retries the write.
    pub fn disable(&self) -> Result<()> {
        self.save_update(|core, _| core.disable())
    }

    /// Resumes collection. If the client had a secret in this epoch, measurements wait for the next.
    pub fn enable(&self) -> Result<()> {
        self.save_update(ClientCore::enable_at)
    }

    /// Returns whether collection is enabled, as it is in a new store.
    pub fn is_enabled(&self) -> bool {
        self.stored.lock().core.is_enabled()
    }

    /// Returns the number of measurements that are neither acknowledged nor dropped. A total counts
    /// once its epoch has ended.
    pub fn count_pending(&self) -> usize {
        self.read_core(ClientCore::count_pending_at)
    }

    /// Returns the measurements that are not acknowledged yet, and the totals so far. They are in the
    /// order of the configuration's metrics, and then of their recording.
    pub fn list_pending(&self) -> Vec<ListedMeasurement> {
        self.read_core(|core, _| core.list_pending())
    }

    /// Returns the measurements that were acknowledged in the current epoch of their schedule.
    pub fn list_sent(&self) -> Vec<ListedMeasurement> {
        self.read_core(ClientCore::list_sent)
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
        let mut total_delay = Duration::ZERO;
        while total_delay < MAX_START_DELAY {
            // Every start reports a lost state until a session has pinned an epoch.
            let has_failed = !matches!(progress.last_error, None | Some(ClientError::StateLost));
            if has_failed || !self.stored.lock().core.is_starting() {
                break;
            }
            sleep(progress.next_delay).await;
            total_delay += progress.next_delay.max(Duration::from_millis(1));
            let earlier_error = progress.last_error;
            progress = self.run_pass(false).await;
            progress.last_error = progress.last_error.or(earlier_error);
        }
        progress
    }

    fn start_writer(&self) {
        self.writer.get_or_init(|| {
            let (stored, clock) = (self.stored.clone(), self.clock.clone());
            let (changes, mut failure_count) = (self.changes.clone(), 0);
            Writer::spawn(self.queue.clone(), move |should_save| {
                let mut stored = stored.lock();
                let now_ms = stored.catch_up(&*clock);
                if should_save {
                    // An application that schedules its own passes may run none before it is killed.
                    match stored.save_changes(now_ms) {
                        Ok(()) => failure_count = 0,
                        Err(error) => {
                            stored.refused_calls.push_save_error(error);
                            stored.queue.schedule_retry(failure_count);
                            failure_count = failure_count.saturating_add(1);
                        }
                    }
                    changes.send_replace(());
                }
                let refused_calls = stored.refused_calls.clone();
                drop(stored);
                refused_calls.report_errors();
            })
        });
    }

    /// Saves the state after `update`. The writer repeats a save that fails.
    fn save_update(&self, update: impl FnOnce(&mut ClientCore, u64)) -> Result<()> {
        let result = self.update_core(|stored, now_ms| {
            update(&mut stored.core, now_ms);
            stored.save_changes(now_ms)
        });
        result.inspect_err(|_| {
            self.start_writer();
            self.queue.schedule_retry(0);
        })
    }

    async fn run_until_done(&self, is_flush: bool) {
        loop {
            let mut changes = self.changes.subscribe();
            let progress = self.run_pass(is_flush).await;
            if let Some(error) = progress.last_error {
                tracing::warn!(%error, "report delivery will be retried");
            }
            let queue_emptied = self.queue_emptied.notified();
            if is_flush && self.read_core(|core, _| core.is_test() || core.count_pending() == 0) {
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
            let mut stored = self.stored.lock();
            stored.catch_up(&*self.clock);
            stored.core.request_flush();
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
                    (self.error_handler)(&error);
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
        self.refused_calls.report_errors();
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
                let now_ms = stored.catch_up(&*clock);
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

    fn read_core<T>(&self, read: impl FnOnce(&ClientCore, u64) -> T) -> T {
        let mut stored = self.stored.lock();
        let now_ms = stored.catch_up(&*self.clock);
        read(&stored.core, now_ms)
    }

    fn update_core(&self, update: impl FnOnce(&mut StoredCore, u64) -> Result<()>) -> Result<()> {
        let mut stored = self.stored.lock();
        let now_ms = stored.catch_up(&*self.clock);
        let result = update(&mut stored, now_ms);
        self.changes.send_replace(());
        result
    }
}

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
