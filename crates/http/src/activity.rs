//! The phase of a connection, from which its timeout and its rank for eviction follow.
//!
//! The request path only stores a phase and increments a counter. The timer and the listener's
//! eviction queue are updated when the connection's task has to wait.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::task::AtomicWaker;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use crate::ServerLimits;
use crate::eviction::{Registration, WaitState};

/// hyper doubles its read buffer after a read of 16 KiB, and keeps it for the whole connection.
const MAX_READ_BYTES: usize = (16 << 10) - 1;
/// hyper's read buffer, the last chunk of the body and one TLS record.
const REQUEST_BUFFER_BYTES: usize = 64 << 10;
/// The small responses that hyper has queued, and the records that rustls has.
const RESPONSE_BUFFER_BYTES: usize = 128 << 10;
/// The head of a response and this much of its body leave in one write.
const MAX_COALESCED_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Writing a response, or waiting for the next request.
    Idle = 0,
    ReadingHead = 1,
    ReadingBody = 2,
    Handling = 3,
}

/// Progress of one connection. Its task is the only writer, so plain loads and stores suffice.
#[derive(Debug)]
pub(crate) struct Activity {
    phase: AtomicU8,
    progress_count: AtomicU64,
    /// Saturates.
    request_count: AtomicU8,
    was_last_request_get: AtomicBool,
    /// From the creation of a [`HalfCloseGuard`] until the first flush after its drop.
    allows_half_close: AtomicBool,
    has_half_close_guard: AtomicBool,
    end_of_input_waker: AtomicWaker,
    /// The input that was read together with the head of the current request.
    head_bytes: AtomicUsize,
    /// Whether the last write or flush had to wait for the client.
    is_write_blocked: AtomicBool,
    pub has_unread_body: AtomicBool,
    pub registration: Arc<Registration>,
}

impl Activity {
    /// `request_count` requests were served on the fast path.
    pub fn new(registration: Arc<Registration>, request_count: u8) -> Self {
        let phase = match request_count {
            0 => Phase::ReadingHead,
            _ => Phase::Idle,
        };
        Self {
            phase: (phase as u8).into(),
            progress_count: 0.into(),
            request_count: request_count.into(),
            was_last_request_get: false.into(),
            allows_half_close: false.into(),
            has_half_close_guard: false.into(),
            end_of_input_waker: AtomicWaker::new(),
            head_bytes: 0.into(),
            is_write_blocked: false.into(),
            has_unread_body: false.into(),
            registration,
        }
    }

    pub fn get_phase(&self) -> Phase {
        use Phase::*;
        [Idle, ReadingHead, ReadingBody, Handling][usize::from(self.phase.load(Relaxed))]
    }

    pub fn enter_phase(&self, phase: Phase) {
        self.phase.store(phase as u8, Relaxed);
        self.record_progress();
    }

    pub fn advance_phase(&self, from: Phase, to: Phase) {
        if self.get_phase() == from {
            self.enter_phase(to);
        }
    }

    pub fn finish_request(&self, is_get: bool) {
        let request_count = self.request_count.load(Relaxed).saturating_add(1);
        self.request_count.store(request_count, Relaxed);
        self.was_last_request_get.store(is_get, Relaxed);
        self.head_bytes.store(0, Relaxed);
        self.enter_phase(Phase::Idle);
    }

