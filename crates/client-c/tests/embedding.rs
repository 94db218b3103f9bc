//! What a host process can do to a client: fork, share it between threads, and fail its saves.
#![cfg(unix)]

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use asterism_client_c::AsterismActionKind as Kind;
use asterism_client_c::*;
use asterism_client_core::{Aggregate, Attribute, Epoch, EpochSchedule, Metric, Mode};
use asterism_envelope::{EnvelopeSecret, EpochConfiguration, SigningKey, Upload};
use asterism_oprf::ServerKey;
use asterism_protocol::{PublicKeyBytes, Slot};
use parking_lot::Mutex;

/// One second into epoch 1.
const NOW_MS: u64 = 950_401_000;
/// A child process would inherit the locks that the threads of another test hold.
static TEST_LOCK: Mutex<()> = Mutex::new(());

#[test]
fn only_the_first_process_to_use_a_client_after_a_fork_keeps_it() {
    let _guard = TEST_LOCK.lock();
    let client = open_client();
    record_value(client, "es-MX");
    let mut status = 0;
    // SAFETY: No other thread is active, and the child exits without returning.
    unsafe {
        let child_id = libc::fork();
        if child_id == 0 {
            let deliver = std::panic::AssertUnwindSafe(|| deliver_measurements(client, NOW_MS));
            libc::_exit((std::panic::catch_unwind(deliver).ok() != Some(1)).into());
        }
        libc::waitpid(child_id, &mut status, 0);
    }
    assert_eq!(status, 0);
    asterism_request_flush(client);
    assert_eq!(asterism_poll_action(client, NOW_MS).kind, Kind::Failed);
    assert_eq!(asterism_poll_action(client, NOW_MS).kind, Kind::Wait);
}

#[test]
fn fork_during_a_call_does_not_block_the_child() {
    const REFUSED_STATUS: i32 = 7;
    let _guard = TEST_LOCK.lock();
    let (client, is_done) = (open_client(), AtomicBool::new(false));
    let run_child = |_| {
        let mut status = 0;
        // SAFETY: The other thread changes no state, and the child exits without returning.
        unsafe {
            let child_id = libc::fork();
            if child_id == 0 {
                libc::alarm(10);
                asterism_count_pending(client);
                if asterism_is_enabled(client) {
                    libc::_exit(0);
                }
                let kinds = [0, 1].map(|_| asterism_poll_action(client, NOW_MS).kind);
                libc::_exit(if kinds == [Kind::Failed, Kind::Wait] {
                    REFUSED_STATUS
                } else {
                    1
                });
            }
            libc::waitpid(child_id, &mut status, 0);
        }
        libc::WIFEXITED(status).then(|| libc::WEXITSTATUS(status))
    };
    // The other forks fall between two calls, so their children have a usable client.
    let outcomes = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                asterism_count_pending(client);
            }
        });
        let outcomes = (0..10_000).map(run_child).filter(|&code| code != Some(0));
        let outcomes = Vec::from_iter(outcomes.take(20));
        is_done.store(true, Relaxed);
        outcomes
    });
    assert_eq!(outcomes, [Some(REFUSED_STATUS); 20]);
    record_value(client, "es-MX");
    assert_eq!(deliver_measurements(client, NOW_MS), 1);
}

#[test]
fn threads_that_share_a_client_deliver_each_measurement_once() {
    let _guard = TEST_LOCK.lock();
    let client = open_client();
    // The threads' clock readings are out of order.
    let run_thread = |offset_ms: u64| {
        let counts = (0..25).map(|index| {
            record_value(client, &index.to_string());
            deliver_measurements(client, NOW_MS + offset_ms)
        });
        counts.sum::<usize>()
    };
    let acknowledged_counts = std::thread::scope(|scope| {
        let threads = [0, 1, 2, 3].map(|offset_ms| scope.spawn(move || run_thread(offset_ms)));
        threads.map(|thread| thread.join().unwrap())
    });
    let remaining_count = deliver_measurements(client, NOW_MS);
    assert_eq!(
        acknowledged_counts.iter().sum::<usize>() + remaining_count,
        100
    );
}

