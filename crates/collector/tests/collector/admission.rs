//! Overload, accumulation and shutdown.

use std::time::Duration;

use asterism_cluster_api::{IntakeOutcome, Unavailable};
use asterism_collector::CollectorConfig;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{
    Fixture, GRACE_EPOCH, assert_problem, create_report, encode_batch, wait_until,
};
use crate::mock_cluster::EPOCH;

fn start_with_minimum_memory() -> Fixture {
    Fixture::start_with_config(CollectorConfig {
        request_memory_mib: 8,
        ..CollectorConfig::default()
    })
}

#[tokio::test]
async fn backpressure_refuses_before_anything_is_submitted() {
    let fixture = Fixture::start();
    let report = create_report(EPOCH, 0);
    *fixture.cluster.backpressure.write() = Some(Unavailable::DiskFull);
    assert_problem(
        fixture.post_body("/v1/reports", report.clone()).await,
        503,
        "disk",
    )
    .await;
    let batch = encode_batch(&vec![report.clone(); 10_000]);
    assert_problem(
        fixture.post_body("/v1/reports/batch", batch).await,
        503,
        "disk",
    )
    .await;
    assert_eq!(
        fixture.read_metric("rejected_requests_total{reason=\"disk_full\"}"),
        2
    );
    assert_eq!(fixture.read_metric("intake_bytes_total"), 0);
    *fixture.cluster.backpressure.write() = None;
    assert_eq!(fixture.post_report(report).await, 204);
}

#[tokio::test]
async fn uncommitted_intakes_of_disconnected_clients_hold_memory_until_their_outcome() {
    let fixture = start_with_minimum_memory();
    // Each report is held twice, in the intake and as received.
    let batch = encode_batch(&vec![create_report(EPOCH, 0); 5000]);
    fixture.cluster.shards.is_paused.send_replace(true);
    let request = tokio::spawn(fixture.post_body("/v1/reports/batch", batch.clone()));
    fixture
        .wait_for_metric("key_cache_misses_total", 5000)
        .await;
    request.abort();
    assert_problem(
        fixture.post_body("/v1/reports/batch", batch.clone()).await,
        503,
        "request_memory_mib",
    )
    .await;

    let single_report = tokio::spawn(fixture.post_report(create_report(EPOCH, 1)));
    fixture
        .wait_for_metric("key_cache_misses_total", 5001)
        .await;
    fixture.cluster.shards.is_paused.send_replace(false);
    assert_eq!(single_report.await.unwrap(), 204);
    fixture
        .wait_for_metric("acknowledged_reports_total", 5001)
        .await;
    assert_eq!(
        fixture.post_body("/v1/reports/batch", batch).await.status(),
        200
    );
}

#[tokio::test]
async fn stalled_uploads_do_not_reserve_their_declared_length() {
    let fixture = start_with_minimum_memory();
    let mut streams = Vec::new();
    for _ in 0..16 {
        let mut stream = TcpStream::connect(fixture.collector.local_address())
            .await
            .unwrap();
        stream
            .write_all(
                b"POST /v1/reports/batch HTTP/1.1\r\nhost: a\r\ncontent-length: 4000000\r\n\r\nx",
            )
            .await
            .unwrap();
        streams.push(stream);
    }
    assert_eq!(
        fixture
            .post_batch(&vec![create_report(EPOCH, 0); 10_000])
            .await,
        [204; 10_000]
    );
}

#[tokio::test]
async fn chunked_report_is_accepted() {
    let fixture = Fixture::start();
    let mut request =
        b"POST /v1/reports HTTP/1.1\r\nhost: a\r\ntransfer-encoding: chunked\r\nconnection: close\r\n\r\n"
            .to_vec();
    for chunk in create_report(EPOCH, 0).chunks(5) {
        request.extend([b"5\r\n", chunk, b"\r\n"].concat());
    }
    request.extend(b"0\r\n\r\n");
    let mut stream = TcpStream::connect(fixture.collector.local_address())
        .await
        .unwrap();
    stream.write_all(&request).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 204"), "{response}");
}

#[tokio::test]
async fn interrupted_transfer_is_retryable() {
    let fixture = Fixture::start();
    let mut stream = TcpStream::connect(fixture.collector.local_address())
        .await
        .unwrap();
    stream
        .write_all(b"POST /v1/reports HTTP/1.1\r\nhost: a\r\ncontent-length: 315\r\n\r\nx")
        .await
        .unwrap();
    stream.shutdown().await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 503"), "{response}");
}

#[tokio::test]
async fn concurrent_reports_get_their_own_statuses() {
    let fixture = Fixture::start();
    fixture
        .cluster
        .shards
        .outcomes
        .lock()
        .insert(GRACE_EPOCH, IntakeOutcome::Closed);
    let requests = (0..90).map(|client| {
        fixture.post_report(match client % 3 {
            0 => create_report(EPOCH, client),
            1 => create_report(GRACE_EPOCH, client),
            _ => vec![1],
        })
    });
    assert_eq!(join_all(requests).await, [204, 410, 400].repeat(30));
    for name in ["rejected_requests", "rejected_reports"] {
        assert_eq!(
            fixture.read_metric(&format!("{name}_total{{reason=\"epoch_closed\"}}")),
            30
        );
    }
}

#[tokio::test]
async fn intakes_are_at_least_the_flush_interval_apart() {
    let fixture = Fixture::start_with_config(CollectorConfig {
        flush_interval_ms: 200,
        ..CollectorConfig::default()
    });
    let start = std::time::Instant::now();
    let statuses =
        join_all((0..100).map(|client| fixture.post_report(create_report(EPOCH, client)))).await;
    assert_eq!(statuses, [204; 100]);
    let max_intake_count = 1 + start.elapsed().as_millis() as u64 / 200;
    assert!((1..=max_intake_count).contains(&fixture.read_metric("intake_duration_seconds_count")));
    assert_eq!(fixture.count_accepted_reports(), 100);
}

#[tokio::test]
async fn acknowledgement_and_shutdown_wait_for_the_commit() {
    let fixture = Fixture::start();
    fixture.cluster.shards.is_paused.send_replace(true);
    let request = tokio::spawn(fixture.post_report(create_report(EPOCH, 0)));
    wait_until(async || fixture.read_metric("intake_bytes_total") > 0).await;
    fixture.shutdown.cancel();
    let stopped = tokio::spawn(fixture.collector.wait_until_stopped());
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(!request.is_finished() && !stopped.is_finished());
    fixture.cluster.shards.is_paused.send_replace(false);
    assert_eq!(request.await.unwrap(), 204);
    stopped.await.unwrap().unwrap();
}
