//! One task per thread that serves the TLS handshakes and the small requests of many connections.
//!
//! With a task per connection, most of the time goes to wake-ups and to cache misses on code and
//! state (`journal/http-fast-path.md`, `journal/client-path.md`). Here a connection is an entry in
//! an array, all connections share the read and write buffers, and work of one kind is done together.
//!
//! A request takes one of two routes. Those for [`FastPathHandler::BATCH_PATH`] go to the handler in
//! batches. Any other goes to the connection's service, if it has one, as it would through hyper.
//!
//! A connection that needs anything else is released with its unread input, for hyper to serve:
//! HTTP/2, another framing, pipelining, a large or slow upload, or a full send buffer.

mod batch_sender;
mod dispatch;
#[cfg(any(test, fuzzing))]
pub(crate) mod script;
mod table;
mod tls;
mod wire;

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::yield_now;
use tokio::time::{Interval, MissedTickBehavior, interval, timeout};
use tokio_util::sync::CancellationToken;

use crate::batching::{BatchLimits, BatchedSource};
use crate::tls::prepare_key_exchanges;
use crate::{Connection, Response, ServerLimits};
pub(crate) use dispatch::ServiceDispatcher;
use table::ConnectionTable;
use wire::{MAX_BATCHED_REQUEST_BYTES, MAX_SERVICE_REQUEST_BYTES};

/// The task yields after this many events, whose requests take about 1 ms to read and handle.
const MAX_EVENTS_PER_ROUND: usize = 256;
/// The number of requests that share the plaintext buffer.
const MAX_READS_PER_BATCH: usize = 64;
/// These fill the SIMD lanes, and delay the established connections by about 1 ms.
const MAX_HANDSHAKES_PER_ROUND: usize = 8;
/// An incomplete request, one read, and the TLS record that the read completes.
const MAX_PLAINTEXT_BYTES: usize = 2 * MAX_SERVICE_REQUEST_BYTES + (18 << 10);

/// The application's side of a [`FastPath`].
pub trait FastPathHandler {
    /// The path whose `POST` requests go to [`Self::handle_requests`].
    const BATCH_PATH: Option<&str>;

    /// Starts to handle requests, whose bodies are below 8 KiB. Each index of `requests` must be in
    /// exactly one element of the result.
    fn handle_requests(&mut self, requests: &[FastPathRequest<'_>]) -> Vec<SharedResponse>;

    /// Returns whether a connection that has just been answered should move to another thread.
    fn should_migrate(&self, connection: &Connection) -> bool;

    /// Takes a connection that migrates or no longer [supports](Connection::supports_fast_path)
    /// the fast path.
    fn take_connection(&self, connection: Connection);
}

/// What a handler sees of a request.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[cfg_attr(test, derive(Debug))]
pub struct FastPathRequest<'a> {
    /// The value of the first `Authorization` header.
    pub authorization: Option<&'a [u8]>,
    /// The whole body.
    pub body: &'a [u8],
}

/// One future response for several requests.
pub struct SharedResponse {
    /// The indexes of the requests.
    pub request_indexes: Vec<usize>,
    /// The response to each of them.
    pub response: BoxFuture<'static, Response>,
}

/// The fast path of one thread.
pub struct FastPath<H> {
    poll: BatchedSource<mio::Poll>,
    events: mio::Events,
    table: ConnectionTable<H>,
    /// The connections that were evicted, or whose service can continue.
    woken_keys: UnboundedReceiver<usize>,
    /// The keys of some batched requests and their response, or `None` after a timeout.
    shared_responses: FuturesUnordered<BoxFuture<'static, (Vec<usize>, Option<Response>)>>,
    timeout_checks: Interval,
    limits: ServerLimits,
    socket_buffer: Vec<u8>,
    plaintext_buffer: Vec<u8>,
    /// The size of `table`, for other threads.
    connection_count: Arc<AtomicUsize>,
}

impl<H: FastPathHandler + 'static> FastPath<H> {
    /// Belongs to the current runtime. `limits` are those of the connections' listener.
    pub fn new(handler: H, limits: ServerLimits) -> io::Result<Self> {
        Self::with_batch_limits(handler, limits, BatchLimits::NONE)
    }

