//! Nodes that archive to different locations.

use std::fs;

use crate::harness::*;

const EXPIRE_COMMAND: &str = "epoch expire --through 0 --yes";

#[tokio::test]
async fn expiry_waits_for_the_archive_of_every_node() {
    let mut cluster = TestCluster::new(TestDirectory::new());
    let options = "--relays 0 --epoch-length 10s --grace-period 1s \
                   --set operator.archive.directory='archive'";
    cluster.directory.initialize_cluster(options).await;
    // A file with the name of the epoch's directory fails every write.
    let epoch_path = cluster.directory.get_path("node-2/archive/0");
    fs::create_dir(epoch_path.parent().unwrap()).unwrap();
    fs::write(&epoch_path, "").unwrap();
    cluster.start_missing_processes().await;
    let find_failing_nodes = async || {
        let causes = cluster.get_field("/v1/status", "/health/causes").await;
        let cause = (causes.as_array()?.iter()).find(|cause| cause["code"] == "archive_failing")?;
        Some(format!("{} {}", cause["severity"], cause["nodes"]))
    };
    let expected = Some(r#""warning" [2]"#.to_owned());
    wait_until_equal("archive_failing", find_failing_nodes, expected).await;
    let refusal = "node 2 is down, is starting or has yet to archive";
    cluster
        .directory
        .assert_failure(EXPIRE_COMMAND, refusal)
        .await;
    cluster.kill_processes(&["node-2"]).await;
    cluster
        .directory
        .assert_failure(EXPIRE_COMMAND, refusal)
        .await;

    fs::remove_file(&epoch_path).unwrap();
    cluster.start_missing_processes().await;
    cluster.wait_for_success(EXPIRE_COMMAND).await;
    assert!(epoch_path.join("manifest.json").exists());
}
