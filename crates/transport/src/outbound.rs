//! The sending end: a bounded queue, and a connection that is dialled while frames are queued.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::{Notify, mpsc};
use tokio_rustls::client::TlsStream;
use tokio_util::task::AbortOnDropHandle;

use crate::keepalive::{Keepalive, configure_socket};
use crate::{MAX_FRAME_BYTES, MAX_QUEUED_BYTES, TrafficClass, TransportEvent, limit_duration, tls};

const REDIAL_DELAY: Duration = Duration::from_millis(100);
const WRITE_BUFFER_BYTES: usize = 64 << 10;
/// Each piece of a frame has its own timeout, so a slow link is not mistaken for a dead one.
const WRITE_CHUNK_BYTES: usize = 256 << 10;
/// Empty frames that exceed a jumbo packet. Nothing behind them arrives if the link drops large packets.
static MTU_PROBE: [u8; 10 << 10] = [0; _];
/// A single failure may be that of a dial from before the link was repaired.
const MAX_BULK_DIAL_FAILURE_COUNT: u32 = 2;

/// How the connections to one peer share their failures.
#[derive(Default)]
pub(crate) struct LinkSignals {
    /// Ends every connection. Only the control connection has a short idle timeout.
    link_failure: Notify,
    /// Makes the control connection send [`MTU_PROBE`].
    probe_request: AtomicBool,
}

/// A frame that counts toward the size of its queue until it is dropped.
struct QueuedFrame {
    parts: Vec<Bytes>,
    size_bytes: usize,
    queued_bytes: Arc<AtomicUsize>,
}

