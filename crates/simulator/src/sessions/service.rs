//! One session's requests to the relays or the randomness replicas. The shipped client's
//! [`ServerPool`] decides on failover, backoff and hedging.

use std::cell::RefCell;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use asterism_client_core::HttpResponse;
use asterism_client_core::failover::{
    Attempt, Failure, GRACE_PERIOD_DIVISOR, OVERLOAD_BACKOFF, ServerPool, UploadAttempts,
};
use asterism_deployment::{
    ClusterFile, ListenerKind, StatusError, get_response_status, is_retryable,
};
use asterism_protocol::EpochSchedule;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use reqwest::header::HeaderName;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout};

use super::ServiceTraffic;
use super::geographic_dns::GeographicDns;
use crate::{Connection, Endpoint, SimulationOptions};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A longer backoff closes the connections, because its session gives up its permit.
const MAX_IDLE_MS: u64 = 5000;
/// Bounds the sockets when the servers are slower than the rate. Later sessions start late.
const MAX_CONCURRENT_SESSION_COUNT: usize = 6000;

/// The context of an error before the first byte of a request.
#[derive(Debug, thiserror::Error)]
#[error("cannot connect")]
struct ConnectFailure;

/// The interchangeable servers of one kind.
pub(super) struct Service {
    urls: Vec<String>,
    endpoints: Arc<[Endpoint]>,
    /// Without it, each server has a name of its own.
    dns: Option<GeographicDns>,
    address_header: Option<HeaderName>,
    has_keep_alive: bool,
    /// A run waits for its last session, so the overload backoff does not grow.
    max_backoff: Duration,
    stall_timeout: Duration,
    /// When a session last completed.
    progress_time: Mutex<Instant>,
    session_permits: Semaphore,
}

impl Service {
    pub fn new(
        cluster: &ClusterFile,
        kind: ListenerKind,
        schedule: EpochSchedule,
        options: &SimulationOptions,
    ) -> Result<Self> {
        let urls = cluster.get_urls(kind).to_vec();
        ensure!(!urls.is_empty(), "cluster.json lists no {kind:?} URL");
        let endpoints = urls.iter().map(|url| Endpoint::new(cluster, kind, url));
        Ok(Self {
            endpoints: endpoints.collect::<Result<_>>()?,
            dns: None,
            urls,
            address_header: options.address_header.clone(),
            has_keep_alive: options.get_path() != crate::DeliveryPath::ObliviousUnpooled,
            max_backoff: (Duration::from_secs(schedule.grace_period_s.max(2))
                / GRACE_PERIOD_DIVISOR)
                .min(OVERLOAD_BACKOFF),
            stall_timeout: options.stall_timeout(),
            progress_time: Mutex::new(Instant::now()),
            session_permits: Semaphore::new(MAX_CONCURRENT_SESSION_COUNT),
        })
    }

    pub async fn start_geographic_dns(&mut self, has_regions: bool) {
        self.dns = Some(GeographicDns::start(&self.endpoints, has_regions).await);
    }

    pub async fn acquire_session_permit(&self) -> SemaphorePermit<'_> {
        (self.session_permits.acquire().await).expect("the semaphore is never closed")
    }
}

/// The path, and the media type and body of a POST.
pub(super) struct Request<'a>(pub &'a str, pub Option<(&'static str, Vec<u8>)>);

pub(super) enum RetryPolicy {
    /// With the hedge delay in milliseconds, if the request is hedged.
    Failover(Option<u64>),
    Upload(UploadAttempts),
    /// One attempt at the preferred server, which is demoted unless it answers.
    Forwarded,
}

pub(super) struct ServiceClient<'a> {
    service: &'a Service,
    source_address: Ipv4Addr,
    traffic: &'a RefCell<ServiceTraffic>,
    pool: ServerPool,
    /// Time 0 of `pool`.
    start_time: Instant,
    generator: StdRng,
    is_forwarding_delayed: bool,
    /// By the index of the name, like `pool`.
    idle_connections: Vec<Option<Connection>>,
    /// The server to which each name has last resolved.
    server_indexes: Vec<usize>,
}

impl<'a> ServiceClient<'a> {
    pub fn new(
        service: &'a Service,
        source_address: Ipv4Addr,
        traffic: &'a RefCell<ServiceTraffic>,
    ) -> Self {
        let mut generator = StdRng::from_rng(&mut rand::rng());
        let fallback_count = service.dns.as_ref().map_or(0, |_| service.urls.len());
        let name_count = service.urls.len() + fallback_count;
        Self {
            service,
            source_address,
            traffic,
            pool: ServerPool::with_fallbacks(
                name_count,
                fallback_count,
                service.max_backoff,
                &mut generator,
            ),
            start_time: Instant::now(),
            generator,
            is_forwarding_delayed: false,
            idle_connections: (0..name_count).map(|_| None).collect(),
            server_indexes: (0..name_count).collect(),
        }
    }

