//! Short sessions deliver while randomness replicas hang.

use std::sync::Arc;

use asterism_client::*;
use tokio::time::{sleep, timeout};

use crate::mock::{VALUES, create_config};
use crate::mock_relays::{Fault, MockRelays, create_relay_config};
use crate::uploads::{DAY, SECOND};

const NEW_VALUES: [&str; 2] = ["new", "new"];

async fn create_store_with_sealed_report(
    relays: &Arc<MockRelays>,
    config: ClientConfig,
) -> MemoryStore {
    let store = MemoryStore::default();
    let path = if config.relay_urls.is_empty() {
        "/reports"
    } else {
        "/uploads"
    };
    relays
        .lock()
        .faults
        .extend([(path, Fault::Status(502)); 50]);
    let client = relays.open_client(config, &store);
    client.record("m0", &VALUES).unwrap();
    timeout(5 * SECOND, client.flush()).await.unwrap_err();
    relays.lock().faults.clear();
    store
}

#[tokio::test(start_paused = true)]
async fn one_hanging_replica_does_not_outlast_a_session_without_relays() {
    for index in 0..20 {
        let relays = MockRelays::new();
        relays.lock().replica_delays[index % 2] = 60 * SECOND;
        let client = relays.open_client(create_config(), &MemoryStore::default());
        client.record("m0", &VALUES).unwrap();
        timeout(2 * SECOND, client.flush()).await.unwrap();
        assert_eq!(relays.mock.list_epochs(), [100]);
    }
}

#[tokio::test(start_paused = true)]
async fn hanging_replicas_do_not_delay_a_sealed_report() {
    flush_with_hanging_replicas(create_config).await;
}

#[tokio::test(start_paused = true)]
async fn hanging_replicas_do_not_delay_the_upload_of_a_sealed_report() {
    flush_with_hanging_replicas(create_relay_config).await;
}

async fn flush_with_hanging_replicas(build_config: fn() -> ClientConfig) {
    // In the report's epoch, and in its grace period.
    for offline_duration in [DAY, 6 * DAY + 3600 * SECOND] {
        let relays = MockRelays::new();
        let store = create_store_with_sealed_report(&relays, build_config()).await;
        sleep(offline_duration).await;
        relays.lock().replica_delays = [60 * SECOND; 2];
        let client = relays.open_client(build_config(), &store);
        client.record("m0", &NEW_VALUES).unwrap();
        timeout(3 * SECOND, client.flush()).await.unwrap_err();
        assert_eq!(relays.mock.list_epochs(), [100]);
        assert_eq!(client.count_pending(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_evaluation_does_not_cancel_a_concurrent_upload() {
    let relays = MockRelays::new();
    let store = create_store_with_sealed_report(&relays, create_relay_config()).await;
    relays.lock().uploads.clear();
    relays.lock().replica_delays = [5 * SECOND / 2; 2];
    relays.lock().faults.push_back(("/uploads", Fault::Slow));
    let client = relays.open_client(create_relay_config(), &store);
    client.record("m0", &NEW_VALUES).unwrap();
    assert!(timeout(60 * SECOND, client.run()).await.is_err());
    assert_eq!(relays.mock.list_epochs(), [100, 100]);
    assert_eq!(relays.lock().uploads.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn slow_evaluation_does_not_split_an_upload_of_new_measurements() {
    let relays = MockRelays::new();
    relays.lock().replica_delays = [5 * SECOND; 2];
    let client = relays.open_client(create_relay_config(), &MemoryStore::default());
    client.record("m0", &VALUES).unwrap();
    client.flush().await;
    client.record("m0", &VALUES).unwrap();
    client.record("m1", &NEW_VALUES).unwrap();
    client.flush().await;
    assert_eq!(relays.lock().uploads.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn hanging_concurrent_upload_does_not_move_a_measurement_to_the_next_epoch() {
    let relays = MockRelays::new();
    let store = create_store_with_sealed_report(&relays, create_relay_config()).await;
    relays.lock().replica_delays = [3 * SECOND; 2];
    relays.lock().faults.push_back(("/uploads", Fault::Frozen));
    let client = relays.open_client(create_relay_config(), &store);
    client.record("m0", &NEW_VALUES).unwrap();
    timeout(10 * SECOND, client.flush()).await.unwrap_err();
    drop(client);
    sleep(6 * DAY + 3600 * SECOND).await;
    relays
        .open_client(create_relay_config(), &store)
        .flush()
        .await;
    assert_eq!(relays.mock.list_epochs(), [100, 100]);
}
