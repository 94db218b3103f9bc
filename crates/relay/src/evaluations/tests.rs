//! Tests of a forwarder in front of mock replicas, which answer each element with itself.

use std::net::IpAddr;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use asterism_http::{Listener, ListenerConfig, OCTET_STREAM, Request, build_response, service_fn};
use futures::FutureExt;
use futures::future::join_all;

use super::*;

const TOKEN: &str = "the-forwarding-token";
/// The status of a replica that never answers an evaluation.
const FROZEN: u16 = 0;
/// The status of a replica that closes the connection instead.
const DISCONNECTED: u16 = 1;

#[derive(Default)]
struct MockReplica {
    url: String,
    status: AtomicU16,
    /// The delay of each response, like a round trip.
    delay: Mutex<Duration>,
    /// The path and the element count of each evaluation.
    requests: Mutex<Vec<(String, usize)>>,
}

impl MockReplica {
    fn start(status: u16) -> Arc<Self> {
        let listener = Listener::bind(&ListenerConfig::new("127.0.0.1:0")).unwrap();
        let replica = Arc::new(Self {
            url: listener.url(),
            status: status.into(),
            ..Self::default()
        });
        let state = replica.clone();
        let service = service_fn(move |request| state.clone().handle_request(request));
        tokio::spawn(listener.serve(move |_| service.clone(), Default::default()));
        replica
    }

