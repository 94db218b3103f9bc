//! Selects a randomness replica for each merged request, by health and load, and fails over.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use asterism_http::upstream::build_client_from_pem;
use asterism_http::{Problem, StatusCode, read_body};
use asterism_oprf::{ELEMENT_SIZE_BYTES, format_merged_evaluation_path};
use asterism_protocol::Epoch;
use bytes::Bytes;
use rand::seq::SliceRandom;
use reqwest::Client;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::{BoxError, ForwardingFile};
use crate::failures::{Failure, FailureTable, check_status};
use crate::gateways::{POLL_INTERVAL, POLL_TIMEOUT};
use crate::routes::build_unavailable;
use crate::upstream::parse_base_url;

const MAX_ATTEMPT_COUNT: usize = 3;
/// Leaves time for a second replica when the first is frozen.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Replicas {
    replicas: Vec<Replica>,
    client: Client,
    token: String,
    /// The results of the last polls. Load does not affect them, because clients that bypassed an
    /// overloaded service's relays would cost it more.
    health: FailureTable,
}

#[derive(Default)]
struct Replica {
    url: String,
    pending_bytes: AtomicUsize,
    /// A request has had no response since the last successful poll.
    is_unresponsive: AtomicBool,
    /// The latest request has succeeded, which replaces the next poll.
    has_succeeded: AtomicBool,
}

impl Replicas {
    pub(super) fn new(file: &ForwardingFile) -> Result<Self, BoxError> {
        let urls = file.urls.iter().map(|url| parse_base_url(url));
        let urls = urls.collect::<Result<Vec<_>, _>>()?;
        if urls.is_empty() {
            return Err("urls is empty".into());
        }
        let parsed_urls = Vec::from_iter(urls.iter().flat_map(|url| url.parse()));
        let ca_certificate = file.ca_certificate.as_deref();
        Ok(Self {
            client: build_client_from_pem(&parsed_urls, ca_certificate, POLL_TIMEOUT)?,
            token: file.token.clone(),
            health: FailureTable::new("randomness replica", &urls),
            replicas: Vec::from_iter(urls.into_iter().map(|url| Replica {
                url,
                ..Replica::default()
            })),
        })
    }

    pub fn count_healthy_replicas(&self) -> usize {
        self.health
            .count_healthy(self.replicas.iter().map(|replica| &replica.url))
    }

    pub(super) fn start_polls(self: &Arc<Self>) -> JoinSet<()> {
        JoinSet::from_iter((0..self.replicas.len()).map(|index| self.clone().poll_replica(index)))
    }

    /// Returns a response of the length of `elements`. 503 tells clients that the service itself
    /// cannot serve them now, and 502 that only this relay may be unable to use it.
    pub(super) async fn evaluate_elements(
        &self,
        epoch: Epoch,
        elements: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, Problem> {
        let detail = "no randomness replica accepts this relay's request";
        let mut problem = Problem::new(StatusCode::BAD_GATEWAY, detail);
        let candidates = self.rank_replicas().into_iter().take(MAX_ATTEMPT_COUNT);
        for replica in candidates.take_while(|_| Instant::now() < deadline) {
            let attempt = self.request_evaluation(replica, epoch, elements.clone());
            replica.pending_bytes.fetch_add(elements.len(), Relaxed);
            let result = timeout_at(deadline.min(Instant::now() + ATTEMPT_TIMEOUT), attempt).await;
            replica.pending_bytes.fetch_sub(elements.len(), Relaxed);
            if !matches!(result, Ok(Ok(_))) {
                replica.is_unresponsive.store(true, Relaxed);
            }
            (replica.has_succeeded).store(matches!(result, Ok(Ok((StatusCode::OK, _)))), Relaxed);
            problem = match result {
                Ok(Ok((StatusCode::OK, body))) if body.len() == elements.len() => return Ok(body),
                Ok(Ok((status @ StatusCode::GONE, _))) => {
                    return Err(Problem::new(status, format!("epoch {epoch} has ended")));
                }
                // Another replica's clock may be ahead.
                Ok(Ok((status @ StatusCode::TOO_EARLY, _))) => {
                    Problem::new(status, format!("epoch {epoch} has not started"))
                }
                Ok(Ok((StatusCode::SERVICE_UNAVAILABLE, _))) | Err(_) => {
                    build_unavailable("the randomness service is overloaded or unhealthy")
                }
                Ok(_) => problem,
            };
        }
        Err(problem)
    }

    /// Returns the replicas in the order of preference.
    fn rank_replicas(&self) -> Vec<&Replica> {
        let (mut replicas, failures) = (
            Vec::from_iter(&self.replicas),
            self.health.failures.borrow(),
        );
        replicas.shuffle(&mut rand::rng());
        replicas.sort_by_cached_key(|replica| {
            (
                failures.contains_key(&replica.url),
                replica.is_unresponsive.load(Relaxed),
                replica.pending_bytes.load(Relaxed),
            )
        });
        replicas
    }

    async fn request_evaluation(
        &self,
        replica: &Replica,
        epoch: Epoch,
        elements: Bytes,
    ) -> Result<(StatusCode, Bytes), Failure> {
        let response = self.post_elements(replica, epoch, elements).await?;
        let status = response.status();
        // Only a connection whose response was read returns to the pool.
        Ok((
            status,
            read_body(reqwest::Body::from(response), 1 << 16).await?,
        ))
    }

    async fn poll_replica(self: Arc<Self>, index: usize) {
        let replica = &self.replicas[index];
        loop {
            let result = match replica.has_succeeded.swap(false, Relaxed) {
                true => Ok(()),
                false => self.check_replica(replica).await,
            };
            replica.is_unresponsive.store(result.is_err(), Relaxed);
            self.health.record_result(&replica.url, result);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// For the last epoch, a replica answers 425 at once if it accepts the token and is healthy.
    async fn check_replica(&self, replica: &Replica) -> Result<(), Failure> {
        let element = Bytes::from_static(&[0; ELEMENT_SIZE_BYTES]);
        let response = self
            .post_elements(replica, Epoch::new(u32::MAX), element)
            .await?;
        if response.status() != StatusCode::TOO_EARLY {
            check_status(response).await?;
            return Err(io::Error::other("the server is no randomness replica").into());
        }
        Ok(response.bytes().await.map(drop)?)
    }

    async fn post_elements(
        &self,
        replica: &Replica,
        epoch: Epoch,
        elements: Bytes,
    ) -> reqwest::Result<reqwest::Response> {
        let url = replica.url.clone() + &format_merged_evaluation_path(epoch.number());
        let request = self.client.post(url).bearer_auth(&self.token);
        request.body(elements).send().await
    }
}
