//! The connections of a fast path, with their timeouts and evictions. `input` reads their requests,
//! and `output` writes the responses.
//!
//! Invariant: a connection whose key a batch or the send queue holds leaves the table only with
//! that response, so a reused key never receives another client's response.

mod input;
mod output;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use hyper::Method;
use mio::unix::SourceFd;
use mio::{Interest, Token};
use slab::Slab;
use tokio::sync::mpsc::UnboundedSender;

use self::output::SendQueue;
use super::FastPathHandler;
use super::tls::send_close_notify;
use crate::eviction::WaitState;
use crate::handshake_queue::QueueEntry;
use crate::response::set_default_cache_control;
use crate::{Connection, Response, ServerLimits};

/// Thousands of connections may expire together, and closing one costs as much as a request.
const MAX_CLOSES_PER_ROUND: usize = 8;

pub(super) struct ConnectionTable<H> {
    handler: H,
    batch_request_line: Option<String>,
    registry: mio::Registry,
    entries: Slab<Entry>,
    send_queue: SendQueue,
    /// Connections to read. A stale key in this and the following queues is harmless, because the
    /// entry has the actual state.
    readable_keys: VecDeque<usize>,
    /// Connections to read whose input may cost a key exchange. It waits in the kernel meanwhile.
    handshake_keys: VecDeque<(usize, QueueEntry)>,
    /// Connections to close, with the name of the timeout.
    expired_keys: Vec<(usize, &'static str)>,
    /// Receives the key of each [`Entry::waker`] that is woken.
    woken_keys: UnboundedSender<usize>,
    is_stopping: bool,
}

struct Entry {
    connection: Connection,
    state: State,
    /// Woken by an eviction, and by the future of [`State::Serving`].
    waker: Waker,
    /// The start of the handshake, or of an incomplete request.
    wait_start: Instant,
    /// Timeout checks since the last change of the phase.
    check_count: u32,
    /// The size of the client's handshake messages so far.
    handshake_bytes: u32,
    has_incomplete_request: bool,
    was_last_request_get: bool,
    is_expired: bool,
    /// Whether the listener may have this connection in its eviction queue.
    is_evictable: bool,
    /// Whether `readable_keys` or `handshake_keys` has the key.
    is_scheduled: bool,
    /// Events are edge-triggered, so one that arrives during a request must be remembered.
    is_readable: bool,
    /// The end of the input has no event of its own if it arrives together with data.
    is_read_closed: bool,
}

enum State {
    /// Waits for a handshake message or a request.
    Reading,
    /// The connection's service handles a request with this method.
    Serving(Method, BoxFuture<'static, Response>),
    /// A batch or the send queue holds the key.
    Responding,
}

impl Entry {
    fn is_reading(&self) -> bool {
        matches!(self.state, State::Reading)
    }

