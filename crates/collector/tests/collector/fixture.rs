//! A running collector, and reports for it.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use asterism_cluster_api::{ClusterView, IntakeOutcome};
use asterism_collector::{CollectorConfig, RunningCollector, start_collector};
use asterism_http::ListenerConfig;
use asterism_protocol::{
    Attribute, ClientSecret, Epoch, Header, LayerSecrets, Metric, Share, Slot, Tag,
    append_to_batch, decode_statuses, seal_report,
};
use asterism_shard::{LocalShards, ShardId, ShardQuery, ShardResponse};
use asterism_storage::MemoryDisk;
use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use prometheus_client::registry::Registry;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::NamedTempFile;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::mock_cluster::{EPOCH, HASH_KEY, MockCluster, Shards};

pub const THRESHOLD: u64 = 3;
pub const SHARD_COUNT: u16 = 3;
pub const GRACE_EPOCH: Epoch = Epoch::new(EPOCH.number() - 1);
pub const SUBMITTER_TOKEN: &str = "submitter-0123456789abcdef";
pub const RELAY_TOKEN: &str = "relay-0123456789abcdef";

/// The first two are registered at the start.
pub static METRICS: LazyLock<[Metric; 3]> = LazyLock::new(|| {
    let attributes = ["age", "locale", "count"].map(|name| Attribute::new(name, 30));
    ["first", "second", "late"]
        .map(|name| Metric::new(name, THRESHOLD as u16, attributes.to_vec()).unwrap())
});

pub struct Fixture {
    pub cluster: Arc<MockCluster<ScriptedShards>>,
    pub collector: RunningCollector,
    pub shutdown: CancellationToken,
    pub client: reqwest::Client,
    config: CollectorConfig,
    disk: Arc<MemoryDisk>,
    registry: Registry,
    _token_files: [NamedTempFile; 2],
}

impl Fixture {
    pub fn start() -> Self {
        Self::start_with_config(CollectorConfig::default())
    }

    pub fn start_with_config(config: CollectorConfig) -> Self {
        let token_files = [SUBMITTER_TOKEN, RELAY_TOKEN].map(write_temporary_file);
        let config = CollectorConfig {
            submitter_tokens_path: token_files[0].path().into(),
            relay_tokens_path: token_files[1].path().into(),
            listener: ListenerConfig::new("127.0.0.1:0"),
            max_threads: Some(2),
            ..config
        };
        let cluster = MockCluster::new(
            ScriptedShards::default(),
            SHARD_COUNT,
            METRICS[..2].to_vec(),
        );
        let (mut registry, shutdown) = (Registry::default(), CancellationToken::new());
        let disk = Arc::new(MemoryDisk::new(0));
        let collector = start_collector(
            config.clone(),
            cluster.clone(),
            disk.clone(),
            &mut registry,
            shutdown.clone(),
        )
        .unwrap();
        Self {
            cluster,
            collector,
            shutdown,
            client: Self::create_client(),
            config,
            disk,
            registry,
            _token_files: token_files,
        }
    }

    /// Replaces the collector with a new one for the same cluster.
    pub fn restart_collector(&mut self) {
        std::mem::take(&mut self.shutdown).cancel();
        self.registry = Registry::default();
        let (config, shutdown) = (self.config.clone(), self.shutdown.clone());
        self.collector = start_collector(
            config,
            self.cluster.clone(),
            self.disk.clone(),
            &mut self.registry,
            shutdown,
        )
        .unwrap();
    }

    pub fn create_client() -> reqwest::Client {
        asterism_http::upstream::build_client(&[], None, Duration::from_secs(60)).unwrap()
    }

    pub fn build_url(&self, path: &str) -> String {
        format!("{}{path}", self.collector.url())
    }

    pub async fn get_path(&self, path: &str) -> reqwest::Response {
        self.client.get(self.build_url(path)).send().await.unwrap()
    }

    /// Posts as a submitter.
    pub fn post_body(
        &self,
        path: &str,
        body: Vec<u8>,
    ) -> impl Future<Output = reqwest::Response> + use<> {
        let request = self
            .client
            .post(self.build_url(path))
            .bearer_auth(SUBMITTER_TOKEN)
            .body(body);
        async { request.send().await.unwrap() }
    }

    pub fn post_report(&self, report: Vec<u8>) -> impl Future<Output = u16> + use<> {
        let response = self.post_body("/v1/reports", report);
        async { response.await.status().as_u16() }
    }

    pub async fn post_batch(&self, reports: &[Vec<u8>]) -> Vec<u16> {
        let response = self
            .post_body("/v1/reports/batch", encode_batch(reports))
            .await;
        assert_eq!(response.status(), 200);
        let statuses = decode_statuses(&response.bytes().await.unwrap(), reports.len()).unwrap();
        statuses.into_iter().map(|status| status.code()).collect()
    }

    pub fn update_view(&self, update: impl FnOnce(&mut ClusterView)) {
        self.cluster
            .view
            .send_modify(|view| update(Arc::make_mut(view)));
    }

    pub fn count_accepted_reports(&self) -> u64 {
        let shards = self.cluster.shards.lock_epoch(EPOCH);
        shards.sum_counters().accepted
    }

