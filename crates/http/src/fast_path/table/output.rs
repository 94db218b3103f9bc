//! From a response to the socket. The responses of one round leave together.

use std::io;
use std::ops::Range;

use hyper::header::CONNECTION;

use super::{ConnectionTable, State, is_transient};
use crate::fast_path::batch_sender::{BatchSender, send_before_close};
use crate::fast_path::tls::encrypt_output;
use crate::fast_path::wire::ResponseEncoder;
use crate::{FastPathHandler, Response};

/// After this many requests, a connection is offered for eviction only by the timeout check. That
/// keeps the listener's lock out of the requests of busy connections.
const MAX_EAGER_REQUEST_COUNT: u8 = 8;
/// The queue is sent once it has this size, and its buffers keep no more.
const MAX_QUEUE_BYTES: usize = 256 << 10;

pub(super) struct SendQueue {
    sender: BatchSender,
    encoder: ResponseEncoder,
    plaintext: Vec<u8>,
    output: Vec<u8>,
    /// The key of each connection, and its part of `output`.
    messages: Vec<(usize, Range<usize>)>,
}

impl SendQueue {
    pub fn new() -> Self {
        Self {
            sender: BatchSender::new(),
            encoder: ResponseEncoder::default(),
            plaintext: Vec::new(),
            output: Vec::new(),
            messages: Vec::new(),
        }
    }
}

impl<H: FastPathHandler> ConnectionTable<H> {
    /// Queues `response` for each of `keys`. `None` means that the handler timed out.
    pub fn queue_shared_response(&mut self, keys: &[usize], response: Option<Response>) {
        let Some(mut response) = response else {
            return (keys.iter()).for_each(|&key| self.drop_connection(key, "handler_timeout"));
        };
        let connection_header = response.headers_mut().remove(CONNECTION);
        let is_last = self.is_stopping || connection_header.is_some_and(|value| value == "close");
        let mut plaintext = std::mem::take(&mut self.send_queue.plaintext);
        (self.send_queue.encoder).encode_response(response, !is_last, &mut plaintext);
        for &key in keys {
            self.queue_plaintext(key, &plaintext, is_last);
        }
        self.send_queue.plaintext = clear_buffer(plaintext);
        if self.send_queue.output.len() >= MAX_QUEUE_BYTES {
            self.send_responses();
        }
    }

    pub fn send_responses(&mut self) {
        if self.send_queue.output.is_empty() {
            return;
        }
        let output = std::mem::take(&mut self.send_queue.output);
        let mut ranges_by_key = std::mem::take(&mut self.send_queue.messages);
        let messages: Vec<_> = (ranges_by_key.iter().cloned())
            .map(|(key, range)| (&self.entries[key].connection.stream, &output[range]))
            .collect();
        let results = self.send_queue.sender.send_messages(&messages);
        for ((key, range), result) in ranges_by_key.drain(..).zip(results) {
            if self.finish_write(key, &output[range], result) {
                self.wait_for_request(key);
            }
        }
        (self.send_queue.output, self.send_queue.messages) = (clear_buffer(output), ranges_by_key);
    }

    /// The last response of a connection leaves at once, in one packet with the close.
    fn queue_plaintext(&mut self, key: usize, plaintext: &[u8], is_last: bool) {
        let connection = &mut self.entries[key].connection;
        let output = &mut self.send_queue.output;
        let offset = output.len();
        if let Some(session) = &mut connection.tls_session {
            let mut result = encrypt_output(session, plaintext, output);
            if is_last {
                session.send_close_notify();
                result = result.and_then(|()| encrypt_output(session, &[], output));
            }
            if result.is_err() {
                output.truncate(offset);
                return self.close_connection(key);
            }
        } else {
            output.extend_from_slice(plaintext);
        }
        if !is_last {
            return self.send_queue.messages.push((key, offset..output.len()));
        }
        let mut output = std::mem::take(output);
        let result = send_before_close(&connection.stream, &output[offset..]);
        if self.finish_write(key, &output[offset..], result) {
            self.entries.remove(key);
        }
        output.truncate(offset);
        self.send_queue.output = output;
    }

    /// Handles the `result` of writing `output`, which is a whole response. Returns whether all was
    /// written. Otherwise the connection has left the table.
    fn finish_write(&mut self, key: usize, output: &[u8], result: io::Result<usize>) -> bool {
        match result {
            Ok(written_bytes) if written_bytes == output.len() => return true,
            Ok(written_bytes) => self.release_to_hyper(key, &output[written_bytes..]),
            Err(error) if is_transient(&error) => self.release_to_hyper(key, output),
            Err(_) => drop(self.entries.remove(key)),
        }
        false
    }

    fn wait_for_request(&mut self, key: usize) {
        self.enter_state(key, State::Reading);
        let connection = &self.entries[key].connection;
        if self.handler.should_migrate(connection) {
            return self.release_connection(key);
        }
        if connection.request_count <= MAX_EAGER_REQUEST_COUNT {
            self.offer_for_eviction(key);
        }
        self.schedule_read(key);
    }
}

fn clear_buffer(mut buffer: Vec<u8>) -> Vec<u8> {
    buffer.clear();
    buffer.shrink_to(2 * MAX_QUEUE_BYTES);
    buffer
}
