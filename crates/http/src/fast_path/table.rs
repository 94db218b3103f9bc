//! The connections of a fast path, and their non-blocking reads and writes.
//!
//! Invariant: a connection with a request in progress leaves the table only with that request's
//! response, so a reused key never receives another client's response.

use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::time::Duration;

use hyper::header::{CONNECTION, HeaderValue};
use mio::unix::SourceFd;
use mio::{Interest, Token};
use slab::Slab;

use super::FastPathHandler;
use super::wire::{MAX_REQUEST_BYTES, ParsedInput, encode_response, parse_input};
use crate::{Connection, Response};

pub(super) struct ConnectionTable<H> {
    pub handler: H,
    request_line: String,
    registry: mio::Registry,
    entries: Slab<Entry>,
    /// Connections to read. A stale key is harmless, because the entry has the actual state.
    readable_keys: VecDeque<usize>,
}

struct Entry {
    connection: Connection,
    /// Timeout checks since the last response, or since the first byte of an incomplete request.
    check_count: u32,
    has_request: bool,
    /// Events are edge-triggered, so one that arrives during a request must be remembered.
    is_readable: bool,
    /// The end of the input has no event of its own if it arrives together with data.
    is_read_closed: bool,
}

impl<H: FastPathHandler> ConnectionTable<H> {
    pub fn new(handler: H, registry: mio::Registry) -> Self {
        Self {
            handler,
            request_line: format!("POST {} HTTP/1.1\r\n", H::PATH),
            registry,
            entries: Slab::new(),
            readable_keys: VecDeque::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_readable_connection(&self) -> bool {
        !self.readable_keys.is_empty()
    }

    pub fn insert_connection(&mut self, connection: Connection) {
        assert!(connection.supports_fast_path(), "connection needs hyper");
        let source = &mut SourceFd(&connection.stream.as_raw_fd());
        let token = Token(self.entries.vacant_key());
        if (self.registry.register(source, token, Interest::READABLE)).is_err() {
            return connection.drop_with_reason("socket_error");
        }
        self.entries.insert(Entry {
            connection,
            check_count: 0,
            has_request: false,
            is_readable: false,
            is_read_closed: false,
        });
    }

    pub fn handle_event(&mut self, event: &mio::event::Event) {
        let key = event.token().0;
        if let Some(entry) = self.entries.get_mut(key) {
            entry.is_readable = true;
            entry.is_read_closed |= event.is_read_closed() || event.is_error();
            self.schedule_read(key);
        }
    }

    /// Reads the next readable connection. If that completes a request, splits the request off
    /// `free_space` and returns the connection's key and the body.
    pub fn read_request<'a>(&mut self, free_space: &mut &'a mut [u8]) -> Option<(usize, &'a [u8])> {
        let key = self.readable_keys.pop_front()?;
        let entry = self
            .entries
            .get_mut(key)
            .filter(|entry| !entry.has_request)?;
        let connection = &mut entry.connection;
        let buffer = &mut free_space[..MAX_REQUEST_BYTES];
        let buffered_bytes = connection.unread_input.len();
        let size_bytes = match connection.stream.read(&mut buffer[buffered_bytes..]) {
            Ok(read_bytes @ 1..) => buffered_bytes + read_bytes,
            Err(error) if is_transient(&error) => {
                entry.is_readable = error.kind() == ErrorKind::Interrupted;
                self.schedule_read(key);
                return None;
            }
            Ok(0) if buffered_bytes > 0 => {
                self.release_to_hyper(key, &[]);
                return None;
            }
            _ => {
                self.remove_connection(key);
                return None;
            }
        };
        buffer[..buffered_bytes].copy_from_slice(&std::mem::take(&mut connection.unread_input));
        // A read that does not fill its buffer has emptied the socket.
        entry.is_readable = entry.is_read_closed;
        let input = &buffer[..size_bytes];
        match parse_input(input, self.request_line.as_bytes()) {
            ParsedInput::Request { body_offset } => {
                entry.has_request = true;
                let input = free_space.split_off_mut(..size_bytes)?;
                return Some((key, &input[body_offset..]));
            }
            ParsedInput::Incomplete => {
                connection.unread_input = input.into();
                if buffered_bytes == 0 {
                    entry.check_count = 0;
                }
                self.schedule_read(key);
            }
            ParsedInput::Unsupported => {
                connection.unread_input = input.into();
                self.release_to_hyper(key, &[]);
            }
        }
        None
    }

    /// Sends `response` to each of `keys`. `None` means that the handler timed out.
    pub fn finish_requests(
        &mut self,
        keys: Vec<usize>,
        response: Option<Response>,
        is_keep_alive: bool,
    ) {
        let Some(mut response) = response else {
            for key in keys {
                self.remove_connection(key)
                    .drop_with_reason("handler_timeout");
            }
            return;
        };
        if !is_keep_alive {
            response
                .headers_mut()
                .insert(CONNECTION, HeaderValue::from_static("close"));
        }
        let output = encode_response(response);
        for key in keys {
            let entry = &mut self.entries[key];
            (entry.has_request, entry.check_count) = (false, 0);
            match entry.connection.stream.write(&output) {
                Ok(written_bytes) if written_bytes < output.len() => {
                    self.release_to_hyper(key, &output[written_bytes..]);
                }
                Err(error) if is_transient(&error) => self.release_to_hyper(key, &output),
                Ok(_) if is_keep_alive && self.handler.should_migrate(&entry.connection) => {
                    let connection = self.remove_connection(key);
                    self.handler.take_connection(connection);
                }
                Ok(_) if is_keep_alive => self.schedule_read(key),
                _ => drop(self.remove_connection(key)),
            }
        }
    }

    /// Must be called once per `interval`. An incomplete request that lasts a whole interval is
    /// released to hyper's path, which has the header and body timeouts.
    pub fn check_timeouts(&mut self, interval: Duration, idle_timeout: Duration) {
        for key in 0..self.entries.capacity() {
            let Some(entry) = self.entries.get_mut(key).filter(|entry| !entry.has_request) else {
                continue;
            };
            let stalled_duration = interval * entry.check_count;
            entry.check_count += 1;
            if entry.connection.unread_input.is_empty() {
                if stalled_duration >= idle_timeout {
                    self.remove_connection(key).drop_with_reason("idle_timeout");
                }
            } else if stalled_duration >= interval {
                self.release_to_hyper(key, &[]);
            }
        }
    }

    /// Closes the idle connections, and leaves incomplete requests to hyper's drain.
    pub fn stop_reading(&mut self) {
        for key in 0..self.entries.capacity() {
            match self.entries.get(key).filter(|entry| !entry.has_request) {
                Some(entry) if entry.connection.unread_input.is_empty() => {
                    self.remove_connection(key);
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

    fn schedule_read(&mut self, key: usize) {
        let entry = &self.entries[key];
        if entry.is_readable && !entry.has_request {
            self.readable_keys.push_back(key);
        }
    }

    fn release_to_hyper(&mut self, key: usize, unwritten_output: &[u8]) {
        let mut connection = self.remove_connection(key);
        connection.leave_fast_path(unwritten_output);
        self.handler.take_connection(connection);
    }

    fn remove_connection(&mut self, key: usize) -> Connection {
        let connection = self.entries.remove(key).connection;
        // After a failure, the socket's events would only cause reads that find no input.
        let _ = self
            .registry
            .deregister(&mut SourceFd(&connection.stream.as_raw_fd()));
        connection
    }
}

fn is_transient(error: &std::io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}
