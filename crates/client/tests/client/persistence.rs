//! Crashes, rollbacks and damage of the client's state.

use std::io;

use asterism_client::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::mock::{Mock, VALUES, copy_fixture, create_config};

struct FailingStore {
    store: MemoryStore,
    remaining_write_count: usize,
}

impl StateStore for FailingStore {
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>> {
        self.store.load_state()
    }

    fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        self.remaining_write_count = self
            .remaining_write_count
            .checked_sub(1)
            .ok_or(io::ErrorKind::StorageFull)?;
        self.store.save_state(state)
    }
}

/// Every save fails after it has taken effect, as if the directory could not be synchronized.
struct UnsyncedStore(MemoryStore);

impl StateStore for UnsyncedStore {
    fn load_state(&mut self) -> io::Result<Option<Vec<u8>>> {
        self.0.load_state()
    }

    fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        self.0.save_state(state)?;
        Err(io::Error::other("fsync failed"))
    }
}

#[tokio::test]
async fn retry_of_a_record_that_fails_after_its_write_counts_once_after_a_restart() {
    let (mock, store) = (Mock::new(), MemoryStore::default());
    let client = mock.open_client(create_config(), UnsyncedStore(store.clone()));
    client.record("m0", &VALUES).unwrap_err();
    drop(client);
    mock.deliver_values(&mock.open_client(create_config(), store), VALUES)
        .await;
    assert_eq!(mock.extract_share_flags(VALUES), [[true; 2]]);
}

#[tokio::test]
async fn crash_at_each_write_neither_loses_nor_repeats_a_report() {
    for remaining_write_count in 2..10 {
        let (mock, store) = (Mock::new(), MemoryStore::default());
        let client = mock.open_client(
            create_config(),
            FailingStore {
                store: store.clone(),
                remaining_write_count,
            },
        );
        client.record("m0", &VALUES).unwrap();
        client.record("m0", &VALUES).unwrap();
        assert_eq!(
            client.process_pending().await.last_error.is_some(),
            remaining_write_count < 6
        );
        mock.drain_client(&mock.open_client(create_config(), store))
            .await;
        assert_eq!(
            mock.extract_share_flags(VALUES),
            [[true; 2], [false; 2]],
            "{remaining_write_count} writes"
        );
    }
}

#[tokio::test]
async fn restored_backup_repeats_the_same_share() {
    let (mock, mut store) = (Mock::new(), MemoryStore::default());
    mock.deliver_values(&mock.open_client(create_config(), store.clone()), ["", ""])
        .await;
    let backup = store.load_state().unwrap().unwrap();
    for _ in 0..2 {
        store.save_state(&backup).unwrap();
        mock.deliver_values(&mock.open_client(create_config(), store.clone()), VALUES)
            .await;
    }
    mock.deliver_values(&mock.create_client(), VALUES).await;
    let shares = mock.extract_shares(VALUES);
    assert_eq!(shares[0], shares[1]);
    assert_ne!(shares[0], shares[2]);
}

#[tokio::test]
async fn damaged_file_suspends_reporting_until_the_next_epoch() {
    let (mock, directory) = (Mock::new(), tempfile::tempdir().unwrap());
    let open_client = || mock.open_client(create_config(), FileStore::open(&directory).unwrap());
    mock.deliver_values(&open_client(), VALUES).await;
    mock.deliver_values(&open_client(), VALUES).await;
    std::fs::write(directory.path().join("state"), "").unwrap();
    mock.deliver_values(&open_client(), VALUES).await;
    assert_eq!(mock.list_epochs(), [100, 100, 101]);
    assert_eq!(
        mock.extract_share_flags(VALUES),
        [[true; 2], [false; 2], [true; 2]]
    );
}

#[test]
fn file_store_is_exclusive() {
    let directory = tempfile::tempdir().unwrap();
    let _store = FileStore::open(&directory).unwrap();
    assert!(
        FileStore::open(&directory)
            .unwrap_err()
            .to_string()
            .contains("another client")
    );
}

#[tokio::test]
async fn mutated_state_is_refused_only_for_its_version() {
    let (mock, mut store) = (Mock::new(), MemoryStore::default());
    mock.lock().report_statuses = [503].into();
    let client = mock.open_client(create_config(), store.clone());
    client.record("m0", &VALUES).unwrap();
    client.record("m0", &VALUES).unwrap();
    client.process_pending().await;
    mock.lock().unreachable_pattern = Some("reports");
    let original = store.load_state().unwrap().unwrap();
    let mut rng = StdRng::seed_from_u64(1);
    for index in 0..original.len() {
        let mut mutated = original.clone();
        mutated[index] ^= rng.random_range(1..=u8::MAX);
        for (state, is_supported) in [(&mutated[..], index > 0), (&original[..index], true)] {
            store.save_state(state).unwrap();
            let client = Client::open(create_config(), mock.clone(), store.clone());
            assert_eq!(client.is_ok(), is_supported, "index={index}");
            if let Ok(client) = client {
                assert_eq!(client.process_pending().await.acknowledged_count, 0);
            }
        }
    }
}

