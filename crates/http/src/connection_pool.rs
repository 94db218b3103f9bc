//! An HTTP/1.1 client for a steady stream of large requests whose slowest one delays all others.
//!
//! Each request has a connection to itself, so a lost packet delays only that request, and no socket
//! buffer limits the total rate. Two properties of TCP decide which connection it gets:
//!
//! - A connection's window starts at 14 kB and doubles per round trip. So a request prefers a connection
//!   that has carried one of its size, and a distant server gets such connections ahead of the load.
//! - Every 10 s, BBR sends almost nothing for 200 ms, unless the connection is idle anyway. So the
//!   connections take turns.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::ops::RangeInclusive;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{BoxFuture, Either, select};
use futures::{FutureExt, stream};
use http_body_util::{BodyExt, Limited, StreamBody};
pub use hyper::Response;
use hyper::body::Frame;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{CONTENT_LENGTH, HOST};
use hyper::{HeaderMap, Request};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use reqwest::Url;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::TlsConnector;

use crate::distant_sockets::{lower_retransmission_timeout, request_bbr, restart_bbr};
use crate::upstream::{CONNECT_TIMEOUT, UpstreamError, parse_tls_config, watch_tls_config};

/// The size of the request that opens the window of a new connection.
pub const WARM_UP_BYTES: usize = 512 << 10;
/// Pacing barely delays a smaller request, and a larger one must leave room on the link for these.
const BURST_SIZES_BYTES: RangeInclusive<usize> = 8 << 10..=2 << 20;
const MAX_WARM_UP_COUNT: usize = 4;
/// The pause after a failed warm-up.
const WARM_UP_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A new connection to a nearer server reaches its rate soon enough.
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(20);
/// With one request per interval, each warm connection is idle for the rest time between two.
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
const REST_TIME: Duration = Duration::from_millis(250);
const MAX_IDLE_COUNT: usize = 96;
/// Less than that of the servers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(100);
const MAX_RESPONSE_BYTES: usize = 64 << 20;
/// The TLS records of one system call. The default of rustls is a quarter of this.
const WRITE_BYTES: usize = 256 << 10;

/// The connections to any number of servers. It uses no proxy, and follows no redirect.
pub struct ConnectionPool {
    tls_config: watch::Receiver<Arc<ClientConfig>>,
    timeout: Duration,
    max_response_bytes: usize,
    has_rotation: bool,
    /// By base URL.
    servers: Mutex<BTreeMap<String, Server>>,
}

struct Server {
    url: Arc<Url>,
    /// The least recently used first.
    idle_connections: Vec<Connection>,
    /// The shortest time in which a connection was accepted.
    round_trip: Duration,
    /// Each warm connection has a clone, whether it is idle or not.
    warm_token: Arc<()>,
    warm_up_count: usize,
    next_warm_up: Instant,
}

struct Connection {
    sender: SendRequest<Body>,
    /// The request's own task polls it, which saves two wake-ups of another.
    driver: BoxFuture<'static, hyper::Result<()>>,
    /// The settings at its start. A change of the CA file ends it.
    tls_config: Arc<ClientConfig>,
    largest_request_bytes: usize,
    /// That of the socket in `driver`, if the server is distant.
    distant_descriptor: Option<RawFd>,
    warm_token: Option<Arc<()>>,
    last_use: Instant,
}

type Body = StreamBody<stream::Iter<std::vec::IntoIter<Result<Frame<Bytes>, Infallible>>>>;

impl ConnectionPool {
    /// Trusts the certificates that [`crate::upstream::ReloadingClient::watch`] would.
    pub fn new(
        urls: &[Url],
        ca_certificate_path: Option<&Path>,
        timeout: Duration,
    ) -> Result<Self, UpstreamError> {
        Ok(Self {
            tls_config: watch_tls_config(urls, ca_certificate_path)?,
            timeout,
            has_rotation: true,
            max_response_bytes: MAX_RESPONSE_BYTES,
            servers: Mutex::default(),
        })
    }

    /// Like [`Self::new`], with the content of the CA file.
    pub fn from_pem(
        urls: &[Url],
        ca_certificate: Option<&str>,
        timeout: Duration,
    ) -> Result<Self, UpstreamError> {
        Ok(Self {
            tls_config: watch::channel(parse_tls_config(urls, ca_certificate)?).1,
            timeout,
            has_rotation: true,
            max_response_bytes: MAX_RESPONSE_BYTES,
            servers: Mutex::default(),
        })
    }

    /// Makes a request fail if the body of its response exceeds `max_response_bytes`.
    pub fn with_response_limit(self, max_response_bytes: usize) -> Self {
        Self {
            max_response_bytes,
            ..self
        }
    }

