//! The bulk submitter's requests. Callers do the retries.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use asterism_client_core::sealing::SealedReport;
use asterism_client_core::services::{
    CONFIG_PATH, Endpoints, EpochKey, KEYS_PATH, OK_STATUS, decode_document,
};
use asterism_oprf::{BlindedBatch, Output};
use asterism_protocol::{
    CollectorConfigDocument, ReportStatus, Schedule, append_to_batch, decode_statuses,
};
use tokio::time::Instant;

use super::BATCH_SIZE_BYTES;
use crate::transport::describe_error;
use crate::{
    ClientConfig, ClientError, Result, Service, Transport, create_generator, run_blocking,
};

/// A batch that fails later than this may have timed out, so the next ones are smaller.
const SLOW_REQUEST_DURATION: Duration = Duration::from_secs(5);
/// A full batch that is answered within this time doubles the size again.
const FAST_REQUEST_DURATION: Duration = Duration::from_secs(2);
/// Two reductions fit in the retry period of one batch.
const BATCH_SIZE_DIVISOR: usize = 8;
const MIN_BATCH_SIZE_BYTES: usize = BATCH_SIZE_BYTES / BATCH_SIZE_DIVISOR.pow(2);

pub struct Services {
    collector: Endpoints,
    randomness: Endpoints,
    pub schedule: Schedule,
    transport: Arc<dyn Transport>,
    /// A batch ends with the report that reaches this size.
    batch_size_bytes: AtomicUsize,
}

impl Services {
    pub fn new(config: &ClientConfig, transport: Arc<dyn Transport>) -> Result<Self> {
        config.validate()?;
        if config.collector_urls.is_empty() {
            let message = "collector_urls is empty, but a bulk submitter does not use relay_urls";
            return Err(ClientError::Config(message.into()));
        }
        let generator = &mut create_generator();
        Ok(Self {
            collector: Endpoints::new(Service::Collector, &config.collector_urls, generator),
            randomness: Endpoints::new(Service::Randomness, &config.randomness_urls, generator),
            schedule: find_common_schedule(config)?,
            transport,
            batch_size_bytes: BATCH_SIZE_BYTES.into(),
        })
    }

    /// Returns the current epoch's key and the collector's document.
    pub async fn fetch_epoch_key(&self) -> Result<(EpochKey, CollectorConfigDocument)> {
        let (keys, config) = futures::join!(
            self.send_request(&self.randomness, KEYS_PATH, None, decode_document),
            self.send_request(&self.collector, CONFIG_PATH, None, decode_document)
        );
        let config = config?;
        let key = EpochKey::from_documents(&self.schedule, &keys?, &config).inspect_err(|_| {
            self.collector.select_random_url(&mut create_generator());
            self.randomness.advance_url();
        })?;
        Ok((key, config))
    }

    /// Returns the verified OPRF outputs of up to 1023 inputs.
    pub async fn evaluate_inputs(&self, key: EpochKey, inputs: &[Vec<u8>]) -> Result<Vec<Output>> {
        let (public_key, inputs) = (key.decode_public_key()?, inputs.to_vec());
        let batch =
            run_blocking(move || BlindedBatch::new(inputs, &mut create_generator())).await?;
        let (path, body) = (key.build_evaluation_path(), batch.request().to_vec());
        let response = (self.send_request(&self.randomness, &path, Some(body), Ok)).await?;
        let outputs = run_blocking(move || batch.finalize(&public_key, &response)).await;
        Ok(outputs.inspect_err(|_| self.randomness.select_random_url(&mut create_generator()))?)
    }

    /// Sends as many of `reports` as fit the current batch size, and returns the collector's status
    /// for each of those. A proxy cannot produce them by accident.
    pub async fn send_batch(&self, reports: &[&SealedReport]) -> Result<Vec<ReportStatus>> {
        let size_bytes = self.batch_size_bytes.load(Relaxed);
        let (mut body, mut report_count) = (Vec::new(), 0);
        while report_count < reports.len() && body.len() < size_bytes {
            append_to_batch(&mut body, &reports[report_count].bytes);
            report_count += 1;
        }
        let (is_full, start_time) = (body.len() >= size_bytes, Instant::now());
        let decode = |response: Vec<u8>| {
            decode_statuses(&response, report_count).map_err(|error| error.to_string())
        };
        let result = self
            .send_request(&self.collector, "/v1/reports/batch", Some(body), decode)
            .await;
        let duration = start_time.elapsed();
        if result.is_err() && duration >= SLOW_REQUEST_DURATION {
            let size_bytes = (size_bytes / BATCH_SIZE_DIVISOR).max(MIN_BATCH_SIZE_BYTES);
            self.batch_size_bytes.fetch_min(size_bytes, Relaxed);
        } else if result.is_ok() && is_full && duration < FAST_REQUEST_DURATION {
            (self.batch_size_bytes).fetch_max((2 * size_bytes).min(BATCH_SIZE_BYTES), Relaxed);
        }
        let statuses = result?;
        if (statuses.iter()).any(|&status| status != ReportStatus::Accepted) {
            self.collector.select_random_url(&mut create_generator());
        }
        Ok(statuses)
    }

    async fn send_request<T>(
        &self,
        endpoints: &Endpoints,
        path: &str,
        body: Option<Vec<u8>>,
        decode: impl FnOnce(Vec<u8>) -> Result<T, String>,
    ) -> Result<T> {
        let (request, destination) = endpoints.build_request(path, body);
        let result = self.transport.send_request(request).await;
        let result = result.map_err(|error| describe_error(&*error));
        endpoints.decode_response(destination, result, OK_STATUS, decode)
    }
}

/// A store has one pinned epoch, so a submitter serves the metrics of one schedule.
fn find_common_schedule(config: &ClientConfig) -> Result<Schedule> {
    let Some(first) = config.metrics.first() else {
        return Ok(config.schedule.into());
    };
    match (config.metrics.iter()).find(|other| other.schedule() != first.schedule()) {
        Some(other) => Err(ClientError::Config(format!(
            "metrics {} and {} have different schedules, expected one schedule per bulk submitter and store",
            first.name(),
            other.name()
        ))),
        None => config.find_schedule(first),
    }
}
