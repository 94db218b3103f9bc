//! Directories that would not keep the archive's files.

use std::fs;
use std::path::Path;

use asterism_cluster_api::{CauseCode, EpochState};
use asterism_query::ArchiveConfig;
use serde_json::json;

use crate::archive::expire_results;
use crate::fixture::*;

/// Starts a node with the data directory `root/data`, and with epoch 5 closed.
async fn start_node(root: &Path, archive_name: &str) -> Fixture {
    fs::create_dir_all(root.join("data")).unwrap();
    let fixture = Fixture::start_with(&["a"], 1, |config| {
        config.archive = Some(ArchiveConfig {
            node_data_directory: Some(root.join("data")),
            ..serde_json::from_value(json!({"directory": root.join(archive_name)})).unwrap()
        });
    });
    let fixture = fixture.await.unwrap();
    fixture.cluster.add_row(5, 0, &["x"], (50, 71));
    fixture.cluster.set_epoch_state(5, EpochState::Closed);
    fixture
}

async fn wait_for_failure(fixture: &Fixture) {
    let has_failure = async || {
        let causes = fixture.cluster.causes.lock();
        (causes.iter()).any(|cause| cause.has_code(CauseCode::ArchiveFailing))
    };
    wait_until(has_failure).await;
}

#[tokio::test]
async fn nothing_expires_while_the_mount_is_missing() {
    for archive_name in ["mount", "mount/archive"] {
        let root = tempfile::tempdir().unwrap();
        let [mount, volume] = ["mount", "volume"].map(|name| root.path().join(name));
        let fixture = start_node(root.path(), archive_name).await;
        let manifest_path = root.path().join(archive_name).join("5/manifest.json");
        wait_until(async || manifest_path.exists()).await;

        fs::rename(&mount, &volume).unwrap();
        fs::create_dir(&mount).unwrap();
        wait_for_failure(&fixture).await;
        assert_problem(expire_results(&fixture, 5).await, 409, "may lack its mount").await;
        drop(fixture);
        let fixture = start_node(root.path(), archive_name).await;
        assert_problem(expire_results(&fixture, 5).await, 409, "may lack its mount").await;

        // This fails unless the mount point is still empty.
        fs::rename(&volume, &mount).unwrap();
        assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    }
}

#[tokio::test]
async fn lost_archive_is_replaced_as_the_error_says_or_by_another_path() {
    for archive_name in ["archive", "other"] {
        let root = tempfile::tempdir().unwrap();
        let fixture = start_node(root.path(), "archive").await;
        assert_eq!(expire_results(&fixture, 5).await.status(), 204);
        drop(fixture);
        let directory = root.path().join("archive");
        fs::rename(&directory, root.path().join("lost")).unwrap();
        if archive_name == "archive" {
            fs::create_dir_all(&directory).unwrap();
            fs::write(directory.join(".asterism-archive"), "").unwrap();
        }
        let fixture = start_node(root.path(), archive_name).await;
        assert_eq!(expire_results(&fixture, 5).await.status(), 204);
        assert!(
            root.path()
                .join(archive_name)
                .join("5/manifest.json")
                .exists()
        );
    }
}

#[tokio::test]
async fn archive_inside_the_data_directory_permits_no_expiry() {
    let root = tempfile::tempdir().unwrap();
    let fixture = start_node(root.path(), "data/archive").await;
    wait_for_failure(&fixture).await;
    assert_problem(
        expire_results(&fixture, 5).await,
        409,
        "inside data_directory",
    )
    .await;
}
