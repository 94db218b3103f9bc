//! Selects a randomness replica for each merged request, by health, latency and load, and fails over.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use asterism_http::connection_pool::{ConnectionPool, Response};
use asterism_http::{Problem, StatusCode};
use asterism_oprf::{ELEMENT_SIZE_BYTES, format_merged_evaluation_path};
use asterism_protocol::Epoch;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, timeout_at};

use super::{BoxError, ForwardingFile};
use crate::failures::{Failure, FailureTable, check_status};
use crate::gateways::{POLL_INTERVAL, POLL_TIMEOUT};
use crate::routes::build_unavailable;
use crate::upstream::parse_base_url;

const MAX_ATTEMPT_COUNT: usize = 3;
const MAX_RESPONSE_BYTES: usize = 64 << 10;
/// A further replica gets the request if the previous one has answered none for this time.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// Replicas that are at most this much slower than the fastest share the load evenly.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(20);
/// The estimated delay that each of this relay's pending elements adds at its replica.
const ELEMENT_DURATION: Duration = Duration::from_micros(10);

pub(crate) struct Replicas {
    replicas: Vec<Replica>,
    connections: ConnectionPool,
    authorization: HeaderValue,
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
    /// A request has succeeded since the last poll, which replaces the next. An overloaded replica
    /// refuses most new connections, so a poll could fail while it works at its capacity.
    has_succeeded: AtomicBool,
    /// When the replica last answered an evaluation, with any status.
    response_time: Mutex<Option<Instant>>,
    /// The smoothed duration of requests and polls. It includes the replica's queue while this relay
    /// uses the replica, and otherwise falls to the round trip.
    latency: Mutex<Option<Duration>>,
}

impl Replica {
    /// Returns whether the replica is busy rather than frozen or unreachable.
    fn is_answering(&self) -> bool {
        (self.response_time.lock()).is_some_and(|time| time.elapsed() < HEDGE_DELAY)
    }

    fn can_answer_by(&self, deadline: Instant) -> bool {
        Instant::now() + self.latency.lock().unwrap_or_default() * 5 / 4 < deadline
    }

