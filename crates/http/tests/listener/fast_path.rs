//! Tests of the fast path over loopback sockets, with hyper behind it.

use std::convert::Infallible;
use std::time::Duration;

use asterism_http::{
    Connection, FastPath, FastPathHandler, FastPathRequest, OCTET_STREAM, Request, ServerLimits,
    SharedResponse, TlsFiles, build_response, read_body, service_fn,
};
use futures::FutureExt;
use futures::future::join_all;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::{SHORT_TIMEOUT, Server, TEST_TIMEOUT};

/// More than the send and receive buffers of a socket hold.
const LARGE_RESPONSE_BYTES: usize = 32 << 20;

/// Responds with `fast BODY`. Some bodies select the behavior that they name.
#[derive(Clone)]
pub struct Handler {
    queue: UnboundedSender<Connection>,
    request_count: watch::Sender<usize>,
    pub resume: CancellationToken,
    pub shutdown: CancellationToken,
}

impl FastPathHandler for Handler {
    const BATCH_PATH: Option<&str> = Some("/");

    fn handle_requests(&mut self, requests: &[FastPathRequest<'_>]) -> Vec<SharedResponse> {
        self.request_count
            .send_modify(|count| *count += requests.len());
        let handle_request = |(index, request): (usize, &FastPathRequest<'_>)| {
            let (mut body, resume) = (request.body.to_vec(), self.resume.clone());
            let response = async move {
                match &body[..] {
                    b"pending" => std::future::pending().await,
                    b"paused" => resume.cancelled().await,
                    b"large" => body = vec![b'a'; LARGE_RESPONSE_BYTES],
                    _ => {}
                }
                build_response(OCTET_STREAM, [b"fast ", &body[..]].concat())
            };
            SharedResponse {
                request_indexes: vec![index],
                response: response.boxed(),
            }
        };
        requests
            .iter()
            .enumerate()
            .rev()
            .map(handle_request)
            .collect()
    }

    fn should_migrate(&self, connection: &Connection) -> bool {
        connection.sequence_number() % 2 == 1
    }

    fn take_connection(&self, connection: Connection) {
        if connection.supports_fast_path() {
            return drop(self.queue.send(connection));
        }
        if connection.needs_handshake() {
            let handler = self.clone();
            let handshake = connection.complete_handshake();
            tokio::spawn(
                handshake.map(move |result| {
                    result.map(|connection| handler.take_connection(connection))
                }),
            );
            return;
        }
        tokio::spawn(connection.serve(service_fn(|request: Request| async {
            let body = read_body(request.into_body(), 1 << 20)
                .await
                .unwrap_or_default();
            Ok::<_, Infallible>(build_response(
                OCTET_STREAM,
                [b"hyper ", &body[..]].concat(),
            ))
        })));
    }
}

impl Handler {
    pub async fn wait_for_requests(&self, expected_count: usize) {
        let mut request_count = self.request_count.subscribe();
        let wait = request_count.wait_for(|&count| count == expected_count);
        timeout(TEST_TIMEOUT, wait).await.unwrap().unwrap();
    }
}

pub fn start_server(change_limits: impl FnOnce(&mut ServerLimits)) -> (Server, Handler) {
    start_server_with_tls(None, change_limits)
}

pub fn start_server_with_tls(
    tls: Option<TlsFiles>,
    change_limits: impl FnOnce(&mut ServerLimits),
) -> (Server, Handler) {
    // No stall of the test machine is long enough to release an incomplete request.
    let long_timeout = 16 * TEST_TIMEOUT;
    let mut limits = ServerLimits {
        header_timeout: long_timeout,
        body_timeout: long_timeout,
        idle_timeout: long_timeout,
        ..ServerLimits::default()
    };
    change_limits(&mut limits);
    let (server, listener) = Server::bind(tls, limits);
    let (queue, connections) = unbounded_channel();
    let handler = Handler {
        queue,
        request_count: Default::default(),
        resume: Default::default(),
        shutdown: Default::default(),
    };
    let fast_path = FastPath::new(handler.clone(), limits).unwrap();
    tokio::spawn(fast_path.serve_connections(connections, handler.shutdown.clone()));
    let dispatcher = handler.clone();
    let dispatch = move |connection| dispatcher.take_connection(connection);
    tokio::spawn(listener.accept_connections(dispatch, handler.shutdown.clone()));
    (server, handler)
}

pub fn format_request(body: &str) -> String {
    format!(
        "POST / HTTP/1.1\r\nhost: a\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
}

/// Returns the sorted lines of the head, without the value of `Date`, and the body.
pub async fn read_response(stream: &mut (impl AsyncRead + Unpin)) -> (Vec<String>, String) {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(
            timeout(TEST_TIMEOUT, stream.read_u8())
                .await
                .unwrap()
                .unwrap()
                .into(),
        );
    }
    let length = head
        .lines()
        .find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.unwrap().parse().unwrap()];
    stream.read_exact(&mut body).await.unwrap();
    let mut lines: Vec<_> = head
        .lines()
        .map(|line| {
            if line.starts_with("date: ") {
                "date"
            } else {
                line
            }
            .to_owned()
        })
        .collect();
    lines.sort();
    (lines, String::from_utf8(body).unwrap())
}

