//! A TCP socket that follows its task from one runtime to another.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{self, Handle};

/// Moves its registration to the current runtime on each write. Otherwise every later event of a
/// migrated connection would wake two threads.
pub(crate) struct MigratingSocket {
    /// `None` after a failed migration.
    stream: Option<TcpStream>,
    runtime_id: runtime::Id,
    /// Gets the size of each read, until it is taken.
    pub input_counter: Option<Arc<AtomicUsize>>,
}

impl MigratingSocket {
    pub fn new(stream: std::net::TcpStream) -> io::Result<Self> {
        Ok(Self {
            stream: Some(TcpStream::from_std(stream)?),
            runtime_id: Handle::current().id(),
            input_counter: None,
        })
    }

    pub fn into_std(self) -> io::Result<std::net::TcpStream> {
        self.stream.ok_or(io::ErrorKind::NotConnected)?.into_std()
    }

    fn migrate_stream(&mut self, context: &Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        if self.runtime_id != Handle::current().id()
            && let Some(stream) = self.stream.take()
        {
            *self = Self {
                input_counter: self.input_counter.take(),
                ..Self::new(stream.into_std()?)?
            };
            // The old registration held the waker of a pending read.
            context.waker().wake_by_ref();
        }
        self.get_stream()
    }

    fn get_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        self.stream
            .as_mut()
            .map(Pin::new)
            .ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for MigratingSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        let result = self.get_stream()?.poll_read(context, buffer);
        if let Some(counter) = &self.input_counter {
            counter.fetch_add(buffer.filled().len() - start, Relaxed);
        }
        result
    }
}

impl AsyncWrite for MigratingSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.migrate_stream(context)?.poll_write(context, buffer)
    }

    /// Sends several TLS records in one segment.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.migrate_stream(context)?
            .poll_write_vectored(context, buffers)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
