//! The life of one accepted connection: handshake, requests, drain and close.

mod http2;

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{BoxFuture, Either};
use futures::{FutureExt, TryFutureExt};
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, HOST, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Method, StatusCode, Version};
use hyper_util::rt::TokioIo;
use rustls::ServerConnection;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor};
use tokio_util::sync::CancellationToken;

use crate::activity::{Activity, HalfCloseGuard, MonitoredStream, Phase};
use crate::eviction::{EvictionQueue, Registration, WaitState};
use crate::handshake_queue::{HandshakeQueue, QueueEntry};
use crate::metrics::ListenerMetrics;
use crate::proxy_protocol::{ProxyHeader, read_proxy_header};
use crate::response::set_default_cache_control;
use crate::response_memory::CountedBody;
use crate::socket::MigratingSocket;
use crate::{BoxError, Problem, Request, RequestBody, Response, ServerLimits};

/// Bounds a request head, and the read and write buffers of a connection.
const MAX_BUFFER_BYTES: usize = 64 * 1024;
/// The state of a TLS handshake and the server's messages, apart from the client's.
const HANDSHAKE_BYTES: usize = 16 << 10;
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// The routes of one connection, which the fast path and hyper both call.
pub(crate) type ConnectionService =
    Arc<dyn Fn(Request) -> BoxFuture<'static, Response> + Send + Sync>;

/// An accepted connection that is not yet registered with a runtime, so any runtime can serve it.
pub struct Connection {
    pub(crate) stream: std::net::TcpStream,
    /// Present from the first message of the handshake.
    pub(crate) tls_session: Option<Box<ServerConnection>>,
    /// The start of the next request as plaintext, if it was already read from `stream`.
    pub(crate) unread_input: Box<[u8]>,
    /// The requests that the fast path has read. Saturates.
    pub(crate) request_count: u8,
    sequence_number: u32,
    supports_fast_path: bool,
    has_tls: bool,
    service: Option<ConnectionService>,
    /// Boxed, so that the fields that the fast path uses for each request fit in a cache line.
    details: Box<ConnectionDetails>,
}

struct ConnectionDetails {
    peer_address: SocketAddr,
    tls_acceptor: Option<TlsAcceptor>,
    /// Selects the thread of a connection that has a service.
    task_number: usize,
    /// The end of the previous response, already encrypted.
    unwritten_output: Box<[u8]>,
    context: ConnectionContext,
}

impl Connection {
    pub(crate) fn new(
        (stream, peer_address): (std::net::TcpStream, SocketAddr),
        sequence_number: u32,
        tls_acceptor: Option<TlsAcceptor>,
        context: ConnectionContext,
    ) -> Self {
        Self {
            stream,
            tls_session: None,
            unread_input: Box::default(),
            request_count: 0,
            sequence_number,
            supports_fast_path: true,
            has_tls: tls_acceptor.is_some(),
            service: None,
            details: Box::new(ConnectionDetails {
                peer_address,
                tls_acceptor,
                task_number: 0,
                unwritten_output: Box::default(),
                context,
            }),
        }
    }

    /// The client's address. It must not be stored or logged.
    pub fn peer_address(&self) -> SocketAddr {
        self.details.peer_address
    }

    /// The number of connections that the listener accepted earlier, modulo 2^32.
    pub fn sequence_number(&self) -> u32 {
        self.sequence_number
    }

    /// Whether a [`FastPath`](crate::FastPath) can serve this connection.
    pub fn supports_fast_path(&self) -> bool {
        self.supports_fast_path
    }

    /// Whether the connection has TLS, and its handshake is incomplete.
    pub fn needs_handshake(&self) -> bool {
        self.has_tls && (self.tls_session.as_ref()).is_none_or(|session| session.is_handshaking())
    }

    /// Completes the TLS handshake without a fast path, or after one has released the connection.
    /// Returns `None` if it has closed the connection.
    pub async fn complete_handshake(mut self) -> Option<Self> {
        let (Some(acceptor), true) = (&self.details.tls_acceptor, self.needs_handshake()) else {
            return Some(self);
        };
        let context = &self.details.context;
        let socket = context.check_socket(MigratingSocket::new(self.stream))?;
        let (socket, session) = context
            .accept_tls(acceptor, socket, self.tls_session)
            .await?
            .into_inner();
        self.stream = context.check_socket(socket.into_std())?;
        self.tls_session = Some(Box::new(session));
        Some(self)
    }

