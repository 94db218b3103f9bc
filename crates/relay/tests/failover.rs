//! How a relay selects among mock gateways that fail, and which protocol it uses.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use asterism_http::ohttp::{GATEWAY_PATH, REQUEST_MEDIA_TYPE, RESPONSE_MEDIA_TYPE};
use asterism_http::upstream::build_client;
use asterism_http::{
    Connection, Listener, ListenerConfig, Request, Response, StatusCode, TlsFiles, build_response,
    discard_body, service_fn,
};
use asterism_relay::{RelayConfig, RunningRelay, start_relay};
use futures::FutureExt;
use futures::future::join_all;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// Longer than [`wait_until`] waits, so a request that a test expects to move cannot time out.
const GATEWAY_TIMEOUT_MS: u64 = 120_000;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Serving,
    /// Answers every request with 503, like a node that was removed from its cluster.
    Removed,
    /// Passes its health checks, but fails each other request after a delay.
    Stalled,
    /// Answers each request after the round trip to another region.
    Distant,
    /// Answers nothing.
    Hung,
}

/// Answers with its name and the HTTP version of the request.
struct MockGateway {
    name: &'static str,
    url: String,
    state: watch::Sender<State>,
    request_count: AtomicUsize,
    connection_count: AtomicUsize,
}

impl MockGateway {
    fn start(name: &'static str) -> Arc<Self> {
        Self::serve(
            name,
            Listener::bind(&ListenerConfig::new("127.0.0.1:0")).unwrap(),
        )
    }

    fn serve(name: &'static str, listener: Listener) -> Arc<Self> {
        let gateway = Arc::new(Self {
            name,
            url: listener.url(),
            state: watch::Sender::new(State::Serving),
            request_count: 0.into(),
            connection_count: 0.into(),
        });
        let server = gateway.clone();
        let dispatch =
            move |connection| drop(tokio::spawn(server.clone().serve_connection(connection)));
        tokio::spawn(listener.accept_connections(dispatch, Default::default()));
        gateway
    }

    async fn serve_connection(self: Arc<Self>, connection: Connection) {
        self.connection_count.fetch_add(1, Relaxed);
        let handle_request = move |request| self.clone().handle_request(request);
        match connection.complete_handshake().await {
            Some(connection) if connection.is_http2() => {
                connection.serve_http2(handle_request).await
            }
            Some(connection) => {
                let service = move |request| handle_request(request).map(Ok::<_, Infallible>);
                connection.serve(service_fn(service)).await;
            }
            None => {}
        }
    }

    async fn handle_request(self: Arc<Self>, request: Request) -> Response {
        let text = format!("{} {:?}", self.name, request.version());
        let is_forwarded = request.uri().path() == GATEWAY_PATH;
        discard_body(request.into_body(), 100).await.unwrap();
        self.request_count.fetch_add(is_forwarded.into(), Relaxed);
        let mut states = self.state.subscribe();
        let state = *states
            .wait_for(|&state| state != State::Hung)
            .await
            .unwrap();
        let mut response = build_response(RESPONSE_MEDIA_TYPE, text);
        if state == State::Distant {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        let is_stalled = state == State::Stalled && is_forwarded;
        if is_stalled {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        if state == State::Removed || is_stalled {
            *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
        }
        response
    }
}

struct TestRelay {
    relay: RunningRelay,
    client: reqwest::Client,
}

impl TestRelay {
    /// Returns once all gateways have passed a health check.
    async fn start(urls: &[&str], ca_certificate_path: Option<&Path>) -> Self {
        let config = RelayConfig {
            listener: ListenerConfig::new("127.0.0.1:0"),
            metrics_listener: Some(ListenerConfig::new("127.0.0.1:0")),
            gateway_urls: urls.iter().map(|&url| url.to_owned()).collect(),
            gateway_ca_certificate_path: ca_certificate_path.map(Into::into),
            gateway_timeout_ms: GATEWAY_TIMEOUT_MS,
            ..RelayConfig::default()
        };
        let relay = start_relay(config, "".as_ref(), Default::default(), Default::default());
        let relay = Self {
            relay: relay.unwrap(),
            client: build_client(&[], None, Duration::from_secs(60)).unwrap(),
        };
        relay.wait_for_healthy_count(urls.len()).await;
        relay
    }

    async fn wait_for_healthy_count(&self, count: usize) {
        let url = format!("{}/metrics", self.relay.metrics_url().unwrap());
        let line = format!("relay_healthy_gateways {count}\n");
        wait_until(async || {
            let response = self.client.get(&url).send().await.unwrap();
            response.text().await.unwrap().contains(&line)
        })
        .await;
    }

    async fn get_health(&self) -> u16 {
        let request = self.client.get(format!("{}/healthz", self.relay.url()));
        request.send().await.unwrap().status().as_u16()
    }

    async fn post_request(&self) -> String {
        let request = self.client.post(self.relay.url()).body("ciphertext");
        let request = request.header("content-type", REQUEST_MEDIA_TYPE);
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), 200);
        response.text().await.unwrap()
    }

    /// Returns the sorted responses to concurrent requests.
    async fn post_requests(&self, request_count: usize) -> Vec<String> {
        let mut texts = join_all((0..request_count).map(|_| self.post_request())).await;
        texts.sort();
        texts
    }
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(60), poll).await;
    result.expect("the condition is still false after 60 s");
}