#[test]
fn measurement_during_a_save_is_pending_and_is_sent_by_the_flush_that_follows_it() {
    let _guard = TEST_LOCK.lock();
    let (client, mut is_recorded) = (open_client(), false);
    add_and_set(client, NOW_MS);
    let acknowledged_count = perform_actions(client, NOW_MS, |action, _, _| {
        if action.kind == Kind::SaveState && !std::mem::replace(&mut is_recorded, true) {
            record_value(client, "es-MX");
            assert_eq!(asterism_count_pending(client), 1);
            asterism_request_flush(client);
        }
        false
    });
    assert_eq!(acknowledged_count, 1);
}

#[test]
fn calls_during_every_save_do_not_block_a_delivery() {
    let _guard = TEST_LOCK.lock();
    let (client, mut save_count) = (open_client(), 0);
    record_value(client, "es-MX");
    let mut has_sent_upload = false;
    let acknowledged_count = perform_actions(client, NOW_MS, |action, url, _| {
        has_sent_upload |= action.kind == Kind::SendPost && is_upload_url(url);
        if action.kind == Kind::SaveState && !has_sent_upload {
            save_count += 1;
            assert!(save_count < 100, "the client only saves");
            for _ in 0..2 {
                add_and_set(client, NOW_MS);
                assert!(asterism_is_enabled(client) && asterism_count_pending(client) == 1);
                asterism_set_enabled(client, true);
                asterism_request_flush(client);
                assert_eq!(asterism_poll_action(client, NOW_MS).kind, Kind::Wait);
            }
        }
        false
    });
    assert_eq!(acknowledged_count, 1);
}

#[test]
fn failed_save_yields_a_failure() {
    let _guard = TEST_LOCK.lock();
    let client = open_client();
    record_value(client, "es-MX");
    assert_eq!(asterism_poll_action(client, NOW_MS).kind, Kind::SaveState);
    asterism_handle_save_result(client, false, NOW_MS);
    assert_eq!(asterism_poll_action(client, NOW_MS).kind, Kind::Failed);
    assert_eq!(asterism_poll_action(client, NOW_MS).kind, Kind::Wait);
}

#[test]
fn call_during_the_backoff_of_a_failed_save_starts_a_save() {
    let _guard = TEST_LOCK.lock();
    let client = open_client();
    record_value(client, "es-MX");
    let fail_save = |now_ms| {
        assert_eq!(asterism_poll_action(client, now_ms).kind, Kind::SaveState);
        asterism_handle_save_result(client, false, now_ms);
        assert_eq!(asterism_poll_action(client, now_ms).kind, Kind::Failed);
        asterism_request_flush(client);
        assert_eq!(asterism_poll_action(client, now_ms).kind, Kind::Wait);
    };
    for hour in 0..10 {
        fail_save(NOW_MS + hour * 3_600_000);
    }
    let now_ms = NOW_MS + 9 * 3_600_000 + 1000;
    // Only the flush has shortened the backoff.
    fail_save(now_ms);
    record_value(client, "cy-GB");
    fail_save(now_ms);
    for is_enabled in [false, true] {
        asterism_set_enabled(client, is_enabled);
        fail_save(now_ms);
    }
}

#[test]
fn value_of_an_earlier_epoch_is_dropped_and_the_new_one_is_not() {
    let _guard = TEST_LOCK.lock();
    for metric_name in ["single", "private"] {
        let client = open_client();
        record_measurement(client, metric_name, "old", NOW_MS - 2000);
        record_measurement(client, metric_name, "new", NOW_MS);
        let mut reasons = Vec::new();
        let report_count = perform_actions(client, NOW_MS, |action, _, body| {
            reasons.extend((action.kind == Kind::Dropped).then(|| body.to_vec()));
            action.kind == Kind::Dropped
        });
        assert_eq!(reasons, [b"Expired"]);
        assert_eq!(report_count, 1);
    }
}

