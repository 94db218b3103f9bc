//! Servers that join and leave under load, within an epoch.

use std::cell::Cell;

use crate::harness::{ClientRelease, TestCluster, build_rows, wait_until_equal};

/// Returns the number of reports that the collector of the node at `node_index` has acknowledged.
async fn count_acknowledged_reports(cluster: &TestCluster, node_index: usize) -> u64 {
    let url = &cluster.load_file().operator_urls[node_index];
    let metrics = cluster.read_operator(url, "/metrics").await.unwrap();
    let prefix = "asterism_collector_acknowledged_reports_total ";
    let count = metrics.lines().find_map(|line| line.strip_prefix(prefix));
    count.unwrap().parse().unwrap()
}

#[tokio::test]
async fn added_node_gets_replicas_leaders_and_deliveries_without_a_restart() {
    let mut cluster = TestCluster::start("--shard-count 4 --randomness-nodes 1").await;
    let release = ClientRelease::build(&cluster).await;
    let (is_finished, mut client_count) = (Cell::new(false), 0);
    let send_load = async {
        while !is_finished.get() || client_count < 50 {
            release.report_once("a/b/c", 5).await;
            client_count += 5;
        }
    };
    tokio::join!(send_load, async {
        cluster.directory.run_command("node add").await;
        cluster.start_missing_processes().await;
        let list_counts = async || {
            let nodes = cluster.get_field("/v1/status", "/nodes").await;
            let nodes = nodes.as_array().into_iter().flatten();
            Vec::from_iter(nodes.map(|node| {
                (
                    node["replica_count"].as_u64(),
                    node["leader_count"].as_u64(),
                )
            }))
        };
        wait_until_equal("replicas and leaders", list_counts, [(Some(3), Some(1)); 4]).await;
        let has_reports = async || count_acknowledged_reports(&cluster, 3).await > 0;
        wait_until_equal("use of the added collector", has_reports, true).await;
        is_finished.set(true);
    });
    (cluster.wait_for_rows(0, &build_rows("a/b/c", client_count, client_count))).await;
    (cluster.wait_for_field("/v1/status", "/health/state", "healthy")).await;
    (cluster.wait_for_field("/v1/status", "/epochs/0/is_incomplete", false)).await;
}
