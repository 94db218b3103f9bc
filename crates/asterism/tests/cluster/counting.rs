//! The threshold counts distinct clients, and each report counts once.

use std::time::Duration;

use crate::harness::{Fleet, TestCluster, build_rows, wait_until_equal};

#[tokio::test]
async fn only_groups_of_at_least_50_clients_appear_at_each_depth() {
    let cluster = TestCluster::start("").await;
    let fleet = Fleet::new(&cluster).await;
    for count in [49, 50, 51] {
        for path in [
            format!("{count}/a/b"),
            format!("c/{count}/d"),
            format!("e/f/{count}"),
        ] {
            fleet.report_once(&path, count).await;
        }
    }
    for (name, count) in [
        ("accepted", 450),
        ("counted", 401),
        ("sealed", 49),
        ("invalid", 0),
    ] {
        cluster
            .wait_for_field("/v1/epochs/0", &format!("/reports/{name}"), count)
            .await;
    }
    let mut expected = build_rows("c", 150, 150);
    expected.extend(build_rows("e/f", 150, 150));
    for count in [50, 51] {
        expected.extend(build_rows(&format!("{count}/a/b"), count, count));
        let paths = [
            format!("c/{count}"),
            format!("c/{count}/d"),
            format!("e/f/{count}"),
        ];
        expected.extend(paths.map(|path| (path, (count, count))));
    }
    cluster.wait_for_rows(0, &expected).await;
}

#[tokio::test]
async fn daily_reports_count_as_one_client() {
    let cluster = TestCluster::start("").await;
    let fleet = Fleet::new(&cluster).await;
    let (small_group, large_group) = (fleet.create_clients(8), fleet.create_clients(50));
    for _ in 0..7 {
        Fleet::send_reports(&small_group, "rare/a/b").await;
        Fleet::send_reports(&large_group, "common/a/b").await;
        fleet.advance_clocks(Duration::from_hours(24));
    }
    cluster
        .wait_for_field("/v1/epochs/0", "/reports/accepted", 406)
        .await;
    cluster
        .wait_for_rows(0, &build_rows("common/a/b", 50, 350))
        .await;
    cluster
        .wait_for_field("/v1/epochs/0", "/reports/sealed", 56)
        .await;
}

#[tokio::test]
async fn replays_through_other_collectors_change_nothing() {
    let cluster = TestCluster::start("").await;
    let fleet = Fleet::new(&cluster).await;
    fleet.report_once("common/a/b", 50).await;
    fleet.report_once("rare/a/b", 49).await;
    cluster
        .wait_for_rows(0, &build_rows("common/a/b", 50, 50))
        .await;

    for url in cluster.load_file().collector_urls {
        let mut reports = fleet.list_reports();
        reports.retain(|report| !report.url.starts_with(&url));
        let replays = reports
            .iter()
            .map(|report| cluster.post_report(&url, &report.bytes));
        assert_eq!(
            futures::future::join_all(replays).await,
            vec![204; reports.len()]
        );
    }
    // Hedged intakes add duplicates, so the replays are a lower bound.
    let has_all_duplicates = async || {
        cluster
            .get_field("/v1/epochs/0", "/reports/duplicate")
            .await
            .as_u64()
            >= Some(2 * 99)
    };
    wait_until_equal("duplicate >= 198", has_all_duplicates, true).await;
    fleet.report_once("common/a/b", 1).await;
    cluster
        .wait_for_rows(0, &build_rows("common/a/b", 51, 51))
        .await;
    cluster
        .wait_for_field("/v1/epochs/0", "/reports/accepted", 100)
        .await;
    cluster
        .wait_for_field("/v1/epochs/0", "/reports/sealed", 49)
        .await;
}
