//! A measurement counts in an epoch that it describes, or the application learns why not.

use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::mock::{DAY_MS, Mock, VALUES, create_config_with_mode};
use crate::mock_relays::{MockRelays, create_relay_config};

const NEW_VALUES: [&str; 2] = ["new", "new"];

/// One store, and the drops that any of its clients has reported.
struct Profile {
    mock: Arc<Mock>,
    config: ClientConfig,
    store: MemoryStore,
    drop_reasons: Arc<Mutex<Vec<DropReason>>>,
}

impl Profile {
    fn new(mode: Mode) -> Self {
        let mock = Mock::new();
        mock.lock().mode = mode;
        Self {
            mock,
            config: create_config_with_mode(mode),
            store: MemoryStore::default(),
            drop_reasons: Arc::default(),
        }
    }

    fn open_client(&self) -> Client {
        let reasons = self.drop_reasons.clone();
        let client = (self.mock).open_client(self.config.clone(), self.store.clone());
        client.with_drop_handler(move |measurement| reasons.lock().push(measurement.reason))
    }

    async fn deliver_values(&self, values: [&str; 2]) {
        self.mock.deliver_values(&self.open_client(), values).await;
    }
}

#[tokio::test]
async fn single_value_does_not_move_to_the_next_epoch() {
    // The value is left unpinned, pinned but unassigned, and assigned but unsealed.
    for unreachable_pattern in [Some("invalid"), Some("evaluate"), None] {
        for error_days in [0, 3, -600] {
            let mut profile = Profile::new(Mode::SingleValue);
            profile.config.max_send_delay = Duration::from_secs(10_000);
            let mock = &profile.mock;
            mock.lock().client_clock_error_ms = error_days * DAY_MS;
            mock.lock().unreachable_pattern = unreachable_pattern;
            mock.advance_time(5 * DAY_MS);
            let client = profile.open_client();
            client.record("m0", &VALUES).unwrap();
            client.process_pending().await;
            mock.lock().unreachable_pattern = None;
            mock.advance_time(3 * DAY_MS);
            profile.deliver_values(NEW_VALUES).await;
            let case = format!("{unreachable_pattern:?}, error_days={error_days}");
            assert_eq!(mock.list_epochs(), [101], "{case}");
            assert_eq!(mock.extract_share_flags(NEW_VALUES), [[true; 2]], "{case}");
            assert_eq!(profile.drop_reasons.lock().len(), 1, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn signed_slot_decides_the_epoch_of_a_single_value() {
    // Epoch 101 starts after 144 hours.
    for recording_hours in [141, 144] {
        for error_days in [0, 3, -3, -600] {
            // After a restart, a clock that is days off cannot be told from one that was reset.
            let expected_values = match (recording_hours, error_days) {
                (144, 0) => VALUES,
                _ => NEW_VALUES,
            };
            let (relays, mut config) = (MockRelays::new(), create_relay_config());
            config.metrics = create_config_with_mode(Mode::SingleValue).metrics;
            relays.mock.lock().mode = Mode::SingleValue;
            relays.mock.lock().client_clock_error_ms = error_days * DAY_MS;
            let store = MemoryStore::default();
            sleep(Duration::from_secs(recording_hours * 3600)).await;
            relays
                .open_client(config.clone(), &store)
                .record("m0", &VALUES)
                .unwrap();
            sleep(Duration::from_secs(86_400)).await;
            let client = relays.open_client(config, &store);
            client.record("m0", &NEW_VALUES).unwrap();
            client.flush().await;
            assert_eq!(relays.mock.list_epochs(), [101]);
            let flags = relays.mock.extract_share_flags(expected_values);
            assert_eq!(flags, [[true; 2]], "error_days={error_days}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn old_value_is_dropped_even_before_a_new_one_is_recorded() {
    const WEEK_S: u64 = 604_800;
    // The times are from the start of epoch 101.
    for (recording_s, restart_s, clock_error_s) in [
        (60, WEEK_S + 60, 0),
        (60, 30 * WEEK_S, 0),
        (60, WEEK_S + 86_400, -120),
        (WEEK_S - 600, WEEK_S, -2),
    ] {
        for mode in [Mode::SingleValue, Mode::DifferentiallyPrivate] {
            let case = format!("{mode:?}, restart_s={restart_s}");
            // Until a profile is in the sample.
            for profile_count in 0.. {
                assert!(profile_count < 300, "{case}");
                let (relays, mut config) = (MockRelays::new(), create_relay_config());
                config.metrics = create_config_with_mode(mode).metrics;
                relays.mock.lock().mode = mode;
                relays.mock.lock().client_clock_error_ms = clock_error_s * 1000;
                let store = MemoryStore::default();
                sleep(Duration::from_secs(6 * 86_400 + recording_s)).await;
                let client = relays.open_client(config.clone(), &store);
                client.record("m1", &["pin", "pin"]).unwrap();
                client.flush().await;
                client.record("m0", &VALUES).unwrap();
                relays.mock.lock().reports.clear();
                sleep(Duration::from_secs(restart_s - recording_s)).await;
                let (sender, drop_reasons) = std::sync::mpsc::channel();
                let client = (relays.open_client(config, &store))
                    .with_drop_handler(move |drop| sender.send(drop.reason).unwrap());
                client.flush().await;
                client.record("m0", &NEW_VALUES).unwrap();
                client.flush().await;
                assert_eq!(
                    Vec::from_iter(drop_reasons.try_iter()),
                    [DropReason::Expired],
                    "{case}"
                );
                if !relays.mock.list_epochs().is_empty() {
                    assert_eq!(relays.mock.extract_share_flags(NEW_VALUES), [[true; 2]]);
                    break;
                }
            }
        }
    }
}

#[tokio::test]
async fn drops_of_a_private_metric_do_not_disclose_the_sample() {
    let mut sampled_count = 0;
    // Each profile is sampled with probability 0.105, so both cases occur but for 1 run in 10^9.
    for _ in 0..200 {
        let profile = Profile::new(Mode::DifferentiallyPrivate);
        for expected_drop_count in [0, 1] {
            profile.deliver_values(VALUES).await;
            assert_eq!(profile.drop_reasons.lock().len(), expected_drop_count);
        }
        sampled_count += profile.mock.list_epochs().len();
    }
    assert!((1..100).contains(&sampled_count), "{sampled_count}");
}

#[tokio::test]
async fn correcting_the_clock_drops_only_a_single_value_of_an_earlier_process() {
    // The mock starts 705 days after the start of 1970.
    for (error_days, is_restart) in [(-705, true), (30, true), (4000, true), (-30, false)] {
        for mode in [Mode::AllValues, Mode::SingleValue] {
            let profile = Profile::new(mode);
            profile.mock.lock().client_clock_error_ms = error_days * DAY_MS;
            let mut client = profile.open_client();
            client.record("m0", &VALUES).unwrap();
            profile.mock.lock().client_clock_error_ms = 0;
            if is_restart {
                client = profile.open_client();
            }
            profile.mock.drain_client(&client).await;
            let drop_count = usize::from(is_restart && mode == Mode::SingleValue);
            let outcome = (
                profile.mock.list_epochs(),
                profile.drop_reasons.lock().len(),
            );
            assert_eq!(
                outcome,
                (vec![100; 1 - drop_count], drop_count),
                "error_days={error_days}"
            );
        }
    }
}

#[tokio::test]
async fn recording_time_before_the_pinned_epoch_is_not_trusted() {
    let profile = Profile::new(Mode::AllValues);
    profile.deliver_values(VALUES).await;
    profile.mock.advance_time(7 * DAY_MS);
    profile.mock.lock().client_clock_error_ms = -30 * DAY_MS;
    profile.open_client().record("m0", &VALUES).unwrap();
    profile.mock.lock().client_clock_error_ms = 0;
    profile.mock.drain_client(&profile.open_client()).await;
    assert_eq!(profile.mock.list_epochs(), [100, 101]);
}

#[tokio::test]
async fn single_value_of_unknown_age_counts_only_in_its_own_epoch() {
    // The clock's errors at the recording and after the restart, and the true days of both.
    for (error_days, days, expected_epochs) in [
        ([-705, 0], [0, 1], &[100, 100][..]),
        ([0, -705], [7, 8], &[100, 101]),
        ([-705, 0], [0, 7], &[100]),
        ([-30, 0], [0, 7], &[100]),
        ([4000, 0], [0, 7], &[100]),
        ([0, -705], [0, 7], &[100]),
    ] {
        for unreachable_pattern in [None, Some("invalid")] {
            let profile = Profile::new(Mode::SingleValue);
            let (mock, client) = (&profile.mock, profile.open_client());
            client.record("m1", &VALUES).unwrap();
            mock.drain_client(&client).await;
            mock.advance_time(days[0] * DAY_MS);
            mock.lock().client_clock_error_ms = error_days[0] * DAY_MS;
            client.record("m0", &VALUES).unwrap();
            mock.advance_time((days[1] - days[0]) * DAY_MS);
            mock.lock().client_clock_error_ms = error_days[1] * DAY_MS;
            mock.lock().unreachable_pattern = unreachable_pattern;
            profile.open_client().process_pending().await;
            mock.lock().unreachable_pattern = None;
            mock.drain_client(&profile.open_client()).await;
            assert_eq!(
                mock.list_epochs(),
                expected_epochs,
                "{error_days:?}, {days:?}"
            );
            assert_eq!(profile.drop_reasons.lock().len(), 2 - expected_epochs.len());
        }
    }
}

#[tokio::test]
async fn measurement_of_a_removed_metric_is_reported_as_dropped() {
    let mut profile = Profile::new(Mode::AllValues);
    profile.open_client().record("m1", &VALUES).unwrap();
    profile.config.metrics.remove(1);
    // This process saves the state without the measurement, and exits before its first pass.
    profile.open_client().record("m2", &VALUES).unwrap();
    profile.mock.drain_client(&profile.open_client()).await;
    profile.deliver_values(VALUES).await;
    assert_eq!(profile.mock.list_epochs(), [100; 2]);
    assert_eq!(profile.drop_reasons.lock().len(), 1);
}

#[test]
fn drop_is_reported_if_its_pass_is_cancelled() {
    let mut profile = Profile::new(Mode::AllValues);
    profile.open_client().record("m1", &VALUES).unwrap();
    profile.config.metrics.remove(1);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(1)
        .build()
        .unwrap();
    runtime.block_on(async { profile.open_client().process_pending().now_or_never() });
    // Waits for the blocking task of the pass.
    runtime.block_on(runtime.spawn_blocking(|| ())).unwrap();
    assert_eq!(profile.drop_reasons.lock().len(), 1);
}

#[tokio::test]
async fn lost_state_is_reported() {
    let mut profile = Profile::new(Mode::AllValues);
    profile.store.save_state(&[]).unwrap();
    profile.open_client().record("m0", &VALUES).unwrap();
    let error = profile.open_client().process_pending().await.last_error;
    assert!(matches!(error, Some(ClientError::StateLost)), "{error:?}");
}

#[tokio::test]
async fn close_of_another_epoch_drops_nothing() {
    let profile = Profile::new(Mode::AllValues);
    profile.mock.lock().closed_epoch = Some(Epoch::new(99));
    profile.mock.lock().report_statuses = [410].into();
    profile.deliver_values(VALUES).await;
    assert_eq!(profile.mock.list_epochs(), [100]);
}
