//! The close of an epoch, the deletion of sealed data, and the results that remain.

use std::fs;

use asterism_protocol::{HEADER_SIZE_BYTES, TAG_SIZE_BYTES};
use serde_json::json;

use crate::harness::{Fleet, TestCluster, build_rows, list_files, wait_until_equal};

const SHORT_EPOCHS: &str = "--epoch-length 14s --grace-period 3s";
const COORDINATE_SIZE_BYTES: usize = 16;

#[tokio::test]
async fn close_refuses_late_reports_and_deletes_sealed_shares() {
    let mut cluster = TestCluster::start(SHORT_EPOCHS).await;
    let fleet = Fleet::new(&cluster).await;
    let epoch = cluster.wait_for_new_epoch().await;
    fleet.report_once("rare/a/b", 49).await;
    fleet.report_once("common/a/b", 50).await;
    let report = &fleet.list_reports()[0].bytes;
    let share_x = &report[HEADER_SIZE_BYTES + TAG_SIZE_BYTES..][..COORDINATE_SIZE_BYTES];
    for name in TestCluster::NODE_NAMES {
        wait_until_equal(
            "presence of the share",
            async || contains_bytes(&cluster, name, share_x),
            true,
        )
        .await;
    }

    cluster.kill_processes(&["node-3"]).await;
    let pending_deletions = cluster.find_epoch_pointer(epoch, "pending_deletions").await;
    cluster
        .wait_for_field("/v1/status", &pending_deletions, json!([3]))
        .await;
    assert!(
        cluster
            .directory
            .run_command("status")
            .await
            .contains("unconfirmed on node 3")
    );
    assert!(contains_bytes(&cluster, "node-3", share_x));
    cluster.start_missing_processes().await;
    assert!(
        !contains_bytes(&cluster, "", share_x),
        "a healthy cluster still has the share"
    );
    cluster
        .wait_for_field("/v1/status", &pending_deletions, json!([]))
        .await;

    for url in cluster.load_file().collector_urls {
        assert_eq!(cluster.post_report(&url, report).await, 410);
    }
    assert!(
        !contains_bytes(&cluster, "", share_x),
        "a refused report was stored"
    );
    cluster
        .wait_for_rows(epoch, &build_rows("common/a/b", 50, 50))
        .await;
    let document = cluster.get_field(&format!("/v1/epochs/{epoch}"), "").await;
    assert_eq!(document["state"], "closed");
    let totals =
        ["accepted", "counted", "sealed", "invalid"].map(|name| document["reports"][name].clone());
    assert_eq!(totals, [99, 50, 49, 0]);
}

#[tokio::test]
async fn results_are_restored_from_a_backup_until_they_expire() {
    let mut cluster = TestCluster::start(SHORT_EPOCHS).await;
    let epoch = cluster.wait_for_new_epoch().await;
    Fleet::new(&cluster).await.report_once("a/b/c", 50).await;
    cluster
        .wait_for_field(&format!("/v1/epochs/{epoch}"), "/state", "closed")
        .await;
    cluster
        .wait_for_field(
            "/v1/status",
            &cluster
                .find_epoch_pointer(epoch, "tolerated_failure_count")
                .await,
            2,
        )
        .await;
    let paths = list_files(&cluster.directory.get_path("node-1/data/results"));
    let backup: Vec<_> = paths
        .iter()
        .map(|path| (path, fs::read(path).unwrap()))
        .collect();

    cluster.kill_processes(&TestCluster::NODE_NAMES).await;
    for name in TestCluster::NODE_NAMES {
        fs::remove_dir_all(cluster.directory.get_path(name).join("data/results")).unwrap();
    }
    cluster.start_missing_processes().await;
    cluster.terminate_process("node-1").await;
    for (path, contents) in backup {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }
    cluster.start_missing_processes().await;
    cluster
        .wait_for_rows(epoch, &build_rows("a/b/c", 50, 50))
        .await;
    let count_copies = async || {
        list_files(
            &cluster
                .directory
                .get_path(&format!("node-3/data/results/{epoch}")),
        )
        .len()
    };
    let shard_count = cluster
        .get_field(
            "/v1/status",
            &cluster.find_epoch_pointer(epoch, "shards").await,
        )
        .await
        .as_array()
        .unwrap()
        .len();
    wait_until_equal("result files of node 3", &count_copies, shard_count).await;

    let expire = format!("epoch expire --through {epoch}");
    cluster.directory.assert_failure(&expire, "add --yes").await;
    cluster
        .directory
        .assert_failure(&format!("{expire} --yes"), "add --allow-unarchived")
        .await;
    let output = cluster
        .directory
        .run_command(&format!("{expire} --yes --allow-unarchived"))
        .await;
    assert!(output.contains("An archive may lack them"), "{output}");
    wait_until_equal("result files of node 3", &count_copies, 0).await;
    cluster
        .directory
        .assert_failure(&format!("epoch show {epoch}"), "expired")
        .await;
}

/// Returns whether a file below `relative_path` contains `pattern`.
fn contains_bytes(cluster: &TestCluster, relative_path: &str, pattern: &[u8]) -> bool {
    let paths = list_files(&cluster.directory.get_path(relative_path));
    paths
        .iter()
        .flat_map(fs::read)
        .any(|contents| memchr::memmem::find(&contents, pattern).is_some())
}
