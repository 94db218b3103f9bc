//! Every status of the protocol.

use asterism_cluster_api::{IntakeOutcome, Unavailable};
use asterism_protocol::{Epoch, MAX_BATCH_SIZE_BYTES, MAX_REPORT_SIZE_BYTES};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{
    Fixture, GRACE_EPOCH, METRICS, Measurement, assert_problem, create_report, encode_batch,
    wait_until,
};
use crate::mock_cluster::EPOCH;

#[tokio::test]
async fn each_invalid_report_gets_its_status_cause_and_counter() {
    let fixture = Fixture::start();
    let valid = create_report(EPOCH, 0);
    let cases = [
        (vec![], 400, "length", "length is 0 bytes"),
        ([&[2], &valid[1..]].concat(), 400, "version", "version is 2"),
        (
            valid[..314].to_vec(),
            400,
            "length",
            "314 bytes, expected 315",
        ),
        (
            [&valid[..], &[0]].concat(),
            400,
            "length",
            "316 bytes, expected 315",
        ),
        (
            vec![1; MAX_REPORT_SIZE_BYTES],
            422,
            "unknown_metric",
            "0101010101010101",
        ),
        (
            create_report(Epoch::new(0), 0),
            410,
            "epoch_closed",
            "epoch 0 is closed",
        ),
        (
            create_report(Epoch::new(97), 0),
            410,
            "epoch_closed",
            "epoch 97 is closed",
        ),
        (
            create_report(Epoch::new(98), 0),
            410,
            "epoch_closed",
            "epoch 98 is closed",
        ),
        (
            create_report(Epoch::new(101), 0),
            425,
            "epoch_not_started",
            "epoch 101",
        ),
        (
            create_report(Epoch::new(u32::MAX), 0),
            425,
            "epoch_not_started",
            "has not started",
        ),
    ];
    for (report, expected_status, reason, expected_detail) in cases {
        let series = format!("rejected_reports_total{{reason=\"{reason}\"}}");
        let old_count = fixture.read_metric(&series);
        assert_problem(
            fixture.post_body("/v1/reports", report.clone()).await,
            expected_status,
            expected_detail,
        )
        .await;
        let batch = [valid.clone(), report, create_report(GRACE_EPOCH, 0)];
        assert_eq!(
            fixture.post_batch(&batch).await,
            [204, expected_status, 204]
        );
        assert_eq!(fixture.read_metric(&series), old_count + 2);
    }
    for epoch in [EPOCH, GRACE_EPOCH] {
        assert_eq!(
            fixture
                .cluster
                .shards
                .lock_epoch(epoch)
                .sum_counters()
                .accepted,
            1
        );
    }
}

#[tokio::test]
async fn unknown_metric_is_final_only_if_the_view_is_current() {
    let fixture = Fixture::start();
    let report = Measurement::new(2, EPOCH, ["a", "b", "c"]).seal_report(0, 0);
    for (revision_lag, expected) in [(None, 503), (Some(1), 503), (Some(0), 422)] {
        *fixture.cluster.revision_lag.write() = revision_lag;
        assert_eq!(fixture.post_report(report.clone()).await, expected);
        let batch = [report.clone(), create_report(EPOCH, 0)];
        assert_eq!(fixture.post_batch(&batch).await, [expected, 204]);
    }
}

#[tokio::test]
async fn outcome_of_an_intake_applies_to_its_epoch_only() {
    let fixture = Fixture::start();
    let reports = [EPOCH, GRACE_EPOCH, EPOCH].map(|epoch| create_report(epoch, 0));
    for (outcome, expected_status) in [
        (IntakeOutcome::Closed, 410),
        (IntakeOutcome::NotStarted, 425),
        (IntakeOutcome::Unavailable(Unavailable::Timeout), 503),
    ] {
        fixture
            .cluster
            .shards
            .outcomes
            .lock()
            .insert(EPOCH, outcome);
        assert_eq!(
            fixture.post_report(reports[0].clone()).await,
            expected_status
        );
        assert_eq!(
            fixture.post_batch(&reports).await,
            [expected_status, 204, expected_status]
        );
    }
    let response = fixture
        .post_body("/v1/reports/batch", encode_batch(&reports))
        .await;
    assert_eq!(response.headers()["retry-after"], "1");
    let response = fixture
        .post_body("/v1/reports/batch", encode_batch(&reports[..1]))
        .await;
    assert_problem(response, 503, "outcome is unknown").await;
}

#[tokio::test]
async fn broken_or_oversized_bodies_save_nothing() {
    let fixture = Fixture::start();
    let batch = [encode_batch(&[create_report(EPOCH, 0)]), vec![0]].concat();
    assert_problem(
        fixture.post_body("/v1/reports/batch", batch).await,
        400,
        "inside report 1",
    )
    .await;
    for (path, max_bytes) in [
        ("/v1/reports", MAX_REPORT_SIZE_BYTES),
        ("/v1/reports/batch", MAX_BATCH_SIZE_BYTES),
    ] {
        assert_problem(
            fixture.post_body(path, vec![0; max_bytes + 1]).await,
            413,
            &max_bytes.to_string(),
        )
        .await;
    }
    assert!(fixture.post_batch(&[]).await.is_empty());
    assert_eq!(
        fixture.read_metric("rejected_requests_total{reason=\"body_too_large\"}"),
        2
    );
    assert_eq!(fixture.read_metric("intake_bytes_total"), 0);
}

