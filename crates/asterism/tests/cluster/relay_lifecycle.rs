//! A relay's receipt keeps its promises through outages, closes and recoveries.

use std::fs;

use asterism_envelope::Upload;
use asterism_protocol::{Epoch, ProblemType};
use serde_json::{Value, json};

use crate::harness::{
    ClientRelease, TestCluster, TestDirectory, build_rows, read_unix_ms, wait_until_equal,
};

const ONE_NODE: &str = "--nodes 1 --randomness-nodes 1";
const SHORT_EPOCHS: &str = "--epoch-length 12s --grace-period 2s";
const RELAY_NAMES: [&str; 3] = ["relay-1", "relay-2", "relay-3"];

async fn wait_for_time(unix_ms: u64) {
    wait_until_equal("end of the wait", async || read_unix_ms() >= unix_ms, true).await;
}

async fn check_complete_epoch(cluster: &TestCluster, epoch: u32) {
    let path = format!("/v1/epochs/{epoch}");
    cluster.wait_for_field(&path, "/state", "closed").await;
    assert_eq!(cluster.get_field(&path, "/reports/counted").await, 50);
    assert_eq!(cluster.get_field(&path, "/is_incomplete").await, false);
    (cluster.wait_for_rows(epoch, &build_rows("a/b/c", 50, 50))).await;
}

/// Posts 16 envelopes of almost 32 KiB to the first relay, and returns the status and the problem type.
async fn post_largest_upload(cluster: &TestCluster, epoch: u32, content: u8) -> (u16, Value) {
    let upload = Upload {
        epoch: Epoch::new(epoch),
        is_repeat: false,
        envelopes: &[&32_640_u16.to_be_bytes()[..], &[content; 32_640]]
            .concat()
            .repeat(16),
    };
    let url = format!("{}/v1/uploads", cluster.load_file().relay_urls[0]);
    let request = cluster.create_http_client().post(url).body(upload.encode());
    let response = request.send().await.unwrap();
    let status = response.status().as_u16();
    let problem: Value = response.json().await.unwrap_or_default();
    (status, problem["type"].clone())
}

#[tokio::test]
async fn receipts_count_after_an_outage_of_the_cluster_across_an_epochs_start_and_close() {
    let mut cluster = TestCluster::start(&format!("{ONE_NODE} {SHORT_EPOCHS}")).await;
    let release = ClientRelease::build(&cluster).await;
    let schedule = release.config.schedule;
    let epoch = cluster.wait_for_new_epoch().await;
    // The next epoch's shards are created only in the middle of this one.
    wait_for_time(schedule.start_ms(Epoch::new(epoch)) + 5500).await;
    cluster.kill_processes(&["node-1"]).await;
    release.report_once("a/b/c", 50).await;
    wait_for_time(schedule.close_ms(Epoch::new(epoch)) + 1000).await;
    cluster.kill_processes(&RELAY_NAMES).await;
    for name in RELAY_NAMES {
        cluster.start_process(name);
    }
    release.report_once("a/b/c", 50).await;
    cluster.start_process("node-1");
    check_complete_epoch(&cluster, epoch).await;
    (cluster.wait_for_rows(epoch + 1, &build_rows("a/b/c", 50, 50))).await;
}

#[tokio::test]
async fn reports_count_after_a_reseed_that_the_relays_have_missed() {
    let options = format!("{ONE_NODE} --epoch-length 20s --grace-period 10m");
    let mut cluster = TestCluster::start(&options).await;
    let release = ClientRelease::build(&cluster).await;
    let schedule = release.config.schedule;
    let epoch = Epoch::new(cluster.wait_for_new_epoch().await);
    wait_for_time(schedule.start_ms(epoch) + 4000).await;
    cluster.kill_processes(&["node-1"]).await;
    let reseed = "randomness reseed --config randomness-1/config.toml";
    cluster.directory.run_command(reseed).await;
    wait_for_time(schedule.end_ms(epoch) + 500).await;
    cluster.start_process("node-1");
    release.report_once("a/b/c", 50).await;
    (cluster.wait_for_rows(epoch.number() + 1, &build_rows("a/b/c", 50, 50))).await;
}

#[tokio::test]
async fn close_waits_for_relays_that_are_all_down_but_not_for_one() {
    let options = format!("{ONE_NODE} {SHORT_EPOCHS}");
    let mut cluster = TestCluster::start_with_relays(&options, "--max-delay 30s").await;
    cluster.wait_for_relays(&[1, 2, 3]).await;
    let release = ClientRelease::build(&cluster).await;
    let epoch = cluster.wait_for_new_epoch().await;
    release.report_once("a/b/c", 50).await;
    cluster.kill_processes(&RELAY_NAMES).await;
    wait_for_time(release.config.schedule.close_ms(Epoch::new(epoch)) + 2000).await;
    cluster.start_process("relay-1");
    cluster.start_process("relay-2");
    check_complete_epoch(&cluster, epoch).await;

    cluster.terminate_process("node-1").await;
    cluster.start_process("node-1");
    let pointer = cluster.find_epoch_pointer(epoch, "pending_relays").await;
    (cluster.wait_for_field("/v1/status", &pointer, json!(["relay-3"]))).await;
    assert_ne!(cluster.count_spool_files("relay-3"), 0);
    cluster.start_process("relay-3");
    (cluster.wait_for_field("/v1/status", &pointer, json!([]))).await;
    assert_eq!(
        RELAY_NAMES.map(|name| cluster.count_spool_files(name)),
        [0; 3]
    );
}

