//! Selects a healthy and near collector for each request.

mod distances;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use asterism_http::upstream::HttpVersion;
use parking_lot::Mutex;
use reqwest::{Method, Response};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use self::distances::Distances;
use crate::failures::{Failure, FailureTable, Failures, check_status};
use crate::stalls::StallBackoffs;
use crate::upstream::{Upstream, parse_base_url, watch_token_file};
use crate::{RelayConfig, RelayError};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const POLL_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Gateways {
    pub upstream: Upstream,
    /// The base URLs of the collectors, without a trailing slash. There is at least one.
    urls: watch::Sender<Arc<[String]>>,
    /// The results of the last polls.
    pub health: FailureTable,
    backoffs: Mutex<StallBackoffs<String>>,
    distances: Mutex<Distances>,
    /// Time 0 of `backoffs` and `distances`.
    start_time: Instant,
    request_count: AtomicUsize,
}

impl Gateways {
    pub fn new(config: &RelayConfig) -> Result<Self, RelayError> {
        let token_file = config.gateway_token_path.as_deref().map(watch_token_file);
        let urls = parse_gateway_urls(&config.gateway_urls)?;
        let upstream = Upstream::new(
            &urls,
            config.gateway_ca_certificate_path.as_deref(),
            token_file.transpose().map_err(RelayError::GatewayToken)?,
            Duration::from_millis(config.gateway_timeout_ms),
        );
        let upstream = upstream.map_err(RelayError::Gateway)?;
        Ok(Self {
            health: FailureTable::new("collector", &urls),
            urls: watch::Sender::new(urls),
            upstream,
            backoffs: Mutex::default(),
            distances: Mutex::default(),
            start_time: Instant::now(),
            request_count: AtomicUsize::new(0),
        })
    }

    /// Replaces the list of collectors. A new one gets requests after its first successful poll.
    pub fn set_urls(&self, urls: &[String]) -> Result<(), RelayError> {
        let (urls, previous_urls) = (parse_gateway_urls(urls)?, self.get_urls());
        if urls != previous_urls {
            tracing::info!(?urls, "relay.gateway_urls has changed");
            let new_urls = urls.iter().filter(|url| !previous_urls.contains(url));
            new_urls.for_each(|url| self.health.add_server(url));
            self.urls.send_replace(urls);
        }
        Ok(())
    }

    pub fn get_urls(&self) -> Arc<[String]> {
        self.urls.borrow().clone()
    }

