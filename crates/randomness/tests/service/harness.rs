//! Replicas on loopback sockets and real files, with clocks that tests can set.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use asterism_http::{Listener, ListenerConfig};
use asterism_oprf::{BlindedBatch, Output, PublicKey};
use asterism_protocol::{EpochSchedule, KeysDocument};
use asterism_randomness::{
    Clock, ClockReading, RandomnessConfig, RandomnessError, ReplicaPaths, Seeding, Server,
    SystemClock, initialize_replicas,
};
use prometheus_client::registry::Registry;
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

pub struct TestReplica {
    pub config: RandomnessConfig,
    pub data_directory: PathBuf,
    clock: Arc<OffsetClock>,
    listeners: Option<[Listener; 2]>,
    task: Option<(CancellationToken, JoinHandle<Result<(), RandomnessError>>)>,
    _directory: TempDir,
}

/// Initializes stopped replicas of a service that is one day into epoch 100.
pub fn create_replicas<const COUNT: usize>() -> [TestReplica; COUNT] {
    create_replicas_with_seeding(Seeding::AtInitialization)
}

pub fn create_replicas_with_seeding<const COUNT: usize>(seeding: Seeding) -> [TestReplica; COUNT] {
    let origin_s = SystemClock.read_time().wall_ms / 1000 - 701 * 86_400;
    let schedule = EpochSchedule {
        origin_s,
        ..EpochSchedule::default()
    };
    let mut replicas: [_; COUNT] = std::array::from_fn(|_| TestReplica::new(schedule));
    let admin_urls = replicas.each_ref().map(TestReplica::get_admin_url);
    for (index, replica) in replicas.iter_mut().enumerate() {
        replica.config.peer_urls = admin_urls.to_vec();
        replica.config.peer_urls.remove(index);
    }
    initialize_replicas(
        &replicas.each_ref().map(TestReplica::get_paths),
        &schedule,
        seeding,
    )
    .unwrap();
    replicas
}

pub fn create_http_client() -> reqwest::Client {
    reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()
        .unwrap()
}

impl TestReplica {
    fn new(schedule: EpochSchedule) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let listeners =
            [(); 2].map(|()| Listener::bind(&ListenerConfig::new("127.0.0.1:0")).unwrap());
        let [public, admin] = listeners
            .each_ref()
            .map(|listener| ListenerConfig::new(listener.local_address().to_string()));
        let mut config = RandomnessConfig::new(public, admin, schedule);
        config.resolve_paths(directory.path());
        Self {
            config,
            data_directory: directory.path().join("data"),
            clock: Arc::default(),
            listeners: Some(listeners),
            task: None,
            _directory: directory,
        }
    }

    pub fn get_paths(&self) -> ReplicaPaths {
        ReplicaPaths {
            data_directory: self.data_directory.clone(),
            secret_path: self.config.secret_path.clone(),
        }
    }

    pub fn get_admin_url(&self) -> String {
        format!("http://{}", self.config.admin_listener.address)
    }

    pub fn build_url(&self, path: &str) -> String {
        format!("http://{}{path}", self.config.listener.address)
    }

    pub fn set_clock_offset(&self, weeks: i64) {
        self.clock.offset_ms.store(weeks * 7 * 86_400_000, Relaxed);
    }

    pub fn set_clock(&self, unix_ms: u64) {
        let offset_ms = unix_ms.wrapping_sub(SystemClock.read_time().wall_ms);
        self.clock.offset_ms.store(offset_ms.cast_signed(), Relaxed);
    }

    pub fn start_server(&mut self) {
        let config = self.config.clone();
        let [listener, admin_listener] = self.listeners.take().unwrap_or_else(|| {
            [&config.listener, &config.admin_listener].map(|config| Listener::bind(config).unwrap())
        });
        let server = Server {
            config,
            listener,
            admin_listener,
            clock: self.clock.clone(),
        };
        let (shutdown, data_directory) = (CancellationToken::new(), self.data_directory.clone());
        let token = shutdown.clone();
        let task = tokio::spawn(async move {
            server
                .run(&data_directory, Registry::with_prefix("asterism"), token)
                .await
        });
        self.task = Some((shutdown, task));
    }

    pub async fn stop_server(&mut self) {
        let (shutdown, task) = self.task.take().unwrap();
        shutdown.cancel();
        task.await.unwrap().unwrap();
    }

    /// Returns the error with which the server refuses to start.
    pub async fn fetch_start_error(&mut self) -> String {
        self.start_server();
        let task = tokio::time::timeout(Duration::from_secs(30), self.task.take().unwrap().1);
        task.await.unwrap().unwrap().unwrap_err().to_string()
    }

    pub async fn wait_for_health(&self, expected_status: u16) {
        let poll = async {
            while self.send_get("/healthz").await.status() != expected_status {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), poll)
            .await
            .unwrap();
    }

    pub async fn send_get(&self, path: &str) -> reqwest::Response {
        create_http_client()
            .get(self.build_url(path))
            .send()
            .await
            .unwrap()
    }

    pub async fn fetch_keys(&self) -> KeysDocument {
        self.send_get("/v1/keys").await.json().await.unwrap()
    }

    /// A replica whose first poll of its peers timed out lists future keys only after a later poll.
    pub async fn wait_for_future_keys(&self) {
        let poll = async {
            while self.fetch_keys().await.public_keys.len() < 2 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), poll)
            .await
            .unwrap();
    }

    pub fn build_evaluation(&self, epoch: u64, body: &[u8]) -> reqwest::RequestBuilder {
        create_http_client()
            .post(self.build_url(&format!("/v1/epochs/{epoch}/evaluate")))
            .body(body.to_vec())
    }

    /// Returns the verified output for a fixed input in the replica's current epoch.
    pub async fn fetch_output(&self) -> Output {
        self.wait_for_health(200).await;
        let keys = self.fetch_keys().await;
        let key = PublicKey::from_bytes(&keys.public_keys[&keys.current_epoch].0).unwrap();
        let batch = BlindedBatch::new(["es-MX"], &mut rand::rng()).unwrap();
        let request = self.build_evaluation(keys.current_epoch.number().into(), batch.request());
        let response = request.send().await.unwrap().bytes().await.unwrap();
        let elements = &response[..batch.request().len()];
        batch.finalize(&key, elements).unwrap().remove(0)
    }
}

#[derive(Default)]
struct OffsetClock {
    offset_ms: AtomicI64,
}

impl Clock for OffsetClock {
    fn read_time(&self) -> ClockReading {
        let reading = SystemClock.read_time();
        ClockReading {
            wall_ms: reading
                .wall_ms
                .saturating_add_signed(self.offset_ms.load(Relaxed)),
            ..reading
        }
    }
}
