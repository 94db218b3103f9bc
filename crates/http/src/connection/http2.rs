//! HTTP/2 on one connection.
//!
//! One task runs the connection and all its streams. So they migrate between threads together, a
//! response wakes no other task, and the responses of one commit leave in one write.

mod frames;

use std::pin::{Pin, pin};
use std::sync::{Arc, Weak, mpsc};
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::rt::Executor;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::time::{Instant, sleep, timeout};

use self::frames::{FrameCounts, ScannedStream};
use super::{Connection, ConnectionContext, ConnectionDetails};
use crate::activity::{Activity, MonitoredStream, Phase};
use crate::eviction::WaitState;
use crate::response::set_default_cache_control;
use crate::response_memory::count_stream_response;
use crate::socket::MigratingSocket;
use crate::tls::HTTP2_PROTOCOL;
use crate::{Request, RequestBody, Response, ServerLimits};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// A relay has one connection, and each of its requests waits for a commit.
const MAX_STREAM_COUNT: u32 = 4096;
const MAX_HEAD_BYTES: u32 = 8 << 10;
/// The head or the task of one stream. A handler counts the body itself.
const STREAM_MEMORY_BYTES: usize = MAX_HEAD_BYTES as usize;
/// One stream's entries in the tables of h2, which shrink only when the connection closes.
const TABLE_ENTRY_BYTES: usize = 2 << 10;
/// With more memory, a connection can be evicted for it while it is idle or its handlers run.
const MAX_PROTECTED_BYTES: usize = 8 * STREAM_MEMORY_BYTES;
/// A handler reads its body at once, so a window is in flight and not in memory.
const WINDOW_BYTES: u32 = 4 << 20;
const READ_BUFFER_BYTES: usize = 32 << 10;

impl Connection {
    /// Whether the client has selected HTTP/2. Without TLS, that shows once a
    /// [`FastPath`](crate::FastPath) has read the start of the connection.
    pub fn is_http2(&self) -> bool {
        let input = &self.unread_input[..self.unread_input.len().min(PREFACE.len())];
        match &self.tls_session {
            Some(session) => {
                !session.is_handshaking() && session.alpn_protocol() == Some(HTTP2_PROTOCOL)
            }
            None => self.request_count == 0 && input.len() > 1 && PREFACE.starts_with(input),
        }
    }

