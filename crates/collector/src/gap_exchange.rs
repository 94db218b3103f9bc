//! Deposits the gaps of the report log at the randomness replicas, and tells the cluster which gaps
//! those have. They show a loss even if every node returns from an old copy.

use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::{Cause, CauseCode, GapAnswers, GapRequest};
use asterism_http::read_body;
use asterism_http::upstream::{HttpVersion, ReloadingClient, build_url, describe_root_cause};
use asterism_protocol::{GAPS_PATH, GapsDocument, MAX_GAPS_DOCUMENT_BYTES};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use reqwest::{StatusCode, Url};
use tokio::time::{Instant, sleep_until};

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

    /// Runs until it is aborted, or the node stops. Acknowledgements wait for a new gap, so its request
    /// does not wait for an earlier one to a replica that hangs.
    pub async fn exchange_gaps(self) {
        let cluster = &self.context.cluster;
        let mut views = cluster.watch_view();
        let mut exchanges = FuturesUnordered::new();
        let (mut last_request, mut due_time) = (None, Instant::now());
        loop {
            let request = cluster.create_gap_request().await;
            let is_repetition = (request.as_ref().zip(last_request.as_ref()))
                .is_some_and(|(request, last)| request.is_repetition_of(last));
            if !is_repetition || Instant::now() >= due_time {
                exchanges.extend(request.clone().map(|request| self.send_request(request)));
                (last_request, due_time) = (request, Instant::now() + EXCHANGE_INTERVAL);
            }
            loop {
                tokio::select! {
                    Some(()) = exchanges.next() => {}
                    () = sleep_until(due_time) => break,
                    result = views.changed() => match result {
                        Ok(()) => break,
                        Err(_) => return,
                    },
                }
            }
        }
    }

    /// Passes on each answer as it arrives. The poller of the keys reports a replica that is down.
    async fn send_request(&self, request: GapRequest) {
        let (cluster, document) = (&self.context.cluster, &request.document);
        let mut answers = GapAnswers::new(request.clone(), self.urls.len());
        if self.urls.is_empty() {
            return cluster.report_gap_answers(answers);
        }
        let (mut results, mut causes) = (FuturesUnordered::new(), Vec::new());
        for url in &self.urls {
            results.push(async move { (url, self.send_document(url, document).await) });
        }
        while let Some((url, result)) = results.next().await {
            // A replica without space for this log has none of its gaps, which answers a check.
            if matches!(result, Err((Some(StatusCode::INSUFFICIENT_STORAGE), _)))
                && document.gaps.is_empty()
            {
                answers.add_answer(&[]);
                cluster.report_gap_answers(answers.clone());
            }
            match result {
                Ok(answer) => {
                    answers.add_answer(&answer.gaps);
                    cluster.report_gap_answers(answers.clone());
                }
                Err((Some(status), _)) if !is_gateway_error(status) => {
                    causes.push(describe_refusal(url, status))
                }
                Err((_, error)) => tracing::debug!(%url, error, "cannot exchange the log's gaps"),
            }
        }
        causes.sort_by(|first, second| first.message.cmp(&second.message));
        cluster.report_causes(SERVICE, causes);
    }

    async fn send_document(
        &self,
        url: &Url,
        document: &GapsDocument,
    ) -> Result<GapsDocument, (Option<StatusCode>, String)> {
        let body = serde_json::to_vec(document).expect("the document has no map");
        let mut request = self.client.get_client(HttpVersion::Http1).post(url.clone());
        if let Some(token) = &self.context.config.randomness_gap_token {
            request = request.bearer_auth(token);
        }
        let response = (request.body(body).send().await)
            .and_then(reqwest::Response::error_for_status)
            .map_err(|error| (error.status(), describe_root_cause(&error)))?;
        let body = (read_body(reqwest::Body::from(response), MAX_GAPS_DOCUMENT_BYTES).await)
            .map_err(|error| (None, error.to_string()))?;
        serde_json::from_slice(&body).map_err(|error| (None, error.to_string()))
    }
}

fn describe_refusal(url: &Url, status: StatusCode) -> Cause {
    let problem = match status {
        StatusCode::INSUFFICIENT_STORAGE => {
            "has no space for the gaps of this report log, because \
             collector.randomness_gap_token is missing or outdated; import its randomness.json again"
                .to_owned()
        }
        _ => format!(
            "answers POST {GAPS_PATH} with {status}; upgrade it, and check its disk and any proxy"
        ),
    };
    let origin = url.origin().ascii_serialization();
    let message = format!("Randomness replica {origin} {problem}");
    Cause::new(CauseCode::RandomnessReplicaDown, message)
}

/// A proxy answers with these for a replica that is down.
fn is_gateway_error(status: StatusCode) -> bool {
    (502..=504).contains(&status.as_u16())
}