    /// Serves requests until the client closes, a timeout expires or the listener shuts down.
    ///
    /// The future may move to another runtime between two polls, while the previous one still runs.
    pub async fn serve<S, B>(self, service: S)
    where
        S: Service<Request, Response = hyper::Response<B>, Error: Into<BoxError>>,
        B: Body<Data = Bytes, Error: Into<BoxError>> + 'static,
    {
        let ConnectionDetails {
            tls_acceptor,
            unwritten_output,
            context,
            ..
        } = *self.details;
        let Some(mut stream) = context.check_socket(MigratingSocket::new(self.stream)) else {
            return;
        };
        if !unwritten_output.is_empty()
            && let Err(reason) = context.finish_response(&mut stream, unwritten_output).await
        {
            return context.count_drop(reason);
        }
        let input = Bytes::from(self.unread_input);
        let request_count = self.request_count;
        let Some(acceptor) = tls_acceptor else {
            return context
                .serve_stream(stream, input, request_count, service)
                .await;
        };
        // Boxing keeps the TLS state out of the tasks of plain connections.
        Box::pin(async {
            if let Some(stream) = context
                .accept_tls(&acceptor, stream, self.tls_session)
                .await
            {
                context
                    .serve_stream(stream, input, request_count, service)
                    .await;
            }
        })
        .await;
    }

    /// Takes the peer address from a PROXY protocol header. Returns `None` if it has closed the
    /// connection.
    pub(crate) async fn apply_proxy_header(mut self, is_optional: bool) -> Option<Self> {
        let context = &self.details.context;
        let mut socket = context.check_socket(tokio::net::TcpStream::from_std(self.stream))?;
        let header = timeout(
            context.listener.limits.header_timeout,
            read_proxy_header(&mut socket),
        );
        let result = tokio::select! {
            result = header => result.ok().and_then(Result::ok).ok_or("proxy_header"),
            reason = context.registration.wait_for_eviction() => Err(reason),
        };
        let header = result
            .inspect_err(|reason| context.count_drop(reason))
            .ok()?;
        self.stream = context.check_socket(socket.into_std())?;
        match header {
            ProxyHeader::Client(address) => self.details.peer_address = address,
            ProxyHeader::Missing if !is_optional => {
                static WARNING: Once = Once::new();
                WARNING.call_once(|| {
                    tracing::warn!("closed a connection without a PROXY protocol header; if collectors, relays or commands connect directly, set listener.allow_direct_connections");
                });
                context.count_drop("proxy_header");
                return None;
            }
            ProxyHeader::Missing | ProxyHeader::WithoutAddress => {}
        }
        Some(self)
    }

    pub(crate) fn set_service(&mut self, service: ConnectionService, task_number: usize) {
        (self.service, self.details.task_number) = (Some(service), task_number);
    }

    pub(crate) fn service(&self) -> Option<&ConnectionService> {
        self.service.as_ref()
    }

    pub(crate) fn task_number(&self) -> usize {
        self.details.task_number
    }

    /// Creates the TLS session, if the connection needs one and has none.
    pub(crate) fn start_handshake(&mut self) -> Result<(), rustls::Error> {
        if let (None, Some(acceptor)) = (&self.tls_session, &self.details.tls_acceptor) {
            self.tls_session = Some(Box::new(ServerConnection::new(acceptor.config().clone())?));
        }
        Ok(())
    }

    /// Counts the connection as a waiting handshake, if its next input may cost a key exchange.
    pub(crate) fn join_handshake_queue(&self) -> Option<QueueEntry> {
        let session = self.tls_session.as_ref();
        let needs_key_exchange = self.needs_handshake()
            && session.is_none_or(|session| session.negotiated_key_exchange_group().is_none());
        needs_key_exchange.then(|| self.details.context.listener.handshakes.add_entry())
    }

    /// Returns whether the TLS session holds plaintext or `close_notify`, which cause no event.
    pub(crate) fn has_pending_tls_input(&self) -> bool {
        (self.tls_session.as_ref()).is_some_and(|session| !session.wants_read())
    }

    /// `unwritten_output` counts toward the listener's memory until it is written.
    pub(crate) fn leave_fast_path(&mut self, unwritten_output: &[u8]) {
        self.supports_fast_path = false;
        self.details.unwritten_output = unwritten_output.into();
        if !unwritten_output.is_empty() {
            let registration = self.registration();
            let size_bytes = (unwritten_output.len()).min(registration.get_max_response_bytes());
            registration.set_wait(
                Some((WaitState::IncompleteRequest, Instant::now())),
                size_bytes,
            );
        }
    }

    pub(crate) fn registration(&self) -> &Arc<Registration> {
        &self.details.context.registration
    }

    pub(crate) fn drop_with_reason(self, reason: &'static str) {
        self.details.context.count_drop(reason);
    }
}

