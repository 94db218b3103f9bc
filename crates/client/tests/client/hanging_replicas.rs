//! Short sessions with a sealed report, while randomness replicas are slow or hang.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use tokio::time::{sleep, timeout};

use crate::mock::{VALUES, create_config, create_config_with_mode};
use crate::mock_relays::{Fault, MockRelays, create_relay_config};
use crate::uploads::{DAY, SECOND};

const NEW_VALUES: [&str; 2] = ["new", "new"];

/// A store with a sealed report of `m0`, whose attempts had an unknown outcome.
struct Profile {
    relays: Arc<MockRelays>,
    config: ClientConfig,
    store: MemoryStore,
    report_path: &'static str,
}

impl Profile {
    async fn create(has_relays: bool, mode: Mode) -> Self {
        let (mut config, report_path) = match has_relays {
            true => (create_relay_config(), "/uploads"),
            false => (create_config(), "/reports"),
        };
        config.metrics = create_config_with_mode(mode).metrics;
        let (relays, store) = (MockRelays::new(), MemoryStore::default());
        relays.mock.lock().mode = mode;
        relays.lock().faults = [(report_path, Fault::Status(502)); 50].into();
        let client = relays.open_client(config.clone(), &store);
        client.record("m0", &VALUES).unwrap();
        timeout(SECOND / 4, client.flush()).await.unwrap_err();
        relays.lock().faults.clear();
        // A new process then finds the report due.
        sleep(3600 * SECOND).await;
        config.max_send_delay = if has_relays {
            Duration::MAX
        } else {
            600 * SECOND
        };
        Self {
            relays,
            config,
            store,
            report_path,
        }
    }

    fn open_client(&self) -> Client {
        self.relays.open_client(self.config.clone(), &self.store)
    }

    /// Records a value of `m1`, and runs for `duration` with replicas that take `replica_delay`.
    async fn run_session(&self, replica_delay: Duration, duration: Duration) {
        self.relays.lock().replica_delays = [replica_delay; 2];
        let client = self.open_client();
        client.record("m1", &NEW_VALUES).unwrap();
        timeout(duration, client.run()).await.unwrap_err();
        self.relays.lock().replica_delays = Default::default();
    }

    /// The epoch's key is destroyed by then, so only measurements with randomness count in it.
    async fn flush_in_grace_period(&self) {
        self.relays.lock().faults.clear();
        sleep(6 * DAY).await;
        timeout(DAY, self.open_client().flush()).await.unwrap();
    }
}

async fn assert_delivery_with_hanging_replicas(has_relays: bool) {
    let profile = Profile::create(has_relays, Mode::AllValues).await;
    profile.run_session(60 * SECOND, 10 * SECOND).await;
    let epochs = profile.relays.mock.list_epochs();
    assert!(!epochs.is_empty(), "the sealed report waited");
    assert_eq!(epochs, [100]);
}

#[tokio::test(start_paused = true)]
async fn hanging_replica_does_not_delay_a_sealed_report() {
    assert_delivery_with_hanging_replicas(false).await;
}

#[tokio::test(start_paused = true)]
async fn hanging_replicas_do_not_delay_an_upload_to_a_relay() {
    assert_delivery_with_hanging_replicas(true).await;
}

