//! The protocol's requests, with verification of their responses. Callers do the retries.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use asterism_oprf::{BlindedBatch, Output, PublicKey};
use asterism_protocol::{
    CollectorConfigDocument, Epoch, EpochSchedule, KeysDocument, Metric, PublicKeyBytes,
    ReportStatus, append_to_batch, decode_statuses,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::sealing::SealedReport;
use crate::transport::describe_error;
use crate::{ClientConfig, ClientError, HttpRequest, Result, Service, Transport, TransportError};

/// The randomness service's status for an epoch that has ended.
pub(crate) const KEY_DESTROYED_STATUS: u16 = 410;
const OK_STATUS: u16 = 200;
const MAX_DETAIL_CHARACTERS: usize = 300;

/// An epoch and its public key, on which both services agreed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EpochKey {
    pub epoch: Epoch,
    public_key: PublicKeyBytes,
}

impl EpochKey {
    /// Returns whether `announced` starts a later epoch than this pinned key.
    ///
    /// An earlier epoch is refused because its secret may be erased, and a new secret would give
    /// the client a second share.
    pub fn check_successor(&self, announced: EpochKey) -> Result<bool> {
        if announced != *self && announced.epoch <= self.epoch {
            return Err(ClientError::PinViolation(announced.epoch));
        }
        Ok(announced != *self)
    }
}

pub(crate) struct Services {
    collector: Endpoints,
    randomness: Endpoints,
    schedule: EpochSchedule,
}

impl Services {
    pub fn new(config: &ClientConfig, transport: Arc<dyn Transport>) -> Result<Self> {
        config.validate()?;
        let create_endpoints = |service, urls: &[String]| Endpoints {
            service,
            urls: urls.to_vec(),
            selected_index: rand::random_range(0..urls.len()).into(),
            transport: transport.clone(),
        };
        Ok(Self {
            collector: create_endpoints(Service::Collector, &config.collector_urls),
            randomness: create_endpoints(Service::Randomness, &config.randomness_urls),
            schedule: config.schedule,
        })
    }

    /// Returns the current epoch's key and the collector's metrics. Either service alone could mark
    /// a client with an epoch or a key of its own, so they must agree on both.
    pub async fn fetch_epoch_key(&self) -> Result<(EpochKey, Vec<Metric>)> {
        let (keys, config) = futures::join!(
            self.randomness.fetch_document("/v1/keys"),
            self.collector.fetch_document("/v1/config")
        );
        let config = config?;
        let key = self.compare_documents(&keys?, &config).inspect_err(|_| {
            // The faulty side is unknown, and advancing both in step could skip every good pair.
            self.collector.select_random_url();
            self.randomness.select_random_url();
        })?;
        Ok((key, config.metrics))
    }

    /// Returns the verified OPRF outputs of up to 1024 inputs.
    pub async fn evaluate_inputs(&self, key: EpochKey, inputs: &[Vec<u8>]) -> Result<Vec<Output>> {
        let public_key = PublicKey::from_bytes(&key.public_key.0)?;
        let inputs = inputs.to_vec();
        let batch = run_blocking(move || BlindedBatch::new(inputs, &mut rand::rng())).await?;
        let path = format!("/v1/epochs/{}/evaluate", key.epoch);
        let response = self
            .randomness
            .send_request(&path, Some(batch.request().to_vec()), OK_STATUS, Ok)
            .await?;
        let outputs = run_blocking(move || batch.finalize(&public_key, &response)).await;
        Ok(outputs.inspect_err(|_| self.randomness.select_random_url())?)
    }

    pub async fn send_report(&self, report: Vec<u8>) -> Result<()> {
        self.collector
            .send_request(
                "/v1/reports",
                Some(report),
                ReportStatus::Accepted as u16,
                |_| Ok(()),
            )
            .await
    }

    pub async fn send_batch(&self, reports: &[&SealedReport]) -> Result<Vec<ReportStatus>> {
        let mut body = Vec::new();
        reports
            .iter()
            .for_each(|report| append_to_batch(&mut body, &report.bytes));
        let decode = |response: Vec<u8>| Ok(decode_statuses(&response, reports.len())?);
        let statuses = self
            .collector
            .send_request("/v1/reports/batch", Some(body), OK_STATUS, decode)
            .await?;
        if statuses
            .iter()
            .any(|&status| status != ReportStatus::Accepted)
        {
            self.collector.select_random_url();
        }
        Ok(statuses)
    }

    fn compare_documents(
        &self,
        keys: &KeysDocument,
        config: &CollectorConfigDocument,
    ) -> Result<EpochKey> {
        let (own, remote) = (self.schedule, config.schedule());
        if (own.origin_s, own.length_s) != (remote.origin_s, remote.length_s) {
            return Err(ClientError::Config(format!(
                "schedule is {own:?}, but the collector has {remote:?}"
            )));
        }
        let epoch = keys.current_epoch;
        if epoch != config.current_epoch {
            return Err(ClientError::EpochDisagreement {
                randomness: epoch,
                collector: config.current_epoch,
            });
        }
        let public_key = keys
            .public_keys
            .get(&epoch)
            .filter(|&key| config.public_keys.get(&epoch) == Some(key));
        let public_key = *public_key.ok_or(ClientError::KeyDisagreement(epoch))?;
        PublicKey::from_bytes(&public_key.0)?;
        Ok(EpochKey { epoch, public_key })
    }
}

/// The interchangeable servers of one service.
struct Endpoints {
    service: Service,
    urls: Vec<String>,
    selected_index: AtomicUsize,
    transport: Arc<dyn Transport>,
}

impl Endpoints {
    async fn fetch_document<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.send_request(path, None, OK_STATUS, |body| {
            Ok(serde_json::from_slice(&body)?)
        })
        .await
    }

    async fn send_request<T>(
        &self,
        path: &str,
        body: Option<Vec<u8>>,
        expected_status: u16,
        decode: impl FnOnce(Vec<u8>) -> Result<T, TransportError>,
    ) -> Result<T> {
        let index = self.selected_index.load(Relaxed);
        let url = format!("{}{path}", self.urls[index].trim_end_matches('/'));
        let convert_error = |error: TransportError| ClientError::Transport {
            url: url.clone(),
            reason: describe_error(&*error),
        };
        let request = HttpRequest {
            service: self.service,
            url: url.clone(),
            body,
        };
        let result = match self.transport.send_request(request).await {
            Ok(response) if response.status == expected_status => {
                decode(response.body).map_err(convert_error)
            }
            Ok(response) => Err(ClientError::Status {
                url,
                status: response.status,
                detail: extract_detail(&response.body),
                retry_after: response.retry_after,
            }),
            Err(error) => Err(convert_error(error)),
        };
        result.inspect_err(|_| {
            self.selected_index
                .store((index + 1) % self.urls.len(), Relaxed)
        })
    }

    fn select_random_url(&self) {
        self.selected_index
            .store(rand::random_range(0..self.urls.len()), Relaxed);
    }
}

fn extract_detail(body: &[u8]) -> String {
    let problem: serde_json::Value = serde_json::from_slice(body).unwrap_or_default();
    let detail = problem["detail"].as_str().unwrap_or("no problem document");
    detail
        .chars()
        .filter(|character| !character.is_control())
        .take(MAX_DETAIL_CHARACTERS)
        .collect()
}

/// A full batch takes tens of milliseconds, too long for the application's executor threads.
async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(function).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this future too.
        Err(_) => std::future::pending().await,
    }
}