    /// Prefers the connection that was used last, so that the surplus ones of a burst time out.
    pub fn without_rotation(self) -> Self {
        Self {
            has_rotation: false,
            ..self
        }
    }

    /// Posts the concatenation of `body` to `path`, which starts with a slash, below `base_url`.
    pub async fn post_request(
        &self,
        base_url: &str,
        path: &str,
        headers: HeaderMap,
        body: Vec<Bytes>,
    ) -> io::Result<Response<Bytes>> {
        let size_bytes = body.iter().map(Bytes::len).sum();
        let connection = self.update_server(base_url, |server| {
            server.take_connection(size_bytes, self.has_rotation, &self.tls_config.borrow())
        })?;
        self.send_request(base_url, connection, path, headers, body)
            .await
    }

    /// Starts to add warm connections if `base_url` is distant and has too few. The server must read
    /// and discard the bodies that are posted to `path`.
    pub fn start_warm_ups(
        self: &Arc<Self>,
        base_url: &str,
        path: &'static str,
        headers: &HeaderMap,
    ) {
        while let Ok(true) = self.update_server(base_url, Server::reserve_warm_up) {
            let (pool, base_url, headers) = (self.clone(), base_url.to_owned(), headers.clone());
            tokio::spawn(async move {
                let body = vec![vec![0; WARM_UP_BYTES].into()];
                let result = pool
                    .send_request(&base_url, None, path, headers, body)
                    .await;
                _ = pool.update_server(&base_url, |server| {
                    server.warm_up_count -= 1;
                    if !result.is_ok_and(|response| response.status().is_success()) {
                        server.next_warm_up = Instant::now() + WARM_UP_RETRY_DELAY;
                    }
                });
            });
        }
    }

    /// Opens a connection if it gets none.
    async fn send_request(
        &self,
        base_url: &str,
        connection: Option<Connection>,
        path: &str,
        headers: HeaderMap,
        body: Vec<Bytes>,
    ) -> io::Result<Response<Bytes>> {
        let (start_time, url) = (
            Instant::now(),
            self.update_server(base_url, |server| server.url.clone())?,
        );
        let exchange = async {
            let connection = match connection {
                Some(connection) => connection,
                None => {
                    // Boxing keeps the state of a handshake out of every request's future.
                    let opening = Box::pin(self.open_connection(base_url, &url));
                    tokio::time::timeout(CONNECT_TIMEOUT, opening).await??
                }
            };
            connection
                .exchange_request(&url, path, headers, body, self.max_response_bytes)
                .await
        };
        let result = tokio::time::timeout(self.timeout, exchange).await;
        let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
        self.update_server(base_url, |server| match result {
            Ok((response, connection)) => {
                connection
                    .into_iter()
                    .for_each(|connection| server.add_connection(connection));
                Ok(response)
            }
            Err(error) => {
                // The server's machine may have lost power, and each idle connection would fail a request.
                (server.idle_connections).retain(|connection| connection.last_use > start_time);
                Err(error)
            }
        })?
    }

    async fn open_connection(&self, base_url: &str, url: &Url) -> io::Result<Connection> {
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let start_time = Instant::now();
        let socket = TcpStream::connect((host, url.port_or_known_default().unwrap_or(0))).await?;
        let round_trip = self.update_server(base_url, |server| {
            server.round_trip = server.round_trip.min(start_time.elapsed());
            server.round_trip
        })?;
        socket.set_nodelay(true)?;
        let distant_descriptor = (round_trip >= MIN_DISTANT_ROUND_TRIP).then(|| socket.as_raw_fd());
        if distant_descriptor.is_some() {
            request_bbr(&socket);
            lower_retransmission_timeout(&socket);
        }
        let tls_config = self.tls_config.borrow().clone();
        if url.scheme() == "http" {
            return Connection::start(socket, tls_config, distant_descriptor).await;
        }
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let connector = TlsConnector::from(tls_config.clone());
        let set_limit =
            |session: &mut ClientConnection| session.set_buffer_limit(Some(WRITE_BYTES));
        Connection::start(
            connector.connect_with(name, socket, set_limit).await?,
            tls_config,
            distant_descriptor,
        )
        .await
    }

    /// Also closes the connections that have timed out, including those of servers no longer in use.
    fn update_server<T>(
        &self,
        base_url: &str,
        update: impl FnOnce(&mut Server) -> T,
    ) -> io::Result<T> {
        let (mut servers, now) = (self.servers.lock(), Instant::now());
        for Server {
            idle_connections, ..
        } in servers.values_mut()
        {
            while (idle_connections.first())
                .is_some_and(|oldest| now - oldest.last_use > IDLE_TIMEOUT)
            {
                idle_connections.remove(0);
            }
        }
        if let Some(server) = servers.get_mut(base_url) {
            return Ok(update(server));
        }
        let server = Server {
            url: Arc::new(base_url.parse().map_err(io::Error::other)?),
            idle_connections: Vec::new(),
            round_trip: Duration::MAX,
            warm_token: Arc::new(()),
            warm_up_count: 0,
            next_warm_up: now,
        };
        Ok(update(servers.entry(base_url.into()).or_insert(server)))
    }
}

