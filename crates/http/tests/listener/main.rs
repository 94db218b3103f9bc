//! Tests of a listener over loopback sockets.

mod fast_path;
mod http2;
mod limits;
mod response_memory;
mod service;
mod tls_fast_path;

use std::convert::Infallible;
use std::fs::File;
use std::net::SocketAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use asterism_http::{
    Listener, ListenerConfig, OCTET_STREAM, Problem, Request, ServerLimits, TlsFiles,
    build_response, service_fn,
};
use bytes::Bytes;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use prometheus_client::registry::Registry;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

const SHORT_TIMEOUT: Duration = Duration::from_millis(200);
/// More than the kernel buffers of a connection hold.
const DOWNLOAD_BYTES: usize = 16 << 20;
const TEST_TIMEOUT: Duration = Duration::from_secs(30);

struct Server {
    address: SocketAddr,
    registry: Registry,
}

impl Server {
    /// Echoes bodies of at most 4 bytes, except on the paths that the match below names.
    fn start(tls: Option<TlsFiles>, limits: ServerLimits) -> Self {
        let service = service_fn(|request: Request| async {
            let mut max_bytes = 4;
            match request.uri().path() {
                "/large" => max_bytes = 1 << 20,
                "/download" => {
                    let response = build_response(OCTET_STREAM, vec![0; DOWNLOAD_BYTES]);
                    return Ok(response.map(BodyExt::boxed));
                }
                "/pending" => std::future::pending().await,
                "/endless" => {
                    let frames = futures::stream::repeat_with(|| {
                        Ok(Frame::data(Bytes::from_static(&[0; 4096])))
                    });
                    return Ok(hyper::Response::new(StreamBody::new(frames).boxed()));
                }
                _ => {}
            }
            let response = match request.into_body().read_to_end(max_bytes).await {
                Ok(body) => build_response(OCTET_STREAM, body),
                Err(error) => Problem::from(error).to_response(),
            };
            Ok::<_, Infallible>(response.map(BodyExt::boxed))
        });
        let (server, listener) = Self::bind(tls, limits);
        tokio::spawn(listener.serve(move |_| service, Default::default()));
        server
    }

    fn bind(tls: Option<TlsFiles>, limits: ServerLimits) -> (Self, Listener) {
        let listener = Listener::bind(&ListenerConfig {
            tls,
            ..ListenerConfig::new("127.0.0.1:0")
        })
        .unwrap()
        .with_limits(limits);
        let mut server = Self {
            address: listener.local_address(),
            registry: Registry::default(),
        };
        listener.register_metrics(&mut server.registry);
        (server, listener)
    }

    async fn expect_timeout(&self, request: &str, is_trickling: bool, expected_reason: &str) {
        let mut stream = self.send_text(request).await;
        let client = tokio::spawn(async move {
            while !is_trickling || stream.write_all(b"a").await.is_ok() {
                sleep(Duration::from_millis(10)).await;
            }
        });
        self.wait_for_metric(expected_reason).await;
        self.wait_for_metric("http_open_connections 0").await;
        client.abort();
    }

    async fn send_text(&self, text: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.address).await.unwrap();
        stream.write_all(text.as_bytes()).await.unwrap();
        stream
    }

    async fn post_body(&self, header: &str, body: &str) -> String {
        let mut stream = self
            .send_text(&format!(
                "POST / HTTP/1.1\r\nhost: a\r\nconnection: close\r\n{header}\r\n\r\n{body}"
            ))
            .await;
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response
    }

    async fn wait_for_metric(&self, expected_text: &str) {
        let mut text = String::new();
        let poll = async {
            while !text.contains(expected_text) {
                sleep(Duration::from_millis(10)).await;
                text.clear();
                prometheus_client::encoding::text::encode(&mut text, &self.registry).unwrap();
                // Each reason has a counter from the start, which must not count as a match.
                let lines = text.lines().filter(|line| !line.ends_with("} 0"));
                text = Vec::from_iter(lines).join("\n") + "\n";
            }
        };
        assert!(
            timeout(TEST_TIMEOUT, poll).await.is_ok(),
            "{expected_text} is not in {text}"
        );
    }
}

#[tokio::test]
async fn body_limit_applies_to_declared_and_chunked_lengths() {
    let server = Server::start(None, ServerLimits::default());
    let chunked = "transfer-encoding: chunked";
    assert!(
        server
            .post_body("content-length: 4", "abcd")
            .await
            .ends_with("\r\n\r\nabcd")
    );
    assert!(
        server
            .post_body(chunked, "1\r\na\r\n3\r\nbcd\r\n0\r\n\r\n")
            .await
            .ends_with("\r\n\r\nabcd")
    );
    for (header, body, expected_status) in [
        ("content-length: 5", "", 413),
        ("content-length: 1000000", &"a".repeat(1_000_000), 413),
        (chunked, "2\r\nab\r\n3\r\ncde\r\n0\r\n\r\n", 413),
        (chunked, "invalid\r\n", 400),
    ] {
        let response = server.post_body(header, body).await;
        assert!(
            response.contains(&format!("\"status\":{expected_status}")),
            "{response}"
        );
    }
}

#[tokio::test]
async fn request_head_is_limited_to_64_kib() {
    let server = Server::start(None, ServerLimits::default());
    for (size_bytes, expected) in [(65_536, "HTTP/1.1 200"), (65_537, "HTTP/1.1 431")] {
        let (start, end) = ("GET / HTTP/1.1\r\nhost: a\r\npadding: ", "\r\n\r\n");
        let padding = "a".repeat(size_bytes - start.len() - end.len());
        // The first request leaves the read buffer at a size that is not a power of two.
        let request = [start, &padding[..20_000], end, start, &padding, end].concat();
        let mut lines = BufReader::new(server.send_text(&request).await).lines();
        while !lines.next_line().await.unwrap().unwrap().is_empty() {}
        let status_line = lines.next_line().await.unwrap().unwrap();
        assert!(status_line.starts_with(expected), "{status_line}");
    }
}

