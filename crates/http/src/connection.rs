//! The life of one accepted connection: handshake, requests, drain and close.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryFutureExt;
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::activity::{Activity, MonitoredStream, Phase};
use crate::metrics::ListenerMetrics;
use crate::socket::MigratingSocket;
use crate::{BoxError, Request, RequestBody, ServerLimits};

/// Bounds a request head, and the read and write buffers of a connection.
const MAX_BUFFER_BYTES: usize = 64 * 1024;
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

/// An accepted connection that is not yet registered with a runtime, so any runtime can serve it.
pub struct Connection {
    pub(crate) stream: std::net::TcpStream,
    pub(crate) peer_address: SocketAddr,
    pub(crate) tls_acceptor: Option<TlsAcceptor>,
    pub(crate) context: ConnectionContext,
}

impl Connection {
    /// The client's address. It must not be stored or logged.
    pub fn peer_address(&self) -> SocketAddr {
        self.peer_address
    }

    /// Serves requests until the client closes, a timeout expires or the listener shuts down.
    ///
    /// The future may move to another runtime between two polls, while the previous one still runs.
    pub async fn serve<S, B>(self, service: S)
    where
        S: Service<Request, Response = hyper::Response<B>, Error: Into<BoxError>>,
        B: Body<Error: Into<BoxError>> + 'static,
    {
        let context = self.context;
        let Ok(stream) = MigratingSocket::new(self.stream) else {
            return context.metrics.count_dropped_connection("socket_error");
        };
        let Some(acceptor) = self.tls_acceptor else {
            return context.serve_stream(stream, service).await;
        };
        // Boxing keeps the TLS state out of the tasks of plain connections.
        Box::pin(async {
            let handshake = timeout(context.limits.header_timeout, acceptor.accept(stream));
            match context.shutdown.run_until_cancelled(handshake).await {
                Some(Ok(Ok(stream))) => context.serve_stream(stream, service).await,
                Some(_) => context.metrics.count_dropped_connection("tls_handshake"),
                None => {}
            }
        })
        .await;
    }
}

pub(crate) struct ConnectionContext {
    limits: ServerLimits,
    metrics: ListenerMetrics,
    shutdown: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionContext {
    pub fn new(
        limits: ServerLimits,
        metrics: ListenerMetrics,
        shutdown: &CancellationToken,
        permit: OwnedSemaphorePermit,
    ) -> Self {
        metrics.open_connections.inc();
        // Polling a token takes its lock. The lock of a child token is never contended.
        Self {
            limits,
            metrics,
            shutdown: shutdown.child_token(),
            _permit: permit,
        }
    }

    async fn serve_stream<S, B>(&self, mut stream: impl AsyncRead + AsyncWrite + Unpin, service: S)
    where
        S: Service<Request, Response = hyper::Response<B>, Error: Into<BoxError>>,
        B: Body<Error: Into<BoxError>> + 'static,
    {
        let activity = &Arc::new(Activity::default());
        let service = service_fn(move |request: hyper::Request<Incoming>| {
            let response =
                service.call(request.map(|body| RequestBody::new(body, activity.clone())));
            response.map_ok(|mut response| {
                activity.enter_phase(Phase::Idle);
                // Without this header hyper would close a connection that the client may reuse.
                if activity.has_unread_body.load(Relaxed) {
                    response
                        .headers_mut()
                        .insert(CONNECTION, HeaderValue::from_static("close"));
                }
                response
            })
        });
        let result = {
            let io = TokioIo::new(MonitoredStream {
                stream: &mut stream,
                activity,
            });
            let mut connection = pin!(
                http1::Builder::new()
                    .header_read_timeout(None)
                    .max_buf_size(MAX_BUFFER_BYTES)
                    .serve_connection(io, service)
            );
            tokio::select! {
                biased;
                result = connection.as_mut() => Ok(result),
                reason = activity.wait_for_timeout(&self.limits) => Err(reason),
                () = self.shutdown.cancelled() => {
                    connection.as_mut().graceful_shutdown();
                    timeout(self.limits.drain_period, connection).await.map_err(|_| "shutdown")
                }
            }
        };
        match result {
            Err(reason) => self.metrics.count_dropped_connection(reason),
            Ok(Err(error)) if error.is_parse() => {
                self.metrics.count_dropped_connection("malformed_request")
            }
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
        self.metrics.open_connections.dec();
    }
}
