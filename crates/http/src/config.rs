//! Settings of one listener.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The default of each `max_connections` setting.
pub const DEFAULT_MAX_CONNECTIONS: u32 = 16_384;
/// See [`count_reserved_descriptors`].
const RESERVED_DESCRIPTOR_COUNT: u64 = 2048;

/// Where a listener binds, and whether it terminates TLS.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListenerConfig {
    /// `host:port`. Port 0 selects a free port.
    pub address: String,
    /// The listener serves plain HTTP if this is absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsFiles>,
    /// Limit between two requests of a connection. Behind a load balancer it must exceed the
    /// balancer's own. Default: 120.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub idle_timeout_s: Option<NonZeroU32>,
    /// Whether each connection starts with a PROXY protocol header from a TCP load balancer.
    /// Default: false, because a client that connects directly could forge it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub proxy_protocol: bool,
    /// With `proxy_protocol`, whether a connection without a header is served under its own address,
    /// as collectors and relays need if they bypass the balancer. Default: false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_direct_connections: bool,
}

impl ListenerConfig {
    /// Returns the settings of a plain HTTP listener on `address`.
    pub fn new(address: impl Into<String>) -> Self {
        Self {
            address: address.into(),
            tls: None,
            idle_timeout_s: None,
            proxy_protocol: false,
            allow_direct_connections: false,
        }
    }

    /// Iterates over the file paths in the settings, so that a caller can resolve relative ones.
    pub fn paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.tls
            .iter_mut()
            .flat_map(|files| [&mut files.certificate_path, &mut files.private_key_path])
    }
}

/// PEM files of a listener. They are reloaded periodically, so rotation needs no restart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// Certificate chain, end-entity certificate first.
    pub certificate_path: PathBuf,
    /// Private key of the end-entity certificate.
    pub private_key_path: PathBuf,
}

/// Limits and intervals of one listener.
#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    /// Near this limit, each new connection evicts one that waits for its client. If none does,
    /// a connection beyond the limit is closed at once.
    pub max_connections: u32,
    /// Limit on the buffers of incomplete requests and unread responses, and on the results of
    /// [`RequestBody::read_to_end`](crate::RequestBody::read_to_end). Beyond it, the oldest such
    /// request or response is evicted.
    pub request_memory_bytes: usize,
    /// Limit on the TLS handshake, and on a request head from its first byte. The first head of a
    /// connection counts from the accept or the end of the handshake.
    pub header_timeout: Duration,
    /// Limit on a whole request body.
    pub body_timeout: Duration,
    /// Limit from the end of a request to the head of its response.
    pub handler_timeout: Duration,
    /// Limit between two requests, and between two writes of a response.
    pub idle_timeout: Duration,
    /// How long a request in progress may continue after shutdown was requested.
    pub drain_period: Duration,
    /// How often the TLS files are read again.
    pub tls_reload_interval: Duration,
}

impl ServerLimits {
    /// Returns the limits of the one listener of a process that serves clients. It gets fewer than
    /// `max_connections` if the open-file limit requires that.
    pub fn for_clients(max_connections: u32, request_memory_bytes: usize) -> Self {
        let available_count = count_connection_descriptors() / 4 * 3;
        if available_count < max_connections {
            tracing::warn!(
                max_connections,
                available_count,
                "the open-file limit reduces max_connections; raise it (ulimit -Hn, LimitNOFILE)"
            );
        }
        Self {
            max_connections: max_connections.min(available_count),
            request_memory_bytes,
            ..Self::default()
        }
    }

    pub(crate) fn get_shortest_timeout(&self) -> Duration {
        let request_timeout = self.header_timeout.min(self.body_timeout);
        request_timeout
            .min(self.handler_timeout)
            .min(self.idle_timeout)
    }
}

impl Default for ServerLimits {
    /// The limits of a private listener. A process has at most two.
    fn default() -> Self {
        Self {
            max_connections: (count_connection_descriptors() / 8).min(DEFAULT_MAX_CONNECTIONS),
            request_memory_bytes: 64 << 20,
            header_timeout: Duration::from_secs(10),
            body_timeout: Duration::from_secs(30),
            handler_timeout: Duration::from_secs(600),
            // Above the 90 s after which common clients drop a pooled connection, so that the
            // client closes first and never sends a request into a closing connection.
            idle_timeout: Duration::from_secs(120),
            drain_period: Duration::from_secs(5),
            tls_reload_interval: Duration::from_secs(5),
        }
    }
}

/// Returns how many descriptors of `open_file_limit` the listeners leave for logs, spools, stores and
/// outgoing connections: 2,048, but at most half and at least a sixteenth.
pub fn count_reserved_descriptors(open_file_limit: u64) -> u64 {
    RESERVED_DESCRIPTOR_COUNT.clamp(open_file_limit / 16, open_file_limit / 2)
}

/// Returns how many descriptors the listeners of this process may use together.
fn count_connection_descriptors() -> u32 {
    let limit = rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX);
    let count = limit - count_reserved_descriptors(limit);
    count.try_into().unwrap_or(u32::MAX)
}
