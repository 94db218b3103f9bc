//! A collector, a randomness service and a clock in memory. The cryptography is real.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use asterism_client::{
    Client, ClientConfig, Clock, HttpRequest, HttpResponse, MemoryStore, StateStore, Transport,
    TransportError,
};
use asterism_oprf::ServerKey;
use asterism_protocol::*;
use async_trait::async_trait;
use parking_lot::{Mutex, MutexGuard};

pub const DAY_MS: i64 = 86_400_000;
pub const VALUES: [&str; 2] = ["8-30d", "es-MX"];

pub struct Mock(Mutex<MockState>);

#[derive(Default)]
pub struct MockState {
    pub true_ms: u64,
    pub schedule: EpochSchedule,
    /// The mode of every metric.
    pub mode: Mode,
    pub client_clock_error_ms: i64,
    /// Seeds of the key that evaluates, the key in `/v1/keys`, and the key in `/v1/config`.
    pub key_seeds: [u8; 3],
    /// How far the clock of each randomness replica is behind, in `/v1/keys`.
    pub replica_lags_ms: [u64; 2],
    /// For how long the replicas keep a key after its epoch.
    pub destruction_delay_ms: u64,
    /// Statuses for the next reports. 0 saves the report and loses the response.
    pub report_statuses: VecDeque<u16>,
    /// Statuses with which a proxy answers the next requests for reports.
    pub proxy_statuses: VecDeque<u16>,
    /// The collector lists these beside `m0` to `m24`.
    pub extra_metrics: Vec<Metric>,
    /// The collector neither lists nor accepts this metric.
    pub unregistered_metric: Option<Metric>,
    /// Replaces the report's epoch in a refusal.
    pub closed_epoch: Option<Epoch>,
    pub request_count: usize,
    pub evaluation_statuses: VecDeque<u16>,
    /// Requests whose URL contains this fail.
    pub unreachable_pattern: Option<&'static str>,
    pub evaluation_sizes: Vec<usize>,
    /// Every report that arrived, with its time.
    pub attempts: Vec<(u64, Vec<u8>)>,
    /// The distinct saved reports.
    pub reports: Vec<Vec<u8>>,
}

/// Metrics `m0` to `m24`, without send delay.
pub fn create_config() -> ClientConfig {
    create_config_with_mode(Mode::AllValues)
}

pub fn create_config_with_mode(mode: Mode) -> ClientConfig {
    let attributes = vec![
        Attribute::new("install_age", 8),
        Attribute::new("locale", 8),
    ];
    let metrics =
        (0..25).map(|index| Metric::new(format!("m{index}"), 50, attributes.clone()).unwrap());
    let metrics = metrics.map(|metric| metric.with_mode(mode).unwrap());
    let build_urls = |name| {
        vec![
            format!("http://{name}-1.invalid"),
            format!("http://{name}-2.invalid/"),
        ]
    };
    let config = ClientConfig::new(
        build_urls("collector"),
        build_urls("randomness"),
        EpochSchedule::default(),
        metrics.collect(),
    );
    ClientConfig {
        max_send_delay: Duration::ZERO,
        ..config
    }
}

impl Mock {
    /// Starts one day into epoch 100.
    pub fn new() -> Arc<Self> {
        let true_ms = EpochSchedule::default().start_ms(Epoch::new(100)) + DAY_MS as u64;
        Arc::new(Self(Mutex::new(MockState {
            true_ms,
            ..MockState::default()
        })))
    }

