//! The limits of HTTP/2 connections and of their streams.

use std::time::Duration;

use asterism_http::{Connection, OCTET_STREAM, Problem, Request, ServerLimits, build_response};
use bytes::Bytes;
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::{SHORT_TIMEOUT, Server, TEST_TIMEOUT};

const DEFAULT_WINDOW_BYTES: u32 = 65_535;

/// Echoes bodies, except on `/pending`, `/missing` and `/download`.
fn start_server(limits: ServerLimits, shutdown: CancellationToken) -> Server {
    let handle_request = |request: Request| async {
        match request.uri().path() {
            "/pending" => std::future::pending().await,
            "/missing" => return Problem::not_found().to_response(),
            "/download" => return build_response(OCTET_STREAM, vec![0; 1 << 20]),
            _ => {}
        }
        match request.into_body().read_to_end(1 << 20).await {
            Ok(body) => build_response(OCTET_STREAM, body),
            Err(error) => Problem::from(error).to_response(),
        }
    };
    let (server, listener) = Server::bind(None, limits);
    let dispatch = move |connection: Connection| {
        tokio::spawn(connection.serve_http2(handle_request));
    };
    tokio::spawn(listener.accept_connections(dispatch, shutdown));
    server
}

struct Client(SendRequest<Bytes>);