#[tokio::test(start_paused = true)]
async fn sealed_report_does_not_abort_a_slow_replica_request() {
    // Without relays, the request for the keys precedes the evaluation.
    for (has_relays, duration) in [(false, 14 * SECOND), (true, 8 * SECOND)] {
        let profile = Profile::create(has_relays, Mode::AllValues).await;
        profile.run_session(6 * SECOND, duration).await;
        profile.flush_in_grace_period().await;
        assert_eq!(
            profile.relays.mock.list_epochs(),
            [100, 100],
            "{has_relays}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn hanging_report_does_not_expire_a_single_value_behind_slow_replicas() {
    for has_relays in [false, true] {
        let profile = Profile::create(has_relays, Mode::SingleValue).await;
        profile.relays.lock().faults = [(profile.report_path, Fault::Frozen)].into();
        profile.run_session(6 * SECOND, 15 * SECOND).await;
        profile.flush_in_grace_period().await;
        assert_eq!(
            profile.relays.mock.list_epochs(),
            [100, 100],
            "{has_relays}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn failing_reports_do_not_starve_a_slow_preparation() {
    for has_relays in [false, true] {
        let profile = Profile::create(has_relays, Mode::AllValues).await;
        profile.relays.lock().faults = [(profile.report_path, Fault::Status(502)); 50].into();
        profile.run_session(6 * SECOND, 18 * SECOND).await;
        profile.flush_in_grace_period().await;
        assert_eq!(
            profile.relays.mock.list_epochs(),
            [100, 100],
            "{has_relays}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn hanging_forwarding_does_not_repeat_an_upload_at_a_second_relay() {
    for _ in 0..16 {
        let profile = Profile::create(true, Mode::AllValues).await;
        profile.relays.lock().features.forwards_evaluations = true;
        profile.relays.lock().faults = [("/evaluate", Fault::Frozen)].into();
        profile.run_session(6 * SECOND, 10 * SECOND).await;
        let uploads = &profile.relays.lock().uploads;
        assert_eq!(uploads.len(), 3);
        assert_eq!(uploads[0].0, uploads[1].0);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_evaluation_does_not_split_an_upload_of_new_measurements() {
    let relays = MockRelays::new();
    relays.lock().replica_delays = [6 * SECOND; 2];
    let client = relays.open_client(create_relay_config(), &MemoryStore::default());
    client.record("m0", &VALUES).unwrap();
    client.flush().await;
    client.record("m0", &VALUES).unwrap();
    client.record("m1", &NEW_VALUES).unwrap();
    client.flush().await;
    assert_eq!(relays.lock().uploads.len(), 2);
}

/// A replica sees the client's address, and a collector must not be able to match its times.
#[tokio::test(start_paused = true)]
async fn report_follows_a_hanging_replica_request_at_a_random_time() {
    let mut delays = BTreeSet::new();
    for _ in 0..24 {
        let profile = Profile::create(false, Mode::AllValues).await;
        let first_index = profile.relays.lock().urls.len();
        profile.run_session(60 * SECOND, 10 * SECOND).await;
        let state = profile.relays.lock();
        let (urls, times) = (
            &state.urls[first_index..],
            &state.request_times[first_index..],
        );
        assert!(
            matches!(urls, [keys, report] if keys.ends_with("/keys") && report.ends_with("/reports"))
        );
        delays.insert(times[1] - times[0]);
    }
    let (shortest, longest) = (*delays.first().unwrap(), *delays.last().unwrap());
    assert!(
        shortest >= 2 * SECOND && longest - shortest > SECOND,
        "{delays:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn reports_keep_their_random_delays_while_replicas_hang() {
    let (relays, store, mut config) = (MockRelays::new(), MemoryStore::default(), create_config());
    config.max_send_delay = 600 * SECOND;
    let client = relays.open_client(config.clone(), &store);
    for metric in &config.metrics {
        client.record(metric.name(), &VALUES).unwrap();
    }
    client.process_pending().await;
    relays.lock().replica_delays = [60 * SECOND; 2];
    let client = relays.open_client(config, &store);
    timeout(700 * SECOND, client.flush()).await.unwrap();
    let times_ms = Vec::from_iter(relays.mock.lock().attempts.iter().map(|(ms, _)| *ms));
    let gaps_ms = Vec::from_iter(times_ms.windows(2).map(|pair| pair[1] - pair[0]));
    // With independent delays, a gap is below 150 ms with a probability of 0.6%.
    assert!(
        gaps_ms.iter().filter(|&&ms| ms < 150).count() <= 5,
        "{gaps_ms:?}"
    );
    assert!(BTreeSet::from_iter(&gaps_ms).len() >= 20, "{gaps_ms:?}");
}

#[tokio::test(start_paused = true)]
async fn late_answer_for_a_dropped_report_removes_no_other_measurement() {
    let profile = Profile::create(false, Mode::AllValues).await;
    sleep(14 * DAY).await;
    // The report is still in flight when the announcement closes its epoch.
    profile.relays.lock().replica_delays = [6 * SECOND; 2];
    profile.relays.lock().faults = [("/reports", Fault::LateAcknowledgement)].into();
    let client = profile.open_client();
    client.record("m0", &NEW_VALUES).unwrap();
    timeout(DAY, client.flush()).await.unwrap();
    assert_eq!(profile.relays.mock.list_epochs(), [102]);
}

#[tokio::test(start_paused = true)]
async fn slow_replica_does_not_get_a_measurement_sealed_in_a_closed_epoch() {
    let (relays, store, mut config) = (MockRelays::new(), MemoryStore::default(), create_config());
    config.max_send_delay = 600 * SECOND;
    sleep(5 * DAY).await;
    let client = relays.open_client(config.clone(), &store);
    client.record("m0", &VALUES).unwrap();
    client.process_pending().await;
    sleep(3 * DAY).await;
    relays.lock().replica_delays = [6 * SECOND; 2];
    timeout(DAY, relays.open_client(config, &store).flush())
        .await
        .unwrap();
    assert_eq!(relays.mock.list_epochs(), [101]);
}