    fn with_batch_limits(
        handler: H,
        limits: ServerLimits,
        batch_limits: BatchLimits,
    ) -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        let (key_sender, woken_keys) = unbounded_channel();
        let mut timeout_checks = interval(limits.get_shortest_timeout() / 16);
        timeout_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let batch_bytes = MAX_READS_PER_BATCH * MAX_BATCHED_REQUEST_BYTES;
        Ok(Self {
            table: ConnectionTable::new(handler, poll.registry().try_clone()?, key_sender),
            poll: BatchedSource::new(poll, batch_limits),
            events: mio::Events::with_capacity(MAX_EVENTS_PER_ROUND),
            woken_keys,
            shared_responses: FuturesUnordered::new(),
            timeout_checks,
            limits,
            socket_buffer: vec![0; MAX_SERVICE_REQUEST_BYTES],
            plaintext_buffer: vec![0; batch_bytes + MAX_PLAINTEXT_BYTES],
            connection_count: Arc::default(),
        })
    }

    /// Serves `connections` until `shutdown` is cancelled and the requests in progress have drained.
    pub async fn serve_connections(
        mut self,
        mut connections: UnboundedReceiver<Connection>,
        shutdown: CancellationToken,
    ) {
        let mut cancelled = pin!(shutdown.cancelled());
        loop {
            let is_cancelled = poll_fn(|context| {
                if cancelled.as_mut().poll(context).is_ready() {
                    return Poll::Ready(true);
                }
                while let Poll::Ready(Some(connection)) = connections.poll_recv(context) {
                    self.table.insert_connection(connection);
                }
                self.run_round(context).map(|()| false)
            });
            if is_cancelled.await {
                break;
            }
            // With its own waker, the yield lasts until the runtime has polled its other sockets.
            FuturesUnordered::from_iter([yield_now()]).next().await;
        }
        drop(connections);
        // A request that has arrived is answered, so that its client knows the outcome.
        self.read_events();
        self.read_requests();
        self.table.send_responses();
        self.table.stop_reading();
        let drain_period = self.limits.drain_period;
        let drain = poll_fn(|context| {
            self.poll_responses(context);
            match self.table.is_empty() {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        });
        if timeout(drain_period, drain).await.is_err() {
            self.table.drop_connections("shutdown");
        }
    }

    /// Does a bounded amount of each kind of work. Is ready if work remains.
    fn run_round(&mut self, context: &mut Context<'_>) -> Poll<()> {
        // Established connections do not wait for a queue of handshakes.
        let is_due = self.poll.poll_ready(context).is_ready() || self.table.has_handshake();
        if is_due && !self.table.has_readable_connection() {
            self.read_events();
        }
        self.read_requests();
        self.poll_responses(context);
        if self.table.has_handshake() {
            self.read_handshakes();
            self.poll_responses(context);
        }
        while !self.table.is_empty() && self.timeout_checks.poll_tick(context).is_ready() {
            (self.table).check_timeouts(self.timeout_checks.period(), &self.limits);
        }
        self.table.close_expired_connections();
        self.connection_count.store(self.table.len(), Relaxed);
        match self.table.has_work() {
            true => Poll::Ready(()),
            false => self.poll.poll_ready(context),
        }
    }

    fn read_events(&mut self) {
        let result = (self.poll.get_mut()).poll(&mut self.events, Some(Duration::ZERO));
        // The only possible error is an interruption, after which the next round polls again.
        if result.is_err() {
            return;
        }
        let event_count = self.events.iter().count();
        (self.events.iter()).for_each(|event| self.table.handle_event(event));
        self.poll.count_events(event_count as u32);
        if event_count < MAX_EVENTS_PER_ROUND {
            self.poll.finish_batch();
        }
    }

    fn read_requests(&mut self) {
        for _ in 0..MAX_EVENTS_PER_ROUND / MAX_READS_PER_BATCH {
            let mut free_space = &mut self.plaintext_buffer[..];
            let mut requests = Vec::new();
            for _ in 0..MAX_READS_PER_BATCH {
                let Some(key) = self.table.pop_readable_key() else {
                    break;
                };
                if let Some(input) = self.table.read_socket(key, &mut self.socket_buffer) {
                    requests.extend(self.table.handle_input(key, input, &mut free_space));
                }
            }
            let responses = self.table.start_batch(requests, &self.limits);
            self.shared_responses
                .extend(responses.map(FutureExt::boxed));
        }
    }

    /// Reads several handshake messages first, so that their key exchanges run together. The answers
    /// are sent last, because the kernel would evict the code and tables of the cryptography.
    fn read_handshakes(&mut self) {
        let buffer_bytes = self.socket_buffer.len() / MAX_HANDSHAKES_PER_ROUND;
        let mut inputs = (self.socket_buffer.chunks_exact_mut(buffer_bytes))
            .filter_map(|buffer| {
                let key = self.table.pop_handshake_key()?;
                Some((key, self.table.read_socket(key, buffer)?))
            })
            .collect::<Vec<_>>();
        let _exchanges = prepare_key_exchanges(inputs.iter().map(|&(_, input)| input));
        (inputs.iter_mut()).for_each(|(key, input)| self.table.compute_first_flight(*key, input));
        let mut free_space = &mut self.plaintext_buffer[..];
        let requests = (inputs.into_iter())
            .filter_map(|(key, input)| self.table.handle_input(key, input, &mut free_space))
            .collect();
        let responses = self.table.start_batch(requests, &self.limits);
        self.shared_responses
            .extend(responses.map(FutureExt::boxed));
    }

    /// Sends the responses that are ready, and closes the evicted connections.
    fn poll_responses(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready(Some((keys, response))) =
            self.shared_responses.poll_next_unpin(context)
        {
            self.table.queue_shared_response(&keys, response);
        }
        while let Poll::Ready(Some(key)) = self.woken_keys.poll_recv(context) {
            self.table.handle_wake_up(key);
        }
        self.table.send_responses();
    }
}

#[cfg(test)]
mod tests;

/// The entry point of the `http_request` fuzz target.
#[cfg(fuzzing)]
pub fn parse_fast_path_request<'a>(
    input: &'a [u8],
    request_line: &[u8],
) -> Option<FastPathRequest<'a>> {
    match wire::parse_input(input, request_line) {
        wire::ParsedInput::Request(request) => Some(request),
        _ => None,
    }
}

/// The same for a request that goes to a connection's service.
#[cfg(fuzzing)]
pub fn parse_service_request(input: &[u8]) -> Option<hyper::Request<bytes::Bytes>> {
    match wire::parse_service_input(input) {
        wire::ParsedInput::Request(request) => Some(request),
        _ => None,
    }
}
