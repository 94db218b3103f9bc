//! The listening socket and its accept loop.

use std::convert::Infallible;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use hyper::body::Body;
use hyper::service::Service;
use prometheus_client::registry::Registry;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::acceptor::{Acceptor, HANDSHAKE_BATCH_LIMITS, OverloadCheck};
use crate::batching::{BatchLimits, BatchedSource};
use crate::connection::ListenerState;
use crate::fast_path::ServiceDispatcher;
use crate::metrics::ListenerMetrics;
use crate::tls::ReloadingAcceptor;
use crate::{BoxError, Connection, ListenerConfig, Request, Response, ServerLimits, Workers};

/// A bound socket. Clients can connect as soon as it exists.
pub struct Listener {
    socket: TcpListener,
    local_address: SocketAddr,
    tls: Option<ReloadingAcceptor>,
    limits: ServerLimits,
    idle_timeout: Option<Duration>,
    has_proxy_header: bool,
    allows_direct_connections: bool,
    is_overloaded: Option<OverloadCheck>,
    metrics: ListenerMetrics,
}

impl Listener {
    /// Loads the TLS files and binds the socket. Needs no runtime.
    pub fn bind(config: &ListenerConfig) -> Result<Self, ListenerError> {
        let tls = config.tls.clone().map(ReloadingAcceptor::new).transpose()?;
        let (socket, local_address) =
            bind_socket(&config.address).map_err(|cause| ListenerError::Socket {
                address: config.address.clone(),
                cause,
            })?;
        let listener = Self {
            socket,
            local_address,
            tls,
            limits: ServerLimits::default(),
            idle_timeout: (config.idle_timeout_s)
                .map(|timeout_s| Duration::from_secs(timeout_s.get().into())),
            has_proxy_header: config.proxy_protocol,
            allows_direct_connections: config.allow_direct_connections,
            is_overloaded: None,
            metrics: ListenerMetrics::default(),
        };
        Ok(listener.with_limits(ServerLimits::default()))
    }

    /// Replaces the default limits, except for an idle timeout from the [`ListenerConfig`].
    pub fn with_limits(self, mut limits: ServerLimits) -> Self {
        limits.idle_timeout = self.idle_timeout.unwrap_or(limits.idle_timeout);
        Self { limits, ..self }
    }

    /// Closes new connections before their TLS handshake while `is_overloaded` returns true, so
    /// that requests that the service would refuse take no CPU time from the others.
    pub fn with_overload_check(
        mut self,
        is_overloaded: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        self.is_overloaded = Some(Box::new(is_overloaded));
        self
    }

    /// Offers HTTP/2 in TLS handshakes. The caller must check [`Connection::is_http2`] after each.
    pub fn with_http2(mut self) -> Self {
        if let Some(tls) = &mut self.tls {
            tls.prefer_http2();
        }
        self
    }

    /// The limits in effect.
    pub fn limits(&self) -> ServerLimits {
        self.limits
    }

