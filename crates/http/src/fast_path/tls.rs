//! Passes bytes through a TLS session, which afterwards holds at most an incomplete record.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;

use rustls::ServerConnection;

use super::batch_sender::send_before_close;

/// The size to which rustls shrinks an empty input buffer.
const MIN_INPUT_BUFFER_BYTES: usize = 4096;

/// An empty slice would mean the end of the input.
struct BlockedReader;

impl Read for BlockedReader {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }
}

/// Processes all of `input`. Returns the size of the plaintext, for which `buffer` must have space.
pub(super) fn decrypt_input(
    session: &mut ServerConnection,
    mut input: &[u8],
    buffer: &mut [u8],
) -> io::Result<usize> {
    let (mut size_bytes, is_large) = (0, input.len() > MIN_INPUT_BUFFER_BYTES);
    loop {
        let state = (session.process_new_packets()).map_err(|_| ErrorKind::InvalidData)?;
        let end = size_bytes + state.plaintext_bytes_to_read();
        let unfilled = (buffer.get_mut(size_bytes..end)).ok_or(ErrorKind::OutOfMemory)?;
        session.reader().read_exact(unfilled)?;
        size_bytes = end;
        // Input after `close_notify` is ignored (RFC 8446, section 6.1).
        if input.is_empty() || state.peer_has_closed() {
            if is_large {
                // rustls shrinks its buffer only before a read, and an upload may wait for seconds.
                _ = session.read_tls(&mut BlockedReader);
            }
            return Ok(size_bytes);
        }
        session.read_tls(&mut input)?;
    }
}

/// Appends the pending records of `session` and those of `plaintext` to `output`.
///
/// Fails when the key of a TLS 1.2 session reaches its record limit, which is 2^24 for AES-GCM.
pub(super) fn encrypt_output(
    session: &mut ServerConnection,
    mut plaintext: &[u8],
    output: &mut Vec<u8>,
) -> io::Result<()> {
    while !plaintext.is_empty() || session.wants_write() {
        plaintext = &plaintext[session.writer().write(plaintext)?..];
        session.write_tls(output)?;
    }
    Ok(())
}

/// Writes the pending handshake messages or alerts. Returns whether `stream` has taken all of them.
pub(super) fn send_pending_records(session: &mut ServerConnection, mut stream: &TcpStream) -> bool {
    !session.wants_write() || session.write_tls(&mut stream).is_ok() && !session.wants_write()
}

/// Announces the end of the output, if `stream` can take that without blocking.
pub(super) fn send_close_notify(session: &mut ServerConnection, stream: &TcpStream) {
    let mut output = Vec::new();
    session.send_close_notify();
    if encrypt_output(session, &[], &mut output).is_ok() {
        let _ = send_before_close(stream, &output);
    }
}
