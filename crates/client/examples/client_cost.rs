//! The client's CPU time per report, without network or disk.
//!
//! `cargo run --release -p asterism-client --example client_cost`

use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use asterism_envelope::{
    CONFIGURATION_PATH, EnvelopeSecret, EpochConfiguration, SigningKey, UPLOAD_PATH, Upload,
};
use asterism_oprf::ServerKey;
use asterism_protocol::{
    CollectorConfigDocument, PublicKeyBytes, ReportStatus, Slot, encode_statuses, parse_batch,
};
use cpu_time::{ProcessTime, ThreadTime};
use parking_lot::Mutex;

const METRIC_COUNT: usize = 25;
const CLIENT_COUNT: usize = 40;
const BULK_ROW_COUNT: usize = 200_000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), TransportError> {
    for layer_count in [3, 8] {
        let attributes: Vec<_> = (0..layer_count)
            .map(|index| Attribute::new(format!("a{index}"), 30))
            .collect();
        let metrics =
            (0..METRIC_COUNT).map(|index| Metric::new(format!("m{index}"), 50, attributes.clone()));
        let urls = vec!["http://in-memory.invalid".to_string()];
        let mut config = ClientConfig::new(
            urls.clone(),
            urls,
            EpochSchedule::default(),
            metrics.collect::<Result<_, _>>()?,
        );
        config.max_send_delay = Duration::ZERO;
        let servers = Arc::new(Servers::new(&config)?);

        let print_cost = |name: &str, start: Duration, report_count: usize| {
            let cost = (servers.read_client_cpu() - start) / report_count as u32;
            println!("{layer_count} layers, {name}: {cost:.1?} per report");
        };
        let relay_config = ClientConfig {
            relay_urls: vec!["https://in-memory.invalid".into()],
            verification_key: Some(SigningKey::from_seed(&[0; 32]).to_verification_key()),
            ..config.clone()
        };
        for (path, config) in [("mixing relays", &relay_config), ("direct", &config)] {
            let clients = (0..CLIENT_COUNT)
                .map(|_| Client::open(config.clone(), servers.clone(), MemoryStore::default()));
            let clients = clients.collect::<Result<Vec<_>, _>>()?;
            for name in ["new values", "repeated values"] {
                let start = servers.read_client_cpu();
                for client in &clients {
                    for metric in &config.metrics {
                        client.record(metric.name(), &vec!["value"; layer_count])?;
                    }
                    assert_eq!(
                        client.process_pending().await.acknowledged_count,
                        METRIC_COUNT
                    );
                }
                print_cost(
                    &format!("{path}, {name}"),
                    start,
                    CLIENT_COUNT * METRIC_COUNT,
                );
            }
        }

        let measurements = Vec::from_iter((0..BULK_ROW_COUNT).map(|index| {
            let mut values = vec!["value".to_string(); layer_count - 1];
            values.push((index % 1000).to_string());
            Measurement {
                client_id: index.to_string(),
                values,
            }
        }));
        let start = servers.read_client_cpu();
        let mut submitter =
            BulkSubmitter::connect(config, servers.clone(), MemoryStore::default()).await?;
        submitter.submit("m0", &measurements).await?;
        print_cost("bulk with 1,000 distinct values", start, BULK_ROW_COUNT);
    }
    Ok(())
}

/// Evaluates randomness, acknowledges every report, and accounts for its own CPU time.
struct Servers {
    key: ServerKey,
    /// Also valid as the response to `/v1/keys`.
    config_document: Vec<u8>,
    signed_configuration: Vec<u8>,
    cpu_time: Mutex<Duration>,
}

impl Servers {
    fn new(config: &ClientConfig) -> serde_json::Result<Self> {
        let key = ServerKey::derive(&rand::random(), b"");
        let current_epoch = config.schedule.epoch_at(SystemClock.read_unix_ms());
        let config_document = serde_json::to_vec(&CollectorConfigDocument {
            named_schedules: Vec::new(),
            named_current_epochs: Vec::new(),
            retired_metric_ids: [].into(),
            epoch_origin: config.schedule.origin_s,
            epoch_length_s: config.schedule.length_s,
            grace_period_s: config.schedule.grace_period_s,
            current_epoch,
            public_keys: [(current_epoch, PublicKeyBytes(*key.public_key().as_bytes()))].into(),
            metrics: config.metrics.clone(),
        })?;
        let configuration = EpochConfiguration {
            retired_metric_ids: [].into(),
            schedule: config.schedule.into(),
            epoch: current_epoch,
            slot: Slot(0),
            revision: 0,
            randomness_key: PublicKeyBytes(*key.public_key().as_bytes()),
            envelope_key: EnvelopeSecret::derive(&[0; 32]).to_public_key(),
            metric_ids: config.metrics.iter().map(Metric::id).collect(),
        };
        Ok(Self {
            signed_configuration: configuration.sign(&[SigningKey::from_seed(&[0; 32])]),
            key,
            config_document,
            cpu_time: Mutex::default(),
        })
    }

    fn read_client_cpu(&self) -> Duration {
        ProcessTime::now().as_duration() - *self.cpu_time.lock()
    }
}

#[async_trait::async_trait]
impl Transport for Servers {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        let start = ThreadTime::now();
        let (status, body) = match (request.service, request.body) {
            _ if request.url.contains(CONFIGURATION_PATH) => {
                (200, self.signed_configuration.clone())
            }
            (_, Some(body)) if request.url.ends_with(UPLOAD_PATH) => {
                (200, Upload::parse(&body)?.compute_receipt().0.into())
            }
            (_, None) => (200, self.config_document.clone()),
            (Service::Randomness, Some(body)) => (200, self.key.evaluate_without_proof(&body)?),
            (Service::Collector, Some(body)) if request.url.ends_with("/batch") => (
                200,
                encode_statuses(&vec![ReportStatus::Accepted; parse_batch(&body)?.count()]),
            ),
            (Service::Collector, Some(_)) => (204, Vec::new()),
        };
        *self.cpu_time.lock() += start.elapsed();
        Ok(HttpResponse {
            status,
            retry_after: None,
            body,
        })
    }
}
