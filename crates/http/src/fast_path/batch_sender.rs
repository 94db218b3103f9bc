//! Non-blocking writes to many sockets, with one system call where the kernel permits io_uring.
//!
//! Reads gained nothing from io_uring (`journal/http-fast-path.md`), so readiness and all state stay
//! with the portable code, and no operation is in progress between two calls.

use std::io::{self, Write};
use std::net::TcpStream;

/// Bytes for a non-blocking socket.
pub(super) type Message<'a> = (&'a TcpStream, &'a [u8]);

pub(super) struct BatchSender {
    #[cfg(target_os = "linux")]
    ring: Option<ring::Ring>,
}

impl BatchSender {
    pub fn new() -> Self {
        Self {
            #[cfg(target_os = "linux")]
            ring: ring::Ring::new()
                .inspect_err(|error| tracing::debug!(%error, "io_uring is unavailable"))
                .ok(),
        }
    }

    /// Returns the result of one `write` for each of `messages`.
    pub fn send_messages(&mut self, messages: &[Message<'_>]) -> Vec<io::Result<usize>> {
        let mut results = Vec::with_capacity(messages.len());
        #[cfg(target_os = "linux")]
        for chunk in messages.chunks(ring::ENTRY_COUNT) {
            self.ring = (self.ring.take()).and_then(|ring| ring.send_chunk(chunk, &mut results));
        }
        let unsent_messages = messages[results.len()..].iter().copied();
        results.extend(unsent_messages.map(|(mut stream, bytes)| stream.write(bytes)));
        results
    }
}

/// Like `write`, for a socket that is closed next. The end of `bytes` shares a packet with the FIN.
pub(super) fn send_before_close(stream: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    #[cfg(target_os = "linux")]
    let flags = libc::MSG_MORE | libc::MSG_NOSIGNAL;
    #[cfg(not(target_os = "linux"))]
    let flags = 0;
    socket2::SockRef::from(stream).send_with_flags(bytes, flags)
}

#[cfg(target_os = "linux")]
mod ring {
    use std::io;
    use std::os::fd::AsRawFd;

    use io_uring::{IoUring, opcode, types};

    use super::Message;

    /// A kernel without preemption runs no other thread during a submission of about 0.3 ms.
    pub const ENTRY_COUNT: usize = 32;

    /// Both queues are empty between two calls.
    pub struct Ring(IoUring);

    impl Ring {
        /// Fails before Linux 5.18, and where a sandbox or `kernel.io_uring_disabled` forbids it.
        pub fn new() -> io::Result<Self> {
            let mut builder = IoUring::builder();
            builder
                .setup_submit_all()
                .build(ENTRY_COUNT as u32)
                .map(Self)
        }

        /// Appends the results of a prefix of `messages`, which has at most [`ENTRY_COUNT`]
        /// elements. Returns the ring unless the kernel refused the other messages.
        pub fn send_chunk(
            mut self,
            messages: &[Message<'_>],
            results: &mut Vec<io::Result<usize>>,
        ) -> Option<Self> {
            let mut queue = self.0.submission();
            for (index, (stream, bytes)) in (results.len()..).zip(messages) {
                let size_bytes = bytes.len().min(i32::MAX as usize) as u32;
                let entry =
                    opcode::Send::new(types::Fd(stream.as_raw_fd()), bytes.as_ptr(), size_bytes)
                        .flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL)
                        .build()
                        .user_data(index as u64);
                // SAFETY: `stream` and `bytes` outlive this call. It returns only after each entry
                // has completed, or together with the drop of the ring that never submitted it.
                unsafe { queue.push(&entry) }.expect("the queue has ENTRY_COUNT free entries");
            }
            drop(queue);
            let submitted_count = self.0.submit().unwrap_or(0);
            // With `MSG_DONTWAIT`, a send normally completes during its submission.
            while self.0.completion().len() < submitted_count {
                std::thread::yield_now();
            }
            results.resize_with(results.len() + submitted_count, || Ok(0));
            for entry in self.0.completion() {
                results[entry.user_data() as usize] = usize::try_from(entry.result())
                    .map_err(|_| io::Error::from_raw_os_error(-entry.result()));
            }
            (submitted_count == messages.len()).then_some(self)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{ErrorKind, Read};
    use std::net::{Shutdown, TcpListener};

    use super::*;

    #[test]
    fn each_message_has_the_result_of_its_own_write() {
        let portable_sender = BatchSender {
            #[cfg(target_os = "linux")]
            ring: None,
        };
        for mut sender in [BatchSender::new(), portable_sender] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let [(open, mut peer), (closed, _closed_peer), (full, _full_peer)] =
                [(); 3].map(|()| {
                    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
                    stream.set_nonblocking(true).unwrap();
                    (stream, listener.accept().unwrap().0)
                });
            closed.shutdown(Shutdown::Write).unwrap();
            let large_output = vec![0; 32 << 20];
            let mut messages = vec![(&full, &large_output[..]); 200];
            messages.extend([(&closed, &b"a"[..]), (&open, b"bc")]);

            let results = sender.send_messages(&messages).into_iter();
            let results: Vec<_> = results
                .map(|result| result.map_err(|error| error.kind()))
                .collect();
            assert!((1..large_output.len()).contains(&results[0].unwrap()));
            assert!(results[..200].contains(&Err(ErrorKind::WouldBlock)));
            assert_eq!(results[200..], [Err(ErrorKind::BrokenPipe), Ok(2)]);
            drop(open);
            let mut received = String::new();
            peer.read_to_string(&mut received).unwrap();
            assert_eq!(received, "bc");
        }
    }
}