    /// A slow sample may include a new connection's handshake, so it counts less than a fast one.
    fn record_latency(&self, sample: Duration) {
        let mut latency = self.latency.lock();
        let previous = latency.unwrap_or(sample);
        let weight = if sample < previous { 2 } else { 8 };
        *latency = Some((previous * (weight - 1) + sample) / weight);
    }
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
        let connections = ConnectionPool::from_pem(&parsed_urls, ca_certificate, POLL_TIMEOUT)?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", file.token))
            .map_err(|_| "token has a control character")?;
        authorization.set_sensitive(true);
        Ok(Self {
            connections: connections.with_response_limit(MAX_RESPONSE_BYTES),
            authorization,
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
        self: &Arc<Self>,
        epoch: Epoch,
        elements: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, Problem> {
        let detail = "no randomness replica accepts this relay's request";
        let mut problem = Problem::new(StatusCode::BAD_GATEWAY, detail);
        let ranked = self.rank_replicas().into_iter().take(MAX_ATTEMPT_COUNT);
        // An answer after the deadline would only take capacity from other clients.
        let mut candidates = (ranked.enumerate())
            .filter(|&(rank, index)| rank == 0 || self.replicas[index].can_answer_by(deadline))
            .map(|(_, index)| index);
        let (mut attempts, mut current_index) = (FuturesUnordered::new(), None);
        while Instant::now() < deadline {
            if current_index.is_none() {
                current_index = candidates.next();
                let start = |index| self.start_attempt(index, epoch, elements.clone());
                attempts.extend(current_index.map(start));
            }
            let hedge_time = deadline.min(Instant::now() + HEDGE_DELAY);
            let response = match timeout_at(hedge_time, attempts.next()).await {
                Ok(None) => break,
                Ok(Some(result)) => result.ok().flatten(),
                Err(_) => {
                    // A hedge against a long queue would double the load of an overloaded service.
                    let is_frozen = |index: &mut usize| !self.replicas[*index].is_answering();
                    if let Some(index) = current_index.take_if(is_frozen) {
                        self.replicas[index].is_unresponsive.store(true, Relaxed);
                    }
                    problem = build_overload_problem();
                    continue;
                }
            };
            current_index = None;
            problem = match response {
                Some((StatusCode::OK, body)) if body.len() == elements.len() => return Ok(body),
                Some((status @ StatusCode::GONE, _)) => {
                    return Err(Problem::new(status, format!("epoch {epoch} has ended")));
                }
                // Another replica's clock may be ahead.
                Some((status @ StatusCode::TOO_EARLY, _)) => {
                    Problem::new(status, format!("epoch {epoch} has not started"))
                }
                Some((StatusCode::SERVICE_UNAVAILABLE, _)) => build_overload_problem(),
                _ => problem,
            };
        }
        Err(problem)
    }

    /// Returns the indexes of the replicas in the order of preference.
    fn rank_replicas(&self) -> Vec<usize> {
        let failures = self.health.failures.borrow();
        let mut ranks = Vec::from_iter(self.replicas.iter().enumerate().map(|(index, replica)| {
            let faults = (
                failures.contains_key(&replica.url),
                replica.is_unresponsive.load(Relaxed),
            );
            (
                faults,
                replica.latency.lock().unwrap_or(POLL_TIMEOUT),
                index,
            )
        }));
        let (_, best_latency, _) = *ranks.iter().min().expect("`new` requires a replica");
        ranks.shuffle(&mut rand::rng());
        ranks.sort_by_cached_key(|&(faults, latency, index)| {
            let element_count =
                self.replicas[index].pending_bytes.load(Relaxed) / ELEMENT_SIZE_BYTES;
            let excess_latency = latency.saturating_sub(best_latency + LATENCY_TOLERANCE);
            (
                faults,
                excess_latency + ELEMENT_DURATION * element_count as u32,
            )
        });
        Vec::from_iter(ranks.into_iter().map(|(.., index)| index))
    }

    /// The attempt outlives its clients' deadline. Cancelling it would close its connection, and to
    /// a distant replica only a connection that is already open is fast enough.
    fn start_attempt(
        self: &Arc<Self>,
        index: usize,
        epoch: Epoch,
        elements: Bytes,
    ) -> JoinHandle<Option<(StatusCode, Bytes)>> {
        let (replicas, size_bytes, start_time) = (self.clone(), elements.len(), Instant::now());
        self.replicas[index]
            .pending_bytes
            .fetch_add(size_bytes, Relaxed);
        tokio::spawn(async move {
            let replica = &replicas.replicas[index];
            let result = replicas.post_elements(replica, epoch, elements).await;
            replica.pending_bytes.fetch_sub(size_bytes, Relaxed);
            match result {
                Ok(response) => {
                    let (status, body) = (response.status(), response.into_body());
                    *replica.response_time.lock() = Some(Instant::now());
                    if status == StatusCode::OK {
                        replica.has_succeeded.store(true, Relaxed);
                        replica.record_latency(start_time.elapsed());
                    }
                    Some((status, body))
                }
                // The replica has shed a new connection. Status 502 would send the clients to it.
                Err(_) if replica.is_answering() => {
                    Some((StatusCode::SERVICE_UNAVAILABLE, Bytes::new()))
                }
                Err(_) => {
                    replica.is_unresponsive.store(true, Relaxed);
                    None
                }
            }
        })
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
        let (element, start_time) = (Bytes::from_static(&[0; ELEMENT_SIZE_BYTES]), Instant::now());
        let response = self
            .post_elements(replica, Epoch::new(u32::MAX), element)
            .await?;
        if response.status() != StatusCode::TOO_EARLY {
            check_status(response.into()).await?;
            return Err(io::Error::other("the server is no randomness replica").into());
        }
        replica.record_latency(start_time.elapsed());
        Ok(())
    }

    async fn post_elements(
        &self,
        replica: &Replica,
        epoch: Epoch,
        elements: Bytes,
    ) -> io::Result<Response<Bytes>> {
        let path = format_merged_evaluation_path(epoch.number());
        let headers = HeaderMap::from_iter([(AUTHORIZATION, self.authorization.clone())]);
        (self.connections)
            .post_request(&replica.url, &path, headers, vec![elements])
            .await
    }
}

fn build_overload_problem() -> Problem {
    build_unavailable("the randomness service is overloaded or unhealthy")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::num::NonZeroU32;

    use super::*;

    impl Replicas {
        pub fn set_latency(&self, index: usize, latency: Duration) {
            *self.replicas[index].latency.lock() = Some(latency);
        }

        pub fn get_latency(&self, index: usize) -> Option<Duration> {
            *self.replicas[index].latency.lock()
        }
    }

    #[test]
    fn distant_replica_is_first_only_while_the_near_ones_are_slower() {
        let file = ForwardingFile {
            urls: Vec::from_iter((1..4).map(|port| format!("http://127.0.0.1:{port}"))),
            ca_certificate: None,
            token: String::new(),
            evaluations_per_s: NonZeroU32::MIN,
            burst_evaluations: 1024,
        };
        let replicas = Replicas::new(&file).unwrap();
        for (replica, latency_ms) in replicas.replicas.iter().zip([1, 15, 150]) {
            replicas.health.record_result(&replica.url, Ok(()));
            replica.record_latency(Duration::from_millis(latency_ms));
        }
        let list_first = || BTreeSet::from_iter((0..100).map(|_| replicas.rank_replicas()[0]));
        let [first, second, _] = &replicas.replicas[..] else {
            panic!("expected 3 replicas");
        };
        assert_eq!(list_first(), [0, 1].into());
        first
            .pending_bytes
            .store(20_000 * ELEMENT_SIZE_BYTES, Relaxed);
        assert_eq!(list_first(), [1].into());
        (0..20).for_each(|_| second.record_latency(Duration::from_millis(250)));
        assert_eq!(list_first(), [2].into());
        (0..2).for_each(|_| second.record_latency(Duration::from_millis(15)));
        assert_eq!(list_first(), [1].into());
    }
}
