//! Instances of the Rust client, each with its own secret, and a record of what they sent.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use asterism_client::{
    Client, ClientConfig, Clock, HttpRequest, HttpResponse, HttpTransport, MemoryStore, Transport,
    TransportError,
};
use asterism_envelope::{UPLOAD_PATH, Upload};
use asterism_protocol::{Epoch, Header};
use futures::{StreamExt, stream};
use tokio::time::timeout;

use super::{METRIC_NAME, TIMEOUT, TestCluster, read_unix_ms};

const CONCURRENT_CLIENT_COUNT: usize = 32;

#[derive(Clone)]
pub struct Fleet {
    config: ClientConfig,
    transport: Arc<RecordingTransport>,
    clock: Arc<OffsetClock>,
}

/// A report that a collector has acknowledged.
#[derive(Clone)]
pub struct SentReport {
    pub url: String,
    pub bytes: Vec<u8>,
}

impl Fleet {
    pub async fn new(cluster: &TestCluster) -> Self {
        let (file, document) = (cluster.load_file(), cluster.get_collector_config().await);
        let mut config = ClientConfig::new(
            file.collector_urls,
            file.randomness_urls,
            document.schedule(),
            document.metrics,
        );
        config.max_send_delay = Duration::ZERO;
        Self::from_config(cluster, config)
    }

    pub fn from_config(cluster: &TestCluster, config: ClientConfig) -> Self {
        let transport = RecordingTransport {
            inner: cluster.create_http_client().into(),
            reports: Mutex::default(),
            epochs: Mutex::default(),
        };
        Self {
            config,
            transport: Arc::new(transport),
            clock: Arc::default(),
        }
    }

    pub fn create_clients(&self, client_count: u64) -> Vec<Client> {
        let open_client = |_| {
            Client::open(
                self.config.clone(),
                self.transport.clone(),
                MemoryStore::default(),
            )
            .unwrap()
            .with_clock(self.clock.clone())
        };
        (0..client_count).map(open_client).collect()
    }

    /// Makes `client_count` new clients report `path` once.
    pub async fn report_once(&self, path: &str, client_count: u64) {
        Self::send_reports(&self.create_clients(client_count), path).await;
    }

    /// Makes each client report the slash-separated values of `path`, until it is acknowledged.
    pub async fn send_reports(clients: &[Client], path: &str) {
        let values: Vec<_> = path.split('/').collect();
        let deliveries =
            stream::iter(clients).for_each_concurrent(CONCURRENT_CLIENT_COUNT, |client| {
                client.record(METRIC_NAME, &values).unwrap();
                client.flush()
            });
        timeout(TIMEOUT, deliveries)
            .await
            .expect("every report is acknowledged");
    }

    pub fn advance_clocks(&self, duration: Duration) {
        self.clock
            .offset_ms
            .fetch_add(duration.as_millis() as u64, Ordering::Relaxed);
    }

    pub fn list_reports(&self) -> Vec<SentReport> {
        self.transport.reports.lock().unwrap().clone()
    }

    /// Returns the epoch of each report or upload that was acknowledged since the last call.
    pub fn take_acknowledged_epochs(&self) -> Vec<Epoch> {
        std::mem::take(&mut self.transport.epochs.lock().unwrap())
    }

    pub fn count_reports(&self) -> usize {
        self.transport.reports.lock().unwrap().len()
    }
}

struct RecordingTransport {
    inner: HttpTransport,
    reports: Mutex<Vec<SentReport>>,
    epochs: Mutex<Vec<Epoch>>,
}

#[async_trait::async_trait]
impl Transport for RecordingTransport {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        let response = self.inner.send_request(request.clone()).await?;
        let epoch = match (response.status, &request.body) {
            (204, Some(report)) => Some(Header::parse(report).unwrap().epoch),
            (200, Some(upload)) if request.url.contains(UPLOAD_PATH) => {
                Some(Upload::parse(upload).unwrap().epoch)
            }
            _ => None,
        };
        self.epochs.lock().unwrap().extend(epoch);
        if let (204, Some(bytes)) = (response.status, request.body) {
            self.reports.lock().unwrap().push(SentReport {
                url: request.url,
                bytes,
            });
        }
        Ok(response)
    }
}

#[derive(Default)]
struct OffsetClock {
    offset_ms: AtomicU64,
}

impl Clock for OffsetClock {
    fn read_unix_ms(&self) -> u64 {
        read_unix_ms() + self.offset_ms.load(Ordering::Relaxed)
    }
}