#[tokio::test]
async fn batch_of_the_maximum_size_is_counted_exactly() {
    let fixture = Fixture::start();
    let measurement = Measurement::new(0, EPOCH, ["a", "b", "c"]);
    let report_count = MAX_BATCH_SIZE_BYTES / 317;
    let mut reports: Vec<_> = (0..report_count as u64)
        .map(|client| measurement.seal_report(client, 1))
        .collect();
    reports.push(vec![0; MAX_BATCH_SIZE_BYTES % 317 - 2]);
    assert_eq!(encode_batch(&reports).len(), MAX_BATCH_SIZE_BYTES);
    assert_eq!(
        fixture.post_batch(&reports).await,
        [vec![204; report_count], vec![400]].concat()
    );
    assert_eq!(fixture.count_accepted_reports(), report_count as u64);
}

#[tokio::test]
async fn statuses_follow_the_cluster_view() {
    let fixture = Fixture::start();
    let report = Measurement::new(2, EPOCH, ["a", "b", "c"]).seal_report(0, 0);
    assert_eq!(fixture.post_report(report.clone()).await, 422);
    fixture.update_view(|view| view.metrics = METRICS.to_vec());
    wait_until(async || fixture.post_report(report.clone()).await == 204).await;

    fixture.update_view(|view| view.current_epoch = Epoch::new(102).into());
    wait_until(async || fixture.post_report(create_report(Epoch::new(101), 0)).await == 204).await;
    assert_problem(
        fixture
            .post_body("/v1/reports", create_report(Epoch::new(102), 0))
            .await,
        503,
        "not created",
    )
    .await;

    assert_eq!(fixture.get_path("/healthz").await.status(), 200);
    fixture.update_view(|view| (view.is_ready, view.metrics, view.epochs) = Default::default());
    wait_until(async || fixture.get_path("/healthz").await.status() == 503).await;
    assert_problem(
        fixture.post_body("/v1/reports", report).await,
        503,
        "starting",
    )
    .await;
    assert_problem(fixture.get_path("/v1/config").await, 503, "starting").await;
}

#[tokio::test]
async fn every_method_gets_the_health_and_an_unhealthy_collector_still_accepts_reports() {
    let fixture = Fixture::start();
    let fault = Some(asterism_cluster_api::NodeFault::ResultMissing(EPOCH));
    for (collector_fault, expected) in [(None, 200), (fault, 503)] {
        fixture.update_view(|view| {
            view.health.collector_fault = collector_fault;
            view.health.operator_fault = fault;
        });
        for method in ["GET", "HEAD", "OPTIONS", "POST"] {
            let request = fixture
                .client
                .request(method.parse().unwrap(), fixture.build_url("/healthz"));
            assert_eq!(request.send().await.unwrap().status(), expected, "{method}");
        }
        assert_eq!(fixture.post_report(create_report(EPOCH, 0)).await, 204);
    }
    assert_problem(
        fixture.get_path("/healthz").await,
        503,
        "lacks a result file",
    )
    .await;
}

#[tokio::test]
async fn preflight_succeeds_and_unknown_routes_get_problems() {
    let fixture = Fixture::start();
    let response = fixture
        .client
        .request(reqwest::Method::OPTIONS, fixture.build_url("/v1/reports"))
        .send()
        .await
        .unwrap();
    assert_eq!(response.status(), 204);
    assert_eq!(
        response.headers()["access-control-allow-headers"],
        "content-type"
    );
    assert_problem(fixture.get_path("/v1/reports").await, 405, "POST").await;
    assert_problem(
        fixture.get_path("/.well-known/ohttp-gateway").await,
        404,
        "path",
    )
    .await;
}

#[tokio::test]
async fn mutated_batches_get_a_status_for_each_report_or_400() {
    let fixture = Fixture::start();
    let reports: Vec<_> = (0..4).map(|client| create_report(EPOCH, client)).collect();
    let truncations: Vec<_> = (0..315)
        .map(|length| reports[0][..length].to_vec())
        .collect();
    assert_eq!(fixture.post_batch(&truncations).await, [400; 315]);
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..300 {
        let mut batch = encode_batch(&reports);
        for _ in 0..8 {
            let index = random.random_range(0..batch.len());
            batch[index] = random.random();
        }
        batch.truncate(random.random_range(0..2 * batch.len()));
        let report_count = asterism_protocol::parse_batch(&batch).map(|frames| frames.len());
        let response = fixture.post_body("/v1/reports/batch", batch).await;
        match report_count {
            Ok(report_count) => assert_eq!(response.bytes().await.unwrap().len(), 2 * report_count),
            Err(_) => assert_eq!(response.status(), 400),
        }
    }
}