    /// Like [`Self::serve`], for a connection of which [`Self::is_http2`] is true.
    ///
    /// # Panics
    ///
    /// If it [needs a handshake](Self::needs_handshake).
    pub async fn serve_http2<F>(self, handle_request: impl Fn(Request) -> F + Sync)
    where
        F: Future<Output = Response> + Send,
    {
        assert!(!self.needs_handshake(), "the TLS handshake is incomplete");
        let ConnectionDetails {
            tls_acceptor,
            context,
            ..
        } = *self.details;
        let Some(socket) = context.check_socket(MigratingSocket::new(self.stream)) else {
            return;
        };
        let mut stream: Box<dyn Stream> = match tls_acceptor.zip(self.tls_session) {
            None => Box::new(socket),
            Some((acceptor, established)) => {
                // rustls alone reads 4 KiB per system call, which is three requests.
                let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
                let stream = acceptor.accept_with(socket, |session| *session = *established);
                let Some(stream) = context.check_socket(stream.await) else {
                    return;
                };
                Box::new(stream)
            }
        };
        // This stream has no vectored writes, with which h2 would write each response by itself.
        let stream = MonitoredStream {
            stream: &mut stream,
            unread_input: self.unread_input.into(),
            activity: &Activity::new(context.registration.clone(), 0),
        };
        if let Err(reason) = serve_streams(&context, stream, handle_request).await {
            context.count_drop(reason);
        }
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// An error is the reason why the connection was dropped.
async fn serve_streams<F: Future<Output = Response> + Send>(
    context: &ConnectionContext,
    stream: impl Stream,
    handle_request: impl Fn(Request) -> F + Sync,
) -> Result<(), &'static str> {
    let (limits, handle_request) = (&context.listener.limits, &handle_request);
    let streams = &Mutex::new(StreamSet::new());
    let frames = &Mutex::new(FrameCounts::default());
    let service = service_fn(move |request: hyper::Request<Incoming>| {
        let activity = Arc::new(Activity::new(context.registration.clone(), 0));
        streams.lock().add_stream(activity.clone());
        let request = request.map(|body| RequestBody::new(body, activity.clone()));
        serve_stream(request, handle_request, activity, limits)
    });
    let (task_sender, new_tasks) = mpsc::channel();
    let connection = http2::Builder::new(TaskSender(task_sender))
        .max_concurrent_streams(MAX_STREAM_COUNT)
        // All clients of a relay can cancel their requests within one read.
        .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
        .max_header_list_size(MAX_HEAD_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .initial_stream_window_size(WINDOW_BYTES)
        .serve_connection(TokioIo::new(ScannedStream::new(stream, frames)), service);
    let mut connection = pin!(connection);
    let mut tasks = FuturesUnordered::new();
    let mut poll_connection = move |connection: Pin<&mut _>, task_context: &mut Context<'_>| {
        // Responses are queued first, so that this poll of the connection writes them.
        while let Poll::Ready(Some(())) = tasks.poll_next_unpin(task_context) {}
        let result = Future::poll(connection, task_context);
        tasks.extend(new_tasks.try_iter());
        while let Poll::Ready(Some(())) = tasks.poll_next_unpin(task_context) {}
        result
    };
    let result = tokio::select! {
        biased;
        result = std::future::poll_fn(|task| poll_connection(connection.as_mut(), task)) => Ok(result),
        reason = wait_for_idle_timeout(streams, frames, context) => Err(reason),
        reason = context.registration.wait_for_eviction() => Err(reason),
        () = context.shutdown.cancelled() => Err("shutdown"),
    };
    let reason = match result {
        Ok(Err(error)) if is_protocol_error(&error) => return Err("malformed_request"),
        Ok(_) => return Ok(()),
        Err(reason) => reason,
    };
    // The client learns which of its streams it may repeat on another connection.
    connection.as_mut().graceful_shutdown();
    let is_idle = streams.lock().activities.is_empty();
    if reason == "memory_limit" {
        // Its memory is needed now. One poll writes the GOAWAY, but would let a busy client add more.
        if is_idle {
            std::future::poll_fn(|task| poll_connection(connection.as_mut(), task)).now_or_never();
        }
        return Err(reason);
    }
    let drain_period = match is_idle {
        true => limits.drain_period.min(super::LINGER_TIMEOUT),
        false => limits.drain_period,
    };
    let drain = std::future::poll_fn(|task| poll_connection(connection.as_mut(), task));
    match timeout(drain_period, drain).await {
        Ok(_) if reason == "shutdown" => Ok(()),
        _ => Err(reason),
    }
}

fn is_protocol_error(error: &hyper::Error) -> bool {
    let source = std::error::Error::source(error);
    source.is_some_and(|source| !source.is::<std::io::Error>())
}

/// An error resets the stream alone, because the others may belong to other clients of a relay.
async fn serve_stream<F: Future<Output = Response>>(
    request: Request,
    handle_request: impl Fn(Request) -> F,
    activity: Arc<Activity>,
    limits: &ServerLimits,
) -> Result<hyper::Response<Full<ResponseData>>, &'static str> {
    let wait_for_timeout = async {
        sleep(limits.body_timeout).await;
        if activity.get_phase() == Phase::ReadingBody {
            return "body_timeout";
        }
        sleep(limits.handler_timeout).await;
        "handler_timeout"
    };
    let method = request.method().clone();
    let mut response = tokio::select! {
        biased;
        response = handle_request(request) => response,
        reason = wait_for_timeout => return Err(reason),
    };
    activity.enter_phase(Phase::Idle);
    set_default_cache_control(&method, response.headers_mut());
    let response = response.map(|body| body.into_inner().unwrap_or_default());
    let response = count_stream_response(response, &activity.registration).ok_or("memory_limit")?;
    Ok(response.map(|bytes| {
        Full::new(ResponseData {
            bytes,
            _activity: activity,
        })
    }))
}

/// The body of a response. Its stream counts as open until the client has accepted all of it.
struct ResponseData {
    bytes: Bytes,
    _activity: Arc<Activity>,
}

impl Buf for ResponseData {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, size_bytes: usize) {
        self.bytes.advance(size_bytes);
    }
}

struct StreamSet {
    /// A stream has ended once this is the only reference to its activity.
    activities: Vec<Arc<Activity>>,
    /// The oldest response that the client has not accepted, and when it was first seen as that.
    unread_response: Option<(Weak<Activity>, Instant)>,
    /// The last time at which a stream was seen to have ended, or the first of several to start.
    progress_time: Instant,
    /// The most streams that were open together.
    peak_count: usize,
}

