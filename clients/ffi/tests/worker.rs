//! What the worker thread adds to the Rust client. No test here sends a request.

use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::Duration;

use asterism_ffi::{CallbackError, Client, ClientError, ClientEvent, ClientListener, ValueText};
use tempfile::{NamedTempFile, tempdir};

const CONFIG: &str = r#"{
    "relay_urls": ["https://relay.invalid"],
    "verification_key": "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29",
    "randomness_urls": ["https://randomness.invalid"],
    "metrics": [{ "name": "language", "attributes": [{ "name": "locale", "max_bytes": 5 }] }]
}"#;
const TIMEOUT: Duration = Duration::from_secs(60);

struct Listener<F>(F);

impl<F: Fn(ClientEvent) + Send + Sync> ClientListener for Listener<F> {
    fn on_event(&self, event: ClientEvent) -> Result<(), CallbackError> {
        self.0(event);
        Err(CallbackError::Failed)
    }
}

fn open_client(directory: &Path, is_enabled: Option<bool>) -> Client {
    open_with_listener(directory, is_enabled, drop)
}

fn open_with_listener(
    directory: &Path,
    is_enabled: Option<bool>,
    handle_event: impl Fn(ClientEvent) + Send + Sync + 'static,
) -> Client {
    let (directory, listener) = (
        directory.to_str().unwrap(),
        Arc::new(Listener(handle_event)),
    );
    let (config, directory) = (CONFIG.into(), directory.into());
    Client::new(
        config,
        directory,
        None,
        is_enabled,
        Some(listener),
        false,
        None,
    )
    .unwrap()
}

fn record_locale(client: &Client, locale: &str) -> Result<(), ClientError> {
    client.record("language".into(), vec![ValueText(locale.into())])
}

fn count_pending(client: &Client) -> i64 {
    client.get_status_blocking().unwrap().pending_count
}

#[test]
fn shutdown_saves_the_queued_calls_and_unlocks_the_directory() {
    let directory = tempdir().unwrap();
    let client = open_client(directory.path(), None);
    record_locale(&client, "es").unwrap();
    client.shutdown_blocking().unwrap();
    client.shutdown_blocking().unwrap();
    let result = record_locale(&client, "de");
    assert!(matches!(result, Err(ClientError::Unavailable(_))));
    assert_eq!(count_pending(&open_client(directory.path(), None)), 1);
}

#[test]
fn next_client_keeps_its_calls_while_the_previous_one_has_the_directory() {
    let directory = tempdir().unwrap();
    let first = open_client(directory.path(), None);
    record_locale(&first, "es").unwrap();
    first.save_blocking().unwrap();
    let second = open_client(directory.path(), None);
    record_locale(&second, "de").unwrap();
    std::thread::sleep(Duration::from_millis(200));
    drop(first);
    second.save_blocking().unwrap();
    assert_eq!(count_pending(&second), 2);
}

#[test]
fn shutdown_after_a_cancelled_one_waits_for_the_worker() {
    let (file, (sender, receiver)) = (NamedTempFile::new().unwrap(), mpsc::channel::<()>());
    let receiver = Mutex::new(receiver);
    let client = open_with_listener(file.path(), None, move |_| {
        _ = receiver.lock().unwrap().recv()
    });
    for _ in 0..2 {
        assert!(futures::FutureExt::now_or_never(client.shutdown()).is_none());
    }
    drop(sender);
    client.shutdown_blocking().unwrap();
}

#[test]
fn calls_keep_their_order_with_the_opt_out() {
    let directory = tempdir().unwrap();
    let client = open_client(directory.path(), None);
    for (locale, is_enabled) in [("de", false), ("fr", true)] {
        record_locale(&client, locale).unwrap();
        client.set_enabled(is_enabled).unwrap();
    }
    record_locale(&client, "es").unwrap();
    let pending = client.get_status_blocking().unwrap().pending;
    assert_eq!(
        Vec::from_iter(pending.iter().flat_map(|item| &item.values)),
        ["es"]
    );
}

#[test]
fn preference_at_the_start_erases_what_an_earlier_run_stored() {
    let directory = tempdir().unwrap();
    let client = open_client(directory.path(), Some(true));
    record_locale(&client, "es").unwrap();
    client.shutdown_blocking().unwrap();
    assert_eq!(
        count_pending(&open_client(directory.path(), Some(false))),
        0
    );
}

#[test]
fn opt_out_applies_once_a_locked_directory_opens() {
    let directory = tempdir().unwrap();
    let first = open_client(directory.path(), None);
    record_locale(&first, "es").unwrap();
    first.save_blocking().unwrap();
    let second = open_client(directory.path(), None);
    second.set_enabled(false).unwrap();
    let message = second.save_blocking().unwrap_err().to_string();
    assert!(message.contains("another client is using it"), "{message}");
    first.shutdown_blocking().unwrap();
    let status = second.get_status_blocking().unwrap();
    assert_eq!((status.is_enabled, status.pending_count), (false, 0));
}

#[test]
fn calls_return_while_the_worker_is_blocked_and_an_opt_out_is_never_refused() {
    let file = NamedTempFile::new().unwrap();
    let (sender, receiver) = mpsc::channel::<()>();
    let receiver = Mutex::new(receiver);
    // A file is no directory, so the open fails, and the listener blocks the worker.
    let block_worker = move |_| _ = receiver.lock().unwrap().recv();
    let client = open_with_listener(file.path(), None, block_worker);
    assert!(matches!(
        record_locale(&client, "too long"),
        Err(ClientError::Value(_))
    ));
    for _ in 0..65_536 {
        record_locale(&client, "es").unwrap();
    }
    assert!(matches!(
        record_locale(&client, "es"),
        Err(ClientError::QueueFull(_))
    ));
    client.set_enabled(false).unwrap();
    drop(sender);
    assert!(matches!(client.save_blocking(), Err(ClientError::Store(_))));
    record_locale(&client, "es").unwrap();
}

#[test]
fn listener_gets_a_failed_open_and_cannot_wait_for_its_client() {
    let (file, slot) = (
        NamedTempFile::new().unwrap(),
        Arc::new(OnceLock::<Client>::new()),
    );
    let ((sender, receiver), own_slot) = (mpsc::channel(), slot.clone());
    let handle_event = move |event| _ = sender.send((event, own_slot.wait().save_blocking()));
    slot.get_or_init(|| open_with_listener(file.path(), None, handle_event));
    let (event, result) = receiver.recv_timeout(TIMEOUT).unwrap();
    assert!(format!("{event:?}").contains("cannot open"), "{event:?}");
    assert!(matches!(result, Err(ClientError::Unavailable(_))));
}
