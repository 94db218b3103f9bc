//! The archive and the retention setting.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use asterism_cluster_api::{AdminCommand, CauseCode, EpochState};
use asterism_protocol::{Attribute, Epoch, Metric};
use parquet::file::reader::SerializedFileReader;
use reqwest::{Method, Response};
use serde_json::{Value, json};

use crate::export::parse_parquet;
use crate::fixture::*;

async fn start_with_archive(retention_epochs: Option<u32>) -> Fixture {
    let fixture = Fixture::start_with(&["a", "b", "c"], 3, |config| {
        config.archive = Some(toml::from_str("directory = 'archive'").unwrap());
        config.retention_epochs = retention_epochs;
    });
    let fixture = fixture.await.unwrap();
    fixture.cluster.add_row(5, 0, &["x"], (50, 71));
    fixture
}

async fn close_and_archive_epoch(fixture: &Fixture, epoch: u32) {
    fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
    let path = fixture
        .directory
        .path()
        .join(format!("archive/{epoch}/manifest.json"));
    wait_until(async || path.exists()).await;
}

fn close_incomplete_epoch(fixture: &Fixture, epoch: u32) {
    fixture.cluster.set_epoch_state(epoch, EpochState::Open);
    fixture.cluster.update_view(|view| {
        let record = view.epochs.get_mut(&Epoch::new(epoch)).unwrap();
        (record.state, record.is_incomplete) = (EpochState::Closed, true);
    });
}

pub async fn expire_results(fixture: &Fixture, epoch: u32) -> Response {
    let request = fixture
        .build_request(Method::POST, "/v1/results/expire")
        .bearer_auth(ADMIN_TOKEN);
    request
        .json(&json!({"through_epoch": epoch}))
        .send()
        .await
        .unwrap()
}

#[tokio::test]
async fn closed_epochs_are_archived_and_kept_by_default() {
    let fixture = start_with_archive(None).await;
    close_and_archive_epoch(&fixture, 5).await;
    close_and_archive_epoch(&fixture, 6).await;
    let directory = fixture.directory.path().join("archive");
    let file = fs::read(directory.join("5/usage.parquet")).unwrap();
    let manifest = read_manifest(&directory.join("5"));
    assert_eq!(manifest["files"][0]["size_bytes"], file.len());
    assert_eq!(manifest["reports"]["accepted"], 30);
    assert_eq!(
        parse_parquet(file.into()),
        [(vec!["x".to_owned()], (50, 71))]
    );
    assert!(!directory.join("7").exists());
    assert_eq!(*fixture.cluster.commands.lock(), []);
}

#[tokio::test]
async fn retention_keeps_the_newest_closed_epochs() {
    let fixture = Fixture::start_with(&["a"], 1, |config| {
        config.retention_epochs = Some(2);
        config.allow_unarchived_expiry = true;
    })
    .await
    .unwrap();
    for epoch in [2, 3, 6] {
        fixture.cluster.set_epoch_state(epoch, EpochState::Closed);
    }
    wait_until(async || fixture.send_get("/v1/epochs/2").await.status() == 404).await;
    assert_eq!(
        *fixture.cluster.commands.lock(),
        [AdminCommand::ExpireResults(Epoch::new(2))]
    );
}

#[tokio::test]
async fn node_without_an_archive_refuses_expiry_by_default() {
    let fixture = Fixture::start().await;
    fixture.cluster.set_epoch_state(5, EpochState::Closed);
    assert_problem(expire_results(&fixture, 5).await, 409, "allow_unarchived").await;
    assert_eq!(*fixture.cluster.commands.lock(), []);
}

