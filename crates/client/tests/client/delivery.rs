//! Shares, randomness, delays and retries within one epoch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use asterism_http::{
    Listener, ListenerConfig, OCTET_STREAM, Request, build_response, read_body, service_fn,
};
use tokio_util::sync::CancellationToken;

use crate::mock::{DAY_MS, Mock, VALUES, create_config};

#[tokio::test]
async fn share_is_sent_once_per_tag_and_randomness_once_per_prefix_across_restarts() {
    let (mock, store) = (Mock::new(), MemoryStore::default());
    for values in [VALUES, VALUES, ["8-30d", "de"], VALUES] {
        mock.deliver_values(&mock.open_client(create_config(), store.clone()), values)
            .await;
        mock.advance_time(DAY_MS);
    }
    assert_eq!(
        mock.extract_share_flags(VALUES),
        [[true; 2], [false; 2], [false; 2]]
    );
    assert_eq!(mock.extract_share_flags(["8-30d", "de"]), [[false, true]]);
    assert_eq!(mock.lock().evaluation_sizes, [2, 1]);
}

#[tokio::test]
async fn prefixes_are_batched_up_to_1023() {
    let mock = Mock::new();
    let client = mock.create_client();
    for index in 0..513 {
        client
            .record(&format!("m{}", index % 25), &[&index.to_string(), ""])
            .unwrap();
    }
    assert_eq!(client.process_pending().await.acknowledged_count, 513);
    assert_eq!(mock.lock().evaluation_sizes, [1023, 3]);
}

#[tokio::test]
async fn retries_have_identical_bytes_back_off_and_block_the_next_report() {
    let mock = Mock::new();
    mock.lock().report_statuses = [503, 0, 425, 422, 500, 200].into();
    let client = mock.create_client();
    client.record("m0", &VALUES).unwrap();
    mock.deliver_values(&client, VALUES).await;

    let (times_ms, reports): (Vec<_>, Vec<_>) = mock.lock().attempts.iter().cloned().unzip();
    assert_eq!(reports.len(), 8);
    assert!(reports[..7].iter().all(|report| *report == reports[0]));
    assert!(times_ms[1] - times_ms[0] >= 20_000, "Retry-After is 20 s");
    assert!((16_000..=32_000).contains(&(times_ms[6] - times_ms[5])));
    assert_eq!(mock.extract_share_flags(VALUES), [[true; 2], [false; 2]]);
}

#[tokio::test]
async fn dropped_report_releases_only_its_own_shares() {
    let mock = Mock::new();
    mock.lock().report_statuses = [204, 400].into();
    let client = mock.create_client();
    for values in [["8-30d", "de"], VALUES, VALUES] {
        mock.deliver_values(&client, values).await;
    }
    assert_eq!(mock.extract_share_flags(VALUES), [[false, true]]);
}

#[tokio::test]
async fn reports_are_spread_in_time_even_after_a_suspension() {
    for suspension_ms in [0, DAY_MS] {
        let mock = Mock::new();
        let config = ClientConfig {
            max_send_delay: Duration::from_secs(600),
            ..create_config()
        };
        let client = mock.open_client(config, MemoryStore::default());
        (0..25).for_each(|index| client.record(&format!("m{index}"), &VALUES).unwrap());
        client.process_pending().await;
        mock.advance_time(suspension_ms);
        let deadline_ms = mock.lock().true_ms + 600_000;
        mock.drain_client(&client).await;
        let times_ms: BTreeSet<_> = mock
            .lock()
            .attempts
            .iter()
            .map(|(time_ms, _)| *time_ms)
            .collect();
        assert!(
            times_ms.len() >= 20 && times_ms.last().unwrap() <= &deadline_ms,
            "{times_ms:?}"
        );
    }
}

