//! Estimates the memory that h2 holds for frames of which no request reaches the service.
//!
//! h2 does not report that memory, so this follows the frame headers in both directions.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

const FRAME_HEADER_BYTES: usize = 9;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const PUSH_PROMISE: u8 = 5;
const CONTINUATION: u8 = 9;
const END_HEADERS_FLAG: u8 = 4;
/// The output that h2 and rustls have queued.
const BLOCKED_OUTPUT_BYTES: usize = 128 << 10;
/// The fields that h2 has decoded from an incomplete head.
const DECODED_HEAD_BYTES: usize = 32 << 10;
/// Twice the time for which h2 keeps a stream that it has reset, to ignore late frames.
const RESET_WINDOW: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct FrameCounts {
    /// The size of the frames of a head that awaits another one.
    incomplete_head_bytes: Option<usize>,
    /// The resets of the previous and of the current window.
    reset_counts: [usize; 2],
    reset_window_start: Option<Instant>,
    peak_reset_count: usize,
    /// The frames that have arrived since a write blocked. Each may have queued an answer.
    blocked_frame_count: Option<usize>,
    peak_blocked_frame_count: usize,
}

impl FrameCounts {
    /// Returns the memory that only the client's next input or read releases.
    pub fn estimate_buffer_bytes(&self) -> usize {
        // The buffer doubles while the head arrives.
        (self.incomplete_head_bytes).map_or(0, |size_bytes| DECODED_HEAD_BYTES + 2 * size_bytes)
            + self.blocked_frame_count.map_or(0, |_| BLOCKED_OUTPUT_BYTES)
    }

    /// Returns the most streams that h2 can have stored without a running request.
    pub fn estimate_stream_count(&self) -> usize {
        self.peak_reset_count + self.peak_blocked_frame_count
    }

    fn record_input(&mut self, header: FrameHeader) {
        if matches!(header.kind, HEADERS | PUSH_PROMISE | CONTINUATION) {
            let size_bytes = self.incomplete_head_bytes.unwrap_or(0) + header.size_bytes;
            self.incomplete_head_bytes =
                (header.flags & END_HEADERS_FLAG == 0).then_some(size_bytes);
        }
        if let Some(count) = &mut self.blocked_frame_count {
            *count += 1;
            self.peak_blocked_frame_count = self.peak_blocked_frame_count.max(*count);
        }
    }

    fn record_reset(&mut self, now: Instant) {
        let age = now - *self.reset_window_start.get_or_insert(now);
        if age >= RESET_WINDOW {
            self.reset_counts = [self.reset_counts[1], 0];
            self.reset_window_start = Some(now);
        }
        self.reset_counts[1] += 1;
        self.peak_reset_count = self.peak_reset_count.max(self.reset_counts.iter().sum());
    }

    fn record_write(&mut self, is_blocked: bool) {
        self.blocked_frame_count = is_blocked.then(|| self.blocked_frame_count.unwrap_or(0));
    }
}

#[derive(Clone, Copy)]
struct FrameHeader {
    size_bytes: usize,
    kind: u8,
    flags: u8,
}

/// Finds the frame headers of one direction, however its bytes are split.
#[derive(Default)]
struct FrameScanner {
    /// The rest of the preface or of a payload.
    skipped_bytes: usize,
    header: [u8; FRAME_HEADER_BYTES],
    header_bytes: usize,
}

impl FrameScanner {
    fn scan_bytes(&mut self, mut bytes: &[u8], mut handle_header: impl FnMut(FrameHeader)) {
        while !bytes.is_empty() {
            let skipped_bytes = self.skipped_bytes.min(bytes.len());
            self.skipped_bytes -= skipped_bytes;
            bytes = &bytes[skipped_bytes..];
            let (part, rest) =
                bytes.split_at(bytes.len().min(FRAME_HEADER_BYTES - self.header_bytes));
            self.header[self.header_bytes..][..part.len()].copy_from_slice(part);
            (self.header_bytes, bytes) = (self.header_bytes + part.len(), rest);
            if self.header_bytes == FRAME_HEADER_BYTES {
                let [high, middle, low, kind, flags, ..] = self.header;
                let size_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
                (self.header_bytes, self.skipped_bytes) = (0, size_bytes);
                handle_header(FrameHeader {
                    size_bytes,
                    kind,
                    flags,
                });
            }
        }
    }
}

/// A stream that reports its frames to a [`FrameCounts`].
pub(super) struct ScannedStream<'a, T> {
    stream: T,
    counts: &'a Mutex<FrameCounts>,
    input: FrameScanner,
    output: FrameScanner,
}

impl<'a, T> ScannedStream<'a, T> {
    pub fn new(stream: T, counts: &'a Mutex<FrameCounts>) -> Self {
        Self {
            stream,
            counts,
            input: FrameScanner {
                skipped_bytes: super::PREFACE.len(),
                ..FrameScanner::default()
            },
            output: FrameScanner::default(),
        }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for ScannedStream<'_, T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let mut counts = self.counts.lock();
        (self.input).scan_bytes(&buffer.filled()[start..], |header| {
            counts.record_input(header)
        });
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for ScannedStream<'_, T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write(context, buffer);
        let mut counts = self.counts.lock();
        match result {
            Poll::Ready(Ok(size_bytes)) => {
                self.output.scan_bytes(&buffer[..size_bytes], |header| {
                    if header.kind == RST_STREAM {
                        counts.record_reset(Instant::now());
                    }
                })
            }
            _ => counts.record_write(true),
        }
        result
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_flush(context);
        self.counts.lock().record_write(result.is_pending());
        result
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_are_found_for_every_split() {
        let frames = [(0, 4), (300, HEADERS), (4, RST_STREAM), (0, 0)];
        let bytes = Vec::from_iter(frames.into_iter().flat_map(|(size_bytes, kind)| {
            let header = [
                0,
                (size_bytes >> 8) as u8,
                size_bytes as u8,
                kind,
                0,
                0,
                0,
                0,
                1,
            ];
            header.into_iter().chain(vec![RST_STREAM; size_bytes])
        }));
        for chunk_bytes in 1..=bytes.len() {
            let (mut scanner, mut actual) = (FrameScanner::default(), Vec::new());
            for chunk in bytes.chunks(chunk_bytes) {
                scanner.scan_bytes(chunk, |header| {
                    actual.push((header.size_bytes, header.kind))
                });
            }
            assert_eq!(actual, frames);
        }
    }
}