#[tokio::test]
async fn nothing_expires_until_it_is_archived() {
    let fixture = start_with_archive(Some(1)).await;
    fixture.cluster.read_limit.store(0, SeqCst);
    fixture.cluster.set_epoch_state(5, EpochState::Closed);
    fixture.cluster.set_epoch_state(6, EpochState::Closed);
    wait_until(async || {
        !fixture
            .get_text("/metrics")
            .await
            .contains("archive_failures_total 0")
    })
    .await;
    assert!(
        fixture
            .get_text("/metrics")
            .await
            .contains("asterism_archive_pending_epochs 2")
    );
    assert_problem(
        expire_results(&fixture, 5).await,
        409,
        "cannot archive epoch 5",
    )
    .await;
    assert_eq!(*fixture.cluster.commands.lock(), []);

    fixture.cluster.read_limit.store(usize::MAX, SeqCst);
    wait_until(async || {
        *fixture.cluster.commands.lock() == [AdminCommand::ExpireResults(Epoch::new(5))]
    })
    .await;
    assert!(
        fixture
            .directory
            .path()
            .join("archive/5/manifest.json")
            .exists()
    );
    assert_problem(
        expire_results(&fixture, 7).await,
        409,
        "epoch 7 is not closed",
    )
    .await;
}

#[tokio::test]
async fn epoch_that_closes_during_a_backoff_is_listed_as_pending() {
    let fixture = start_with_archive(Some(1)).await;
    // Without a status every expiry fails.
    fixture.cluster.has_status.store(false, SeqCst);
    close_and_archive_epoch(&fixture, 5).await;
    close_and_archive_epoch(&fixture, 6).await;
    let has_failed = async || {
        let metrics = fixture.get_text("/metrics").await;
        !metrics.contains("archive_failures_total 0")
    };
    wait_until(has_failed).await;
    fixture.cluster.read_limit.store(0, SeqCst);
    fixture.cluster.set_epoch_state(7, EpochState::Closed);
    // The test and the server share one thread, so this is enough for any task that is ready.
    for _ in 0..100 {
        tokio::task::yield_now().await;
    }
    let causes = fixture.cluster.causes.lock();
    let epochs = Vec::from_iter(causes.iter().flat_map(|cause| &cause.epochs));
    assert_eq!(epochs, [&Epoch::new(7)]);
}

#[tokio::test]
async fn truncated_archive_file_is_rewritten_before_expiry() {
    let fixture = start_with_archive(None).await;
    close_and_archive_epoch(&fixture, 5).await;
    let path = fixture.directory.path().join("archive/5/usage.parquet");
    let expected = fs::read(&path).unwrap();
    fs::write(&path, &expected[..10]).unwrap();
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    assert_eq!(fs::read(&path).unwrap(), expected);
}