#[tokio::test]
async fn unverifiable_randomness_is_never_used() {
    for (key_seeds, expected_error) in [
        ([1, 0, 0], "does not verify"),
        ([1, 1, 0], "do not agree"),
        ([1, 1, 1], "pinned"),
    ] {
        let mock = Mock::new();
        let client = mock.create_client();
        mock.deliver_values(&client, ["", ""]).await;
        mock.advance_time(DAY_MS);
        mock.lock().key_seeds = key_seeds;
        client.record("m0", &VALUES).unwrap();
        let error = client.process_pending().await.last_error.unwrap();
        assert!(error.to_string().contains(expected_error), "{error}");
        assert_eq!(mock.lock().attempts.len(), 1);

        mock.lock().key_seeds = [0; 3];
        mock.lock().evaluation_statuses = [425, 429, 503].into();
        mock.drain_client(&client).await;
        assert_eq!(mock.extract_share_flags(VALUES), [[true; 2]]);
    }
}

#[tokio::test]
async fn delivery_survives_one_failed_server_of_each_service() {
    let mock = Mock::new();
    let client = mock.create_client();
    for pattern in ["-1.", "-2."] {
        mock.lock().unreachable_pattern = Some(pattern);
        mock.deliver_values(&client, [pattern, ""]).await;
    }
    assert_eq!(mock.list_epochs(), [100; 2]);
}

#[tokio::test]
async fn retry_does_not_need_the_randomness_service() {
    let mock = Mock::new();
    mock.lock().report_statuses = [503].into();
    let client = mock.create_client();
    client.record("m0", &VALUES).unwrap();
    client.process_pending().await;
    mock.lock().unreachable_pattern = Some("randomness");
    mock.advance_time(DAY_MS);
    assert_eq!(client.process_pending().await.acknowledged_count, 1);
}

#[test]
fn invalid_measurements_and_a_full_queue_are_refused() {
    let config = ClientConfig {
        max_pending_count: 1,
        ..create_config()
    };
    let client = Mock::new().open_client(config, MemoryStore::default());
    assert!(matches!(
        client.record("absent", &VALUES),
        Err(ClientError::UnknownMetric(_))
    ));
    assert!(matches!(
        client.record("m0", &["a"]),
        Err(ClientError::Value(_))
    ));
    let error = client.record("m0", &["", "123456789"]).unwrap_err();
    assert!(!format!("{error} {error:?}").contains("123456789"));
    client.record("m0", &["", "12345678"]).unwrap();
    assert!(matches!(
        client.record("m0", &VALUES),
        Err(ClientError::QueueFull(1))
    ));
}

#[test]
fn threshold_below_50_needs_an_explicit_minimum() {
    let mut config = create_config();
    config
        .metrics
        .push(Metric::new("rare", 49, vec![Attribute::new("value", 8)]).unwrap());
    assert!(Client::open(config.clone(), Mock::new(), MemoryStore::default()).is_err());
    config.minimum_threshold = 49;
    assert!(Client::open(config, Mock::new(), MemoryStore::default()).is_ok());
}

#[tokio::test]
async fn background_task_delivers_over_http() {
    let mock = Mock::new();
    let listener = Listener::bind(&ListenerConfig::new("127.0.0.1:0")).unwrap();
    let config = ClientConfig {
        collector_urls: vec![listener.url()],
        randomness_urls: vec![listener.url()],
        ..create_config()
    };
    let server = mock.clone();
    let service = service_fn(move |request: Request| {
        let (server, url) = (server.clone(), request.uri().to_string());
        async move {
            let body = Some(read_body(request.into_body(), 1 << 20).await?.to_vec());
            let answer = server
                .send_request(HttpRequest {
                    service: Service::Collector,
                    url,
                    body,
                })
                .await?;
            let mut response = build_response(OCTET_STREAM, answer.body);
            *response.status_mut() = answer.status.try_into()?;
            Ok::<_, TransportError>(response)
        }
    });
    let shutdown = CancellationToken::new();
    let client = Client::open(
        config,
        Arc::new(HttpTransport::new().unwrap()),
        MemoryStore::default(),
    )
    .unwrap();
    client.record("m0", &VALUES).unwrap();
    let flush = async {
        let task = tokio::spawn(async move { client.flush().await });
        tokio::time::timeout(Duration::from_secs(30), task)
            .await
            .unwrap()
            .unwrap();
        shutdown.cancel();
    };
    tokio::join!(listener.serve(|_| service.clone(), shutdown.clone()), flush)
        .0
        .unwrap();
    assert_eq!(mock.extract_share_flags(VALUES), [[true; 2]]);
}