#[tokio::test]
async fn each_phase_has_its_own_timeout() {
    let limits = ServerLimits::default();
    for (limits, request, is_trickling, expected_reason) in [
        (
            ServerLimits {
                header_timeout: SHORT_TIMEOUT,
                ..limits
            },
            "",
            false,
            "header_timeout",
        ),
        (
            ServerLimits {
                idle_timeout: SHORT_TIMEOUT,
                ..limits
            },
            "GET / HTTP/1.1\r\nhost: a\r\n\r\n",
            false,
            "idle_timeout",
        ),
        (
            ServerLimits {
                idle_timeout: SHORT_TIMEOUT,
                ..limits
            },
            "GET /endless HTTP/1.1\r\nhost: a\r\n\r\n",
            false,
            "idle_timeout",
        ),
        (
            ServerLimits {
                header_timeout: SHORT_TIMEOUT,
                ..limits
            },
            "GET /",
            true,
            "header_timeout",
        ),
        (
            ServerLimits {
                body_timeout: SHORT_TIMEOUT,
                ..limits
            },
            "POST /large HTTP/1.1\r\nhost: a\r\ncontent-length: 99999\r\n\r\n",
            true,
            "body_timeout",
        ),
        (
            ServerLimits {
                handler_timeout: SHORT_TIMEOUT,
                ..limits
            },
            "GET /pending HTTP/1.1\r\nhost: a\r\n\r\n",
            false,
            "handler_timeout",
        ),
    ] {
        let server = Server::start(None, limits);
        server
            .expect_timeout(request, is_trickling, expected_reason)
            .await;
    }
}

#[tokio::test]
async fn idle_connection_outlives_the_header_timeout() {
    let server = Server::start(
        None,
        ServerLimits {
            header_timeout: SHORT_TIMEOUT,
            ..ServerLimits::default()
        },
    );
    let mut stream = server
        .send_text("POST / HTTP/1.1\r\nhost: a\r\ncontent-length: 1\r\n\r\na")
        .await;
    sleep(3 * SHORT_TIMEOUT).await;
    stream
        .write_all(b"GET / HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n")
        .await
        .unwrap();
    let mut responses = String::new();
    stream.read_to_string(&mut responses).await.unwrap();
    assert_eq!(responses.matches("200 OK").count(), 2);
}

#[tokio::test]
async fn certificate_is_replaced_in_the_background_once_its_key_matches() {
    let directory = tempfile::tempdir().unwrap();
    let files = TlsFiles {
        certificate_path: directory.path().join("certificate.pem"),
        private_key_path: directory.path().join("key.pem"),
    };
    let [old, new] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    std::fs::write(&files.certificate_path, old.cert.pem()).unwrap();
    std::fs::write(&files.private_key_path, "secret").unwrap();
    let error = Listener::bind(&ListenerConfig {
        tls: Some(files.clone()),
        ..ListenerConfig::new("127.0.0.1:0")
    })
    .err()
    .unwrap();
    assert!(
        error
            .to_string()
            .ends_with("key.pem: expected a private key in PEM format")
    );

    std::fs::write(&files.private_key_path, old.signing_key.serialize_pem()).unwrap();
    let server = Server::start(
        Some(files.clone()),
        ServerLimits {
            tls_reload_interval: Duration::from_millis(10),
            ..ServerLimits::default()
        },
    );
    let is_served = async |certificate: &rcgen::Certificate| {
        let root = reqwest::Certificate::from_der(certificate.der()).unwrap();
        let client = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([root])
            .build()
            .unwrap();
        client
            .get(format!("https://{}", server.address))
            .send()
            .await
            .is_ok()
    };
    std::fs::write(&files.certificate_path, new.cert.pem()).unwrap();
    sleep(SHORT_TIMEOUT).await;
    assert!(is_served(&old.cert).await && !is_served(&new.cert).await);
    std::fs::write(&files.private_key_path, new.signing_key.serialize_pem()).unwrap();
    let reload = async {
        while is_served(&old.cert).await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TEST_TIMEOUT, reload).await.unwrap();

    // A read of the FIFO blocks like one of an unresponsive disk, until its writer closes it.
    std::fs::remove_file(&files.certificate_path).unwrap();
    let status = Command::new("mkfifo").arg(&files.certificate_path).status();
    assert!(status.unwrap().success());
    let fifo = (File::options().read(true).write(true)).open(&files.certificate_path);
    let (fifo, start_time) = (fifo.unwrap(), Instant::now());
    std::thread::spawn(move || {
        std::thread::sleep(TEST_TIMEOUT);
        drop(fifo);
    });
    sleep(SHORT_TIMEOUT).await;
    assert!(is_served(&new.cert).await);
    assert!(start_time.elapsed() < TEST_TIMEOUT);
}

#[test]
fn address_in_use_is_named() {
    let listener = Listener::bind(&ListenerConfig::new("127.0.0.1:0")).unwrap();
    let address = listener.local_address().to_string();
    let error = Listener::bind(&ListenerConfig::new(&address))
        .err()
        .unwrap();
    assert!(
        error
            .to_string()
            .starts_with(&format!("cannot listen on {address}: "))
    );
}
