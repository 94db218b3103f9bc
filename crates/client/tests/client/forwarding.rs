//! A relay that still serves an epoch whose key is destroyed.

use asterism_client::*;
use tokio::time::{sleep, timeout};

use crate::mock::VALUES;
use crate::mock_relays::Fault;
use crate::uploads::{DAY, SECOND, create_client};

#[tokio::test(start_paused = true)]
async fn destroyed_key_behind_a_relay_is_retried_with_a_backoff() {
    let (relays, client) = create_client();
    sleep(6 * DAY).await;
    relays.lock().features.forwards_evaluations = true;
    relays.lock().configuration_ms = Some(EpochSchedule::default().end_ms(Epoch::new(100)) - 1);
    // A loop without a backoff would keep the paused time from advancing.
    relays.lock().faults = [("evaluate", Fault::Status(410)); 100].into();
    relays
        .lock()
        .faults
        .extend([("evaluate", Fault::Frozen); 9]);
    client.record("m0", &VALUES).unwrap();
    timeout(10 * SECOND, client.flush()).await.unwrap_err();
    let request_count = relays.lock().urls.len();
    assert!(request_count <= 33, "request_count={request_count}");
    relays.lock().configuration_ms = None;
    relays.lock().faults.clear();
    timeout(20 * SECOND, client.flush()).await.unwrap();
    assert_eq!(relays.mock.list_epochs(), [101]);
}

#[tokio::test(start_paused = true)]
async fn relay_that_keeps_answering_503_is_bypassed() {
    let (relays, client) = create_client();
    relays.lock().features.forwards_evaluations = true;
    relays.lock().refuses_evaluations = true;
    client.record("m0", &VALUES).unwrap();
    timeout(5 * SECOND, client.flush()).await.unwrap();
    assert_eq!(relays.mock.list_epochs(), [100]);
}