    pub fn lock(&self) -> MutexGuard<'_, MockState> {
        self.0.lock()
    }

    pub fn advance_time(&self, duration_ms: i64) {
        self.lock().true_ms += duration_ms as u64;
    }

    pub fn open_client(
        self: &Arc<Self>,
        config: ClientConfig,
        store: impl StateStore + 'static,
    ) -> Client {
        Client::open(config, self.clone(), store)
            .unwrap()
            .with_clock(self.clone())
    }

    pub fn create_client(self: &Arc<Self>) -> Client {
        self.open_client(create_config(), MemoryStore::default())
    }

    /// Runs `client` in virtual time until nothing is pending.
    pub async fn drain_client(&self, client: &Client) {
        for _ in 0..2000 {
            let progress = client.process_pending().await;
            if client.count_pending() == 0 {
                return;
            }
            self.advance_time(progress.next_delay.as_millis() as i64);
        }
        panic!("{} measurements are still pending", client.count_pending());
    }

    /// Runs `client` for `duration_ms` of virtual time.
    pub async fn run_session(&self, client: &Client, duration_ms: i64) {
        let mut remaining_ms = duration_ms;
        while remaining_ms > 0 {
            let delay_ms = client.process_pending().await.next_delay.as_millis() as i64;
            self.advance_time(delay_ms.min(remaining_ms));
            remaining_ms -= delay_ms;
        }
    }

    pub async fn deliver_values(&self, client: &Client, values: [&str; 2]) {
        client.record("m0", &values).unwrap();
        self.drain_client(client).await;
    }

    pub fn list_epochs(&self) -> Vec<u32> {
        self.lock()
            .reports
            .iter()
            .map(|report| Header::parse(report).unwrap().epoch.number())
            .collect()
    }

    /// Decrypts the saved reports of `m0` that contain `values`, and returns their layers' shares.
    pub fn extract_shares(&self, values: [&str; 2]) -> Vec<[Option<Vec<u8>>; 2]> {
        let metric = &create_config_with_mode(self.lock().mode).metrics[0];
        self.lock()
            .reports
            .iter()
            .cloned()
            .filter_map(|report| open_report(metric, values, report))
            .collect()
    }

    pub fn extract_share_flags(&self, values: [&str; 2]) -> Vec<[bool; 2]> {
        self.extract_shares(values)
            .into_iter()
            .map(|shares| shares.map(|share| share.is_some()))
            .collect()
    }
}

impl Clock for Mock {
    fn read_unix_ms(&self) -> u64 {
        let state = self.lock();
        state
            .true_ms
            .saturating_add_signed(state.client_clock_error_ms)
    }

    fn read_uptime_ms(&self) -> Option<u64> {
        Some(self.lock().true_ms)
    }
}

#[async_trait]
impl Transport for Mock {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        let mut state = self.lock();
        state.request_count += 1;
        if state
            .unreachable_pattern
            .is_some_and(|pattern| request.url.contains(pattern))
        {
            return Err("connection refused".into());
        }
        let (_, path) = request.url.split_once("/v1/").unwrap();
        let lag_ms = match path {
            "keys" => state.replica_lags_ms[usize::from(request.url.contains("randomness-2"))],
            _ => 0,
        };
        match state.handle_request(path, &request.body.unwrap_or_default(), lag_ms) {
            (0, _) => Err("connection reset".into()),
            (status, body) => {
                let retry_after = matches!(status, 429 | 503).then_some(Duration::from_secs(20));
                Ok(HttpResponse {
                    status,
                    retry_after,
                    body,
                })
            }
        }
    }
}

impl MockState {
    fn handle_request(&mut self, path: &str, body: &[u8], lag_ms: u64) -> (u16, Vec<u8>) {
        if path.starts_with("reports")
            && let Some(status) = self.proxy_statuses.pop_front()
        {
            return (status, encode_problem(status, "about:blank"));
        }
        let schedule = self.schedule;
        let current_epoch = schedule.epoch_at(self.true_ms - lag_ms);
        let list_keys = |seed| {
            [(
                current_epoch,
                PublicKeyBytes(*derive_key(seed, current_epoch).public_key().as_bytes()),
            )]
            .into()
        };
        match path {
            "keys" => {
                let document = KeysDocument {
                    current_epoch,
                    oldest_key_epoch: (self.destruction_delay_ms > 0)
                        .then(|| schedule.epoch_at(self.true_ms - self.destruction_delay_ms)),
                    public_keys: list_keys(self.key_seeds[1]),
                    unix_time_s: Some((self.true_ms - lag_ms) / 1000),
                    ..KeysDocument::default()
                };
                (200, serde_json::to_vec(&document).unwrap())
            }
            "config" => {
                let mut metrics = create_config_with_mode(self.mode).metrics;
                metrics.extend(self.extra_metrics.clone());
                metrics.retain(|metric| Some(metric) != self.unregistered_metric.as_ref());
                let document = CollectorConfigDocument {
                    named_schedules: Vec::new(),
                    named_current_epochs: Vec::new(),
                    retired_metric_ids: [].into(),
                    epoch_origin: schedule.origin_s,
                    epoch_length_s: schedule.length_s,
                    grace_period_s: schedule.grace_period_s,
                    current_epoch,
                    public_keys: list_keys(self.key_seeds[2]),
                    metrics,
                };
                (200, serde_json::to_vec(&document).unwrap())
            }
            "reports" => {
                let status = self.receive_report(body);
                let problem_type = match status {
                    400 => ProblemType::MalformedReport,
                    410 => ProblemType::EpochClosed,
                    422 => ProblemType::UnknownMetric,
                    _ => return (status, Vec::new()),
                };
                let epoch = self
                    .closed_epoch
                    .unwrap_or(Header::parse(body).unwrap().epoch);
                let problem = serde_json::json!({ "type": problem_type.as_uri(), "epoch": epoch });
                (status, problem.to_string().into())
            }
            "reports/batch" => {
                let reports = parse_batch(body).unwrap();
                (
                    200,
                    reports
                        .flat_map(|report| self.receive_report(report).to_be_bytes())
                        .collect(),
                )
            }
            _ if path != format!("epochs/{current_epoch}/evaluate?proof=none") => (410, Vec::new()),
            _ => {
                self.evaluation_sizes.push(body.len() / 32 - 1);
                let response =
                    derive_key(self.key_seeds[0], current_epoch).evaluate_without_proof(body);
                (
                    self.evaluation_statuses.pop_front().unwrap_or(200),
                    response.unwrap(),
                )
            }
        }
    }

