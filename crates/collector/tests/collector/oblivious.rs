//! Oblivious HTTP, from the client's transport through the relay to the gateway.

use std::io::Cursor;
use std::time::Duration;

use asterism_client::{
    HttpRequest, HttpResponse, HttpTransport, ObliviousTransport, Service, Transport,
    TransportError,
};
use asterism_client_core::ObliviousRelay;
use asterism_cluster_api::{IntakeOutcome, Unavailable};
use asterism_collector::CollectorConfig;
use asterism_http::ListenerConfig;
use asterism_http::ohttp::{GATEWAY_PATH, REQUEST_MEDIA_TYPE};
use asterism_protocol::{CollectorConfigDocument, Epoch, MAX_REPORT_SIZE_BYTES, Metric};
use asterism_relay::{RelayConfig, start_relay};
use bhttp::{Message, Mode};
use futures::future::join_all;
use ohttp::ClientRequest;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Fixture, assert_problem, create_report, wait_until, write_temporary_file};
use crate::mock_cluster::EPOCH;

/// Returns a collector and its published key configuration.
pub async fn start_gateway(key_ids: &[u8], config: CollectorConfig) -> (Fixture, Vec<u8>) {
    let keys: String = key_ids
        .iter()
        .map(|&id| format!("[[key]]\nid = {id}\nseed = '{}'\n", hex::encode([id; 32])))
        .collect();
    let file = write_temporary_file(&format!("version = 1\n{keys}"));
    let fixture = Fixture::start_with_config(CollectorConfig {
        ohttp_key_path: Some(file.path().to_owned()),
        ..config
    });
    let response = fixture.get_path(GATEWAY_PATH).await;
    assert_eq!(response.headers()["content-type"], "application/ohttp-keys");
    (fixture, response.bytes().await.unwrap().to_vec())
}

pub async fn send_through_relay(
    fixture: &Fixture,
    keys: &[u8],
    relay_token: Option<&str>,
    path: &str,
    body: Option<Vec<u8>>,
) -> Result<HttpResponse, TransportError> {
    let token_file = relay_token.map(write_temporary_file);
    let config = RelayConfig {
        gateway_token_path: token_file.as_ref().map(|file| file.path().into()),
        listener: ListenerConfig::new("127.0.0.1:0"),
        gateway_urls: vec![fixture.build_url("")],
        ..RelayConfig::default()
    };
    let relay = start_relay(config, "".as_ref(), Default::default(), Default::default()).unwrap();
    let transport =
        ObliviousTransport::new(fixture.client.clone().into(), relay.url(), keys).unwrap();
    transport
        .send_request(HttpRequest {
            service: Service::Collector,
            url: fixture.build_url(path),
            body,
        })
        .await
}

async fn post_to_gateway(fixture: &Fixture, body: Vec<u8>) -> reqwest::Response {
    fixture
        .client
        .post(fixture.build_url(GATEWAY_PATH))
        .header("content-type", REQUEST_MEDIA_TYPE)
        .body(body)
        .send()
        .await
        .unwrap()
}

/// Returns the inner status, and checks that the outer response does not depend on it.
async fn send_plaintext(fixture: &Fixture, keys: &[u8], plaintext: &[u8]) -> u16 {
    let (ciphertext, context) = ClientRequest::from_encoded_config_list(keys)
        .unwrap()
        .encapsulate(plaintext)
        .unwrap();
    let response = post_to_gateway(fixture, ciphertext).await;
    assert_eq!(
        (response.status().as_u16(), response.content_length()),
        (200, Some(544))
    );
    let plaintext = context
        .decapsulate(&response.bytes().await.unwrap())
        .unwrap();
    Message::read_bhttp(&mut Cursor::new(plaintext))
        .unwrap()
        .control()
        .status()
        .unwrap()
        .code()
}

fn encode_request(path: &str, header_name: &str, mode: Mode) -> Vec<u8> {
    let mut message = Message::request(
        "POST".into(),
        "https".into(),
        "collector".into(),
        path.into(),
    );
    message.put_header(header_name, "100-continue");
    message.write_content(create_report(EPOCH, 0));
    let mut encoded = Vec::new();
    message.write_bhttp(mode, &mut encoded).unwrap();
    encoded
}

#[tokio::test]
async fn client_gets_the_inner_response_through_the_relay() {
    let (fixture, keys) = start_gateway(&[1], CollectorConfig::default()).await;
    let response = send_through_relay(&fixture, &keys, None, "/v1/config", None)
        .await
        .unwrap();
    assert_eq!(
        serde_json::from_slice::<CollectorConfigDocument>(&response.body)
            .unwrap()
            .current_epoch,
        EPOCH
    );
    let post_report = async |report| {
        send_through_relay(&fixture, &keys, None, "/v1/reports", Some(report))
            .await
            .unwrap()
    };
    for (report, expected_status) in [
        (create_report(EPOCH, 0), 204),
        (create_report(EPOCH, 0), 204),
        (create_report(Epoch::new(0), 0), 410),
        (vec![1; MAX_REPORT_SIZE_BYTES], 422),
    ] {
        assert_eq!(post_report(report).await.status, expected_status);
    }
    assert_eq!(fixture.count_accepted_reports(), 1);
    fixture
        .cluster
        .shards
        .outcomes
        .lock()
        .insert(EPOCH, IntakeOutcome::Unavailable(Unavailable::NoQuorum));
    let response = post_report(create_report(EPOCH, 1)).await;
    assert_eq!(
        (response.status, response.retry_after),
        (503, Some(Duration::from_secs(1)))
    );
}