impl Drop for QueuedFrame {
    fn drop(&mut self) {
        (self.queued_bytes).fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

pub(crate) struct Link {
    peer: u16,
    class: TrafficClass,
    queue: mpsc::UnboundedSender<QueuedFrame>,
    queued_bytes: Arc<AtomicUsize>,
    /// The number of frames that were dropped since the queue was last empty.
    dropped_count: u64,
    _task: AbortOnDropHandle<()>,
}

impl Link {
    pub fn start(
        peer: u16,
        class: TrafficClass,
        address: String,
        identity: tls::Identity,
        events: mpsc::Sender<TransportEvent>,
        signals: Arc<LinkSignals>,
    ) -> Self {
        let (queue, mut frames) = mpsc::unbounded_channel();
        let task = tokio::spawn(async move {
            let (mut last_error_kind, mut dial_failure_count) = (None, 0u32);
            while let Some(first_frame) = frames.recv().await {
                let error = match limit_duration(dial_peer(peer, class, &address, &identity)).await
                {
                    Ok(stream) => {
                        (last_error_kind, dial_failure_count) = (None, 0);
                        let keepalive =
                            Keepalive::from_protocol(stream.get_ref().1.alpn_protocol());
                        let (reader, writer) = tokio::io::split(stream);
                        let probe_request =
                            (class == TrafficClass::Control).then_some(&signals.probe_request);
                        let Err(error) = tokio::select! {
                            result = write_frames(writer, keepalive, first_frame, &mut frames, probe_request) => result,
                            result = read_keepalives(reader, keepalive) => result,
                            () = signals.link_failure.notified() => Err(io::ErrorKind::ConnectionAborted.into()),
                        };
                        match class {
                            TrafficClass::Control => signals.link_failure.notify_waiters(),
                            _ => signals.probe_request.store(true, Ordering::Relaxed),
                        }
                        let _ = events.send(TransportEvent::Disconnected { peer }).await;
                        error
                    }
                    Err(error) => {
                        dial_failure_count = dial_failure_count.saturating_add(1);
                        // A late frame of a stopped peer makes it count as up again.
                        if dial_failure_count == 1 {
                            let _ = events.send(TransportEvent::Disconnected { peer }).await;
                        }
                        if class == TrafficClass::Bulk
                            && dial_failure_count >= MAX_BULK_DIAL_FAILURE_COUNT
                        {
                            signals.link_failure.notify_waiters();
                        }
                        error
                    }
                };
                if last_error_kind.replace(error.kind()) != Some(error.kind()) {
                    tracing::info!(peer, address, %error, "cannot reach a peer");
                }
                // The senders repeat what still matters, so old frames would only delay new ones.
                while frames.try_recv().is_ok() {}
                tokio::time::sleep(REDIAL_DELAY).await;
            }
        });
        Self {
            peer,
            class,
            queue,
            queued_bytes: Arc::default(),
            dropped_count: 0,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// Whether a frame is taken does not depend on its size, so small frames starve no large one.
    pub fn queue_frame(&mut self, parts: Vec<Bytes>) -> bool {
        let (peer, class) = (self.peer, self.class);
        let size_bytes = parts.iter().map(Bytes::len).sum();
        if size_bytes > MAX_FRAME_BYTES {
            tracing::error!(
                peer,
                size_bytes,
                MAX_FRAME_BYTES,
                "dropping a frame above the limit"
            );
            return false;
        }
        match self.queued_bytes.load(Ordering::Relaxed) {
            0 => self.dropped_count = 0,
            queued_bytes @ MAX_QUEUED_BYTES.. => {
                self.dropped_count += 1;
                if self.dropped_count.is_power_of_two() {
                    let dropped_count = self.dropped_count;
                    tracing::warn!(
                        peer,
                        ?class,
                        queued_bytes,
                        dropped_count,
                        "dropping frames for a slow peer"
                    );
                }
                return false;
            }
            _ => {}
        }
        self.queued_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let frame = QueuedFrame {
            parts,
            size_bytes,
            queued_bytes: self.queued_bytes.clone(),
        };
        self.queue.send(frame).is_ok()
    }
}

async fn dial_peer(
    peer: u16,
    class: TrafficClass,
    address: &str,
    identity: &tls::Identity,
) -> io::Result<TlsStream<TcpStream>> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let connector = identity.get_endpoints()?.connector;
    let mut stream = connector
        .with_alpn(configure_socket(&socket, class))
        .connect(tls::create_server_name(peer), socket)
        .await?;
    stream.get_mut().1.set_buffer_limit(Some(WRITE_CHUNK_BYTES));
    stream.write_u16(identity.node_id).await?;
    Ok(stream)
}

async fn write_frames(
    writer: impl AsyncWrite + Unpin,
    keepalive: Keepalive,
    first_frame: QueuedFrame,
    frames: &mut mpsc::UnboundedReceiver<QueuedFrame>,
    probe_request: Option<&AtomicBool>,
) -> io::Result<std::convert::Infallible> {
    let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, writer);
    let (mut next, mut is_first) = (Some(first_frame), true);
    loop {
        let is_requested =
            probe_request.is_some_and(|request| request.swap(false, Ordering::Relaxed));
        if std::mem::take(&mut is_first) || is_requested {
            limit_duration(writer.write_all(&MTU_PROBE)).await?;
        }
        // An empty frame is the keepalive.
        let size_bytes = next.as_ref().map_or(0, |frame| frame.size_bytes);
        limit_duration(writer.write_u32(size_bytes as u32)).await?;
        for part in next.iter().flat_map(|frame| &frame.parts) {
            for chunk in part.chunks(WRITE_CHUNK_BYTES) {
                limit_duration(writer.write_all(chunk)).await?;
            }
        }
        drop(next);
        if frames.is_empty() {
            limit_duration(writer.flush()).await?;
        }
        next = match tokio::time::timeout(keepalive.get_interval(), frames.recv()).await {
            Ok(frame) => Some(frame.ok_or(io::ErrorKind::BrokenPipe)?),
            Err(_) => None,
        };
    }
}

async fn read_keepalives(
    mut reader: impl AsyncRead + Unpin,
    keepalive: Keepalive,
) -> io::Result<std::convert::Infallible> {
    loop {
        keepalive.limit_read(reader.read_u8()).await?;
    }
}