    pub fn receive_report(&mut self, report: &[u8]) -> u16 {
        let header = Header::parse(report).unwrap();
        let default_status = match &self.unregistered_metric {
            Some(metric) if metric.id() == header.metric_id => 422,
            _ if self.schedule.close_ms(header.epoch) <= self.true_ms => 410,
            _ => 204,
        };
        let status = self.report_statuses.pop_front().unwrap_or(default_status);
        self.attempts.push((self.true_ms, report.to_vec()));
        if matches!(status, 0 | 204) && !self.reports.iter().any(|saved| saved == report) {
            self.reports.push(report.to_vec());
        }
        status
    }
}

/// Returns the shares of `report`'s layers, if it is one of `metric` with `values`.
pub fn open_report(
    metric: &Metric,
    values: [&str; 2],
    mut report: Vec<u8>,
) -> Option<[Option<Vec<u8>>; 2]> {
    let epoch = Header::parse(&report).unwrap().epoch;
    let (mut context, mut layer) = split_report(&mut report).unwrap();
    let mut shares = [None, None];
    for (index, share) in shares.iter_mut().enumerate() {
        let input = build_oprf_input(metric, epoch, &values[..=index]).unwrap();
        let randomness = derive_key(0, epoch).evaluate_input(&input).unwrap();
        let secrets = LayerSecrets::derive(
            metric,
            epoch,
            index,
            context.parent_tag(),
            values[index],
            &randomness,
        )
        .unwrap();
        *share = metric
            .layout()
            .has_share(layer)
            .then(|| layer[TAG_SIZE_BYTES..][..SHARE_SIZE_BYTES].to_vec());
        let cipher = LayerCipher::new(&secrets.derive_key());
        layer = cipher
            .open_layer(
                &mut context,
                layer,
                values[index].as_bytes(),
                &metric.layer_formats()[index],
            )
            .ok()?;
    }
    Some(shares)
}

pub fn derive_key(seed: u8, epoch: Epoch) -> ServerKey {
    ServerKey::derive(&[seed; 32], &epoch.number().to_be_bytes())
}

pub fn encode_problem(status: u16, type_uri: &str) -> Vec<u8> {
    let detail = "epoch 100 is closed";
    let problem = serde_json::json!({ "type": type_uri, "status": status, "detail": detail });
    problem.to_string().into()
}

/// Returns a temporary copy of a store in `tests/data`, which an earlier release wrote in epoch 100.
pub fn copy_fixture(name: &str) -> tempfile::TempDir {
    let source = std::path::Path::new("tests/data").join(name);
    let directory = tempfile::tempdir().unwrap();
    for path in ["lock", "state", "segments/0"] {
        if source.join(path).exists() {
            let target = directory.path().join(path);
            std::fs::create_dir_all(target.parent().unwrap()).unwrap();
            std::fs::copy(source.join(path), target).unwrap();
        }
    }
    directory
}
