//! Requests to a replicated service, retried on its other replicas.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use reqwest::{Client, RequestBuilder, Response, StatusCode};

use crate::{ClusterFile, ListenerKind, escape_control_characters};

const READ_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// A response with an unexpected status.
#[derive(Debug, thiserror::Error)]
#[error("{} (status {status})", escape_control_characters(detail))]
pub struct StatusError {
    status: u16,
    detail: String,
}

impl StatusError {
    /// Takes the cause from `body` if it is a problem document.
    pub fn new(status: u16, body: &[u8]) -> Self {
        let problem: serde_json::Value = serde_json::from_slice(body).unwrap_or_default();
        Self {
            status,
            detail: problem["detail"]
                .as_str()
                .unwrap_or("the request failed")
                .to_owned(),
        }
    }
}

/// Returns the status of the response that caused `error`, if there was one.
pub fn get_response_status(error: &anyhow::Error) -> Option<StatusCode> {
    StatusCode::from_u16(error.downcast_ref::<StatusError>()?.status).ok()
}

/// Returns whether an identical request can succeed later.
pub fn is_retryable(status: u16) -> bool {
    matches!(status, 408 | 425 | 429 | 500..)
}

/// Sends `request`. Any status other than 2xx is a [`StatusError`].
pub async fn send_request(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await?;
    if response.status().is_success() {
        return Ok(response);
    }
    Err(StatusError::new(response.status().as_u16(), &response.bytes().await?).into())
}

/// The base URLs of interchangeable servers.
pub struct Replicas {
    client: Client,
    server_name: &'static str,
    urls: Vec<String>,
    preferred_index: AtomicUsize,
    timeout: Duration,
}

impl Replicas {
    /// `timeout` bounds the retries of one request. Each replica is tried at least once.
    pub fn new(cluster: &ClusterFile, kind: ListenerKind, timeout: Duration) -> Result<Self> {
        Self::with_read_timeout(cluster, kind, timeout, READ_TIMEOUT)
    }

    /// Like [`Self::new`], for responses that may send no byte for `read_timeout`.
    pub fn with_read_timeout(
        cluster: &ClusterFile,
        kind: ListenerKind,
        timeout: Duration,
        read_timeout: Duration,
    ) -> Result<Self> {
        let (field_name, server_name) = match kind {
            ListenerKind::Randomness => ("randomness_urls", "randomness replica"),
            ListenerKind::Relay => ("relay_urls", "relay"),
            ListenerKind::Collector => ("collector_urls", "collector"),
            ListenerKind::Operator => ("operator_urls", "node"),
        };
        let urls = cluster.get_urls(kind);
        ensure!(!urls.is_empty(), "{field_name} in cluster.json is empty");
        Ok(Self {
            client: cluster
                .create_client_builder(kind)?
                .read_timeout(read_timeout)
                .build()?,
            server_name,
            urls: urls.to_vec(),
            preferred_index: AtomicUsize::new(0),
            timeout,
        })
    }

    /// The number of replicas.
    pub fn replica_count(&self) -> usize {
        self.urls.len()
    }

    /// The URL of the replica that gets the next request first.
    pub fn preferred_url(&self) -> &str {
        &self.urls[self.preferred_index.load(Ordering::Relaxed) % self.urls.len()]
    }

    /// Makes the next request start at another replica, to spread the load.
    pub fn rotate_replica(&self) {
        self.preferred_index.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the body of `GET path`.
    pub async fn fetch_document(&self, path: &str) -> Result<bytes::Bytes> {
        self.retry_request(|client, url| async move {
            Ok(send_request(client.get(format!("{url}{path}")))
                .await?
                .bytes()
                .await?)
        })
        .await
    }

    /// Calls `attempt` with a client and a base URL until it succeeds or fails permanently.
    /// The error is a [`StatusError`] only if a server rejected the request.
    pub async fn retry_request<'a, T, F>(
        &'a self,
        attempt: impl Fn(&'a Client, &'a str) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let deadline = Instant::now() + self.timeout;
        let mut index = self.preferred_index.load(Ordering::Relaxed);
        loop {
            let mut failures = String::new();
            let (mut unauthorized_count, mut has_response) = (0, false);
            for _ in 0..self.urls.len() {
                let url = &self.urls[index % self.urls.len()];
                let error = match attempt(&self.client, url).await {
                    Ok(value) => return Ok(value),
                    Err(error) => error,
                };
                // Each server has its own token files, so one may have missed a rotation.
                let is_final = if get_response_status(&error) == Some(StatusCode::UNAUTHORIZED) {
                    unauthorized_count += 1;
                    unauthorized_count == self.urls.len()
                } else {
                    !is_transient(&error)
                };
                if is_final {
                    return Err(error);
                }
                has_response |= get_response_status(&error).is_some();
                failures += &format!("\n  {url}: {}", error.root_cause());
                index += 1;
                self.preferred_index.store(index, Ordering::Relaxed);
            }
            if Instant::now() >= deadline {
                let advice = match has_response {
                    true => "",
                    false => "; check that the cluster is running",
                };
                bail!(
                    "no {} can serve the request{advice}:{failures}",
                    self.server_name
                );
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

fn is_transient(error: &anyhow::Error) -> bool {
    get_response_status(error).is_none_or(|status| is_retryable(status.as_u16()))
}
