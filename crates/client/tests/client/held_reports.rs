//! With `hold_until_key_destroyed`, a report waits for the randomness replicas.

use std::time::Duration;

use asterism_client::*;
use tokio::time::{sleep, timeout};

use crate::mock::{MockState, VALUES, create_config};
use crate::mock_relays::{MockRelays, create_relay_config};
use crate::uploads::{DAY, SECOND, run_session};

const HOUR: Duration = Duration::from_secs(3600);

/// Returns the time from the end of the report's epoch to its delivery, or `None` if it is dropped.
/// The faults start at that end.
async fn measure_delay(
    config: ClientConfig,
    inject_fault: impl FnOnce(&mut MockState),
) -> Option<Duration> {
    let (relays, end_ms) = (MockRelays::new(), config.schedule.end_ms(Epoch::new(100)));
    let config = ClientConfig {
        hold_until_key_destroyed: true,
        ..config
    };
    let client = relays.open_client(config, &MemoryStore::default());
    client.record("m0", &VALUES).unwrap();
    run_session(&client, 10 * SECOND).await;
    sleep(6 * DAY - 10 * SECOND).await;
    inject_fault(&mut relays.mock.lock());
    timeout(2 * DAY, client.flush()).await.ok();
    assert!(relays.lock().urls.len() < 1000);
    let attempts = &relays.mock.lock().attempts;
    Some(Duration::from_millis(attempts.first()?.0 - end_ms))
}

#[tokio::test(start_paused = true)]
async fn held_report_waits_for_every_replica_that_still_has_the_key() {
    for lag in [Duration::ZERO, 2 * SECOND, 120 * SECOND, 8 * HOUR] {
        let lag_ms = lag.as_millis() as u64;
        for lags_ms in [[lag_ms, 0], [0, lag_ms], [lag_ms; 2]] {
            for config in [create_config(), create_relay_config()] {
                let delay = measure_delay(config, |mock| mock.replica_lags_ms = lags_ms)
                    .await
                    .unwrap();
                let max_delay = (8 * lag + 5 * SECOND).min(lag + 2 * HOUR);
                assert!((lag..max_delay).contains(&delay), "{lags_ms:?}: {delay:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unreachable_replica_delays_a_held_report_by_a_quarter_of_the_grace_period() {
    for config in [create_config(), create_relay_config()] {
        let delay = measure_delay(config, |mock| {
            mock.unreachable_pattern = Some("randomness-2")
        })
        .await;
        assert!((6 * HOUR..8 * HOUR).contains(&delay.unwrap()), "{delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn held_report_is_never_sent_while_no_replica_answers() {
    let delay = measure_delay(create_relay_config(), |mock| {
        mock.unreachable_pattern = Some("randomness")
    })
    .await;
    assert_eq!(delay, None);
}

#[tokio::test(start_paused = true)]
async fn held_report_waits_for_a_key_that_outlives_its_epoch() {
    let delay_ms = 6 * HOUR.as_millis() as u64;
    let delay = measure_delay(create_config(), |mock| mock.destruction_delay_ms = delay_ms).await;
    assert!((6 * HOUR..8 * HOUR).contains(&delay.unwrap()), "{delay:?}");
}

#[tokio::test(start_paused = true)]
async fn hanging_or_slow_replica_does_not_outlast_a_short_session() {
    for delays in [[DAY, Duration::ZERO], [4 * SECOND; 2]] {
        // Each client draws the order of the replicas.
        for mut config in [create_config(), create_relay_config()]
            .into_iter()
            .cycle()
            .take(16)
        {
            config.hold_until_key_destroyed = true;
            let (relays, store) = (MockRelays::new(), MemoryStore::default());
            let client = relays.open_client(config.clone(), &store);
            client.record("m0", &VALUES).unwrap();
            run_session(&client, 10 * SECOND).await;
            sleep(6 * DAY + 7 * HOUR).await;
            // Without relays, the epoch needs a request to a replica too, and each abort selects the next.
            let session_count = if config.relay_urls.is_empty() { 3 } else { 1 };
            let client = relays.open_client(config, &store);
            relays.lock().replica_delays = delays;
            for _ in 0..session_count {
                timeout(10 * SECOND, client.flush()).await.ok();
            }
            assert_eq!(relays.mock.list_epochs(), [100], "{delays:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_pass_releases_reports_if_one_replica_is_slow_and_the_other_fails() {
    // Each client draws the order of the replicas.
    for _ in 0..16 {
        let mut config = create_relay_config();
        config.hold_until_key_destroyed = true;
        let (relays, store) = (MockRelays::new(), MemoryStore::default());
        let client = relays.open_client(config.clone(), &store);
        client.record("m0", &VALUES).unwrap();
        run_session(&client, 10 * SECOND).await;
        sleep(6 * DAY + 7 * HOUR).await;
        relays.lock().replica_delays = [4 * SECOND, DAY];
        relays.open_client(config, &store).process_pending().await;
        assert_eq!(relays.mock.list_epochs(), [100]);
    }
}
