//! Epoch boundaries, wrong clocks and held reports.

use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use asterism_protocol::Header;
use parking_lot::Mutex;

use crate::mock::{DAY_MS, Mock, VALUES, create_config};

const CLOCK_ERRORS_DAYS: [i64; 7] = [0, 3, -3, 7, -7, 4000, -600];

#[tokio::test]
async fn client_with_a_wrong_clock_reports_in_the_current_epoch() {
    for error_days in CLOCK_ERRORS_DAYS {
        let mock = Mock::new();
        mock.lock().client_clock_error_ms = error_days * DAY_MS;
        let client = mock.create_client();
        for _ in 0..4 {
            mock.deliver_values(&client, VALUES).await;
            mock.advance_time(4 * DAY_MS);
        }
        assert_eq!(
            mock.list_epochs(),
            [100, 100, 101, 101],
            "error_days={error_days}"
        );
        assert_eq!(
            mock.extract_share_flags(VALUES),
            [[true; 2], [false; 2]].repeat(2)
        );
        assert!(
            mock.lock()
                .reports
                .iter()
                .all(|report| Header::parse(report).unwrap().slot.0 < 192)
        );
    }
}

#[tokio::test]
async fn clock_jumps_neither_stall_a_report_nor_renew_the_secret() {
    let mock = Mock::new();
    let config = ClientConfig {
        max_send_delay: Duration::from_secs(600),
        ..create_config()
    };
    let client = mock.open_client(config, MemoryStore::default());
    for error_days in CLOCK_ERRORS_DAYS {
        client.record("m0", &VALUES).unwrap();
        client.process_pending().await;
        mock.lock().client_clock_error_ms = error_days * DAY_MS;
        mock.drain_client(&client).await;
    }
    assert_eq!(mock.list_epochs(), [100; 7]);
    assert_eq!(mock.extract_share_flags(VALUES)[1..], [[false; 2]; 6]);
}

#[tokio::test]
async fn destroyed_key_moves_an_unsealed_measurement_to_the_current_epoch() {
    let mock = Mock::new();
    mock.lock().client_clock_error_ms = -DAY_MS;
    mock.advance_time(6 * DAY_MS - 1);
    let client = mock.create_client();
    mock.deliver_values(&client, ["", ""]).await;
    mock.advance_time(1);
    let deadline_ms = mock.lock().true_ms + 1000;
    mock.deliver_values(&client, VALUES).await;
    assert_eq!(mock.list_epochs(), [100, 101]);
    assert!(mock.lock().true_ms <= deadline_ms);
}

#[tokio::test]
async fn sealed_measurement_is_never_sealed_in_a_second_epoch() {
    for (offline_days, expected_epochs) in [(6, &[100, 100][..]), (7, &[101])] {
        let mock = Mock::new();
        mock.lock().report_statuses = [503].into();
        let client = mock.create_client();
        client.record("m0", &["", ""]).unwrap();
        client.record("m0", &VALUES).unwrap();
        client.process_pending().await;
        mock.advance_time(offline_days * DAY_MS);
        mock.drain_client(&client).await;
        assert_eq!(mock.list_epochs(), expected_epochs);
        assert_eq!(mock.extract_share_flags(VALUES), [[true; 2]]);
    }
}

#[tokio::test]
async fn report_of_an_unknown_metric_is_kept_until_its_epoch_closes() {
    let mock = Mock::new();
    mock.lock().report_statuses = [422; 1000].into();
    mock.deliver_values(&mock.create_client(), VALUES).await;
    let close_ms = EpochSchedule::default().close_ms(Epoch::new(100));
    assert!((close_ms..=close_ms + 3_600_000).contains(&mock.lock().true_ms));
}

#[tokio::test]
async fn client_never_returns_to_an_earlier_epoch() {
    let mock = Mock::new();
    let client = mock.create_client();
    mock.deliver_values(&client, VALUES).await;
    mock.lock().true_ms -= 7 * DAY_MS as u64;
    client.record("m0", &VALUES).unwrap();
    assert!(matches!(
        client.process_pending().await.last_error,
        Some(ClientError::PinViolation(epoch)) if epoch.number() == 99
    ));
}

#[tokio::test]
async fn held_reports_arrive_in_the_grace_period() {
    for error_days in CLOCK_ERRORS_DAYS {
        let mock = Mock::new();
        mock.lock().client_clock_error_ms = error_days * DAY_MS;
        let config = ClientConfig {
            hold_until_key_destroyed: true,
            max_send_delay: Duration::from_secs(600),
            ..create_config()
        };
        let client = mock.open_client(config, MemoryStore::default());
        (0..7).for_each(|_| client.record("m0", &VALUES).unwrap());
        mock.drain_client(&client).await;
        assert_eq!(mock.list_epochs(), [100; 7], "error_days={error_days}");
        assert!(mock.lock().attempts[0].0 >= EpochSchedule::default().end_ms(Epoch::new(100)));
    }
}

