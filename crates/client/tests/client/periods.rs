//! A call of `add` counts in its own period, or the application is told that it was dropped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use asterism_client::*;
use asterism_protocol::Header;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::{sleep, timeout};

use crate::mock::{copy_fixture, create_config, open_report};
use crate::mock_relays::{MockRelays, create_relay_config};
use crate::uploads::{DAY, SECOND};

const SEED_COUNT: u64 = 300;
const STEP_COUNT: usize = 60;
const MAX_DELAY_EPOCH_COUNT: usize = 3;
const MINUTE_MS: i64 = 60_000;
const HOUR_MS: i64 = 60 * MINUTE_MS;
/// In minutes. Any two differ by more than the two slots within which a clock counts as right.
const CLOCK_ERRORS: [i64; 10] = [
    0, 0, 300, -300, 4338, -4338, 10_080, -10_080, 43_200, -864_000,
];
const PAUSES_MINUTES: [u64; 6] = [15, 60, 180, 660, 1560, 3000];

/// A store, its servers, and the plaintext model of its calls.
struct Profile {
    relays: Arc<MockRelays>,
    config: ClientConfig,
    store: MemoryStore,
    drop_count: Arc<AtomicUsize>,
    /// The totals by the epoch of their calls.
    expected: BTreeMap<u32, i64>,
}

impl Profile {
    fn new(mut config: ClientConfig) -> Self {
        let metrics = [Aggregate::Count, Aggregate::Last].map(|aggregate| {
            let metric = Metric::new(
                aggregate.as_str(),
                50,
                config.metrics[0].attributes().into(),
            );
            metric.unwrap().with_aggregate(aggregate).unwrap()
        });
        config.metrics.extend(metrics.clone());
        config.max_send_delay = Duration::ZERO;
        let relays = MockRelays::new();
        relays.mock.lock().extra_metrics = metrics.to_vec();
        relays.lock().extra_metrics = metrics.into();
        Self {
            relays,
            config,
            store: MemoryStore::default(),
            drop_count: Arc::default(),
            expected: BTreeMap::new(),
        }
    }

    fn open_client(&self) -> Client {
        let drop_count = self.drop_count.clone();
        (self.relays.open_client(self.config.clone(), &self.store))
            .with_drop_handler(move |_| _ = drop_count.fetch_add(1, Ordering::Relaxed))
    }

    fn read_true_epoch(&self) -> u32 {
        self.config
            .schedule
            .epoch_at(self.relays.update_time())
            .number()
    }

    fn set_clock_error(&self, error_ms: i64) {
        self.relays.mock.lock().client_clock_error_ms = error_ms;
    }

    fn add_amount(&mut self, client: &Client, amount: i64) {
        *self.expected.entry(self.read_true_epoch()).or_default() += amount;
        client.add("count", &["a"], amount).unwrap();
    }

    /// Returns whether the client has compared its clock with that of the services.
    async fn run_session(&mut self, client: &mut Client) -> bool {
        *client = self.open_client();
        self.add_amount(client, 0);
        let request_count = self.relays.lock().urls.len();
        let progress = client.process_pending().await;
        progress.last_error.is_none() && self.relays.lock().urls.len() > request_count
    }

    async fn run_faulty_session(&mut self, client: &mut Client, rng: &mut StdRng) {
        *client = self.open_client();
        self.add_amount(client, 1);
        let error_ms = self.relays.mock.lock().client_clock_error_ms;
        let lag_ms = [0, 3, 30].choose(rng).unwrap() * HOUR_MS;
        // A slot whose age equals the clock's error would confirm that clock.
        if (lag_ms + error_ms).abs() > 150 * MINUTE_MS {
            let slot_ms = self.relays.update_time() - lag_ms as u64;
            self.relays.lock().configuration_ms = Some(slot_ms);
        }
        self.relays.mock.lock().unreachable_pattern = rng.random_bool(0.5).then_some("randomness");
        self.relays.lock().suspension = rng.random_bool(0.3).then_some(DAY / 6);
        client.process_pending().await;
        self.relays.mock.lock().unreachable_pattern = None;
        let mut state = self.relays.lock();
        (state.configuration_ms, state.suspension) = (None, None);
    }