impl Server {
    /// Returns the open connection that needs the fewest round trips for `size_bytes`. With
    /// `has_rotation`, it is the one of those that has rested longest.
    fn take_connection(
        &mut self,
        size_bytes: usize,
        has_rotation: bool,
        tls_config: &Arc<ClientConfig>,
    ) -> Option<Connection> {
        loop {
            let connections = self.idle_connections.iter().enumerate();
            let (index, _) = connections.min_by_key(|&(index, connection)| {
                let growth_factor = size_bytes / connection.largest_request_bytes.max(1);
                (
                    growth_factor.max(1).ilog2(),
                    if has_rotation { index } else { !index },
                )
            })?;
            let mut connection = self.idle_connections.remove(index);
            if Arc::ptr_eq(&connection.tls_config, tls_config) && connection.is_reusable() {
                return Some(connection);
            }
        }
    }

    fn add_connection(&mut self, mut connection: Connection) {
        if connection.largest_request_bytes >= WARM_UP_BYTES {
            (connection.warm_token).get_or_insert_with(|| self.warm_token.clone());
        }
        connection.last_use = Instant::now();
        self.idle_connections.push(connection);
        if self.idle_connections.len() > MAX_IDLE_COUNT {
            let sizes_bytes = self
                .idle_connections
                .iter()
                .map(|connection| connection.largest_request_bytes);
            let coldest = sizes_bytes
                .enumerate()
                .min_by_key(|&(_, size_bytes)| size_bytes);
            self.idle_connections
                .remove(coldest.map_or(0, |(index, _)| index));
        }
    }

    fn reserve_warm_up(&mut self) -> bool {
        if !(MIN_DISTANT_ROUND_TRIP..CONNECT_TIMEOUT).contains(&self.round_trip) {
            return false;
        }
        // A request takes up to five round trips if packets are lost, and later ones wait for it.
        let cycle_time = self.round_trip * 5 + REST_TIME;
        let required_count =
            (cycle_time.div_duration_f32(REQUEST_INTERVAL) as usize).min(MAX_IDLE_COUNT);
        let is_needed = Arc::strong_count(&self.warm_token) - 1 + self.warm_up_count
            < required_count
            && self.warm_up_count < MAX_WARM_UP_COUNT
            && Instant::now() >= self.next_warm_up;
        self.warm_up_count += usize::from(is_needed);
        is_needed
    }
}

impl Connection {
    async fn start(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        tls_config: Arc<ClientConfig>,
        distant_descriptor: Option<RawFd>,
    ) -> io::Result<Self> {
        let (sender, driver) = handshake(TokioIo::new(stream))
            .await
            .map_err(io::Error::other)?;
        Ok(Self {
            sender,
            driver: driver.boxed(),
            tls_config,
            largest_request_bytes: 0,
            distant_descriptor,
            warm_token: None,
            last_use: Instant::now(),
        })
    }

    /// Lets the driver notice that the server has closed the connection.
    fn is_reusable(&mut self) -> bool {
        (&mut self.driver).now_or_never().is_none() && self.sender.is_ready()
    }