impl StreamSet {
    fn new() -> Self {
        Self {
            activities: Vec::new(),
            unread_response: None,
            progress_time: Instant::now(),
            peak_count: 0,
        }
    }

    fn add_stream(&mut self, activity: Arc<Activity>) {
        if self.activities.is_empty() {
            self.progress_time = Instant::now();
        }
        self.activities.push(activity);
        self.peak_count = self.peak_count.max(self.activities.len());
    }

    /// Returns what the connection waits for, its memory in bytes, and whether a handler is running.
    fn update_state(&mut self, frames: &FrameCounts) -> (Option<WaitState>, usize, bool) {
        let old_count = self.activities.len();
        self.activities
            .retain(|activity| Arc::strong_count(activity) > 1);
        if self.activities.len() < old_count {
            self.progress_time = Instant::now();
        }
        (self.unread_response).take_if(|(activity, _)| activity.strong_count() == 0);
        if self.unread_response.is_none() {
            let is_responding = |activity: &&Arc<Activity>| activity.get_phase() == Phase::Idle;
            let activity = self.activities.iter().find(is_responding);
            self.unread_response =
                activity.map(|activity| (Arc::downgrade(activity), Instant::now()));
        }
        let is_handling = |activity: &&Arc<Activity>| activity.get_phase() == Phase::Handling;
        let handler_count = self.activities.iter().filter(is_handling).count();
        let stream_count = self.activities.len();
        let buffer_bytes = frames.estimate_buffer_bytes();
        let memory_bytes = (stream_count * STREAM_MEMORY_BYTES)
            .max(self.estimate_table_bytes(frames))
            + buffer_bytes;
        let state = if stream_count > handler_count
            || buffer_bytes > 0
            || memory_bytes > MAX_PROTECTED_BYTES
        {
            Some(WaitState::IncompleteRequest)
        } else {
            (stream_count == 0).then_some(WaitState::ExpectingRequest)
        };
        (state, memory_bytes, handler_count > 0)
    }

    fn estimate_table_bytes(&self, frames: &FrameCounts) -> usize {
        let entry_count =
            (self.peak_count + frames.estimate_stream_count()).min(MAX_STREAM_COUNT as usize);
        match entry_count * TABLE_ENTRY_BYTES {
            // No eviction would reclaim these bytes, so idle connections could take the whole limit.
            ..=MAX_PROTECTED_BYTES => 0,
            size_bytes => size_bytes,
        }
    }
}

/// Keeps the registration current. It must be polled after each poll of the connection.
async fn wait_for_idle_timeout(
    streams: &Mutex<StreamSet>,
    frames: &Mutex<FrameCounts>,
    context: &ConnectionContext,
) -> &'static str {
    let limits = &context.listener.limits;
    let mut timer = pin!(sleep(limits.header_timeout.min(limits.idle_timeout)));
    let mut registered_wait = None;
    std::future::poll_fn(|task_context| {
        let mut streams = streams.lock();
        let (state, memory_bytes, has_handler) = streams.update_state(&frames.lock());
        // Other streams' progress does not extend the time for reading a response.
        let response_time = streams.unread_response.as_ref().map(|&(_, time)| time);
        let start_time = response_time.unwrap_or(streams.progress_time);
        let wait = state.map(|state| (state, start_time.into_std()));
        if registered_wait.replace((wait, memory_bytes)) != Some((wait, memory_bytes)) {
            context.registration.set_wait(wait, memory_bytes);
        }
        let (timeout, reason) = match streams.peak_count > 0 {
            true => (limits.idle_timeout, "idle_timeout"),
            false => (limits.header_timeout, "header_timeout"),
        };
        let deadline = start_time + timeout;
        while (!has_handler || response_time.is_some())
            && timer.as_mut().poll(task_context).is_ready()
        {
            if timer.deadline() >= deadline {
                return Poll::Ready(reason);
            }
            timer.as_mut().reset(deadline);
        }
        Poll::Pending
    })
    .await
}

/// Passes the task of each stream to the task of the connection.
#[derive(Clone)]
struct TaskSender<'a>(mpsc::Sender<BoxFuture<'a, ()>>);

impl<'a, F: Future<Output = ()> + Send + 'a> Executor<F> for TaskSender<'a> {
    fn execute(&self, task: F) {
        // The receiver outlives the connection.
        let _ = self.0.send(task.boxed());
    }
}
