//! The memory of HTTP/1.1 responses.

use asterism_http::ServerLimits;
use tokio::io::AsyncReadExt;

use crate::{DOWNLOAD_BYTES, Server};

#[tokio::test]
async fn oldest_unread_response_is_evicted_for_a_new_one() {
    let limits = ServerLimits {
        request_memory_bytes: 5 * DOWNLOAD_BYTES / 2,
        ..ServerLimits::default()
    };
    let server = Server::start(None, limits);
    let mut streams = Vec::new();
    for _ in 0..3 {
        let request = "GET /download HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n";
        let mut stream = server.send_text(request).await;
        stream.read_u8().await.unwrap();
        streams.push(stream);
    }
    server.wait_for_metric("{reason=\"memory_limit\"} 1").await;
    for (stream, is_complete) in streams.iter_mut().zip([false, true, true]) {
        let size_bytes = stream.read_to_end(&mut Vec::new()).await.unwrap_or(0);
        assert_eq!(size_bytes > DOWNLOAD_BYTES, is_complete);
    }
}
