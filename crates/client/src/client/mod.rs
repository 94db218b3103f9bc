//! The client of one user profile.

mod state;
mod timers;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use asterism_oprf::MAX_BATCH_SIZE;
use asterism_protocol::{Metric, ReportStatus};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::state::State;
use self::timers::Timers;
use crate::services::{KEY_DESTROYED_STATUS, Services};
use crate::store::{read_state, write_state};
use crate::{ClientConfig, ClientError, Clock, Result, StateStore, SystemClock, Transport};

/// Records measurements and delivers each as one report, with one share per tag and epoch.
pub struct Client {
    config: ClientConfig,
    services: Services,
    clock: Arc<dyn Clock>,
    /// Never held across a request, so [`Client::record`] does not wait for the network.
    stored: Mutex<StoredState>,
    /// Held for a whole pass, so that only one pass at a time seals and sends.
    timers: tokio::sync::Mutex<Timers>,
    new_measurement: Notify,
}

/// The outcome of [`Client::process_pending`].
#[derive(Debug)]
pub struct Progress {
    /// Reports that a collector acknowledged in this pass.
    pub acknowledged_count: usize,
    /// The last failure of this pass. The failed step is retried in a later pass.
    pub last_error: Option<ClientError>,
    /// Time until the next pass is due, unless a measurement is recorded earlier.
    pub next_delay: Duration,
}

