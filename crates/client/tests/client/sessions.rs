//! When a client with mixing relays has its sessions.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use asterism_envelope::{CONFIGURATION_PATH, Upload};
use asterism_protocol::Header;
use tokio::time::{sleep, timeout};

use crate::mock::{DAY_MS, VALUES};
use crate::mock_relays::{Fault, MockRelays, create_relay_config};
use crate::uploads::{DAY, SECOND, create_client, run_session};

const RECORDS_PER_RUN: u32 = 20;

/// Runs for `duration` from 06:00 on each of `days`, which count from the start of epoch 101,
/// and records throughout. Asserts that each run starts with an upload, and no epoch has over 8.
async fn run_on_days(days: &[u32], duration: Duration) -> Arc<MockRelays> {
    let (relays, store) = (MockRelays::new(), MemoryStore::default());
    let start_time = tokio::time::Instant::now() + 6 * DAY + DAY / 4;
    for &day in days {
        tokio::time::sleep_until(start_time + day * DAY).await;
        let client = (relays.open_client(create_relay_config(), &store))
            .with_drop_handler(move |drop| panic!("day={day}: {drop:?}"));
        for index in 0..RECORDS_PER_RUN {
            client.record("m0", &VALUES).unwrap();
            run_session(&client, 10 * SECOND).await;
            assert!(index > 0 || client.count_pending() == 0, "day={day}");
            run_session(&client, duration / RECORDS_PER_RUN - 10 * SECOND).await;
        }
    }
    let get_epoch = |(_, body): &(_, Vec<u8>)| Upload::parse(body).unwrap().epoch;
    let epochs = Vec::from_iter(relays.lock().uploads.iter().map(get_epoch));
    assert!(epochs.chunk_by(Epoch::eq).all(|uploads| uploads.len() <= 8));
    relays
}

