//! Tests of the limits on connections, memory and handshakes, and of how a connection starts.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use asterism_http::{
    Listener, ListenerConfig, ServerLimits, TlsFiles, WorkerPool, build_response, service_fn,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustls::HandshakeKind;
use rustls::crypto::aws_lc_rs::kx_group::{SECP256R1, SECP384R1, X25519, X25519MLKEM768};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::fast_path::{format_request, read_response, start_server};
use crate::tls_fast_path::Fixture;
use crate::{Server, TEST_TIMEOUT};

/// Above the age at which a finished connection can be evicted.
const IDLE_DURATION: Duration = Duration::from_millis(150);
const GET_REQUEST: &str = "GET / HTTP/1.1\r\nhost: a\r\n\r\n";

#[tokio::test]
async fn full_listener_evicts_finished_connections_before_one_between_two_requests() {
    // The second request has a path that only hyper serves.
    for request in [
        format_request("a"),
        format_request("a").replace("/ ", "/b "),
    ] {
        let (server, _handler) = start_server(|limits| limits.max_connections = 2);
        let mut session = server.send_text(GET_REQUEST).await;
        read_response(&mut session).await;
        let mut streams = Vec::new();
        for _ in 0..3 {
            streams.push(server.send_text(&request).await);
            read_response(streams.last_mut().unwrap()).await;
            sleep(IDLE_DURATION).await;
        }
        assert_eq!(streams[0].read(&mut [0]).await.unwrap(), 0);
        server.wait_for_metric("{reason=\"evicted\"} 2").await;
        session.write_all(request.as_bytes()).await.unwrap();
        assert_eq!(read_response(&mut session).await.1, "hyper a");
    }
}

#[tokio::test]
async fn connection_beyond_the_limit_is_closed_if_all_others_have_a_request() {
    let (server, handler) = start_server(|limits| limits.max_connections = 1);
    let mut first_stream = server.send_text(&format_request("paused")).await;
    handler.wait_for_requests(1).await;
    sleep(Duration::from_millis(1100)).await;
    assert_eq!(server.send_text("").await.read(&mut [0]).await.unwrap(), 0);
    server.wait_for_metric("connection_limit").await;
    handler.resume.cancel();
    assert_eq!(read_response(&mut first_stream).await.1, "fast paused");
    drop(first_stream);
    server.wait_for_metric("http_open_connections 0").await;
    read_response(&mut server.send_text(GET_REQUEST).await).await;
}

#[tokio::test]
async fn slow_uploads_are_evicted_at_the_memory_limit_and_a_new_upload_is_served() {
    let limits = ServerLimits {
        request_memory_bytes: 2 << 20,
        ..ServerLimits::default()
    };
    let server = Server::start(None, limits);
    let request = format_request(&"a".repeat(400_000)).replace("/ ", "/large ");
    let mut streams = Vec::new();
    for _ in 0..10 {
        streams.push(server.send_text(&request[..request.len() - 1]).await);
    }
    // Each upload counts 400 to 1,000 kB, so at most 4 fit.
    let closes = streams.iter_mut().map(|stream| stream.read_u8());
    let closes = FuturesUnordered::from_iter(closes).take(6).count();
    assert_eq!(timeout(TEST_TIMEOUT, closes).await, Ok(6));
    server.wait_for_metric("memory_limit").await;
    let (_, body) = read_response(&mut server.send_text(&request).await).await;
    assert_eq!(body.len(), 400_000);
}

