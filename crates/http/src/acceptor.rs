//! Takes connections from the kernel's backlog, as far as the listener's limits allow.

use std::future::poll_fn;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::coop::cooperative;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::Connection;
use crate::batching::{BatchLimits, BatchedSource};
use crate::connection::{ConnectionContext, ListenerState};

/// This many handshakes share a wake-up and warm caches (`journal/relay-cost.md`).
pub(crate) const HANDSHAKE_BATCH_LIMITS: BatchLimits = BatchLimits {
    event_count: 8,
    max_interval: Duration::from_millis(20),
};
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// An evicted connection closes as soon as its task runs, unless a request has just arrived.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Whether the service would refuse a request now.
pub(crate) type OverloadCheck = Box<dyn Fn() -> bool + Send + Sync>;

pub(crate) struct Acceptor {
    /// `None` if the listener sheds no handshakes.
    pub is_overloaded: Option<OverloadCheck>,
    pub socket: BatchedSource<mio::net::TcpListener>,
    pub local_address: SocketAddr,
    pub tls: Option<watch::Receiver<TlsAcceptor>>,
    pub state: Arc<ListenerState>,
    /// One for each connection that may be open.
    pub permits: Arc<Semaphore>,
    pub shutdown: CancellationToken,
    pub sequence_number: u32,
    /// The time of the first `accept` since the kernel's backlog was last empty.
    pub backlog_start: Option<Instant>,
}

impl Acceptor {
    pub async fn accept_connection(&mut self) -> Connection {
        loop {
            let backlog_start = (self.is_overloaded.is_some())
                .then(|| self.backlog_start.unwrap_or_else(Instant::now));
            let has_capacity = self.state.handshakes.wait_for_capacity(backlog_start).await;
            let accepted = match self.accept_socket().await {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
                Err(error) => {
                    tracing::warn!(listener = %self.local_address, %error, "accept failed");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let is_overloaded = self.is_overloaded.as_ref().is_some_and(|check| check());
            // The queue may have drained while `accept_socket` waited.
            let is_full = !has_capacity && self.state.handshakes.is_full();
            if self.tls.is_some() && (is_full || is_overloaded) {
                self.state.metrics.count_dropped_connection("overload");
                continue;
            }
            let Some(permit) = self.acquire_permit().await else {
                self.state
                    .metrics
                    .count_dropped_connection("connection_limit");
                continue;
            };
            let tls_acceptor = self.tls.as_ref().map(|tls| tls.borrow().clone());
            let context = ConnectionContext::new(self.state.clone(), &self.shutdown, permit);
            let connection = Connection::new(accepted, self.sequence_number, tls_acceptor, context);
            self.sequence_number = self.sequence_number.wrapping_add(1);
            return connection;
        }
    }

    /// Unlike Tokio's `accept`, this does not register the new socket with the current runtime.
    async fn accept_socket(&mut self) -> io::Result<(TcpStream, SocketAddr)> {
        loop {
            cooperative(poll_fn(|context| self.socket.poll_ready(context))).await;
            match self.socket.get_mut().accept() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.backlog_start = None;
                    self.socket.finish_batch();
                }
                result => {
                    self.backlog_start.get_or_insert_with(Instant::now);
                    self.socket.count_events(1);
                    return result.map(|(stream, address)| (stream.into(), address));
                }
            }
        }
    }

    /// Returns `None` if the listener is full and no connection can be evicted.
    async fn acquire_permit(&self) -> Option<OwnedSemaphorePermit> {
        let (permits, max_count) = (
            self.permits.clone(),
            self.state.limits.max_connections as usize,
        );
        // Eviction starts below the limit, so that the accept loop seldom waits for a close.
        let limit = max_count - max_count / 16;
        if self
            .state
            .evictions
            .evict_connections(limit, Instant::now())
            >= max_count
        {
            return permits.try_acquire_owned().ok();
        }
        let permit = tokio::time::timeout(EVICTION_TIMEOUT, permits.acquire_owned());
        permit.await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;
    use tokio::time::timeout;

    use super::*;
    use crate::TlsFiles;
    use crate::tls::ReloadingAcceptor;

    #[tokio::test]
    async fn first_connection_after_an_overload_is_accepted() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("identity.pem");
        let identity = rcgen::generate_simple_self_signed(["a".to_owned()]).unwrap();
        let pem = identity.cert.pem() + &identity.signing_key.serialize_pem();
        std::fs::write(&path, pem).unwrap();
        let tls = ReloadingAcceptor::new(TlsFiles {
            certificate_path: path.clone(),
            private_key_path: path,
        });
        let socket = mio::net::TcpListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let local_address = socket.local_addr().unwrap();
        let state = ListenerState::new(Default::default(), Default::default());
        let mut acceptor = Acceptor {
            is_overloaded: Some(Box::new(|| false)),
            socket: BatchedSource::new(socket, HANDSHAKE_BATCH_LIMITS),
            local_address,
            tls: Some(tls.unwrap().start_reloading(Duration::MAX).unwrap()),
            state: state.clone(),
            permits: Arc::new(Semaphore::new(1)),
            shutdown: CancellationToken::new(),
            sequence_number: 0,
            backlog_start: None,
        };

        let mut handshakes = Vec::new();
        while !state.handshakes.is_full() {
            let mut handshake = Box::pin(state.handshakes.wait_for_cpu());
            assert!(handshake.as_mut().now_or_never().is_none());
            handshakes.push(handshake);
        }
        let mut connection = pin!(acceptor.accept_connection());
        let result = timeout(Duration::from_millis(500), &mut connection).await;
        assert!(result.is_err());
        drop(handshakes);
        let _client = TcpStream::connect(local_address).unwrap();
        assert!(timeout(Duration::from_secs(10), connection).await.is_ok());
    }
}
