//! Numeric attributes, from a client's number to the quantiles of `query`.

use std::sync::Arc;
use std::time::Duration;

use asterism_client::{Client, ClientConfig, HttpTransport, MemoryStore};
use serde_json::json;

use crate::harness::{TIMEOUT, TestCluster};

pub const TABS_DEFINITION: &str = "[[metric]]\nname = 'tabs'\n[[metric.attributes]]\nname = 'count'
buckets = { scale = 'exponential', min = 0, max = 100, step = 50 }";
pub const TABS_PATH: &str = "/v1/epochs/0/metrics/tabs/values";

#[tokio::test]
async fn p95_of_a_tab_count_contains_the_true_value() {
    let cluster = TestCluster::start_with_metric("--nodes 1", TABS_DEFINITION).await;
    let directory = &cluster.directory;
    // The true p95 is 44. That of the values with 50 clients is 30.
    let groups = [
        (1, 200),
        (2, 400),
        (10, 200),
        (30, 140),
        (44, 30),
        (60, 19),
        (90, 10),
    ];
    let numbers = (groups.into_iter()).flat_map(|(number, count)| vec![number; count]);
    let rows = String::from_iter(
        numbers
            .enumerate()
            .map(|(id, number)| format!("{id},{number}\n")),
    );
    directory.write_file("rows.csv", &format!("client_id,count\n{rows}999,many"));
    let submit = "submit --metric tabs rows.csv";
    directory
        .assert_failure(
            submit,
            "line 1001: value of attribute \"count\" is not a decimal",
        )
        .await;
    directory.write_file("rows.csv", "client_id;count\n1;0.125\n2;1.234\n");
    directory
        .assert_failure(submit, "line 3: \"1.234\" is ambiguous")
        .await;
    directory.write_file("rows.csv", "client_id,count\n1,1.234\n");
    assert_eq!(
        directory.run_command(&format!("{submit} --dry-run")).await,
        "[\"1\",\"[1,2)\"]\n"
    );
    directory.write_file("rows.csv", &format!("client_id,count\n{rows}"));
    directory.run_command(submit).await;
    cluster
        .wait_for_field(TABS_PATH, "/metric_reports/accepted", 999)
        .await;
    let expected = json!({"percent": 95, "at_least": 28, "below": null});
    cluster
        .wait_for_field(TABS_PATH, "/histogram/quantiles/4", expected)
        .await;

    // The 50th client of the bucket reveals it.
    let mut config = ClientConfig::from_json(directory.run_command("client-config").await).unwrap();
    config.max_send_delay = Duration::ZERO;
    let transport = Arc::new(HttpTransport::from(cluster.create_http_client()));
    let client = Client::open(config, transport, MemoryStore::default()).unwrap();
    assert!(client.record("tabs", &["[42,63)"]).is_err());
    client.record("tabs", &["62.5"]).unwrap();
    tokio::time::timeout(TIMEOUT, client.flush()).await.unwrap();
    let expected = json!({"percent": 95, "at_least": 28, "below": 63});
    cluster
        .wait_for_field(TABS_PATH, "/histogram/quantiles/4", expected)
        .await;
    let output = directory.run_command("query --metric tabs").await;
    let words = Vec::from_iter(output.split_whitespace().filter(|word| !word.contains('█')));
    for expected in [
        "[1,2) 200 200 20.0% to 21.0% [2,3) 400 400 40.0% to 41.0% [3,4) - - 0.0% to 1.0%",
        "p95 28 63",
    ] {
        assert!(words.join(" ").contains(expected), "{output}");
    }

    directory.write_file("rows.csv", &format!("client_id,count\n{rows}999,62.5"));
    let plan = directory
        .run_command("plan rows.csv --metrics metrics.toml --metric tabs")
        .await;
    assert!(plan.contains("99.0% to  99.0%"), "{plan}");
}