/// What the connections of one listener share.
pub(crate) struct ListenerState {
    pub limits: ServerLimits,
    pub metrics: ListenerMetrics,
    pub evictions: Arc<EvictionQueue>,
    pub handshakes: HandshakeQueue,
}

impl ListenerState {
    pub fn new(limits: ServerLimits, metrics: ListenerMetrics) -> Arc<Self> {
        Arc::new(Self {
            limits,
            metrics,
            evictions: EvictionQueue::new(limits.request_memory_bytes),
            handshakes: HandshakeQueue::default(),
        })
    }
}

pub(crate) struct ConnectionContext {
    listener: Arc<ListenerState>,
    registration: Arc<Registration>,
    shutdown: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionContext {
    pub fn new(
        listener: Arc<ListenerState>,
        shutdown: &CancellationToken,
        permit: OwnedSemaphorePermit,
    ) -> Self {
        listener.metrics.open_connections.inc();
        // Polling a token takes its lock. The lock of a child token is never contended.
        Self {
            registration: Arc::new(listener.evictions.register_connection(Instant::now())),
            listener,
            shutdown: shutdown.child_token(),
            _permit: permit,
        }
    }

    fn count_drop(&self, reason: &'static str) {
        self.listener.metrics.count_dropped_connection(reason);
    }

    fn check_socket<T>(&self, result: std::io::Result<T>) -> Option<T> {
        result.inspect_err(|_| self.count_drop("socket_error")).ok()
    }

    /// Continues `established_session`, or else performs a handshake.
    async fn accept_tls(
        &self,
        acceptor: &TlsAcceptor,
        socket: MigratingSocket,
        established_session: Option<Box<ServerConnection>>,
    ) -> Option<TlsStream<MigratingSocket>> {
        let handshake = async {
            if let Some(established) = established_session {
                let restore_session = |session: &mut _| *session = *established;
                return acceptor.accept_with(socket, restore_session).await;
            }
            self.perform_handshake(acceptor, socket).await
        };
        // An established session is ready at once, so its request is drained during a shutdown.
        tokio::select! {
            biased;
            result = timeout(self.listener.limits.header_timeout, handshake) => match result {
                Ok(Ok(stream)) => return Some(stream),
                _ => self.count_drop("tls_handshake"),
            },
            reason = self.registration.wait_for_eviction() => self.count_drop(reason),
            () = self.shutdown.cancelled() => {}
        }
        None
    }

    /// From its first byte, a handshake counts like an incomplete request.
    async fn perform_handshake(
        &self,
        acceptor: &TlsAcceptor,
        mut socket: MigratingSocket,
    ) -> std::io::Result<TlsStream<MigratingSocket>> {
        let (start_time, counter) = (Instant::now(), Arc::new(AtomicUsize::new(0)));
        socket.input_counter = Some(counter.clone());
        let mut handshake = pin!(async {
            let client_hello = LazyConfigAcceptor::new(Default::default(), socket).await?;
            self.listener.handshakes.wait_for_cpu().await;
            client_hello.into_stream(acceptor.config().clone()).await
        });
        let mut registered_bytes = 0;
        let mut stream = std::future::poll_fn(|context| {
            let result = handshake.as_mut().poll(context);
            let input_bytes = counter.load(Relaxed);
            if result.is_pending() && input_bytes > registered_bytes {
                registered_bytes = input_bytes;
                let wait = (WaitState::IncompleteRequest, start_time);
                (self.registration).set_wait(Some(wait), estimate_handshake_memory(input_bytes));
            }
            result
        })
        .await?;
        stream.get_mut().0.input_counter = None;
        (self.registration).set_wait(Some((WaitState::ExpectingRequest, start_time)), 0);
        Ok(stream)
    }

    /// Writes the end of a response. An error is the reason to drop the connection.
    async fn finish_response(
        &self,
        stream: &mut MigratingSocket,
        output: Box<[u8]>,
    ) -> Result<(), &'static str> {
        let limits = &self.listener.limits;
        let drain = async {
            self.shutdown.cancelled().await;
            tokio::time::sleep(limits.drain_period).await;
        };
        let write = async {
            let mut output = &output[..];
            while !output.is_empty() {
                let result = timeout(limits.idle_timeout, stream.write_buf(&mut output)).await;
                (result.map_err(|_| "idle_timeout")?).map_err(|_| "socket_error")?;
            }
            Ok(())
        };
        tokio::select! {
            result = write => result,
            reason = self.registration.wait_for_eviction() => Err(reason),
            () = drain => Err("shutdown"),
        }
    }