    /// Also returns the connection, unless it has ended.
    async fn exchange_request(
        mut self,
        url: &Url,
        path: &str,
        headers: HeaderMap,
        body: Vec<Bytes>,
        max_response_bytes: usize,
    ) -> io::Result<(Response<Bytes>, Option<Self>)> {
        let size_bytes: usize = body.iter().map(Bytes::len).sum();
        if let Some(descriptor) = self.distant_descriptor
            && BURST_SIZES_BYTES.contains(&size_bytes)
        {
            // SAFETY: `driver` owns the socket, and a connection whose driver has ended gets no request.
            restart_bbr(unsafe { BorrowedFd::borrow_raw(descriptor) });
        }
        self.largest_request_bytes = self.largest_request_bytes.max(size_bytes);
        let frames = Vec::from_iter(body.into_iter().map(|part| Ok(Frame::data(part))));
        let mut request = Request::post([url.path().trim_end_matches('/'), path].concat())
            .header(HOST, url.authority())
            .header(CONTENT_LENGTH, size_bytes)
            .body(StreamBody::new(stream::iter(frames)))
            .map_err(io::Error::other)?;
        request.headers_mut().extend(headers);
        let response = self.sender.send_request(request);
        let response = pin!(async {
            let (head, body) = response.await.map_err(io::Error::other)?.into_parts();
            let body = Limited::new(body, max_response_bytes).collect().await;
            io::Result::Ok(Response::from_parts(
                head,
                body.map_err(io::Error::other)?.to_bytes(),
            ))
        });
        match select(&mut self.driver, response).await {
            Either::Right((response, _)) => Ok((response?, Some(self))),
            Either::Left((_, response)) => {
                // The response is complete, or fails now that nothing can continue it.
                drop(self);
                Ok((response.await?, None))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::{Listener, ListenerConfig, build_response, service_fn};

    /// Answers each request with the client's address, which identifies the connection.
    fn start_server(
        address: &str,
        shutdown: &CancellationToken,
    ) -> (String, tokio::task::JoinHandle<()>) {
        let listener = Listener::bind(&ListenerConfig::new(address)).unwrap();
        let create_service = |client: SocketAddr| {
            service_fn(move |request: crate::Request| async move {
                request
                    .into_body()
                    .read_to_end(WARM_UP_BYTES)
                    .await
                    .unwrap();
                Ok::<_, Infallible>(build_response("text/plain", client.to_string()))
            })
        };
        let url = listener.url();
        (
            url,
            tokio::spawn(
                listener
                    .serve(create_service, shutdown.clone())
                    .map(Result::unwrap),
            ),
        )
    }

    fn create_pool(url: &str) -> Arc<ConnectionPool> {
        Arc::new(
            ConnectionPool::new(&[url.parse().unwrap()], None, Duration::from_secs(30)).unwrap(),
        )
    }

    async fn post_bytes(pool: &ConnectionPool, url: &str, size_bytes: usize) -> Bytes {
        let response =
            pool.post_request(url, "/", HeaderMap::new(), vec![vec![0; size_bytes].into()]);
        response.await.unwrap().into_body()
    }

    #[tokio::test]
    async fn connections_take_turns_unless_only_some_have_carried_the_size() {
        let (url, _) = start_server("127.0.0.1:0", &CancellationToken::new());
        let pool = create_pool(&url);
        let (large, small) = tokio::join!(
            post_bytes(&pool, &url, 100_000),
            post_bytes(&pool, &url, 10)
        );
        assert_ne!(large, small);
        for (size_bytes, expected) in [
            (150_000, &large),
            (150_000, &large),
            (10, &small),
            (10, &large),
            (10, &small),
        ] {
            assert_eq!(post_bytes(&pool, &url, size_bytes).await, expected);
        }
    }

    #[tokio::test]
    async fn pool_without_rotation_leaves_surplus_connections_idle() {
        let (url, _) = start_server("127.0.0.1:0", &CancellationToken::new());
        let pool = Arc::into_inner(create_pool(&url))
            .unwrap()
            .without_rotation();
        let connections = tokio::join!(post_bytes(&pool, &url, 10), post_bytes(&pool, &url, 10));
        assert_ne!(connections.0, connections.1);
        let expected = post_bytes(&pool, &url, 10).await;
        assert_eq!(post_bytes(&pool, &url, 10).await, expected);
    }

    #[tokio::test]
    async fn connection_that_the_server_has_closed_fails_no_request() {
        let shutdown = CancellationToken::new();
        let (url, server) = start_server("127.0.0.1:0", &shutdown);
        let pool = create_pool(&url);
        let first_connection = post_bytes(&pool, &url, 10).await;
        shutdown.cancel();
        server.await.unwrap();
        start_server(url.trim_start_matches("http://"), &CancellationToken::new());
        tokio::time::sleep(Duration::from_millis(10)).await;
        assert_ne!(post_bytes(&pool, &url, 10).await, first_connection);
    }

    #[tokio::test]
    async fn only_a_distant_server_gets_warm_connections() {
        let (url, _) = start_server("127.0.0.1:0", &CancellationToken::new());
        for (round_trip_ms, expected_count) in [(19, 0), (20, MAX_WARM_UP_COUNT)] {
            let pool = create_pool(&url);
            let round_trip = Duration::from_millis(round_trip_ms);
            pool.update_server(&url, |server| server.round_trip = round_trip)
                .unwrap();
            pool.start_warm_ups(&url, "/", &HeaderMap::new());
            while pool
                .update_server(&url, |server| server.warm_up_count)
                .unwrap()
                > 0
            {
                tokio::task::yield_now().await;
            }
            let warm_count =
                pool.update_server(&url, |server| Arc::strong_count(&server.warm_token) - 1);
            assert_eq!(warm_count.unwrap(), expected_count);
        }
    }
}