#[tokio::test]
async fn old_key_works_until_it_is_removed_and_then_is_a_transport_error() {
    let (_, old_keys) = start_gateway(&[1], CollectorConfig::default()).await;
    let (rotating, published_keys) = start_gateway(&[2, 1], CollectorConfig::default()).await;
    let (rotated, new_keys) = start_gateway(&[2], CollectorConfig::default()).await;
    assert_eq!(published_keys, new_keys);
    for (fixture, keys, expected_status) in [
        (&rotating, &old_keys, Some(204)),
        (&rotating, &new_keys, Some(204)),
        (&rotated, &old_keys, None),
    ] {
        let result = send_through_relay(
            fixture,
            keys,
            None,
            "/v1/reports",
            Some(create_report(EPOCH, 0)),
        )
        .await;
        assert_eq!(result.ok().map(|response| response.status), expected_status);
    }
}

#[tokio::test]
async fn every_modified_ciphertext_gets_the_key_problem() {
    let (fixture, keys) = start_gateway(&[1], CollectorConfig::default()).await;
    let (ciphertext, _) = ClientRequest::from_encoded_config_list(&keys)
        .unwrap()
        .encapsulate(b"request")
        .unwrap();
    assert_problem(
        fixture.post_body(GATEWAY_PATH, ciphertext.clone()).await,
        415,
        REQUEST_MEDIA_TYPE,
    )
    .await;
    for index in 0..ciphertext.len() {
        let mut modified = ciphertext.clone();
        modified[index] ^= 2;
        for body in [modified, ciphertext[..index].to_vec()] {
            let problem: serde_json::Value =
                post_to_gateway(&fixture, body).await.json().await.unwrap();
            assert_eq!(problem["status"], 400);
            assert!(problem["type"].as_str().unwrap().ends_with("#ohttp-key"));
        }
    }
}

#[tokio::test]
async fn invalid_inner_requests_get_encapsulated_errors() {
    let (fixture, keys) = start_gateway(&[1], CollectorConfig::default()).await;
    let mut random = StdRng::seed_from_u64(1);
    for mode in [Mode::KnownLength, Mode::IndeterminateLength] {
        for (path, header_name, expected_status) in [
            ("/v1/reports?a=b", "other", 204),
            ("/v1/reports", "expect", 417),
            (GATEWAY_PATH, "other", 404),
        ] {
            assert_eq!(
                send_plaintext(&fixture, &keys, &encode_request(path, header_name, mode)).await,
                expected_status
            );
        }
        for _ in 0..300 {
            let mut plaintext = encode_request("/v1/reports", "other", mode);
            plaintext[random.random_range(0..64)] = random.random();
            plaintext.truncate(random.random_range(0..2 * plaintext.len()));
            let status = send_plaintext(&fixture, &keys, &plaintext).await;
            assert!([204, 400, 404, 405, 422].contains(&status), "{status}");
        }
    }
}

#[tokio::test]
async fn concurrent_requests_share_one_http2_connection() {
    let (mut fixture, keys) = start_gateway(&[1], CollectorConfig::default()).await;
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
    fixture.client = client.http2_prior_knowledge().build().unwrap();
    let response = fixture.get_path("/healthz").await;
    assert_eq!(response.version(), reqwest::Version::HTTP_2);
    let requests =
        ["/v1/reports", "/other"].map(|path| encode_request(path, "other", Mode::KnownLength));
    let statuses = (0..200).map(|index| send_plaintext(&fixture, &keys, &requests[index % 2]));
    assert_eq!(join_all(statuses).await, [204, 404].repeat(100));
    let reports = Vec::from_iter((1..1000).map(|client| create_report(EPOCH, client)));
    assert_eq!(fixture.post_batch(&reports).await, [204; 999]);
    assert_eq!(fixture.count_accepted_reports(), 1000);
    fixture.wait_for_metric("http_open_connections", 1).await;
}

#[tokio::test]
async fn configuration_is_compressed_for_clients_that_accept_gzip() {
    let (fixture, keys) = start_gateway(&[1], CollectorConfig::default()).await;
    fixture.update_view(|view| {
        let attributes = view.metrics[0].attributes().to_vec();
        let create_metric = |index| Metric::new(format!("metric_{index}"), 50, attributes.clone());
        view.metrics = (0..525).map(create_metric).map(Result::unwrap).collect();
    });
    let fetch_json = async || fixture.get_path("/v1/config").await.bytes().await.unwrap();
    wait_until(async || fetch_json().await.len() > 50_000).await;
    let json = fetch_json().await;

    let url = fixture.build_url("/v1/config");
    let request = fixture
        .client
        .get(&url)
        .header("accept-encoding", "gzip, br");
    let response = request.send().await.unwrap();
    assert!(!response.headers().contains_key("etag"));
    assert!(response.bytes().await.unwrap().len() < json.len() / 10);
    let request = HttpRequest {
        service: Service::Collector,
        url,
        body: None,
    };
    let transport = HttpTransport::from(fixture.client.clone());
    assert_eq!(
        transport.send_request(request.clone()).await.unwrap().body,
        json
    );

    let relay = ObliviousRelay::new("https://relay.invalid", &keys).unwrap();
    let (request, response_key) = relay.encapsulate_request(&request).unwrap();
    let response = post_to_gateway(&fixture, request.body.unwrap()).await;
    let response = HttpResponse {
        status: 200,
        retry_after: None,
        body: response.bytes().await.unwrap().into(),
    };
    assert!(response.body.len() < json.len() / 10);
    assert_eq!(
        response_key.decapsulate_response(response, 0).unwrap().body,
        json
    );
}