/// Returns a listener with a new self-signed certificate, which is also the file `ca.pem`.
fn bind_tls_listener(directory: &Path) -> Listener {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let files = TlsFiles {
        certificate_path: directory.join("ca.pem"),
        private_key_path: directory.join("key.pem"),
    };
    std::fs::write(&files.certificate_path, identity.cert.pem()).unwrap();
    std::fs::write(
        &files.private_key_path,
        identity.signing_key.serialize_pem(),
    )
    .unwrap();
    let config = ListenerConfig {
        tls: Some(files),
        ..ListenerConfig::new("127.0.0.1:0")
    };
    Listener::bind(&config).unwrap()
}

#[tokio::test]
async fn relay_leaves_a_removed_or_hung_collector_and_returns_to_it() {
    let check_state = async |state| {
        let [first, second] = ["first", "second"].map(MockGateway::start);
        let relay = TestRelay::start(&[&first.url, &second.url], None).await;
        first.state.send_replace(state);
        relay.wait_for_healthy_count(1).await;
        assert_eq!(relay.post_requests(4).await, ["second HTTP/1.1"; 4]);
        assert_eq!(first.request_count.load(Relaxed), 0);
        assert_eq!(relay.get_health().await, 200);

        second.state.send_replace(state);
        wait_until(async || relay.get_health().await == 503).await;
        first.state.send_replace(State::Serving);
        wait_until(async || relay.get_health().await == 200).await;
        assert_eq!(relay.post_requests(2).await, ["first HTTP/1.1"; 2]);
    };
    join_all([State::Removed, State::Hung].map(check_state)).await;
}

#[tokio::test]
async fn request_in_flight_leaves_a_collector_that_hangs() {
    let [first, second] = ["first", "second"].map(MockGateway::start);
    let relay = TestRelay::start(&[&first.url, &second.url], None).await;
    first.state.send_replace(State::Hung);
    assert_eq!(relay.post_requests(4).await, ["second HTTP/1.1"; 4]);
    assert_eq!(first.request_count.load(Relaxed), 2);
}

#[tokio::test]
async fn request_in_flight_moves_to_a_collector_that_recovers_later() {
    let [first, second] = ["first", "second"].map(MockGateway::start);
    let relay = TestRelay::start(&[&first.url, &second.url], None).await;
    second.state.send_replace(State::Removed);
    relay.wait_for_healthy_count(1).await;
    first.state.send_replace(State::Hung);
    let restore_second = async {
        wait_until(async || first.request_count.load(Relaxed) == 1).await;
        relay.wait_for_healthy_count(0).await;
        second.state.send_replace(State::Serving);
    };
    let (text, ()) = tokio::join!(relay.post_request(), restore_second);
    assert_eq!(text, "second HTTP/1.1");
}

#[tokio::test]
async fn relay_uses_http2_if_the_collector_offers_it() {
    for has_http2 in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let listener = bind_tls_listener(directory.path());
        let (listener, expected_text) = match has_http2 {
            true => (listener.with_http2(), "only HTTP/2.0"),
            false => (listener, "only HTTP/1.1"),
        };
        let gateway = MockGateway::serve("only", listener);
        let ca_path = directory.path().join("ca.pem");
        let relay = TestRelay::start(&[&gateway.url], Some(&ca_path)).await;
        assert_eq!(relay.post_requests(30).await, [expected_text; 30]);
        assert!(!has_http2 || gateway.connection_count.load(Relaxed) == 1);
    }
}

/// A collector's machine that loses power closes no connection, and its successor knows none.
#[tokio::test]
async fn relay_replaces_an_http2_connection_that_is_silent() {
    let directory = tempfile::tempdir().unwrap();
    let listener = bind_tls_listener(directory.path()).with_http2();
    let gateway_address = listener.local_address();
    let _gateway = MockGateway::serve("only", listener);
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", proxy.local_addr().unwrap());
    let power_losses = watch::Sender::new(());
    let sender = power_losses.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = proxy.accept().await {
            let mut power_loss = sender.subscribe();
            tokio::spawn(async move {
                let mut server = TcpStream::connect(gateway_address).await.unwrap();
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut client, &mut server) => {}
                    _ = power_loss.changed() => std::future::pending().await,
                }
            });
        }
    });
    let relay = TestRelay::start(&[&url], Some(&directory.path().join("ca.pem"))).await;
    power_losses.send_replace(());
    wait_until(async || relay.get_health().await == 503).await;
    wait_until(async || relay.get_health().await == 200).await;
    assert_eq!(relay.post_request().await, "only HTTP/2.0");
}

#[tokio::test]
async fn relay_avoids_a_healthy_collector_whose_requests_stall_unless_it_is_the_last() {
    let [first, second] = ["first", "second"].map(MockGateway::start);
    let relay = TestRelay::start(&[&first.url, &second.url], None).await;
    first.state.send_replace(State::Stalled);
    let request = relay.client.post(relay.relay.url()).body("ciphertext");
    let response = request.header("content-type", REQUEST_MEDIA_TYPE).send();
    assert_eq!(response.await.unwrap().status(), 503);
    assert_eq!(relay.post_requests(4).await, ["second HTTP/1.1"; 4]);

    first.state.send_replace(State::Serving);
    second.state.send_replace(State::Removed);
    relay.wait_for_healthy_count(1).await;
    assert_eq!(relay.post_requests(2).await, ["first HTTP/1.1"; 2]);
}

#[tokio::test]
async fn relay_uses_a_distant_collector_only_without_a_near_one() {
    let [near, distant] = ["near", "distant"].map(MockGateway::start);
    distant.state.send_replace(State::Distant);
    let relay = TestRelay::start(&[&distant.url, &near.url], None).await;
    assert_eq!(relay.post_requests(4).await, ["near HTTP/1.1"; 4]);

    near.state.send_replace(State::Removed);
    relay.wait_for_healthy_count(1).await;
    assert_eq!(relay.post_requests(2).await, ["distant HTTP/1.1"; 2]);
}
