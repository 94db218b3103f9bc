//! Sessions of the shipped client itself, as the reference for the simulated ones.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use asterism_client::{
    Client, ClientConfig, HttpRequest, HttpResponse, HttpTransport, MemoryStore, Service,
    Transport, TransportError,
};
use asterism_deployment::{ClusterFile, ListenerKind, StatusError};
use asterism_oprf::ELEMENT_SIZE_BYTES;
use asterism_protocol::CollectorConfigDocument;
use async_trait::async_trait;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::fleet::Fleet;
use super::summary::Statistics;
use crate::Progress;
use crate::workload::{Measurement, Workload};

/// What a client records after this fraction of an epoch may count in the next one.
const RECORDING_FRACTION: f64 = 161.0 / 168.0;

pub(super) struct RealClients {
    config: ClientConfig,
    /// By client. The lock keeps the sessions of one client in order.
    stores: Vec<tokio::sync::Mutex<MemoryStore>>,
}

impl RealClients {
    pub fn new(
        cluster: &ClusterFile,
        collector_config: &CollectorConfigDocument,
        workload: &Workload,
    ) -> Result<Self> {
        let mut config = ClientConfig::with_relays(
            cluster.relay_urls.clone(),
            (cluster.verification_key).context("cluster.json has no verification_key")?,
            cluster.randomness_urls.clone(),
            collector_config.schedule(),
            workload.schema.metrics.clone(),
        );
        config.named_schedules = collector_config.named_schedules.clone();
        let kinds = [ListenerKind::Relay, ListenerKind::Randomness];
        let certificates = kinds.map(|kind| cluster.get_ca_certificate(kind).unwrap_or_default());
        config.root_certificates = Some(certificates.concat()).filter(|pem| !pem.is_empty());
        let stores = (0..workload.client_count)
            .map(|_| Default::default())
            .collect();
        Ok(Self { config, stores })
    }

    /// Starts the application, records the day's measurements, flushes them and exits.
    pub async fn run_session(
        &self,
        fleet: &Fleet,
        measurements: &[Measurement],
        statistics: &Statistics,
    ) -> Result<()> {
        let store = self.stores[measurements[0].client as usize].lock().await;
        let (client, transport) = self.open_client(store.clone())?;
        for measurement in measurements {
            record_measurement(&client, &fleet.workload, measurement)?;
        }
        let duration = fleet.options.stall_timeout();
        (timeout(duration, client.flush()).await)
            .with_context(|| format!("a client has pending reports after {duration:?}"))?;
        transport.finish_session(statistics);
        Ok(())
    }

    /// Runs one thread's part of the clients until the end of the fleet's epoch.
    pub async fn run_all_day(
        &self,
        fleet: &Fleet,
        thread_index: usize,
        progress: &Progress,
        statistics: &Statistics,
    ) -> Result<()> {
        let clients = (0..fleet.workload.client_count)
            .skip(thread_index)
            .step_by(fleet.options.thread_count);
        let applications =
            clients.map(|client| self.run_application(fleet, client, progress, statistics));
        let duration =
            Duration::from_secs(self.config.schedule.length_s) + fleet.options.stall_timeout();
        let result = timeout(duration, try_join_all(applications)).await;
        result
            .context("a client has pending reports after the end of its epoch")?
            .map(drop)
    }