impl Client {
    /// Loads the client's state from `store`. Sends no request.
    ///
    /// A damaged state is discarded. It may have held this epoch's secret, so the client then keeps
    /// new measurements until the next epoch.
    pub fn open(
        config: ClientConfig,
        transport: Arc<dyn Transport>,
        mut store: impl StateStore + 'static,
    ) -> Result<Self> {
        let mut state = match read_state(&mut store) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%error, "client state is damaged; reporting resumes in the next epoch");
                State::with_lost_secret()
            }
            result => result.map_err(ClientError::Store)?.unwrap_or_default(),
        };
        state.apply_config(&config);
        Ok(Self {
            services: Services::new(&config, transport)?,
            clock: Arc::new(SystemClock),
            stored: Mutex::new(StoredState {
                state,
                store: Box::new(store),
            }),
            timers: Timers::new(&config).into(),
            new_measurement: Notify::new(),
            config,
        })
    }

    /// Replaces the system clock.
    pub fn with_clock(self, clock: Arc<dyn Clock>) -> Self {
        Self { clock, ..self }
    }

    /// Queues a measurement, with one value per attribute. Blocks until the store has saved it.
    ///
    /// A value longer than its attribute's `max_bytes` is an error, and is never truncated.
    pub fn record(&self, metric_name: &str, values: &[impl AsRef<str>]) -> Result<()> {
        let metric = self.config.find_metric(metric_name)?;
        metric.validate_values(values)?;
        let mut stored = self.stored.lock();
        if stored.state.count_pending() >= self.config.max_pending_count {
            return Err(ClientError::QueueFull(self.config.max_pending_count));
        }
        let values = values.iter().map(|value| value.as_ref().into()).collect();
        stored.update_state(|state| state.push_measurement(metric, values))?;
        self.new_measurement.notify_one();
        Ok(())
    }

    /// Returns the number of measurements that are neither acknowledged nor dropped.
    pub fn count_pending(&self) -> usize {
        self.stored.lock().state.count_pending()
    }

    /// Delivers measurements until the future is dropped, which is safe at any point.
    pub async fn run(&self) {
        self.run_until(|| false).await;
    }

    /// Like [`Client::run`], with the same delays, but returns once no measurement is pending.
    pub async fn flush(&self) {
        self.run_until(|| self.count_pending() == 0).await;
    }

    /// Does the work that is due, for applications that schedule the client themselves.
    pub async fn process_pending(&self) -> Progress {
        let timers = &mut *self.timers.lock().await;
        let start_ms = self.clock.read_unix_ms();
        timers.observe_time(start_ms);
        let (mut acknowledged_count, mut last_error) = (0, None);
        if timers.is_preparation_due(start_ms) {
            // After a failure, the reports that already have their randomness are still sent.
            last_error = self.prepare_measurements(timers, start_ms).await.err();
            timers.finish_preparation(last_error.as_ref(), self.clock.read_unix_ms());
        }
        while let Some(metric) = self.select_due_metric(timers, start_ms) {
            let result = self.send_first_report(metric, timers).await;
            timers.finish_send(
                metric.id(),
                result.as_ref().err(),
                self.clock.read_unix_ms(),
            );
            match result {
                Ok(is_acknowledged) => acknowledged_count += usize::from(is_acknowledged),
                Err(error) => last_error = Some(error),
            }
        }
        Progress {
            acknowledged_count,
            last_error,
            next_delay: timers.get_next_delay(self.clock.read_unix_ms()),
        }
    }

    async fn run_until(&self, is_done: impl Fn() -> bool) {
        /// Lets measurements that are recorded in a burst share one randomness request.
        const BATCHING_DELAY: Duration = Duration::from_secs(1);
        loop {
            let progress = self.process_pending().await;
            if let Some(error) = progress.last_error {
                tracing::warn!(%error, "report delivery will be retried");
            }
            if is_done() {
                return;
            }
            if tokio::time::timeout(progress.next_delay, self.new_measurement.notified())
                .await
                .is_ok()
            {
                tokio::time::sleep(BATCHING_DELAY.min(self.config.max_send_delay)).await;
            }
        }
    }

    /// Pins the current epoch, and assigns the unassigned measurements to it.
    async fn prepare_measurements(&self, timers: &mut Timers, now_ms: u64) -> Result<()> {
        if !timers.is_epoch_valid(now_ms) {
            if !self
                .stored
                .lock()
                .state
                .needs_current_epoch(self.config.schedule.epoch_at(now_ms), now_ms)
            {
                return Ok(());
            }
            if let Err(error) = self.pin_current_epoch(timers, now_ms).await {
                // Without the services, the local clock decides when secrets are erased.
                let mut stored = self.stored.lock();
                while let Some(epoch) = stored.state.find_expired_epoch(now_ms) {
                    stored.update_state(|state| state.erase_secrets(epoch))?;
                }
                return Err(error);
            }
        }
        loop {
            let (key, mut inputs) = {
                let mut stored = self.stored.lock();
                match stored.state.list_missing_inputs(&self.config.metrics)? {
                    None => return Ok(()),
                    Some((key, inputs)) if inputs.is_empty() => {
                        return stored.update_state(|state| state.assign_measurements(key.epoch));
                    }
                    Some(missing) => missing,
                }
            };
            inputs.truncate(MAX_BATCH_SIZE);
            let outputs = self
                .services
                .evaluate_inputs(key, &inputs)
                .await
                .inspect_err(|error| {
                    if error.has_status(KEY_DESTROYED_STATUS) {
                        timers.invalidate_epoch();
                    }
                })?;
            self.stored.lock().update_state(|state| {
                state.get_cache(key.epoch).insert_outputs(&inputs, &outputs)
            })?;
        }
    }

    async fn pin_current_epoch(&self, timers: &mut Timers, now_ms: u64) -> Result<()> {
        let (key, _) = self.services.fetch_epoch_key().await?;
        self.stored
            .lock()
            .update_state(|state| state.pin_epoch(key, &self.config, now_ms))??;
        timers.validate_epoch(key.epoch, now_ms);
        Ok(())
    }

    fn select_due_metric(&self, timers: &mut Timers, start_ms: u64) -> Option<&Metric> {
        let stored = self.stored.lock();
        let is_sendable = |metric: &&Metric| {
            stored
                .state
                .is_sendable(metric, self.config.hold_until_key_destroyed)
        };
        let sendable_ids: Vec<_> = self
            .config
            .metrics
            .iter()
            .filter(is_sendable)
            .map(Metric::id)
            .collect();
        let id = timers.select_due_metric(&sendable_ids, start_ms, self.clock.read_unix_ms())?;
        self.config.metrics.iter().find(|metric| metric.id() == id)
    }

    /// Returns true if the report was acknowledged, false if it was dropped, and an error if it stays.
    async fn send_first_report(&self, metric: &Metric, timers: &mut Timers) -> Result<bool> {
        let (schedule, now_ms) = (&self.config.schedule, self.clock.read_unix_ms());
        let mut report = self.stored.lock().state.get_sealed_report(metric);
        if report.is_none() {
            report = self
                .stored
                .lock()
                .update_state(|state| state.seal_measurement(metric, schedule, now_ms))?;
        }
        let Some((epoch, report)) = report else {
            return Ok(false);
        };
        let result = self.services.send_report(report).await;

        let mut stored = self.stored.lock();
        let Err(error) = result else {
            stored.update_state(|state| state.remove_report(metric.id(), true))?;
            return Ok(true);
        };
        let has_status = |status: ReportStatus| error.has_status(status as u16);
        let is_unknown_metric = has_status(ReportStatus::UnknownMetric);
        let appears_closed = stored.state.has_ended(epoch) && schedule.close_ms(epoch) <= now_ms;
        if is_unknown_metric || has_status(ReportStatus::EpochClosed) {
            timers.invalidate_epoch();
        }
        if has_status(ReportStatus::EpochClosed) {
            stored.update_state(|state| state.close_epoch(epoch))?;
        } else if has_status(ReportStatus::Malformed)
            || has_status(ReportStatus::TooLarge)
            || (is_unknown_metric && appears_closed)
        {
            stored.update_state(|state| state.remove_report(metric.id(), false))?;
        } else {
            return Err(error);
        }
        tracing::warn!(%error, metric = metric.name(), "report dropped");
        Ok(false)
    }
}

struct StoredState {
    state: State,
    store: Box<dyn StateStore>,
}

impl StoredState {
    /// Applies `update` only if its result is saved, so nothing that a restart would forget is sent.
    fn update_state<T>(&mut self, update: impl FnOnce(&mut State) -> T) -> Result<T> {
        let mut state = self.state.clone();
        let output = update(&mut state);
        write_state(&mut *self.store, &state)?;
        self.state = state;
        Ok(output)
    }
}