#[test]
fn retry_of_an_upload_is_no_repeat_only_after_a_connect_failure() {
    let _guard = TEST_LOCK.lock();
    let handlers = [
        asterism_handle_connect_failure,
        asterism_handle_request_failure,
    ];
    for (handle_failure, is_repeat) in handlers.into_iter().zip([false, true]) {
        let (client, mut repeat_flags) = (open_client(), Vec::new());
        record_value(client, "es-MX");
        let mut fail_first_upload = |action: &AsterismAction, url: &[u8], body: &[u8]| {
            if action.kind != Kind::SendPost || !is_upload_url(url) {
                return action.kind == Kind::Failed;
            }
            repeat_flags.push(Upload::parse(body).unwrap().is_repeat);
            if repeat_flags.len() == 1 {
                // SAFETY: The range is valid.
                unsafe { handle_failure(client, action.request_id, borrow_bytes(b"reset"), NOW_MS) }
            }
            repeat_flags.len() == 1
        };
        let report_counts = [NOW_MS, NOW_MS + 2000]
            .map(|now_ms| perform_actions(client, now_ms, &mut fail_first_upload));
        assert_eq!(report_counts, [0, 1]);
        assert_eq!(repeat_flags, [false, is_repeat]);
    }
}

#[test]
fn totals_of_the_previous_epoch_are_sent_and_listed() {
    let _guard = TEST_LOCK.lock();
    let (client, previous_epoch_ms) = (open_client(), NOW_MS - 2000);
    add_and_set(client, previous_epoch_ms);
    assert_eq!(deliver_measurements(client, NOW_MS), 2);
    assert_eq!(take_list(asterism_list_pending(client)), "[]");
    assert_eq!(
        take_list(asterism_list_sent(client, NOW_MS)),
        r#"[{"metric_name":"count","values":["7"],"count":1},{"metric_name":"max","values":["9"],"count":1}]"#
    );
}

#[test]
fn client_for_tests_asks_for_nothing_and_loses_no_call_of_any_thread() {
    let _guard = TEST_LOCK.lock();
    let json = serde_json::to_vec(&create_metrics()).unwrap();
    let mut client = std::ptr::null_mut();
    // SAFETY: The range is valid, and the client is never closed.
    let client = unsafe {
        assert!(asterism_open_for_test(borrow_bytes(&json), &mut client).is_null());
        &*client
    };
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..500).for_each(|_| add_and_set(client, NOW_MS)));
        }
    });
    assert_eq!(asterism_poll_action(client, NOW_MS).kind, Kind::Wait);
    assert_eq!(
        take_list(asterism_list_pending(client)),
        r#"[{"metric_name":"count","values":["14000"],"count":1,"aggregate_value":14000.0},{"metric_name":"max","values":["9"],"count":1,"aggregate_value":9.0}]"#
    );
}

fn add_and_set(client: &AsterismClient, now_ms: u64) {
    let [count, max] = ["count", "max"].map(|name| borrow_bytes(name.as_bytes()));
    for (amount, value) in [(3, b"9"), (4, b"2")] {
        // SAFETY: The ranges are valid.
        unsafe {
            assert!(asterism_add(client, count, std::ptr::null(), 0, amount, now_ms).is_null());
            assert!(asterism_set(client, max, &borrow_bytes(value), 1, now_ms).is_null());
        }
    }
}

fn take_list(list: *mut std::ffi::c_char) -> String {
    // SAFETY: The library has returned the list, and it is freed once.
    unsafe {
        let json = std::ffi::CStr::from_ptr(list).to_str().unwrap().to_owned();
        asterism_free_list(list);
        json
    }
}

fn open_client() -> &'static AsterismClient {
    let settings = serde_json::json!({
        "relay_urls": ["https://relay.invalid"],
        "verification_key": SigningKey::from_seed(&[0; 32]).to_verification_key(),
        "randomness_urls": ["https://randomness.invalid"],
        "schedule": EpochSchedule::default(),
        "metrics": create_metrics(),
    });
    let (settings, mut client) = (settings.to_string(), std::ptr::null_mut());
    // SAFETY: The ranges are valid, and the client is never closed.
    unsafe {
        let settings = borrow_bytes(settings.as_bytes());
        assert!(asterism_open(settings, borrow_bytes(b""), false, &mut client).is_null());
        &*client
    }
}

fn record_value(client: &AsterismClient, value: &str) {
    record_measurement(client, "language", value, NOW_MS);
}

