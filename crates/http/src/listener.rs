//! The listening socket and its accept loop.

use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Body;
use hyper::service::Service;
use prometheus_client::registry::Registry;
use socket2::{Domain, Socket, Type};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::connection::ConnectionContext;
use crate::metrics::ListenerMetrics;
use crate::tls::ReloadingAcceptor;
use crate::{BoxError, Connection, ListenerConfig, Request, ServerLimits};

const BACKLOG_LENGTH: i32 = 8192;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A bound socket. Clients can connect as soon as it exists.
pub struct Listener {
    socket: TcpListener,
    local_address: SocketAddr,
    tls: Option<ReloadingAcceptor>,
    limits: ServerLimits,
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
        Ok(Self {
            socket,
            local_address,
            tls,
            limits: ServerLimits::default(),
            metrics: ListenerMetrics::default(),
        })
    }

    /// Replaces the default limits.
    pub fn with_limits(self, limits: ServerLimits) -> Self {
        Self { limits, ..self }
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
        B: Body<Data: Send, Error: Into<BoxError>> + Send + 'static,
    {
        let spawn_connection = |connection: Connection| {
            let service = create_service(connection.peer_address());
            tokio::spawn(connection.serve(service));
        };
        self.accept_connections(spawn_connection, shutdown).await
    }

    /// Like [`Listener::serve`], for a caller that selects the runtime of each connection.
    pub async fn accept_connections(
        mut self,
        mut dispatch_connection: impl FnMut(Connection),
        shutdown: CancellationToken,
    ) -> Result<(), ListenerError> {
        let socket = tokio::net::TcpListener::from_std(self.socket).map_err(|cause| {
            ListenerError::Socket {
                address: self.local_address.to_string(),
                cause,
            }
        })?;
        let permits = Arc::new(Semaphore::new(self.limits.max_connections as usize));
        let mut sequence_number = 0;
        while let Some(result) = shutdown.run_until_cancelled(socket.accept()).await {
            let result = result.and_then(|(stream, address)| Ok((stream.into_std()?, address)));
            let accepted = match result {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
                Err(error) => {
                    tracing::warn!(listener = %self.local_address, %error, "accept failed");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let Ok(permit) = permits.clone().try_acquire_owned() else {
                self.metrics.count_dropped_connection("connection_limit");
                continue;
            };
            let tls_acceptor = self
                .tls
                .as_mut()
                .map(|tls| tls.get_acceptor(self.limits.tls_reload_interval));
            let context =
                ConnectionContext::new(self.limits, self.metrics.clone(), &shutdown, permit);
            let connection = Connection::new(accepted, sequence_number, tls_acceptor, context);
            sequence_number = sequence_number.wrapping_add(1);
            match connection.stream.set_nodelay(true) {
                Ok(()) => dispatch_connection(connection),
                Err(_) => connection.drop_with_reason("socket_error"),
            }
        }
        drop(socket);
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
    /// A TLS file is missing or invalid, or the key does not match the certificate.
    #[error("cannot load TLS file {path}: {reason}")]
    Tls {
        /// The certificate or key file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
}

fn bind_socket(address: &str) -> io::Result<(TcpListener, SocketAddr)> {
    let address = address
        .to_socket_addrs()?
        .next()
        .ok_or_else(|| io::Error::other("host name has no address"))?;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // A restarted process must not wait for the TIME_WAIT sockets of its predecessor.
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG_LENGTH)?;
    socket.set_nonblocking(true)?;
    let socket = TcpListener::from(socket);
    let local_address = socket.local_addr()?;
    Ok((socket, local_address))
}
