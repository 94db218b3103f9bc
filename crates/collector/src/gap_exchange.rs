//! Deposits the gaps of the report log at the randomness replicas, and tells the cluster which gaps
//! those have. They show a loss even if every node returns from an old copy.

use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::{Cause, CauseCode};
use asterism_http::read_body;
use asterism_http::upstream::{HttpVersion, ReloadingClient, build_url, describe_root_cause};
use asterism_protocol::{GAPS_PATH, GapsDocument, MAX_GAPS_DOCUMENT_BYTES};
use futures::future::join_all;
use reqwest::{StatusCode, Url};
use tokio::time::{Instant, timeout_at};

use crate::{CollectorError, Context};

const SERVICE: &str = "gap exchange";
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// A new gap is sent at once. The repetition serves a replica that was down, or has lost its disk.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct GapExchange {
    context: Arc<Context>,
    client: ReloadingClient,
    urls: Vec<Url>,
}

impl GapExchange {
    pub fn new(context: Arc<Context>) -> Result<Self, CollectorError> {
        let config = &context.config;
        let urls = (config.randomness_urls.iter()).map(|url| build_url(url, GAPS_PATH));
        let urls = (urls.collect::<Result<Vec<_>, _>>()).map_err(CollectorError::Randomness)?;
        let ca_path = config.randomness_ca_certificate_path.as_deref();
        let client = ReloadingClient::watch(&urls, ca_path, REQUEST_TIMEOUT)
            .map_err(CollectorError::Randomness)?;
        Ok(Self {
            context,
            client,
            urls,
        })
    }

    /// Runs until it is aborted, or the node stops.
    pub async fn exchange_gaps(self) {
        let cluster = &self.context.cluster;
        let mut views = cluster.watch_view();
        let (mut sent_document, mut due_time) = (None, Instant::now());
        loop {
            let document = cluster.sync_gaps(None).await;
            if document != sent_document || Instant::now() >= due_time {
                if let Some(document) = &document {
                    cluster
                        .sync_gaps(Some(self.send_to_replicas(document).await))
                        .await;
                }
                (sent_document, due_time) = (document, Instant::now() + EXCHANGE_INTERVAL);
            }
            if let Ok(Err(_)) = timeout_at(due_time, views.changed()).await {
                return;
            }
        }
    }

    /// Returns the union of the answers. The poller of the keys reports a replica that is down.
    async fn send_to_replicas(&self, document: &GapsDocument) -> GapsDocument {
        let results = join_all(
            self.urls
                .iter()
                .map(|url| self.send_document(url, document)),
        )
        .await;
        let mut merged = GapsDocument {
            log_id: document.log_id,
            gaps: Vec::new(),
        };
        let mut causes = Vec::new();
        for (url, result) in self.urls.iter().zip(results) {
            match result {
                Ok(answer) => merged.gaps.extend(answer.gaps),
                Err((Some(StatusCode::INSUFFICIENT_STORAGE), _)) => {
                    let origin = url.origin().ascii_serialization();
                    let message = format!(
                        "Randomness replica {origin} has no space for the gaps of this report log, \
                         until its operator deletes its file `gaps` and restarts it"
                    );
                    causes.push(Cause::new(CauseCode::RandomnessReplicaDown, message));
                }
                Err((_, error)) => tracing::debug!(%url, error, "cannot exchange the log's gaps"),
            }
        }
        self.context.cluster.report_causes(SERVICE, causes);
        merged
    }

    async fn send_document(
        &self,
        url: &Url,
        document: &GapsDocument,
    ) -> Result<GapsDocument, (Option<StatusCode>, String)> {
        let body = serde_json::to_vec(document).expect("the document has no map");
        let request = self.client.get_client(HttpVersion::Http1).post(url.clone());
        let response = (request.body(body).send().await)
            .and_then(reqwest::Response::error_for_status)
            .map_err(|error| (error.status(), describe_root_cause(&error)))?;
        let body = (read_body(reqwest::Body::from(response), MAX_GAPS_DOCUMENT_BYTES).await)
            .map_err(|error| (None, error.to_string()))?;
        serde_json::from_slice(&body).map_err(|error| (None, error.to_string()))
    }
}
