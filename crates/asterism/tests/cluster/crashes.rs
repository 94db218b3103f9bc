//! Counts stay exact when processes are killed and disks are lost.

use std::cell::Cell;

use crate::harness::{Fleet, Rows, TestCluster, build_rows, wait_until_equal};

#[tokio::test]
async fn counts_are_exact_after_killing_each_node_and_then_all_under_load() {
    let mut cluster = TestCluster::start("").await;
    let fleet = Fleet::new(&cluster).await;
    let is_finished = Cell::new(false);
    // Each round adds to a revealed row, reveals two new rows and leaves a new group sealed.
    let send_load = async |name: &str| {
        let (clients, mut expected) = (fleet.create_clients(50), Rows::new());
        for round in (1..).take_while(|_| !is_finished.get()) {
            let path = format!("{name}/{round}/a");
            Fleet::send_reports(&clients, &path).await;
            Fleet::send_reports(&clients[..49], &format!("{name}/rare-{round}/a")).await;
            expected.extend(build_rows(&path, 50, 50));
            expected.insert(name.to_owned(), (50, 99 * round));
        }
        expected
    };
    let wait_for_reports = async || {
        let report_count = fleet.count_reports() + 300;
        wait_until_equal(
            "progress of the load",
            async || fleet.count_reports() >= report_count,
            true,
        )
        .await;
    };
    let inject_faults = async {
        for name in TestCluster::NODE_NAMES {
            wait_for_reports().await;
            cluster.kill_processes(&[name]).await;
            wait_for_reports().await;
            cluster.start_missing_processes().await;
        }
        wait_for_reports().await;
        cluster.kill_processes(&TestCluster::NODE_NAMES).await;
        cluster.start_missing_processes().await;
        wait_for_reports().await;
        is_finished.set(true);
    };
    let loads = futures::future::join_all(["a", "b", "c"].map(send_load));
    let (expected, ()) = tokio::join!(loads, inject_faults);

    cluster
        .wait_for_rows(0, &expected.into_iter().flatten().collect())
        .await;
    cluster
        .wait_for_field("/v1/epochs/0", "/reports/accepted", fleet.count_reports())
        .await;
}

#[tokio::test]
async fn sealed_shares_and_keys_survive_the_loss_of_each_disk_in_turn() {
    let mut cluster = TestCluster::start("").await;
    let fleet = Fleet::new(&cluster).await;
    fleet.report_once("a/b/c", 49).await;
    for name in ["randomness-1", "randomness-2"]
        .into_iter()
        .chain(TestCluster::NODE_NAMES)
    {
        cluster.kill_processes(&[name]).await;
        std::fs::remove_dir_all(cluster.directory.get_path(name).join("data")).unwrap();
        cluster.start_missing_processes().await;
    }
    fleet.report_once("a/b/c", 1).await;
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
}
