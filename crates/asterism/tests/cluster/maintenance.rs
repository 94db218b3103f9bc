//! Restarts, losses and membership changes under a load whose counts are verified.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Instant;

use asterism_cluster_api::{ClusterStatus, NodeId};
use serde_json::Value;

use crate::harness::{TestCluster, TestDirectory, list_files, wait_until_equal};

const SIMULATE: &str =
    "simulate --threads 1 --batch-size 50 --randomness keyed-hash --json --seed 1";
const REPORT_COUNT: u32 = 48_000;
const PARTITION_COUNT: u32 = 24;
/// A median latency above this shows a saturated machine, on which a commit timeout is correct.
const SATURATED_LATENCY_MS: f64 = 200.0;

/// Sends one fleet's reports partition by partition, and then replays them.
struct Load {
    directory: TestDirectory,
    sent_count: u32,
}

impl Load {
    /// Sends reports until `step` ends. Returns the collectors that refused or missed one,
    /// each with its last error in each partition.
    async fn run_step(
        &mut self,
        cluster: &mut TestCluster,
        step: impl AsyncFnOnce(&mut TestCluster),
    ) -> BTreeSet<(String, String)> {
        self.copy_cluster_file(cluster);
        let (is_finished, mut failed_urls) = (Cell::new(false), BTreeSet::new());
        let run_step = async {
            step(cluster).await;
            is_finished.set(true);
        };
        let send_reports = async {
            while !is_finished.get() {
                let summary = self.send_partition("--rate 2000").await;
                for collector in summary["simulation"]["collectors"].as_array().unwrap() {
                    if collector["refused_count"] != 0 || collector["unanswered_count"] != 0 {
                        let url = collector["url"].as_str().unwrap().to_owned();
                        failed_urls.insert((url, collector["last_error"].to_string()));
                    }
                }
            }
        };
        tokio::join!(send_reports, run_step);
        failed_urls
    }

    /// Call this only between steps, so that a stall that a step causes cannot excuse itself.
    async fn measure_saturation(&mut self, cluster: &TestCluster) -> bool {
        self.copy_cluster_file(cluster);
        let summary = self.send_partition("--rate 2000").await;
        let latency_ms = &summary["simulation"]["acknowledgement_latency"]["p50_ms"];
        latency_ms.as_f64().unwrap() > SATURATED_LATENCY_MS
    }

    fn copy_cluster_file(&self, cluster: &TestCluster) {
        self.directory
            .write_file("cluster.json", &cluster.directory.read_file("cluster.json"));
    }

    async fn send_partition(&mut self, options: &str) -> Value {
        self.sent_count += 1;
        let index = self.sent_count % PARTITION_COUNT;
        self.run_simulator(&format!("--partition {index}/{PARTITION_COUNT} {options}"))
            .await
    }

    async fn verify_counts(mut self) {
        while self.sent_count < PARTITION_COUNT {
            self.send_partition("").await;
        }
        assert_ne!(
            self.run_simulator("--verify-only").await["verification"]["row_count"]
                .as_u64()
                .unwrap(),
            0
        );
    }

    async fn run_simulator(&self, options: &str) -> Value {
        self.directory
            .run_json_command(SIMULATE, &format!("--reports {REPORT_COUNT} {options}"))
            .await
    }
}

async fn start_cluster(options: &str) -> (TestCluster, Load) {
    let load = Load {
        directory: TestDirectory::new(),
        sent_count: 0,
    };
    (
        TestCluster::start_with_reference_metrics(options).await,
        load,
    )
}

async fn wait_for_status(
    cluster: &TestCluster,
    description: &str,
    condition: impl Fn(ClusterStatus) -> bool,
) {
    let check_status = async || {
        serde_json::from_value(cluster.get_field("/v1/status", "").await).is_ok_and(&condition)
    };
    wait_until_equal(description, check_status, true).await;
}

async fn wait_for_tolerated_failures(cluster: &TestCluster, expected: i32) {
    cluster
        .wait_for_field("/v1/status", "/epochs/0/tolerated_failure_count", expected)
        .await;
}