#[tokio::test]
async fn last_minutes_of_an_epoch_admit_uploads_up_to_a_quota_in_bytes() {
    let mut cluster = TestCluster::new(TestDirectory::new());
    let (port, origin_s) = (cluster.directory.base_port, read_unix_ms() / 1000 - 604_200);
    let line = format!(
        "init {ONE_NODE} --relays 0 --base-port {port} --epoch-origin {origin_s} --grace-period 1h \
         --set cluster.disk_reserve_mib=64"
    );
    cluster.directory.run_command(&line).await;
    cluster.create_relays("").await;
    let (mut upload_count, refusal) = (0, json!(ProblemType::UploadRefused.as_uri()));
    loop {
        match post_largest_upload(&cluster, 0, upload_count).await {
            (200, _) if upload_count < 150 => upload_count += 1,
            response => break assert_eq!(response, (429, refusal)),
        }
    }
    assert!(upload_count >= 128, "{upload_count}");
    let retry_status = post_largest_upload(&cluster, 0, 0).await.0;
    assert_eq!(retry_status, 200, "the retry of a confirmed upload");
}

#[tokio::test]
async fn copies_return_to_each_replaced_disk() {
    let mut cluster = TestCluster::start(ONE_NODE).await;
    let release = ClientRelease::build(&cluster).await;
    cluster.wait_for_relays(&[1, 2, 3]).await;
    cluster.set_disk_reserve("node-1", 1 << 30).await;
    release.report_once("a/b/c", 50).await;
    for (name, url) in RELAY_NAMES.into_iter().zip(cluster.load_file().relay_urls) {
        cluster.kill_processes(&[name]).await;
        fs::remove_dir_all(cluster.directory.get_path(name).join("data")).unwrap();
        cluster.start_process(name);
        (cluster.wait_for_response(&format!("{url}/healthz"), 200, &[])).await;
        wait_until_equal(
            "presence of copies",
            async || cluster.count_spool_files(name) > 0,
            true,
        )
        .await;
    }
    cluster.set_disk_reserve("node-1", 64).await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
    assert_eq!(
        cluster.get_field("/v1/epochs/0", "/is_incomplete").await,
        false
    );
}

#[tokio::test]
async fn uploads_count_after_a_recovery_from_a_survivor_without_the_epochs_key() {
    let options = "--randomness-nodes 1 --relays 2 --epoch-length 12s --grace-period 10m";
    let mut cluster = TestCluster::start(options).await;
    let release = ClientRelease::build(&cluster).await;
    cluster.kill_processes(&["node-3"]).await;
    let schedule = release.config.schedule;
    // Node 3 has the next epoch's key.
    let epoch = schedule.epoch_at(read_unix_ms()).number() + 2;
    wait_for_time(schedule.start_ms(Epoch::new(epoch))).await;
    release.report_once("a/b/c", 50).await;
    cluster.kill_processes(&["node-1", "node-2"]).await;
    assert_eq!(post_largest_upload(&cluster, epoch, 0).await.0, 200);
    for name in ["node-1", "node-2"] {
        fs::remove_dir_all(cluster.directory.get_path(name).join("data")).unwrap();
    }
    for name in TestCluster::NODE_NAMES {
        cluster.start_process(name);
    }
    cluster.wait_for_success("recover --yes").await;
    cluster
        .wait_for_rows(epoch, &build_rows("a/b/c", 50, 50))
        .await;
    assert_eq!(post_largest_upload(&cluster, epoch, 1).await.0, 200);
    let path = format!("/v1/epochs/{epoch}");
    assert_eq!(cluster.get_field(&path, "/is_incomplete").await, false);
}

#[tokio::test]
async fn relay_that_never_started_can_be_removed() {
    let cluster = TestCluster::start(ONE_NODE).await;
    let directory = &cluster.directory;
    let expected_config = directory.run_command("client-config").await;
    directory.run_command("relay add").await;
    assert_ne!(
        directory.run_command("client-config").await,
        expected_config
    );
    let output = directory.run_command("relay remove 4").await;
    assert!(output.contains("never joined"), "{output}");
    assert_eq!(
        directory.run_command("client-config").await,
        expected_config
    );
}

/// Otherwise their lookups of receipts would lack its answer, which delays every retry.
#[tokio::test]
async fn running_relays_forget_a_removed_relay() {
    let cluster = TestCluster::start(ONE_NODE).await;
    let pointer = "/relays/0/report/relay_count";
    cluster.wait_for_field("/v1/status", pointer, 3).await;
    cluster.wait_for_success("relay remove 3").await;
    cluster.wait_for_field("/v1/status", pointer, 2).await;
}

#[tokio::test]
async fn relay_that_only_the_cluster_lists_can_be_removed() {
    let mut cluster = TestCluster::start(ONE_NODE).await;
    cluster.wait_for_relays(&[1, 2, 3]).await;
    cluster.kill_processes(&["relay-3"]).await;
    // The cluster does not learn of this removal, as if a recovery had lost it.
    let directory = &cluster.directory;
    let cluster_file = directory.read_file("cluster.json");
    std::fs::remove_file(directory.get_path("cluster.json")).unwrap();
    directory.run_command("relay remove 3").await;
    directory.write_file("cluster.json", &cluster_file);

    directory.run_command("relay remove 3 --force").await;
    cluster.wait_for_relays(&[1, 2]).await;
    (directory.assert_failure("relay remove 9", "is not a member")).await;
}
