//! Nothing that the client tells the application depends on a private metric's secret sample.

use std::collections::BTreeSet;

use asterism_client::*;
use asterism_envelope::UPLOAD_PATH;
use tokio::time::sleep;

use crate::mock::{VALUES, create_config, create_config_with_mode};
use crate::mock_relays::{Fault, MockRelays, create_relay_config};
use crate::uploads::{DAY, SECOND};

/// Both outcomes of the draw occur among this many profiles, but for 1 run in 10^9.
const PROFILE_COUNT: usize = 200;

/// Runs new profiles on each of `days` from the recording, and asserts that all observe the same.
/// Returns the number of delivered reports.
async fn compare_profiles(mut config: ClientConfig, faults: &[Fault], days: &[u32]) -> usize {
    config.metrics = create_config_with_mode(Mode::DifferentiallyPrivate).metrics;
    let (mut histories, mut report_count) = (BTreeSet::new(), 0);
    for _ in 0..PROFILE_COUNT {
        let (relays, store) = (MockRelays::new(), MemoryStore::default());
        relays.mock.lock().mode = Mode::DifferentiallyPrivate;
        (relays.lock().faults).extend(faults.iter().map(|&fault| (UPLOAD_PATH, fault)));
        (relays
            .open_client(config.clone(), &store)
            .record("m0", &VALUES))
        .unwrap();
        let (start_time, mut history) = (tokio::time::Instant::now(), Vec::new());
        for &day in days {
            tokio::time::sleep_until(start_time + day * DAY).await;
            let (sender, drops) = std::sync::mpsc::channel();
            let client = (relays.open_client(config.clone(), &store))
                .with_drop_handler(move |drop| sender.send(drop.reason).unwrap());
            for _ in 0..2 {
                let progress = client.process_pending().await;
                history.push(format!(
                    "acknowledged_count={}, has_error={}, pending_count={}, drops={:?}",
                    progress.acknowledged_count,
                    progress.last_error.is_some(),
                    client.count_pending(),
                    Vec::from_iter(drops.try_iter())
                ));
                sleep(3 * SECOND).await;
            }
        }
        histories.insert(history);
        report_count += relays.mock.lock().reports.len();
    }
    assert_eq!(histories.len(), 1, "{histories:#?}");
    report_count
}

#[tokio::test(start_paused = true)]
async fn acknowledgements_do_not_disclose_the_sample() {
    for config in [create_config(), create_relay_config()] {
        let report_count = compare_profiles(config, &[], &[0]).await;
        assert!((1..PROFILE_COUNT / 2).contains(&report_count));
    }
}

#[tokio::test(start_paused = true)]
async fn failed_upload_does_not_disclose_the_sample() {
    let faults = [Fault::Refusal(503); 3];
    assert!(compare_profiles(create_relay_config(), &faults, &[0, 1]).await > 0);
    assert_eq!(
        compare_profiles(create_relay_config(), &faults, &[0, 8]).await,
        0
    );
}

#[tokio::test(start_paused = true)]
async fn held_measurement_does_not_disclose_the_sample() {
    let config = ClientConfig {
        hold_until_key_destroyed: true,
        ..create_relay_config()
    };
    assert!(compare_profiles(config.clone(), &[], &[0, 6]).await > 0);
    assert_eq!(compare_profiles(config, &[], &[0, 8]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn upload_size_does_not_disclose_the_sample_of_a_wide_metric() {
    let create_metric = |name| Metric::new(name, 50, vec![Attribute::new("url", 1200)]).unwrap();
    let private_metric = create_metric("private").with_mode(Mode::DifferentiallyPrivate);
    let wide_metrics = vec![create_metric("plain"), private_metric.unwrap()];
    let mut config = create_relay_config();
    config.metrics.extend(wide_metrics.clone());
    let (mut shapes, mut report_counts) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..PROFILE_COUNT {
        let relays = MockRelays::new();
        relays.lock().extra_metrics = wide_metrics.clone();
        let client = relays.open_client(config.clone(), &MemoryStore::default());
        for metric in &wide_metrics {
            client.record(metric.name(), &["a"]).unwrap();
        }
        client.flush().await;
        shapes.insert(relays.list_upload_shapes());
        report_counts.insert(relays.mock.lock().reports.len());
    }
    assert_eq!(report_counts, BTreeSet::from([1, 2]));
    assert_eq!(shapes.len(), 1, "{shapes:?}");
}

#[tokio::test(start_paused = true)]
async fn split_upload_does_not_disclose_the_sample() {
    let create_metric = |index| {
        let metric = Metric::new(format!("wide{index}"), 50, vec![Attribute::new("url", 600)]);
        (metric.unwrap().with_mode(Mode::DifferentiallyPrivate)).unwrap()
    };
    let mut config = create_relay_config();
    config.metrics = (0..32).map(create_metric).collect();
    for _ in 0..10 {
        let relays = MockRelays::new();
        relays.lock().extra_metrics = config.metrics.clone();
        // Two unknown outcomes split the upload. Only its first half then gets a receipt.
        let faults = [Fault::Status(502), Fault::Status(502), Fault::Slow];
        let faults = faults.into_iter().chain([Fault::Refusal(503); 3]);
        (relays.lock().faults).extend(faults.map(|fault| (UPLOAD_PATH, fault)));
        let client = relays.open_client(config.clone(), &MemoryStore::default());
        for metric in &config.metrics {
            client.record(metric.name(), &["a"]).unwrap();
        }
        let mut acknowledged_counts = Vec::new();
        while client.count_pending() > 0 {
            let progress = client.process_pending().await;
            acknowledged_counts.push(progress.acknowledged_count);
            sleep(progress.next_delay).await;
        }
        acknowledged_counts.retain(|&count| count > 0);
        assert_eq!(acknowledged_counts, [16, 16]);
    }
}