#[tokio::test]
async fn file_that_another_cluster_has_written_after_the_manifest_is_replaced_before_expiry() {
    let (directory, other_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let fixture = start_with_shared_archive(directory.path(), 3, "x").await;
    let other_fixture = start_with_shared_archive(other_directory.path(), 3, "y").await;
    let [path, other_path] =
        [&directory, &other_directory].map(|own| own.path().join("5/usage.parquet"));
    for (fixture, path) in [(&fixture, &path), (&other_fixture, &other_path)] {
        fixture.cluster.set_epoch_state(5, EpochState::Closed);
        wait_until(async || path.with_file_name("manifest.json").exists()).await;
        let gauge = "asterism_archive_pending_epochs 0";
        wait_until(async || fixture.get_text("/metrics").await.contains(gauge)).await;
    }
    let expected = fs::read(&path).unwrap();
    assert_eq!(fs::copy(other_path, &path).unwrap(), expected.len() as u64);
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    assert!(fs::read(&path).unwrap() == expected);
    assert_eq!(
        Vec::from_iter(list_archived_values(directory.path())),
        ["x", "y"]
    );
}

#[tokio::test]
async fn repair_that_an_expiry_has_not_finished_continues_without_it() {
    let fixture = start_with_archive(None).await;
    close_and_archive_epoch(&fixture, 5).await;
    let is_idle = async || (fixture.get_text("/metrics").await).contains("pending_epochs 0");
    wait_until(is_idle).await;
    let path = fixture.directory.path().join("archive/5/usage.parquet");
    fs::remove_file(&path).unwrap();
    // A directory with the name of the file fails its write.
    fs::create_dir(&path).unwrap();
    assert_eq!(expire_results(&fixture, 5).await.status(), 409);
    fs::remove_dir(&path).unwrap();
    wait_until(async || path.is_file()).await;
}

#[tokio::test]
async fn unexpected_manifest_is_kept_and_prevents_expiry() {
    let fixture = start_with_archive(None).await;
    close_and_archive_epoch(&fixture, 5).await;
    let path = fixture.directory.path().join("archive/5/manifest.json");
    let original = fs::read_to_string(&path).unwrap();
    for (manifest, expected) in [
        (
            original.replace("\"accepted\": 30", "\"accepted\": 31"),
            "its own archive location",
        ),
        (
            original.replace("\"version\": 1", "\"version\": 2"),
            "version 2, expected 1",
        ),
        (r#"{"version": 2}"#.to_owned(), "version 2, expected 1"),
        (original[..20].to_owned(), "is invalid"),
    ] {
        fs::write(&path, &manifest).unwrap();
        assert_problem(expire_results(&fixture, 5).await, 409, expected).await;
        assert_eq!(fs::read_to_string(&path).unwrap(), manifest);
    }
    assert_eq!(*fixture.cluster.commands.lock(), []);
}

#[tokio::test]
async fn unwritable_directory_is_a_warning_until_it_is_repaired() {
    // Permission bits do not stop root, but a file or directory with a needed name does.
    for blocking_path in ["archive", "archive/.access-check/file"] {
        let root = tempfile::tempdir().unwrap();
        let (directory, path) = (root.path().join("archive"), root.path().join(blocking_path));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "").unwrap();
        let fixture = Fixture::start_with(&["a"], 1, |config| {
            config.archive = serde_json::from_value(json!({"directory": directory})).unwrap();
        });
        let fixture = fixture.await.unwrap();
        let has_warning = || {
            let causes = fixture.cluster.causes.lock();
            (causes.iter()).any(|cause| cause.has_code(CauseCode::ArchiveFailing))
        };
        wait_until(async || has_warning()).await;
        fs::rename(&directory, root.path().join("moved")).unwrap();
        wait_until(async || !has_warning()).await;
    }
}

#[tokio::test]
async fn incomplete_epoch_is_archived_beside_the_larger_one_of_another_cluster() {
    let other_fixture = start_with_archive(None).await;
    close_and_archive_epoch(&other_fixture, 5).await;
    let directory = other_fixture.directory.path().join("archive");
    let fixture = Fixture::start_with(&["a", "b", "c"], 2, |config| {
        config.archive = serde_json::from_value(json!({"directory": directory})).unwrap();
    });
    let fixture = fixture.await.unwrap();
    fixture.cluster.add_row(5, 0, &["y"], (50, 60));
    close_incomplete_epoch(&fixture, 5);
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    for (path, value, counts) in [
        ("5/usage.parquet", "x", (50, 71)),
        ("5/_remaining/usage.parquet", "y", (50, 60)),
    ] {
        let rows = parse_parquet(fs::read(directory.join(path)).expect(path).into());
        assert_eq!(rows, [(vec![value.to_owned()], counts)]);
    }
}

/// Starts a cluster whose only row in epoch 5 is `value`. It has 10 reports per shard.
async fn start_with_shared_archive(directory: &Path, shard_count: u16, value: &str) -> Fixture {
    let fixture = Fixture::start_with(&["a", "b", "c"], shard_count, |config| {
        config.archive = serde_json::from_value(json!({"directory": directory})).unwrap();
    });
    let fixture = fixture.await.unwrap();
    fixture.cluster.add_row(5, 0, &[value], (50, 71));
    fixture
}

/// Returns the values of the Parquet files in `directory` and its subdirectories.
fn list_archived_values(directory: &Path) -> BTreeSet<String> {
    let mut values = BTreeSet::new();
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            values.extend(list_archived_values(&path));
        } else if path.extension() == Some("parquet".as_ref()) {
            let rows = parse_parquet(fs::read(path).unwrap().into());
            values.extend(rows.into_iter().flat_map(|(values, _)| values));
        }
    }
    values
}

#[tokio::test]
async fn archive_of_another_cluster_with_equal_totals_permits_no_expiry() {
    let directory = tempfile::tempdir().unwrap();
    for (value, expected_status) in [("x", 204), ("y", 409)] {
        let fixture = start_with_shared_archive(directory.path(), 3, value).await;
        fixture.cluster.set_epoch_state(5, EpochState::Closed);
        assert_eq!(expire_results(&fixture, 5).await.status(), expected_status);
    }
    assert_eq!(
        Vec::from_iter(list_archived_values(directory.path())),
        ["x"]
    );
}

