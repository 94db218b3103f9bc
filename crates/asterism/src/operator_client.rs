//! Requests of the operator commands, with failover between the nodes of `cluster.json`.

use std::collections::HashSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use asterism_cluster_api::ClusterStatus;
use asterism_credentials::decode_text;
use asterism_deployment::{ClusterFile, ListenerKind, Replicas, send_request};
use asterism_protocol::Metric;
use asterism_query::documents::{EpochList, EpochSelector, MetricList};
use reqwest::{Method, RequestBuilder, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

/// Covers an election, and a node that is still starting.
const RETRY_PERIOD: Duration = Duration::from_secs(5);
/// A paused node accepts connections, so only a timeout on a trivial request detects it early.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const STALE_LIST_DELAY: Duration = Duration::from_millis(100);
const STALE_RESULT_DELAY: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_secs(120);

/// A client of the operator API.
pub struct OperatorClient {
    nodes: Replicas,
    token: String,
    /// Lets a command with several requests wait only once for a metadata leader.
    has_accepted_stale: AtomicBool,
}

impl OperatorClient {
    /// Reads `cluster.json` in `directory`. The variable `ASTERISM_TOKEN` replaces its token.
    pub fn load(directory: &Path) -> Result<Self> {
        Self::load_with_retry_period(directory, RETRY_PERIOD)
    }

    pub fn load_with_retry_period(directory: &Path, retry_period: Duration) -> Result<Self> {
        let mut cluster = ClusterFile::load(directory)?;
        if let Some(token) = std::env::var_os("ASTERISM_TOKEN") {
            // A value that comes from a file may have that file's byte order mark and line break.
            cluster.operator_token = decode_text(token.as_encoded_bytes()).trim().to_owned();
            anyhow::ensure!(
                !cluster.operator_token.is_empty()
                    && cluster
                        .operator_token
                        .bytes()
                        .all(|byte| byte.is_ascii_graphic()),
                "ASTERISM_TOKEN is empty or has a space, a second line or a character outside \
                 ASCII, expected one token"
            );
        }
        Self::with_retry_period(cluster, retry_period)
    }

    pub fn new(cluster: ClusterFile) -> Result<Self> {
        Self::with_retry_period(cluster, RETRY_PERIOD)
    }

    fn with_retry_period(cluster: ClusterFile, retry_period: Duration) -> Result<Self> {
        Ok(Self {
            nodes: Replicas::with_read_timeout(
                &cluster,
                ListenerKind::Operator,
                retry_period,
                READ_TIMEOUT,
            )?,
            token: cluster.operator_token,
            has_accepted_stale: false.into(),
        })
    }

    /// Returns the metadata leader's status, or one node's view if no node reaches a leader.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        // During an upgrade, only some nodes have a verdict.
        let is_stale =
            |status: &ClusterStatus| status.metadata.leader.is_none() || status.observer.is_none();
        self.query_nodes(|| self.get_json("/v1/status", &[]), is_stale)
            .await
    }

    /// Sends the next request to a node that reaches the metadata leader. Returns false if none does.
    pub async fn prefer_confirmed_node(&self) -> Result<bool> {
        let is_stale = |list: &EpochList| list.is_stale;
        let fetch_list = || self.get_json("/v1/epochs", &[]);
        Ok(!self.query_nodes(fetch_list, is_stale).await?.is_stale)
    }

    /// Sends the next request to a node that runs the release of this binary, if one answers.
    pub async fn prefer_upgraded_node(&self) -> Result<()> {
        const BUILD_INFO: &str = concat!("build_info{version=\"", env!("CARGO_PKG_VERSION"), "\"");
        let fetch_metrics = || async {
            let response = self.send_request(Method::GET, "/metrics", |request| request);
            Ok(response.await?.text().await?)
        };
        let is_outdated = |metrics: &String| !metrics.contains(BUILD_INFO);
        self.query_nodes(fetch_metrics, is_outdated).await.map(drop)
    }

    /// Like [`Self::get_json`], with the failover of [`Self::retry_stale_response`].
    pub async fn get_confirmed_json<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, String)],
        is_stale: impl Fn(&T) -> bool,
    ) -> Result<T> {
        self.retry_stale_response(|| self.get_json(path, query), is_stale)
            .await
    }

    /// Returns a stale response only if no node has another within [`RETRY_PERIOD`].
    pub async fn retry_stale_response<T, F: Future<Output = Result<T>>>(
        &self,
        fetch_response: impl Fn() -> F,
        is_stale: impl Fn(&T) -> bool,
    ) -> Result<T> {
        let deadline = Instant::now() + RETRY_PERIOD;
        loop {
            let is_last_round = self.has_accepted_stale.load(Relaxed) || deadline <= Instant::now();
            let response = self.query_nodes(&fetch_response, &is_stale).await?;
            if is_last_round || !is_stale(&response) {
                self.has_accepted_stale.store(is_stale(&response), Relaxed);
                return Ok(response);
            }
            drop(response);
            sleep(STALE_RESULT_DELAY).await;
        }
    }

    /// Asks each node in turn, until one has a response that is not stale.
    async fn query_nodes<T, F: Future<Output = Result<T>>>(
        &self,
        fetch_response: impl Fn() -> F,
        is_stale: impl Fn(&T) -> bool,
    ) -> Result<T> {
        let mut queried_urls = HashSet::new();
        loop {
            let response = fetch_response().await?;
            if !is_stale(&response)
                || !queried_urls.insert(self.preferred_url())
                || queried_urls.len() == self.node_count()
            {
                return Ok(response);
            }
            self.prefer_next_node();
        }
    }

    /// Returns a list that is stale for `selector` only if no node has another within [`RETRY_PERIOD`].
    pub async fn list_epochs(
        &self,
        selector: EpochSelector,
        schedule: Option<&str>,
    ) -> Result<EpochList> {
        // The shards of the current epoch are readable without a metadata leader.
        let uses_local_clock =
            matches!(selector, EpochSelector::Current) && !self.prefer_confirmed_node().await?;
        let deadline = Instant::now() + RETRY_PERIOD;
        loop {
            let mut list: EpochList = self.get_json("/v1/epochs", &[]).await?;
            let last =
                (list.epochs.iter()).rfind(|summary| summary.schedule.as_deref() == schedule);
            if uses_local_clock && let Some(last) = last {
                list.is_stale &= last.end_ms <= get_unix_ms();
            }
            if !list.is_stale || deadline <= Instant::now() {
                return Ok(list);
            }
            self.prefer_next_node();
            sleep(STALE_LIST_DELAY).await;
        }
    }

    pub async fn list_metrics(&self) -> Result<MetricList> {
        if !self.prefer_confirmed_node().await? {
            eprintln!(
                "warning: no node reaches a metadata leader, so the metrics and epochs may be outdated"
            );
        }
        self.get_json("/v1/metrics", &[]).await
    }

    pub async fn find_metric(&self, name: &str) -> Result<Metric> {
        let metric = self
            .list_metrics()
            .await?
            .metrics
            .into_iter()
            .find(|metric| metric.name() == name);
        metric.with_context(|| {
            format!("metric {name:?} is not registered, or the token does not permit it; see `asterism metrics list`")
        })
    }

    pub async fn get_json<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, String)],
    ) -> Result<T> {
        let response = self
            .send_request(Method::GET, path, |request| request.query(query))
            .await?;
        response
            .json()
            .await
            .with_context(|| format!("cannot read the response to GET {path}"))
    }

    pub async fn send_json(&self, method: Method, path: &str, body: &impl Serialize) -> Result<()> {
        self.send_request(method, path, |request| request.json(body))
            .await
            .map(drop)
    }

    /// Sends an idempotent request to each node in turn, until one gives a definite answer.
    pub async fn send_request(
        &self,
        method: Method,
        path: &str,
        complete_request: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response> {
        let (method, complete_request) = (&method, &complete_request);
        self.nodes
            .retry_request(|client, url| async move {
                timeout(PROBE_TIMEOUT, client.head(format!("{url}/healthz")).send()).await??;
                let request = client.request(method.clone(), format!("{url}{path}"));
                send_request(complete_request(request).bearer_auth(&self.token)).await
            })
            .await
    }

    pub fn node_count(&self) -> usize {
        self.nodes.replica_count()
    }

    /// The URL of the node that gets the next request first.
    pub fn preferred_url(&self) -> &str {
        self.nodes.preferred_url()
    }

    pub fn prefer_next_node(&self) {
        self.nodes.rotate_replica();
    }
}

fn get_unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn stale_responses_of_all_nodes_are_retried_during_an_election() {
        let cluster = ClusterFile {
            operator_urls: [1, 2, 3]
                .map(|id| format!("http://node-{id}.invalid"))
                .into(),
            ..ClusterFile::default()
        };
        let (client, request_count) = (OperatorClient::new(cluster).unwrap(), Cell::new(0));
        let fetch_index = || async { Ok(request_count.replace(request_count.get() + 1)) };
        let response = client.retry_stale_response(fetch_index, |&index| index < 3);
        assert_eq!(response.await.unwrap(), 3);
    }
}
