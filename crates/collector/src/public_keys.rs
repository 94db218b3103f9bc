//! Polls the randomness replicas for their public keys and their time, and tells the cluster.
//!
//! A client accepts only the key that the cluster has committed, so the randomness service can
//! neither give one client a key of its own nor split an epoch between two keys.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use asterism_cluster_api::{COLLECTOR_SERVICE, Cause, CauseCode};
use asterism_http::read_body;
use asterism_http::upstream::{HttpVersion, ReloadingClient, build_url};
use asterism_protocol::KeysDocument;
use futures::future::{join, join_all};
use reqwest::Url;
use reqwest::header::{DATE, HeaderMap};

use crate::certificate_probe::CertificateProbe;
use crate::{CollectorError, Context};

/// A report under [`COLLECTOR_SERVICE`] would announce another start of the collector.
const POLLER_SERVICE: &str = "randomness poller";
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_DOCUMENT_BYTES: usize = 256 << 10;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// It bounds how long the health verdict misses an outage of the replicas.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct RandomnessPoller {
    context: Arc<Context>,
    client: ReloadingClient,
    urls: Vec<Url>,
    probe: CertificateProbe,
}

impl RandomnessPoller {
    pub fn new(context: Arc<Context>) -> Result<Self, CollectorError> {
        let config = &context.config;
        let urls: Result<Vec<_>, _> = config
            .randomness_urls
            .iter()
            .map(|url| build_url(url, "/v1/keys"))
            .collect();
        let urls = urls.map_err(CollectorError::Randomness)?;
        let client = ReloadingClient::watch(
            &urls,
            config.randomness_ca_certificate_path.as_deref(),
            REQUEST_TIMEOUT,
        )
        .map_err(CollectorError::Randomness)?;
        Ok(Self {
            context,
            client,
            urls,
            probe: CertificateProbe::default(),
        })
    }

    /// Runs until it is aborted.
    pub async fn poll_replicas(self) {
        let path = self.context.config.randomness_ca_certificate_path.clone();
        join(
            self.poll_keys(),
            self.probe.probe_replicas(&self.urls, path),
        )
        .await;
    }

    async fn poll_keys(&self) {
        let cluster = &self.context.cluster;
        cluster.report_causes(COLLECTOR_SERVICE, Vec::new());
        let mut views = cluster.watch_view();
        while !self.urls.is_empty() {
            let documents = self.fetch_documents().await;
            self.count_disagreements(&documents);
            let is_unavailable = documents.iter().all(Option::is_none);
            let replicas = self.urls.iter().zip(&documents);
            // The cluster has a cause of its own for the outage of all replicas.
            let causes = (replicas.filter(|_| !is_unavailable))
                .filter_map(|(url, document)| find_replica_cause(url, document.as_ref()));
            let causes = causes.chain(self.list_certificate_causes(&documents));
            cluster.report_causes(POLLER_SERVICE, causes.collect());
            cluster.report_randomness(documents);
            tokio::time::sleep(MIN_POLL_INTERVAL).await;
            // Clients wait while the current epoch has no key.
            let is_urgent =
                views.wait_for(|view| is_unavailable || !view.has_current_public_keys());
            let _ = tokio::time::timeout(MAX_POLL_INTERVAL - MIN_POLL_INTERVAL, is_urgent).await;
        }
    }

    /// Lists the replicas that answer the poll only because its connection is older than their fault.
    fn list_certificate_causes(&self, documents: &[Option<KeysDocument>]) -> Vec<Cause> {
        let (rejected_urls, valid_urls): (Vec<_>, Vec<_>) = (self.urls.iter().zip(documents))
            .filter_map(|(url, document)| document.is_some().then_some(url))
            .partition(|url| self.probe.is_rejected(url));
        let code = match valid_urls.is_empty() {
            true => CauseCode::RandomnessUnavailable,
            false => CauseCode::RandomnessReplicaDown,
        };
        let create_cause = |url: &Url| {
            let origin = url.origin().ascii_serialization();
            let message = format!(
                "Randomness replica {origin} has an expired or otherwise invalid certificate, so \
                 clients cannot connect until its operator renews it"
            );
            Cause::new(code, message)
        };
        rejected_urls.into_iter().map(create_cause).collect()
    }