    /// Records each measurement at a random time, and leaves the sessions to the client's schedule.
    async fn run_application(
        &self,
        fleet: &Fleet,
        client_index: u64,
        progress: &Progress,
        statistics: &Statistics,
    ) -> Result<()> {
        let (workload, day_count) = (&fleet.workload, fleet.options.get_day_count());
        let start_time = UNIX_EPOCH + fleet.start_unix_time.unwrap_or_default();
        let read_elapsed = || start_time.elapsed().unwrap_or_default();
        let length = Duration::from_secs(self.config.schedule.length_s);
        let draw_time = || length.mul_f64(rand::random_range(0.0..RECORDING_FRACTION));
        let indexes = Vec::from_iter(
            (0..day_count).flat_map(|day| workload.list_session_reports(client_index, day)),
        );
        let mut times = Vec::from_iter(indexes.iter().map(|_| draw_time()));
        times.sort();
        let mut recordings = times.into_iter().zip(indexes).peekable();
        // A client that has run since the previous epoch has its first session at a random time.
        sleep(draw_time() / day_count as u32).await;
        let (client, transport) = self.open_client(MemoryStore::default())?;
        loop {
            while let Some((_, index)) = recordings.next_if(|&(time, _)| time <= read_elapsed()) {
                record_measurement(&client, workload, &workload.get_measurement(index, 0))?;
            }
            let pass_time = Instant::now();
            let pass = client.process_pending().await;
            transport.finish_session(statistics);
            if let report_count @ 1.. = pass.acknowledged_count as u64 {
                progress.add_acknowledged(report_count);
                statistics.record_session(report_count, read_elapsed(), pass_time.elapsed());
            }
            let delay = match recordings.peek() {
                Some((time, _)) => time.saturating_sub(read_elapsed()).min(pass.next_delay),
                None if client.count_pending() > 0 => pass.next_delay,
                None => return Ok(()),
            };
            sleep(delay).await;
        }
    }

    fn open_client(&self, store: MemoryStore) -> Result<(Client, Arc<RecordingTransport>)> {
        let transport = Arc::new(RecordingTransport {
            root_certificates: self.config.root_certificates.clone(),
            ..Default::default()
        });
        Ok((
            Client::open(self.config.clone(), transport.clone(), store)?,
            transport,
        ))
    }
}

fn record_measurement(
    client: &Client,
    workload: &Workload,
    measurement: &Measurement,
) -> Result<()> {
    let prefix = workload.list_prefixes(measurement).last();
    let values = workload
        .schema
        .format_prefix(prefix.expect("a metric has an attribute"));
    Ok(client.record(
        workload.schema.metrics[measurement.metric_index].name(),
        &values,
    )?)
}

#[derive(Default)]
struct RecordingTransport {
    root_certificates: Option<String>,
    /// Holds the connections of the current session.
    http: Mutex<Option<HttpTransport>>,
    requests: Mutex<Vec<RecordedRequest>>,
}

struct RecordedRequest {
    service: Service,
    /// The OPRF inputs.
    input_count: usize,
    failure: Option<String>,
}

impl RecordingTransport {
    /// Closes the connections, as the hours between two sessions would, and counts the requests.
    fn finish_session(&self, statistics: &Statistics) {
        self.http.lock().take();
        for request in self.requests.lock().drain(..) {
            let mut traffic = match request.service {
                Service::Randomness => statistics.randomness.borrow_mut(),
                Service::Collector => statistics.relays.borrow_mut(),
            };
            traffic.request_count += 1;
            if request.failure.is_some() {
                traffic.failure_count += 1;
                traffic.last_error = request.failure;
            } else {
                statistics.samples.borrow_mut().evaluation_count += request.input_count as u64;
            }
        }
    }

    fn open_transport(&self) -> Result<HttpTransport, TransportError> {
        let mut http = self.http.lock();
        let transport = match (http.take(), &self.root_certificates) {
            (Some(transport), _) => transport,
            (None, Some(pem)) => HttpTransport::with_root_certificates(pem.as_bytes())?,
            (None, None) => HttpTransport::new()?,
        };
        Ok(http.insert(transport).clone())
    }
}

#[async_trait]
impl Transport for RecordingTransport {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        let elements = (request.body.as_ref()).filter(|_| request.url.contains("/evaluate"));
        let index = {
            let mut requests = self.requests.lock();
            requests.push(RecordedRequest {
                service: request.service,
                input_count: elements.map_or(0, |body| body.len() / ELEMENT_SIZE_BYTES - 1),
                failure: Some("the client cancelled the request".to_owned()),
            });
            requests.len() - 1
        };
        let result = self.open_transport()?.send_request(request).await;
        self.requests.lock()[index].failure = match &result {
            Ok(response) if response.status == 200 => None,
            Ok(response) => Some(StatusError::new(response.status, &response.body).to_string()),
            Err(error) => Some(error.to_string()),
        };
        result
    }
}