#[tokio::test(start_paused = true)]
async fn last_run_of_an_epoch_delivers_most_of_its_measurements_and_none_expires() {
    let weekdays = Vec::from_iter((0..14).filter(|day| day % 7 < 5));
    for days in [
        &[0, 7][..],
        &[3, 10],
        &[6, 13],
        &[0, 15, 30],
        &[0, 35],
        &weekdays,
    ] {
        for minutes in [5, 120, 480] {
            let relays = run_on_days(days, minutes * 60 * SECOND).await;
            let missing_count =
                days.len() * RECORDS_PER_RUN as usize - relays.mock.lock().reports.len();
            assert!(
                missing_count <= 4,
                "{days:?}, {minutes} minutes: {missing_count}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn first_run_of_one_minute_delivers_its_first_55_seconds_on_any_weekday() {
    for day in 0..7 {
        let (relays, client) = create_client();
        sleep((6 + day) * DAY).await;
        let record_measurements = async {
            for _ in 0..200 {
                client.record("m0", &VALUES).unwrap();
                sleep(Duration::from_millis(274)).await;
            }
        };
        tokio::join!(record_measurements, run_session(&client, 60 * SECOND));
        assert_eq!(relays.mock.lock().reports.len(), 200, "day={day}");
        assert_eq!(relays.lock().uploads.len(), 2, "day={day}");
    }
}

#[tokio::test(start_paused = true)]
async fn unexpected_run_has_a_session() {
    // After the usual last run, after a first run on Sunday, and after a vacation.
    run_on_days(&[0, 7, 14, 17], DAY / 12).await;
    run_on_days(&Vec::from_iter(6..11), DAY / 12).await;
    run_on_days(&Vec::from_iter((0..2).chain(21..26)), DAY / 12).await;
}

#[tokio::test(start_paused = true)]
async fn weekly_client_that_starts_to_run_all_day_still_has_8_sessions() {
    let (relays, store) = (MockRelays::new(), MemoryStore::default());
    sleep(6 * DAY).await;
    for run_count in [6, 504] {
        relays.lock().uploads.clear();
        for _ in 0..run_count {
            let client = relays.open_client(create_relay_config(), &store);
            client.record("m0", &VALUES).unwrap();
            run_session(&client, 1200 * SECOND).await;
        }
        sleep((504 - run_count) * 1200 * SECOND).await;
    }
    assert_eq!(relays.lock().uploads.len(), 8);
}

#[tokio::test(start_paused = true)]
async fn only_a_deferred_measurement_is_kept_for_five_epochs() {
    for (is_deferred, day_count, is_kept) in
        [(false, 8, false), (true, 34, true), (true, 36, false)]
    {
        let relays = MockRelays::new();
        let client = relays.open_client(create_relay_config(), &MemoryStore::default());
        if is_deferred {
            client.record("m0", &VALUES).unwrap();
            run_session(&client, 10 * SECOND).await;
        }
        client.record("m0", &VALUES).unwrap();
        sleep(day_count * DAY).await;
        relays.mock.lock().reports.clear();
        run_session(&client, 10 * SECOND).await;
        assert_eq!(relays.mock.lock().reports.len(), usize::from(is_kept));
        // An expired backlog uses no session.
        client.record("m0", &VALUES).unwrap();
        run_session(&client, 10 * SECOND).await;
        assert!(is_kept || client.count_pending() == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn client_with_another_schedule_keeps_a_deferred_measurement() {
    let (relays, store) = (MockRelays::new(), MemoryStore::default());
    let client = relays.open_client(create_relay_config(), &store);
    client.record("m0", &VALUES).unwrap();
    run_session(&client, 10 * SECOND).await;
    client.record("m0", &VALUES).unwrap();
    drop(client);
    sleep(8 * DAY).await;
    let mut other_config = create_relay_config();
    other_config.schedule.length_s *= 2;
    for config in [other_config, create_relay_config()] {
        run_session(&relays.open_client(config, &store), 10 * SECOND).await;
    }
    assert_eq!(relays.mock.list_epochs(), [100, 101]);
}

#[tokio::test(start_paused = true)]
async fn client_with_max_send_delay_keeps_only_a_deferred_measurement() {
    let create_prompt_config = || {
        let mut config = create_relay_config();
        config.max_send_delay = SECOND;
        config
    };
    for (config, expected_epochs) in [
        (create_relay_config(), &[100, 101][..]),
        (create_prompt_config(), &[100]),
    ] {
        let (relays, store) = (MockRelays::new(), MemoryStore::default());
        let client = relays.open_client(config, &store);
        client.record("m0", &VALUES).unwrap();
        run_session(&client, 10 * SECOND).await;
        client.record("m0", &VALUES).unwrap();
        drop(client);
        sleep(8 * DAY).await;
        run_session(
            &relays.open_client(create_prompt_config(), &store),
            10 * SECOND,
        )
        .await;
        assert_eq!(relays.mock.list_epochs(), expected_epochs);
    }
}

#[tokio::test(start_paused = true)]
async fn epoch_has_8_sessions_however_often_the_application_records_and_restarts() {
    for (run_minutes, error_hours) in [(20, 0), (10_080, 0), (20, 77), (10_080, -1000)] {
        let (relays, store) = (MockRelays::new(), MemoryStore::default());
        relays.mock.lock().client_clock_error_ms = error_hours * DAY_MS / 24;
        sleep(6 * DAY).await;
        for _ in 0..10_080 / run_minutes {
            let client = relays.open_client(create_relay_config(), &store);
            for _ in 0..run_minutes / 20 {
                client.record("m0", &VALUES).unwrap();
                run_session(&client, 1200 * SECOND).await;
            }
        }
        let session_count = relays
            .lock()
            .urls
            .iter()
            .filter(|url| url.ends_with(CONFIGURATION_PATH))
            .count();
        // With a wrong clock, a session may be a slot late, and so skip a window.
        let min_count = if error_hours == 0 { 8 } else { 4 };
        assert!((min_count..=8).contains(&session_count), "{session_count}");
        assert_eq!(relays.lock().uploads.len(), session_count);
        assert!(relays.mock.lock().reports.len() >= 3 * 162);
    }
}

#[tokio::test(start_paused = true)]
async fn returning_client_keeps_one_session_in_reserve() {
    for run_minutes in [5, 720] {
        let (relays, store) = (MockRelays::new(), MemoryStore::default());
        let run_application = async |run_minutes| {
            let client = relays.open_client(create_relay_config(), &store);
            for _ in 0..run_minutes / 5 {
                client.record("m0", &VALUES).unwrap();
                run_session(&client, 300 * SECOND).await;
            }
        };
        run_application(5).await;
        // To the fifth window of the next epoch.
        sleep(10 * DAY).await;
        for _ in 0..720 / run_minutes {
            run_application(run_minutes).await;
        }
        assert_eq!(relays.lock().uploads.len(), 1 + 7);
        let mut times_ms = Vec::from_iter(relays.mock.lock().attempts.iter().map(|&(ms, _)| ms));
        times_ms.dedup();
        assert!(times_ms.windows(2).all(|ms| ms[1] - ms[0] >= 600_000));
        // The last intervals grow with the visit.
        assert!(times_ms[7] - times_ms[1] >= 6_000_000, "{times_ms:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn running_clients_spread_over_a_window_and_a_resumed_one_uploads_at_once() {
    let mut slots = BTreeSet::new();
    for _ in 0..40 {
        let (relays, client) = create_client();
        // On the first day of an epoch, no session is spare after a new client's first minute.
        sleep(6 * DAY).await;
        for duration in [70 * SECOND, 2 * DAY - 70 * SECOND] {
            client.record("m0", &VALUES).unwrap();
            run_session(&client, duration).await;
        }
        slots.insert(
            Header::parse(&relays.mock.lock().reports[1])
                .unwrap()
                .slot
                .0,
        );
        client.record("m0", &VALUES).unwrap();
        sleep(DAY / 12).await;
        run_session(&client, 10 * SECOND).await;
        assert_eq!(client.count_pending(), 0);
    }
    assert!(
        slots.len() > 8 && slots.iter().all(|slot| (24..48).contains(slot)),
        "{slots:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn continuous_recording_uploads_once_per_configured_interval() {
    let (relays, mut config) = (MockRelays::new(), create_relay_config());
    config.max_send_delay = 600 * SECOND;
    let client = relays.open_client(config, &MemoryStore::default());
    let record_continuously = async {
        // A measurement at the very time of an upload could precede or follow it.
        sleep(SECOND / 2).await;
        for _ in 0..1250 {
            client.record("m0", &VALUES).unwrap();
            sleep(SECOND).await;
        }
    };
    tokio::join!(run_session(&client, 1250 * SECOND), record_continuously);
    // After 6 s, and then every 600 s. A backlog takes consecutive uploads.
    let counts = Vec::from_iter(
        relays
            .list_upload_shapes()
            .into_iter()
            .map(|(_, count)| count),
    );
    assert_eq!(counts, [8, 256, 256, 88, 256, 256, 88]);
    let flags = relays.mock.extract_share_flags(VALUES);
    assert_eq!(flags.iter().filter(|flags| flags[1]).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn backward_clock_steps_and_a_frozen_slot_add_no_session() {
    let last_ms = EpochSchedule::default().end_ms(Epoch::new(100)) - 1;
    for (step_ms, configuration_ms) in [(DAY_MS, None), (0, Some(last_ms))] {
        let (relays, store) = (MockRelays::new(), MemoryStore::default());
        relays.lock().configuration_ms = configuration_ms;
        let open_client = || relays.open_client(create_relay_config(), &store);
        for index in 0..12 {
            relays.mock.lock().client_clock_error_ms -= step_ms;
            let client = open_client();
            client.record("m0", &["", &index.to_string()]).unwrap();
            run_session(&client, DAY / 12).await;
        }
        assert_eq!(relays.lock().uploads.len(), 8, "step_ms={step_ms}");
        // Each further run only asks for the epoch.
        assert_eq!(relays.mock.lock().evaluation_sizes.len(), 8);
        assert!(relays.lock().urls.len() <= 3 * 8 + 2 * 4);
        timeout(SECOND, open_client().flush()).await.unwrap();
        relays.lock().configuration_ms = None;
        sleep(6 * DAY).await;
        let client = open_client();
        client.record("m0", &VALUES).unwrap();
        run_session(&client, 10 * SECOND).await;
        assert_eq!(relays.mock.lock().reports.len(), 13);
    }
}

#[tokio::test(start_paused = true)]
async fn session_that_starts_without_measurements_counts_if_it_uploads() {
    let (relays, client) = create_client();
    client.record("m0", &VALUES).unwrap();
    run_session(&client, 10 * SECOND).await;
    sleep(6 * DAY).await;
    relays.lock().faults = [(CONFIGURATION_PATH, Fault::Frozen)].into();
    let record_twice = async {
        // During the request for the configuration, and after the upload.
        for delay_s in [1, 10] {
            sleep(delay_s * SECOND).await;
            client.record("m0", &VALUES).unwrap();
        }
    };
    tokio::join!(run_session(&client, 60 * SECOND), record_twice);
    assert_eq!(relays.lock().uploads.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn expired_backlog_uses_no_session_of_a_rarely_used_client() {
    let (relays, store) = (MockRelays::new(), MemoryStore::default());
    for run_count in 1..=3 {
        let client = relays.open_client(create_relay_config(), &store);
        run_session(&client, 60 * SECOND).await;
        client.record("m0", &VALUES).unwrap();
        run_session(&client, 10 * SECOND).await;
        assert_eq!(relays.mock.lock().reports.len(), run_count);
        sleep(DAY / 24).await;
        client.record("m0", &VALUES).unwrap();
        sleep(36 * DAY).await;
    }
}

#[tokio::test(start_paused = true)]
async fn scheduler_that_starts_a_process_for_each_pass_delivers() {
    let (relays, store) = (MockRelays::new(), MemoryStore::default());
    let open_client = || relays.open_client(create_relay_config(), &store);
    assert!(open_client().process_pending().await.next_delay > 60 * SECOND);
    for _ in 0..7 {
        let client = open_client();
        client.record("m0", &VALUES).unwrap();
        assert_eq!(client.process_pending().await.acknowledged_count, 1);
        sleep(DAY).await;
    }
}

#[tokio::test(start_paused = true)]
async fn single_value_after_the_last_session_is_reported_as_expired_unless_it_is_flushed() {
    for (is_flushed, expected_epochs, expected_reasons) in [
        (false, &[100][..], &[DropReason::Expired][..]),
        (true, &[100, 100], &[]),
    ] {
        let (relays, store) = (MockRelays::new(), MemoryStore::default());
        relays.mock.lock().mode = Mode::SingleValue;
        let mut config = create_relay_config();
        config.metrics = crate::mock::create_config_with_mode(Mode::SingleValue).metrics;
        let client = relays.open_client(config.clone(), &store);
        client.record("m1", &VALUES).unwrap();
        run_session(&client, 60 * SECOND).await;
        assert_eq!(relays.mock.lock().reports.len(), 1);
        // The application exits a minute later, and next runs in the following epoch.
        client.record("m0", &VALUES).unwrap();
        run_session(&client, 60 * SECOND).await;
        if is_flushed {
            client.flush().await;
        }
        drop(client);
        sleep(7 * DAY).await;
        let (sender, reasons) = std::sync::mpsc::channel();
        let client = (relays.open_client(config, &store))
            .with_drop_handler(move |drop| sender.send(drop.reason).unwrap());
        run_session(&client, 60 * SECOND).await;
        assert_eq!(relays.mock.list_epochs(), expected_epochs);
        assert_eq!(Vec::from_iter(reasons.try_iter()), expected_reasons);
    }
}

#[tokio::test(start_paused = true)]
async fn one_pass_per_process_resumes_reporting_after_a_lost_state() {
    let (relays, mut store) = (MockRelays::new(), MemoryStore::default());
    store.save_state(b"").unwrap();
    for is_lost in [true, false] {
        let client = relays.open_client(create_relay_config(), &store);
        client.record("m0", &VALUES).unwrap();
        let error = client.process_pending().await.last_error;
        assert_eq!(matches!(error, Some(ClientError::StateLost)), is_lost);
        sleep(6 * DAY + DAY / 2).await;
    }
    assert_eq!(relays.mock.list_epochs(), [101; 2]);
}
