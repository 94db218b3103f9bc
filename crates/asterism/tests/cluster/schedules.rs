//! Several schedules in one cluster, relay fleet, randomness service and client.

use std::sync::Arc;

use asterism_client::{Client, ClientConfig, HttpTransport, MemoryStore};
use asterism_cluster_api::EpochState;
use asterism_protocol::KeysDocument;
use asterism_query::documents::{EpochDocument, EpochList};
use futures::future::join_all;

use crate::harness::{ClientRelease, TestCluster, wait_until_equal};

const CLIENT_COUNT: u64 = 50;

/// Returns a metric with one attribute, both of which are called `name`.
fn define_metric(name: &str, schedule: Option<&str>) -> String {
    let schedule = schedule.map_or(String::new(), |schedule| format!("schedule = {schedule:?}"));
    format!("\n[[metric]]\nname = {name:?}\n{schedule}\nattributes = [{{ name = {name:?} }}]\n")
}

async fn report_once(config: &ClientConfig, metric_names: &[&str]) {
    let transport = Arc::new(HttpTransport::from_config(config).unwrap());
    join_all((0..CLIENT_COUNT).map(async |_| {
        let client =
            Client::open(config.clone(), transport.clone(), MemoryStore::default()).unwrap();
        let client = client.with_drop_handler(|dropped| eprintln!("{dropped:?}"));
        for name in metric_names {
            client.record(name, &["yes"]).unwrap();
        }
        let flush = async || {
            client.flush().await;
            client.count_pending()
        };
        wait_until_equal("count of pending reports", flush, 0).await;
    }))
    .await;
}

/// Returns the reports in the closed epochs of `schedule`, which must be complete.
async fn count_final_reports(cluster: &TestCluster, schedule: Option<&str>) -> Option<u64> {
    let list: EpochList = serde_json::from_value(cluster.get_field("/v1/epochs", "").await).ok()?;
    let mut report_count = 0;
    for summary in list.epochs {
        assert!(!summary.is_incomplete, "{summary:?}");
        if summary.schedule.as_deref() == schedule && summary.state == EpochState::Closed {
            let document = cluster
                .get_field(&format!("/v1/epochs/{}", summary.epoch), "")
                .await;
            report_count += serde_json::from_value::<EpochDocument>(document)
                .ok()?
                .reports
                .accepted;
        }
    }
    Some(report_count)
}

async fn fetch_keys(cluster: &TestCluster) -> Option<KeysDocument> {
    let url = format!("{}/v1/keys", cluster.load_file().randomness_urls[0]);
    cluster
        .create_http_client()
        .get(url)
        .send()
        .await
        .ok()?
        .json()
        .await
        .ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_client_reports_on_three_schedules() {
    let definitions = [
        ("visits", Some("daily")),
        ("theme", None),
        ("usage", Some("monthly")),
    ];
    let cluster = TestCluster::start_with_metric(
        "--epoch-length 12s --grace-period 3s --schedule daily=4s --schedule monthly=month",
        &definitions
            .map(|(name, schedule)| define_metric(name, schedule))
            .concat(),
    )
    .await;
    let release = ClientRelease::build(&cluster).await;
    report_once(&release.config, &definitions.map(|(name, _)| name)).await;
    let first_keys = fetch_keys(&cluster).await.unwrap();

    for schedule in [Some("daily"), None] {
        let count_reports = async || count_final_reports(&cluster, schedule).await;
        wait_until_equal("count of final reports", count_reports, Some(CLIENT_COUNT)).await;
    }
    let path = "/v1/epochs/current/metrics/usage/values";
    cluster
        .wait_for_field(path, "/values/0/clients", CLIENT_COUNT)
        .await;

    // The day's key is destroyed, and the month's is not.
    let keys = fetch_keys(&cluster).await.unwrap();
    let [daily, monthly] = [0, 1].map(|index| {
        (
            first_keys.named_schedules[index].current_epoch,
            keys.named_schedules[index].oldest_key_epoch.unwrap(),
        )
    });
    assert!(
        daily.0.precedes(daily.1) && monthly.0 == monthly.1,
        "{daily:?} {monthly:?}"
    );

    let (directory, month) = (
        &cluster.directory,
        release.config.schedules().format_period(monthly.0),
    );
    let rows = directory
        .run_command(&format!(
            "export --metric usage --epoch {month} --format csv"
        ))
        .await;
    assert!(rows.contains("\"yes\",1,50,50"), "{rows}");
    assert!(
        directory
            .run_command("status")
            .await
            .contains(&format!("(monthly {month})"))
    );
    directory
        .assert_failure(
            &format!("query --metric visits --epoch {}", monthly.0),
            "has another schedule",
        )
        .await;

    // An expiry concerns one schedule.
    directory
        .run_command(&format!(
            "epoch expire --through {} --yes --allow-unarchived",
            daily.0
        ))
        .await;
    assert_eq!(
        count_final_reports(&cluster, None).await,
        Some(CLIENT_COUNT)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn schedule_is_added_to_a_running_cluster() {
    let mut cluster = TestCluster::start_with_metric("", &define_metric("theme", None)).await;
    let old_release = ClientRelease::build(&cluster).await;
    let directory = &cluster.directory;
    directory.write_file("daily.toml", &define_metric("visits", Some("daily")));
    directory
        .assert_failure("metrics apply daily.toml", "which the cluster lacks")
        .await;
    directory.run_command("schedule add daily=1d").await;
    directory
        .assert_failure("schedule add daily=1d", "does not serve schedule")
        .await;
    directory
        .assert_failure("schedule add daily=2d", "cannot change")
        .await;
    for name in ["randomness-1", "randomness-2"] {
        cluster.terminate_process(name).await;
        cluster.start_missing_processes().await;
    }
    cluster.wait_for_success("schedule add daily=1d").await;

    let directory = &cluster.directory;
    directory.run_command("metrics apply daily.toml").await;
    let copy = define_metric("theme", Some("daily")).replacen("theme", "theme_daily", 1);
    directory.write_file("copy.toml", &copy);
    directory
        .assert_failure("metrics apply copy.toml", "with the same attributes as")
        .await;

    report_once(
        &ClientRelease::build(&cluster).await.config,
        &["visits", "theme"],
    )
    .await;
    report_once(&old_release.config, &["theme"]).await;
    directory.write_file("visits.csv", "client_id,visits\n1,yes\n");
    directory
        .run_command("submit --metric visits visits.csv")
        .await;
    for (name, expected) in [("visits", CLIENT_COUNT + 1), ("theme", 2 * CLIENT_COUNT)] {
        let path = format!("/v1/epochs/current/metrics/{name}/values");
        cluster
            .wait_for_field(&path, "/values/0/clients", expected)
            .await;
    }
    let line = "randomness reseed --config randomness-1/config.toml";
    assert_eq!(directory.run_command(line).await.lines().count(), 2);
    assert_eq!(
        cluster
            .get_field("/v1/status", "/epochs")
            .await
            .as_array()
            .unwrap()
            .len(),
        2
    );
}
