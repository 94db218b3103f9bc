//! A single value counts only in the epoch of its recording, whatever the local clock shows.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use asterism_client::*;
use tokio::time::{sleep, timeout};

use crate::mock::{Mock, create_config, create_config_with_mode};
use crate::mock_relays::{Fault, MockRelays, create_relay_config};
use crate::uploads::{DAY, SECOND};

const FIRST_VALUES: [&str; 2] = ["first", "first"];
const SECOND_VALUES: [&str; 2] = ["second", "second"];
const HOUR_S: i64 = 3600;
const DAY_S: i64 = 86_400;

/// Seconds from the start of epoch 101, and the error of the local clock in seconds.
type Time = (i64, i64);

fn create_relays() -> Arc<MockRelays> {
    let relays = MockRelays::new();
    relays.mock.lock().mode = Mode::SingleValue;
    relays
}

/// Records one value at each time, and returns the one that counts in epoch 101.
async fn record_twice(
    relays: &Arc<MockRelays>,
    mut config: ClientConfig,
    times: [Time; 2],
    is_restart: bool,
) -> [&'static str; 2] {
    config.metrics = create_config_with_mode(Mode::SingleValue).metrics;
    let store = MemoryStore::default();
    let mut client = relays.open_client(config.clone(), &store);
    let mut previous_s = -6 * DAY_S;
    for ((time_s, error_s), values) in times.into_iter().zip([FIRST_VALUES, SECOND_VALUES]) {
        sleep(Duration::from_secs((time_s - previous_s) as u64)).await;
        previous_s = time_s;
        relays.mock.lock().client_clock_error_ms = error_s * 1000;
        if is_restart {
            client = relays.open_client(config.clone(), &store);
        }
        client.record("m0", &values).unwrap();
    }
    sleep(2 * SECOND).await;
    timeout(DAY, client.flush()).await.unwrap();
    assert_eq!(relays.mock.list_epochs(), [101], "{times:?}");
    match relays.mock.extract_shares(FIRST_VALUES).len() {
        0 => SECOND_VALUES,
        _ => FIRST_VALUES,
    }
}

