//! Three mixing relays in memory, in front of the mock collector. They forward each upload at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use asterism_envelope::{
    CONFIGURATION_PATH, EnvelopeSecret, EpochConfiguration, FULL_LIST_QUERY, RelayFeatures,
    ServedDocuments, SigningKey, UPLOAD_PATH, Upload,
};
use asterism_protocol::{ProblemType, PublicKeyBytes};
use async_trait::async_trait;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::mock::{Mock, create_config, create_config_with_mode, derive_key, encode_problem};

/// The time is Tokio's, which a test must pause.
pub struct MockRelays {
    pub mock: Arc<Mock>,
    start: (Instant, u64),
    state: Mutex<RelayState>,
}

#[derive(Default)]
pub struct RelayState {
    /// The answers to the next requests whose URL ends with the given path.
    pub faults: VecDeque<(&'static str, Fault)>,
    /// Uploads of this epoch get 410.
    pub refused_epoch: Option<Epoch>,
    pub signing_seed: u8,
    pub envelope_seed: u32,
    /// The relays serve the configuration of this time instead of the current one.
    pub configuration_ms: Option<u64>,
    /// The client is suspended for this long before it gets the next response.
    pub suspension: Option<Duration>,
    /// The sum of those suspensions, in which Tokio's time has stood still.
    suspended: Duration,
    /// The client's clock has an uptime, and this boot ID.
    pub boot_id: Option<u64>,
    pub features: RelayFeatures,
    /// The relays answer every forwarded evaluation with 503.
    pub refuses_evaluations: bool,
    /// An upload that takes over 30 s at this rate times out.
    pub uplink_bytes_per_s: Option<u32>,
    /// The response time of each randomness replica. One of over 30 s times out.
    pub replica_delays: [Duration; 2],
    /// Registered beside the metrics of the mock.
    pub extra_metrics: Vec<Metric>,
    pub retired_metrics: Vec<Metric>,
    /// The cluster has too many signing keys to sign the summary of the metric list.
    pub lacks_summary_signature: bool,
    pub list_request_count: usize,
    /// The query of each upload.
    pub upload_queries: Vec<String>,
    pub urls: Vec<String>,
    /// When each request of `urls` started.
    pub request_times: Vec<Instant>,
    /// The URL and the body of every upload.
    pub uploads: Vec<(String, Vec<u8>)>,
}

#[derive(Clone, Copy)]
pub enum Fault {
    /// A proxy's answer with this status and an empty body. Nothing is stored.
    Status(u16),
    /// The relay's own refusal with this status.
    Refusal(u16),
    /// The request takes effect, but its response is lost.
    LostResponse,
    /// The TLS handshake fails.
    FailedHandshake,
    /// The answer takes a second.
    Slow,
    /// Status 204 after 5 s. Nothing is stored.
    LateAcknowledgement,
    /// No answer until the transport's timeout.
    Frozen,
    /// No connection until the transport's connect timeout.
    Unreachable,
    /// A configuration that another key signed.
    ForgedConfiguration,
    /// The configuration of the previous epoch.
    ReplayedConfiguration,
    /// The configuration from before the latest retirement.
    ReplayedMetricList,
    /// The usual answer, for a request that precedes one with a fault.
    None,
}

/// Metrics `m0` to `m24`, with the default delays.
pub fn create_relay_config() -> ClientConfig {
    let direct = create_config();
    ClientConfig::with_relays(
        Vec::from_iter((1..=3).map(|index| format!("https://relay-{index}.invalid"))),
        SigningKey::from_seed(&[0; 32]).to_verification_key(),
        direct.randomness_urls,
        direct.schedule,
        direct.metrics,
    )
}

impl MockRelays {
    pub fn new() -> Arc<Self> {
        let mock = Mock::new();
        let start = (Instant::now(), mock.lock().true_ms);
        let state = Mutex::default();
        Arc::new(Self { mock, start, state })
    }

