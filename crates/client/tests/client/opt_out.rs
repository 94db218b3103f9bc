//! Disabling collection, and enabling it again.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use asterism_client::*;
use asterism_envelope::UPLOAD_PATH;
use async_trait::async_trait;
use tokio::time::{sleep, timeout};

use crate::mock::{DAY_MS, Mock, VALUES, create_config};
use crate::mock_relays::{Fault, MockRelays, create_relay_config};

/// The public key, and then the version, schedule, epoch, flags and empty collections.
const DISABLED_STATE_BYTES: usize = 65 + 32;

#[tokio::test]
async fn disabling_erases_everything_and_stops_requests_across_restarts() {
    let (mock, mut store) = (Mock::new(), MemoryStore::default());
    let client = mock.open_client(create_config(), store.clone());
    mock.lock().report_statuses = [204, 503].into();
    (0..3).for_each(|_| client.record("m0", &VALUES).unwrap());
    client.process_pending().await;
    client.disable().unwrap();
    let state = store.load_state().unwrap().unwrap();
    assert_eq!(state.len(), DISABLED_STATE_BYTES);
    assert!(state.windows(5).all(|bytes| bytes != b"es-MX"));

    let request_count = mock.lock().request_count;
    let client = mock.open_client(create_config(), store.clone());
    assert!(!client.is_enabled());
    client.record("m0", &VALUES).unwrap();
    mock.run_session(&client, 9 * DAY_MS).await;
    assert_eq!(mock.lock().request_count, request_count);
    assert_eq!(store.load_state().unwrap().unwrap(), state);
}

#[tokio::test]
async fn enabling_again_yields_no_second_share() {
    let mock = Mock::new();
    let client = mock.create_client();
    mock.deliver_values(&client, VALUES).await;
    client.disable().unwrap();
    client.enable().unwrap();
    mock.deliver_values(&client, VALUES).await;
    assert_eq!(mock.list_epochs(), [100, 101]);
}

/// Disables the client while its evaluation is in flight.
struct DisablingTransport(Arc<Mock>, OnceLock<Weak<Client>>);

#[async_trait]
impl Transport for DisablingTransport {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, TransportError> {
        if request.url.contains("evaluate") {
            self.1.get().unwrap().upgrade().unwrap().disable()?;
        }
        self.0.send_request(request).await
    }
}

#[tokio::test]
async fn response_that_arrives_after_disabling_is_not_stored() {
    let (mock, mut store) = (Mock::new(), MemoryStore::default());
    let transport = Arc::new(DisablingTransport(mock.clone(), OnceLock::new()));
    let client = Client::open(create_config(), transport.clone(), store.clone()).unwrap();
    let client = Arc::new(client.with_clock(mock.clone()));
    transport.1.set(Arc::downgrade(&client)).unwrap();
    client.record("m0", &VALUES).unwrap();
    client.process_pending().await;
    assert_eq!(mock.lock().evaluation_sizes, [2]);
    let state = store.load_state().unwrap().unwrap();
    assert_eq!(state.len(), DISABLED_STATE_BYTES);
}

#[tokio::test(start_paused = true)]
async fn erased_bulk_store_submits_again_only_in_the_next_epoch() {
    let (mock, mut store) = (Mock::new(), MemoryStore::default());
    let submit_values = async |store| {
        let measurement = Measurement {
            client_id: "1".into(),
            values: VALUES.map(String::from).into(),
        };
        let mut submitter = BulkSubmitter::connect(create_config(), mock.clone(), store).await?;
        submitter.submit("m0", &[measurement]).await
    };
    submit_values(store.clone()).await.unwrap();
    BulkSubmitter::erase_store(store.clone()).unwrap();
    assert!(store.load_state().unwrap().unwrap().len() < 65 + 32);
    assert_eq!(store.load_segment(0).unwrap(), None);
    let result = submit_values(store.clone()).await;
    assert!(matches!(result, Err(ClientError::SecretLost(epoch)) if epoch.number() == 100));
    mock.advance_time(7 * DAY_MS);
    assert_eq!(submit_values(store).await.unwrap(), Epoch::new(101));
}

#[tokio::test(start_paused = true)]
async fn disabling_aborts_the_request_in_flight() {
    let (relays, mut config) = (MockRelays::new(), create_relay_config());
    config.relay_urls.truncate(1);
    relays.lock().faults = [(UPLOAD_PATH, Fault::Frozen)].into();
    let client = relays.open_client(config, &MemoryStore::default());
    client.record("m0", &VALUES).unwrap();
    let disable_client = async {
        sleep(Duration::from_secs(1)).await;
        client.disable().unwrap();
    };
    let flush = timeout(Duration::from_secs(2), client.flush());
    tokio::join!(flush, disable_client).0.unwrap();
}
