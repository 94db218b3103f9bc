//! The TCP settings of a connection to a distant server. They have an effect only on Linux.

use std::os::fd::BorrowedFd;

use tokio::net::TcpStream;

/// With the usual default, CUBIC, a loss of 1% limits a connection to 120 kB/s at 150 ms.
pub(crate) fn request_bbr(socket: &TcpStream) {
    #[cfg(target_os = "linux")]
    if let Err(error) = socket2::SockRef::from(socket).set_tcp_congestion(b"bbr") {
        static WARNING: std::sync::Once = std::sync::Once::new();
        WARNING.call_once(|| {
            tracing::warn!(%error, "cannot use BBR for a distant server; add bbr to net.ipv4.tcp_allowed_congestion_control");
        });
    }
    #[cfg(not(target_os = "linux"))]
    let _ = socket;
}

/// A lost retransmission is repeated only after a timeout, by default the round trip plus 200 ms.
/// Linux before 6.15 refuses the option, and keeps that default.
pub(crate) fn lower_retransmission_timeout(socket: &TcpStream) {
    #[cfg(target_os = "linux")]
    {
        const TCP_RTO_MIN_US: libc::c_int = 45;
        /// Just above the delay of an acknowledgement.
        const MARGIN_US: libc::c_int = 50_000;
        // SAFETY: The descriptor is open, and the pointer and the size are those of one `c_int`.
        unsafe {
            libc::setsockopt(
                std::os::fd::AsRawFd::as_raw_fd(socket),
                libc::IPPROTO_TCP,
                TCP_RTO_MIN_US,
                std::ptr::from_ref(&MARGIN_US).cast(),
                size_of_val(&MARGIN_US) as libc::socklen_t,
            )
        };
    }
    #[cfg(not(target_os = "linux"))]
    let _ = socket;
}

/// Returns BBR to its startup phase, in which it sends the congestion window in a third of a round trip.
///
/// BBR takes one request per round trip for the rate of the link, and then spreads each request over a
/// round trip. A change of the algorithm resets that estimate, and keeps the window. On a link that is
/// really slow, a request lasts long enough for BBR to measure it again and shrink the window.
pub(crate) fn restart_bbr(socket: BorrowedFd<'_>) {
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(&socket);
        if (socket.tcp_congestion()).is_ok_and(|name| name.starts_with(b"bbr\0")) {
            // Reno is always allowed, and the socket has shown that BBR is.
            _ = socket.set_tcp_congestion(b"reno");
            _ = socket.set_tcp_congestion(b"bbr");
        }
    }
    #[cfg(not(target_os = "linux"))]
    let _ = socket;
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::fd::{AsFd, AsRawFd};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    /// Returns `None` unless `socket` uses BBR.
    fn read_pacing_gain(socket: &TcpStream) -> Option<u32> {
        const TCP_CC_INFO: libc::c_int = 26;
        // The fields of `tcp_bbr_info`.
        let mut fields = [0_u32; 5];
        let mut size_bytes = size_of_val(&fields) as libc::socklen_t;
        // SAFETY: The descriptor is open, and the pointer and the size are those of `fields`.
        unsafe {
            let (descriptor, pointer) = (socket.as_raw_fd(), fields.as_mut_ptr().cast());
            libc::getsockopt(
                descriptor,
                libc::IPPROTO_TCP,
                TCP_CC_INFO,
                pointer,
                &mut size_bytes,
            )
        };
        Some(fields[3]).filter(|&gain| gain > 0)
    }

    /// Returns after a response, because BBR sets its gain at an acknowledgement.
    async fn send_request(sender: &mut TcpStream, receiver: &mut TcpStream, size_bytes: usize) {
        let (request, mut buffer) = (vec![0; size_bytes], vec![0; size_bytes]);
        tokio::try_join!(sender.write_all(&request), receiver.read_exact(&mut buffer)).unwrap();
        tokio::try_join!(receiver.write_u8(0), sender.read_u8()).unwrap();
    }

    #[tokio::test]
    async fn restart_restores_the_pacing_gain_of_a_new_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let (mut receiver, _) = listener.accept().await.unwrap();
        request_bbr(&sender);
        send_request(&mut sender, &mut receiver, 1).await;
        let Some(startup_gain) = read_pacing_gain(&sender) else {
            return eprintln!("skipped: this system does not allow BBR");
        };
        for request_count in 0.. {
            if read_pacing_gain(&sender) != Some(startup_gain) {
                break;
            }
            assert!(request_count < 1000, "BBR has not left its startup phase");
            send_request(&mut sender, &mut receiver, 4 << 20).await;
        }
        restart_bbr(sender.as_fd());
        send_request(&mut sender, &mut receiver, 1).await;
        assert_eq!(read_pacing_gain(&sender), Some(startup_gain));
    }
}
