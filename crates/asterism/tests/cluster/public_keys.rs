//! An epoch keeps its randomness key when a replica serves another one.

use std::fs;

use asterism_protocol::Epoch;

use crate::harness::{Fleet, TestCluster, TestDirectory, build_rows, wait_until_equal};

#[tokio::test]
async fn clients_skip_a_replica_with_a_second_key_even_after_all_nodes_restart() {
    let mut cluster = TestCluster::start("").await;
    let fleet = Fleet::new(&cluster).await;
    fleet.report_once("a/b/c", 30).await;
    let first_key = cluster.get_collector_config().await.public_keys[&Epoch::new(0)];

    // With another seed and another secret, the replica never converges with its peer.
    let (other, origin_s) = (
        TestDirectory::new(),
        cluster.get_collector_config().await.epoch_origin,
    );
    let base_port = other.base_port;
    other
        .run_command(&format!(
            "init --base-port {base_port} --epoch-origin {origin_s}"
        ))
        .await;
    cluster
        .kill_processes(&["randomness-1", "randomness-2"])
        .await;
    cluster.kill_processes(&TestCluster::NODE_NAMES).await;
    for path in ["randomness-1/data/ratchet", "randomness-1/replica.key"] {
        fs::copy(other.get_path(path), cluster.directory.get_path(path)).unwrap();
    }
    for name in ["randomness-1"].into_iter().chain(TestCluster::NODE_NAMES) {
        cluster.start_process(name);
    }
    let has_conflict = async || {
        let causes = cluster.get_field("/v1/status", "/health/causes").await;
        causes.to_string().contains("randomness_keys_differ")
    };
    wait_until_equal("presence of the key conflict", has_conflict, true).await;

    cluster.start_missing_processes().await;
    let public_keys = cluster.get_collector_config().await.public_keys;
    assert_eq!(public_keys[&Epoch::new(0)], first_key);
    fleet.report_once("a/b/c", 30).await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 60, 60)).await;
}

#[tokio::test]
async fn verdict_names_replicas_that_will_not_serve_the_next_epoch() {
    let mut cluster = TestCluster::start("--nodes 1 --relays 0").await;
    let key_path = "randomness-2/replica.key";
    let shared_key = cluster.directory.read_file(key_path);
    for (key, is_expected) in [("ab".repeat(32), true), (shared_key, false)] {
        cluster.kill_processes(&["randomness-2"]).await;
        cluster.directory.write_file(key_path, &key);
        cluster.start_missing_processes().await;
        (cluster.wait_for_cause("randomness_replica_down", false)).await;
        (cluster.wait_for_cause("randomness_replica_isolated", is_expected)).await;
    }
}
