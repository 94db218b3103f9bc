//! Reporting for many clients from one process.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use asterism_oprf::MAX_BATCH_SIZE;
use asterism_protocol::{Epoch, Metric, ReportStatus};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::time::Instant;
use zeroize::Zeroizing;

use crate::sealing::{
    RandomnessCache, SealedReport, SecretBytes, ShareSet, generate_header, hash_parts,
};
use crate::services::{EpochKey, KEY_DESTROYED_STATUS, Services};
use crate::store::{read_state, write_state};
use crate::{ClientConfig, ClientError, Clock, Result, StateStore, SystemClock, Transport};

const MAX_CONCURRENT_REQUESTS: usize = 8;
const BATCH_SIZE_BYTES: usize = 512 << 10;
const MAX_CACHED_PREFIXES: usize = 1 << 20;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RATE_LIMITED_STATUS: u16 = 429;

/// One measurement of one client.
#[derive(Clone)]
pub struct Measurement {
    /// Measurements with equal IDs belong to one client. The ID is never sent.
    pub client_id: String,
    /// One value per attribute.
    pub values: Vec<String>,
}

/// Sends the reports that separate clients would send, but with one shared randomness cache, in
/// batches and without delays. The collector can tell that they have one source.
///
/// A `client_id` is one client for as long as the same store is used, also across processes.
pub struct BulkSubmitter {
    config: ClientConfig,
    services: Services,
    store: Box<dyn StateStore>,
    state: BulkState,
    randomness: RandomnessCache,
}

#[derive(Default, Serialize, Deserialize)]
struct BulkState {
    key: Option<EpochKey>,
    /// Each client's secret derives from this one and its ID.
    root_secret: SecretBytes,
    shares: ShareSet,
    outbox: Vec<SealedReport>,
    import: Option<Import>,
}

/// The progress of an unfinished import. It is saved in one write with the outbox.
#[derive(Serialize, Deserialize)]
struct Import {
    content_digest: [u8; 32],
    sealed_count: usize,
}

impl BulkSubmitter {
    /// Loads the state from `store`, and delivers the reports that an interrupted run left in it.
    pub async fn connect(
        config: ClientConfig,
        transport: Arc<dyn Transport>,
        mut store: impl StateStore + 'static,
    ) -> Result<Self> {
        let mut submitter = Self {
            services: Services::new(&config, transport)?,
            state: read_state(&mut store)
                .map_err(ClientError::Store)?
                .unwrap_or_default(),
            store: Box::new(store),
            randomness: RandomnessCache::default(),
            config,
        };
        if let Some(error) = submitter.deliver_outbox().await? {
            tracing::warn!(%error, "reports of an interrupted run were dropped");
        }
        Ok(submitter)
    }