/// Archives epoch 5, and closes it again as an old copy does: incomplete, with the same rows and
/// totals, and with another digest of one result file.
async fn start_with_second_close() -> Fixture {
    let fixture = start_with_archive(None).await;
    close_and_archive_epoch(&fixture, 5).await;
    wait_until(async || (fixture.get_text("/metrics").await).contains("pending_epochs 0")).await;
    fixture.cluster.update_view(|view| {
        let record = view.epochs.get_mut(&Epoch::new(5)).unwrap();
        (record.is_incomplete, record.result_digests[0]) = (true, Some([0; 32]));
    });
    fixture
}

/// Only a cluster without a report log can close an epoch twice.
#[tokio::test]
#[should_panic(expected = "5/manifest.json describes other results")]
async fn known_issue_second_close_with_equal_totals_blocks_the_expiry() {
    let fixture = start_with_second_close().await;
    let response = expire_results(&fixture, 5).await;
    let status = response.status();
    assert_eq!(status, 204, "{:?}", response.text().await);
}

#[tokio::test]
async fn second_close_is_archived_after_the_first_is_moved_away() {
    let fixture = start_with_second_close().await;
    let directory = fixture.directory.path().join("archive/5");
    fs::rename(&directory, directory.with_file_name("moved")).unwrap();
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    assert_eq!(read_manifest(&directory)["is_incomplete"], true);
}

#[tokio::test]
async fn shared_archive_keeps_the_incomplete_epochs_of_all_clusters() {
    for (shard_counts, restored_shard_count) in [
        ([3, 2, 1], None),
        ([3, 1, 2], None),
        ([1, 2, 3], Some(0)),
        ([2, 2, 2], Some(0)),
    ] {
        let directory = tempfile::tempdir().unwrap();
        for (shard_count, value) in shard_counts.into_iter().zip(["x", "y", "z"]) {
            let fixture = start_with_shared_archive(directory.path(), shard_count, value).await;
            close_incomplete_epoch(&fixture, 5);
            fixture.cluster.update_view(|view| {
                view.epochs
                    .get_mut(&Epoch::new(5))
                    .unwrap()
                    .restored_shard_count = restored_shard_count;
            });
            let response = expire_results(&fixture, 5).await;
            let status = response.status();
            assert_eq!(status, 204, "{:?}", response.text().await);
        }
        let values = Vec::from_iter(list_archived_values(directory.path()));
        assert_eq!(values, ["x", "y", "z"], "shard_counts={shard_counts:?}");
    }
}

#[tokio::test]
async fn file_that_another_cluster_writes_before_the_manifest_is_kept_and_not_adopted() {
    let other_fixture = start_with_archive(None).await;
    close_and_archive_epoch(&other_fixture, 5).await;
    for is_concurrent in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("5")).unwrap();
        let path = directory.path().join("5/usage.parquet");
        let other_path = other_fixture
            .directory
            .path()
            .join("archive/5/usage.parquet");
        let (mut other_file, callback_path) = (Some(fs::read(other_path).unwrap()), path.clone());
        let fixture = start_with_shared_archive(directory.path(), 3, "y").await;
        *fixture.cluster.read_callback.lock() = Box::new(move || {
            if let Some(file) = other_file.take_if(|_| !is_concurrent || callback_path.exists()) {
                fs::write(&callback_path, file).unwrap();
            }
        });
        fixture.cluster.set_epoch_state(5, EpochState::Closed);
        wait_until(async || path.with_file_name("manifest.json").exists()).await;
        wait_until(async || fixture.cluster.causes.lock().is_empty()).await;
        assert_eq!(parse_parquet(fs::read(&path).unwrap().into())[0].0, ["y"]);
        assert_eq!(
            Vec::from_iter(list_archived_values(directory.path())),
            ["x", "y"]
        );
    }
}