fn record_measurement(client: &AsterismClient, metric_name: &str, value: &str, now_ms: u64) {
    let [name, value] = [metric_name, value].map(|text| borrow_bytes(text.as_bytes()));
    // SAFETY: The ranges are valid.
    let error = unsafe { asterism_record(client, name, &value, 1, now_ms) };
    assert!(error.is_null());
}

fn deliver_measurements(client: &AsterismClient, now_ms: u64) -> usize {
    perform_actions(client, now_ms, |_, _, _| false)
}

/// Performs the actions until `WAIT`, except those for which `intercept_action`, which also gets their
/// text and data, returns true. Returns the acknowledged count.
fn perform_actions(
    client: &AsterismClient,
    now_ms: u64,
    mut intercept_action: impl FnMut(&AsterismAction, &[u8], &[u8]) -> bool,
) -> usize {
    let mut acknowledged_count = 0;
    let randomness_key = ServerKey::derive(&[0; 32], b"");
    asterism_request_flush(client);
    loop {
        let action = asterism_poll_action(client, now_ms);
        std::thread::yield_now();
        // SAFETY: The bytes are valid until this thread polls again.
        let [url, body] = [action.text, action.data]
            .map(|bytes| unsafe { std::slice::from_raw_parts(bytes.data, bytes.size) });
        let response = match action.kind {
            _ if intercept_action(&action, url, body) => continue,
            Kind::Wait => return acknowledged_count,
            Kind::SaveState => {
                asterism_handle_save_result(client, true, now_ms);
                continue;
            }
            Kind::Acknowledged => {
                acknowledged_count += action.report_count;
                continue;
            }
            Kind::SendGet if url.ends_with(b"/v1/keys") => {
                let time_s = now_ms / 1000;
                format!(r#"{{"current_epoch":1,"public_keys":{{}},"unix_time_s":{time_s}}}"#).into()
            }
            Kind::SendGet => sign_configuration(&randomness_key),
            Kind::SendPost if is_upload_url(url) => {
                Upload::parse(body).unwrap().compute_receipt().0.into()
            }
            Kind::SendPost => randomness_key.evaluate_without_proof(body).unwrap(),
            kind => panic!("{kind:?}: {}", String::from_utf8_lossy(url)),
        };
        let (header, response) = (borrow_bytes(b""), borrow_bytes(&response));
        // SAFETY: The ranges are valid.
        unsafe {
            asterism_handle_response(client, action.request_id, 200, header, response, now_ms)
        }
    }
}

fn sign_configuration(randomness_key: &ServerKey) -> Vec<u8> {
    let configuration = EpochConfiguration {
        schedule: EpochSchedule::default().into(),
        epoch: Epoch::new(1),
        slot: Slot(0),
        revision: 1,
        randomness_key: PublicKeyBytes(*randomness_key.public_key().as_bytes()),
        envelope_key: EnvelopeSecret::derive(&[0; 32]).to_public_key(),
        metric_ids: create_metrics().map(|metric| metric.id()).into(),
        retired_metric_ids: [].into(),
    };
    configuration.sign(&[SigningKey::from_seed(&[0; 32])])
}

fn create_metrics() -> [Metric; 5] {
    let [language, single, private] = [
        ("language", Mode::AllValues),
        ("single", Mode::SingleValue),
        ("private", Mode::DifferentiallyPrivate),
    ]
    .map(|(name, mode)| {
        let metric = Metric::new(name, 50, vec![Attribute::new("locale", 8)]).unwrap();
        metric.with_mode(mode).unwrap()
    });
    let [count, max] = [Aggregate::Count, Aggregate::Max].map(|aggregate| {
        let metric = Metric::new(aggregate.as_str(), 50, vec![Attribute::new("total", 8)]);
        metric.unwrap().with_aggregate(aggregate).unwrap()
    });
    [language, single, private, count, max]
}

fn borrow_bytes(bytes: &[u8]) -> AsterismBytes {
    AsterismBytes {
        data: bytes.as_ptr(),
        size: bytes.len(),
    }
}

fn is_upload_url(url: &[u8]) -> bool {
    str::from_utf8(url).unwrap().contains("/v1/uploads")
}