impl Client {
    async fn connect(server: &Server, window_bytes: u32) -> Self {
        let stream = TcpStream::connect(server.address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let mut builder = h2::client::Builder::new();
        builder.initial_connection_window_size(4 << 20);
        let handshake = builder.initial_window_size(window_bytes).handshake(stream);
        let (sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        Self(sender)
    }

    async fn open_stream(
        &self,
        path: &str,
        is_complete: bool,
    ) -> (ResponseFuture, SendStream<Bytes>) {
        let request = hyper::Request::post(format!("http://a{path}")).body(());
        let mut sender = self.0.clone().ready().await.unwrap();
        sender.send_request(request.unwrap(), is_complete).unwrap()
    }

    async fn echo_body(&self, body: Vec<u8>) -> Result<Vec<u8>, h2::Error> {
        let (response, mut stream) = self.open_stream("/", false).await;
        stream.send_data(body.into(), true)?;
        read_response(response).await
    }
}

async fn read_response(response: ResponseFuture) -> Result<Vec<u8>, h2::Error> {
    let mut body = timeout(TEST_TIMEOUT, response).await.unwrap()?.into_body();
    let mut bytes = Vec::new();
    while let Some(chunk) = body.data().await.transpose()? {
        body.flow_control().release_capacity(chunk.len())?;
        bytes.extend(chunk);
    }
    Ok(bytes)
}

#[tokio::test]
async fn concurrent_streams_get_their_own_responses() {
    let server = start_server(ServerLimits::default(), Default::default());
    let client = &Client::connect(&server, DEFAULT_WINDOW_BYTES).await;
    let exchanges = (0..500).map(|index: usize| async move {
        let body = vec![index as u8; if index < 8 { 1 << 20 } else { index }];
        assert!(client.echo_body(body.clone()).await.unwrap() == body);
    });
    futures::future::join_all(exchanges).await;
}

#[tokio::test]
async fn timeout_resets_one_stream_and_keeps_the_connection() {
    let limits = ServerLimits {
        body_timeout: SHORT_TIMEOUT,
        handler_timeout: SHORT_TIMEOUT,
        ..ServerLimits::default()
    };
    let server = start_server(limits, Default::default());
    let client = Client::connect(&server, DEFAULT_WINDOW_BYTES).await;
    for (path, is_complete) in [("/", false), ("/pending", true)] {
        let (response, _stream) = client.open_stream(path, is_complete).await;
        assert!(read_response(response).await.unwrap_err().is_reset());
    }
    let (response, _) = client.open_stream("/", true).await;
    assert!(read_response(response).await.is_ok());
}

#[tokio::test]
async fn connection_without_progress_is_closed() {
    let limits = ServerLimits {
        header_timeout: SHORT_TIMEOUT,
        ..ServerLimits::default()
    };
    let server = start_server(limits, Default::default());
    server
        .expect_timeout("PRI * ", false, "header_timeout")
        .await;
    let text = "GET / HTTP/1.1\r\nhost: a\r\n\r\n";
    server
        .expect_timeout(text, false, "malformed_request")
        .await;

    // Without a window, the client never accepts its response.
    for window_bytes in [DEFAULT_WINDOW_BYTES, 0] {
        let limits = ServerLimits {
            idle_timeout: SHORT_TIMEOUT,
            drain_period: SHORT_TIMEOUT,
            ..ServerLimits::default()
        };
        let server = start_server(limits, Default::default());
        let client = Client::connect(&server, window_bytes).await;
        let (_response, mut stream) = client.open_stream("/", false).await;
        stream.send_data("body".into(), true).unwrap();
        server.wait_for_metric("idle_timeout").await;
        server.wait_for_metric("http_open_connections 0").await;
    }
}

#[tokio::test]
async fn open_streams_count_toward_the_memory_limit() {
    // The streams wait for a body, for their handler, or for the client to accept a response.
    for (path, has_body) in [("/", false), ("/pending", true), ("/", true)] {
        let limits = ServerLimits {
            request_memory_bytes: 1 << 20,
            ..ServerLimits::default()
        };
        let server = start_server(limits, Default::default());
        let client = Client::connect(&server, 1).await;
        let (mut streams, mut responses) = (Vec::new(), Vec::new());
        for _ in 0..129 {
            let (response, mut stream) = client.open_stream(path, false).await;
            if has_body {
                stream.send_data("body".into(), true).unwrap();
            }
            // Each handler ends before the next starts, so only unsent responses reach the limit.
            if path == "/" && has_body {
                let Ok(response) = response.await else { break };
                responses.push(response);
            } else {
                streams.push((response, stream));
            }
        }
        server.wait_for_metric("memory_limit").await;
        let client = Client::connect(&server, DEFAULT_WINDOW_BYTES).await;
        assert_eq!(client.echo_body(vec![1]).await.unwrap(), [1]);
    }
}

#[tokio::test]
async fn ended_streams_count_toward_the_memory_limit() {
    // The streams are either open together, or end one by one before their bodies.
    for is_concurrent in [true, false] {
        let limits = ServerLimits {
            request_memory_bytes: 1 << 20,
            idle_timeout: 2 * TEST_TIMEOUT,
            ..ServerLimits::default()
        };
        let server = start_server(limits, Default::default());
        let mut clients = Vec::new();
        for _ in 0..10 {
            let client = Client::connect(&server, DEFAULT_WINDOW_BYTES).await;
            let mut streams = Vec::new();
            for _ in 0..100 {
                if is_concurrent {
                    streams.push(client.open_stream("/", false).await);
                } else {
                    let (response, _stream) = client.open_stream("/missing", false).await;
                    assert_eq!(response.await.unwrap().status(), 404);
                }
            }
            client.echo_body(vec![1]).await.unwrap();
            for (_, stream) in &mut streams {
                stream.send_data(Bytes::new(), true).unwrap();
            }
            for (response, _) in streams {
                read_response(response).await.unwrap();
            }
            clients.push(client);
        }
        server.wait_for_metric("memory_limit").await;
        assert_eq!(clients[9].echo_body(vec![1]).await.unwrap(), [1]);
    }
}

#[tokio::test]
async fn resets_of_a_long_lived_connection_do_not_add_up_to_the_memory_limit() {
    let limits = ServerLimits {
        request_memory_bytes: 1 << 20,
        idle_timeout: Duration::from_secs(3600),
        ..ServerLimits::default()
    };
    let server = start_server(limits, Default::default());
    let client = Client::connect(&server, DEFAULT_WINDOW_BYTES).await;
    for _ in 0..20 {
        for _ in 0..50 {
            let (response, _stream) = client.open_stream("/missing", false).await;
            assert_eq!(response.await.unwrap().status(), 404);
        }
        assert_eq!(client.echo_body(vec![1]).await.unwrap(), [1]);
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(60)).await;
        tokio::time::resume();
    }
}

#[tokio::test]
async fn early_resets_keep_the_connection() {
    const DATA: u8 = 0;
    const HEADERS: u8 = 1;
    const RST_STREAM: u8 = 3;
    const SETTINGS: u8 = 4;
    let encode_frame = |kind: u8, flags: u8, stream_id: u32, payload: &[u8]| {
        let head = [0, 0, payload.len() as u8, kind, flags];
        [&head[..], &stream_id.to_be_bytes(), payload].concat()
    };
    // `POST http://a/` in HPACK, with the flag END_HEADERS.
    let encode_head = |stream_id| encode_frame(HEADERS, 4, stream_id, b"\x83\x86\x84\x01\x01a");
    let mut frames = encode_frame(SETTINGS, 0, 0, &[]);
    frames.extend(encode_head(1));
    for stream_id in (3..).step_by(2).take(1000) {
        frames.extend(encode_head(stream_id));
        let reason = u32::from(h2::Reason::CANCEL).to_be_bytes();
        frames.extend(encode_frame(RST_STREAM, 0, stream_id, &reason));
    }
    frames.extend(encode_frame(DATA, 1, 1, b"echoed body"));

    let server = start_server(ServerLimits::default(), Default::default());
    let mut socket = server.send_text("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await;
    socket.write_all(&frames).await.unwrap();
    let mut output = Vec::new();
    while !output.ends_with(b"echoed body") {
        output.push(socket.read_u8().await.unwrap());
    }
}

#[tokio::test]
async fn shutdown_drains_the_open_streams() {
    let shutdown = CancellationToken::new();
    let limits = ServerLimits {
        drain_period: TEST_TIMEOUT,
        ..ServerLimits::default()
    };
    let server = start_server(limits, shutdown.clone());
    let client = Client::connect(&server, DEFAULT_WINDOW_BYTES).await;
    let (response, mut stream) = client.open_stream("/", false).await;
    // This response shows that the server has the earlier stream.
    client.echo_body(vec![1]).await.unwrap();
    shutdown.cancel();
    while client.0.clone().ready().await.is_ok() {
        tokio::time::sleep(SHORT_TIMEOUT / 20).await;
    }
    stream.send_data("body".into(), true).unwrap();
    assert_eq!(read_response(response).await.unwrap(), b"body");
    server.wait_for_metric("http_open_connections 0").await;
}

#[tokio::test]
async fn other_streams_do_not_extend_the_time_for_reading_a_response() {
    let limits = ServerLimits {
        idle_timeout: SHORT_TIMEOUT,
        drain_period: SHORT_TIMEOUT,
        ..ServerLimits::default()
    };
    let server = start_server(limits, Default::default());
    let client = Client::connect(&server, 0).await;
    let _unread = client.open_stream("/download", true).await;
    let _running = client.open_stream("/pending", true).await;
    server.wait_for_metric("idle_timeout").await;
}

#[tokio::test]
async fn unread_responses_are_limited_per_connection_and_per_listener() {
    let limits = ServerLimits {
        request_memory_bytes: 8 << 20,
        ..ServerLimits::default()
    };
    let server = start_server(limits, Default::default());
    let client = Client::connect(&server, 0).await;
    let mut responses = Vec::new();
    for _ in 0..10 {
        responses.extend(client.open_stream("/download", true).await.0.await);
    }
    assert_eq!(responses.len(), 4);
    assert!(client.echo_body(Vec::new()).await.is_ok());

    let other_client = Client::connect(&server, 0).await;
    for _ in 0..4 {
        let (response, _) = other_client.open_stream("/download", true).await;
        responses.push(response.await.unwrap());
    }
    server.wait_for_metric("{reason=\"memory_limit\"} 1").await;
    assert!(other_client.echo_body(Vec::new()).await.is_ok());
}

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let size = (payload.len() as u32).to_be_bytes();
    [
        &size[1..],
        &[kind, flags],
        &stream_id.to_be_bytes(),
        payload,
    ]
    .concat()
}

/// Sends `frames` on more connections than fit in the limit. None of them has a request.
async fn check_frames_are_counted(frames: Vec<u8>) {
    let limits = ServerLimits {
        request_memory_bytes: 1 << 20,
        header_timeout: 2 * TEST_TIMEOUT,
        ..ServerLimits::default()
    };
    let server = start_server(limits, CancellationToken::new());
    let mut streams = Vec::new();
    for _ in 0..20 {
        let mut stream = server.send_text("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await;
        // An eviction may end the write.
        let _ = stream
            .write_all(&[encode_frame(4, 0, 0, &[]), frames.clone()].concat())
            .await;
        streams.push(stream);
    }
    server.wait_for_metric("memory_limit").await;
    let client = Client::connect(&server, DEFAULT_WINDOW_BYTES).await;
    assert_eq!(client.echo_body(vec![1; 4]).await.unwrap(), [1; 4]);
}

#[tokio::test]
async fn incomplete_heads_count_toward_the_memory_limit() {
    // A literal field whose name has about 2 MB.
    let head = encode_frame(1, 0, 1, &[0, 0x7f, 0xff, 0xff, 0x7f]);
    let continuations = encode_frame(9, 0, 1, &[b'a'; 16_000]).repeat(4);
    check_frames_are_counted([head, continuations].concat()).await;
}

#[tokio::test]
async fn malformed_heads_count_toward_the_memory_limit() {
    // Each head has only `:method: GET`.
    let heads = (0..200).flat_map(|index| encode_frame(1, 4, 2 * index + 1, &[0x82]));
    check_frames_are_counted(heads.collect()).await;
}
