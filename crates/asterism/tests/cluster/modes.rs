//! Metrics with one value per client and epoch, and with differential privacy.

mod aggregation;

use std::fmt::Write;
use std::sync::Arc;

use asterism_client::{BulkSubmitter, Client, ClientConfig, FileStore, HttpTransport, Measurement};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::harness::{TIMEOUT, TestCluster, TestDirectory, wait_until_equal};

const METRICS: &str = r#"
[[metric]]
name = "answer"
mode = "single_value"
threshold = 2
attributes = [{ name = "value" }]

[[metric]]
name = "private"
mode = "differentially_private"
threshold = 20
attributes = [{ name = "platform" }, { name = "value" }]
"#;

async fn start_cluster() -> TestCluster {
    let mut cluster = TestCluster::new(TestDirectory::new());
    cluster.directory.write_file("metrics.toml", METRICS);
    cluster
        .directory
        .initialize_cluster("--nodes 1 --minimum-threshold 2")
        .await;
    cluster.start_missing_processes().await;
    cluster
}

async fn export_rows(cluster: &TestCluster, metric: &str) -> Vec<Value> {
    let text = cluster
        .directory
        .run_command(&format!("export --metric {metric}"))
        .await;
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

#[tokio::test]
async fn client_that_changes_its_answer_counts_only_with_the_first() {
    let cluster = start_cluster().await;
    let (file, document) = (cluster.load_file(), cluster.get_collector_config().await);
    let (key, schedule) = (file.verification_key.unwrap(), document.schedule());
    let mut config = ClientConfig::with_relays(
        file.relay_urls,
        key,
        file.randomness_urls,
        schedule,
        document.metrics,
    );
    config.minimum_threshold = 2;
    for profile in ["profile-1", "profile-2"] {
        for values in [["yes", "no"], ["no", "yes"]] {
            let store = FileStore::open(cluster.directory.get_path(profile)).unwrap();
            let client = Client::open(
                config.clone(),
                Arc::new(HttpTransport::new().unwrap()),
                store,
            )
            .unwrap();
            values
                .iter()
                .for_each(|value| client.record("answer", &[value]).unwrap());
            timeout(TIMEOUT, client.flush()).await.unwrap();
        }
    }
    cluster
        .directory
        .write_file("rows.csv", "client_id,value\na,yes\na,no\nb,yes\nb,no\n");
    for (excluded_count, report_count) in [(2, 2), (4, 0)] {
        let output = cluster
            .directory
            .run_command("submit --metric answer rows.csv")
            .await;
        assert!(
            output.starts_with(&format!("{excluded_count} rows were left out")),
            "{output}"
        );
        assert!(
            output.contains(&format!("\n{report_count} reports")),
            "{output}"
        );
    }
    let read_counts = async || {
        let page = cluster
            .directory
            .run_json_command("query --metric answer", "--json")
            .await;
        let rows = export_rows(&cluster, "answer").await;
        let counts = rows
            .iter()
            .map(|row| json!([row["values"], row["clients"], row["reports"]]));
        json!([page["metric_reports"]["accepted"], Vec::from_iter(counts)])
    };
    wait_until_equal("counts", read_counts, json!([4, [[["yes"], 4, 4]]])).await;
}

#[tokio::test]
async fn private_metric_publishes_estimates_and_no_remainder() {
    let cluster = start_cluster().await;
    // About 30 of the rare values are in the sample. They must not show as a remainder.
    let mut csv = "client_id,platform,value\n".to_owned();
    for index in 0..9300 {
        let value = match index {
            0..6000 => "yes".to_owned(),
            6000..9000 => "no".to_owned(),
            _ => format!("rare-{index}"),
        };
        writeln!(csv, "{index},linux,{value}").unwrap();
    }
    cluster.directory.write_file("rows.csv", &csv);
    cluster
        .directory
        .run_command("submit --metric private rows.csv")
        .await;
    let output = cluster
        .directory
        .run_command("submit --metric private rows.csv")
        .await;
    assert!(
        output.starts_with("9300 rows were left out"),
        "a second draw: {output}"
    );
    let check_rows = async || {
        let rows = export_rows(&cluster, "private").await;
        let [linux, no, yes] = &rows[..] else {
            return Err(rows);
        };
        let get_number = |row: &Value, name| row[name].as_u64().unwrap();
        let is_accurate = |row, expected: u64| {
            let standard_error = get_number(row, "standard_error");
            get_number(row, "estimated_clients").abs_diff(expected) < 6 * standard_error
                && standard_error < expected / 14
        };
        let is_sum =
            get_number(linux, "clients") == get_number(no, "clients") + get_number(yes, "clients");
        (is_sum && is_accurate(no, 3000) && is_accurate(yes, 6000))
            .then_some(())
            .ok_or(rows)
    };
    wait_until_equal("rows", check_rows, Ok(())).await;
    let csv = cluster
        .directory
        .run_command("export --metric private --format csv")
        .await;
    assert!(
        csv.contains("depth,clients,reports,estimated_clients,standard_error"),
        "{csv}"
    );
    for prefix in ["", "--prefix linux"] {
        let page = cluster
            .directory
            .run_json_command("query --metric private --json", prefix)
            .await;
        for name in ["sealed", "coverage", "max_coverage"] {
            assert_eq!(page[name], Value::Null, "{page}");
        }
        assert_eq!(page["is_lower_bound"], prefix.is_empty());
        assert!(page["values"][0]["estimated_clients"].is_u64(), "{page}");
    }
}

/// A later row would otherwise be sent if its chunk fell into the next epoch.
#[tokio::test]
async fn submit_selects_the_first_rows_before_it_forms_chunks() {
    let cluster = start_cluster().await;
    let csv = "client_id,value\n1,yes\n2,yes\n1,no\n";
    cluster.directory.write_file("rows.csv", csv);
    let command = "submit --metric answer --dry-run rows.csv";
    let output = cluster.directory.run_command(command).await;
    assert_eq!(output, "[\"1\",\"yes\"]\n[\"2\",\"yes\"]\n");
}

#[tokio::test]
async fn submit_asks_before_it_ignores_an_unfinished_import_of_release_0_3() {
    let import = [&[9; 32][..], &[2]].concat();
    assert_import_is_reported(2, &[&[1][..], &import, &[0]].concat()).await;
    // A later run with another file has suspended it.
    assert_import_is_reported(2, &[&[0, 1][..], &import].concat()).await;
}

#[tokio::test]
async fn submit_asks_before_it_ignores_an_unfinished_import_of_release_0_3_1() {
    // One import without a pending chunk, and no migrated digest.
    assert_import_is_reported(3, &[&[1][..], &[9; 32], &[2, 0, 0]].concat()).await;
}

/// `imports` are the last fields of a state of `version`, and have a digest with 2 sealed rows.
async fn assert_import_is_reported(version: u8, imports: &[u8]) {
    let cluster = start_cluster().await;
    let directory = &cluster.directory;
    // The other fields have only a root secret.
    let state = [&[version, 0, 0, 1][..], &[7; 32], &[0, 0, 0], imports].concat();
    let mut store = FileStore::open(directory.get_path("submit")).unwrap();
    asterism_client::StateStore::save_state(&mut store, &state).unwrap();
    drop(store);
    directory.write_file("rows.csv", "client_id,value\n1,yes\n");
    let command = "submit --metric answer rows.csv";
    for options in ["", " --unconfirmed skip"] {
        directory
            .assert_failure(
                &format!("{command}{options}"),
                "after 2 rows, which may have counted",
            )
            .await;
    }
    directory
        .run_command(&format!("{command} --unconfirmed resend"))
        .await;
    directory.run_command(command).await;
}

#[tokio::test]
async fn submit_resumes_an_import_of_a_file_that_repeats_a_client() {
    let cluster = start_cluster().await;
    let (file, document) = (cluster.load_file(), cluster.get_collector_config().await);
    let (schedule, metrics) = (document.schedule(), document.metrics);
    let mut config =
        ClientConfig::new(file.collector_urls, file.randomness_urls, schedule, metrics);
    config.minimum_threshold = 2;
    let store = FileStore::open(cluster.directory.get_path("submit")).unwrap();
    let connection = BulkSubmitter::connect(config, Arc::new(HttpTransport::new().unwrap()), store);
    let mut submitter = connection.await.unwrap();
    // The digest covers each client's first row.
    submitter.begin_import(["1", "yes", "2", "yes", "answer"]);
    let measurements = [Measurement {
        client_id: "1".into(),
        values: vec!["yes".into()],
    }];
    submitter.submit("answer", &measurements).await.unwrap();
    drop(submitter);

    let directory = &cluster.directory;
    directory.write_file("rows.csv", "client_id,value\n1,yes\n1,no\n2,yes\n");
    let output = directory
        .run_command("submit --metric answer rows.csv")
        .await;
    assert!(
        output.contains("has handled the first 1 rows") && output.contains("\n1 reports of answer"),
        "{output}"
    );
}
