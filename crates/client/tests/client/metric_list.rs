//! When a client with mixing relays downloads the cluster's metric list.

use std::sync::Arc;

use asterism_client::*;
use asterism_envelope::CONFIGURATION_PATH;
use parking_lot::Mutex;

use crate::mock::VALUES;
use crate::mock_relays::{Fault, MockRelays, create_relay_config};
use crate::uploads::DAY;

/// A cluster whose list is too long for the first response of a session, and one client's store.
struct Fixture {
    relays: Arc<MockRelays>,
    store: MemoryStore,
    config: ClientConfig,
}

impl Fixture {
    fn new() -> Self {
        let relays = MockRelays::new();
        relays.lock().extra_metrics = (0..20).map(create_extra_metric).collect();
        Self {
            relays,
            store: MemoryStore::default(),
            config: create_relay_config(),
        }
    }

    /// Restarts the client, and flushes one measurement. Returns the number of requests for the
    /// list, and the reasons of the drops.
    async fn run_session(&self, metric_name: &str) -> (usize, Vec<DropReason>) {
        let reasons = Arc::new(Mutex::new(Vec::new()));
        let handler_reasons = reasons.clone();
        let client = (self.relays.open_client(self.config.clone(), &self.store))
            .with_drop_handler(move |drop| handler_reasons.lock().push(drop.reason));
        client.record(metric_name, &VALUES).unwrap();
        tokio::time::timeout(DAY, client.flush()).await.unwrap();
        let request_count = std::mem::take(&mut self.relays.lock().list_request_count);
        (request_count, reasons.lock().clone())
    }

    fn retire_metric(&self, index: usize) {
        (self.relays.lock().retired_metrics).push(self.config.metrics[index].clone());
    }

    fn inject_faults(&self, faults: &[Fault]) {
        (self.relays.lock().faults).extend(faults.iter().map(|&fault| (CONFIGURATION_PATH, fault)));
    }
}

fn create_extra_metric(index: usize) -> Metric {
    let attributes = create_relay_config().metrics[0].attributes().to_vec();
    Metric::new(format!("extra{index}"), 50, attributes).unwrap()
}

#[tokio::test(start_paused = true)]
async fn list_is_downloaded_only_after_a_change_of_the_cluster_or_the_application() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.run_session("m0").await, (1, vec![]));
    let urls = fixture.relays.lock().urls.clone();
    assert_eq!(urls[0], urls[1], "the list comes from the same relay");
    assert_eq!(fixture.run_session("m0").await, (0, vec![]));
    tokio::time::sleep(7 * DAY).await;
    assert_eq!(fixture.run_session("m1").await, (0, vec![]));

    fixture.config.metrics.push(create_extra_metric(0));
    assert_eq!(fixture.run_session("extra0").await, (1, vec![]));
    fixture.retire_metric(0);
    for request_count in [1, 0] {
        let expected = (request_count, vec![DropReason::MetricRetired]);
        assert_eq!(fixture.run_session("m0").await, expected);
    }
    assert_eq!(fixture.relays.mock.lock().reports.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn stored_list_keeps_an_unlisted_metric_from_being_sealed() {
    let mut fixture = Fixture::new();
    fixture.config.metrics.push(create_extra_metric(20));
    assert_eq!(fixture.run_session("m0").await, (1, vec![]));
    let client = (fixture.relays).open_client(fixture.config.clone(), &fixture.store);
    client.record("extra20", &VALUES).unwrap();
    tokio::time::timeout(DAY, client.flush()).await.ok();
    assert_eq!(client.count_pending(), 1);
    assert_eq!(fixture.relays.lock().list_request_count, 0);
}

#[tokio::test(start_paused = true)]
async fn replayed_summary_causes_no_download() {
    let fixture = Fixture::new();
    fixture.retire_metric(0);
    assert_eq!(fixture.run_session("m1").await, (1, vec![]));
    fixture.inject_faults(&[Fault::ReplayedMetricList]);
    let expected = (0, vec![DropReason::MetricRetired]);
    assert_eq!(fixture.run_session("m0").await, expected);
}

#[tokio::test(start_paused = true)]
async fn list_that_is_older_than_its_summary_is_refused() {
    let fixture = Fixture::new();
    fixture.retire_metric(0);
    fixture.inject_faults(&[Fault::None, Fault::ReplayedMetricList]);
    let expected = (2, vec![DropReason::MetricRetired]);
    assert_eq!(fixture.run_session("m0").await, expected);
}

#[tokio::test(start_paused = true)]
async fn unsigned_summary_is_not_trusted() {
    let fixture = Fixture::new();
    fixture.relays.lock().lacks_summary_signature = true;
    for _ in 0..2 {
        assert_eq!(fixture.run_session("m0").await, (1, vec![]));
    }
    assert_eq!(fixture.relays.mock.lock().reports.len(), 2);
}