#[tokio::test]
async fn only_a_request_with_allow_unarchived_overrides_a_failing_archive() {
    let fixture = Fixture::start_with(&["a"], 1, |config| {
        config.archive = Some(toml::from_str("directory = 'archive'").unwrap());
        (config.retention_epochs, config.allow_unarchived_expiry) = (Some(1), true);
    });
    let fixture = fixture.await.unwrap();
    let directory = fixture.directory.path().join("archive");
    // A file with the name of the epoch's directory fails every write.
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("5"), "").unwrap();
    fixture.cluster.set_epoch_state(5, EpochState::Closed);
    close_and_archive_epoch(&fixture, 6).await;
    let has_failed = async || {
        let metrics = fixture.get_text("/metrics").await;
        !metrics.contains("archive_failures_total 0")
    };
    wait_until(has_failed).await;
    let expire_unarchived = async |epoch: u32| {
        let request = fixture.build_request(Method::POST, "/v1/results/expire");
        let body = json!({"through_epoch": epoch, "allow_unarchived": true});
        request
            .bearer_auth(ADMIN_TOKEN)
            .json(&body)
            .send()
            .await
            .unwrap()
    };
    assert_problem(expire_unarchived(7).await, 409, "epoch 7 is not closed").await;
    assert_eq!(*fixture.cluster.commands.lock(), []);

    fs::remove_file(directory.join("6/usage.parquet")).unwrap();
    assert_eq!(expire_unarchived(6).await.status(), 204);
    assert!(directory.join("6/usage.parquet").exists());
}

#[tokio::test]
async fn incomplete_epoch_does_not_overwrite_files_whose_manifest_is_deleted() {
    let fixture = start_with_archive(None).await;
    fixture.cluster.add_row(5, 2, &["y"], (50, 60));
    close_and_archive_epoch(&fixture, 5).await;
    let directory = fixture.directory.path().join("archive/5");
    let path = directory.join("usage.parquet");
    let expected = fs::read(&path).unwrap();
    fs::remove_file(directory.join("manifest.json")).unwrap();
    fixture.cluster.update_view(|view| {
        let record = view.epochs.get_mut(&Epoch::new(5)).unwrap();
        (record.is_incomplete, record.shard_count) = (true, 2);
    });
    let response = expire_results(&fixture, 5).await;
    assert!(fs::read(&path).unwrap() == expected);
    assert_problem(response, 409, "5/usage.parquet has no manifest").await;

    fs::rename(&directory, directory.with_file_name("moved")).unwrap();
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
}

#[tokio::test]
async fn interrupted_write_of_an_incomplete_epoch_is_repeated() {
    let fixture = start_with_archive(None).await;
    close_incomplete_epoch(&fixture, 5);
    let path = fixture.directory.path().join("archive/5/manifest.json");
    wait_until(async || path.exists()).await;
    fs::remove_file(&path).unwrap();
    fs::remove_file(path.with_file_name("unused.parquet")).unwrap();
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    assert!(path.exists());
}

