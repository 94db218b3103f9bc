//! The receiving end: authenticates each peer and passes its frames on.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio_rustls::server::TlsStream;

use crate::keepalive::Keepalive;
use crate::{MAX_FRAME_BYTES, MAX_QUEUED_BYTES, TransportEvent, limit_duration, tls};

const MAX_CONNECTION_COUNT: usize = 4096;
/// Anyone can open these, so they must fit in the descriptors that the HTTP listeners leave. A new
/// one closes the oldest, which keeps idle ones from excluding a peer.
const MAX_HANDSHAKE_COUNT: usize = 128;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// rustls reads 4 KiB at a time, which would cost a system call each.
const SOCKET_BUFFER_BYTES: usize = 128 << 10;

pub(crate) async fn accept_connections(
    listener: TcpListener,
    identity: tls::Identity,
    events: mpsc::Sender<TransportEvent>,
) {
    let (mut handshakes, mut connections) = (JoinSet::new(), JoinSet::new());
    let mut handshake_order = VecDeque::<AbortHandle>::new();
    loop {
        tokio::select! {
            biased;
            Some(result) = handshakes.join_next() => match result {
                Ok(Ok((peer, stream))) if connections.len() < MAX_CONNECTION_COUNT => {
                    let events = events.clone();
                    connections.spawn(async move {
                        let Err(error) = serve_connection(peer, stream, &events).await;
                        tracing::debug!(%error, "a connection from a peer ended");
                    });
                }
                Ok(Err(error)) => tracing::debug!(%error, "the handshake with a peer failed"),
                _ => {}
            },
            Some(_) = connections.join_next() => {}
            // An aborted handshake keeps its descriptor until it is joined.
            accepted = listener.accept(), if handshakes.len() <= MAX_HANDSHAKE_COUNT => match accepted {
                Ok((socket, _)) => {
                    handshake_order.retain(|handshake| !handshake.is_finished());
                    if handshake_order.len() >= MAX_HANDSHAKE_COUNT {
                        handshake_order.pop_front().inspect(AbortHandle::abort);
                    }
                    handshake_order.push_back(handshakes.spawn(authenticate_peer(socket, identity.clone())));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection from a peer");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
}

async fn authenticate_peer(
    socket: TcpStream,
    identity: tls::Identity,
) -> io::Result<(u16, TlsStream<BufReader<TcpStream>>)> {
    socket.set_nodelay(true)?;
    let acceptor = identity.get_endpoints()?.acceptor;
    let mut stream =
        limit_duration(acceptor.accept(BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket)))
            .await?;
    let peer = limit_duration(stream.read_u16()).await?;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    tls::verify_node_id(chain, peer).map_err(io::Error::other)?;
    Ok((peer, stream))
}

async fn serve_connection(
    peer: u16,
    stream: TlsStream<BufReader<TcpStream>>,
    events: &mpsc::Sender<TransportEvent>,
) -> io::Result<Infallible> {
    let keepalive = Keepalive::from_protocol(stream.get_ref().1.alpn_protocol());
    let (mut reader, writer) = tokio::io::split(stream);
    let forward_frames = async {
        loop {
            let frame = read_frame(&mut reader, keepalive).await?;
            if !frame.is_empty() {
                events
                    .send(TransportEvent::Frame { peer, frame })
                    .await
                    .or(Err(io::ErrorKind::BrokenPipe))?;
            }
        }
    };
    tokio::select! {
        result = forward_frames => result,
        result = write_keepalives(writer, keepalive) => result,
    }
}

async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    keepalive: Keepalive,
) -> io::Result<Bytes> {
    let size_bytes = keepalive.limit_read(reader.read_u32()).await? as usize;
    if size_bytes > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!(
            "frame size is {size_bytes}, expected at most {MAX_FRAME_BYTES}"
        )));
    }
    let mut frame = Vec::with_capacity(size_bytes.min(MAX_QUEUED_BYTES)).limit(size_bytes);
    while frame.has_remaining_mut() {
        if limit_duration(reader.read_buf(&mut frame)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(frame.into_inner().into())
}

async fn write_keepalives(
    mut writer: impl AsyncWrite + Unpin,
    keepalive: Keepalive,
) -> io::Result<Infallible> {
    loop {
        tokio::time::sleep(keepalive.get_interval()).await;
        writer.write_u8(0).await?;
        writer.flush().await?;
    }
}

#[cfg(test)]
mod tests;
