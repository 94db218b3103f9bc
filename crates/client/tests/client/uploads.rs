//! Delivery through mixing relays.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use asterism_envelope::{CONFIGURATION_PATH, SigningKey, UPLOAD_PATH, Upload};
use asterism_protocol::Header;
use tokio::time::{Instant, sleep, timeout};

use crate::mock::{DAY_MS, VALUES, copy_fixture, create_config};
use crate::mock_relays::{Fault, MockRelays, create_relay_config};

pub const SECOND: Duration = Duration::from_secs(1);
pub const DAY: Duration = Duration::from_secs(86_400);

pub fn create_client() -> (Arc<MockRelays>, Client) {
    let relays = MockRelays::new();
    let client = relays.open_client(create_relay_config(), &MemoryStore::default());
    (relays, client)
}

pub async fn run_session(client: &Client, duration: Duration) {
    timeout(duration, client.run()).await.unwrap_err();
}

/// Delivers one measurement with `faults`, and returns how long that took.
async fn deliver_with_faults(faults: &[(&'static str, Fault)]) -> (Arc<MockRelays>, Duration) {
    let (relays, client) = create_client();
    relays.lock().faults.extend(faults);
    client.record("m0", &VALUES).unwrap();
    let start_time = Instant::now();
    timeout(DAY, client.flush()).await.unwrap();
    assert_eq!(relays.mock.extract_share_flags(VALUES), [[true; 2]]);
    (relays, start_time.elapsed())
}

#[tokio::test(start_paused = true)]
async fn ten_second_sessions_deliver_every_report_in_one_upload_each() {
    let (relays, store) = (MockRelays::new(), MemoryStore::default());
    for _ in 0..7 {
        let client = relays.open_client(create_relay_config(), &store);
        let record_burst = async {
            for index in 0..25 {
                sleep(SECOND / 10).await;
                client.record(&format!("m{index}"), &VALUES).unwrap();
            }
        };
        tokio::join!(run_session(&client, 10 * SECOND), record_burst);
        sleep(DAY - 10 * SECOND).await;
    }
    assert_eq!(relays.mock.lock().reports.len(), 175);
    assert_eq!(relays.list_upload_shapes(), [(false, 26); 7]);
    // One configuration and one upload per session, and one evaluation per epoch.
    assert_eq!(relays.lock().urls.len(), 2 * 7 + 2);
}

#[tokio::test(start_paused = true)]
async fn unused_wide_metric_adds_few_envelopes() {
    let (relays, mut config) = (MockRelays::new(), create_relay_config());
    config
        .metrics
        .push(Metric::new("wide", 50, vec![Attribute::new("url", 4096)]).unwrap());
    let client = relays.open_client(config, &MemoryStore::default());
    (0..25).for_each(|_| client.record("m0", &VALUES).unwrap());
    client.flush().await;
    assert_eq!(relays.mock.lock().reports.len(), 25);
    assert_eq!(relays.lock().uploads[0].1.len(), 6 + 26 * 258 + 3 * 4354);
}

#[tokio::test(start_paused = true)]
async fn forged_configuration_is_never_used() {
    let (relays, client) = create_client();
    relays.lock().faults = [(CONFIGURATION_PATH, Fault::ForgedConfiguration); 3].into();
    client.record("m0", &VALUES).unwrap();
    timeout(SECOND / 4, client.flush()).await.unwrap_err();
    let urls = relays.lock().urls.clone();
    assert_eq!(BTreeSet::from_iter(&urls).len(), 3);
    assert!(urls.iter().all(|url| url.ends_with(CONFIGURATION_PATH)));
    timeout(DAY, client.flush()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn replayed_configuration_yields_no_report_in_its_epoch() {
    let (relays, _) =
        deliver_with_faults(&[(CONFIGURATION_PATH, Fault::ReplayedConfiguration)]).await;
    assert_eq!(relays.mock.list_epochs(), [100]);
}

#[tokio::test(start_paused = true)]
async fn retry_goes_to_the_next_relay_only_after_a_refusal() {
    for (fault, is_unknown) in [
        (Fault::Status(200), true),
        (Fault::Status(410), true),
        (Fault::Status(502), true),
        (Fault::Status(503), true),
        (Fault::LostResponse, true),
        (Fault::Frozen, true),
        (Fault::FailedHandshake, false),
        (Fault::Refusal(400), false),
        (Fault::Refusal(410), false),
        (Fault::Refusal(425), false),
        (Fault::Refusal(429), false),
        (Fault::Refusal(503), false),
    ] {
        let (relays, duration) = deliver_with_faults(&[(UPLOAD_PATH, fault)]).await;
        assert_eq!(duration > Duration::ZERO, is_unknown, "{duration:?}");
        let wait_s = match fault {
            Fault::Frozen => 30,
            Fault::Status(503) => 20,
            _ => 0,
        };
        assert!(duration <= (wait_s + 1) * SECOND, "{duration:?}");
        assert_eq!(relays.list_upload_shapes(), [(false, 8), (is_unknown, 8)]);
        let uploads = &relays.lock().uploads;
        assert_eq!(uploads[0].0 == uploads[1].0, is_unknown);
        assert_eq!(uploads[0].1[2..], uploads[1].1[2..]);
    }
}

#[tokio::test(start_paused = true)]
async fn retry_after_applies_to_each_relay() {
    let (relays, duration) = deliver_with_faults(&[(UPLOAD_PATH, Fault::Refusal(503)); 3]).await;
    assert!((20..22).contains(&duration.as_secs()), "{duration:?}");
    assert_eq!(relays.lock().uploads.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn frozen_server_is_hedged() {
    for (path, expected_ms) in [(CONFIGURATION_PATH, 3000), ("evaluate", 1000)] {
        let (relays, duration) = deliver_with_faults(&[(path, Fault::Frozen)]).await;
        assert!(
            duration.as_millis().abs_diff(expected_ms) < 10,
            "{duration:?}"
        );
        let urls = &relays.lock().urls;
        assert_eq!(
            (urls.len(), BTreeSet::from_iter(urls).len()),
            (4, 4),
            "{urls:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn configuration_is_hedged_only_once() {
    let (_, duration) = deliver_with_faults(&[(CONFIGURATION_PATH, Fault::Frozen); 2]).await;
    assert_eq!(duration.as_secs(), 30);
}

#[tokio::test(start_paused = true)]
async fn upload_is_never_hedged_and_leaves_a_frozen_relay_after_one_retry() {
    let (relays, duration) = deliver_with_faults(&[(UPLOAD_PATH, Fault::Frozen); 2]).await;
    assert!((60..=61).contains(&duration.as_secs()), "{duration:?}");
    let shapes = relays.list_upload_shapes();
    assert_eq!(shapes, [(false, 8), (true, 8), (true, 8)]);
    let uploads = &relays.lock().uploads;
    assert_eq!(uploads[0].0, uploads[1].0);
    assert_ne!(uploads[0].0, uploads[2].0);
}

#[tokio::test(start_paused = true)]
async fn clients_of_a_failed_randomness_replica_spread_over_the_others() {
    for mut config in [create_relay_config(), create_config()] {
        let urls = (0..3).map(|index| format!("http://randomness-{index}.invalid"));
        config.randomness_urls = urls.collect();
        let mut successors = BTreeSet::new();
        for _ in 0..120 {
            let relays = MockRelays::new();
            relays.mock.lock().unreachable_pattern = Some("randomness-0");
            let client = relays.open_client(config.clone(), &MemoryStore::default());
            client.record("m0", &VALUES).unwrap();
            client.flush().await;
            let urls = &relays.lock().urls;
            if urls.iter().any(|url| url.contains("randomness-0")) {
                successors.insert(urls.iter().rfind(|url| url.ends_with("evaluate")).cloned());
            }
        }
        assert_eq!(successors.len(), 2, "{successors:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn later_session_sends_the_same_envelopes_to_the_same_relay_once_per_epoch() {
    for (fault, is_restart) in [
        (Fault::LostResponse, true),
        (Fault::LostResponse, false),
        (Fault::Frozen, true),
    ] {
        let (relays, store) = (MockRelays::new(), MemoryStore::default());
        for (day_count, is_resumed) in [(0, true), (1, false), (7, true)] {
            sleep(day_count * DAY).await;
            relays.lock().faults = [(UPLOAD_PATH, fault)].into();
            let mut client = relays.open_client(create_relay_config(), &store);
            client.record("m0", &VALUES).unwrap();
            timeout(SECOND / 4, client.flush()).await.unwrap_err();
            // A suspension, which is shorter than the longest session.
            sleep(60 * SECOND).await;
            if is_restart {
                client = relays.open_client(create_relay_config(), &store);
            }
            client.record("m1", &VALUES).unwrap();
            client.flush().await;
            let expected_shapes = [(false, 8), (true, 8), (false, 8)];
            assert_eq!(relays.list_upload_shapes(), expected_shapes);
            let uploads = std::mem::take(&mut relays.lock().uploads);
            assert_eq!(
                count_envelopes(&uploads[..2]),
                if is_resumed { 8 } else { 16 }
            );
            assert_eq!(uploads[0].0, uploads[1].0);
            // Only unchanged envelopes may state their age.
            let queries = std::mem::take(&mut relays.lock().upload_queries);
            let expected_queries = ["", if is_resumed { "age_s=64" } else { "" }, ""];
            assert_eq!(queries, expected_queries);
        }
        assert_eq!(relays.mock.lock().reports.len(), 6);
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_after_an_unknown_outcome_keep_the_envelopes_for_the_next_session() {
    let (relays, store) = (MockRelays::new(), MemoryStore::default());
    relays.lock().faults = [(UPLOAD_PATH, Fault::Refusal(503)); 3].into();
    (relays.lock().faults).push_front((UPLOAD_PATH, Fault::LostResponse));
    let client = relays.open_client(create_relay_config(), &store);
    client.record("m0", &VALUES).unwrap();
    run_session(&client, 10 * SECOND).await;
    assert_eq!(client.count_pending(), 1);
    (relays.open_client(create_relay_config(), &store).flush()).await;
    assert_eq!(count_envelopes(&relays.lock().uploads), 8);
    assert!(
        relays
            .lock()
            .upload_queries
            .last()
            .unwrap()
            .starts_with("age_s=")
    );
}

#[tokio::test(start_paused = true)]
async fn refused_envelopes_do_not_link_two_sessions() {
    let (relays, client) = create_client();
    relays.lock().faults = [(UPLOAD_PATH, Fault::Refusal(503)); 3].into();
    client.record("m0", &VALUES).unwrap();
    timeout(SECOND, client.flush()).await.unwrap_err();
    sleep(60 * SECOND).await;
    client.flush().await;
    assert_eq!(count_envelopes(&relays.lock().uploads), 16);
}

#[tokio::test(start_paused = true)]
async fn later_session_sets_repeat_only_after_an_unknown_outcome() {
    for (first_fault, is_repeat) in [(Fault::Refusal(503), false), (Fault::LostResponse, true)] {
        let (relays, store) = (MockRelays::new(), MemoryStore::default());
        relays.lock().faults = [(UPLOAD_PATH, Fault::FailedHandshake); 3].into();
        relays.lock().faults.push_front((UPLOAD_PATH, first_fault));
        let client = relays.open_client(create_relay_config(), &store);
        client.record("m0", &VALUES).unwrap();
        run_session(&client, 10 * SECOND).await;
        assert_eq!(client.count_pending(), 1);
        (relays.open_client(create_relay_config(), &store).flush()).await;
        assert_eq!(relays.list_upload_shapes()[4], (is_repeat, 8));
    }
}

#[tokio::test(start_paused = true)]
async fn three_refusals_start_a_long_exponential_backoff() {
    for (path, fault, relay_count) in [
        (CONFIGURATION_PATH, Fault::FailedHandshake, 3),
        (CONFIGURATION_PATH, Fault::Status(502), 30),
        (UPLOAD_PATH, Fault::FailedHandshake, 3),
        (UPLOAD_PATH, Fault::Refusal(503), 3),
    ] {
        let (relays, mut config) = (MockRelays::new(), create_relay_config());
        let urls = (0..relay_count).map(|index| format!("https://relay-{index}.invalid"));
        config.relay_urls = urls.collect();
        relays.lock().faults = [(path, fault); 100].into();
        let client = relays.open_client(config, &MemoryStore::default());
        client.record("m0", &VALUES).unwrap();
        run_session(&client, 30 * SECOND).await;
        assert_eq!(100 - relays.lock().faults.len(), 3);
        // The shortest backoffs are 30, 60, 120 and 240 s.
        run_session(&client, 420 * SECOND).await;
        assert!((6..=12).contains(&(100 - relays.lock().faults.len())));
        relays.lock().faults.clear();
        run_session(&client, 1200 * SECOND).await;
        assert_eq!(client.count_pending(), 0);
    }
}

/// Returns the number of distinct envelopes.
fn count_envelopes(uploads: &[(String, Vec<u8>)]) -> usize {
    let uploads = uploads.iter().map(|(_, body)| Upload::parse(body).unwrap());
    BTreeSet::from_iter(uploads.flat_map(|upload| upload.split_envelopes())).len()
}

#[tokio::test(start_paused = true)]
async fn signature_by_a_standby_key_revokes_the_first_key() {
    let (relays, store, mut config) = (
        MockRelays::new(),
        MemoryStore::default(),
        create_relay_config(),
    );
    config.standby_verification_keys = vec![SigningKey::from_seed(&[2; 32]).to_verification_key()];
    for (signing_seed, is_accepted) in [(0, true), (3, false), (2, true), (0, false), (2, true)] {
        relays.lock().signing_seed = signing_seed;
        let client = relays.open_client(config.clone(), &store);
        client.record("m0", &VALUES).unwrap();
        let result = timeout(SECOND, client.flush()).await;
        assert_eq!(result.is_ok(), is_accepted, "signing_seed={signing_seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn refused_epoch_does_not_delay_the_next_and_is_dropped_at_its_close() {
    let (relays, client) = create_client();
    relays.lock().refused_epoch = Some(Epoch::new(100));
    client.record("m0", &VALUES).unwrap();
    run_session(&client, 10 * SECOND).await;
    sleep(6 * DAY).await;
    client.record("m0", &VALUES).unwrap();
    run_session(&client, 10 * SECOND).await;
    assert_eq!(relays.mock.list_epochs(), [101]);
    assert_eq!(client.count_pending(), 1);
    sleep(DAY).await;
    run_session(&client, 10 * SECOND).await;
    assert_eq!(client.count_pending(), 0);
}

#[tokio::test(start_paused = true)]
async fn unlisted_metric_is_not_uploaded_until_it_is_listed() {
    let (relays, client) = create_client();
    relays.mock.lock().unregistered_metric = Some(create_relay_config().metrics[0].clone());
    client.record("m0", &VALUES).unwrap();
    client.record("m1", &VALUES).unwrap();
    run_session(&client, 3000 * SECOND).await;
    assert_eq!(relays.mock.lock().attempts.len(), 1);
    assert_eq!(relays.lock().urls.len(), 3);
    relays.mock.lock().unregistered_metric = None;
    timeout(DAY, client.flush()).await.unwrap();
    assert_eq!(relays.mock.extract_share_flags(VALUES), [[true; 2]]);
}

#[tokio::test(start_paused = true)]
async fn flush_retries_an_unlisted_metric_with_backoff() {
    let (relays, client) = create_client();
    relays.mock.lock().unregistered_metric = Some(create_relay_config().metrics[0].clone());
    client.record("m0", &VALUES).unwrap();
    client.record("m1", &VALUES).unwrap();
    let list_metric = async {
        sleep(480 * SECOND).await;
        assert_eq!(client.count_pending(), 1);
        relays.mock.lock().unregistered_metric = None;
    };
    let (result, ()) = tokio::join!(timeout(1600 * SECOND, client.flush()), list_metric);
    result.unwrap();
    assert!(relays.lock().urls.len() < 20);
}

#[tokio::test(start_paused = true)]
async fn cancelled_flush_stops_retrying_a_metric_that_is_never_listed() {
    let (relays, client) = create_client();
    relays.mock.lock().unregistered_metric = Some(create_relay_config().metrics[0].clone());
    client.record("m0", &VALUES).unwrap();
    timeout(SECOND, client.flush()).await.unwrap_err();
    run_session(&client, 4 * DAY).await;
    assert!(relays.lock().urls.len() < 20);
}

#[tokio::test(start_paused = true)]
async fn slot_comes_from_the_configuration_whatever_the_clock() {
    for (error_days, is_held, expected_slot) in [(3, false, 24), (-600, false, 24), (3, true, 168)]
    {
        let (relays, mut config) = (MockRelays::new(), create_relay_config());
        relays.mock.lock().client_clock_error_ms = error_days * DAY_MS;
        config.hold_until_key_destroyed = is_held;
        let client = relays.open_client(config, &MemoryStore::default());
        client.record("m0", &VALUES).unwrap();
        timeout(7 * DAY, client.flush()).await.unwrap();
        let header = Header::parse(&relays.mock.lock().reports[0]).unwrap();
        assert_eq!((header.epoch.number(), header.slot.0), (100, expected_slot));
    }
}

#[tokio::test(start_paused = true)]
async fn stores_of_earlier_releases_are_delivered_through_relays() {
    for name in ["released-client", "released-client-0.2"] {
        let (relays, directory) = (MockRelays::new(), copy_fixture(name));
        let store = FileStore::open(&directory).unwrap();
        let client = Client::open(create_relay_config(), relays.clone(), store).unwrap();
        client.with_clock(relays.clone()).flush().await;
        // Only the sealed reports may have been sent before.
        assert_eq!(relays.list_upload_shapes(), [(true, 8), (false, 8)]);
        assert_eq!(relays.mock.lock().reports.len(), 3);
        assert_eq!(relays.mock.extract_share_flags(VALUES), [[false; 2]]);
    }
}

#[tokio::test(start_paused = true)]
async fn replayed_configuration_does_not_end_the_wait_after_a_loss() {
    let (relays, mut store) = (MockRelays::new(), MemoryStore::default());
    store.save_state(&[]).unwrap();
    relays.lock().faults = [(CONFIGURATION_PATH, Fault::ReplayedConfiguration)].into();
    let client = relays.open_client(create_relay_config(), &store);
    client.record("m0", &VALUES).unwrap();
    client.flush().await;
    assert_eq!(relays.mock.list_epochs(), [101]);
}

#[tokio::test(start_paused = true)]
async fn session_uses_one_relay_unless_its_forwarding_fails() {
    for (fault, expected_ms, is_relay_kept) in [
        (None, 0, true),
        (Some(Fault::Status(404)), 0, true),
        (Some(Fault::Status(502)), 0, true),
        (Some(Fault::Status(200)), 0, true),
        (Some(Fault::LostResponse), 0, false),
        (Some(Fault::Frozen), 1000, false),
    ] {
        let (relays, client) = create_client();
        relays.lock().features.forwards_evaluations = true;
        relays
            .lock()
            .faults
            .extend(fault.map(|fault| ("evaluate", fault)));
        client.record("m0", &VALUES).unwrap();
        let start_time = Instant::now();
        client.flush().await;
        assert!(start_time.elapsed().as_millis().abs_diff(expected_ms) < 10);
        assert_eq!(relays.mock.extract_share_flags(VALUES), [[true; 2]]);
        let urls = &relays.lock().urls;
        let mut hosts = Vec::from_iter(urls.iter().map(|url| url.split('/').nth(2).unwrap()));
        assert!(fault.is_none() || hosts.remove(2).starts_with("randomness"));
        let flags = Vec::from_iter(hosts.iter().map(|&host| host == hosts[0]));
        assert_eq!(flags, [true, true, is_relay_kept], "{urls:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn overloaded_replicas_behind_a_relay_get_no_direct_request() {
    let (relays, client) = create_client();
    relays.lock().features.forwards_evaluations = true;
    relays.lock().faults = [("evaluate", Fault::Status(503))].into();
    client.record("m0", &VALUES).unwrap();
    let start_time = Instant::now();
    client.flush().await;
    assert!((20..22).contains(&start_time.elapsed().as_secs()));
    assert!(relays.lock().urls.iter().all(|url| url.contains("relay")));
}

#[tokio::test(start_paused = true)]
async fn randomness_key_is_replaceable_until_an_evaluation_has_passed() {
    let (relays, client) = create_client();
    for (key_seeds, expected_count) in [([1, 0, 0], 0), ([1; 3], 2), ([2; 3], 2)] {
        relays.mock.lock().key_seeds = key_seeds;
        client
            .record(&format!("m{}", key_seeds[2]), &VALUES)
            .unwrap();
        timeout(20 * SECOND, client.flush()).await.ok();
        assert_eq!(relays.mock.lock().reports.len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn flush_uses_a_replaced_key_without_waiting_for_the_backoff() {
    let (relays, client) = create_client();
    relays.mock.lock().key_seeds = [1, 0, 0];
    client.record("m0", &VALUES).unwrap();
    timeout(300 * SECOND, client.flush()).await.unwrap_err();
    relays.mock.lock().key_seeds = [1; 3];
    timeout(SECOND / 10, client.flush()).await.unwrap();
    assert_eq!(relays.mock.list_epochs(), [100]);
}

#[tokio::test(start_paused = true)]
async fn upload_with_an_unknown_outcome_moves_to_the_next_relay_in_the_list() {
    for _ in 0..30 {
        let (relays, _) = deliver_with_faults(&[(UPLOAD_PATH, Fault::LostResponse); 2]).await;
        let (urls, uploads) = (create_relay_config().relay_urls, &relays.lock().uploads);
        let [first, last] = [0, 2].map(|index| {
            urls.iter()
                .position(|url| uploads[index].0.starts_with(url))
                .unwrap()
        });
        assert_eq!(last, (first + 1) % 3);
    }
}

#[tokio::test(start_paused = true)]
async fn held_report_waits_for_an_epoch_that_is_announced_early() {
    let (relays, mut config) = (MockRelays::new(), create_relay_config());
    config.hold_until_key_destroyed = true;
    relays.mock.lock().replica_lags_ms = [2000; 2];
    let client = relays.open_client(config, &MemoryStore::default());
    client.record("m0", &VALUES).unwrap();
    run_session(&client, 10 * SECOND).await;
    sleep(6 * DAY - 10 * SECOND).await;
    timeout(2 * SECOND - SECOND / 100, client.flush())
        .await
        .unwrap_err();
    timeout(5 * SECOND, client.flush()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn prefetched_configuration_neither_ends_the_epoch_nor_releases_held_reports() {
    for is_holding in [false, true] {
        let (relays, mut config) = (MockRelays::new(), create_relay_config());
        config.hold_until_key_destroyed = is_holding;
        let next_epoch_ms = config.schedule.start_ms(Epoch::new(101));
        let client = relays.open_client(config, &MemoryStore::default());
        for configuration_ms in [None, Some(next_epoch_ms), None] {
            relays.lock().configuration_ms = configuration_ms;
            client.record("m0", &VALUES).unwrap();
            timeout(60 * SECOND, client.flush()).await.ok();
            sleep(600 * SECOND).await;
        }
        let expected_count = if is_holding { 0 } else { 3 };
        assert_eq!(relays.mock.list_epochs(), vec![100; expected_count]);
    }
}

#[tokio::test(start_paused = true)]
async fn envelope_key_does_not_identify_the_relay_of_an_earlier_session() {
    let (relays, store) = (MockRelays::new(), MemoryStore::default());
    for envelope_seed in [0, 1000] {
        relays.lock().envelope_seed = envelope_seed;
        let client = relays.open_client(create_relay_config(), &store);
        client.record("m0", &VALUES).unwrap();
        client.flush().await;
    }
    assert_eq!(
        relays.mock.extract_share_flags(VALUES),
        [[true; 2], [false; 2]]
    );
}

#[tokio::test(start_paused = true)]
async fn store_of_release_0_3_resumes_its_upload_and_keeps_its_session_count() {
    let (relays, directory) = (MockRelays::new(), copy_fixture("released-client-0.3"));
    sleep(60 * SECOND).await;
    let store = FileStore::open(&directory).unwrap();
    let client = Client::open(create_relay_config(), relays.clone(), store).unwrap();
    let client = client.with_clock(relays.clone());
    run_session(&client, 10 * SECOND).await;
    client.record("m0", &VALUES).unwrap();
    run_session(&client, DAY / 2).await;
    assert_eq!(relays.list_upload_shapes(), [(true, 8), (false, 8)]);
    assert_eq!(relays.mock.extract_share_flags(VALUES), [[false; 2]]);
}

#[tokio::test(start_paused = true)]
#[ignore = "replaces the fixture, which must not change after its release"]
async fn write_client_fixture() {
    let (relays, path) = (MockRelays::new(), "tests/data/released-client-0.3");
    std::fs::remove_dir_all(path).ok();
    let client = Client::open(
        create_relay_config(),
        relays.clone(),
        FileStore::open(path).unwrap(),
    );
    let client = client.unwrap().with_clock(relays.clone());
    client.record("m0", &VALUES).unwrap();
    run_session(&client, 10 * SECOND).await;
    relays.lock().faults = [(UPLOAD_PATH, Fault::Frozen)].into();
    client.record("m0", &["8-30d", "de"]).unwrap();
    timeout(SECOND, client.flush()).await.unwrap_err();
    client.record("m0", &VALUES).unwrap();
    client.record("m0", &["0-7d", "fr"]).unwrap();
}

#[tokio::test(start_paused = true)]
async fn hedged_evaluations_at_hanging_replicas_do_not_starve_an_upload() {
    for replica_count in 2..=5 {
        let (relays, mut config) = (MockRelays::new(), create_relay_config());
        let urls = (0..replica_count).map(|index| format!("https://randomness-{index}.invalid"));
        config.randomness_urls = urls.collect();
        let client = relays.open_client(config, &MemoryStore::default());
        client.record("m0", &VALUES).unwrap();
        client.flush().await;
        relays.lock().faults = [("evaluate", Fault::Frozen); 1000].into();
        // Only the second measurement needs an evaluation.
        client.record("m0", &VALUES).unwrap();
        client.record("m0", &["a", "b"]).unwrap();
        timeout(40 * SECOND, client.flush()).await.unwrap_err();
        assert_eq!(client.count_pending(), 1, "replica_count={replica_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn third_replica_is_asked_after_the_connect_timeout_of_a_hedge() {
    let (relays, mut config) = (MockRelays::new(), create_relay_config());
    let urls = (0..3).map(|index| format!("https://randomness-{index}.invalid"));
    config.randomness_urls = urls.collect();
    let client = relays.open_client(config, &MemoryStore::default());
    relays.lock().faults = [
        ("evaluate", Fault::Frozen),
        ("evaluate", Fault::Unreachable),
    ]
    .into();
    client.record("m0", &VALUES).unwrap();
    timeout(15 * SECOND, client.flush()).await.unwrap();
}

/// Delivers with two near relays and two fallbacks. Returns the index of each request's relay.
async fn list_relay_indexes(faults: &[(&'static str, Fault)]) -> Vec<usize> {
    let relay_urls = Vec::from_iter((0..4).map(|index| format!("https://relay-{index}.invalid")));
    let config = ClientConfig {
        relay_urls: relay_urls.clone(),
        fallback_relay_count: 2,
        ..create_relay_config()
    };
    let relays = MockRelays::new();
    relays.lock().faults.extend(faults);
    let client = relays.open_client(config, &MemoryStore::default());
    client.record("m0", &VALUES).unwrap();
    timeout(DAY, client.flush()).await.unwrap();
    let find_index = |url: &String| relay_urls.iter().position(|base| url.starts_with(base));
    Vec::from_iter(relays.lock().urls.iter().filter_map(find_index))
}

#[tokio::test(start_paused = true)]
async fn fallback_relay_is_the_second_choice_but_no_successor_of_a_near_one() {
    let mut choices = BTreeSet::new();
    for _ in 0..80 {
        let indexes = list_relay_indexes(&[(CONFIGURATION_PATH, Fault::Unreachable)]).await;
        choices.insert((indexes[0], indexes[1]));
        let indexes = list_relay_indexes(&[(UPLOAD_PATH, Fault::LostResponse); 2]).await;
        assert_eq!(indexes.last(), Some(&(1 - indexes[0])));
    }
    assert_eq!(choices, [(0, 2), (0, 3), (1, 2), (1, 3)].into());
    for (fallback_relay_count, is_valid) in [(2, true), (3, false)] {
        let config = ClientConfig {
            fallback_relay_count,
            ..create_relay_config()
        };
        assert_eq!(config.validate().is_ok(), is_valid);
    }
}
