//! Frames between nodes, over mutual TLS.
//!
//! A frame is delivered at most once, and in order within its connection. Each node dials one
//! connection per peer and [`TrafficClass`], and sends only on those. After the handshake the
//! dialer sends `u16(node ID)`, which its certificate must name, then `u32(size) || frame`
//! repeatedly. Both ends send a keepalive when idle, so each notices a dead peer in seconds.
//!
//! A link that carries only small packets, or no bulk connection, delivers no frame at all. So
//! heartbeats never hide it, and the nodes treat it like any broken link.

mod inbound;
mod keepalive;
mod outbound;
mod tls;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
pub use tls::{format_node_name, is_peer_untrusted};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

/// A connection takes no further frame while that much waits for it.
pub const MAX_QUEUED_BYTES: usize = 64 << 20;
/// The limit on one frame.
pub const MAX_FRAME_BYTES: usize = 1 << 30;

const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

/// The identity of this node. The files are reloaded in the background, so they can be rotated.
#[derive(Clone, Debug)]
pub struct TransportOptions {
    /// The node's number.
    pub node_id: u16,
    /// The `host:port` to listen on.
    pub listen_address: String,
    /// The certificates of the cluster's authority.
    pub ca_certificate_path: PathBuf,
    /// A certificate for [`format_node_name`] of `node_id`.
    pub certificate_path: PathBuf,
    /// The key of that certificate.
    pub private_key_path: PathBuf,
}

/// A class of traffic with its own connection, so that it never waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    /// Heartbeats, votes and acknowledgements.
    Control,
    /// Log entries and channel batches.
    Bulk,
    /// Snapshots and query results.
    Transfer,
}

/// An input from the network.
pub enum TransportEvent {
    /// A frame arrived.
    Frame {
        /// The authenticated sender.
        peer: u16,
        /// Its content.
        frame: Bytes,
    },
    /// A connection broke or its first dial failed, and frames may have been lost.
    Disconnected {
        /// The other end.
        peer: u16,
    },
}

/// Why the transport cannot start.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The address is unusable.
    #[error("cannot listen for peers on {address}: {cause}")]
    Bind {
        /// The configured address.
        address: String,
        /// The operating system's error.
        cause: std::io::Error,
    },
    /// A certificate or key file cannot be read.
    #[error(transparent)]
    File(#[from] asterism_credentials::TlsFileError),
    /// A certificate or key is unusable.
    #[error("the peer certificate or its key is invalid: {0}")]
    Tls(#[from] rustls::Error),
}

/// The connections of one node. Dropping it closes them.
pub struct Transport {
    identity: tls::Identity,
    events: mpsc::Sender<TransportEvent>,
    peers: Mutex<BTreeMap<u16, Peer>>,
    local_address: std::net::SocketAddr,
    _listener_task: AbortOnDropHandle<()>,
}

struct Peer {
    address: String,
    links: BTreeMap<TrafficClass, outbound::Link>,
    signals: Arc<outbound::LinkSignals>,
}

impl Transport {
    /// Listens for peers. All tasks run on the caller's runtime.
    pub async fn start(
        options: TransportOptions,
        events: mpsc::Sender<TransportEvent>,
    ) -> Result<Self, TransportError> {
        let identity = tls::Identity::watch(options.clone())?;
        let convert_error = |cause| TransportError::Bind {
            address: options.listen_address.clone(),
            cause,
        };
        let listener = asterism_socket::bind_listener(&options.listen_address)
            .and_then(TcpListener::from_std)
            .map_err(convert_error)?;
        let local_address = listener.local_addr().map_err(convert_error)?;
        let task = tokio::spawn(inbound::accept_connections(
            listener,
            identity.clone(),
            events.clone(),
        ));
        Ok(Self {
            identity,
            events,
            peers: Mutex::default(),
            local_address,
            _listener_task: AbortOnDropHandle::new(task),
        })
    }

    /// The address of the listener.
    pub fn local_address(&self) -> std::net::SocketAddr {
        self.local_address
    }

    /// Replaces the `host:port` of every peer.
    pub fn set_peers(&self, addresses: BTreeMap<u16, String>) {
        let mut peers = self.peers.lock();
        peers.retain(|id, peer| addresses.get(id) == Some(&peer.address));
        for (id, address) in addresses {
            peers.entry(id).or_insert_with(|| Peer {
                address,
                links: BTreeMap::new(),
                signals: Arc::default(),
            });
        }
    }

    /// Queues the parts of a non-empty `frame`. Returns false if `peer` is unknown, its queue is
    /// full, or `frame` exceeds [`MAX_FRAME_BYTES`].
    pub fn send_frame(&self, peer: u16, class: TrafficClass, frame: Vec<Bytes>) -> bool {
        let mut peers = self.peers.lock();
        let Some(Peer {
            address,
            links,
            signals,
        }) = peers.get_mut(&peer)
        else {
            return false;
        };
        let create_link = || {
            outbound::Link::start(
                peer,
                class,
                address.clone(),
                self.identity.clone(),
                self.events.clone(),
                signals.clone(),
            )
        };
        links
            .entry(class)
            .or_insert_with(create_link)
            .queue_frame(frame)
    }
}

/// Fails `operation` if it makes no progress within [`IDLE_TIMEOUT`].
async fn limit_duration<T>(
    operation: impl Future<Output = std::io::Result<T>>,
) -> std::io::Result<T> {
    tokio::time::timeout(IDLE_TIMEOUT, operation).await?
}
