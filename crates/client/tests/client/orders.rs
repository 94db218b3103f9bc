//! Metrics with a further attribute order. `orders.test.ts` has the same tests.

use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use asterism_protocol::{Aggregate, Header};

use crate::mock::{DAY_MS, Mock, create_config, open_report};
use crate::mock_relays::{MockRelays, create_relay_config};

/// Returns the metric `usage`, and its order with the attributes swapped.
fn create_metrics(mode: Mode, aggregate: Option<Aggregate>) -> Vec<Metric> {
    let attributes = vec![Attribute::new("engine", 8), Attribute::new("count", 8)];
    let metric = Metric::new("usage", 50, attributes).unwrap();
    let mut metric = metric.with_mode(mode).unwrap();
    if let Some(aggregate) = aggregate {
        metric = metric.with_aggregate(aggregate).unwrap();
    }
    let order = metric.derive_order(&["count", "engine"]).unwrap();
    vec![metric, order]
}

fn open_client(mock: &Arc<Mock>, metrics: &[Metric], store: &MemoryStore) -> Client {
    let mut config = create_config();
    config.metrics = metrics.into();
    mock.open_client(config, store.clone())
}

/// Each expected report has its epoch, its index in `metrics` and its values.
fn assert_reports(mock: &Mock, metrics: &[Metric], expected: &[(u32, usize, [&str; 2])]) {
    let reports = mock.lock().reports.clone();
    assert_eq!(reports.len(), expected.len());
    for row @ &(epoch, index, values) in expected {
        let is_expected = |report: &Vec<u8>| {
            Header::parse(report).unwrap().epoch.number() == epoch
                && open_report(&metrics[index], values, report.clone()).is_some()
        };
        assert!(reports.iter().any(is_expected), "no report is {row:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_call_sends_every_order_in_one_upload() {
    let (relays, metrics) = (MockRelays::new(), create_metrics(Mode::AllValues, None));
    relays.lock().extra_metrics = metrics.clone();
    relays.mock.lock().extra_metrics = metrics.clone();
    let mut config = create_relay_config();
    config.metrics = metrics.iter().rev().cloned().collect();
    let client = relays.open_client(config, &MemoryStore::default());
    let result = client.record(metrics[1].name(), &["3", "maps"]);
    assert!(matches!(result, Err(ClientError::UnknownMetric(_))));
    client.record("usage", &["maps", "3"]).unwrap();
    while client.count_pending() > 0 {
        let delay = client.process_pending().await.next_delay;
        tokio::time::sleep(delay.min(Duration::from_secs(60))).await;
    }
    let expected = [(100, 0, ["maps", "3"]), (100, 1, ["3", "maps"])];
    assert_reports(&relays.mock, &metrics, &expected);
    assert_eq!(relays.lock().uploads.len(), 1);
    assert_eq!(relays.mock.lock().evaluation_sizes.len(), 1);
}

#[tokio::test]
async fn restart_between_the_copy_and_the_delivery_makes_no_second_copy() {
    let (mock, metrics) = (Mock::new(), create_metrics(Mode::AllValues, None));
    mock.lock().extra_metrics = metrics.clone();
    mock.lock().unreachable_pattern = Some("evaluate");
    let store = MemoryStore::default();
    let client = open_client(&mock, &metrics, &store);
    client.record("usage", &["maps", "3"]).unwrap();
    client.process_pending().await;
    assert_eq!(client.count_pending(), 2);
    drop(client);
    mock.lock().unreachable_pattern = None;
    mock.drain_client(&open_client(&mock, &metrics, &store))
        .await;
    let expected = [(100, 0, ["maps", "3"]), (100, 1, ["3", "maps"])];
    assert_reports(&mock, &metrics, &expected);
}

#[tokio::test]
async fn order_that_the_cluster_lacks_delays_nothing() {
    let (mock, metrics) = (Mock::new(), create_metrics(Mode::AllValues, None));
    mock.lock().extra_metrics = metrics[..1].into();
    let client = open_client(&mock, &metrics, &MemoryStore::default());
    client.record("usage", &["maps", "3"]).unwrap();
    mock.drain_client(&client).await;
    assert_reports(&mock, &metrics, &[(100, 0, ["maps", "3"])]);
}

#[tokio::test]
async fn order_added_after_the_single_value_of_an_epoch_gets_no_other_value() {
    let (mock, metrics) = (Mock::new(), create_metrics(Mode::SingleValue, None));
    mock.lock().extra_metrics = metrics.clone();
    let store = MemoryStore::default();
    for (metric_count, count, sleep_ms) in [(1, "1", 0), (2, "2", 7 * DAY_MS), (2, "3", 0)] {
        let client = open_client(&mock, &metrics[..metric_count], &store);
        client.record("usage", &["maps", count]).unwrap();
        mock.drain_client(&client).await;
        mock.advance_time(sleep_ms);
    }
    let expected = [
        (100, 0, ["maps", "1"]),
        (101, 0, ["maps", "3"]),
        (101, 1, ["3", "maps"]),
    ];
    assert_reports(&mock, &metrics, &expected);
}

#[tokio::test]
async fn order_added_during_a_period_gets_the_whole_total() {
    let metrics = create_metrics(Mode::AllValues, Some(Aggregate::Count));
    let (mock, store) = (Mock::new(), MemoryStore::default());
    mock.lock().extra_metrics = metrics.clone();
    for (metric_count, amount) in [(1, 5), (2, 3)] {
        let client = open_client(&mock, &metrics[..metric_count], &store);
        client.add("usage", &["maps"], amount).unwrap();
        mock.drain_client(&client).await;
    }
    mock.advance_time(7 * DAY_MS);
    mock.drain_client(&open_client(&mock, &metrics, &store))
        .await;
    let expected = [(101, 0, ["maps", "8"]), (101, 1, ["8", "maps"])];
    assert_reports(&mock, &metrics, &expected);
}
