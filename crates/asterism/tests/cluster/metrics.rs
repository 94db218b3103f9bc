//! The life of a metric, from its registration to its retirement.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use asterism_client::{Client, ClientConfig, DropReason, HttpTransport, MemoryStore};
use asterism_protocol::{Attribute, Epoch, Header, Metric};
use asterism_query::documents::format_time;
use serde_json::json;

use crate::harness::{
    Fleet, METRIC_NAME, TIMEOUT, TestCluster, build_rows, read_unix_ms, wait_until_equal,
};

const METRIC_PATH: &str = "/v1/epochs/0/metrics/extensions";

#[tokio::test]
async fn product_names_and_long_urls_are_counted() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1").await;
    let directory = &cluster.directory;
    let name = format!("{:x<128}", "Vendor.Core.Tab-Count");
    let define_metric = |name: &str| {
        let attributes = "{ name = 'Page.URL', max_bytes = 8192 }, { name = 'Clients' }";
        let text = format!("[[metric]]\nname = '{name}'\nattributes = [{attributes}]\n");
        directory.write_file("new.toml", &text);
    };
    define_metric(&name);
    directory.run_command("metrics apply new.toml").await;
    define_metric(&name.to_lowercase());
    directory
        .assert_failure("metrics apply new.toml", "only in letter case")
        .await;

    // Percent-encoding triples the size of this value in a query.
    let url = format!("{:/<8192}", "https://example.com/");
    let mut csv = "client_id,Page.URL,Clients\n".to_owned();
    csv.extend((0..50).map(|index| format!("{index},{url},2\n")));
    directory.write_file("rows.csv", &csv);
    directory
        .run_command(&format!("submit --metric {name} rows.csv"))
        .await;
    let export = format!("export --metric {name} --format csv --prefix {url} --depth 2");
    let expected =
        format!("Page.URL,attribute_Clients,depth,clients,reports\r\n\"{url}\",\"2\",2,50,50\r\n");
    let export_rows = async || directory.run_command(&export).await;
    wait_until_equal("the export", export_rows, expected).await;
    directory
        .run_command(&format!("export --metric {name} --output ."))
        .await;
    assert!(
        directory
            .get_path(&format!("{name}-0-provisional.jsonl"))
            .exists()
    );
}