    async fn handle_request(
        self: Arc<Self>,
        request: Request,
    ) -> std::io::Result<asterism_http::Response> {
        let (head, body) = request.into_parts();
        let body = body.read_to_end(1 << 20).await.unwrap();
        let delay = *self.delay.lock();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let status = match head.uri.path() {
            _ if head.headers["authorization"] != format!("Bearer {TOKEN}") => 401,
            "/v1/epochs/4294967295/evaluate-merged" => 425,
            path => {
                self.requests.lock().push((path.into(), body.len() / 32));
                self.status.load(Relaxed)
            }
        };
        if status == FROZEN {
            return std::future::pending().await;
        }
        if status == DISCONNECTED {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        let mut response = build_response(OCTET_STREAM, body);
        *response.status_mut() = status.try_into().unwrap();
        Ok(response)
    }
}

fn build_file(replicas: &[Arc<MockReplica>]) -> ForwardingFile {
    ForwardingFile {
        urls: replicas.iter().map(|replica| replica.url.clone()).collect(),
        ca_certificate: None,
        token: TOKEN.into(),
        evaluations_per_s: NonZeroU32::MIN,
        burst_evaluations: 1024,
    }
}

async fn start_forwarder(replicas: &[Arc<MockReplica>]) -> EvaluationForwarder {
    let forwarder = EvaluationForwarder::start(&build_file(replicas)).unwrap();
    wait_until(|| forwarder.replicas.count_healthy_replicas() == replicas.len()).await;
    forwarder
}

async fn wait_until(condition: impl Fn() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < Duration::from_secs(60));
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Sends elements whose bytes are all `client_id`, from an address of that client. Returns the status.
async fn send_elements(
    forwarder: &EvaluationForwarder,
    client_id: u8,
    epoch: u32,
    element_count: usize,
) -> u16 {
    let elements = Bytes::from(vec![client_id; 32 * element_count]);
    let address = IpAddr::from([192, 0, 2, client_id]).into();
    let result = forwarder.evaluate_elements(Epoch::new(epoch), elements.clone(), address);
    let result = result.await.map(|response| assert_eq!(response, elements));
    result.map_or_else(|problem| problem.to_response().status().as_u16(), |()| 200)
}

#[tokio::test]
async fn requests_are_merged_by_epoch_and_an_invalid_element_fails_only_its_client() {
    let replicas = [MockReplica::start(200)];
    let forwarder = start_forwarder(&replicas).await;
    let clients = [
        (1, 7, 1000),
        (2, 8, 3),
        (3, 7, 25),
        (0, 7, 4),
        (4, 7, 20),
        (5, 7, 0),
    ];
    let statuses = clients.map(|(id, epoch, count)| send_elements(&forwarder, id, epoch, count));
    assert_eq!(join_all(statuses).await, [200, 200, 200, 400, 200, 400]);
    let mut requests = replicas[0].requests.lock().clone();
    requests.sort();
    let expected = [(7, 25), (7, 1024), (8, 3)]
        .map(|(epoch, count)| (format!("/v1/epochs/{epoch}/evaluate-merged"), count));
    assert_eq!(requests, expected);
}

#[tokio::test(start_paused = true)]
async fn only_a_request_that_is_not_full_waits_for_further_clients() {
    let replicas = [MockReplica::start(200)];
    let forwarder = EvaluationForwarder::start(&build_file(&replicas)).unwrap();
    let mut expected_counts = Vec::new();
    for element_counts in [&[1][..], &[2; 24], &[767, 1]] {
        for &count in element_counts {
            assert_eq!(send_elements(&forwarder, 1, 7, count).now_or_never(), None);
            tokio::task::yield_now().await;
        }
        expected_counts.push(element_counts.iter().sum::<usize>());
        // A runtime that never waits does not advance its paused clock.
        let start_time = Instant::now();
        while replicas[0].requests.lock().len() < expected_counts.len() {
            assert!(start_time.elapsed() < Duration::from_secs(60));
            tokio::task::yield_now().await;
        }
    }
    let counts = Vec::from_iter(replicas[0].requests.lock().iter().map(|request| request.1));
    assert_eq!(counts, expected_counts);
}

#[tokio::test(start_paused = true)]
async fn full_request_of_one_epoch_does_not_end_the_wait_of_another() {
    let replicas = [MockReplica::start(200)];
    let forwarder = EvaluationForwarder::start(&build_file(&replicas)).unwrap();
    for (client_id, (epoch, count)) in
        (1..).zip([(7, 1), (8, 2), (7, 400), (8, 500), (8, 300), (7, 380)])
    {
        assert_eq!(
            send_elements(&forwarder, client_id, epoch, count).now_or_never(),
            None
        );
        tokio::task::yield_now().await;
    }
    let start_time = Instant::now();
    while replicas[0].requests.lock().len() < 4 {
        assert!(start_time.elapsed() < Duration::from_secs(60));
        tokio::task::yield_now().await;
    }
    let mut counts = Vec::from_iter(replicas[0].requests.lock().iter().map(|request| request.1));
    counts.sort();
    assert_eq!(counts, [1, 2, 780, 800]);
}

#[tokio::test]
async fn each_address_has_a_quota_that_only_evaluated_elements_spend() {
    let replicas = [MockReplica::start(200)];
    let forwarder = start_forwarder(&replicas).await;
    let failures = [
        (410, 410),
        (425, 425),
        (503, 503),
        (FROZEN, 503),
        (404, 502),
    ];
    for (status, expected) in failures.into_iter().chain([(200, 200), (200, 429)]) {
        replicas[0].status.store(status, Relaxed);
        assert_eq!(send_elements(&forwarder, 1, 7, 1024).await, expected);
    }
    assert_eq!(send_elements(&forwarder, 0, 7, 1024).await, 400);
    assert_eq!(send_elements(&forwarder, 0, 7, 1024).await, 429);
}

#[tokio::test]
async fn failed_replica_fails_no_client_and_a_frozen_one_is_avoided() {
    for status in [401, 404, 425, 503, FROZEN] {
        let replicas = [status, 200].map(MockReplica::start);
        let forwarder = start_forwarder(&replicas).await;
        while replicas[0].requests.lock().is_empty() {
            assert_eq!(send_elements(&forwarder, 1, 7, 1).await, 200, "{status}");
        }
        let start_time = Instant::now();
        for _ in 0..if status == FROZEN { 30 } else { 0 } {
            assert_eq!(send_elements(&forwarder, 1, 7, 1).await, 200);
        }
        // This mock answers its polls, each of which earns it one more request.
        let poll_count = 1 + start_time.elapsed().as_secs() as usize;
        assert!(replicas[0].requests.lock().len() <= 1 + poll_count);
    }
}

#[tokio::test]
async fn requests_go_to_the_least_loaded_replica_and_an_excess_is_refused_at_once() {
    let replicas = [FROZEN; 4].map(MockReplica::start);
    let file = ForwardingFile {
        burst_evaluations: u32::MAX,
        ..build_file(&replicas)
    };
    let forwarder = EvaluationForwarder::start(&file).unwrap();
    wait_until(|| forwarder.replicas.count_healthy_replicas() == 4).await;
    let start_request = || send_elements(&forwarder, 1, 7, 1024).now_or_never();
    assert!((0..128).all(|_| start_request().is_none()));
    assert_eq!(start_request(), Some(503));
    wait_until(|| (replicas.iter()).all(|replica| replica.requests.lock().len() >= 32)).await;
}

#[tokio::test]
async fn polls_and_requests_measure_the_latency() {
    let replicas = [MockReplica::start(200)];
    *replicas[0].delay.lock() = Duration::from_millis(40);
    let forwarder = start_forwarder(&replicas).await;
    assert!(forwarder.replicas.get_latency(0) >= Some(Duration::from_millis(40)));
    // Without polls, only the request can set it.
    let unpolled = Arc::new(Replicas::new(&build_file(&replicas)).unwrap());
    assert_eq!(send_element(&unpolled, Duration::from_secs(60)).await, 200);
    assert!(unpolled.get_latency(0) >= Some(Duration::from_millis(40)));
}

#[tokio::test]
async fn answer_after_the_hedge_delay_is_used() {
    let replicas = [MockReplica::start(200)];
    let forwarder = start_forwarder(&replicas).await;
    *replicas[0].delay.lock() = Duration::from_millis(520);
    assert_eq!(send_elements(&forwarder, 1, 7, 1).await, 200);
}

/// Sends one element without a merger or polls. Returns the status.
async fn send_element(replicas: &Arc<Replicas>, timeout: Duration) -> u16 {
    let deadline = tokio::time::Instant::now() + timeout;
    let result = replicas.evaluate_elements(Epoch::new(7), vec![1; 32].into(), deadline);
    (result.await).map_or_else(|problem| problem.to_response().status().as_u16(), |_| 200)
}

#[tokio::test]
async fn refused_request_skips_a_replica_that_would_answer_too_late() {
    let mocks = [503, 200].map(MockReplica::start);
    let replicas = Arc::new(Replicas::new(&build_file(&mocks)).unwrap());
    replicas.set_latency(0, Duration::ZERO);
    for (latency_s, expected) in [(50, 503), (5, 200)] {
        replicas.set_latency(1, Duration::from_secs(latency_s));
        assert_eq!(
            send_element(&replicas, Duration::from_secs(60)).await,
            expected
        );
    }
}

#[tokio::test]
async fn slow_request_is_not_hedged_while_its_replica_answers_others() {
    let mocks = [FROZEN, 200].map(MockReplica::start);
    let replicas = Arc::new(Replicas::new(&build_file(&mocks)).unwrap());
    replicas.set_latency(0, Duration::ZERO);
    replicas.set_latency(1, Duration::from_millis(100));
    let other_requests = async {
        wait_until(|| mocks[0].requests.lock().len() == 1).await;
        mocks[0].status.store(200, Relaxed);
        loop {
            replicas.set_latency(0, Duration::ZERO);
            send_element(&replicas, Duration::from_secs(60)).await;
        }
    };
    tokio::select! {
        status = send_element(&replicas, Duration::from_millis(900)) => assert_eq!(status, 503),
        () = other_requests => {}
    }
    assert!(mocks[1].requests.lock().is_empty());
}

#[tokio::test]
async fn lost_connection_means_overload_only_while_the_replica_answers_others() {
    let mocks = [MockReplica::start(DISCONNECTED)];
    let replicas = Arc::new(Replicas::new(&build_file(&mocks)).unwrap());
    for (status, expected) in [(DISCONNECTED, 502), (200, 200), (DISCONNECTED, 503)] {
        mocks[0].status.store(status, Relaxed);
        assert_eq!(
            send_element(&replicas, Duration::from_secs(60)).await,
            expected
        );
    }
}

#[tokio::test]
async fn forwarding_follows_its_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("forwarding.json");
    let forwarders = EvaluationForwarder::watch(&path).unwrap();
    let count_replicas = || {
        Some(
            forwarders
                .borrow()
                .as_ref()?
                .replicas
                .count_healthy_replicas(),
        )
    };
    assert_eq!(count_replicas(), None);
    let replicas = [200; 2].map(MockReplica::start);
    for count in [1, 2] {
        let text = serde_json::to_string(&build_file(&replicas[..count])).unwrap();
        std::fs::write(&path, format!("\u{feff}{text}")).unwrap();
        wait_until(|| count_replicas() == Some(count)).await;
    }
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    wait_until(|| count_replicas().is_none()).await;
    for (valid, invalid, expected) in [
        ("http://", "", "expected http://HOST"),
        (":1024}", ":1023}", "burst_evaluations is 1023"),
        ("\"token\"", "\"key\"", "unknown field `key`"),
    ] {
        std::fs::write(&path, text.replace(valid, invalid)).unwrap();
        let error = EvaluationForwarder::watch(&path).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
