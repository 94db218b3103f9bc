//! The cluster marks an epoch that may lack reports which relays have confirmed.

use serde_json::json;

use crate::harness::{ClientRelease, METRIC_NAME, TestCluster, read_unix_ms, wait_until_equal};

/// Waits until each field of `expected` is in the status of `epoch`.
async fn wait_for_epoch(cluster: &TestCluster, epoch: u32, expected: serde_json::Value) {
    let get_fields = async || {
        let epochs = cluster.get_field("/v1/status", "/epochs").await;
        let entry = epochs
            .as_array()?
            .iter()
            .find(|entry| entry["epoch"] == epoch)?;
        let mut fields = entry.as_object()?.clone();
        fields.retain(|name, _| expected.get(name).is_some());
        Some(fields)
    };
    wait_until_equal(
        "status of the epoch",
        get_fields,
        expected.as_object().cloned(),
    )
    .await;
}

/// Erases nodes 1 and 2, starts all nodes, and continues from the disk of node 3.
async fn recover_from_third_node(cluster: &mut TestCluster) {
    cluster.kill_processes(&["node-1", "node-2"]).await;
    for path in ["node-1/data", "node-2/data"] {
        std::fs::remove_dir_all(cluster.directory.get_path(path)).unwrap();
    }
    for name in TestCluster::NODE_NAMES {
        cluster.start_process(name);
    }
    cluster.wait_for_success("recover --yes").await;
}

#[tokio::test]
async fn close_without_the_relays_is_incomplete_for_good() {
    let options = "--nodes 1 --randomness-nodes 1 --epoch-length 8s --grace-period 2s";
    let mut cluster = TestCluster::start(options).await;
    cluster.kill_processes(&["relay-1", "relay-2"]).await;
    let schedule = cluster.get_collector_config().await.schedule();
    let epoch = schedule.epoch_at(read_unix_ms()).number();
    wait_for_epoch(&cluster, epoch, json!({ "is_draining": true })).await;
    cluster
        .directory
        .run_command("settings --drain-timeout 2s")
        .await;
    let is_timed_out = async || {
        let causes = cluster.get_field("/v1/status", "/health/causes").await;
        causes.to_string().contains("drain_timed_out")
    };
    wait_until_equal("presence of the cause", is_timed_out, true).await;
    let expected = json!({ "is_draining": true, "is_incomplete": false });
    wait_for_epoch(&cluster, epoch, expected).await;
    let line = format!("epoch force-close {epoch} --yes");
    cluster.directory.run_command(&line).await;
    wait_for_epoch(&cluster, epoch, json!({ "state": "closed" })).await;
    cluster.start_missing_processes().await;
    cluster
        .wait_for_relay_causes(&["relay_envelopes_lost"])
        .await;
    cluster
        .directory
        .run_command("acknowledge relay_envelopes_lost")
        .await;
    let expected = json!({ "is_incomplete": true, "deletion": "confirmed" });
    wait_for_epoch(&cluster, epoch, expected).await;
    let line = format!("export --epoch {epoch} --metric {METRIC_NAME}");
    cluster.directory.assert_failure(&line, "incomplete").await;
    let line = format!("query --epoch {epoch} --metric {METRIC_NAME}");
    let output = cluster.directory.build_command(&line).output().await;
    let stderr = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(stderr.contains("≥0 accepted reports: ≥0"), "{stderr}");
}

#[tokio::test]
async fn recovery_keeps_a_metric_that_the_survivor_has_missed() {
    let mut cluster = TestCluster::start("--randomness-nodes 1").await;
    let release = ClientRelease::build(&cluster).await;
    cluster.kill_processes(&["node-3"]).await;
    let definition = "[[metric]]\nname = 'crashes'\nattributes = [{ name = 'stack' }]";
    cluster.directory.write_file("new.toml", definition);
    cluster
        .directory
        .run_command("metrics apply new.toml")
        .await;
    let revision = release.config.metrics.len() + 1;
    for index in 0..3 {
        let pointer = format!("/relays/{index}/spool/revision");
        cluster
            .wait_for_field("/v1/status", &pointer, revision)
            .await;
    }
    recover_from_third_node(&mut cluster).await;
    release.report_once("a/b/c", 50).await;
    cluster
        .wait_for_field("/v1/epochs/0", "/reports/counted", 50)
        .await;
    let metrics = cluster.directory.run_command("metrics list").await;
    assert!(metrics.contains("crashes"), "{metrics}");
    assert_eq!(
        cluster.get_field("/v1/epochs/0", "/is_incomplete").await,
        false
    );
    cluster
        .wait_for_field("/v1/status", "/health/state", "healthy")
        .await;
}
