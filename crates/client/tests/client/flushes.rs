//! A flush ends as soon as nothing is pending, whatever else happens meanwhile.

use asterism_client::*;
use asterism_client_core::{Action, ClientCore, StoredState};
use asterism_envelope::UPLOAD_PATH;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::{sleep, timeout};

use crate::mock::{VALUES, create_config};
use crate::mock_relays::{Fault, MockRelays, create_relay_config};
use crate::uploads::{SECOND, create_client};

#[tokio::test(start_paused = true)]
async fn flush_uploads_a_measurement_that_is_recorded_during_its_upload() {
    for is_running in [false, true] {
        let (relays, client) = create_client();
        relays.lock().faults = [(UPLOAD_PATH, Fault::Slow)].into();
        client.record("m0", &VALUES).unwrap();
        let run_application = async {
            sleep(SECOND / 2).await;
            client.record("m1", &VALUES).unwrap();
            if is_running {
                timeout(20 * SECOND, client.run()).await.unwrap_err();
            }
        };
        let (result, ()) = tokio::join!(timeout(2 * SECOND, client.flush()), run_application);
        result.unwrap();
        assert_eq!(relays.mock.lock().reports.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn opt_out_ends_a_waiting_flush_beside_a_running_client() {
    let (relays, mut config) = (MockRelays::new(), create_config());
    config.hold_until_key_destroyed = true;
    let client = relays.open_client(config, &MemoryStore::default());
    client.record("m0", &VALUES).unwrap();
    let flush_later = async {
        sleep(5 * SECOND).await;
        timeout(10 * SECOND, client.flush()).await
    };
    let disable_later = async {
        sleep(10 * SECOND).await;
        client.disable().unwrap();
    };
    let run = timeout(20 * SECOND, client.run());
    tokio::join!(run, flush_later, disable_later).1.unwrap();
}

#[tokio::test(start_paused = true)]
async fn backward_clock_step_does_not_cancel_a_flush() {
    // The clock is set back before the action with this index.
    for step_index in 0..8 {
        let (relays, generator) = (MockRelays::new(), Box::new(StdRng::seed_from_u64(1)));
        let mut core =
            ClientCore::open(create_relay_config(), StoredState::New, generator).unwrap();
        for (metric_name, step_index) in [("m0", None), ("m1", Some(step_index))] {
            core.poll_action(relays.read_unix_ms());
            core.record(metric_name, &VALUES, relays.read_unix_ms())
                .unwrap();
            core.request_flush();
            for index in 0.. {
                if step_index == Some(index) {
                    relays.mock.lock().client_clock_error_ms = -6000;
                }
                let now_ms = relays.read_unix_ms();
                match core.poll_action(now_ms) {
                    Action::SaveState(_) => core.handle_save_result(true, now_ms),
                    Action::SendRequest(id, request) => {
                        let response = relays.send_request(request).await.unwrap();
                        core.handle_response(id, Ok(response), now_ms);
                    }
                    Action::Notify(_) => {}
                    Action::Wait(_) => break,
                }
            }
            assert_eq!(core.count_pending(), 0, "step_index={step_index:?}");
            sleep(20 * SECOND).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn flush_after_an_aborted_one_leaves_a_hanging_replica() {
    // Each client draws the order of the replicas.
    for _ in 0..32 {
        let relays = MockRelays::new();
        relays.lock().replica_delays[0] = 60 * SECOND;
        let client = relays.open_client(create_config(), &MemoryStore::default());
        client.record("m0", &VALUES).unwrap();
        timeout(5 * SECOND, client.flush()).await.ok();
        timeout(5 * SECOND, client.flush()).await.unwrap();
    }
}