    /// Flushes in the middle of the next epochs, and removes the reported totals from `expected`.
    async fn finish_periods(&mut self, case: &str) {
        // A clock that was set back by less than the time since its reading delays the last session.
        for _ in 0..MAX_DELAY_EPOCH_COUNT {
            let end_ms = (self.config.schedule).end_ms(Epoch::new(self.read_true_epoch()));
            sleep(Duration::from_millis(end_ms - self.relays.update_time()) + 4 * DAY).await;
            timeout(DAY, self.open_client().flush()).await.expect(case);
        }
        assert_eq!(self.open_client().list_pending(), [], "{case}");
        let metric = self.config.find_metric("count").unwrap();
        for report in self.relays.mock.lock().reports.drain(..) {
            let epoch = Header::parse(&report).unwrap().epoch.number() - 1;
            let total = self.expected.remove(&epoch).expect(case).to_string();
            let is_exact = open_report(metric, ["a", &total], report).is_some();
            assert!(
                is_exact,
                "{case}: the total of epoch {epoch} is not {total}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_period_is_reported_exactly_or_the_application_is_told() {
    let (mut period_count, mut dropped_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let (mut rng, has_right_clock) = (StdRng::seed_from_u64(seed), seed % 3 == 0);
        let mut profile = Profile::new(match seed % 4 {
            0 => create_config(),
            _ => create_relay_config(),
        });
        profile.relays.lock().boot_id = (seed % 2 == 1).then_some(0);
        profile.relays.lock().features.forwards_evaluations = seed % 5 < 2;
        let draw_error_ms = |rng: &mut StdRng| match has_right_clock {
            true => 0,
            false => CLOCK_ERRORS.choose(rng).unwrap() * MINUTE_MS,
        };
        profile.set_clock_error(draw_error_ms(&mut rng));
        // No call is within minutes of an epoch's start, where the clock's tolerance applies.
        sleep(420 * SECOND).await;
        // A second step before the next reading of the clock could undo the first unseen.
        let (mut client, mut is_clock_known) = (profile.open_client(), false);
        for _ in 0..STEP_COUNT {
            let epoch = profile.read_true_epoch();
            match rng.random_range(0..6) {
                0 | 1 => profile.add_amount(&client, rng.random_range(1..=10)),
                2 => {
                    if let Some(boot_id) = &mut profile.relays.lock().boot_id {
                        *boot_id += rng.random_range(0..=1);
                    }
                    client = profile.open_client();
                }
                3 => is_clock_known |= profile.run_session(&mut client).await,
                4 => profile.run_faulty_session(&mut client, &mut rng).await,
                _ if std::mem::take(&mut is_clock_known) => {
                    profile.set_clock_error(draw_error_ms(&mut rng))
                }
                _ => {}
            }
            sleep(Duration::from_mins(
                *PAUSES_MINUTES.choose(&mut rng).unwrap(),
            ))
            .await;
            // With a right clock and a session in each epoch, no total may be dropped.
            if has_right_clock && profile.read_true_epoch() > epoch {
                profile.run_session(&mut client).await;
            }
        }
        period_count += profile.expected.len();
        profile.finish_periods(&format!("seed={seed}")).await;
        let is_told = profile.drop_count.load(Ordering::Relaxed) > 0;
        assert!(
            profile.expected.is_empty() || is_told && !has_right_clock,
            "seed={seed}"
        );
        dropped_count += profile.expected.len();
    }
    println!("{dropped_count} of {period_count} periods were dropped");
    assert!(3 * dropped_count < period_count);
}

#[tokio::test(start_paused = true)]
async fn uptime_dates_a_call_whose_clock_is_corrected_before_the_next_session() {
    for (error_days, is_restart) in [(-600, false), (-600, true), (9, false), (9, true)] {
        let mut profile = Profile::new(create_relay_config());
        profile.relays.lock().boot_id = Some(1);
        let mut client = profile.open_client();
        profile.run_session(&mut client).await;
        sleep(7 * DAY).await;
        profile.set_clock_error(error_days * 24 * HOUR_MS);
        profile.add_amount(&client, 4);
        profile.set_clock_error(0);
        if is_restart {
            client = profile.open_client();
        }
        client.flush().await;
        let case = format!("error_days={error_days}, is_restart={is_restart}");
        profile.finish_periods(&case).await;
        assert_eq!(profile.expected, BTreeMap::new(), "{case}");
    }
}

/// A pause of a virtual machine gives the client the same inputs, and its call is of the previous epoch.
#[tokio::test(start_paused = true)]
async fn forward_step_before_the_first_session_drops_the_first_period() {
    let mut profile = Profile::new(create_relay_config());
    profile.relays.lock().boot_id = Some(1);
    profile.set_clock_error(-168 * HOUR_MS);
    let client = profile.open_client();
    profile.add_amount(&client, 4);
    profile.set_clock_error(0);
    client.flush().await;
    profile.finish_periods("").await;
    assert_eq!(profile.drop_count.load(Ordering::Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn first_aggregate_of_an_application_with_a_wrong_clock_counts_in_its_own_period() {
    let mut profile = Profile::new(create_relay_config());
    profile.set_clock_error(-72 * HOUR_MS);
    let client = (profile.relays).open_client(create_relay_config(), &profile.store);
    client.record("m0", &["a", "a"]).unwrap();
    client.flush().await;
    profile.relays.mock.lock().reports.clear();
    // The local clock is still in the pinned epoch.
    sleep(7 * DAY).await;
    let client = profile.open_client();
    profile.add_amount(&client, 4);
    client.flush().await;
    profile.finish_periods("").await;
    assert_eq!(profile.expected, BTreeMap::new());
}

/// Only a request to a replica in every session would show an error of under two slots.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the total of epoch 100 is not 3")]
async fn known_issue_clock_that_the_slot_confirms_moves_no_call_to_the_next_period() {
    let mut profile = Profile::new(create_relay_config());
    profile.set_clock_error(HOUR_MS / 2);
    let mut client = profile.open_client();
    profile.run_session(&mut client).await;
    sleep(6 * DAY - 600 * SECOND).await;
    profile.add_amount(&client, 3);
    profile.finish_periods("").await;
}

#[tokio::test(start_paused = true)]
async fn hanging_replicas_do_not_hold_up_other_measurements_for_undated_totals() {
    let mut profile = Profile::new(create_relay_config());
    profile.set_clock_error(5 * HOUR_MS);
    profile.relays.lock().features.forwards_evaluations = true;
    profile.relays.lock().replica_delays = [60 * SECOND; 2];
    let client = profile.open_client();
    profile.add_amount(&client, 4);
    client.record("m0", &["a", "a"]).unwrap();
    timeout(6 * SECOND, client.flush()).await.unwrap();
    profile.relays.mock.lock().reports.pop().unwrap();
    // A slow answer still arrives.
    profile.relays.lock().replica_delays = [20 * SECOND; 2];
    profile.finish_periods("").await;
    assert_eq!(profile.expected, BTreeMap::new());
}

#[tokio::test(start_paused = true)]
async fn state_with_totals_has_a_version_that_earlier_releases_refuse() {
    let mut profile = Profile::new(create_relay_config());
    let client = profile.open_client();
    client.record("m0", &["a", "a"]).unwrap();
    client.flush().await;
    assert_eq!(profile.store.load_state().unwrap().unwrap()[0], 3);
    profile.add_amount(&client, 4);
    assert_eq!(profile.store.load_state().unwrap().unwrap()[0], 5);
}

/// Each was last used one day into epoch 101, after a session in epoch 100.
#[tokio::test(start_paused = true)]
async fn stores_of_earlier_releases_open_with_their_measurements_and_totals() {
    let expected = [
        (101, "m0", ["8-30d", "de"]),
        (101, "count", ["a", "3"]),
        (101, "count", ["b", "1"]),
        (101, "last", ["a", "x"]),
        (102, "count", ["a", "4"]),
    ];
    for (name, count) in [("released-client-0.3.1", 1), ("released-client-0.4", 5)] {
        let (profile, directory) = (Profile::new(create_relay_config()), copy_fixture(name));
        for _ in 0..2 {
            sleep(7 * DAY).await;
            let store = FileStore::open(&directory).unwrap();
            let client = Client::open(profile.config.clone(), profile.relays.clone(), store);
            client
                .unwrap()
                .with_clock(profile.relays.clone())
                .flush()
                .await;
        }
        let reports = profile.relays.mock.lock().reports.clone();
        assert_eq!(reports.len(), count, "{name}");
        for row @ (epoch, metric_name, values) in &expected[..count] {
            let metric = profile.config.find_metric(metric_name).unwrap();
            let is_expected = |report: &Vec<u8>| {
                Header::parse(report).unwrap().epoch.number() == *epoch
                    && open_report(metric, *values, report.clone()).is_some()
            };
            assert!(reports.iter().any(is_expected), "{name}: {row:?}");
        }
    }
}
