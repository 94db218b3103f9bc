//! From a readable socket to a handshake message or a request.

use std::io::{ErrorKind, Read};
use std::time::Instant;

use bytes::Bytes;
use hyper::Method;
use tokio::time::timeout;

use super::{ConnectionTable, State, is_transient};
use crate::connection::estimate_handshake_memory;
use crate::eviction::WaitState;
use crate::fast_path::tls::{decrypt_input, send_pending_records};
use crate::fast_path::wire::{
    MAX_BATCHED_REQUEST_BYTES, ParsedInput, parse_input, parse_service_input,
};
use crate::{FastPathHandler, FastPathRequest, RequestBody, Response, ServerLimits};

/// The TLS session and its incomplete record, beside the plaintext of an incomplete request.
const SESSION_BUFFER_BYTES: usize = 24 << 10;

impl<H: FastPathHandler> ConnectionTable<H> {
    pub fn pop_readable_key(&mut self) -> Option<usize> {
        self.readable_keys.pop_front()
    }

    pub fn pop_handshake_key(&mut self) -> Option<usize> {
        self.handshake_keys.pop_front().map(|(key, _)| key)
    }

    /// Reads the socket at most once, so that no connection can occupy the thread. The caller must
    /// pass a result to [`Self::handle_input`]. It is empty if the TLS session still holds input.
    pub fn read_socket<'a>(&mut self, key: usize, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        let entry = self.entries.get_mut(key)?;
        if !std::mem::take(&mut entry.is_scheduled) {
            return None;
        }
        let connection = &mut entry.connection;
        if connection.has_pending_tls_input() {
            return Some(&[]);
        }
        let max_bytes = match connection.service() {
            Some(_) => buffer.len(),
            None => buffer.len().min(MAX_BATCHED_REQUEST_BYTES),
        };
        match connection.stream.read(&mut buffer[..max_bytes]) {
            Ok(0) => self.handle_end_of_input(key),
            Ok(size_bytes) => {
                // A read that does not fill its buffer has emptied the socket.
                entry.is_readable = entry.is_read_closed || size_bytes == max_bytes;
                return Some(&buffer[..size_bytes]);
            }
            Err(error) if is_transient(&error) => {
                entry.is_readable = error.kind() == ErrorKind::Interrupted;
                self.schedule_read(key);
            }
            Err(_) => self.handle_failure(key),
        }
        None
    }

    /// Consumes the start of a connection's first `input`, which cannot complete a handshake. The
    /// session keeps its answer or error until [`Self::handle_input`] gets the rest.
    pub fn compute_first_flight(&mut self, key: usize, input: &mut &[u8]) {
        let entry = &mut self.entries[key];
        let connection = &mut entry.connection;
        if connection.tls_session.is_none()
            && connection.start_handshake().is_ok()
            && let Some(session) = &mut connection.tls_session
            && let Ok(size_bytes) = session.read_tls(input)
        {
            entry.handshake_bytes = size_bytes as u32;
            _ = session.process_new_packets();
        }
    }

    /// Decrypts and parses `input` in `free_space`. If it completes a request for the batch path,
    /// splits that off `free_space` and returns it with `key`.
    pub fn handle_input<'a>(
        &mut self,
        key: usize,
        input: &[u8],
        free_space: &mut &'a mut [u8],
    ) -> Option<(usize, FastPathRequest<'a>)> {
        let buffered_bytes = self.entries[key].connection.unread_input.len();
        let size_bytes = self.decode_input(key, input, &mut free_space[buffered_bytes..])?;
        let connection = &mut self.entries[key].connection;
        free_space[..buffered_bytes].copy_from_slice(&std::mem::take(&mut connection.unread_input));
        let plaintext = &free_space[..buffered_bytes + size_bytes];
        if !connection.supports_fast_path() {
            self.keep_input(key, plaintext, ParsedInput::Unsupported);
            return None;
        }
        let request_line = (self.batch_request_line.as_ref()).map(String::as_bytes);
        if let Some(request_line) = request_line
            && plaintext.starts_with(request_line)
            && plaintext.len() < MAX_BATCHED_REQUEST_BYTES
        {
            let plaintext = &*free_space.split_off_mut(..buffered_bytes + size_bytes)?;
            match parse_input(plaintext, request_line).split_request() {
                Ok(request) => {
                    self.start_request(key, State::Responding);
                    return Some((key, request));
                }
                Err(parsed) => self.keep_input(key, plaintext, parsed),
            }
        } else if connection.service().is_some() {
            match parse_service_input(plaintext).split_request() {
                Ok(request) => self.call_service(key, request),
                Err(parsed) => self.keep_input(key, plaintext, parsed),
            }
        } else {
            self.keep_input(key, plaintext, ParsedInput::Unsupported);
        }
        None
    }

    /// Returns futures of the connections' keys and their response, or `None` after a timeout.
    pub fn start_batch(
        &mut self,
        requests: Vec<(usize, FastPathRequest<'_>)>,
        limits: &ServerLimits,
    ) -> impl Iterator<Item = impl Future<Output = (Vec<usize>, Option<Response>)> + use<H>> + use<H>
    {
        let (keys, requests): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
        let handler_timeout = limits.handler_timeout;
        let responses = match requests.is_empty() {
            true => Vec::new(),
            false => self.handler.handle_requests(&requests),
        };
        responses.into_iter().map(move |shared| {
            let indexes = shared.request_indexes.into_iter();
            let keys = indexes.map(|index| keys[index]).collect();
            async move { (keys, timeout(handler_timeout, shared.response).await.ok()) }
        })
    }

    /// Writes the plaintext of `input` to `buffer`, and returns its size. Returns `None` if there is
    /// none and the connection needs nothing else now.
    fn decode_input(&mut self, key: usize, input: &[u8], buffer: &mut [u8]) -> Option<usize> {
        let entry = &mut self.entries[key];
        let connection = &mut entry.connection;
        let was_handshaking = connection.needs_handshake();
        if was_handshaking && connection.start_handshake().is_err() {
            self.handle_failure(key);
            return None;
        }
        let Some(session) = &mut connection.tls_session else {
            buffer[..input.len()].copy_from_slice(input);
            return Some(input.len());
        };
        let result = decrypt_input(session, input, buffer);
        // After a failure, the connection ends whether or not the alert can be sent.
        let is_flushed = send_pending_records(session, &connection.stream);
        let Ok(size_bytes) = result else {
            self.handle_failure(key);
            return None;
        };
        if !is_flushed || was_handshaking && connection.is_http2() {
            connection.leave_fast_path(&[]);
            return Some(size_bytes);
        }
        // The session has no plaintext left, so this is `close_notify`.
        if connection.has_pending_tls_input() {
            (entry.is_readable, entry.is_read_closed) = (true, true);
            if size_bytes == 0 {
                self.handle_end_of_input(key);
                return None;
            }
        }
        if connection.needs_handshake() {
            entry.handshake_bytes = entry.handshake_bytes.saturating_add(input.len() as u32);
            let memory_bytes = estimate_handshake_memory(entry.handshake_bytes as usize);
            let wait = (WaitState::IncompleteRequest, entry.wait_start);
            self.record_wait(key, wait, memory_bytes);
        } else if was_handshaking {
            self.enter_state(key, State::Reading);
            if size_bytes == 0 {
                self.offer_for_eviction(key);
            }
        }
        if size_bytes == 0 {
            self.schedule_read(key);
            return None;
        }
        Some(size_bytes)
    }

    /// Stores the start of a request until more arrives, or for hyper.
    fn keep_input(&mut self, key: usize, plaintext: &[u8], parsed: ParsedInput<()>) {
        let entry = &mut self.entries[key];
        entry.connection.unread_input = plaintext.into();
        if matches!(parsed, ParsedInput::Unsupported) {
            return self.release_to_hyper(key, &[]);
        }
        // Only the first read is progress: a client that trickles bytes must still time out.
        if !std::mem::replace(&mut entry.has_incomplete_request, true) {
            entry.wait_start = Instant::now();
            self.enter_state(key, State::Reading);
        }
        let wait = (WaitState::IncompleteRequest, self.entries[key].wait_start);
        self.record_wait(key, wait, SESSION_BUFFER_BYTES + plaintext.len());
        self.schedule_read(key);
    }

    fn call_service(&mut self, key: usize, request: hyper::Request<Bytes>) {
        let connection = &self.entries[key].connection;
        let service = connection.service().expect("the caller has checked it");
        let method = request.method().clone();
        let registration = connection.registration();
        let response = service(request.map(|body| RequestBody::from_bytes(body, registration)));
        self.start_request(key, State::Serving(method, response));
        self.handle_wake_up(key);
    }

    fn start_request(&mut self, key: usize, state: State) {
        let entry = &mut self.entries[key];
        entry.has_incomplete_request = false;
        entry.was_last_request_get = matches!(state, State::Serving(Method::GET, _));
        entry.connection.request_count = entry.connection.request_count.saturating_add(1);
        if std::mem::take(&mut entry.is_evictable) {
            entry.connection.registration().set_wait(None, 0);
        }
        self.enter_state(key, state);
    }

    fn handle_end_of_input(&mut self, key: usize) {
        let connection = &self.entries[key].connection;
        if connection.needs_handshake() {
            self.handle_failure(key);
        } else if connection.unread_input.is_empty() {
            self.close_connection(key);
        } else {
            self.release_to_hyper(key, &[]);
        }
    }

    fn handle_failure(&mut self, key: usize) {
        let connection = self.entries.remove(key).connection;
        if connection.needs_handshake() {
            connection.drop_with_reason("tls_handshake");
        }
    }
}
