//! Tests of the fast path with TLS connections.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use asterism_http::{ServerLimits, TlsFiles};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::crypto::{CryptoProvider, SupportedKxGroup};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, HandshakeKind, RootCertStore, SupportedProtocolVersion};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_rustls::TlsConnector;

use crate::fast_path::{
    Handler, check_large_response, exchange_text, format_request, read_response,
    start_server_with_tls,
};
use crate::{SHORT_TIMEOUT, Server};

type TlsStream = tokio_rustls::client::TlsStream<TcpStream>;

pub struct Fixture<H = Handler> {
    pub server: Server,
    pub handler: H,
    pub connector: TlsConnector,
    _directory: TempDir,
}

impl Fixture {
    pub fn start(
        version: &'static SupportedProtocolVersion,
        change_limits: impl FnOnce(&mut ServerLimits),
    ) -> Self {
        Self::start_with_groups(version, default_provider().kx_groups, change_limits)
    }

    /// The client offers `kx_groups`.
    pub fn start_with_groups(
        version: &'static SupportedProtocolVersion,
        kx_groups: Vec<&'static dyn SupportedKxGroup>,
        change_limits: impl FnOnce(&mut ServerLimits),
    ) -> Self {
        let start_server = |files| start_server_with_tls(Some(files), change_limits);
        Self::start_with_server(version, kx_groups, start_server)
    }
}

impl<H> Fixture<H> {
    pub fn start_with_server(
        version: &'static SupportedProtocolVersion,
        kx_groups: Vec<&'static dyn SupportedKxGroup>,
        start_server: impl FnOnce(TlsFiles) -> (Server, H),
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let files = TlsFiles {
            certificate_path: directory.path().join("certificate.pem"),
            private_key_path: directory.path().join("key.pem"),
        };
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        std::fs::write(&files.certificate_path, identity.cert.pem()).unwrap();
        std::fs::write(
            &files.private_key_path,
            identity.signing_key.serialize_pem(),
        )
        .unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(identity.cert.der().clone()).unwrap();
        let provider = Arc::new(CryptoProvider {
            kx_groups,
            ..default_provider()
        });
        let config = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[version])
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let (server, handler) = start_server(files);
        Self {
            server,
            handler,
            connector: Arc::new(config).into(),
            _directory: directory,
        }
    }

    /// With TLS 1.3, `text` arrives together with the end of the handshake.
    pub async fn send_text(&self, text: &str) -> TlsStream {
        let socket = self.server.send_text("").await;
        socket.set_nodelay(true).unwrap();
        let name = self.server.address.ip().into();
        let handshake = self.connector.connect_with(name, socket, |session| {
            session.writer().write_all(text.as_bytes()).unwrap();
        });
        handshake.await.unwrap()
    }
}

fn encrypt_text(stream: &mut TlsStream, text: &str) -> Vec<u8> {
    let (session, mut records) = (stream.get_mut().1, Vec::new());
    session.writer().write_all(text.as_bytes()).unwrap();
    session.write_tls(&mut records).unwrap();
    records
}

#[tokio::test]
async fn requests_use_the_fast_path_and_no_session_is_resumed() {
    for version in [&TLS12, &TLS13] {
        let fixture = Fixture::start(version, |_| {});
        for _ in 0..2 {
            let mut stream = fixture.send_text(&format_request("first")).await;
            assert_eq!(read_response(&mut stream).await.1, "fast first");
            let session = stream.get_mut().1;
            assert_eq!(session.handshake_kind(), Some(HandshakeKind::Full));
            assert_eq!(session.refresh_traffic_keys().is_ok(), version == &TLS13);
            assert_eq!(
                exchange_text(&mut stream, &format_request("next")).await,
                "fast next"
            );
        }
        fixture
            .server
            .wait_for_metric("http_open_connections 0")
            .await;
    }
}

