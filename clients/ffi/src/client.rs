//! The exported client. None of its methods does I/O on the caller's thread.

use std::sync::Arc;
use std::time::Duration;

use asterism_client::{
    self as native, ClientConfig, FileStore, HttpTransport, Metric, Operation, Recording,
    parse_metrics,
};

use crate::types::ForeignClock;
use crate::worker::{Settings, WorkerHandle};
use crate::{ClientError, ClientListener, ClientStatus, Result, Timeout, ValueText, WallClock};

/// Records the measurements of one user profile, and delivers them in the background.
///
/// Any thread may call any method. Calls take effect in their order.
#[derive(uniffi::Object)]
pub struct Client {
    metrics: Vec<Metric>,
    worker: WorkerHandle,
}

#[uniffi::export]
impl Client {
    /// Validates the settings, and opens `directory` in the background.
    ///
    /// `config` is the output of `asterism client-config`. `definitions` is the constant that
    /// `asterism generate` writes, and replaces the metrics of `config`. `is_enabled` is the user's
    /// preference, which applies before anything is sent; without it, the stored one applies. If
    /// `sends_automatically` is false, only `flush` and `process_pending` send.
    #[uniffi::constructor(default(
        definitions = None,
        is_enabled = None,
        listener = None,
        sends_automatically = true,
        clock = None,
    ))]
    pub fn new(
        config: String,
        directory: String,
        definitions: Option<String>,
        is_enabled: Option<bool>,
        listener: Option<Arc<dyn ClientListener>>,
        sends_automatically: bool,
        clock: Option<Arc<dyn WallClock>>,
    ) -> Result<Self> {
        let mut config = ClientConfig::from_json(config)?;
        if let Some(definitions) = definitions {
            config.metrics = parse_metrics(definitions)?;
        }
        config.validate()?;
        // The application may change its working directory before the worker opens the store.
        let directory = std::path::absolute(&directory)
            .map_err(|error| ClientError::Config(format!("directory is {directory:?}: {error}")))?;
        let metrics = config.metrics.clone();
        let open_client = move || {
            let store = FileStore::open(&directory)?;
            let transport = Arc::new(HttpTransport::from_config(&config)?);
            let client = native::Client::open(config.clone(), transport, store)?;
            Ok(match clock.clone() {
                Some(clock) => client.with_clock(Arc::new(ForeignClock(clock))),
                None => client,
            })
        };
        let worker = WorkerHandle::start(Settings {
            open_client: Box::new(open_client),
            is_enabled,
            listener,
            sends_automatically,
        })?;
        Ok(Self { metrics, worker })
    }

    /// Returns a client without a store or a network, whose status lists what was recorded.
    #[uniffi::constructor]
    pub fn open_for_test(definitions: String) -> Result<Self> {
        let metrics = parse_metrics(definitions)?;
        let own_metrics = metrics.clone();
        let worker = WorkerHandle::start(Settings {
            open_client: Box::new(move || native::Client::open_for_test(own_metrics.clone())),
            is_enabled: None,
            listener: None,
            sends_automatically: false,
        })?;
        Ok(Self { metrics, worker })
    }

    /// Queues a measurement, with one value per attribute.
    pub fn record(&self, metric_name: String, values: Vec<ValueText>) -> Result<()> {
        self.queue_recording(metric_name, values, Operation::Record)
    }

    /// Adds `amount` to a count or a sum. `leading_values` has all attributes but the last.
    #[uniffi::method(default(leading_values = [], amount = 1))]
    pub fn add(
        &self,
        metric_name: String,
        leading_values: Vec<ValueText>,
        amount: i64,
    ) -> Result<()> {
        self.queue_recording(metric_name, leading_values, Operation::Add(amount))
    }

    /// Sets a maximum or a last value, with one value per attribute.
    pub fn set(&self, metric_name: String, values: Vec<ValueText>) -> Result<()> {
        self.queue_recording(metric_name, values, Operation::Set)
    }

    /// The opt-out. False erases every value, report and secret, and stops collection across restarts.
    pub fn set_enabled(&self, is_enabled: bool) -> Result<()> {
        self.worker.queue_enabled(is_enabled)
    }

    /// Returns once all earlier calls are on disk. Call it when the application leaves the foreground.
    pub async fn save(&self) -> Result<()> {
        self.worker.save().await
    }

    /// Uploads at once. Returns whether everything that is due was delivered within `timeout`.
    pub async fn flush(&self, timeout: Timeout) -> Result<bool> {
        let flush = move |client: Arc<native::Client>| async move {
            tokio::time::timeout(timeout.0, client.flush())
                .await
                .is_ok()
        };
        self.worker.run_future(flush).await
    }

    /// Does the work that is due, and returns the time until the next call. It is for a background
    /// task of the operating system, and may take several seconds.
    pub async fn process_pending(&self) -> Result<Duration> {
        let process = |client: Arc<native::Client>| async move { client.process_pending().await };
        Ok(self.worker.run_future(process).await?.next_delay)
    }

    /// Returns the opt-out setting, and the pending and sent measurements, after all earlier calls.
    pub async fn get_status(&self) -> Result<ClientStatus> {
        let read_status = |client: &native::Client| ClientStatus {
            is_enabled: client.is_enabled(),
            pending_count: client.count_pending() as i64,
            pending: client.list_pending().into_iter().map(Into::into).collect(),
            sent: client.list_sent().into_iter().map(Into::into).collect(),
        };
        self.worker.run_function(read_status).await
    }

    /// Saves, stops sending and unlocks the directory. Later calls fail, except this one.
    pub async fn shutdown(&self) -> Result<()> {
        self.worker.stop().await
    }
}

impl Client {
    fn queue_recording(
        &self,
        metric_name: String,
        values: Vec<ValueText>,
        operation: Operation,
    ) -> Result<()> {
        let recording = Recording {
            metric_name,
            values: values.into_iter().map(|value| value.0).collect(),
            operation,
        };
        recording.validate(&self.metrics)?;
        self.worker.queue_recording(recording)
    }
}