#[tokio::test]
async fn established_connection_is_served_between_queued_handshakes() {
    const FLOOD_SIZE: usize = 100;
    let fixture = Fixture::start(&rustls::version::TLS13, |_| {});
    let request = format_request("a");
    let mut established = fixture.send_text(&request).await;
    read_response(&mut established).await;

    // The server shares this thread, so it first sees the hellos after all have been sent.
    let address = fixture.server.address;
    let start_handshake = |_| {
        let config = fixture.connector.config().clone();
        let mut session = rustls::ClientConnection::new(config, address.ip().into()).unwrap();
        let mut socket = std::net::TcpStream::connect(address).unwrap();
        session.write_tls(&mut socket).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    };
    let flood: Vec<_> = (0..FLOOD_SIZE).map(start_handshake).collect();
    let count_answers = || {
        (flood.iter())
            .filter(|socket| socket.peek(&mut [0]).is_ok())
            .count()
    };
    while count_answers() == 0 {
        tokio::task::yield_now().await;
    }
    established.write_all(request.as_bytes()).await.unwrap();
    read_response(&mut established).await;
    assert!(count_answers() < FLOOD_SIZE / 5, "{}", count_answers());
    while count_answers() < FLOOD_SIZE {
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn request_needs_exactly_one_host_except_in_http_1_0() {
    let (server, _handler) = start_server(|_| {});
    for (version, headers, expected_status) in [
        ("1.1", "", "400 Bad Request"),
        ("1.1", "host: a\r\nHost: a\r\n", "400 Bad Request"),
        ("1.0", "host: a\r\nhost: b\r\n", "400 Bad Request"),
        ("1.1", "HOST: a\r\n", "200 OK"),
        ("1.0", "", "200 OK"),
    ] {
        let request = format!("POST / HTTP/{version}\r\n{headers}content-length: 1\r\n\r\na");
        let (lines, _) = read_response(&mut server.send_text(&request).await).await;
        assert!(
            lines.contains(&format!("HTTP/{version} {expected_status}")),
            "{lines:?}"
        );
    }
}

#[test]
fn configured_idle_timeout_overrides_the_limits_of_any_service() {
    let config: ListenerConfig =
        serde_json::from_str(r#"{"address": "127.0.0.1:0", "idle_timeout_s": 620}"#).unwrap();
    let listener = Listener::bind(&config).unwrap();
    assert_eq!(listener.limits().idle_timeout.as_secs(), 620);
    let listener = listener.with_limits(ServerLimits::for_clients(1, 1));
    assert_eq!(listener.limits().idle_timeout.as_secs(), 620);
}

/// Returns the address of a server that responds with its client's IP address.
fn start_proxied_server(allow_direct_connections: bool) -> SocketAddr {
    let listener = Listener::bind(&ListenerConfig {
        proxy_protocol: true,
        allow_direct_connections,
        ..ListenerConfig::new("127.0.0.1:0")
    })
    .unwrap();
    let address = listener.local_address();
    let create_service = |peer_address: SocketAddr| {
        service_fn(move |_| async move {
            Ok::<_, Infallible>(build_response("text/plain", peer_address.ip().to_string()))
        })
    };
    tokio::spawn(listener.serve(create_service, Default::default()));
    address
}

#[tokio::test]
async fn direct_connection_is_served_beside_proxied_ones_if_allowed() {
    let address = start_proxied_server(true);
    let post_request = "POST / HTTP/1.1\r\nhost: a\r\n\r\n";
    for (header, expected) in [
        ("", "127.0.0.1"),
        ("PROXY TCP4 192.0.2.2 10.0.0.1 1 2\r\n", "192.0.2.2"),
    ] {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream
            .write_all([header, post_request].concat().as_bytes())
            .await
            .unwrap();
        assert_eq!(read_response(&mut stream).await.1, expected);
    }
}

#[tokio::test]
async fn half_closed_request_gets_its_response_which_forbids_caching() {
    let listener = Listener::bind(&ListenerConfig::new("127.0.0.1:0")).unwrap();
    let mut stream = TcpStream::connect(listener.local_address()).await.unwrap();
    let service = service_fn(|_| async {
        sleep(Duration::from_millis(20)).await;
        Ok::<_, Infallible>(build_response("text/plain", "ok"))
    });
    stream.write_all(GET_REQUEST.as_ref()).await.unwrap();
    stream.shutdown().await.unwrap();
    tokio::spawn(listener.serve(move |_| service, Default::default()));
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.ends_with("\r\n\r\nok"), "{response}");
    assert!(response.contains("cache-control: no-store"), "{response}");
}

#[tokio::test]
async fn half_closed_request_gets_all_of_a_response_that_blocks() {
    let server = Server::start(None, ServerLimits::default());
    let mut stream = server
        .send_text("GET /download HTTP/1.1\r\nhost: a\r\n\r\n")
        .await;
    stream.shutdown().await.unwrap();
    let mut response = Vec::new();
    timeout(TEST_TIMEOUT, stream.read_to_end(&mut response))
        .await
        .unwrap()
        .unwrap();
    assert!(
        response.len() > crate::DOWNLOAD_BYTES,
        "{} bytes",
        response.len()
    );
}

#[tokio::test]
async fn proxy_header_names_the_client_and_is_required() {
    let address = start_proxied_server(false);
    let _silent_stream = TcpStream::connect(address).await.unwrap();
    let signature = b"\r\n\r\n\0\r\nQUIT\n";
    let ipv4_fields = [0x21, 0x11, 0, 12, 192, 0, 2, 2, 10, 0, 0, 1, 0, 1, 1, 187];
    for (header, expected) in [
        (
            b"PROXY TCP6 2001:db8::1 ::1 1 443\r\n".to_vec(),
            Some("2001:db8::1"),
        ),
        ([&signature[..], &ipv4_fields].concat(), Some("192.0.2.2")),
        (
            [&signature[..], &[0x20, 0, 0, 0]].concat(),
            Some("127.0.0.1"),
        ),
        (
            [&signature[..], &[0x20, 0x11, 0, 0]].concat(),
            Some("127.0.0.1"),
        ),
        (
            // An extension of type NOOP fills the largest header.
            [
                &signature[..],
                &[0x21, 0x11, 255, 255],
                &ipv4_fields[4..],
                &[4, 255, 240],
                &[0; 65_520],
            ]
            .concat(),
            Some("192.0.2.2"),
        ),
        (
            b"PROXY UNKNOWN a b c d e f \xff\r\n".to_vec(),
            Some("127.0.0.1"),
        ),
        (b"PROXY TCP4 192.0.2\r\n".to_vec(), None),
        (Vec::new(), None),
    ] {
        let input = [header, GET_REQUEST.into()].concat();
        for split_index in [0, 3, 15] {
            let mut stream = TcpStream::connect(address).await.unwrap();
            for part in [&input[..split_index], &input[split_index..]] {
                let _ = stream.write_all(part).await;
                sleep(Duration::from_millis(15)).await;
            }
            match expected {
                Some(expected) => assert_eq!(read_response(&mut stream).await.1, expected),
                None => assert!(stream.read_u8().await.is_err()),
            }
        }
    }
}

#[tokio::test]
async fn first_key_share_of_a_browser_is_accepted() {
    for groups in [
        vec![X25519MLKEM768, X25519, SECP256R1, SECP384R1],
        vec![X25519, SECP256R1, SECP384R1],
    ] {
        let expected_group = groups[0].name();
        let fixture = Fixture::start_with_groups(&rustls::version::TLS13, groups, |_| {});
        let stream = fixture.send_text("").await;
        let session = stream.get_ref().1;
        assert_eq!(session.handshake_kind(), Some(HandshakeKind::Full));
        assert_eq!(
            session.negotiated_key_exchange_group().unwrap().name(),
            expected_group
        );
    }
}

fn bind_tls_listener() -> (Server, Listener) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("identity.pem");
    let identity = rcgen::generate_simple_self_signed([]).unwrap();
    std::fs::write(
        &path,
        identity.cert.pem() + &identity.signing_key.serialize_pem(),
    )
    .unwrap();
    let files = TlsFiles {
        certificate_path: path.clone(),
        private_key_path: path,
    };
    Server::bind(Some(files), ServerLimits::default())
}

#[tokio::test]
async fn workers_shed_a_backlog_of_handshakes_that_does_not_drain() {
    let (server, listener) = bind_tls_listener();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let config = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth();
    let session = rustls::ClientConnection::new(config.into(), "a".try_into().unwrap());
    let mut client_hello = Vec::new();
    session.unwrap().write_tls(&mut client_hello).unwrap();
    for _ in 0..600 {
        let mut stream = server.send_text("").await;
        stream.write_all(&client_hello).await.unwrap();
    }
    let create_slow_service = |_| {
        std::thread::sleep(Duration::from_millis(2));
        service_fn(|_| async { Ok::<_, Infallible>(build_response("text/plain", "")) })
    };
    let pool = WorkerPool::start("worker", 1).unwrap();
    let accept_loop = listener.serve_on_workers(
        pool.workers.clone(),
        create_slow_service,
        Default::default(),
    );
    tokio::spawn(pool.run_accept_loop(accept_loop));
    server.wait_for_metric("overload").await;
}

#[tokio::test]
async fn overloaded_service_gets_no_handshakes() {
    let (server, listener) = bind_tls_listener();
    let (overload_sender, is_overloaded) = tokio::sync::watch::channel(true);
    let (sender, mut addresses) = tokio::sync::mpsc::unbounded_channel();
    let listener = listener.with_overload_check(move || *is_overloaded.borrow());
    tokio::spawn(listener.accept_connections(
        move |connection| sender.send(connection.peer_address()).unwrap(),
        Default::default(),
    ));
    assert_eq!(server.send_text("").await.read(&mut [0]).await.unwrap(), 0);
    server.wait_for_metric("overload").await;
    overload_sender.send_replace(false);
    let stream = server.send_text("a").await;
    assert_eq!(addresses.recv().await, stream.local_addr().ok());
}