#[tokio::test]
async fn each_metric_has_its_own_totals_and_limited_tokens() {
    let mut cluster = TestCluster::start("").await;
    let directory = &cluster.directory;
    let definition = "[[metric]]\nname = 'crashes'\nattributes = [{ name = 'stack' }]";
    directory.write_file("new.toml", definition);
    directory.run_command("metrics apply new.toml").await;
    let rows = (0..80).map(|index| format!("{index},{}\n", index.max(59)));
    directory.write_file(
        "rows.csv",
        &("client_id,stack\n".to_owned() + &String::from_iter(rows)),
    );
    directory
        .run_command("submit --metric crashes rows.csv")
        .await;
    Fleet::new(&cluster).await.report_once("a/b/c", 7).await;
    cluster.kill_processes(&TestCluster::NODE_NAMES).await;
    cluster.start_missing_processes().await;

    let path = "/v1/epochs/0/metrics/crashes";
    let expected = json!({"accepted": 80, "counted": 60, "sealed": 20, "invalid": 0});
    cluster.wait_for_field(path, "/reports", expected).await;
    cluster
        .wait_for_field(METRIC_PATH, "/reports/sealed", 7)
        .await;
    let directory = &cluster.directory;
    let token = directory
        .run_command("tokens issue analyst --metric crashes")
        .await;
    let run_with_token = async |line| {
        let mut command = directory.build_command(line);
        let output = command
            .env("ASTERISM_TOKEN", token.trim())
            .output()
            .await
            .unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    for (line, expected) in [
        (
            "query --metric crashes",
            "80 accepted reports: 60 counted, 20 sealed",
        ),
        ("query --metric crashes", "cover 75.0%"),
        ("query --metric extensions", "the token does not permit it"),
        ("status", "status 403"),
    ] {
        let output = run_with_token(line).await;
        assert!(output.contains(expected), "{line}: {output}");
    }
    directory.run_command("tokens revoke analyst").await;
    let is_refused = async || run_with_token("metrics list").await.contains("status 401");
    wait_until_equal("refusal of the token", is_refused, true).await;
    directory
        .assert_failure("tokens revoke analyst", "\"analyst\"")
        .await;
}

#[tokio::test]
async fn retired_metric_keeps_its_results_and_outlives_the_epochs_that_listed_it() {
    let cluster = TestCluster::start("--nodes 1 --epoch-length 10s --grace-period 20s").await;
    let (file, document) = (cluster.load_file(), cluster.get_collector_config().await);
    let fleet = Fleet::new(&cluster).await;
    let epoch = cluster.wait_for_new_epoch().await;
    fleet.report_once("a/b/c", 50).await;
    let directory = &cluster.directory;
    directory
        .assert_failure("metrics retire other", "not registered")
        .await;
    for line in [
        "metrics retire extensions",
        "metrics apply metrics.toml",
        "metrics retire extensions",
    ] {
        directory.run_command(line).await;
    }
    assert!(
        directory
            .run_command("metrics list")
            .await
            .contains("retired")
    );
    let has_metrics = async || !cluster.get_collector_config().await.metrics.is_empty();
    wait_until_equal("presence of the metric", has_metrics, false).await;

    // A relay may have confirmed such a report.
    let sent = fleet.list_reports().remove(0);
    let collector_url = file.collector_urls[0].clone();
    assert_eq!(cluster.post_report(&collector_url, &sent.bytes).await, 204);
    directory.write_file("rows.csv", "client_id,install_age,locale,count\n1,a,b,c\n");
    directory
        .assert_failure("submit --metric extensions rows.csv", "is retired")
        .await;
    let (schedule, metrics) = (document.schedule(), document.metrics);
    let (randomness_urls, key) = (file.randomness_urls, file.verification_key.unwrap());
    for config in [
        ClientConfig::new(
            file.collector_urls,
            randomness_urls.clone(),
            schedule,
            metrics.clone(),
        ),
        ClientConfig::with_relays(file.relay_urls, key, randomness_urls, schedule, metrics),
    ] {
        // A relay serves the earlier configuration until its round ends.
        let record_measurements = async || collect_drops(&cluster, config.clone()).await;
        wait_until_equal(
            "the drops",
            record_measurements,
            [DropReason::MetricRetired; 3],
        )
        .await;
    }

    let last_epoch = cluster
        .get_field("/v1/metrics", "/retired/extensions")
        .await;
    let later_epoch = last_epoch.as_u64().unwrap() as u32 + 1;
    assert!(later_epoch > epoch);
    let header = Header {
        epoch: Epoch::new(later_epoch),
        ..Header::parse(&sent.bytes).unwrap()
    }
    .encode();
    let report = [&header[..], &sent.bytes[header.len()..]].concat();
    let post_report = async || cluster.post_report(&collector_url, &report).await;
    wait_until_equal("the status in a later epoch", post_report, 422).await;

    cluster
        .wait_for_field(&format!("/v1/epochs/{epoch}"), "/state", "closed")
        .await;
    cluster
        .wait_for_rows(epoch, &build_rows("a/b/c", 50, 50))
        .await;
    let path = format!("/v1/epochs/{epoch}/metrics/{METRIC_NAME}");
    cluster.wait_for_field(&path, "/reports/counted", 50).await;
    let trend = directory.run_command("trend --metric extensions").await;
    let rows = Vec::from_iter(
        trend
            .lines()
            .map(|line| Vec::from_iter(line.split_whitespace())),
    );
    let find_row = |epoch: u32| {
        rows.iter()
            .find(|row| row[..2] == ["a", &epoch.to_string()])
    };
    assert_eq!(find_row(epoch).unwrap()[3..6], ["50", "50", "final"]);
    assert_eq!(find_row(later_epoch).unwrap()[3..5], ["not", "collected"]);
}

#[tokio::test]
async fn annotations_can_be_updated_and_an_expired_metric_is_retired() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1").await;
    let directory = &cluster.directory;
    let write_annotations = |lines: &str| {
        let text = format!("[[metric]]\nname = 'theme'\nattributes = [{{ name = 'a' }}]\n{lines}");
        directory.write_file("new.toml", &text);
    };
    let apply = "metrics apply new.toml";
    let has_notice = async || {
        let causes = cluster.get_field("/v1/status", "/health/causes").await;
        causes.to_string().contains("expire within 30 days: theme")
    };
    let format_expiry =
        |delay_s: u64| format!("expires = {}", format_time(read_unix_ms() + delay_s * 1000));
    write_annotations(&format_expiry(29 * 86_400));
    directory.run_command(apply).await;
    wait_until_equal("presence of the notice", has_notice, true).await;
    let client_config = directory.run_command("client-config").await;

    write_annotations("description = 'Dark or light'\nowner = 'UI team'\nexpires = 2999-01-02");
    directory.run_command(apply).await;
    wait_until_equal("presence of the notice", has_notice, false).await;
    let listing = directory.run_command("metrics list").await;
    assert!(
        listing.contains("active, expires 2999-01-02T00:00:00Z  UI team  Dark or light"),
        "{listing}"
    );
    assert_eq!(directory.run_command("client-config").await, client_config);

    write_annotations("expires = '2020-01-02'");
    directory
        .assert_failure(apply, "expires is in the past")
        .await;
    write_annotations("");
    directory.run_command(apply).await;
    assert!(!directory.run_command("metrics list").await.contains("2999"));

    // A loaded machine may need longer to apply the file.
    for delay_s in [3, 10, 30] {
        write_annotations(&format_expiry(delay_s));
        if directory
            .build_command(apply)
            .output()
            .await
            .unwrap()
            .status
            .success()
        {
            break;
        }
    }
    // The relays already have the configuration of epoch 1.
    cluster
        .wait_for_field("/v1/metrics", "/retired/theme", 1)
        .await;
    wait_until_equal("presence of the notice", has_notice, false).await;
    directory.run_command(apply).await;
    write_annotations("expires = 2999-01-02");
    directory
        .assert_failure(apply, "a later expiry cannot resume it")
        .await;

    // The next build can still record the metric, and a new version continues its trend.
    assert_eq!(directory.run_command("client-config").await, client_config);
    let pruned_config = directory.run_command("client-config --omit-retired").await;
    assert!(client_config.contains("\"theme\"") && !pruned_config.contains("\"theme\""));
    let successor =
        "[[metric]]\nname = 'theme2'\nsupersedes = 'theme'\nattributes = [{ name = 'a' }]";
    directory.write_file("new.toml", successor);
    directory.run_command(apply).await;
    let path = "/v1/epochs/0/metrics/theme2/trend?value=x";
    (cluster.wait_for_field(path, "/joined_metrics/0", "theme")).await;
}