#[tokio::test]
async fn archived_rows_say_that_their_epoch_became_incomplete() {
    let fixture = start_with_archive(None).await;
    close_and_archive_epoch(&fixture, 5).await;
    fixture.cluster.mark_incomplete(5);
    let directory = fixture.directory.path().join("archive/5");
    wait_until(async || read_manifest(&directory)["is_incomplete"] == true).await;
    assert!(read_first_row(&directory).contains(r#"counts: "incomplete""#));
    assert!(!directory.join("_replaced").exists());
}

#[tokio::test]
async fn restored_results_of_a_lost_close_replace_the_archived_and_cached_ones() {
    let fixture = start_with_archive(None).await;
    close_and_archive_epoch(&fixture, 5).await;
    let directory = fixture.directory.path().join("archive/5");
    fixture.cluster.mark_incomplete(5);
    wait_until(async || read_manifest(&directory)["is_incomplete"] == true).await;
    let path = "/v1/epochs/5/metrics/usage/values";
    assert!(fixture.get_text(path).await.contains(r#""reports":71"#));
    let mut manifest = read_manifest(&directory);
    manifest["reports"]["counted"] = 1.into();
    fs::write(directory.join("manifest.json"), manifest.to_string()).unwrap();
    fixture.cluster.add_row(5, 0, &["x"], (30, 30));
    fixture.cluster.update_view(|view| {
        let record = view.epochs.values_mut().find(|record| record.is_incomplete);
        record.unwrap().restored_shard_count = Some(3);
    });
    wait_until(async || read_manifest(&directory)["reports"]["counted"] == 21).await;
    assert!(read_first_row(&directory).contains("reports: 101"));
    assert!(fixture.get_text(path).await.contains(r#""reports":101"#));
}

#[tokio::test]
async fn loss_of_a_result_file_in_an_incomplete_epoch_replaces_the_cached_values() {
    let fixture = start_with_archive(None).await;
    close_and_archive_epoch(&fixture, 5).await;
    fixture.cluster.mark_incomplete(5);
    let path = "/v1/epochs/5/metrics/usage/values";
    assert!(fixture.get_text(path).await.contains(r#""reports":71"#));
    fixture.cluster.discard_results(5);
    assert!(fixture.get_text(path).await.contains(r#""values":[]"#));
}

#[tokio::test]
async fn archive_keeps_the_results_that_the_cluster_has_lost() {
    let fixture = start_with_archive(None).await;
    close_and_archive_epoch(&fixture, 5).await;
    let directory = fixture.directory.path().join("archive/5");
    let mut manifest = read_manifest(&directory);
    manifest["reports"]["accepted"] = 40.into();
    fs::write(directory.join("manifest.json"), manifest.to_string()).unwrap();
    fixture.cluster.mark_incomplete(5);

    let (path, moved_path) = (directory.join("usage.parquet"), directory.join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    assert_problem(
        expire_results(&fixture, 5).await,
        409,
        "5/usage.parquet is missing",
    )
    .await;
    assert_eq!(*fixture.cluster.commands.lock(), []);

    fs::rename(moved_path, path).unwrap();
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    assert_eq!(read_manifest(&directory), manifest);
}

#[tokio::test]
async fn archive_keeps_a_metric_that_the_cluster_has_lost_despite_equal_totals() {
    for case in ["lower totals", "no totals", "unknown metric"] {
        let fixture = start_with_archive(None).await;
        close_and_archive_epoch(&fixture, 5).await;
        fixture.cluster.set_epoch_state(6, EpochState::Open);
        fixture.cluster.set_metric_counters(6, Default::default());
        fixture.cluster.update_view(|view| {
            view.epochs.get_mut(&Epoch::new(6)).unwrap().state = EpochState::Closed;
        });
        let directory = fixture.directory.path().join("archive/6");
        wait_until(async || directory.join("manifest.json").exists()).await;
        // The cluster has no row in epoch 6, and the archive gets the one of epoch 5.
        let file = fs::read(directory.join("../5/usage.parquet")).unwrap();
        fs::write(directory.join("usage.parquet"), &file).unwrap();
        let mut manifest = read_manifest(&directory);
        let entry = &mut manifest["files"][0];
        entry["size_bytes"] = file.len().into();
        entry["sha256"] = read_manifest(&directory.join("../5"))["files"][0]["sha256"].take();
        match case {
            "lower totals" => entry["reports"]["accepted"] = 71.into(),
            "no totals" => entry["reports"] = Value::Null,
            _ => {
                let metric = Metric::new("lost", 50, vec![Attribute::new("a", 1)]);
                entry["metric"] = json!(metric.unwrap());
            }
        }
        fs::write(directory.join("manifest.json"), manifest.to_string()).unwrap();
        fixture.cluster.mark_incomplete(6);
        let response = expire_results(&fixture, 6).await;
        let status = response.status();
        assert_eq!(status, 204, "{case}: {:?}", response.text().await);
        assert_eq!(read_manifest(&directory), manifest, "{case}");
        assert!(
            fs::read(directory.join("usage.parquet")).unwrap() == file,
            "{case}"
        );
    }
}

#[tokio::test]
async fn archive_of_an_earlier_release_gains_the_labels() {
    let fixture = start_with_archive(None).await;
    close_and_archive_epoch(&fixture, 5).await;
    let directory = fixture.directory.path().join("archive/5");
    let response = fixture.send_get("/v1/epochs/5/metrics/usage/export?format=parquet");
    let file = response.await.bytes().await.unwrap();
    let mut manifest = read_manifest(&directory);
    manifest.as_object_mut().unwrap().remove("has_labels");
    let metric = manifest["files"][0]["metric"].take();
    manifest["files"] =
        json!([{"name": "usage.parquet", "size_bytes": file.len(), "metric": metric}]);
    fs::write(directory.join("usage.parquet"), file).unwrap();
    fs::write(directory.join("manifest.json"), manifest.to_string()).unwrap();
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    assert!(read_first_row(&directory).contains(r#"reports: 71, metric: "usage", epoch: 5"#));
}

fn set_hidden_value(fixture: &Fixture, value: Option<&str>) {
    let rows = value.map(|value| vec![value.into()]).into_iter().collect();
    crate::plaintext::update_record(fixture, |record| record.hidden_rows = rows);
}

fn has_archived_row(path: &Path) -> bool {
    !parse_parquet(fs::read(path).unwrap().into()).is_empty()
}

#[tokio::test]
async fn unhidden_row_returns_to_the_archive() {
    for has_expiry in [false, true] {
        let fixture = start_with_archive(None).await;
        set_hidden_value(&fixture, Some("x"));
        close_and_archive_epoch(&fixture, 5).await;
        let path = fixture.directory.path().join("archive/5/usage.parquet");
        assert!(!has_archived_row(&path));
        set_hidden_value(&fixture, None);
        match has_expiry {
            true => assert_eq!(expire_results(&fixture, 5).await.status(), 204),
            false => wait_until(async || has_archived_row(&path)).await,
        }
        assert!(has_archived_row(&path));
    }
}

#[tokio::test]
async fn rewrite_keeps_a_copy_of_a_row_that_was_hidden_after_the_first_write() {
    let fixture = start_with_archive(None).await;
    close_and_archive_epoch(&fixture, 5).await;
    let directory = fixture.directory.path().join("archive/5");
    set_hidden_value(&fixture, Some("x"));
    fs::remove_file(directory.join("unused.parquet")).unwrap();
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    assert!(!has_archived_row(&directory.join("usage.parquet")));
    let mut copies = fs::read_dir(directory.join("_replaced"))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    assert!(
        copies.any(
            |path| path.to_str().unwrap().ends_with("usage.parquet") && has_archived_row(&path)
        )
    );
}

fn read_manifest(directory: &Path) -> Value {
    serde_json::from_slice(&fs::read(directory.join("manifest.json")).unwrap()).unwrap()
}

fn read_first_row(directory: &Path) -> String {
    let reader = SerializedFileReader::try_from(&*directory.join("usage.parquet")).unwrap();
    reader.into_iter().next().unwrap().unwrap().to_string()
}

#[tokio::test]
async fn allow_unarchived_overrides_an_archive_that_never_finishes_a_response() {
    let (sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
    let handler = axum::routing::any(async move || {
        sender.send(()).unwrap();
        let chunks = futures::stream::unfold((), async |()| {
            tokio::time::sleep(Duration::from_millis(10)).await;
            Some((std::io::Result::Ok(" "), ()))
        });
        let body = axum::body::Body::from_stream(chunks);
        ([("content-length", "1000000")], body)
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, handler).into_future());
    let credentials = tempfile::NamedTempFile::new().unwrap();
    fs::write(&credentials, "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
    let fixture = Fixture::start_with(&["a"], 1, |config| {
        let s3 = json!({
            "endpoint": endpoint, "bucket": "results", "credentials_path": credentials.path(),
        });
        config.archive = Some(serde_json::from_value(json!({"s3": s3})).unwrap());
    });
    let fixture = fixture.await.unwrap();
    fixture.cluster.set_epoch_state(5, EpochState::Closed);
    requests.recv().await;

    let request = fixture.build_request(Method::POST, "/v1/results/expire");
    let body = json!({"through_epoch": 5, "allow_unarchived": true});
    let response = tokio::spawn(request.bearer_auth(ADMIN_TOKEN).json(&body).send());
    requests.recv().await;
    // `epoch expire` waits for 120 s. Each step is below the timeout of one read.
    for elapsed_s in 0..100 {
        if elapsed_s == 10 {
            assert_eq!(*fixture.cluster.commands.lock(), []);
        }
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(1)).await;
        tokio::time::resume();
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    wait_until(async || response.is_finished()).await;
    assert_eq!(response.await.unwrap().unwrap().status(), 204);
    let expected = AdminCommand::ExpireResults(Epoch::new(5));
    assert_eq!(*fixture.cluster.commands.lock(), [expected]);
}
