//! The rolling upgrades from releases 0.3.1 and 0.4.0-dev. `scripts/test upgrade` builds the releases.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use asterism_protocol::{Epoch, Tag};

use crate::harness::{
    ClientRelease, Fleet, METRIC_NAME, Rows, TestCluster, TestDirectory, build_random_report,
    build_rows, list_files, read_unix_ms, wait_until_equal,
};
use crate::relay_setup::format_relay_options;

pub const RELEASE_0_3_1: &str = "78918b20";
pub const RELEASE_0_4_DEV: &str = "4e64663c";
/// The released client must keep working beside this metric, which it cannot parse.
const COMPACT_DEFINITION: &str =
    "[[metric]]\nname = 'b'\nattributes = [{ name = 'c', values = ['x'] }]";
const THRESHOLD: u64 = 50;
const LOAD_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the binary of the release with the abbreviated `commit`.
pub fn get_released_binary(commit: &str) -> PathBuf {
    PathBuf::from(std::env::var_os("ASTERISM_RELEASES").unwrap()).join(format!("asterism-{commit}"))
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn direct_reports_are_exact_after_a_rolling_upgrade() {
    let mut upgrade = Upgrade::initialize(RELEASE_0_3_1, "--relays 0").await;
    upgrade.cluster.start_missing_processes().await;
    let fleets = [
        Fleet::new(&upgrade.cluster).await,
        Fleet::new(&upgrade.cluster).await,
    ];
    let upgrade_processes = async |upgrade: &mut Upgrade, sender: &Sender| {
        upgrade.upgrade_majority(sender).await;
        let new_command = "rows hide --metric extensions --value unreported --allow-unpublished";
        let (directory, expected) = (&upgrade.cluster.directory, "expected 6 for this command");
        directory.assert_failure(new_command, expected).await;
        upgrade.upgrade_remainder(sender).await;
        upgrade.cluster.directory.run_command(new_command).await;
    };
    upgrade.run_under_load(fleets, upgrade_processes).await;
    check_relays_can_be_added(&mut upgrade.cluster).await;
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn relayed_reports_are_exact_after_a_rolling_upgrade_across_closes() {
    let mut upgrade = Upgrade::initialize(RELEASE_0_3_1, "").await;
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
        let (directory, command) = (&upgrade.cluster.directory, "metrics apply b.toml");
        directory.write_file("b.toml", COMPACT_DEFINITION);
        directory
            .assert_failure(command, "expected 6 for this command")
            .await;
        upgrade.upgrade_remainder(sender).await;
        upgrade.cluster.directory.run_command(command).await;
        (upgrade
            .cluster
            .wait_for_field("/v1/epochs/1", "/state", "closed"))
        .await;
        upgrade.upgrade_relays(sender).await;
    };
    upgrade.run_under_load(fleets, upgrade_processes).await;

    upgrade.cluster.wait_for_relays(&[1, 2, 3]).await;
    upgrade.check_released_client().await;
    upgrade.check_downgrade_is_refused(4).await;
}

/// Unlike release 0.3.1, this one has a report log, which must stay in use with every mix of versions.
#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn logged_reports_are_exact_after_a_rolling_upgrade_across_closes() {
    let mut upgrade = Upgrade::initialize(RELEASE_0_4_DEV, "").await;
    let cluster = &mut upgrade.cluster;
    cluster.start_missing_processes().await;
    let config = ClientRelease::build(cluster).await.config;
    let fleets = [(); 2].map(|()| Fleet::from_config(cluster, config.clone()));
    let upgrade_processes = async |upgrade: &mut Upgrade, sender: &Sender| {
        upgrade.upgrade_majority(sender).await;
        wait_for_close(&upgrade.cluster, 0).await;
        upgrade.upgrade_remainder(sender).await;
        wait_for_close(&upgrade.cluster, 1).await;
        upgrade.upgrade_relays(sender).await;
    };
    upgrade.run_under_load(fleets, upgrade_processes).await;

    upgrade.cluster.wait_for_relays(&[1, 2, 3]).await;
    upgrade.check_downgrade_is_refused(5).await;
}

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn recovery_is_refused_while_empty_nodes_run_the_last_release_beside_an_upgraded_survivor() {
    const EMPTY_NAMES: [&str; 2] = ["node-1", "node-2"];
    let upgrade = Upgrade::initialize(RELEASE_0_3_1, "--relays 0").await;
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

#[tokio::test]
#[ignore = "needs ASTERISM_RELEASES"]
async fn node_of_an_earlier_release_is_ignored_with_the_upgrade_step() {
    let upgrade = Upgrade::initialize("9215673", "--relays 0").await;
    let mut cluster = upgrade.cluster;
    cluster.start_missing_processes().await;
    cluster.kill_processes(&["node-1", "node-2"]).await;
    cluster.directory.binary = upgrade.new_binary;
    cluster.start_process("node-1");
    cluster.start_process("node-2");
    let message = "A rolling upgrade must start from release 0.3.1";
    let is_logged = async || (cluster.directory.read_file("node-1/serve.log")).contains(message);
    wait_until_equal(message, is_logged, true).await;
    cluster.terminate_process("node-3").await;
    cluster.start_missing_processes().await;
    cluster.wait_for_cause("upgrade_pending", false).await;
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
            let counts = model.entry(epoch.number()).or_default();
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
                .entry(epoch.number())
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

    /// The release refuses an upgraded disk. With an empty one it is ignored.
    async fn check_downgrade_is_refused(mut self, released_version: u8) {
        let cluster = &mut self.cluster;
        cluster.terminate_process("node-3").await;
        cluster.directory.binary = self.released_binary;
        let serve = "serve --config node-3/config.toml";
        let expected = "format version 7, which this build does not support";
        cluster.directory.assert_failure(serve, expected).await;

        fs::remove_dir_all(cluster.directory.get_path("node-3/data")).unwrap();
        cluster.start_process("node-3");
        for (name, message) in [
            (
                "node-1",
                format!("node 3 has protocol version {released_version}"),
            ),
            (
                "node-3",
                format!("frame version is 6, expected 1 to {released_version}"),
            ),
        ] {
            let log_path = format!("{name}/serve.log");
            let is_logged = async || cluster.directory.read_file(&log_path).contains(&message);
            wait_until_equal(&message, is_logged, true).await;
        }
        cluster
            .wait_for_field("/v1/status", "/nodes/2/is_up", false)
            .await;
    }
}

async fn wait_for_close(cluster: &TestCluster, epoch: u32) {
    let schedule = cluster.get_collector_config().await.schedule();
    let remaining_ms = schedule
        .close_ms(Epoch::new(epoch))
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
    assert_eq!(accepted, counts.values().sum::<u64>());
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
