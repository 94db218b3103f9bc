//! The PROXY protocol, versions 1 and 2, in which a TCP load balancer names the client of a connection.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use ppp::{v1, v2};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

const V1_SIGNATURE: &[u8] = b"PROXY ";
const V1_MAX_BYTES: usize = 107;
/// The signature, the command, the address family and the length of the rest.
const V2_PREFIX_BYTES: usize = 16;
/// Those of Unix sockets. Up to 64 KiB of extensions may follow.
const V2_MAX_ADDRESS_BYTES: u16 = 216;
const V2_LOCAL_COMMAND: u8 = 0x20;
/// A socket with unread bytes is always readable, so the rest of a header is polled for.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// How a connection starts.
pub(crate) enum ProxyHeader {
    Missing,
    /// The connection is the balancer's own, or its client has no IP address.
    WithoutAddress,
    Client(SocketAddr),
}

/// Consumes the header and nothing after it.
pub(crate) async fn read_proxy_header(stream: &mut TcpStream) -> io::Result<ProxyHeader> {
    let mut buffer = [0; V1_MAX_BYTES];
    loop {
        let size_bytes = stream.peek(&mut buffer).await?;
        let input = &buffer[..size_bytes];
        let may_start_with = |signature: &[u8]| signature.iter().zip(input).all(|(a, b)| a == b);
        if input.is_empty() {
            return Err(ErrorKind::UnexpectedEof.into());
        } else if input.starts_with(v2::PROTOCOL_PREFIX) {
            return read_version_2(stream).await;
        } else if !may_start_with(V1_SIGNATURE) && !may_start_with(v2::PROTOCOL_PREFIX) {
            return Ok(ProxyHeader::Missing);
        } else if input.starts_with(V1_SIGNATURE)
            && let Some(index) = input.iter().position(|&byte| byte == b'\n')
        {
            stream.read_exact(&mut buffer[..=index]).await?;
            return parse_version_1(&buffer[..=index]);
        } else if size_bytes == V1_MAX_BYTES {
            return Err(ErrorKind::InvalidData.into());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn parse_version_1(line: &[u8]) -> io::Result<ProxyHeader> {
    // A receiver must ignore the rest of such a line.
    if line.starts_with(b"PROXY UNKNOWN") {
        return Ok(ProxyHeader::WithoutAddress);
    }
    let header = v1::Header::try_from(line).map_err(|_| ErrorKind::InvalidData)?;
    Ok(match header.addresses {
        v1::Addresses::Tcp4(pair) => {
            ProxyHeader::Client((pair.source_address, pair.source_port).into())
        }
        v1::Addresses::Tcp6(pair) => {
            ProxyHeader::Client((pair.source_address, pair.source_port).into())
        }
        v1::Addresses::Unknown => ProxyHeader::WithoutAddress,
    })
}

/// Discards the extensions as they arrive, so that a connection holds no memory for them.
async fn read_version_2(stream: &mut TcpStream) -> io::Result<ProxyHeader> {
    let mut header = vec![0; V2_PREFIX_BYTES - 2];
    stream.read_exact(&mut header).await?;
    let length = stream.read_u16().await?;
    let kept_length = length.min(V2_MAX_ADDRESS_BYTES);
    header.extend(kept_length.to_be_bytes());
    header.resize(V2_PREFIX_BYTES + usize::from(kept_length), 0);
    stream.read_exact(&mut header[V2_PREFIX_BYTES..]).await?;
    if length > kept_length {
        let mut extensions = stream.take((length - kept_length).into());
        tokio::io::copy(&mut extensions, &mut tokio::io::sink()).await?;
    }
    // A receiver must ignore the address family of such a header.
    if header[v2::PROTOCOL_PREFIX.len()] == V2_LOCAL_COMMAND {
        return Ok(ProxyHeader::WithoutAddress);
    }
    let header = v2::Header::try_from(&header[..]).map_err(|_| ErrorKind::InvalidData)?;
    Ok(match header.addresses {
        v2::Addresses::IPv4(pair) => {
            ProxyHeader::Client((pair.source_address, pair.source_port).into())
        }
        v2::Addresses::IPv6(pair) => {
            ProxyHeader::Client((pair.source_address, pair.source_port).into())
        }
        _ => ProxyHeader::WithoutAddress,
    })
}
