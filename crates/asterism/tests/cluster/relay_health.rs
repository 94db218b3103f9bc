//! What a relay and the cluster's verdict say when a relay fails.

use std::time::Duration;

use crate::harness::{ClientRelease, TestCluster, build_rows, wait_until_equal};
use crate::relay_setup::start_separate_relays;

#[tokio::test]
async fn relay_says_why_the_collectors_or_its_peers_refuse_it() {
    let cluster = start_separate_relays().await;
    let directory = &cluster.directory;
    let url = format!("{}/healthz", cluster.load_file().relay_urls[0]);
    let other_ca = directory.read_file("node-1/randomness-ca.pem");
    let other_token = "0123456789abcdef\n";
    for (name, contents, summary, cause) in [
        (
            "relay.tokens",
            other_token,
            "no collector accepts",
            "status 401",
        ),
        (
            "ca.pem",
            &other_ca,
            "no collector accepts",
            "invalid peer certificate",
        ),
        (
            "relay-ca.pem",
            &other_ca,
            "no peer relay",
            "invalid peer certificate",
        ),
    ] {
        let path = format!("partner/relay-1/{name}");
        let original = directory.read_file(&path);
        let count_messages = || {
            directory
                .read_file("partner/relay-1/serve.log")
                .matches(cause)
                .count()
        };
        let earlier_count = count_messages();
        directory.write_file(&path, contents);
        cluster
            .wait_for_response(&url, 503, &[summary, cause])
            .await;
        // Another thread writes the log.
        wait_until_equal(name, async || count_messages() > earlier_count, true).await;
        directory.write_file(&path, &original);
        cluster.wait_for_response(&url, 200, &[]).await;
    }
}

#[tokio::test]
async fn verdict_names_a_silent_relay_and_the_only_copy() {
    let mut cluster = TestCluster::start_with_relays(
        "--nodes 1 --randomness-nodes 1",
        "--relays 2 --min-sources 1",
    )
    .await;
    ClientRelease::build(&cluster)
        .await
        .report_once("a/b/c", 1)
        .await;
    cluster.wait_for_relays(&[1, 2]).await;
    // A journal becomes a segment within 2 s.
    tokio::time::sleep(Duration::from_secs(3)).await;

    cluster.kill_processes(&["relay-2"]).await;
    cluster
        .wait_for_relay_causes(&[
            "no_relay",
            "relay_silent",
            "relay_single_copy",
            "relay_unhealthy",
        ])
        .await;
    cluster.directory.assert_failure("status", "No relay").await;
    std::fs::remove_dir_all(cluster.directory.get_path("relay-2/data")).unwrap();
    cluster.start_missing_processes().await;
    cluster.wait_for_relays(&[1, 2]).await;
}

#[tokio::test]
async fn verdict_names_the_backlog_while_the_cluster_commits_nothing() {
    let options = "--nodes 1 --storage-only --collector-nodes 1 --randomness-nodes 1 --relays 2";
    let mut cluster = TestCluster::start(options).await;
    let release = ClientRelease::build(&cluster).await;
    for (reserve_mib, expected) in [(1 << 30, &["relay_backlog"][..]), (64, &[])] {
        cluster.set_disk_reserve("node-1", reserve_mib).await;
        release.report_once("a/b/c", 25).await;
        cluster.wait_for_relay_causes(expected).await;
    }
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
}

#[tokio::test]
async fn verdict_names_an_unusable_signing_key_and_relays_without_a_configuration() {
    let mut cluster = TestCluster::start("--nodes 1 --randomness-nodes 1 --relays 2").await;
    cluster.wait_for_relays(&[1, 2]).await;
    let key_path = "node-1/signing-key.toml";
    let original = cluster.directory.read_file(key_path);
    cluster.directory.write_file(key_path, "");
    // The relays' cached documents would otherwise last until the end of the next epoch.
    cluster.kill_processes(&["relay-1", "relay-2"]).await;
    for name in ["relay-1", "relay-2"] {
        let path = format!("{name}/data/configuration");
        std::fs::remove_file(cluster.directory.get_path(&path)).unwrap();
        cluster.start_process(name);
    }
    (cluster.wait_for_field("/v1/status", "/can_upload", false)).await;
    (cluster.wait_for_relay_causes(&["no_relay", "relay_unhealthy"])).await;
    cluster.wait_for_cause("signing_key_unusable", true).await;

    cluster.directory.write_file(key_path, &original);
    cluster.wait_for_cause("signing_key_unusable", false).await;
    (cluster.wait_for_field("/v1/status", "/can_upload", true)).await;
}

#[tokio::test]
async fn verdict_names_a_node_that_missed_a_rotation_of_the_signing_key() {
    let cluster = TestCluster::start("--randomness-nodes 1 --relays 2").await;
    let (directory, key_path) = (&cluster.directory, "node-3/signing-key.toml");
    let old_keys = directory.read_file(key_path);
    directory.run_command("signing-key rotate").await;
    let new_keys = directory.read_file(key_path);
    directory.write_file(key_path, &old_keys);
    let list_nodes = async || {
        let causes = cluster.get_field("/v1/status", "/health/causes").await;
        let causes = causes.as_array().into_iter().flatten();
        let causes = causes.filter(|cause| cause["code"] == "signing_keys_differ");
        let mut nodes = Vec::from_iter(causes.map(|cause| cause["nodes"].to_string()));
        nodes.sort();
        nodes
    };
    wait_until_equal("nodes by their keys", list_nodes, ["[1,2]", "[3]"]).await;
    directory.write_file(key_path, &new_keys);
    cluster.wait_for_cause("signing_keys_differ", false).await;
}