    /// Counts the epochs in which the replicas differ from each other or from the committed key.
    fn count_disagreements(&self, documents: &[Option<KeysDocument>]) {
        let view = self.context.cluster.get_view();
        let documents = documents.iter().flatten();
        let documents = documents.flat_map(|keys| keys.named_schedules.iter().chain([keys]));
        let served = documents.map(|keys| &keys.public_keys);
        let mut keys_by_epoch = BTreeMap::<_, HashSet<_>>::new();
        for (epoch, key) in served
            .flatten()
            .chain((view.public_keys.iter()).filter(|&(&epoch, _)| epoch <= view.current_epoch))
        {
            keys_by_epoch.entry(epoch).or_default().insert(key);
        }
        let epoch_count = keys_by_epoch.values().filter(|keys| keys.len() > 1).count() as i64;
        let gauge = &self.context.metrics.randomness_key_disagreements;
        if gauge.set(epoch_count) < epoch_count {
            tracing::error!(
                epoch_count,
                "a randomness replica serves a second public key"
            );
        }
    }

    async fn fetch_documents(&self) -> Vec<Option<KeysDocument>> {
        let results = join_all(self.urls.iter().map(|url| self.fetch_document(url))).await;
        let failures: Vec<_> = (self.urls.iter().zip(&results))
            .filter_map(|(url, result)| Some(format!("{url}: {}", result.as_ref().err()?)))
            .collect();
        let failure_count = failures.len() as i64;
        if self
            .context
            .metrics
            .randomness_unreachable_replicas
            .set(failure_count)
            < failure_count
        {
            tracing::warn!(
                ?failures,
                "cannot fetch public keys from randomness replicas"
            );
        }
        results.into_iter().map(Result::ok).collect()
    }

    async fn fetch_document(&self, url: &Url) -> Result<KeysDocument, String> {
        let response = self
            .client
            .get_client(HttpVersion::Http1)
            .get(url.clone())
            .send()
            .await
            .and_then(reqwest::Response::error_for_status);
        let response =
            response.map_err(|error| asterism_http::upstream::describe_root_cause(&error))?;
        let header_time_s = parse_date_header(response.headers());
        let body = read_body(reqwest::Body::from(response), MAX_DOCUMENT_BYTES)
            .await
            .map_err(|error| error.to_string())?;
        let mut document: KeysDocument = serde_json::from_slice(&body)
            .map_err(|error| format!("invalid keys document: {error}"))?;
        document.unix_time_s = document.unix_time_s.or(header_time_s);
        Ok(document)
    }
}

fn find_replica_cause(url: &Url, document: Option<&KeysDocument>) -> Option<Cause> {
    let (code, state) = match document {
        None => (
            CauseCode::RandomnessReplicaDown,
            "is down, as seen by collectors",
        ),
        Some(keys)
            if keys
                .public_keys
                .keys()
                .all(|&epoch| epoch <= keys.current_epoch) =>
        {
            (
                CauseCode::RandomnessReplicaIsolated,
                "has reached no peer since its start, so it will not serve the next epoch",
            )
        }
        Some(_) => return None,
    };
    let origin = url.origin().ascii_serialization();
    Some(Cause::new(
        code,
        format!("Randomness replica {origin} {state}"),
    ))
}

/// Returns the time of a replica of version 0.1. A proxy may have replaced it with its own.
fn parse_date_header(headers: &HeaderMap) -> Option<u64> {
    let time = httpdate::parse_http_date(headers.get(DATE)?.to_str().ok()?).ok()?;
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_secs())
}