    /// Runs forever, and keeps one task of `poll_gateway` for each collector in the list.
    pub async fn run_polls<F: Future<Output = ()> + Send + 'static>(
        self: Arc<Self>,
        poll_gateway: impl Fn(String) -> F,
    ) {
        let (mut changes, mut tasks) = (self.urls.subscribe(), BTreeMap::new());
        loop {
            let urls = changes.borrow_and_update().clone();
            for (url, task) in tasks.extract_if(.., |url, _| !urls.contains(url)) {
                drop(task);
                self.health.remove_server(&url);
            }
            for url in urls.iter() {
                (tasks.entry(url.clone())).or_insert_with(|| {
                    AbortOnDropHandle::new(tokio::spawn(poll_gateway(url.clone())))
                });
            }
            changes.changed().await.expect("self has the sender");
        }
    }

    pub fn count_healthy_gateways(&self) -> usize {
        self.health.count_healthy(self.get_urls().iter())
    }

    /// Returns whether every collector fails, and one of them because of a token or a certificate.
    pub fn is_relay_refused(&self) -> bool {
        self.count_healthy_gateways() == 0
            && (self.health.failures.borrow().values()).any(|failure| failure.is_refusal)
    }

    /// Records the collector at `url` as healthy if its `/healthz` and a mixing relay's `exchange`
    /// succeed. This also keeps the connection for Oblivious HTTP open, and tests that very one.
    pub async fn check_gateway(
        &self,
        url: &str,
        exchange: impl Future<Output = Result<(), Failure>>,
    ) {
        let version = HttpVersion::Negotiated;
        let request = (self.upstream).build_request(version, Method::GET, url, "/healthz");
        let (exchange, health) = tokio::join!(exchange, async {
            let sent_ms = self.read_time_ms();
            let response = check_status(request.timeout(POLL_TIMEOUT).send().await?).await?;
            (self.distances.lock()).record_round_trip(url, self.read_time_ms() - sent_ms);
            Ok(response.bytes().await?)
        });
        self.health.record_result(url, exchange.and(health));
    }

    /// Checks one collector forever, for a relay that does not mix.
    pub async fn poll_gateway(self: Arc<Self>, url: String) {
        loop {
            self.check_gateway(&url, async { Ok(()) }).await;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Posts to the next healthy collector, or to any if none is healthy. Moves on after a connection
    /// failure, or once that collector is unhealthy and another is healthy. A request that arrives
    /// twice counts once.
    pub async fn post_request<F: Future<Output = io::Result<Response>>>(
        &self,
        post_to_url: impl Fn(String) -> F,
    ) -> io::Result<Response> {
        let request_number = self.request_count.fetch_add(1, Relaxed);
        let mut failures = self.health.failures.subscribe();
        let all_urls = self.get_urls();
        let mut untried_urls = Vec::from_iter(all_urls.iter());
        let mut url = (self.take_candidate(&all_urls, &mut untried_urls, request_number))
            .expect("gateway_urls is not empty");
        loop {
            let has_better_candidate = |failures: &Failures| {
                failures.contains_key(url)
                    && (untried_urls.iter()).any(|&other| !failures.contains_key(other))
            };
            let send_request = async {
                let sent_ms = self.read_time_ms();
                let result = post_to_url(url.clone()).await;
                let now_ms = self.read_time_ms();
                let has_failed =
                    !(result.as_ref()).is_ok_and(|response| !response.status().is_server_error());
                if has_failed {
                    self.backoffs.lock().record_failure(url, sent_ms, now_ms);
                }
                (self.distances.lock()).record_request(url, has_failed, sent_ms, now_ms);
                result
            };
            let error = tokio::select! {
                biased;
                result = send_request => match result {
                    Err(error) if error.kind() != io::ErrorKind::TimedOut => Some(error),
                    result => return result,
                },
                _ = failures.wait_for(has_better_candidate) => None,
            };
            match (
                self.take_candidate(&all_urls, &mut untried_urls, request_number),
                error,
            ) {
                (None, Some(error)) => return Err(error),
                // Without a candidate, the healthy collector has failed a check since the wait.
                (candidate, _) => url = candidate.unwrap_or(url),
            }
        }
    }

    fn read_time_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    /// Removes a collector from `urls`: a healthy one, unless the relay has none, and if possible a
    /// near one at which no request has stalled.
    fn take_candidate<'a>(
        &self,
        all_urls: &[String],
        urls: &mut Vec<&'a String>,
        request_number: usize,
    ) -> Option<&'a String> {
        let failures = self.health.failures.borrow();
        let is_healthy = |url: &String| !failures.contains_key(url);
        let is_any_healthy = all_urls.iter().any(is_healthy);
        let mut candidates = urls.clone();
        candidates.retain(|url| !is_any_healthy || is_healthy(url));
        (self.backoffs.lock()).filter_collectors(&mut candidates, self.read_time_ms());
        (self.distances.lock()).filter_collectors(&mut candidates, self.read_time_ms());
        let url = candidates[select_index(request_number, candidates.len())?];
        urls.retain(|&other| other != url);
        Some(url)
    }
}

fn parse_gateway_urls(urls: &[String]) -> Result<Arc<[String]>, RelayError> {
    if urls.is_empty() {
        return Err(RelayError::NoGateway);
    }
    let urls = urls.iter().map(|url| parse_base_url(url));
    urls.collect::<Result<_, _>>().map_err(RelayError::Gateway)
}

/// Selects the candidates in turn, and starts each round one later. Otherwise requests that alternate
/// between large and small would give half of an even number of collectors all large ones.
fn select_index(request_number: usize, candidate_count: usize) -> Option<usize> {
    let round_number = request_number.checked_div(candidate_count)?;
    Some(request_number.wrapping_add(round_number) % candidate_count)
}

#[cfg(test)]
mod tests {
    use super::select_index;

    #[test]
    fn each_collector_gets_an_equal_part_of_every_second_or_third_request() {
        for (candidate_count, period) in [(2, 2), (3, 2), (3, 3), (4, 2), (6, 2), (6, 3)] {
            let mut counts = vec![0; candidate_count];
            for index in 0..candidate_count * candidate_count {
                counts[select_index(index * period, candidate_count).unwrap()] += 1;
            }
            assert_eq!(counts, vec![candidate_count; candidate_count]);
        }
    }
}