    /// Starts an import that spans any number of [`Self::submit`] calls. If the last import had the
    /// same `content` and did not finish, returns how many of its measurements are already delivered.
    /// The caller skips those, or they count twice.
    pub fn begin_import<'a>(&mut self, content: impl IntoIterator<Item = &'a str>) -> usize {
        let hasher = content.into_iter().fold(Sha256::new(), |hasher, text| {
            hasher
                .chain_update((text.len() as u64).to_le_bytes())
                .chain_update(text)
        });
        let content_digest: [u8; 32] = hasher.finalize().into();
        let import = &mut self.state.import;
        import.take_if(|import| import.content_digest != content_digest);
        import
            .get_or_insert(Import {
                content_digest,
                sealed_count: 0,
            })
            .sealed_count
    }

    /// Ends the import, so that the next one sends all of its measurements.
    pub fn finish_import(&mut self) -> Result<()> {
        self.state.import = None;
        write_state(&mut *self.store, &self.state)
    }

    /// Sends one report per measurement, and returns their epoch once all are acknowledged.
    ///
    /// If any measurement is invalid, none is sent. A failing request is retried for a minute. Each
    /// call rewrites the state, so pass large slices.
    pub async fn submit(
        &mut self,
        metric_name: &str,
        measurements: &[Measurement],
    ) -> Result<Epoch> {
        let metric = self.config.find_metric(metric_name)?.clone();
        // Sorted neighbors share prefixes, so each distinct prefix is derived once.
        let mut measurements: Vec<_> = measurements.iter().collect();
        measurements.sort_unstable_by_key(|&measurement| &measurement.values);

        let mut retries = Retries::new();
        let epoch = loop {
            let key = self.pin_epoch(&metric).await?;
            match self.fetch_randomness(key, &metric, &measurements).await {
                Err(error) if error.has_status(KEY_DESTROYED_STATUS) => {
                    retries.wait_after(error).await?
                }
                result => break result.map(|()| key.epoch)?,
            }
        };
        self.seal_measurements(epoch, &metric, &measurements);
        if let Some(import) = &mut self.state.import {
            import.sealed_count += measurements.len();
        }
        self.deliver_outbox().await?.map_or(Ok(epoch), Err)
    }

    async fn pin_epoch(&mut self, metric: &Metric) -> Result<EpochKey> {
        let services = &self.services;
        let (key, registered_metrics) = retry_request(|| services.fetch_epoch_key()).await?;
        if !registered_metrics.contains(metric) {
            return Err(ClientError::Config(format!(
                "the collector has no metric {} with this definition",
                metric.name()
            )));
        }
        if self
            .state
            .key
            .map_or(Ok(true), |pinned| pinned.check_successor(key))?
        {
            self.state.key = Some(key);
            self.state.root_secret = Zeroizing::new(rand::random());
            self.state.shares = ShareSet::default();
            self.randomness = RandomnessCache::default();
        }
        Ok(key)
    }

    async fn fetch_randomness(
        &mut self,
        key: EpochKey,
        metric: &Metric,
        measurements: &[&Measurement],
    ) -> Result<()> {
        if self.randomness.len() > MAX_CACHED_PREFIXES {
            self.randomness = RandomnessCache::default();
        }
        let mut inputs = BTreeSet::new();
        for group in group_by_values(measurements) {
            self.randomness.collect_missing_inputs(
                metric,
                key.epoch,
                &group[0].values,
                &mut inputs,
            )?;
        }
        let inputs = Vec::from_iter(inputs);
        let services = &self.services;
        let requests = inputs
            .chunks(MAX_BATCH_SIZE)
            .map(|inputs| retry_request(move || services.evaluate_inputs(key, inputs)));
        let outputs = run_concurrently(requests.collect()).await?;
        self.randomness.insert_outputs(&inputs, &outputs);
        Ok(())
    }

    fn seal_measurements(&mut self, epoch: Epoch, metric: &Metric, measurements: &[&Measurement]) {
        let BulkState {
            root_secret,
            shares,
            outbox,
            ..
        } = &mut self.state;
        let now_ms = SystemClock.read_unix_ms();
        let (mut layers, mut previous_values) = (Vec::new(), [].as_slice());
        for group in group_by_values(measurements) {
            let values = group[0].values.as_slice();
            layers.truncate(
                values
                    .iter()
                    .zip(previous_values)
                    .take_while(|(value, previous)| value == previous)
                    .count(),
            );
            previous_values = values;
            self.randomness
                .derive_layers(metric, epoch, values, &mut layers)
                .expect("every prefix was just fetched");
            for measurement in group {
                let secret = hash_parts(&[
                    b"asterism-v1 bulk client",
                    root_secret.as_slice(),
                    measurement.client_id.as_bytes(),
                ]);
                let header = generate_header(metric, epoch, &self.config.schedule, now_ms);
                outbox.push(shares.seal_report(&header, &layers, &secret.into()));
            }
        }
    }

    /// Empties the outbox. Returns `Some` if the collector refused reports permanently.
    async fn deliver_outbox(&mut self) -> Result<Option<ClientError>> {
        let Some(max_report_bytes) = self
            .state
            .outbox
            .iter()
            .map(|report| report.bytes.len())
            .max()
        else {
            return Ok(None);
        };
        write_state(&mut *self.store, &self.state)?;
        let batches = self
            .state
            .outbox
            .chunks(BATCH_SIZE_BYTES.div_ceil(max_report_bytes + size_of::<u16>()));
        let requests = batches.map(|reports| deliver_batch(&self.services, reports));
        let refusals = run_concurrently(requests.collect()).await?;
        refusals
            .iter()
            .for_each(|(report, _)| self.state.shares.release_shares(report));
        let error = describe_refusals(&refusals);
        // A repetition must not skip the measurements of refused reports.
        self.state.import.take_if(|_| error.is_some());
        self.state.outbox.clear();
        write_state(&mut *self.store, &self.state)?;
        Ok(error)
    }
}

