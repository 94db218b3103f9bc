//! One task that serves small `POST` requests for one path on many connections.
//!
//! With thousands of connections that each wait milliseconds for a response, most of the time of
//! a task per connection goes to cache misses on its state (`journal/http-fast-path.md`). Here a
//! connection is one cache line in an array, all connections share one read buffer, and requests
//! that arrive together are handled together.
//!
//! A connection that needs anything else is released with its unread input, for hyper to serve:
//! another request, another framing, pipelining, a slow upload or a full send buffer.

mod batch_sender;
mod table;
mod tls;
mod wire;

use std::pin::pin;
use std::{io, iter};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_util::sync::CancellationToken;

use crate::{Connection, Response, ServerLimits};
use table::ConnectionTable;
use wire::MAX_REQUEST_BYTES;

/// The task yields after this many events, whose requests take about 1 ms to read and handle.
const MAX_EVENTS_PER_POLL: usize = 256;
/// The number of requests that share the read buffer.
const MAX_READS_PER_ROUND: usize = 64;

/// The application's side of a [`FastPath`].
pub trait FastPathHandler {
    /// The path whose `POST` requests this handler answers.
    const PATH: &str;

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
    poll: AsyncFd<mio::Poll>,
    table: ConnectionTable<H>,
    /// The listener's connection limit bounds this queue.
    evicted_keys: UnboundedReceiver<usize>,
    limits: ServerLimits,
    read_buffer: Vec<u8>,
}

impl<H: FastPathHandler> FastPath<H> {
    /// Registers with the current runtime. `limits` are those of the connections' listener.
    pub fn new(handler: H, limits: ServerLimits) -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        let (key_sender, evicted_keys) = unbounded_channel();
        let table = ConnectionTable::new(handler, poll.registry().try_clone()?, key_sender);
        // SAFETY: A `Poll` owns one descriptor until it is dropped, and it is never replaced here.
        let poll = unsafe { AsyncFd::register_with_interest(poll, Interest::READABLE) }?;
        Ok(Self {
            poll,
            table,
            evicted_keys,
            limits,
            read_buffer: vec![0; MAX_READS_PER_ROUND * MAX_REQUEST_BYTES],
        })
    }

    /// Serves `connections` until `shutdown` is cancelled and the requests in progress have drained.
    pub async fn serve_connections(
        mut self,
        mut connections: UnboundedReceiver<Connection>,
        shutdown: CancellationToken,
    ) {
        let mut events = mio::Events::with_capacity(MAX_EVENTS_PER_POLL);
        let mut responses = FuturesUnordered::new();
        let mut timer = interval(self.limits.get_shortest_timeout() / 16);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut cancelled = pin!(shutdown.cancelled());
        loop {
            tokio::select! {
                biased;
                Some(first) = responses.next() => {
                    let others = iter::from_fn(|| responses.next().now_or_never()?);
                    self.table.finish_requests(iter::once(first).chain(others), true);
                }
                () = &mut cancelled => break,
                Some(key) = self.evicted_keys.recv() => self.table.handle_eviction(key),
                Some(connection) = connections.recv() => self.table.insert_connection(connection),
                _ = timer.tick(), if !self.table.is_empty() => {
                    self.table.check_timeouts(timer.period(), &self.limits);
                }
                () = async {}, if self.table.has_readable_connection() => {
                    responses.extend(self.read_requests());
                }
                Ok(mut guard) = self.poll.readable_mut() => {
                    // The only possible error is an interruption, after which the loop polls again.
                    if guard.get_inner_mut().poll(&mut events, Some(Default::default())).is_err() {
                        continue;
                    }
                    events.iter().for_each(|event| self.table.handle_event(event));
                    if events.iter().count() < MAX_EVENTS_PER_POLL {
                        guard.clear_ready();
                    } else {
                        tokio::task::yield_now().await;
                    }
                }
                () = tokio::task::yield_now(), if self.table.has_expired_connection() => {}
            }
            self.table.close_expired_connections();
        }
        drop(connections);
        self.table.stop_reading();
        let drain = async {
            while let Some(response) = responses.next().await {
                self.table.finish_requests([response], false);
            }
        };
        if timeout(self.limits.drain_period, drain).await.is_err() {
            self.table.drop_connections("shutdown");
        }
    }

    /// Returns futures of the connections' keys and their response, or `None` after a timeout.
    fn read_requests(
        &mut self,
    ) -> impl Iterator<Item = impl Future<Output = (Vec<usize>, Option<Response>)> + use<H>> {
        let mut keys = [0; MAX_READS_PER_ROUND];
        let mut requests = [FastPathRequest::default(); MAX_READS_PER_ROUND];
        let mut request_count = 0;
        let mut free_space = &mut self.read_buffer[..];
        for _ in 0..MAX_READS_PER_ROUND {
            if let Some(request) = self.table.read_request(&mut free_space) {
                (keys[request_count], requests[request_count]) = request;
                request_count += 1;
            }
        }
        let handler_timeout = self.limits.handler_timeout;
        let responses = match request_count {
            0 => Vec::new(),
            _ => self
                .table
                .handler
                .handle_requests(&requests[..request_count]),
        };
        responses.into_iter().map(move |shared| {
            let indexes = shared.request_indexes.into_iter();
            let keys = indexes.map(|index| keys[index]).collect();
            async move { (keys, timeout(handler_timeout, shared.response).await.ok()) }
        })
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