#[tokio::test]
async fn idle_client_erases_everything_of_an_ended_epoch() {
    let (mock, mut store) = (Mock::new(), MemoryStore::default());
    let client = mock.open_client(create_config(), store.clone());
    mock.deliver_values(&client, VALUES).await;
    let old_state = store.load_state().unwrap().unwrap();
    mock.advance_time(6 * DAY_MS);
    client.process_pending().await;
    let new_state = store.load_state().unwrap().unwrap();
    // Every secret and tag has 16 or more random bytes. The state's constant flags are mostly zero.
    assert!(
        old_state
            .windows(16)
            .filter(|old| old.iter().filter(|&&byte| byte == 0).count() < 6)
            .all(|old| new_state.windows(16).all(|new| old != new))
    );
}

#[tokio::test]
async fn offline_client_erases_its_secrets_at_the_close_and_never_renews_them() {
    let (mock, store) = (Mock::new(), MemoryStore::default());
    let read_size_bytes = || store.clone().load_state().unwrap().unwrap().len();
    let client = mock.open_client(create_config(), store.clone());
    mock.deliver_values(&client, VALUES).await;
    let original_size_bytes = read_size_bytes();
    mock.lock().unreachable_pattern = Some("invalid");
    // The secret, and for each of two layers a cache key, an OPRF output and a share ID.
    // The list of sent measurements, with what surrounds it, has 30 bytes.
    for (error_ms, erased_bytes) in [
        (7 * DAY_MS - 5000, 0),
        (7 * DAY_MS, 32 + 2 * (32 + 64 + 16) + 30),
    ] {
        mock.lock().client_clock_error_ms = error_ms;
        client.process_pending().await;
        assert_eq!(read_size_bytes(), original_size_bytes - erased_bytes);
    }
    mock.lock().client_clock_error_ms = 0;
    mock.lock().unreachable_pattern = None;
    mock.deliver_values(&client, VALUES).await;
    assert_eq!(mock.list_epochs(), [100, 101]);
}

#[tokio::test]
async fn measurement_older_than_an_epoch_is_dropped() {
    for (offline_ms, expected_epochs) in [
        (7 * DAY_MS, &[101][..]),
        (7 * DAY_MS + 1, &[]),
        (21 * DAY_MS, &[]),
    ] {
        let mock = Mock::new();
        let client = mock.create_client();
        client.record("m0", &VALUES).unwrap();
        mock.advance_time(offline_ms);
        mock.drain_client(&client).await;
        assert_eq!(mock.list_epochs(), expected_epochs);
    }
}

#[tokio::test]
async fn slot_does_not_disclose_the_clock_error() {
    for (error_ms, expected_slot) in [(0, 24), (299_000, 24), (3_600_000, 0), (2 * DAY_MS, 0)] {
        let mock = Mock::new();
        mock.lock().client_clock_error_ms = error_ms;
        mock.deliver_values(&mock.create_client(), VALUES).await;
        let header = Header::parse(&mock.lock().reports[0]).unwrap();
        assert_eq!(header.slot.0, expected_slot, "error_ms={error_ms}");
    }
}

#[tokio::test]
async fn application_is_told_of_each_drop() {
    let (mock, drops) = (Mock::new(), Arc::new(Mutex::new(Vec::new())));
    let handler_drops = drops.clone();
    let client = mock.create_client().with_drop_handler(move |measurement| {
        (handler_drops.lock()).push((measurement.metric_name, measurement.reason))
    });
    mock.lock().report_statuses = [400, 503].into();
    for metric_name in ["m0", "m1"] {
        client.record(metric_name, &VALUES).unwrap();
        client.process_pending().await;
    }
    client.record("m2", &VALUES).unwrap();
    mock.advance_time(21 * DAY_MS);
    mock.drain_client(&client).await;
    let expected_drops = [
        ("m0".to_owned(), DropReason::Refused),
        ("m1".to_owned(), DropReason::Unconfirmed),
        ("m2".to_owned(), DropReason::Expired),
    ];
    assert_eq!(*drops.lock(), expected_drops);
}

#[test]
fn expired_measurements_do_not_fill_the_queue() {
    let (mock, mut config) = (Mock::new(), create_config());
    config.max_pending_count = 1;
    let client = mock.open_client(config, MemoryStore::default());
    client.record("m0", &VALUES).unwrap();
    mock.advance_time(8 * DAY_MS);
    client.record("m0", &VALUES).unwrap();
    assert_eq!(client.count_pending(), 1);
}