    async fn serve_stream<S, B>(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        unread_input: Bytes,
        request_count: u8,
        service: S,
    ) where
        S: Service<Request, Response = hyper::Response<B>, Error: Into<BoxError>>,
        B: Body<Data = Bytes, Error: Into<BoxError>> + 'static,
    {
        let limits = &self.listener.limits;
        let activity = &Arc::new(Activity::new(self.registration.clone(), request_count));
        let service = service_fn(move |request: hyper::Request<Incoming>| {
            let method = request.method().clone();
            let half_close =
                may_half_close(&request).then(|| HalfCloseGuard::new(activity.clone()));
            let request = request.map(|body| RequestBody::new(body, activity.clone()));
            let response = match check_host(&request) {
                Ok(()) => Either::Left(
                    (service.call(request))
                        .map_ok(|response| response.map(http_body_util::Either::Left)),
                ),
                Err(problem) => {
                    let response = problem.to_response().map(http_body_util::Either::Right);
                    Either::Right(std::future::ready(response).map(Ok))
                }
            };
            response.map_ok(move |mut response| {
                activity.finish_request(method == Method::GET);
                set_default_cache_control(&method, response.headers_mut());
                // Without this header hyper would close a connection that the client may reuse.
                if activity.has_unread_body.load(Relaxed) {
                    response
                        .headers_mut()
                        .insert(CONNECTION, HeaderValue::from_static("close"));
                }
                CountedBody::wrap_response(response, &activity.registration, half_close)
            })
        });
        let result = {
            let io = TokioIo::new(MonitoredStream {
                stream: &mut stream,
                unread_input,
                activity,
            });
            let mut connection = pin!(
                http1::Builder::new()
                    .header_read_timeout(None)
                    // Otherwise hyper copies each response into a buffer that it never shrinks.
                    .writev(true)
                    .max_buf_size(MAX_BUFFER_BYTES)
                    .max_header_size(MAX_BUFFER_BYTES)
                    .serve_connection(io, service)
            );
            let mut wait_for_close = pin!(async {
                tokio::select! {
                    biased;
                    reason = self.registration.wait_for_eviction() => {
                        // A request may have arrived since the selection.
                        (reason, activity.get_phase() == Phase::Handling)
                    }
                    () = self.shutdown.cancelled() => ("shutdown", true),
                }
            });
            tokio::select! {
                biased;
                result = connection.as_mut() => Ok(result),
                reason = activity.wait_for_timeout(limits) => Err(reason),
                (reason, must_drain) = &mut wait_for_close => if must_drain {
                    connection.as_mut().graceful_shutdown();
                    timeout(limits.drain_period, connection).await.map_err(|_| reason)
                } else {
                    Err(reason)
                }
            }
        };
        match result {
            Err(reason) => self.count_drop(reason),
            Ok(Err(error)) if error.is_parse() => self.count_drop("malformed_request"),
            // Closing with unread input sends a reset, which can discard the response before the
            // client has read it (RFC 9112, section 9.6).
            Ok(Ok(())) if activity.has_unread_body.load(Relaxed) => {
                let mut sink = tokio::io::sink();
                let _ = timeout(LINGER_TIMEOUT, tokio::io::copy(&mut stream, &mut sink)).await;
            }
            Ok(_) => {}
        }
    }
}

impl Drop for ConnectionContext {
    fn drop(&mut self) {
        self.listener.metrics.open_connections.dec();
    }
}

/// Returns the memory of a handshake whose client has sent `input_bytes`.
pub(crate) fn estimate_handshake_memory(input_bytes: usize) -> usize {
    // The buffer of rustls doubles while a message arrives.
    HANDSHAKE_BYTES + 2 * input_bytes
}

/// Returns whether the client may shut down its write side and still await the response, as `nc`
/// and some builds of `wget` do. After a `POST` on a persistent connection, the end of the input
/// means that the client gave up, and cancelling its work relieves an overloaded server.
fn may_half_close(request: &hyper::Request<Incoming>) -> bool {
    let connection = request.headers().get(CONNECTION);
    request.method() != Method::POST
        || request.version() != Version::HTTP_11
        || connection.is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"close"))
}

/// Applies RFC 9112, section 3.2. The health checks of some load balancers use HTTP/1.0.
fn check_host(request: &Request) -> Result<(), Problem> {
    match request.headers().get_all(HOST).iter().count() {
        1 => Ok(()),
        0 if request.version() != Version::HTTP_11 => Ok(()),
        host_count => Err(Problem::new(
            StatusCode::BAD_REQUEST,
            format!("the request has {host_count} Host headers, expected 1"),
        )),
    }
}
