//! Sender tokens, and the independence of other senders' requests from the revealed keys.

use asterism_collector::CollectorConfig;
use asterism_http::ohttp::GATEWAY_PATH;

use crate::fixture::{
    Fixture, Measurement, RELAY_TOKEN, SUBMITTER_TOKEN, assert_problem, create_report, encode_batch,
};
use crate::mock_cluster::EPOCH;
use crate::oblivious::{send_through_relay, start_gateway};

const UNKNOWN_TOKEN: &str = "unknown-0123456789abcdef";
/// A batch of this size may wait for pending keys.
const BATCH_SIZE: u64 = 64;

#[derive(Clone, Copy, Debug)]
enum Endpoint {
    Report,
    /// A single report that leaves the fast path.
    ReportWithoutKeepAlive,
    Batch,
    ObliviousReport,
    ObliviousBatch,
}

const ENDPOINTS: [Endpoint; 5] = [
    Endpoint::Report,
    Endpoint::ReportWithoutKeepAlive,
    Endpoint::Batch,
    Endpoint::ObliviousReport,
    Endpoint::ObliviousBatch,
];

/// Sends reports of `measurement` without shares on a new connection. Returns the status.
async fn send_reports(
    (fixture, gateway_keys): &(Fixture, Vec<u8>),
    endpoint: Endpoint,
    token: Option<&str>,
    measurement: &Measurement,
) -> u16 {
    let seal_report = |client| measurement.seal_report(client, 1);
    let (path, body) = match endpoint {
        Endpoint::Batch | Endpoint::ObliviousBatch => {
            let reports = Vec::from_iter((0..BATCH_SIZE).map(seal_report));
            ("/v1/reports/batch", encode_batch(&reports))
        }
        _ => ("/v1/reports", seal_report(0)),
    };
    if let Endpoint::ObliviousReport | Endpoint::ObliviousBatch = endpoint {
        let response = send_through_relay(fixture, gateway_keys, token, path, Some(body)).await;
        return response.map_or(502, |response| response.status);
    }
    let client = Fixture::create_client();
    let mut request = client.post(fixture.build_url(path)).body(body);
    if let Endpoint::ReportWithoutKeepAlive = endpoint {
        request = request.header("connection", "close");
    }
    if let Some(token) = token {
        request = request.bearer_auth(token);
    }
    request.send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn work_before_a_response_depends_on_revealed_keys_only_for_a_submitter() {
    let gateway = start_gateway(&[1], CollectorConfig::default()).await;
    let fixture = &gateway.0;
    let reports = Vec::from_iter((0..3).map(|client| create_report(EPOCH, client)));
    fixture.post_batch(&reports).await;
    fixture.wait_for_metric("key_cache_keys", 3).await;
    let revealed = Measurement::new(0, EPOCH, ["a", "b", "c"]);
    let sealed = Measurement::new(0, EPOCH, ["x", "y", "z"]);
    let read_counters = || {
        ["intake_bytes", "opened_layers", "key_cache_misses"]
            .map(|name| fixture.read_metric(&format!("{name}_total")))
    };

    for token in [
        None,
        Some(UNKNOWN_TOKEN),
        Some(RELAY_TOKEN),
        Some(SUBMITTER_TOKEN),
    ] {
        for endpoint in ENDPOINTS {
            let mut work = Vec::new();
            for measurement in [&revealed, &sealed] {
                let before = read_counters();
                let status = send_reports(&gateway, endpoint, token, measurement).await;
                assert!(matches!(status, 200 | 204), "{token:?} {endpoint:?}");
                let report_count = if status == 200 { BATCH_SIZE } else { 1 };
                let sent = Vec::from_iter(
                    (0..report_count).map(|client| measurement.seal_report(client, 1)),
                );
                assert_eq!(
                    *fixture.cluster.last_logged_reports.read(),
                    encode_batch(&sent),
                    "{token:?} {endpoint:?}"
                );
                let after = read_counters();
                work.push([0, 1, 2].map(|index| after[index] - before[index]));
            }
            let is_direct = !matches!(
                endpoint,
                Endpoint::ObliviousReport | Endpoint::ObliviousBatch
            );
            assert_eq!(
                work[0] != work[1],
                is_direct && token == Some(SUBMITTER_TOKEN),
                "{token:?} {endpoint:?}: {work:?}"
            );
        }
    }
    // The submitter's batch has made the key of `sealed` pending.
    for token in [None, Some(RELAY_TOKEN)] {
        send_reports(&gateway, Endpoint::Batch, token, &sealed).await;
    }
    assert_eq!(fixture.read_metric("pending_key_waits_total"), 0);
}

#[tokio::test]
async fn closed_collector_accepts_reports_only_with_a_token() {
    let config = CollectorConfig {
        require_sender_token: Some(true),
        ..CollectorConfig::default()
    };
    let gateway = start_gateway(&[1], config).await;
    let fixture = &gateway.0;
    let measurement = Measurement::new(0, EPOCH, ["a", "b", "c"]);
    for token in [None, Some(UNKNOWN_TOKEN)] {
        for (endpoint, expected) in ENDPOINTS.into_iter().zip([401, 401, 401, 502, 502]) {
            let status = send_reports(&gateway, endpoint, token, &measurement).await;
            assert_eq!(status, expected, "{token:?} {endpoint:?}");
        }
    }
    let request = fixture.client.post(fixture.build_url("/v1/reports"));
    let response = request.body(create_report(EPOCH, 0)).send().await.unwrap();
    assert_eq!(response.headers()["www-authenticate"], "Bearer");
    assert_problem(response, 401, "valid sender token").await;
    assert_eq!(fixture.count_accepted_reports(), 0);

    for path in ["/v1/config", "/healthz", GATEWAY_PATH] {
        assert_eq!(fixture.get_path(path).await.status(), 200, "{path}");
    }
    for token in [RELAY_TOKEN, SUBMITTER_TOKEN] {
        for (endpoint, expected) in ENDPOINTS.into_iter().zip([204, 204, 200, 204, 200]) {
            let status = send_reports(&gateway, endpoint, Some(token), &measurement).await;
            assert_eq!(status, expected, "{token} {endpoint:?}");
        }
    }
}
