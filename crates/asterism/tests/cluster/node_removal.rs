//! The removals that `node remove` refuses, and the steps that it prints.

use std::fs;

use crate::harness::*;

#[tokio::test]
async fn collector_that_is_removed_or_has_never_started_replaces_no_other() {
    let options = "--nodes 1 --storage-only --collector-nodes 2 --randomness-nodes 1 --relays 0";
    let mut cluster = TestCluster::start(options).await;
    let directory = &cluster.directory;
    directory.run_command("node remove 2 --no-wait").await;
    (directory.assert_failure("node remove 3", "node 3 is the last collector")).await;
    directory.run_command("node remove 2").await;
    directory.run_command("node add --role collector").await;
    (directory.assert_failure("node remove 3", "first start node 4")).await;
    cluster.kill_processes(&["node-2"]).await;
    cluster.start_missing_processes().await;
    cluster.wait_for_success("node remove 3").await;
}

#[tokio::test]
async fn printed_steps_keep_the_archive_of_the_node() {
    let options = "--nodes 1 --collector-nodes 1 --randomness-nodes 1 --relays 0 \
                   --set operator.archive.directory='old-results'";
    let cluster = TestCluster::start(options).await;
    let directory = &cluster.directory;
    // The repetition finds only the renamed configuration.
    for line in [
        "node check-stop 2 --wait 60s",
        "node remove 2",
        "node remove 2",
    ] {
        let output = directory.run_command(line).await;
        let step = "copy its operator.archive.directory, old-results";
        assert!(output.contains(step), "{line}: {output}");
    }

    let [path, moved_path] = ["node-1/old-results", "moved"].map(|name| directory.get_path(name));
    fs::rename(&path, &moved_path).unwrap();
    cluster.wait_for_cause("archive_failing", true).await;
    fs::rename(&moved_path, &path).unwrap();
    cluster.wait_for_cause("archive_failing", false).await;
}

#[tokio::test]
async fn replication_factor_does_not_outlast_nodes_that_never_started() {
    let cluster = TestCluster::start("--relays 0 --randomness-nodes 1").await;
    let directory = &cluster.directory;
    for line in ["node add", "node add", "settings --replication-factor 5"] {
        directory.run_command(line).await;
    }
    (directory.assert_failure("node remove 5", "the replication factor 5")).await;
    for line in [
        "settings --replication-factor 3",
        "node remove 5",
        "node remove 4",
    ] {
        directory.run_command(line).await;
    }
}