    /// Registers the `http_*` connection metrics. Pass a sub-registry with the service's prefix.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.metrics.register_metrics(registry);
    }

    /// The bound address, with the actual port.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// `http://ADDRESS` or `https://ADDRESS`, without a trailing slash.
    pub fn url(&self) -> String {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", self.local_address)
    }

    /// Serves on the current runtime until `shutdown` is cancelled and all connections have drained.
    ///
    /// `create_service` is called once per connection, with the client's address.
    pub async fn serve<S, B>(
        self,
        mut create_service: impl FnMut(SocketAddr) -> S,
        shutdown: CancellationToken,
    ) -> Result<(), ListenerError>
    where
        S: Service<Request, Response = hyper::Response<B>> + Send + 'static,
        S::Error: Into<BoxError>,
        S::Future: Send,
        B: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
    {
        let spawn_connection = |connection: Connection| {
            let service = create_service(connection.peer_address());
            tokio::spawn(connection.serve(service));
        };
        self.accept_connections(spawn_connection, shutdown).await
    }

    /// Like [`Listener::serve`], for many short TLS connections. They cost far less on the fast
    /// paths of `workers`, whose first runtime should be the current one. On a busy listener, each
    /// waits up to 20 ms for a batch of handshakes, and each request up to 5 ms for a batch of reads.
    ///
    /// The connections of a backlog that has not drained for 250 ms are closed before their handshake.
    pub async fn serve_on_workers<S>(
        mut self,
        workers: Arc<Workers>,
        mut create_service: impl FnMut(SocketAddr) -> S,
        shutdown: CancellationToken,
    ) -> Result<(), ListenerError>
    where
        S: Service<Request, Response = Response, Error = Infallible> + Send + Sync + 'static,
        S::Future: Send + 'static,
    {
        self.is_overloaded.get_or_insert_with(|| Box::new(|| false));
        let mut dispatcher = ServiceDispatcher::start(workers, self.limits, &shutdown)
            .map_err(ListenerError::Thread)?;
        let dispatch_connection = move |connection: Connection| {
            let service = create_service(connection.peer_address());
            let service = move |request| service.call(request).map(|Ok(response)| response).boxed();
            dispatcher.dispatch_connection(connection, Arc::new(service));
        };
        self.accept_connections(dispatch_connection, shutdown).await
    }

    /// Like [`Listener::serve`], for a caller that selects the runtime of each connection.
    pub async fn accept_connections(
        self,
        mut dispatch_connection: impl FnMut(Connection),
        shutdown: CancellationToken,
    ) -> Result<(), ListenerError> {
        let batch_limits = match self.is_overloaded.is_some() && self.tls.is_some() {
            true => HANDSHAKE_BATCH_LIMITS,
            false => BatchLimits::NONE,
        };
        let socket = BatchedSource::new(mio::net::TcpListener::from_std(self.socket), batch_limits);
        let permits = Arc::new(Semaphore::new(self.limits.max_connections as usize));
        let tls = (self.tls).map(|tls| tls.start_reloading(self.limits.tls_reload_interval));
        let acceptor = Acceptor {
            socket,
            local_address: self.local_address,
            tls: tls.transpose()?,
            is_overloaded: self.is_overloaded,
            state: ListenerState::new(self.limits, self.metrics),
            permits: permits.clone(),
            shutdown: shutdown.clone(),
            sequence_number: 0,
            backlog_start: None,
        };
        let accept_loop = async {
            let accepted = stream::unfold(acceptor, async |mut acceptor| {
                Some((acceptor.accept_connection().await, acceptor))
            });
            let prepare_connection = |connection: Connection| async move {
                match self.has_proxy_header {
                    true => {
                        connection
                            .apply_proxy_header(self.allows_direct_connections)
                            .await
                    }
                    false => Some(connection),
                }
            };
            // `permits` bounds the connections that wait for their headers.
            let mut connections = pin!(
                accepted
                    .map(prepare_connection)
                    .buffer_unordered(usize::MAX)
            );
            while let Some(connection) = connections.next().await {
                connection.map(&mut dispatch_connection);
            }
        };
        shutdown.run_until_cancelled(accept_loop).await;
        // Each connection returns its permit within `drain_period`.
        let _ = permits.acquire_many(self.limits.max_connections).await;
        Ok(())
    }
}

/// Why a listener could not start.
#[derive(Debug, thiserror::Error)]
pub enum ListenerError {
    /// The address is invalid, in use or not permitted.
    #[error("cannot listen on {address}: {cause}")]
    Socket {
        /// The configured address.
        address: String,
        /// The operating system's error.
        cause: io::Error,
    },
    /// A TLS file is unusable.
    #[error(transparent)]
    Tls(#[from] asterism_credentials::TlsFileError),
    /// A worker thread could not start.
    #[error("cannot start a thread for connections: {0}")]
    Thread(io::Error),
}

fn bind_socket(address: &str) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = asterism_socket::bind_listener(address)?;
    let local_address = socket.local_addr()?;
    Ok((socket, local_address))
}