#[tokio::test]
async fn flush_delivers_a_metric_that_is_registered_meanwhile() {
    let cluster = TestCluster::start("--nodes 1 --randomness-nodes 1").await;
    let directory = &cluster.directory;
    let mut config = ClientConfig::from_json(directory.run_command("client-config").await).unwrap();
    let metric = Metric::new("theme", 50, vec![Attribute::new("a", 30)]).unwrap();
    config.metrics.push(metric);
    let transport = Arc::new(HttpTransport::from(cluster.create_http_client()));
    let client = Client::open(config, transport, MemoryStore::default()).unwrap();
    client.record("theme", &["dark"]).unwrap();
    client.record(METRIC_NAME, &["a", "b", "c"]).unwrap();
    let register_metric = async {
        wait_until_equal("pending count", async || client.count_pending(), 1).await;
        let definition = "[[metric]]\nname = 'theme'\nattributes = [{ name = 'a' }]";
        directory.write_file("new.toml", definition);
        directory.run_command("metrics apply new.toml").await;
    };
    let flush = tokio::time::timeout(TIMEOUT, client.flush());
    tokio::join!(flush, register_metric).0.unwrap();
    cluster
        .wait_for_field("/v1/epochs/0/metrics/theme", "/reports/accepted", 1)
        .await;
}

/// Records three measurements in a new client, whose queue holds one.
async fn collect_drops(cluster: &TestCluster, mut config: ClientConfig) -> Vec<DropReason> {
    (config.max_pending_count, config.max_send_delay) = (1, Duration::ZERO);
    let transport = Arc::new(HttpTransport::from(cluster.create_http_client()));
    let reasons = Arc::new(Mutex::new(Vec::new()));
    let handler_reasons = reasons.clone();
    let client = Client::open(config, transport, MemoryStore::default())
        .unwrap()
        .with_drop_handler(move |drop| handler_reasons.lock().unwrap().push(drop.reason));
    let value = rand::random::<u64>().to_string();
    for record_count in [1, 2] {
        for _ in 0..record_count {
            if client.record(METRIC_NAME, &[&value, "b", "c"]).is_err() {
                return Vec::new();
            }
        }
        tokio::time::timeout(TIMEOUT, client.flush()).await.unwrap();
    }
    reasons.lock().unwrap().clone()
}

#[tokio::test]
async fn one_file_registers_nearly_as_many_metrics_as_a_cluster_takes() {
    let cluster = TestCluster::start("").await;
    let attributes = "attributes = [{ name = 'platform' }, { name = 'locale' }]";
    let tables = (0..16_000).map(|index| format!("[[metric]]\nname = 'm{index}'\n{attributes}\n"));
    let directory = &cluster.directory;
    directory.write_file("many.toml", &String::from_iter(tables));
    directory.run_command("metrics apply many.toml").await;
    assert!(
        directory
            .run_command("metrics list")
            .await
            .contains("m15999")
    );
}