#[tokio::test]
async fn reverted_release_keeps_the_secret_and_the_sealed_report() {
    let (mock, store, mut config) = (Mock::new(), MemoryStore::default(), create_config());
    mock.lock().report_statuses = [204, 503].into();
    let client = mock.open_client(config.clone(), store.clone());
    client.record("m0", &["8-30d", "de"]).unwrap();
    client.record("m0", &VALUES).unwrap();
    client.process_pending().await;

    config.metrics.remove(0);
    config.schedule.origin_s += 1;
    let client = mock.open_client(config, store.clone());
    client.record("m1", &VALUES).unwrap();
    assert!(matches!(
        client.process_pending().await.last_error,
        Some(ClientError::Config(_))
    ));

    mock.deliver_values(&mock.open_client(create_config(), store), VALUES)
        .await;
    assert_eq!(
        mock.extract_share_flags(VALUES),
        [[false, true], [false; 2]]
    );
}

#[tokio::test]
async fn alternating_schedules_keep_one_share_each() {
    let daily = EpochSchedule {
        length_s: 86_400,
        ..EpochSchedule::default()
    };
    let (mocks, store) = ([Mock::new(), Mock::new()], MemoryStore::default());
    mocks[1].lock().schedule = daily;
    for mock in mocks.iter().cycle().take(6) {
        let config = ClientConfig {
            schedule: mock.lock().schedule,
            ..create_config()
        };
        mock.deliver_values(&mock.open_client(config, store.clone()), VALUES)
            .await;
    }
    for mock in mocks {
        assert_eq!(
            mock.extract_share_flags(VALUES),
            [[true; 2], [false; 2], [false; 2]]
        );
    }
}

#[tokio::test]
async fn deleting_any_one_file_yields_no_second_share() {
    for (file_name, expected_epochs) in [("state", [100, 101]), ("lock", [100, 100])] {
        let (mock, directory) = (Mock::new(), tempfile::tempdir().unwrap());
        let open_client =
            || mock.open_client(create_config(), FileStore::open(&directory).unwrap());
        // A store that was opened but never written is still new.
        drop(open_client());
        mock.deliver_values(&open_client(), VALUES).await;
        std::fs::remove_file(directory.path().join(file_name)).unwrap();
        mock.deliver_values(&open_client(), VALUES).await;
        assert_eq!(mock.list_epochs(), expected_epochs);
        assert_eq!(
            mock.extract_share_flags(VALUES)[1],
            [file_name == "state"; 2]
        );
    }
}

#[tokio::test]
async fn stores_of_earlier_releases_open_with_their_queue_and_share_marks() {
    for name in [
        "released-client",
        "released-client-0.2",
        "released-client-0.3",
    ] {
        let (mock, directory) = (Mock::new(), copy_fixture(name));
        let client = mock.open_client(create_config(), FileStore::open(&directory).unwrap());
        assert_eq!(client.count_pending(), 3);
        mock.drain_client(&client).await;
        assert_eq!(mock.list_epochs(), [100; 3]);
        assert_eq!(mock.extract_share_flags(["8-30d", "de"]), [[false, true]]);
        assert_eq!(mock.extract_share_flags(VALUES), [[false; 2]]);
        assert_eq!(mock.extract_share_flags(["0-7d", "fr"]), [[true; 2]]);
    }
}

#[test]
fn store_whose_first_open_met_a_full_disk_is_still_new() {
    const DIRECTORY_VARIABLE: &str = "ASTERISM_TEST_STORE_DIRECTORY";
    if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
        let result = FileStore::open(directory).map(|mut store| store.save_state(b"state"));
        return assert!(!matches!(result, Ok(Ok(()))));
    }
    // The limit of the file size applies to a whole process, so this test runs itself as a child.
    let directory = tempfile::tempdir().unwrap();
    let output = std::process::Command::new("sh")
        .args(["-c", r#"trap "" XFSZ; ulimit -f 0; exec "$@""#, "sh"])
        .arg(std::env::current_exe().unwrap())
        .arg("store_whose_first_open_met_a_full_disk_is_still_new")
        .env(DIRECTORY_VARIABLE, directory.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(directory.path().join("lock").exists());
    let mut store = FileStore::open(&directory).unwrap();
    assert_eq!(store.load_state().unwrap(), None);
}