async fn assert_counted_values(times: [Time; 2], is_restart: bool, expected_values: [&str; 2]) {
    for config in [create_config(), create_relay_config()] {
        let case = format!(
            "{times:?}, is_restart={is_restart}, {:?}",
            config.relay_urls
        );
        let values = record_twice(&create_relays(), config, times, is_restart).await;
        assert_eq!(values, expected_values, "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn constant_clock_error_moves_no_value_to_the_next_epoch() {
    for error_s in [
        0,
        20,
        -20,
        120,
        -120,
        HOUR_S,
        3 * HOUR_S,
        -3 * HOUR_S,
        3 * DAY_S,
    ] {
        for first_s in [-3 * DAY_S, -HOUR_S, -60, -3] {
            for second_s in [10, 1800, DAY_S + 1800] {
                for is_restart in [false, true] {
                    let times = [(first_s, error_s), (second_s, error_s)];
                    assert_counted_values(times, is_restart, SECOND_VALUES).await;
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn clock_that_restarts_at_each_boot_moves_no_value_to_the_next_epoch() {
    for boot_s in [-600 * DAY_S, -DAY_S, 3 * DAY_S, 4000 * DAY_S] {
        let times = [(-HOUR_S, boot_s + HOUR_S), (DAY_S, boot_s + 3 - DAY_S)];
        assert_counted_values(times, true, SECOND_VALUES).await;
    }
}

#[tokio::test(start_paused = true)]
async fn uptime_of_one_boot_shows_that_the_clock_was_ahead_in_an_earlier_run() {
    for config in [create_config(), create_relay_config()] {
        for (first, expected_values) in [
            ((2 * HOUR_S, 0), FIRST_VALUES),
            ((-HOUR_S, 3 * HOUR_S), SECOND_VALUES),
        ] {
            let relays = create_relays();
            relays.lock().boot_id = Some(1);
            let values = record_twice(&relays, config.clone(), [first, (DAY_S, 0)], true).await;
            assert_eq!(values, expected_values, "{first:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn single_value_of_an_earlier_run_counts_without_a_boot_id() {
    assert_counted_values([(2 * HOUR_S, 0), (DAY_S, 0)], true, FIRST_VALUES).await;
}

/// The client sees the same inputs as in the previous test, whose value must count.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the previous epoch's value counts on 2 of 2 paths")]
async fn known_issue_clock_that_was_ahead_before_a_reboot_moves_no_single_value() {
    let (times, mut wrong_count) = ([(-HOUR_S, 3 * HOUR_S), (DAY_S, 0)], 0);
    for config in [create_config(), create_relay_config()] {
        let values = record_twice(&create_relays(), config, times, true).await;
        wrong_count += usize::from(values != SECOND_VALUES);
    }
    assert_eq!(
        wrong_count, 0,
        "the previous epoch's value counts on {wrong_count} of 2 paths"
    );
}

#[tokio::test(start_paused = true)]
async fn value_from_just_after_the_rollover_counts() {
    for second_s in [600, DAY_S + 1800] {
        for error_s in [0, 120, -120, 3 * HOUR_S, -600 * DAY_S] {
            let times = [(180, error_s), (second_s, error_s)];
            assert_counted_values(times, false, FIRST_VALUES).await;
            if error_s.abs() <= 120 {
                assert_counted_values(times, true, FIRST_VALUES).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_value_from_near_the_rollover_needs_the_time_of_a_replica() {
    for (first_s, expected_count) in [(-DAY_S, 0), (180, 1), (DAY_S / 2, 0)] {
        let (relays, times) = (create_relays(), [(first_s, 0), (DAY_S + 1800, 0)]);
        record_twice(&relays, create_relay_config(), times, true).await;
        let urls = relays.lock().urls.clone();
        let request_count = urls.iter().filter(|url| url.ends_with("/keys")).count();
        assert_eq!(request_count, expected_count, "first_s={first_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn failed_request_for_the_time_neither_blocks_a_session_nor_moves_a_value() {
    for (fault, fault_count, first_s, expected_values) in [
        (Fault::Frozen, 1, 180, FIRST_VALUES),
        (Fault::Status(503), 1, 180, FIRST_VALUES),
        (Fault::Frozen, 9, -60, SECOND_VALUES),
        (Fault::FailedHandshake, 9, -60, SECOND_VALUES),
    ] {
        let relays = create_relays();
        relays.lock().features.forwards_evaluations = true;
        relays.lock().faults = vec![("/keys", fault); fault_count].into();
        let times = [(first_s, 120), (HOUR_S - 1, 120)];
        let values = record_twice(&relays, create_relay_config(), times, true).await;
        assert_eq!(values, expected_values);
    }
}

#[tokio::test]
async fn paused_virtual_machine_moves_no_value_to_the_next_epoch() {
    /// Its uptime stands still, so the end of the pause looks like a step of the Unix time.
    struct PausedClock(Arc<Mock>);

    impl Clock for PausedClock {
        fn read_unix_ms(&self) -> u64 {
            self.0.read_unix_ms()
        }

        fn read_uptime_ms(&self) -> Option<u64> {
            Some(0)
        }
    }

    for (has_pinned_epoch, pause_days) in [(false, 7), (true, 7), (true, 30)] {
        let (mock, config) = (Mock::new(), create_config_with_mode(Mode::SingleValue));
        mock.lock().mode = Mode::SingleValue;
        let client = mock.open_client(config, MemoryStore::default());
        let client = client.with_clock(Arc::new(PausedClock(mock.clone())));
        if has_pinned_epoch {
            client.record("m1", &SECOND_VALUES).unwrap();
            mock.drain_client(&client).await;
        }
        client.record("m0", &FIRST_VALUES).unwrap();
        mock.advance_time(pause_days * DAY_S * 1000);
        mock.deliver_values(&client, SECOND_VALUES).await;
        assert_eq!(mock.extract_share_flags(SECOND_VALUES), [[true; 2]]);
    }
}

#[tokio::test]
async fn clock_that_stands_still_with_the_uptime_moves_no_value_to_the_next_epoch() {
    /// Has the duration of its pause.
    struct StoppedClock(Arc<Mock>, AtomicU64);

    impl Clock for StoppedClock {
        fn read_unix_ms(&self) -> u64 {
            self.0.read_unix_ms() - self.1.load(Ordering::Relaxed)
        }

        fn read_uptime_ms(&self) -> Option<u64> {
            Some(self.read_unix_ms())
        }

        fn read_boot_id(&self) -> Option<u64> {
            Some(1)
        }
    }

    let (mock, config) = (Mock::new(), create_config_with_mode(Mode::SingleValue));
    mock.lock().mode = Mode::SingleValue;
    let clock = Arc::new(StoppedClock(mock.clone(), 0.into()));
    let store = MemoryStore::default();
    let open_client =
        || (mock.open_client(config.clone(), store.clone())).with_clock(clock.clone());
    let client = open_client();
    client.record("m1", &SECOND_VALUES).unwrap();
    mock.drain_client(&client).await;
    drop(client);
    let client = open_client();
    client.record("m0", &FIRST_VALUES).unwrap();
    mock.advance_time(8 * DAY_S * 1000);
    clock.1.store(8 * DAY_S as u64 * 1000, Ordering::Relaxed);
    mock.drain_client(&client).await;
    assert_eq!(
        mock.extract_share_flags(FIRST_VALUES),
        Vec::<[bool; 2]>::new()
    );
    mock.deliver_values(&client, SECOND_VALUES).await;
    assert_eq!(mock.extract_share_flags(SECOND_VALUES), [[true; 2]]);
}

#[tokio::test(start_paused = true)]
async fn announcement_from_before_the_rollover_drops_no_value_of_the_next_epoch() {
    for mut config in [create_config(), create_relay_config()] {
        config.metrics = create_config_with_mode(Mode::SingleValue).metrics;
        for error_s in [0, -120, 120] {
            let relays = create_relays();
            relays.mock.lock().client_clock_error_ms = error_s * 1000;
            let client = relays.open_client(config.clone(), &MemoryStore::default());
            for delay in [6 * DAY - 20 * SECOND, 40 * SECOND] {
                sleep(delay).await;
                client.record("m0", &FIRST_VALUES).unwrap();
                timeout(DAY, client.flush()).await.unwrap();
            }
            let case = format!("error_s={error_s}, {:?}", config.relay_urls);
            assert_eq!(relays.mock.list_epochs(), [100, 101], "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn relay_with_a_slow_clock_moves_no_measurement_to_the_previous_epoch() {
    for mode in [Mode::AllValues, Mode::SingleValue] {
        let (relays, mut config) = (MockRelays::new(), create_relay_config());
        (relays.mock.lock().mode, config.metrics) = (mode, create_config_with_mode(mode).metrics);
        let client = relays.open_client(config, &MemoryStore::default());
        client.record("m0", &FIRST_VALUES).unwrap();
        client.flush().await;
        sleep(6 * DAY + 20 * SECOND).await;
        relays.lock().configuration_ms =
            Some(EpochSchedule::default().start_ms(Epoch::new(101)) - 1);
        client.record("m0", &FIRST_VALUES).unwrap();
        timeout(60 * SECOND, client.flush()).await.ok();
        relays.lock().configuration_ms = None;
        timeout(DAY, client.flush()).await.unwrap();
        assert_eq!(relays.mock.list_epochs(), [100, 101], "{mode:?}");
        assert!(relays.lock().urls.len() < 60);
    }
}

#[tokio::test(start_paused = true)]
async fn replica_that_answers_after_two_seconds_overrules_a_relay_with_a_slow_clock() {
    let (relays, mut config) = (MockRelays::new(), create_relay_config());
    let urls = (0..2).map(|index| format!("https://randomness-{index}.invalid"));
    config.randomness_urls = urls.collect();
    let client = relays.open_client(config, &MemoryStore::default());
    client.record("m0", &FIRST_VALUES).unwrap();
    client.flush().await;
    sleep(6 * DAY + 20 * SECOND).await;
    relays.lock().configuration_ms = Some(EpochSchedule::default().start_ms(Epoch::new(101)) - 1);
    relays.lock().faults = [("/keys", Fault::Frozen), ("/keys", Fault::Slow)].into();
    client.record("m0", &FIRST_VALUES).unwrap();
    timeout(60 * SECOND, client.flush()).await.ok();
    relays.lock().configuration_ms = None;
    timeout(DAY, client.flush()).await.unwrap();
    assert_eq!(relays.mock.list_epochs(), [100, 101]);
}

#[tokio::test(start_paused = true)]
async fn local_clock_in_the_next_epoch_blocks_no_session() {
    for fault in [None, Some(Fault::Frozen), Some(Fault::FailedHandshake)] {
        let relays = MockRelays::new();
        relays.mock.lock().client_clock_error_ms = 7 * DAY_S * 1000;
        relays.lock().features.forwards_evaluations = true;
        (relays.lock().faults).extend(fault.into_iter().flat_map(|fault| [("/keys", fault); 9]));
        let client = relays.open_client(create_relay_config(), &MemoryStore::default());
        client.record("m0", &FIRST_VALUES).unwrap();
        timeout(120 * SECOND, client.flush()).await.unwrap();
        assert_eq!(relays.mock.list_epochs(), [100]);
    }
}

#[tokio::test(start_paused = true)]
async fn hedged_time_requests_end_if_all_replicas_hang() {
    for replica_count in 3..=5 {
        let (relays, mut config) = (MockRelays::new(), create_relay_config());
        let urls = (0..replica_count).map(|index| format!("https://randomness-{index}.invalid"));
        config.randomness_urls = urls.collect();
        relays.mock.lock().mode = Mode::SingleValue;
        config.metrics = create_config_with_mode(Mode::SingleValue).metrics;
        relays.lock().features.forwards_evaluations = true;
        relays.lock().faults.extend([("/keys", Fault::Frozen); 50]);
        sleep(6 * DAY + 20 * SECOND).await;
        let client = relays.open_client(config, &MemoryStore::default());
        client.record("m0", &FIRST_VALUES).unwrap();
        sleep(60 * SECOND).await;
        timeout(70 * SECOND, client.flush()).await.unwrap();
        let urls = &relays.lock().urls;
        assert_eq!(urls.iter().filter(|url| url.ends_with("/keys")).count(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn hanging_replicas_do_not_outlast_a_short_flush_in_a_disputed_epoch() {
    flush_in_a_disputed_epoch(10).await;
}

#[tokio::test(start_paused = true)]
async fn unreachable_replicas_do_not_outlast_a_flush_of_two_seconds() {
    flush_in_a_disputed_epoch(2).await;
}

#[tokio::test(start_paused = true)]
async fn epoch_probe_does_not_confirm_a_relay_with_a_slow_clock() {
    for fault in [None, Some(Fault::Frozen), Some(Fault::Status(200))] {
        let relays = MockRelays::new();
        relays.lock().features.forwards_evaluations = true;
        let client = relays.open_client(create_relay_config(), &MemoryStore::default());
        client.record("m0", &FIRST_VALUES).unwrap();
        client.flush().await;
        sleep(6 * DAY + 20 * SECOND).await;
        relays.lock().configuration_ms =
            Some(EpochSchedule::default().start_ms(Epoch::new(101)) - 1);
        (relays.lock().faults).extend(fault.map(|fault| ("/evaluate", fault)));
        client.record("m0", &FIRST_VALUES).unwrap();
        timeout(60 * SECOND, client.flush()).await.unwrap_err();
        relays.lock().configuration_ms = None;
        timeout(DAY, client.flush()).await.unwrap();
        assert_eq!(relays.mock.list_epochs(), [100, 101]);
    }
}

/// Until a replica answers, this looks like a relay with a slow clock.
#[tokio::test(start_paused = true)]
async fn disputed_epoch_delays_a_flush_by_six_seconds_if_no_replica_answers() {
    let relays = MockRelays::new();
    relays.lock().features.forwards_evaluations = true;
    let store = MemoryStore::default();
    for (error_ms, expected_duration) in [(0, Default::default()), (7 * DAY_S * 1000, 6 * SECOND)] {
        relays.mock.lock().client_clock_error_ms = error_ms;
        let client = relays.open_client(create_relay_config(), &store);
        client.record("m0", &FIRST_VALUES).unwrap();
        let start_time = tokio::time::Instant::now();
        client.flush().await;
        assert_eq!(start_time.elapsed(), expected_duration);
        relays.lock().replica_delays = [60 * SECOND; 2];
        relays.lock().faults = [("/evaluate", Fault::Frozen)].into();
    }
    assert_eq!(relays.mock.list_epochs(), [100, 100]);
}

async fn flush_in_a_disputed_epoch(timeout_s: u32) {
    for replica_count in 1..=3 {
        let (relays, mut config) = (MockRelays::new(), create_relay_config());
        let urls = (0..replica_count).map(|index| format!("https://randomness-{index}.invalid"));
        config.randomness_urls = urls.collect();
        relays.mock.lock().client_clock_error_ms = 7 * DAY_S * 1000;
        relays.lock().features.forwards_evaluations = true;
        relays.lock().faults.extend([("/keys", Fault::Frozen); 50]);
        let client = relays.open_client(config, &MemoryStore::default());
        client.record("m0", &FIRST_VALUES).unwrap();
        timeout(timeout_s * SECOND, client.flush()).await.unwrap();
        assert_eq!(relays.mock.list_epochs(), [100]);
    }
}