    pub fn lock(&self) -> MutexGuard<'_, RelayState> {
        self.state.lock()
    }

    pub fn open_client(self: &Arc<Self>, config: ClientConfig, store: &MemoryStore) -> Client {
        let client = Client::open(config, self.clone(), store.clone()).unwrap();
        client.with_clock(self.clone())
    }

    /// Returns the `repeat` flag and the envelope count of every upload.
    pub fn list_upload_shapes(&self) -> Vec<(bool, usize)> {
        let get_shape = |(_, body): &(String, Vec<u8>)| {
            let upload = Upload::parse(body).unwrap();
            (upload.is_repeat, upload.split_envelopes().count())
        };
        self.lock().uploads.iter().map(get_shape).collect()
    }

    /// Returns the time of the services.
    pub fn update_time(&self) -> u64 {
        let elapsed = self.start.0.elapsed() + self.lock().suspended;
        let true_ms = self.start.1 + elapsed.as_millis() as u64;
        self.mock.lock().true_ms = true_ms;
        true_ms
    }

    fn sign_configuration(&self, fault: Option<Fault>) -> Vec<u8> {
        let now_ms = self.update_time();
        let schedule = self.mock.lock().schedule;
        let now_ms = self.lock().configuration_ms.unwrap_or(now_ms);
        let is_replayed = matches!(fault, Some(Fault::ReplayedConfiguration));
        let epoch = Epoch::new(schedule.epoch_at(now_ms).number() - u32::from(is_replayed));
        let mut metrics = create_config_with_mode(self.mock.lock().mode).metrics;
        metrics.extend(self.lock().extra_metrics.clone());
        metrics.retain(|metric| Some(metric) != self.mock.lock().unregistered_metric.as_ref());
        let mut retired_metrics = self.lock().retired_metrics.clone();
        retired_metrics.pop_if(|_| matches!(fault, Some(Fault::ReplayedMetricList)));
        metrics.retain(|metric| !retired_metrics.contains(metric));
        let configuration = EpochConfiguration {
            retired_metric_ids: retired_metrics.iter().map(Metric::id).collect(),
            schedule: schedule.into(),
            epoch,
            slot: schedule.slot_at(epoch, now_ms),
            revision: 25,
            randomness_key: PublicKeyBytes(
                *derive_key(self.mock.lock().key_seeds[2], epoch)
                    .public_key()
                    .as_bytes(),
            ),
            envelope_key: self.derive_envelope_secret(epoch).to_public_key(),
            metric_ids: metrics.iter().map(Metric::id).collect(),
        };
        let seed = match fault {
            Some(Fault::ForgedConfiguration) => 1,
            _ => self.lock().signing_seed,
        };
        let key_count = if self.lock().lacks_summary_signature {
            3
        } else {
            1
        };
        configuration.sign(&vec![SigningKey::from_seed(&[seed; 32]); key_count])
    }

    fn derive_envelope_secret(&self, epoch: Epoch) -> EnvelopeSecret {
        let seed = epoch.number() + self.lock().envelope_seed;
        EnvelopeSecret::derive(&seed.to_be_bytes().repeat(8))
    }

    fn store_upload(&self, body: &[u8]) -> HttpResponse {
        let upload = Upload::parse(body).unwrap();
        if self.lock().refused_epoch == Some(upload.epoch) {
            return build_refusal(410);
        }
        let secret = self.derive_envelope_secret(upload.epoch);
        for envelope in upload.split_envelopes() {
            let report = secret.open_envelope(upload.epoch, envelope).unwrap();
            if !report.is_empty() {
                self.mock.lock().receive_report(&report);
            }
        }
        build_response(200, upload.compute_receipt().0.into())
    }
}

impl Clock for MockRelays {
    fn read_unix_ms(&self) -> u64 {
        self.update_time();
        self.mock.read_unix_ms()
    }