#[tokio::test]
async fn records_may_be_split_at_any_byte() {
    let fixture = Fixture::start(&TLS13, |_| {});
    let mut stream = fixture.send_text("").await;
    let request = format_request("body");
    let (head, body) = request.split_at(request.len() - 4);
    for byte in [head, body]
        .map(|text| encrypt_text(&mut stream, text))
        .concat()
    {
        stream.get_mut().0.write_u8(byte).await.unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(read_response(&mut stream).await.1, "fast body");
}

#[tokio::test]
async fn hyper_continues_the_session() {
    let fixture = Fixture::start(&TLS13, |_| {});
    for size_bytes in [1, 3000, 9000, 30_000] {
        let body = "a".repeat(size_bytes);
        let mut stream = fixture.send_text(&format_request(&body).repeat(2)).await;
        for _ in 0..2 {
            assert_eq!(read_response(&mut stream).await.1, format!("hyper {body}"));
        }
    }
    check_large_response(fixture.send_text("").await).await;
}

#[tokio::test]
async fn close_notify_after_a_request_is_answered_after_the_response() {
    let fixture = Fixture::start(&TLS13, |_| {});
    let mut stream = fixture.send_text("").await;
    let mut records = encrypt_text(&mut stream, &format_request("last"));
    let (socket, session) = stream.get_mut();
    session.send_close_notify();
    session.write_tls(&mut records).unwrap();
    socket.write_all(&records).await.unwrap();
    assert_eq!(read_response(&mut stream).await.1, "fast last");
    fixture
        .server
        .wait_for_metric("http_open_connections 0")
        .await;
    assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn damaged_record_ends_the_connection_with_an_alert() {
    let fixture = Fixture::start(&TLS13, |_| {});
    let mut stream = fixture.send_text(&format_request("first")).await;
    read_response(&mut stream).await;
    let mut record = encrypt_text(&mut stream, &format_request("next"));
    record[10] ^= 1;
    stream.get_mut().0.write_all(&record).await.unwrap();
    fixture
        .server
        .wait_for_metric("http_open_connections 0")
        .await;
    let error = stream.read_u8().await.unwrap_err();
    assert!(error.to_string().contains("BadRecordMac"), "{error}");
}

#[tokio::test]
async fn header_timeout_closes_only_a_connection_without_a_request() {
    let fixture = Fixture::start(&TLS13, |limits| limits.header_timeout = 10 * SHORT_TIMEOUT);
    let mut used_stream = fixture.send_text(&format_request("first")).await;
    read_response(&mut used_stream).await;
    let _silent_streams = (
        fixture.send_text("").await,
        fixture.server.send_text("").await,
    );
    fixture
        .server
        .wait_for_metric("{reason=\"tls_handshake\"} 1")
        .await;
    fixture
        .server
        .wait_for_metric("{reason=\"header_timeout\"} 1")
        .await;
    assert_eq!(
        exchange_text(&mut used_stream, &format_request("next")).await,
        "fast next"
    );
}

#[tokio::test]
async fn shutdown_sends_the_response_and_close_notify() {
    let fixture = Fixture::start(&TLS13, |_| {});
    let mut stream = fixture.send_text(&format_request("paused")).await;
    fixture.handler.wait_for_requests(1).await;
    fixture.handler.shutdown.cancel();
    fixture.handler.resume.cancel();
    assert_eq!(read_response(&mut stream).await.1, "fast paused");
    assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn incomplete_handshakes_count_toward_the_memory_limit() {
    let fixture = Fixture::start(&TLS13, |limits| {
        limits.request_memory_bytes = 1 << 20;
        limits.header_timeout = 2 * crate::TEST_TIMEOUT;
    });
    // Three of the four records of a ClientHello of 61,440 bytes.
    let mut message = vec![1, 0, 0xf0, 0];
    message.resize(48_000, 0);
    let records = message
        .chunks(16_000)
        .map(|chunk| [&[22, 3, 1, 0x3e, 0x80], chunk].concat());
    let (input, mut streams) = (Vec::from_iter(records.flatten()), Vec::new());
    for _ in 0..20 {
        let mut stream = fixture.server.send_text("").await;
        // An eviction may end the write.
        let _ = stream.write_all(&input).await;
        streams.push(stream);
    }
    fixture.server.wait_for_metric("memory_limit").await;
    fixture.send_text("").await;
}
