//! A TCP socket that follows its task from one runtime to another.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{self, Handle};

/// Moves its registration to the current runtime on each write. Otherwise every later event of a
/// migrated connection would wake two threads.
pub(crate) struct MigratingSocket {
    /// `None` after a failed migration.
    stream: Option<TcpStream>,
    runtime_id: runtime::Id,
    /// Input that the fast path has taken from `stream`.
    unread_input: Bytes,
}

impl MigratingSocket {
    pub fn new(stream: std::net::TcpStream, unread_input: Bytes) -> io::Result<Self> {
        Ok(Self {
            stream: Some(TcpStream::from_std(stream)?),
            runtime_id: Handle::current().id(),
            unread_input,
        })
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
        if self.unread_input.is_empty() {
            return self.get_stream()?.poll_read(context, buffer);
        }
        let size_bytes = self.unread_input.len().min(buffer.remaining());
        buffer.put_slice(&self.unread_input.split_to(size_bytes));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MigratingSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.runtime_id != Handle::current().id()
            && let Some(stream) = self.stream.take()
        {
            *self = Self::new(stream.into_std()?, self.unread_input.clone())?;
            // The old registration held the waker of a pending read.
            context.waker().wake_by_ref();
        }
        self.get_stream()?.poll_write(context, buffer)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