    /// Completes with the name of the first timeout that expires, and keeps the registration
    /// current. It must be polled after each poll of the connection.
    pub async fn wait_for_timeout(&self, limits: &ServerLimits) -> &'static str {
        let mut start_time = Instant::now();
        let mut timer = pin!(tokio::time::sleep(self.get_timeout(limits).0));
        let (mut progress_count, mut registered_wait) = (self.progress_count.load(Relaxed), None);
        std::future::poll_fn(|context| {
            if progress_count != self.progress_count.load(Relaxed) {
                (progress_count, start_time) = (self.progress_count.load(Relaxed), Instant::now());
            }
            let (state, buffer_bytes) = self.get_wait_state();
            let wait = (
                state.map(|state| (state, start_time.into_std())),
                buffer_bytes,
            );
            if registered_wait.replace(wait) != Some(wait) {
                self.registration.set_wait(wait.0, wait.1);
            }
            let (timeout, name) = self.get_timeout(limits);
            let deadline = start_time + timeout;
            // A timer that expires too early is cheaper than a timer operation for each phase.
            if deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            loop {
                ready!(timer.as_mut().poll(context));
                if timer.deadline() >= deadline {
                    return Poll::Ready(name);
                }
                timer.as_mut().reset(deadline);
            }
        })
        .await
    }

    fn get_timeout(&self, limits: &ServerLimits) -> (Duration, &'static str) {
        match self.get_phase() {
            Phase::Idle => (limits.idle_timeout, "idle_timeout"),
            Phase::ReadingHead => (limits.header_timeout, "header_timeout"),
            Phase::ReadingBody => (limits.body_timeout, "body_timeout"),
            Phase::Handling => (limits.handler_timeout, "handler_timeout"),
        }
    }

    /// Also returns the memory of an incomplete request or response, apart from its reserved body.
    fn get_wait_state(&self) -> (Option<WaitState>, usize) {
        let head_bytes = self.head_bytes.load(Relaxed);
        match self.get_phase() {
            Phase::Handling => (None, 0),
            _ if self.is_write_blocked.load(Relaxed) => (
                Some(WaitState::IncompleteRequest),
                REQUEST_BUFFER_BYTES + RESPONSE_BUFFER_BYTES,
            ),
            Phase::ReadingHead if head_bytes == 0 => (Some(WaitState::ExpectingRequest), 0),
            Phase::ReadingHead | Phase::ReadingBody => (
                Some(WaitState::IncompleteRequest),
                // The read buffer doubles while a long head arrives.
                REQUEST_BUFFER_BYTES + 2 * head_bytes.saturating_sub(MAX_READ_BYTES),
            ),
            Phase::Idle => {
                let state = WaitState::for_idle_connection(
                    self.request_count.load(Relaxed),
                    self.was_last_request_get.load(Relaxed),
                );
                (Some(state), 0)
            }
        }
    }

    fn record_input(&self, size_bytes: usize) {
        // Only the first read is progress: a client that trickles bytes must still time out.
        self.advance_phase(Phase::Idle, Phase::ReadingHead);
        if self.get_phase() == Phase::ReadingHead {
            let head_bytes = self.head_bytes.load(Relaxed) + size_bytes;
            self.head_bytes.store(head_bytes, Relaxed);
        }
    }

    fn record_write<T>(&self, result: Poll<T>) -> Poll<T> {
        self.is_write_blocked.store(result.is_pending(), Relaxed);
        result
    }

    fn record_progress(&self) {
        self.progress_count
            .store(self.progress_count.load(Relaxed) + 1, Relaxed);
    }
}

/// Withholds the end of the input until a response is written. hyper would cancel the response.
pub(crate) struct HalfCloseGuard(Arc<Activity>);

impl HalfCloseGuard {
    pub fn new(activity: Arc<Activity>) -> Self {
        activity.allows_half_close.store(true, Relaxed);
        activity.has_half_close_guard.store(true, Relaxed);
        Self(activity)
    }
}

impl Drop for HalfCloseGuard {
    fn drop(&mut self) {
        self.0.has_half_close_guard.store(false, Relaxed);
    }
}

/// A stream that reports its reads and writes to an [`Activity`].
pub(crate) struct MonitoredStream<'a, T> {
    pub stream: &'a mut T,
    /// Input that the fast path has taken from `stream`.
    pub unread_input: Bytes,
    pub activity: &'a Activity,
}

impl<T: AsyncRead + Unpin> AsyncRead for MonitoredStream<'_, T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let max_bytes = buffer.remaining().min(MAX_READ_BYTES);
        let size_bytes = if self.unread_input.is_empty() {
            let mut part = buffer.take(max_bytes);
            ready!(Pin::new(&mut *self.stream).poll_read(context, &mut part))?;
            let size_bytes = part.filled().len();
            let activity = self.activity;
            if size_bytes == 0 && activity.allows_half_close.load(Relaxed) {
                activity.end_of_input_waker.register(context.waker());
                return Poll::Pending;
            }
            // SAFETY: `part` is the start of the unfilled bytes, and the read has filled that many.
            unsafe { buffer.assume_init(size_bytes) };
            buffer.advance(size_bytes);
            size_bytes
        } else {
            let size_bytes = self.unread_input.len().min(max_bytes);
            buffer.put_slice(&self.unread_input.split_to(size_bytes));
            size_bytes
        };
        self.activity.record_input(size_bytes);
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for MonitoredStream<'_, T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut *self.stream).poll_write(context, buffer);
        let result = ready!(self.activity.record_write(result));
        self.activity.record_progress();
        Poll::Ready(result)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let [first, others @ ..] = buffers
            && (others.is_empty() || first.len() >= MAX_COALESCED_BYTES)
        {
            return self.poll_write(context, first);
        }
        let mut output = Vec::new();
        for buffer in buffers {
            output
                .extend_from_slice(&buffer[..buffer.len().min(MAX_COALESCED_BYTES - output.len())]);
        }
        self.poll_write(context, &output)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut *self.stream).poll_flush(context);
        let activity = self.activity;
        if result.is_ready()
            && activity.allows_half_close.load(Relaxed)
            && !activity.has_half_close_guard.load(Relaxed)
        {
            activity.allows_half_close.store(false, Relaxed);
            activity.end_of_input_waker.wake();
        }
        activity.record_write(result)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_shutdown(context)
    }
}
