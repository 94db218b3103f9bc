//! Rolling upgrades from each release. `scripts/test upgrade` builds those releases.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use asterism_protocol::{Epoch, Tag};

use crate::harness::{
    ClientRelease, Fleet, METRIC_NAME, Rows, TestCluster, TestDirectory, build_random_report,
    build_rows, list_files, read_unix_ms, send_signal, wait_until_equal,
};
use crate::numeric::TABS_DEFINITION;
use crate::relay_setup::format_relay_options;

const THRESHOLD: u64 = 50;
const LOAD_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the binary of the release with the abbreviated `commit`.
pub fn get_released_binary(commit: &str) -> PathBuf {
    PathBuf::from(std::env::var_os("ASTERISM_RELEASES").unwrap()).join(format!("asterism-{commit}"))
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn direct_reports_are_exact_after_a_rolling_upgrade_from_0_1() {
    let mut upgrade = Upgrade::initialize("5c48e36", "").await;
    upgrade.cluster.start_missing_processes().await;
    let fleets = [
        Fleet::new(&upgrade.cluster).await,
        Fleet::new(&upgrade.cluster).await,
    ];
    let upgrade_processes = async |upgrade: &mut Upgrade, sender: &Sender| {
        upgrade.upgrade_majority(sender).await;
        let definition = "[[metric]]\nname = 'Vendor.Core.TabCount'\nattributes = [{ name = 'a' }]";
        upgrade.cluster.directory.write_file("new.toml", definition);
        for line in ["metrics apply new.toml", "metrics retire extensions"] {
            check_command_is_refused(&upgrade.cluster, line).await;
        }
        upgrade.upgrade_remainder(sender).await;
        upgrade
            .cluster
            .directory
            .run_command("metrics apply new.toml")
            .await;
        // After this restart, node 1 can list only a key that the cluster has committed.
        upgrade
            .restart_process("node-1", Restart::Upgraded, sender)
            .await;
        let has_key = async || {
            let config = upgrade.cluster.get_collector_config().await;
            config.public_keys.contains_key(&config.current_epoch)
        };
        wait_until_equal("presence of the committed key", has_key, true).await;
    };
    upgrade.run_under_load(fleets, upgrade_processes).await;

    // Only an epoch that was created after the upgrade has counters per metric.
    let path = "/v1/epochs/0/metrics/extensions";
    assert!(
        upgrade
            .cluster
            .get_field(path, "/reports/accepted")
            .await
            .is_null()
    );
    check_relays_can_be_added(&mut upgrade.cluster).await;
    upgrade
        .check_downgrade_is_refused(1, "frame version is Some(4), expected 1")
        .await;
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn relayed_reports_are_exact_after_a_rolling_upgrade_from_0_2() {
    let mut upgrade = Upgrade::initialize("9e1b233", "--relays 0").await;
    let cluster = &mut upgrade.cluster;
    let base_port = cluster.directory.base_port + 50;
    let line = format!("relay init --base-port {base_port} --round 2s --min-sources 1");
    cluster.directory.run_command(&line).await;
    cluster.start_missing_processes().await;
    let config = ClientRelease::build(cluster).await.config;
    let fleets = [(); 2].map(|()| Fleet::from_config(cluster, config.clone()));
    let upgrade_processes = async |upgrade: &mut Upgrade, sender: &Sender| {
        let directory = &upgrade.cluster.directory;
        directory.write_file("tabs.toml", TABS_DEFINITION);
        let definition = "[[metric]]\nname = 'a'\nowner = 'b'\nattributes = [{ name = 'c' }]";
        directory.write_file("annotated.toml", definition);
        let new_commands = [
            "settings --drain-timeout 1h",
            "metrics apply tabs.toml",
            "metrics apply annotated.toml",
        ];
        upgrade.upgrade_majority(sender).await;
        let refusals = new_commands.map(|line| check_command_is_refused(&upgrade.cluster, line));
        futures::future::join_all(refusals).await;
        // A shard on release 0.2 cannot confirm that a parent row is current.
        let path = "/v1/epochs/current/metrics/extensions/values?prefix=common";
        let expected_share = serde_json::json!({"min": 0.0, "max": 1.0});
        (upgrade.cluster)
            .wait_for_field(path, "/values/0/share", expected_share)
            .await;
        upgrade.upgrade_remainder(sender).await;
        for line in new_commands {
            upgrade.cluster.directory.run_command(line).await;
        }
        wait_for_close(&upgrade.cluster, 0).await;
        upgrade.upgrade_relays(sender).await;
    };
    upgrade.run_under_load(fleets, upgrade_processes).await;

    upgrade.cluster.wait_for_relays(&[1, 2, 3]).await;
    upgrade.check_released_client().await;
    upgrade
        .check_downgrade_is_refused(2, "frame version is 4, expected 1 to 2")
        .await;
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn relayed_reports_are_exact_after_a_rolling_upgrade_from_0_3_across_closes() {
    let mut upgrade = Upgrade::initialize("9215673", "").await;
    let cluster = &mut upgrade.cluster;
    cluster.start_missing_processes().await;
    let definition = "[[metric]]\nname = 'a'\nattributes = [{ name = 'c' }]";
    cluster.directory.write_file("a.toml", definition);
    cluster.directory.run_command("metrics apply a.toml").await;
    let config = ClientRelease::build(cluster).await.config;
    let fleets = [(); 2].map(|()| Fleet::from_config(cluster, config.clone()));
    let upgrade_processes = async |upgrade: &mut Upgrade, sender: &Sender| {
        upgrade.upgrade_majority(sender).await;
        // The first epoch closes with mixed nodes, and the second with relays of the release.
        (upgrade
            .cluster
            .wait_for_field("/v1/epochs/0", "/state", "closed"))
        .await;
        upgrade.upgrade_remainder(sender).await;
        (upgrade
            .cluster
            .wait_for_field("/v1/epochs/1", "/state", "closed"))
        .await;
        upgrade.upgrade_relays(sender).await;
    };
    upgrade.run_under_load(fleets, upgrade_processes).await;

    upgrade.cluster.wait_for_relays(&[1, 2, 3]).await;
    upgrade.check_released_client().await;
    upgrade
        .check_downgrade_is_refused(3, "frame version is 4, expected 1 to 3")
        .await;
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn recovery_is_refused_while_empty_nodes_run_0_3_beside_an_upgraded_survivor() {
    const EMPTY_NAMES: [&str; 2] = ["node-1", "node-2"];
    let upgrade = Upgrade::initialize("9215673", "--relays 0").await;
    let mut cluster = upgrade.cluster;
    cluster.start_missing_processes().await;
    cluster.terminate_process("node-3").await;
    cluster.directory.binary = upgrade.new_binary.clone();
    cluster.start_missing_processes().await;
    let refusal = "an earlier release runs on node 1, node 2";
    for (binary, is_upgraded) in [
        (&upgrade.released_binary, false),
        (&upgrade.new_binary, true),
    ] {
        cluster.kill_processes(&EMPTY_NAMES).await;
        cluster.directory.binary = binary.clone();
        for name in EMPTY_NAMES {
            fs::remove_dir_all(cluster.directory.get_path(name).join("data")).unwrap();
            cluster.start_process(name);
        }
        cluster.directory.binary = upgrade.new_binary.clone();
        // The command fails for another reason until every node has started.
        let run_recovery = async || {
            let output = cluster
                .directory
                .build_command("recover --yes")
                .output()
                .await;
            let output = output.unwrap();
            let is_refused = String::from_utf8_lossy(&output.stderr).contains(refusal);
            (is_refused || output.status.success()).then_some(output.status.success())
        };
        wait_until_equal("the success of `recover`", run_recovery, Some(is_upgraded)).await;
    }
}

const LOST_NAMES: [&str; 2] = ["node-2", "node-3"];

/// Returns a cluster whose upgraded node 1 has recovered from the loss of two nodes of release 0.3.
async fn recover_without_released_majority() -> TestCluster {
    let upgrade = Upgrade::initialize("9215673", "--relays 0").await;
    let mut cluster = upgrade.cluster;
    cluster.start_missing_processes().await;
    cluster.terminate_process("node-1").await;
    cluster.directory.binary = upgrade.new_binary;
    cluster.start_missing_processes().await;
    cluster.kill_processes(&LOST_NAMES).await;
    // The command fails until the survivor has noticed that the others are down.
    let line = "recover --lost-node 2 --lost-node 3 --yes";
    let run_recovery = async || {
        let output = cluster.directory.build_command(line).output().await;
        output.unwrap().status.success()
    };
    wait_until_equal(line, run_recovery, true).await;
    for name in LOST_NAMES {
        let path = cluster.directory.get_path(name).join("config.toml");
        fs::rename(path.with_added_extension("removed"), path).unwrap();
    }
    cluster.directory.binary = upgrade.released_binary;
    cluster
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn lost_majority_of_0_3_is_fenced_and_marks_the_epoch_that_it_has_served() {
    check_return_of_lost_majority(recover_without_released_majority().await).await;
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn lost_majority_of_0_3_is_fenced_in_the_shards_that_it_has_created() {
    let cluster = recover_without_released_majority().await;
    // The shards of the next epoch may be older than the recovery.
    cluster.wait_for_new_epoch().await;
    check_return_of_lost_majority(cluster).await;
}

async fn check_return_of_lost_majority(mut cluster: TestCluster) {
    let epoch = cluster.wait_for_new_epoch().await;
    let epoch_path = format!("/v1/epochs/{epoch}");
    (cluster.wait_for_field(&epoch_path, "/is_incomplete", false)).await;
    let config = cluster.get_collector_config().await;
    let report = build_random_report(&config.metrics[0], Epoch(epoch), Tag([1; 16]));
    let url = cluster.load_file().collector_urls[0].clone();

    let lost_config = cluster.directory.read_file("node-2/config.toml");
    let lost_config: toml::Value = toml::from_str(&lost_config).unwrap();
    let (scheme, _) = url.split_once("://").unwrap();
    let address = lost_config["collector"]["listener"]["address"].as_str();
    let lost_url = format!("{scheme}://{}", address.unwrap());
    send_signal(cluster.get_process_id("node-1"), "STOP");
    for name in LOST_NAMES {
        cluster.start_process(name);
    }
    (cluster.wait_for_response(&format!("{lost_url}/healthz"), 200, &[])).await;
    let post_report = async || cluster.post_report(&lost_url, &report).await;
    wait_until_equal("status before the contact", post_report, 204).await;

    send_signal(cluster.get_process_id("node-1"), "CONT");
    (cluster.wait_for_field(&epoch_path, "/is_incomplete", true)).await;
    for name in LOST_NAMES {
        let message = "the group was recovered without this replica";
        let log_path = format!("{name}/serve.log");
        let is_logged = async || cluster.directory.read_file(&log_path).contains(message);
        wait_until_equal(message, is_logged, true).await;
    }
    let post_without_retry = async || {
        let request = (cluster.create_http_client()).post(format!("{lost_url}/v1/reports"));
        let response = request.body(report.clone()).send().await;
        response.map_or(0, |response| response.status().as_u16())
    };
    wait_until_equal("status after the contact", post_without_retry, 503).await;
}

/// Returns a cluster of release 0.3 in which only a follower is upgraded, and the ID of that node.
/// The commands ask another node first.
async fn upgrade_metadata_follower() -> (TestCluster, usize) {
    let upgrade = Upgrade::initialize("9215673", "--relays 0").await;
    let mut cluster = upgrade.cluster;
    cluster.start_missing_processes().await;
    let leader = cluster.get_field("/v1/status", "/metadata/leader").await;
    let id = if leader == 2 { 3 } else { 2 };
    cluster.terminate_process(&format!("node-{id}")).await;
    cluster.directory.binary = upgrade.new_binary;
    cluster.start_missing_processes().await;
    (cluster, id)
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn stop_check_verifies_an_upgraded_node_under_a_leader_of_0_3() {
    const MAX_ATTEMPT_COUNT: usize = 10;
    let (mut cluster, id) = upgrade_metadata_follower().await;
    let released_id = if id == 2 { 3 } else { 2 };
    let url = cluster.load_file().operator_urls[id - 1].clone();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let output = (cluster.directory)
            .run_command("node check-stop 1 --wait 30s")
            .await;
        let expected = format!("prevents verifying the files of node {released_id}.");
        assert!(output.contains(&expected), "{output}");
        let status = cluster.read_operator(&url, "/v1/status").await.unwrap();
        let status: serde_json::Value = serde_json::from_str(&status).unwrap();
        assert!(
            status["nodes"][id - 1]["scrub"]["completed_ids"][0].is_u64(),
            "the upgraded node {id} has completed no scrub: {status}"
        );
        if status["metadata"]["leader"] == 1 || status["metadata"]["leader"] == released_id {
            return;
        }
        // The upgraded node may have won an election. Its restart causes another one.
        cluster.terminate_process(&format!("node-{id}")).await;
        cluster.start_missing_processes().await;
    }
    panic!("none of {MAX_ATTEMPT_COUNT} checks ran under a metadata leader of 0.3.0");
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
#[should_panic(expected = "the check succeeds beside an unverified node")]
async fn known_issue_stop_check_cannot_verify_a_node_of_0_3() {
    let (cluster, _) = upgrade_metadata_follower().await;
    let output = (cluster.directory)
        .run_command("node check-stop 1 --wait 30s")
        .await;
    assert!(
        output.contains("safe to stop"),
        "the check succeeds beside an unverified node: {output}"
    );
}

/// Release 0.1 records no origin, so its directory cannot be told from an old copy.
#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
#[should_panic(expected = "the upgraded majority waits for node 3")]
async fn known_issue_upgrade_from_0_1_waits_for_a_node_that_is_down() {
    let upgrade = Upgrade::initialize("5c48e36", "").await;
    let mut cluster = upgrade.cluster;
    cluster.start_missing_processes().await;
    // A node that has no shard replica may not have saved its state yet.
    (cluster.wait_for_field("/v1/status", "/epochs/0/tolerated_failure_count", 1)).await;
    for name in TestCluster::NODE_NAMES {
        cluster.terminate_process(name).await;
    }
    cluster.directory.binary = upgrade.new_binary;
    cluster.start_process("node-1");
    cluster.start_process("node-2");
    let mut is_waiting = false;
    let is_decided = async || {
        let log = cluster.directory.read_file("node-1/serve.log");
        is_waiting = log.contains("whether this disk is an old copy; waiting for them");
        is_waiting || (cluster.get_field("/v1/status", "/metadata/leader").await).is_u64()
    };
    wait_until_equal("presence of a leader or of a wait", is_decided, true).await;
    assert!(!is_waiting, "the upgraded majority waits for node 3");
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn epoch_closes_after_a_first_start_under_a_leader_of_0_3() {
    let upgrade = Upgrade::initialize("9215673", "--relays 0").await;
    let mut cluster = upgrade.cluster;
    cluster.start_process("node-1");
    cluster.directory.binary = upgrade.new_binary;
    cluster.start_missing_processes().await;
    let epoch = cluster.get_collector_config().await.current_epoch;
    cluster.terminate_process("node-1").await;
    cluster.start_missing_processes().await;
    wait_for_close(&cluster, epoch.0).await;
}

/// The acknowledged clients of each path, by epoch. No two paths share a prefix.
type Model = BTreeMap<u32, BTreeMap<String, u64>>;

/// The only user of its fleet.
struct Sender {
    fleet: Fleet,
    model: Rc<RefCell<Model>>,
}

impl Sender {
    /// Makes `client_count` new clients report `path`.
    async fn send_reports(&self, path: &str, client_count: u64) {
        self.fleet.report_once(path, client_count).await;
        let epochs = self.fleet.take_acknowledged_epochs();
        assert_eq!(epochs.len() as u64, client_count, "{path}");
        let mut model = self.model.borrow_mut();
        for epoch in epochs {
            let counts = model.entry(epoch.0).or_default();
            *counts.entry(path.to_owned()).or_default() += 1;
        }
    }

    /// Adds random shares to one group. Replicas that retry its recovery at different times count
    /// different numbers of failures, and so write different result files.
    async fn send_invalid_shares(&self, cluster: &TestCluster) {
        let config = cluster.get_collector_config().await;
        let metric = config
            .metrics
            .iter()
            .find(|metric| metric.name() == METRIC_NAME)
            .unwrap();
        let (url, epoch) = (&cluster.load_file().collector_urls[0], config.current_epoch);
        let send_report = async |_| {
            let report = build_random_report(metric, epoch, Tag([1; 16]));
            assert_eq!(cluster.post_report(url, &report).await, 204);
            let mut model = self.model.borrow_mut();
            model
                .entry(epoch.0)
                .or_default()
                .insert(hex::encode(report), 1);
        };
        for _ in 0..3 {
            futures::future::join_all((0..20).map(send_report)).await;
            tokio::time::sleep(LOAD_INTERVAL / 2).await;
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Restart {
    Upgraded,
    /// The node then downloads snapshots that the other version may have written.
    UpgradedAndErased,
    ReleasedAndErased,
}

struct Upgrade {
    cluster: TestCluster,
    released_binary: PathBuf,
    new_binary: PathBuf,
}

impl Upgrade {
    async fn initialize(commit: &str, options: &str) -> Self {
        let (mut directory, released_binary) = (TestDirectory::new(), get_released_binary(commit));
        let new_binary = std::mem::replace(&mut directory.binary, released_binary.clone());
        let options = format!("--epoch-length 45s --grace-period 10s {options}");
        directory.initialize_cluster(&options).await;
        Self {
            cluster: TestCluster::new(directory),
            released_binary,
            new_binary,
        }
    }

    /// Runs `upgrade_processes` while clients report, and compares each closed epoch with the model.
    async fn run_under_load(
        &mut self,
        fleets: [Fleet; 2],
        upgrade_processes: impl AsyncFnOnce(&mut Self, &Sender),
    ) {
        let (model, is_finished) = (Rc::<RefCell<Model>>::default(), Cell::new(false));
        let [load_sender, step_sender] = fleets.map(|fleet| Sender {
            fleet,
            model: model.clone(),
        });
        let send_load = async {
            for round in (0..).take_while(|_| !is_finished.get()) {
                for (path, client_count) in [
                    (format!("revealed-{round}/a/b"), THRESHOLD),
                    (format!("sealed-{round}/a/b"), THRESHOLD - 1),
                    ("common/a/b".into(), 20),
                ] {
                    load_sender.send_reports(&path, client_count).await;
                    tokio::time::sleep(LOAD_INTERVAL).await;
                }
            }
        };
        tokio::join!(send_load, async {
            upgrade_processes(self, &step_sender).await;
            is_finished.set(true);
        });

        let model = model.take();
        assert!(model[&0]["slow/a/b"] >= 21, "node 1 was upgraded late");
        for (epoch, counts) in model {
            check_closed_epoch(&self.cluster, epoch, &counts).await;
        }
        for name in TestCluster::NODE_NAMES {
            let log = self
                .cluster
                .directory
                .read_file(&format!("{name}/serve.log"));
            for message in ["ignoring a frame", "stray entry", "result differs"] {
                assert!(!log.contains(message), "{name}: {log}");
            }
        }
    }

    /// The released `submit` parses the metric lists of the operator API and of the collector.
    async fn check_released_client(&mut self) {
        let directory = &mut self.cluster.directory;
        directory.binary = self.released_binary.clone();
        directory.write_file("rows.csv", "client_id,c\n1,x\n");
        let output = directory.run_command("submit --metric a rows.csv").await;
        assert!(output.contains("acknowledged"), "{output}");
        directory.binary = self.new_binary.clone();
    }

    /// Leaves node 3 on the release.
    async fn upgrade_majority(&mut self, sender: &Sender) {
        for (name, restart) in [
            ("randomness-1", Restart::Upgraded),
            ("node-1", Restart::Upgraded),
            ("node-1", Restart::UpgradedAndErased),
            ("node-2", Restart::Upgraded),
        ] {
            self.restart_process(name, restart, sender).await;
        }
    }

    async fn upgrade_remainder(&mut self, sender: &Sender) {
        for (name, restart) in [
            ("node-3", Restart::ReleasedAndErased),
            ("node-3", Restart::Upgraded),
            ("randomness-2", Restart::Upgraded),
        ] {
            self.restart_process(name, restart, sender).await;
        }
        let is_pending = async || {
            let causes = self.cluster.get_field("/v1/status", "/health/causes").await;
            causes.is_null() || causes.to_string().contains("upgrade_pending")
        };
        wait_until_equal("presence of upgrade_pending", is_pending, false).await;
    }

    /// Clients get their receipts with every mix of versions.
    async fn upgrade_relays(&mut self, sender: &Sender) {
        let cluster = &mut self.cluster;
        for (name, url) in ["relay-1", "relay-2", "relay-3"]
            .into_iter()
            .zip(cluster.load_file().relay_urls)
        {
            sender.send_reports("slow/a/b", 7).await;
            cluster.terminate_process(name).await;
            let paths = list_files(&cluster.directory.get_path(name).join("data/spool"));
            assert!(!paths.is_empty(), "the spool of {name} is empty");
            cluster.start_process(name);
            cluster
                .wait_for_response(&format!("{url}/healthz"), 200, &[])
                .await;
        }
        cluster.wait_until_healthy().await;
    }

    async fn restart_process(&mut self, name: &str, restart: Restart, sender: &Sender) {
        // This value reaches the threshold only with the shares of eight steps.
        sender.send_reports("slow/a/b", 7).await;
        sender.send_invalid_shares(&self.cluster).await;
        let cluster = &mut self.cluster;
        cluster.terminate_process(name).await;
        if restart != Restart::Upgraded {
            fs::remove_dir_all(cluster.directory.get_path(name).join("data")).unwrap();
        }
        cluster.directory.binary = match restart {
            Restart::ReleasedAndErased => self.released_binary.clone(),
            _ => self.new_binary.clone(),
        };
        cluster.start_missing_processes().await;
        for pointer in ["/metadata", "/epochs/0"] {
            let pointer = format!("{pointer}/tolerated_failure_count");
            let is_replicated =
                async || cluster.get_field("/v1/status", &pointer).await.as_i64() >= Some(1);
            wait_until_equal(&pointer, is_replicated, true).await;
        }
    }

    /// The release refuses an upgraded disk. With an empty one it logs `frame_error`, and is ignored.
    async fn check_downgrade_is_refused(mut self, protocol_version: u8, frame_error: &str) {
        let cluster = &mut self.cluster;
        cluster.terminate_process("node-3").await;
        cluster.directory.binary = self.released_binary;
        let serve = "serve --config node-3/config.toml";
        let expected = "format version 5, which this build does not support";
        cluster.directory.assert_failure(serve, expected).await;

        fs::remove_dir_all(cluster.directory.get_path("node-3/data")).unwrap();
        cluster.start_process("node-3");
        let version_error = format!("node 3 has protocol version {protocol_version}");
        for (name, message) in [("node-1", &*version_error), ("node-3", frame_error)] {
            let log_path = format!("{name}/serve.log");
            let is_logged = async || cluster.directory.read_file(&log_path).contains(message);
            wait_until_equal(message, is_logged, true).await;
        }
        cluster
            .wait_for_field("/v1/status", "/nodes/2/is_up", false)
            .await;
    }
}

async fn check_command_is_refused(cluster: &TestCluster, line: &str) {
    let output = cluster.directory.build_command(line).output().await;
    assert!(!output.unwrap().status.success(), "{line}");
}

async fn wait_for_close(cluster: &TestCluster, epoch: u32) {
    let schedule = cluster.get_collector_config().await.schedule();
    let remaining_ms = schedule
        .close_ms(Epoch(epoch))
        .saturating_sub(read_unix_ms());
    tokio::time::sleep(Duration::from_millis(remaining_ms)).await;
    let path = format!("/v1/epochs/{epoch}");
    cluster.wait_for_field(&path, "/state", "closed").await;
}

async fn check_closed_epoch(cluster: &TestCluster, epoch: u32, counts: &BTreeMap<String, u64>) {
    wait_for_close(cluster, epoch).await;
    let path = format!("/v1/epochs/{epoch}");
    cluster.wait_for_field(&path, "/is_incomplete", false).await;
    for field in ["pending_deletions", "pending_relays"] {
        let pointer = cluster.find_epoch_pointer(epoch, field).await;
        cluster
            .wait_for_field("/v1/status", &pointer, serde_json::json!([]))
            .await;
    }
    cluster
        .wait_for_field(&path, "/reports/accepted", counts.values().sum::<u64>())
        .await;
    let expected: Rows = counts
        .iter()
        .filter(|(_, count)| **count >= THRESHOLD)
        .flat_map(|(path, &count)| build_rows(path, count, count))
        .collect();
    cluster.wait_for_rows(epoch, &expected).await;
    let metric_path = format!("{path}/metrics/extensions");
    cluster
        .wait_for_field(&metric_path, "/metric", "extensions")
        .await;
    let accepted = cluster.get_field(&metric_path, "/reports/accepted").await;
    assert!(accepted.is_null() || accepted == counts.values().sum::<u64>());
    // Three copies exist only if each replica wrote, or could fetch, the committed result.
    let pointer = cluster
        .find_epoch_pointer(epoch, "tolerated_failure_count")
        .await;
    cluster.wait_for_field("/v1/status", &pointer, 2).await;
}

async fn check_relays_can_be_added(cluster: &mut TestCluster) {
    let line = format!("relay init {}", format_relay_options(&cluster.directory));
    cluster.directory.run_command(&line).await;
    cluster.start_missing_processes().await;
    let epoch = cluster.wait_for_new_epoch().await;
    ClientRelease::build(cluster)
        .await
        .report_once("relayed/a/b", 50)
        .await;
    let path = format!("/v1/epochs/{epoch}");
    cluster.wait_for_field(&path, "/reports/counted", 50).await;
}