    /// Returns 0 for a series that does not exist yet.
    pub fn read_metric(&self, series: &str) -> u64 {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry).unwrap();
        let prefix = format!("collector_{series} ");
        text.lines()
            .find_map(|line| line.strip_prefix(&prefix))
            .map_or(0, |value| value.parse().unwrap())
    }

    pub async fn wait_for_metric(&self, series: &str, expected_value: u64) {
        wait_until(async || self.read_metric(series) == expected_value).await;
    }
}

#[derive(Default)]
pub struct ScriptedShards {
    epochs: Mutex<BTreeMap<Epoch, LocalShards>>,
    /// Outcomes that replace the commit.
    pub outcomes: Mutex<BTreeMap<Epoch, IntakeOutcome>>,
    /// Commits wait while this is true.
    pub is_paused: watch::Sender<bool>,
    pub is_feed_down: Mutex<bool>,
    /// Replaces the sealed sizes of each shard of an epoch.
    pub sealed_sizes: Mutex<BTreeMap<Epoch, Vec<u64>>>,
}

impl ScriptedShards {
    pub fn lock_epoch(&self, epoch: Epoch) -> MappedMutexGuard<'_, LocalShards> {
        MutexGuard::map(self.epochs.lock(), |epochs| {
            epochs
                .entry(epoch)
                .or_insert_with(|| LocalShards::new(epoch, SHARD_COUNT, HASH_KEY))
        })
    }
}

impl Shards for ScriptedShards {
    async fn commit_intake(&self, epoch: Epoch, metric_count: u32, intake: Bytes) -> IntakeOutcome {
        assert!(intake.len() <= 16 << 20);
        self.is_paused
            .subscribe()
            .wait_for(|is_paused| !is_paused)
            .await
            .unwrap();
        if let Some(outcome) = self.outcomes.lock().get(&epoch) {
            return *outcome;
        }
        let mut shards = self.lock_epoch(epoch);
        shards.define_metrics(&METRICS[..metric_count as usize]);
        shards.apply_intake(ShardId(0), intake);
        shards.run_until_idle();
        IntakeOutcome::Accepted
    }

    fn read_shard(&self, epoch: Epoch, shard: ShardId, query: ShardQuery) -> Option<ShardResponse> {
        if let (ShardQuery::SealedSizes, Some(sizes)) =
            (&query, self.sealed_sizes.lock().get(&epoch))
        {
            return Some(ShardResponse::SealedSizes(sizes.clone()));
        }
        (!*self.is_feed_down.lock()).then(|| self.lock_epoch(epoch).execute_query(shard, &query))
    }
}

/// The layers of one measurement.
pub struct Measurement {
    pub header: Header,
    pub layers: [LayerSecrets; 3],
}

impl Measurement {
    pub fn new(metric_index: usize, epoch: Epoch, values: [&str; 3]) -> Self {
        let metric = &METRICS[metric_index];
        let mut parent_tag = Tag::ROOT;
        let layers = std::array::from_fn(|index| {
            let mut randomness = [&parent_tag.0, values[index].as_bytes()].concat();
            randomness.resize(64, 0);
            let layer = LayerSecrets::derive(
                metric,
                epoch,
                index,
                parent_tag,
                values[index],
                &randomness.try_into().unwrap(),
            )
            .unwrap();
            parent_tag = layer.tag();
            layer
        });
        Self {
            header: Header {
                metric_id: metric.id(),
                epoch,
                slot: Slot(0),
                nonce: [0; 12],
            },
            layers,
        }
    }

    /// Only a client's report of day 0 carries its shares.
    pub fn seal_report(&self, client: u64, day: u64) -> Vec<u8> {
        let mut random = StdRng::seed_from_u64(client << 8 | day);
        let secret = ClientSecret::new(&random.random());
        let layers = self.layers.iter().map(|layer| {
            (
                layer,
                if day == 0 {
                    layer.compute_share(&secret)
                } else {
                    Share::ABSENT
                },
            )
        });
        let mut report = Vec::new();
        seal_report(
            &Header {
                nonce: random.random(),
                ..self.header
            },
            layers,
            &mut report,
        );
        report
    }
}

pub fn create_report(epoch: Epoch, client: u64) -> Vec<u8> {
    Measurement::new(0, epoch, ["a", "b", "c"]).seal_report(client, 0)
}

pub fn write_temporary_file(contents: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, contents).unwrap();
    file
}

pub fn encode_batch(reports: &[Vec<u8>]) -> Vec<u8> {
    let mut batch = Vec::new();
    reports
        .iter()
        .for_each(|report| append_to_batch(&mut batch, report));
    batch
}

pub async fn assert_problem(
    response: reqwest::Response,
    expected_status: u16,
    expected_detail: &str,
) {
    assert_eq!(response.status(), expected_status, "{expected_detail}");
    let headers = response.headers();
    assert_eq!(headers["content-type"], "application/problem+json");
    assert_eq!(headers["access-control-allow-origin"], "*");
    assert_eq!(headers.contains_key("retry-after"), expected_status == 503);
    assert_eq!(
        headers.contains_key("access-control-expose-headers"),
        expected_status == 503
    );
    let problem: serde_json::Value = response.json().await.unwrap();
    assert_eq!(problem["status"], expected_status);
    assert!(
        problem["detail"]
            .as_str()
            .unwrap()
            .contains(expected_detail),
        "{problem}"
    );
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll)
        .await
        .expect("the condition is still false after 30 s");
}