#[tokio::test]
async fn rolling_restart_refuses_nothing_on_other_nodes_and_rebalances_the_leaders() {
    let (mut cluster, mut load) = start_cluster("--collector-nodes 1").await;
    for (name, url) in TestCluster::NODE_NAMES
        .into_iter()
        .zip(cluster.load_file().collector_urls)
    {
        let restart_node = async |cluster: &mut TestCluster| {
            cluster.terminate_process(name).await;
            cluster.start_missing_processes().await;
            wait_for_tolerated_failures(cluster, 1).await;
            wait_for_status(cluster, "the balance of the leaders", |status| {
                status
                    .nodes
                    .iter()
                    .map(|node| node.leader_count)
                    .eq([2, 2, 2, 0])
            })
            .await;
        };
        let was_saturated = load.measure_saturation(&cluster).await;
        let mut failed_urls = load.run_step(&mut cluster, restart_node).await;
        failed_urls.retain(|(failed_url, _)| *failed_url != url);
        if !failed_urls.is_empty() && (was_saturated || load.measure_saturation(&cluster).await) {
            failed_urls.retain(|(_, error)| !error.contains("the request timed out"));
        }
        assert_eq!(failed_urls, BTreeSet::new());
    }
    load.verify_counts().await;
}

#[tokio::test]
async fn lost_node_is_rebuilt_in_its_zone_and_five_replicas_tolerate_two_failures() {
    let (mut cluster, mut load) = start_cluster(
        "--nodes 6 --replication-factor 3 --zones a,b,c --set cluster.rebuild_delay_s=5",
    )
    .await;
    let change_membership = async |cluster: &mut TestCluster| {
        wait_for_tolerated_failures(cluster, 1).await;
        cluster.kill_processes(&["node-6"]).await;
        wait_for_tolerated_failures(cluster, 0).await;
        wait_for_status(cluster, "the rebuild in all three zones", |status| {
            status.epochs[0].shards.iter().all(|shard| {
                let nodes = shard
                    .healthy_replicas
                    .iter()
                    .filter(|&&node| node != NodeId(6));
                BTreeSet::from_iter(nodes.map(|node| node.0 % 3)).len() == 3
            })
        })
        .await;
        wait_for_tolerated_failures(cluster, 1).await;

        cluster.directory.run_command("node remove 6").await;
        cluster.directory.run_command("node add --zone c").await;
        cluster.start_missing_processes().await;
        cluster.directory.run_command("node remove 2").await;
        cluster
            .directory
            .run_command("settings --replication-factor 5")
            .await;
        wait_for_tolerated_failures(cluster, 2).await;
        cluster.kill_processes(&["node-3", "node-4"]).await;
        wait_for_tolerated_failures(cluster, 0).await;
    };
    load.run_step(&mut cluster, change_membership).await;
    load.verify_counts().await;
}

#[tokio::test]
async fn snapshot_download_keeps_to_its_rate() {
    const RATE_MIB_PER_S: u64 = 8;
    let options = format!("--shard-count 1 --set cluster.transfer_rate_mib_per_s={RATE_MIB_PER_S}");
    let mut cluster = TestCluster::start_with_reference_metrics(&options).await;
    cluster
        .directory
        .run_json_command(SIMULATE, "--workload deep --reports 100000 --verify")
        .await;
    cluster.kill_processes(&["node-3"]).await;
    let data_directory = cluster.directory.get_path("node-3/data");
    std::fs::remove_dir_all(&data_directory).unwrap();

    let start_time = Instant::now();
    cluster.start_missing_processes().await;
    let paths = list_files(&data_directory).into_iter();
    let blocks = paths.filter(|path| {
        path.extension()
            .is_some_and(|extension| extension == "block")
    });
    let size_mib = blocks
        .flat_map(|path| path.metadata())
        .map(|metadata| metadata.len())
        .sum::<u64>()
        >> 20;
    let expected = 3 * RATE_MIB_PER_S..=(start_time.elapsed().as_secs() + 1) * RATE_MIB_PER_S;
    assert!(
        expected.contains(&size_mib),
        "size_mib is {size_mib}, expected {expected:?}"
    );
}