type Refusal<'a> = (&'a SealedReport, ReportStatus);

/// Sends `reports` until each is acknowledged or permanently refused, and returns the latter.
async fn deliver_batch<'a>(
    services: &Services,
    reports: &'a [SealedReport],
) -> Result<Vec<Refusal<'a>>> {
    let mut pending: Vec<_> = reports.iter().collect();
    let mut permanent_refusals = Vec::new();
    let mut retries = Retries::new();
    loop {
        let statuses = retry_request(|| services.send_batch(&pending)).await?;
        let mut temporary_refusals = Vec::new();
        for (report, status) in pending.into_iter().zip(statuses) {
            match status {
                ReportStatus::Accepted => {}
                ReportStatus::Malformed | ReportStatus::EpochClosed | ReportStatus::TooLarge => {
                    permanent_refusals.push((report, status))
                }
                _ => temporary_refusals.push((report, status)),
            }
        }
        match describe_refusals(&temporary_refusals) {
            Some(error) => retries.wait_after(error).await?,
            None => return Ok(permanent_refusals),
        }
        pending = temporary_refusals
            .into_iter()
            .map(|(report, _)| report)
            .collect();
    }
}

fn describe_refusals(refusals: &[Refusal]) -> Option<ClientError> {
    let &(_, status) = refusals.last()?;
    Some(ClientError::ReportsRefused {
        report_count: refusals.len(),
        status: status as u16,
    })
}

fn group_by_values<'a>(
    measurements: &'a [&'a Measurement],
) -> impl Iterator<Item = &'a [&'a Measurement]> {
    measurements.chunk_by(|first, second| first.values == second.values)
}

/// Concatenates the results of `requests` in order.
async fn run_concurrently<T>(
    requests: Vec<impl Future<Output = Result<Vec<T>>>>,
) -> Result<Vec<T>> {
    stream::iter(requests)
        .buffered(MAX_CONCURRENT_REQUESTS)
        .try_concat()
        .await
}

async fn retry_request<T, F: Future<Output = Result<T>>>(
    send_request: impl Fn() -> F,
) -> Result<T> {
    let mut retries = Retries::new();
    loop {
        match send_request().await {
            Err(error)
                if !error.has_status(KEY_DESTROYED_STATUS)
                    && !matches!(error, ClientError::Config(_)) =>
            {
                retries.wait_after(error).await?;
            }
            result => return result,
        }
    }
}

struct Retries {
    deadline: Instant,
    failure_count: u32,
}

impl Retries {
    fn new() -> Self {
        Self {
            deadline: Instant::now() + RETRY_TIMEOUT,
            failure_count: 0,
        }
    }

    /// Sleeps until the next attempt, or returns `error` if the deadline has passed.
    async fn wait_after(&mut self, error: ClientError) -> Result<()> {
        if error.has_status(RATE_LIMITED_STATUS) {
            // The service works, and a full batch can take minutes to fit within its limit.
            self.deadline = Instant::now() + RETRY_TIMEOUT;
        } else if Instant::now() >= self.deadline {
            return Err(error);
        }
        if self.failure_count == 0 {
            tracing::warn!(%error, "request will be retried");
        }
        tokio::time::sleep(error.draw_retry_delay(self.failure_count, MAX_RETRY_DELAY)).await;
        self.failure_count += 1;
        Ok(())
    }
}