    /// Repeats a request until a response has status 200 and passes the attempt's check.
    ///
    /// `start_attempt` gets an upload's `repeat` flag.
    pub async fn send_request<'b, T, Check: FnOnce(HttpResponse) -> Result<T>>(
        &mut self,
        mut policy: RetryPolicy,
        mut start_attempt: impl FnMut(bool) -> Result<(Request<'b>, Check)>,
    ) -> Result<T> {
        let (request_time, mut last_error) = (Instant::now(), None);
        let (mut exchanges, mut in_flight) = (FuturesUnordered::new(), Vec::<Attempt>::new());
        loop {
            let now_ms = self.read_time_ms();
            let next = match &policy {
                RetryPolicy::Failover(hedge_ms) => {
                    self.pool.plan_attempt(*hedge_ms, &in_flight, now_ms)
                }
                RetryPolicy::Forwarded => self.pool.plan_attempt(None, &in_flight, now_ms),
                RetryPolicy::Upload(upload) => {
                    (in_flight.is_empty()).then(|| self.pool.plan_upload(upload, now_ms))
                }
            };
            if let Some(attempt) = next.filter(|attempt| attempt.start_ms <= now_ms) {
                self.traffic.borrow_mut().hedge_count += u64::from(!in_flight.is_empty());
                let (request, check) = start_attempt(match &mut policy {
                    RetryPolicy::Failover(_) => false,
                    RetryPolicy::Forwarded => {
                        self.pool.demote_server(attempt.index);
                        false
                    }
                    RetryPolicy::Upload(upload) => upload.start_attempt(attempt.index),
                })?;
                let exchange = self.start_exchange(attempt.index, request);
                exchanges.push(async move { (attempt.index, exchange.await, check) });
                in_flight.push(attempt);
                continue;
            }
            if let Some(error) = last_error.take_if(|_| in_flight.is_empty()) {
                let progress_time = request_time.max(*self.service.progress_time.lock());
                if progress_time.elapsed() >= self.service.stall_timeout {
                    return Err(error);
                }
                if let Some(attempt) =
                    next.filter(|attempt| attempt.start_ms > now_ms + MAX_IDLE_MS)
                {
                    self.idle_connections.fill_with(|| None);
                    // Refused sessions would otherwise hold all permits, and end the offered load.
                    self.service.session_permits.add_permits(1);
                    sleep_until(self.start_time + Duration::from_millis(attempt.start_ms)).await;
                    self.service.acquire_session_permit().await.forget();
                }
            }
            let next_time =
                self.start_time + Duration::from_millis(next.map_or(0, |attempt| attempt.start_ms));
            let (index, result, check) = tokio::select! {
                biased;
                Some(outcome) = exchanges.next() => outcome,
                () = sleep_until(next_time), if next.is_some() => continue,
            };
            in_flight.retain(|attempt| attempt.index != index);
            let mut failure = match &result {
                Err(error) if error.is::<ConnectFailure>() => Failure::new_unsent(),
                _ => Failure::default(),
            };
            let result = result.and_then(|(response, connection)| {
                self.idle_connections[index] = connection;
                self.pool.prefer_server(index);
                if response.status == 200 {
                    return check(response);
                }
                failure = Failure::new(Some(&response));
                Err(StatusError::new(response.status, &response.body).into())
            });
            let url = &self.service.urls[self.server_indexes[index]];
            let error = match result.with_context(|| format!("request to {url} failed")) {
                Ok(output) => return Ok(output),
                Err(error) => error,
            };
            self.handle_failure(&mut policy, index, failure, &error);
            if matches!(policy, RetryPolicy::Forwarded) || is_permanent(&error) {
                return Err(error);
            }
            last_error = Some(error);
        }
    }

    /// Returns whether to repeat the forwarded evaluation that has just failed, after its backoff.
    pub async fn wait_for_forwarding_retry(&mut self) -> bool {
        sleep_until(self.start_time + Duration::from_millis(self.pool.get_forwarding_due_ms()))
            .await;
        std::mem::take(&mut self.is_forwarding_delayed)
    }

    /// Closes the connections as an application does when it exits.
    pub async fn finish_session(self) {
        *self.service.progress_time.lock() = Instant::now();
        for connection in self.idle_connections.into_iter().flatten() {
            connection.close().await;
        }
    }