#[tokio::test]
async fn unregistered_metric_does_not_block_another() {
    let (mock, mut config) = (Mock::new(), create_config());
    config.max_pending_count = 2;
    mock.lock().unregistered_metric = Some(config.metrics[1].clone());
    let client = mock.open_client(config, MemoryStore::default());
    (0..2).for_each(|_| client.record("m1", &VALUES).unwrap());
    client.record("m0", &VALUES).unwrap();
    let progress = client.process_pending().await;
    assert_eq!(progress.acknowledged_count, 1);
    assert!(progress.last_error.unwrap().to_string().contains("m1"));
    assert_eq!(mock.lock().attempts.len(), 1);
}

#[tokio::test]
async fn rate_limited_backlog_of_one_metric_does_not_block_another() {
    let mock = Mock::new();
    mock.lock().evaluation_statuses = [200, 429].into();
    let client = mock.create_client();
    for index in 0..520 {
        client.record("m1", &[&index.to_string(), ""]).unwrap();
    }
    client.record("m0", &VALUES).unwrap();
    client.process_pending().await;
    assert_eq!(mock.extract_share_flags(VALUES), [[true; 2]]);
}

#[tokio::test]
async fn refusal_by_a_proxy_drops_no_report() {
    let mock = Mock::new();
    mock.lock().proxy_statuses = [400, 410, 413, 422].into();
    mock.deliver_values(&mock.create_client(), VALUES).await;
    assert_eq!(mock.list_epochs(), [100]);
}

#[tokio::test]
async fn retry_after_pauses_every_metric() {
    let mock = Mock::new();
    mock.lock().proxy_statuses = [429].into();
    let client = mock.create_client();
    (0..5).for_each(|index| client.record(&format!("m{index}"), &VALUES).unwrap());
    let resume_ms = mock.lock().true_ms + 20_000;
    mock.drain_client(&client).await;
    let attempts = &mock.lock().attempts;
    assert_eq!(attempts.len(), 5);
    assert!(attempts.iter().all(|(time_ms, _)| *time_ms >= resume_ms));
}

#[tokio::test]
async fn ten_second_sessions_deliver_every_report() {
    let (mock, store) = (Mock::new(), MemoryStore::default());
    let config = ClientConfig {
        max_send_delay: Duration::from_secs(600),
        ..create_config()
    };
    for day_index in 0..12 {
        let client = mock.open_client(config.clone(), store.clone());
        if day_index < 7 {
            (0..25).for_each(|index| client.record(&format!("m{index}"), &VALUES).unwrap());
        }
        mock.run_session(&client, 10_000).await;
        mock.advance_time(DAY_MS - 10_000);
    }
    assert_eq!(mock.lock().reports.len(), 175);
}

#[tokio::test]
async fn delays_of_one_metric_do_not_add_up() {
    let (mock, mut config) = (Mock::new(), create_config());
    config.max_send_delay = Duration::from_secs(600);
    let client = mock.open_client(config, MemoryStore::default());
    let start_ms = mock.lock().true_ms;
    (0..30).for_each(|_| client.record("m0", &VALUES).unwrap());
    mock.drain_client(&client).await;
    let times_ms = Vec::from_iter(mock.lock().attempts.iter().map(|(ms, _)| ms - start_ms));
    // Two reports that draw the same millisecond cause one more draw.
    assert!(times_ms[27] <= 600_000, "{times_ms:?}");
    assert!(times_ms[27] - times_ms[0] > 120_000, "{times_ms:?}");
    assert_eq!(mock.extract_share_flags(VALUES)[0], [true; 2]);
}