    /// Returns whether the client has given up its request. hyper's path has the same rule.
    fn is_cancelled(&self) -> bool {
        self.is_read_closed && matches!(self.state, State::Serving(Method::POST, _))
    }
}

impl<H: FastPathHandler> ConnectionTable<H> {
    pub fn new(handler: H, registry: mio::Registry, woken_keys: UnboundedSender<usize>) -> Self {
        Self {
            handler,
            batch_request_line: H::BATCH_PATH.map(|path| format!("POST {path} HTTP/1.1\r\n")),
            registry,
            entries: Slab::new(),
            send_queue: SendQueue::new(),
            readable_keys: VecDeque::new(),
            handshake_keys: VecDeque::new(),
            expired_keys: Vec::new(),
            woken_keys,
            is_stopping: false,
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_readable_connection(&self) -> bool {
        !self.readable_keys.is_empty()
    }

    pub fn has_handshake(&self) -> bool {
        !self.handshake_keys.is_empty()
    }

    /// Returns whether there is a connection to read or to close.
    pub fn has_work(&self) -> bool {
        self.has_readable_connection() || self.has_handshake() || !self.expired_keys.is_empty()
    }

    pub fn insert_connection(&mut self, connection: Connection) {
        assert!(connection.supports_fast_path(), "connection needs hyper");
        let key = self.entries.vacant_key();
        let source = &mut SourceFd(&connection.stream.as_raw_fd());
        if (self
            .registry
            .register(source, Token(key), Interest::READABLE))
        .is_err()
        {
            return connection.drop_with_reason("socket_error");
        }
        let waker = Waker::from(Arc::new(KeyWaker(self.woken_keys.clone(), key)));
        if connection.registration().poll_eviction(&waker).is_ready() {
            waker.wake_by_ref();
        }
        let is_new = connection.needs_handshake();
        self.entries.insert(Entry {
            // A `ClientHello` has usually arrived, and a session may hold a request.
            is_readable: is_new || connection.has_pending_tls_input(),
            connection,
            state: State::Reading,
            waker,
            wait_start: Instant::now(),
            check_count: 0,
            handshake_bytes: 0,
            has_incomplete_request: false,
            was_last_request_get: false,
            is_expired: false,
            is_evictable: true,
            is_scheduled: false,
            is_read_closed: false,
        });
        self.schedule_read(key);
        if !is_new {
            self.offer_for_eviction(key);
        }
    }

    /// Continues the connection's service, or closes the connection if it is evicted. One with a
    /// request closes when it is next offered.
    pub fn handle_wake_up(&mut self, key: usize) {
        let Some(entry) = self.entries.get_mut(key) else {
            return;
        };
        match &mut entry.state {
            State::Reading => {
                if let Some(reason) = entry.connection.registration().get_eviction_reason() {
                    self.drop_connection(key, reason);
                }
            }
            State::Serving(method, future) => {
                let context = &mut Context::from_waker(&entry.waker);
                if let Poll::Ready(mut response) = future.as_mut().poll(context) {
                    set_default_cache_control(method, response.headers_mut());
                    entry.state = State::Responding;
                    self.queue_shared_response(&[key], Some(response));
                } else if entry.is_cancelled() {
                    self.close_connection(key);
                }
            }
            State::Responding => {}
        }
    }

    pub fn handle_event(&mut self, event: &mio::event::Event) {
        let key = event.token().0;
        if let Some(entry) = self.entries.get_mut(key) {
            entry.is_readable = true;
            entry.is_read_closed |= event.is_read_closed() || event.is_error();
            match entry.is_cancelled() {
                true => self.close_connection(key),
                false => self.schedule_read(key),
            }
        }
    }

    /// Must be called once per `interval`. An incomplete request that lasts a whole interval is
    /// released to hyper's path, which has the header and body timeouts.
    pub fn check_timeouts(&mut self, interval: Duration, limits: &ServerLimits) {
        for key in 0..self.entries.capacity() {
            let Some(entry) = self.entries.get_mut(key) else {
                continue;
            };
            let stalled_duration = interval * entry.check_count;
            entry.check_count += 1;
            let connection = &entry.connection;
            let (timeout, reason) = match entry.state {
                State::Responding => continue,
                State::Serving(..) => (limits.handler_timeout, "handler_timeout"),
                _ if connection.needs_handshake() => (limits.header_timeout, "tls_handshake"),
                _ if entry.has_incomplete_request => {
                    if stalled_duration >= interval {
                        self.release_to_hyper(key, &[]);
                    }
                    continue;
                }
                _ if connection.request_count == 0 => (limits.header_timeout, "header_timeout"),
                _ => (limits.idle_timeout, "idle_timeout"),
            };
            if stalled_duration >= timeout && !std::mem::replace(&mut entry.is_expired, true) {
                self.expired_keys.push((key, reason));
            }
            if entry.is_reading() && !entry.is_evictable {
                self.offer_for_eviction(key);
            }
        }
    }

    /// Closes some of the connections that [`Self::check_timeouts`] has found.
    pub fn close_expired_connections(&mut self) {
        for _ in 0..MAX_CLOSES_PER_ROUND {
            if let Some((key, reason)) = self.expired_keys.pop()
                && self.entries.get(key).is_some_and(|entry| entry.is_expired)
            {
                self.drop_connection(key, reason);
            }
        }
    }

    /// Closes the idle connections, and leaves incomplete requests to hyper's drain. Each other
    /// connection closes with its response.
    pub fn stop_reading(&mut self) {
        self.is_stopping = true;
        for key in 0..self.entries.capacity() {
            match self.entries.get(key).filter(|entry| entry.is_reading()) {
                Some(entry) if entry.connection.unread_input.is_empty() => {
                    self.close_connection(key);
                }
                Some(_) => self.release_to_hyper(key, &[]),
                None => {}
            }
        }
    }

    pub fn drop_connections(&mut self, reason: &'static str) {
        for entry in self.entries.drain() {
            entry.connection.drop_with_reason(reason);
        }
    }

    /// Restarts the timeout.
    fn enter_state(&mut self, key: usize, state: State) {
        let entry = &mut self.entries[key];
        (entry.state, entry.check_count, entry.is_expired) = (state, 0, false);
    }

    fn offer_for_eviction(&mut self, key: usize) {
        let entry = &self.entries[key];
        let request_count = entry.connection.request_count;
        let state = WaitState::for_idle_connection(request_count, entry.was_last_request_get);
        self.record_wait(key, (state, Instant::now()), 0);
    }

    fn record_wait(&mut self, key: usize, wait: (WaitState, Instant), buffer_bytes: usize) {
        let entry = &mut self.entries[key];
        entry.is_evictable = true;
        let registration = entry.connection.registration();
        registration.set_wait(Some(wait), buffer_bytes);
        // An eviction during the last request has left the connection open.
        if registration.get_eviction_reason().is_some() {
            entry.waker.wake_by_ref();
        }
    }

    fn schedule_read(&mut self, key: usize) {
        let entry = &mut self.entries[key];
        if entry.is_readable && entry.is_reading() && !entry.is_scheduled {
            entry.is_scheduled = true;
            match entry.connection.join_handshake_queue() {
                Some(queue_entry) => self.handshake_keys.push_back((key, queue_entry)),
                None => self.readable_keys.push_back(key),
            }
        }
    }

    fn release_to_hyper(&mut self, key: usize, unwritten_output: &[u8]) {
        (self.entries[key].connection).leave_fast_path(unwritten_output);
        self.release_connection(key);
    }

    fn release_connection(&mut self, key: usize) {
        let connection = self.entries.remove(key).connection;
        // After a failure, the socket's events would only cause reads that find no input.
        let _ = (self.registry).deregister(&mut SourceFd(&connection.stream.as_raw_fd()));
        self.handler.take_connection(connection);
    }

    /// Closing a socket also ends its registration.
    fn close_connection(&mut self, key: usize) {
        let mut connection = self.entries.remove(key).connection;
        if let Some(session) = &mut connection.tls_session {
            send_close_notify(session, &connection.stream);
        }
    }

    fn drop_connection(&mut self, key: usize, reason: &'static str) {
        self.entries.remove(key).connection.drop_with_reason(reason);
    }
}

struct KeyWaker(UnboundedSender<usize>, usize);

impl Wake for KeyWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        // This fails only after the fast path has closed its connections.
        let _ = self.0.send(self.1);
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}