    fn read_uptime_ms(&self) -> Option<u64> {
        self.read_boot_id().map(|_| self.update_time())
    }

    fn read_boot_id(&self) -> Option<u64> {
        self.lock().boot_id
    }
}

#[async_trait]
impl Transport for MockRelays {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        let (url, query) = request.url.split_once('?').unwrap_or((&request.url, ""));
        let (url, body) = (url.to_owned(), request.body.clone().unwrap_or_default());
        assert!(!url.contains("relay") || request.may_share_connection());
        let fault = {
            let mut state = self.lock();
            state.urls.push(url.clone());
            state.request_times.push(Instant::now());
            if url.ends_with(UPLOAD_PATH) {
                state.upload_queries.push(query.to_owned());
                state.uploads.push((url.clone(), body.clone()));
            }
            let fault = state.faults.pop_front_if(|(path, _)| url.ends_with(*path));
            fault.map(|(_, fault)| fault)
        };
        if let Some(Fault::Slow) = fault {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let delay = self.lock().replica_delays[usize::from(url.contains("randomness-2"))];
        if url.contains("randomness") && !delay.is_zero() {
            tokio::time::timeout(Duration::from_secs(30), tokio::time::sleep(delay)).await?;
        }
        let uplink_bytes_per_s = self.lock().uplink_bytes_per_s;
        if let Some(rate) = uplink_bytes_per_s.filter(|_| url.ends_with(UPLOAD_PATH)) {
            let transfer = tokio::time::sleep(Duration::from_secs(body.len() as u64) / rate);
            tokio::time::timeout(Duration::from_secs(30), transfer).await?;
        }
        let is_forwarded = url.contains("relay") && url.ends_with("evaluate");
        let response = match fault {
            None if is_forwarded && self.lock().refuses_evaluations => HttpResponse {
                retry_after: Some(Duration::from_secs(1)),
                ..build_response(503, Vec::new())
            },
            Some(Fault::Status(status)) => build_response(status, Vec::new()),
            Some(Fault::Refusal(status)) => build_refusal(status),
            Some(Fault::FailedHandshake) => return Err(ConnectError("reset".into()).into()),
            Some(Fault::Unreachable) => {
                tokio::time::sleep(Duration::from_secs(10)).await;
                return Err(ConnectError("timeout".into()).into());
            }
            Some(Fault::LateAcknowledgement) => {
                tokio::time::sleep(Duration::from_secs(5)).await;
                build_response(204, Vec::new())
            }
            Some(Fault::Frozen) => {
                tokio::time::sleep(Duration::from_secs(30)).await;
                return Err("timeout".into());
            }
            _ if url.ends_with(UPLOAD_PATH) => self.store_upload(&body),
            _ if url.ends_with(CONFIGURATION_PATH) => {
                self.lock().list_request_count += usize::from(query == FULL_LIST_QUERY);
                let documents = ServedDocuments::new(&[self.sign_configuration(fault)]).unwrap();
                build_response(
                    200,
                    documents.encode_response(Some(query), self.lock().features),
                )
            }
            _ => self.mock.send_request(request).await?,
        };
        let suspension = self.lock().suspension.take();
        self.lock().suspended += suspension.unwrap_or_default();
        match fault {
            Some(Fault::LostResponse) => Err("connection reset".into()),
            _ => Ok(response),
        }
    }
}

fn build_refusal(status: u16) -> HttpResponse {
    let problem_type = match status {
        410 => ProblemType::EpochClosed,
        425 => ProblemType::EpochNotStarted,
        _ => ProblemType::UploadRefused,
    };
    build_response(status, encode_problem(status, problem_type.as_uri()))
}

fn build_response(status: u16, body: Vec<u8>) -> HttpResponse {
    HttpResponse {
        status,
        retry_after: matches!(status, 429 | 503).then_some(Duration::from_secs(20)),
        body,
    }
}