pub async fn exchange_text(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    text: &str,
) -> String {
    stream.write_all(text.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    read_response(stream).await.1
}

#[tokio::test]
async fn each_connection_receives_its_own_responses() {
    let (server, _) = &start_server(|_| {});
    join_all((0..200).map(|client| async move {
        let mut stream = server.send_text("").await;
        for index in 0..client % 10 {
            let body = format!("{client} {index}");
            let response = exchange_text(&mut stream, &format_request(&body)).await;
            assert_eq!(response, format!("fast {body}"));
        }
    }))
    .await;
    server.wait_for_metric("http_open_connections 0").await;
}

#[tokio::test]
async fn request_may_be_split_at_any_byte_and_has_the_headers_of_hyper() {
    let (server, _) = &start_server(|_| {});
    let request = &format_request("body");
    let heads = join_all((1..request.len()).map(|offset| async move {
        let mut stream = server.send_text(&request[..offset]).await;
        sleep(Duration::from_millis(50)).await;
        stream
            .write_all(&request.as_bytes()[offset..])
            .await
            .unwrap();
        let (mut head, body) = read_response(&mut stream).await;
        let is_request_line_split = !request[..offset].contains('\n');
        assert!(body == "fast body" || is_request_line_split && body == "hyper body");
        head.retain(|line| !line.starts_with("content-length"));
        head
    }))
    .await;
    assert!(heads.iter().all(|head| *head == heads[0]));
}

#[tokio::test]
async fn hyper_continues_with_the_unread_input() {
    let (server, _) = start_server(|_| {});
    let large_body = "a".repeat(20_000);
    for (input, expected_bodies) in [
        ("GET / HTTP/1.1\r\nhost: a\r\n\r\n".to_owned(), vec![""]),
        (format_request("a") + &format_request("b"), vec!["a", "b"]),
        (format_request(&large_body), vec![&large_body]),
    ] {
        let mut stream = server.send_text(&format_request("first")).await;
        assert_eq!(read_response(&mut stream).await.1, "fast first");
        stream.write_all(input.as_bytes()).await.unwrap();
        for body in expected_bodies {
            assert_eq!(read_response(&mut stream).await.1, format!("hyper {body}"));
        }
        assert_eq!(
            exchange_text(&mut stream, &format_request("last")).await,
            "hyper last"
        );
    }
}

#[tokio::test]
async fn input_and_its_end_wait_for_the_request_in_progress() {
    let (server, handler) = start_server(|_| {});
    let mut stream = server.send_text(&format_request("paused")).await;
    handler.wait_for_requests(1).await;
    stream
        .write_all(format_request("next").as_bytes())
        .await
        .unwrap();
    stream.shutdown().await.unwrap();
    sleep(Duration::from_millis(50)).await;
    handler.resume.cancel();
    assert_eq!(read_response(&mut stream).await.1, "fast paused");
    assert_eq!(read_response(&mut stream).await.1, "fast next");
    server.wait_for_metric("http_open_connections 0").await;
}

#[tokio::test]
async fn response_for_a_closed_connection_reaches_no_other() {
    let (server, handler) = start_server(|_| {});
    drop(server.send_text(&format_request("paused")).await);
    handler.wait_for_requests(1).await;
    let mut stream = server.send_text(&format_request("pending")).await;
    handler.wait_for_requests(2).await;
    handler.resume.cancel();
    server.wait_for_metric("http_open_connections 1").await;
    assert!(timeout(SHORT_TIMEOUT, stream.read_u8()).await.is_err());
}

#[tokio::test]
async fn response_that_exceeds_the_send_buffer_is_completed() {
    let (server, _) = start_server(|_| {});
    check_large_response(server.send_text("").await).await;
}

pub async fn check_large_response(mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    let body = exchange_text(&mut stream, &format_request("large")).await;
    assert_eq!(body.len(), "fast ".len() + LARGE_RESPONSE_BYTES);
    assert_eq!(
        exchange_text(&mut stream, &format_request("next")).await,
        "hyper next"
    );
}

#[tokio::test]
async fn each_phase_has_its_own_timeout() {
    for (input, is_trickling, expected_reason) in [
        ("", false, "header_timeout"),
        (&format_request("a"), false, "idle_timeout"),
        (&format_request("large"), false, "idle_timeout"),
        (
            "POST / HTTP/1.1\r\nhost: a\r\nname: ",
            true,
            "header_timeout",
        ),
        (
            "POST / HTTP/1.1\r\nhost: a\r\nname: ",
            false,
            "header_timeout",
        ),
        (
            "POST / HTTP/1.1\r\nhost: a\r\ncontent-length: 8000\r\n\r\n",
            true,
            "body_timeout",
        ),
        (&format_request("pending"), false, "handler_timeout"),
    ] {
        let (server, _) = start_server(|limits| match expected_reason {
            "idle_timeout" => limits.idle_timeout = SHORT_TIMEOUT,
            "header_timeout" => limits.header_timeout = SHORT_TIMEOUT,
            "body_timeout" => limits.body_timeout = SHORT_TIMEOUT,
            _ => limits.handler_timeout = SHORT_TIMEOUT,
        });
        server
            .expect_timeout(input, is_trickling, expected_reason)
            .await;
    }
}

#[tokio::test]
async fn shutdown_closes_idle_connections_and_drains_requests() {
    let (server, handler) = start_server(|limits| limits.drain_period = Duration::from_secs(2));
    let mut idle_stream = server.send_text(&format_request("a")).await;
    read_response(&mut idle_stream).await;
    let mut paused_stream = server.send_text(&format_request("paused")).await;
    let _pending_stream = server.send_text(&format_request("pending")).await;
    handler.wait_for_requests(3).await;
    handler.shutdown.cancel();
    assert_eq!(idle_stream.read(&mut [0]).await.unwrap(), 0);
    handler.resume.cancel();
    let (head, body) = read_response(&mut paused_stream).await;
    assert!(head.contains(&"connection: close".into()) && body == "fast paused");
    server.wait_for_metric("{reason=\"shutdown\"} 1").await;
    server.wait_for_metric("http_open_connections 0").await;
}
