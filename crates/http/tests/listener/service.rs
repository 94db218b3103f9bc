//! Tests of a service that the fast path and hyper both call, as on a relay.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use asterism_http::{
    Problem, Request, Response, ServerLimits, TlsFiles, WorkerPool, build_response, service_fn,
};
use futures::FutureExt;
use futures::future::join_all;
use hyper::header::{CONNECTION, HeaderValue};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::version::{TLS12, TLS13};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::fast_path::{exchange_text, format_request, read_response};
use crate::tls_fast_path::Fixture;
use crate::{DOWNLOAD_BYTES, SHORT_TIMEOUT, Server, TEST_TIMEOUT};

const GET_REQUEST: &str = "GET /a?b HTTP/1.1\r\nhost: a\r\nname: 1\r\nName: 2\r\n\r\n";

struct Routes {
    /// Gets a permit for each request that starts to wait for `resume`.
    paused_requests: Semaphore,
    resume: CancellationToken,
    shutdown: CancellationToken,
    _pool: WorkerPool,
}

impl Routes {
    /// Responds with the path that has read the request, its target, its `Name` headers and its
    /// body. Some bodies select the behavior that they name.
    async fn handle_request(self: Arc<Self>, request: Request) -> Response {
        let is_complete = format!("{:?}", request.body()).starts_with("RequestBody(Complete");
        let path = if is_complete { "fast" } else { "hyper" };
        let names = Vec::from_iter(request.headers().get_all("name"));
        let prefix = format!("{path} {} {names:?} ", request.uri());
        let body = match request.into_body().read_to_end(100_000).await {
            Ok(body) => body,
            Err(error) => return Problem::from(error).to_response(),
        };
        let mut response = build_response("text/plain", [prefix.as_bytes(), &body].concat());
        match &body[..] {
            b"paused" => {
                self.paused_requests.add_permits(1);
                self.resume.cancelled().await;
            }
            b"last" => {
                (response.headers_mut()).insert(CONNECTION, HeaderValue::from_static("close"));
            }
            b"download" => *response.body_mut() = vec![b'a'; DOWNLOAD_BYTES].into(),
            _ => {}
        }
        response
    }

    async fn wait_for_paused_request(&self) {
        let permit = timeout(TEST_TIMEOUT, self.paused_requests.acquire()).await;
        permit.unwrap().unwrap().forget();
    }
}

fn start_server(tls: Option<TlsFiles>, limits: ServerLimits) -> (Server, Arc<Routes>) {
    let (server, listener) = Server::bind(tls, limits);
    let pool = WorkerPool::for_clients().unwrap();
    let workers = pool.workers.clone();
    let routes = Arc::new(Routes {
        paused_requests: Semaphore::new(0),
        resume: Default::default(),
        shutdown: Default::default(),
        _pool: pool,
    });
    let weak_routes = Arc::downgrade(&routes);
    let service = service_fn(move |request| {
        let routes = weak_routes.upgrade().unwrap();
        routes.handle_request(request).map(Ok::<_, Infallible>)
    });
    let shutdown = routes.shutdown.clone();
    tokio::spawn(listener.serve_on_workers(workers, move |_| service.clone(), shutdown));
    (server, routes)
}

/// No stall of the test machine is long enough to release an incomplete request.
fn create_limits() -> ServerLimits {
    let long_timeout = 16 * TEST_TIMEOUT;
    ServerLimits {
        header_timeout: long_timeout,
        body_timeout: long_timeout,
        idle_timeout: long_timeout,
        ..ServerLimits::default()
    }
}

fn start_tls_server(version: &'static rustls::SupportedProtocolVersion) -> Fixture<Arc<Routes>> {
    let start = |files| start_server(Some(files), create_limits());
    Fixture::start_with_server(version, default_provider().kx_groups, start)
}

#[tokio::test]
async fn concurrent_sessions_get_their_own_responses_and_close_with_the_last() {
    for version in [&TLS12, &TLS13] {
        let fixture = &start_tls_server(version);
        join_all((0..100).map(|client| async move {
            let mut stream = fixture.send_text(GET_REQUEST).await;
            assert_eq!(
                read_response(&mut stream).await.1,
                r#"fast /a?b ["1", "2"] "#
            );
            let body = format!("{client:03}").repeat(200 * client);
            let response = exchange_text(&mut stream, &format_request(&body)).await;
            assert!(response == format!("fast / [] {body}"), "client {client}");
            (stream.write_all(format_request("last").as_bytes()).await).unwrap();
            // `write_all` may leave records in the TLS session, and a read does not send them.
            stream.flush().await.unwrap();
            let (head, body) = read_response(&mut stream).await;
            assert!(head.contains(&"connection: close".into()) && body == "fast / [] last");
            // Without `close_notify`, this read would fail.
            assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
        }))
        .await;
        (fixture.server.wait_for_metric("http_open_connections 0")).await;
    }
}

#[tokio::test]
async fn hyper_serves_the_other_requests_with_the_same_service_and_headers() {
    let fixture = start_tls_server(&TLS13);
    let mut stream = fixture.send_text(GET_REQUEST).await;
    let (mut fast_head, _) = read_response(&mut stream).await;
    let large_body = "a".repeat(70_000);
    let response = exchange_text(&mut stream, &format_request(&large_body)).await;
    assert!(response == format!("hyper / [] {large_body}"));
    stream.write_all(GET_REQUEST.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    let (mut hyper_head, body) = read_response(&mut stream).await;
    assert_eq!(body, r#"hyper /a?b ["1", "2"] "#);
    for head in [&mut fast_head, &mut hyper_head] {
        head.retain(|line| !line.starts_with("content-length"));
    }
    assert_eq!(fast_head, hyper_head);
}

#[tokio::test]
async fn client_that_leaves_cancels_its_post() {
    let (server, routes) = start_server(None, create_limits());
    let stream = server.send_text(&format_request("paused")).await;
    routes.wait_for_paused_request().await;
    drop(stream);
    server.wait_for_metric("http_open_connections 0").await;
}

#[tokio::test]
async fn handler_has_a_timeout() {
    let limits = ServerLimits {
        handler_timeout: SHORT_TIMEOUT,
        ..create_limits()
    };
    let (server, _routes) = start_server(None, limits);
    (server.expect_timeout(&format_request("paused"), false, "handler_timeout")).await;
}

#[tokio::test]
async fn incomplete_requests_and_unread_responses_count_toward_the_memory_limit() {
    let upload = format_request(&"a".repeat(60_000));
    for (input, connection_count) in [(&upload[..59_000], 30), (&format_request("download"), 3)] {
        let limits = ServerLimits {
            request_memory_bytes: 2 << 20,
            ..create_limits()
        };
        let (server, _routes) = start_server(None, limits);
        let _streams = join_all((0..connection_count).map(|_| server.send_text(input))).await;
        server.wait_for_metric("memory_limit").await;
    }
}

#[tokio::test]
async fn shutdown_answers_the_requests_in_progress() {
    let fixture = start_tls_server(&TLS13);
    let mut idle_stream = fixture.send_text(GET_REQUEST).await;
    read_response(&mut idle_stream).await;
    let mut stream = fixture.send_text(&format_request("paused")).await;
    fixture.handler.wait_for_paused_request().await;
    fixture.handler.shutdown.cancel();
    assert_eq!(idle_stream.read(&mut [0]).await.unwrap(), 0);
    sleep(Duration::from_millis(20)).await;
    fixture.handler.resume.cancel();
    let (head, body) = read_response(&mut stream).await;
    assert!(head.contains(&"connection: close".into()) && body == "fast / [] paused");
    assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
}
