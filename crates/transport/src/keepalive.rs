//! The keepalive interval of a connection, which its ends negotiate by ALPN.
//!
//! A node has six connections per peer, so frequent keepalives on all of them would be a quarter of
//! the packets of a large cluster. The control connection alone detects a dead peer, and the kernel
//! detects a broken connection that has data to send. See `journal/channel-cost.md`.

use std::io;
use std::time::Duration;

use tokio::net::TcpStream;

use crate::{IDLE_TIMEOUT, TrafficClass};

/// A node of release 0.2 neither offers nor selects this protocol.
pub(crate) const LONG_KEEPALIVE_PROTOCOL: &[u8] = b"asterism-long-keepalive";
const LONG_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const KEEPALIVES_PER_TIMEOUT: u32 = 4;

#[derive(Clone, Copy)]
pub(crate) struct Keepalive {
    idle_timeout: Duration,
}

impl Keepalive {
    pub fn from_protocol(protocol: Option<&[u8]>) -> Self {
        let idle_timeout = match protocol {
            Some(LONG_KEEPALIVE_PROTOCOL) => LONG_IDLE_TIMEOUT,
            _ => IDLE_TIMEOUT,
        };
        Self { idle_timeout }
    }

    pub fn get_interval(self) -> Duration {
        self.idle_timeout / KEEPALIVES_PER_TIMEOUT
    }

    /// Fails `read` if the peer has sent not even a keepalive within the idle timeout.
    pub async fn limit_read<T>(self, read: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::time::timeout(self.idle_timeout, read).await?
    }
}

/// Configures the `socket` of a dialer, and returns the ALPN protocols that it may offer.
pub(crate) fn configure_socket(socket: &TcpStream, class: TrafficClass) -> Vec<Vec<u8>> {
    let is_long = class != TrafficClass::Control && set_user_timeout(socket).is_ok();
    Vec::from_iter(is_long.then(|| LONG_KEEPALIVE_PROTOCOL.to_vec()))
}

/// Makes the kernel close `socket` if sent data stays unacknowledged for [`IDLE_TIMEOUT`].
#[cfg(target_os = "linux")]
fn set_user_timeout(socket: &TcpStream) -> io::Result<()> {
    socket2::SockRef::from(socket).set_tcp_user_timeout(Some(IDLE_TIMEOUT))
}

#[cfg(not(target_os = "linux"))]
fn set_user_timeout(_: &TcpStream) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