    fn read_time_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    /// The future returns the response, and the connection if it may be used again.
    fn start_exchange<'b>(
        &mut self,
        index: usize,
        Request(path, content): Request<'b>,
    ) -> impl Future<Output = Result<(HttpResponse, Option<Connection>)>> + use<'a, 'b> {
        let (service, traffic, source_address) = (self.service, self.traffic, self.source_address);
        // A request on a closed connection has an unknown outcome, which makes an upload a repeat.
        let idle_connection = (self.idle_connections[index].take())
            .and_then(|mut connection| (!connection.is_closed()).then_some(connection));
        if let (None, Some(dns)) = (&idle_connection, &service.dns) {
            self.server_indexes[index] = dns.resolve_name(index, source_address);
        }
        let endpoint = &service.endpoints[self.server_indexes[index]];
        let exchange = async move {
            let mut connection = match idle_connection {
                Some(connection) => connection,
                None => {
                    traffic.borrow_mut().connection_count += 1;
                    let address = crate::HAS_ADDRESS_PER_CLIENT.then_some(source_address);
                    let result = timeout(CONNECT_TIMEOUT, endpoint.connect_from(address)).await;
                    result.context(ConnectFailure)?.context(ConnectFailure)?
                }
            };
            traffic.borrow_mut().request_count += 1;
            let content = (content.as_ref()).map(|(media_type, body)| (*media_type, &body[..]));
            let header = (service.address_header.as_ref())
                .map_or_else(String::new, |name| format!("{name}: {source_address}\r\n"));
            let response = connection
                .send_request(endpoint, path, &header, content)
                .await?;
            let is_keep_alive = service.has_keep_alive && response.is_keep_alive;
            let response = HttpResponse {
                status: response.status,
                retry_after: response.retry_after,
                body: response.body,
            };
            if is_keep_alive {
                return Ok((response, Some(connection)));
            }
            connection.close().await;
            Ok((response, None))
        };
        async {
            (timeout(REQUEST_TIMEOUT, Box::pin(exchange)).await)
                .unwrap_or_else(|_| Err(anyhow!("no response within {REQUEST_TIMEOUT:?}")))
        }
    }

    fn handle_failure(
        &mut self,
        policy: &mut RetryPolicy,
        index: usize,
        failure: Failure,
        error: &anyhow::Error,
    ) {
        let mut traffic = self.traffic.borrow_mut();
        traffic.failure_count += 1;
        traffic.last_error = Some(format!("{error:#}"));
        let (now_ms, pool, generator) = (self.read_time_ms(), &mut self.pool, &mut self.generator);
        match policy {
            RetryPolicy::Forwarded => {
                self.is_forwarding_delayed =
                    pool.handle_forwarding_failure(failure, now_ms, generator);
            }
            RetryPolicy::Failover(_) => pool.handle_failure(index, failure, now_ms, generator),
            RetryPolicy::Upload(upload) => {
                pool.handle_upload_failure(upload, index, failure, now_ms, generator)
            }
        }
    }
}

fn is_permanent(error: &anyhow::Error) -> bool {
    get_response_status(error).is_some_and(|status| !is_retryable(status.as_u16()))
}

#[cfg(test)]
mod tests {
    use asterism_protocol::Epoch;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn upload_after_the_relay_has_closed_the_idle_connection_is_no_repeat() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let cluster = ClusterFile {
            relay_urls: vec![format!("http://{}", listener.local_addr().unwrap())],
            ..ClusterFile::default()
        };
        let schedule = EpochSchedule {
            origin_s: 0,
            length_s: 60,
            grace_period_s: 10,
        };
        let options = SimulationOptions::default();
        let service = Service::new(&cluster, ListenerKind::Relay, schedule, &options).unwrap();
        let traffic = RefCell::default();
        let mut client = ServiceClient::new(&service, [127, 0, 0, 1].into(), &traffic);
        let mut repeat_flags = Vec::new();
        for _ in 0..2 {
            let serve_request = async {
                let (mut socket, _) = listener.accept().await.unwrap();
                assert_ne!(socket.read(&mut [0; 1024]).await.unwrap(), 0);
                let response = b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
                socket.write_all(response).await.unwrap();
                socket
            };
            let policy = RetryPolicy::Upload(UploadAttempts::new(Epoch::new(0)));
            let request = client.send_request(policy, |is_repeat| {
                repeat_flags.push(is_repeat);
                Ok((Request("/", None), |_| Ok(())))
            });
            let (socket, result) = tokio::join!(serve_request, request);
            result.unwrap();
            drop(socket);
            // The runtime polls the sockets while it sleeps.
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        assert_eq!(repeat_flags, [false, false]);
    }
}
