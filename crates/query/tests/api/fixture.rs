//! An operator listener on a free loopback port.

use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::EpochState;
use asterism_http::ListenerConfig;
use asterism_protocol::{Attribute, Metric};
use asterism_query::{OperatorConfig, OperatorServer};
use prometheus_client::registry::Registry;
use reqwest::{Client, Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::memory_cluster::MemoryCluster;

pub const ADMIN_TOKEN: &str = "admin-0123456789abcdef";
pub const READ_TOKEN: &str = "read-0123456789abcdef";
/// The epoch that is open when a fixture starts.
pub const EPOCH: u32 = 7;
pub const METRIC_PATH: &str = "/v1/epochs/7/metrics/usage";

pub struct Fixture {
    pub cluster: Arc<MemoryCluster>,
    pub directory: TempDir,
    pub url: String,
    client: Client,
    _shutdown: DropGuard,
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with(&["age", "locale", "count"], 5, |_| {})
            .await
            .unwrap()
    }

    pub async fn start_with(
        attribute_names: &[&str],
        shard_count: u16,
        update_config: impl FnOnce(&mut OperatorConfig),
    ) -> anyhow::Result<Self> {
        let metrics = ["usage", "unused"].map(|name| {
            let attributes = attribute_names
                .iter()
                .map(|&name| Attribute::new(name, 100));
            Metric::new(name, 50, attributes.collect()).unwrap()
        });
        let cluster = Arc::new(MemoryCluster::new(metrics.into(), shard_count));
        cluster.set_epoch_state(EPOCH, EpochState::Open);

        let directory = tempfile::tempdir()?;
        std::fs::write(directory.path().join("admin-tokens"), ADMIN_TOKEN)?;
        std::fs::write(directory.path().join("read-tokens"), READ_TOKEN)?;
        let mut config =
            OperatorConfig::new(ListenerConfig::new("127.0.0.1:0"), "admin-tokens".into());
        config.read_tokens_path = Some("read-tokens".into());
        update_config(&mut config);
        cluster.has_status.store(
            config.archive.is_some(),
            std::sync::atomic::Ordering::SeqCst,
        );
        config.resolve_paths(directory.path());

        let mut registry = Registry::with_prefix("asterism");
        let server = OperatorServer::bind(config, cluster.clone(), &mut registry).await?;
        let url = format!("http://{}", server.local_address());
        let shutdown = CancellationToken::new();
        tokio::spawn(server.run(registry.into(), shutdown.clone()));
        let client = Client::builder().no_proxy().tls_certs_only([]).build()?;
        Ok(Self {
            cluster,
            directory,
            url,
            client,
            _shutdown: shutdown.drop_guard(),
        })
    }

    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.url))
    }

    pub async fn send_get(&self, path: &str) -> Response {
        self.build_request(Method::GET, path)
            .bearer_auth(READ_TOKEN)
            .send()
            .await
            .unwrap()
    }

    pub async fn get_text(&self, path: &str) -> String {
        let response = self.send_get(path).await;
        let (status, body) = (response.status(), response.bytes().await.unwrap());
        assert_eq!(status, 200, "{path}: {body:?}");
        String::from_utf8(body.into()).unwrap()
    }

    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> T {
        serde_json::from_str(&self.get_text(path).await).unwrap()
    }
}

pub async fn assert_problem(response: Response, expected_status: u16, expected_detail: &str) {
    let url = response.url().clone();
    assert_eq!(response.status(), expected_status, "{url}");
    assert_eq!(
        response.headers()["content-type"],
        "application/problem+json",
        "{url}"
    );
    let problem: serde_json::Value = response.json().await.unwrap();
    assert!(
        problem["detail"]
            .as_str()
            .unwrap()
            .contains(expected_detail),
        "{url}: {problem}"
    );
}

pub async fn wait_until(condition: impl AsyncFn() -> bool) {
    let poll_condition = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll_condition)
        .await
        .expect("condition is false");
}
