//! The Rust client and `submit` against real collectors: no second share, and no silent loss.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use asterism_client::{
    Client, ClientConfig, DropReason, FileStore, HttpRequest, HttpResponse, HttpTransport,
    MemoryStore, Metric, Transport, TransportError,
};
use tokio::process::Command;
use tokio::time::timeout;

use crate::harness::{
    Fleet, METRIC_NAME, TIMEOUT, TestCluster, TestDirectory, build_rows, read_unix_ms,
    wait_until_equal,
};

const VALUES: [&str; 3] = ["8-30d", "es-MX", "1"];

async fn create_config(cluster: &TestCluster) -> ClientConfig {
    let (file, document) = (cluster.load_file(), cluster.get_collector_config().await);
    let (schedule, metrics) = (document.schedule(), document.metrics);
    let config = ClientConfig::new(file.collector_urls, file.randomness_urls, schedule, metrics);
    ClientConfig {
        max_send_delay: Duration::ZERO,
        ..config
    }
}

#[tokio::test]
async fn one_store_is_one_client_on_two_schedules_and_after_an_opt_out() {
    let (weekly, daily) = tokio::join!(
        TestCluster::start("--nodes 1"),
        TestCluster::start("--nodes 1 --epoch-length 1d")
    );
    let configs = [create_config(&weekly).await, create_config(&daily).await];
    let transport = Arc::new(HttpTransport::new().unwrap());
    let open_client = |config: &ClientConfig| {
        let store = FileStore::open(weekly.directory.get_path("profile")).unwrap();
        Client::open(config.clone(), transport.clone(), store).unwrap()
    };
    for config in configs.iter().cycle().take(6) {
        let client = open_client(config);
        client.record(METRIC_NAME, &VALUES).unwrap();
        timeout(TIMEOUT, client.flush()).await.unwrap();
    }
    open_client(&configs[0]).disable().unwrap();
    for (cluster, config) in [&weekly, &daily].into_iter().zip(&configs) {
        let client = open_client(config);
        client.enable().unwrap();
        client.record(METRIC_NAME, &VALUES).unwrap();
        assert_eq!(client.process_pending().await.acknowledged_count, 0);

        let path = VALUES.join("/");
        Fleet::new(cluster).await.report_once(&path, 49).await;
        cluster.wait_for_rows(0, &build_rows(&path, 50, 52)).await;
    }
}

#[tokio::test]
async fn submit_refuses_after_a_partial_loss_or_an_erasure_of_its_store() {
    let cluster = TestCluster::start("--nodes 1").await;
    let directory = &cluster.directory;
    write_rows(directory, 25);
    let command = "submit --metric extensions rows.csv";
    directory.run_command(command).await;

    let path = directory.get_path("submit/state");
    let backup = std::fs::read(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    directory.assert_failure(command, "second share").await;
    std::fs::write(&path, backup).unwrap();
    directory.run_command(command).await;
    directory.run_command("submit --erase").await;
    directory.assert_failure(command, "second share").await;

    let path = VALUES.join("/");
    Fleet::new(&cluster).await.report_once(&path, 25).await;
    cluster.wait_for_rows(0, &build_rows(&path, 50, 75)).await;
}

#[tokio::test]
async fn submit_refuses_another_notation_of_the_client_ids_in_one_epoch() {
    let cluster = TestCluster::start("--nodes 1").await;
    let directory = &cluster.directory;
    let csv = "client_id,install_age,locale,count\n0.0,8-30d,es-MX,1\n";
    directory.write_file("rows.csv", csv);
    let command = "submit --metric extensions rows.csv";
    directory.run_command(command).await;
    directory.run_command(command).await;
    write_rows(directory, 1);
    let message = "line 2: client_id \"0\" has another notation";
    directory.assert_failure(command, message).await;
}

fn write_rows(directory: &TestDirectory, client_count: u32) {
    let mut csv = "client_id,install_age,locale,count\n".to_owned();
    csv.extend((0..client_count).map(|index| format!("{index},8-30d,es-MX,1\n")));
    directory.write_file("rows.csv", &csv);
}

#[tokio::test]
async fn submit_refuses_in_a_backup_that_omits_its_store() {
    let cluster = TestCluster::start("--nodes 1").await;
    let directory = &cluster.directory;
    write_rows(directory, 25);
    // The backup precedes the first submission, and has the files at the top of the directory.
    let backup = directory.get_path("backup");
    std::fs::create_dir(&backup).unwrap();
    for entry in std::fs::read_dir(directory.get_path("")).unwrap() {
        let path = entry.unwrap().path();
        if path.is_file() {
            std::fs::copy(&path, backup.join(path.file_name().unwrap())).unwrap();
        }
    }
    let command = "submit --metric extensions rows.csv";
    directory.run_command(command).await;
    let mut restored_command = Command::new(&directory.binary);
    restored_command
        .current_dir(backup)
        .args(command.split(' '));
    let output = restored_command
        .args(["--directory", "."])
        .output()
        .await
        .unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("second share"), "{output:?}");
}

#[tokio::test]
async fn submit_asks_whether_a_directory_of_an_earlier_release_is_a_backup() {
    let cluster = TestCluster::start("--nodes 1").await;
    let directory = &cluster.directory;
    write_rows(directory, 25);
    let command = "submit --metric extensions rows.csv";
    let remove_store = || {
        std::fs::remove_file(directory.get_path("submit.marker")).unwrap();
        std::fs::remove_dir_all(directory.get_path("submit")).unwrap();
    };
    // Without any report in the epoch, no client can have a share.
    remove_store();
    directory.run_command(command).await;
    cluster
        .wait_for_field("/v1/epochs/0", "/reports/accepted", 25)
        .await;
    remove_store();
    directory
        .assert_failure(command, "restored from a backup")
        .await;
    std::fs::create_dir(directory.get_path("submit")).unwrap();
    directory.run_command(command).await;
}

#[tokio::test]
async fn submit_that_cannot_print_its_result_is_repeated_without_counting_twice() {
    let cluster = TestCluster::start("--nodes 1").await;
    let directory = &cluster.directory;
    write_rows(directory, 49);
    let command = "submit --metric extensions rows.csv";
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let status = directory
        .build_command(command)
        .stdout(writer)
        .status()
        .await;
    assert!(!status.unwrap().success());
    directory.run_command(command).await;

    let path = VALUES.join("/");
    Fleet::new(&cluster).await.report_once(&path, 1).await;
    cluster.wait_for_rows(0, &build_rows(&path, 50, 50)).await;
}

/// What a proxy in front of the collector does with a report.
#[derive(Clone, Copy)]
enum ProxyMode {
    Forward,
    Truncate,
    Refuse(u16),
}

struct Proxy(HttpTransport, Mutex<ProxyMode>);

#[async_trait::async_trait]
impl Transport for Proxy {
    async fn send_request(&self, mut request: HttpRequest) -> Result<HttpResponse, TransportError> {
        let mode = *self.1.lock().unwrap();
        match (mode, request.url.ends_with("/v1/reports")) {
            (ProxyMode::Truncate, true) => request.body.as_mut().unwrap().truncate(100),
            (ProxyMode::Refuse(status), true) => {
                return Ok(HttpResponse {
                    status,
                    retry_after: None,
                    body: b"<html>".into(),
                });
            }
            _ => {}
        }
        self.0.send_request(request).await
    }
}

#[tokio::test]
async fn only_the_collector_and_the_age_limit_drop_measurements() {
    let cluster = TestCluster::start("--nodes 1 --epoch-length 10s --grace-period 2s").await;
    let mut config = create_config(&cluster).await;
    let attributes = config.metrics[0].attributes().to_vec();
    (config.metrics).push(Metric::new("unregistered", 50, attributes).unwrap());
    let schedule = config.schedule;
    let http = HttpTransport::new().unwrap();
    let proxy = Arc::new(Proxy(http, ProxyMode::Truncate.into()));
    let reasons = Arc::new(Mutex::new(Vec::new()));
    let handler_reasons = reasons.clone();
    let client = Client::open(config, proxy.clone(), MemoryStore::default())
        .unwrap()
        .with_drop_handler(move |dropped| handler_reasons.lock().unwrap().push(dropped.reason));
    let run_until_dropped = async |expected: DropReason| {
        let is_dropped = async || {
            client.process_pending().await;
            reasons.lock().unwrap().contains(&expected)
        };
        wait_until_equal(&format!("{expected:?}"), is_dropped, true).await;
    };

    client.record("unregistered", &VALUES).unwrap();
    client.record(METRIC_NAME, &VALUES).unwrap();
    run_until_dropped(DropReason::Refused).await;

    *proxy.1.lock().unwrap() = ProxyMode::Refuse(410);
    client.record(METRIC_NAME, &VALUES).unwrap();
    let is_refused = async || {
        let error = client.process_pending().await.last_error;
        error.is_some_and(|error| error.has_status(410))
    };
    wait_until_equal("the proxy's refusal", is_refused, true).await;
    assert!(!reasons.lock().unwrap().contains(&DropReason::Unconfirmed));

    let epoch = schedule.epoch_at(read_unix_ms());
    (cluster.wait_for_field(&format!("/v1/epochs/{epoch}"), "/state", "closed")).await;
    *proxy.1.lock().unwrap() = ProxyMode::Forward;
    run_until_dropped(DropReason::Unconfirmed).await;
    run_until_dropped(DropReason::Expired).await;
    assert_eq!(client.count_pending(), 0);
}

#[tokio::test]
async fn submit_erases_the_notations_of_client_ids() {
    let cluster = TestCluster::start("--nodes 1").await;
    let directory = &cluster.directory;
    write_rows(directory, 1);
    for (command, expected_count) in [
        ("submit --metric extensions rows.csv", 1),
        ("submit --erase", 0),
    ] {
        directory.run_command(command).await;
        let entries = std::fs::read_dir(directory.get_path("submit")).unwrap();
        let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        let file_count = names.filter(|name| name.starts_with("notations")).count();
        assert_eq!(file_count, expected_count, "{command}");
    }
}
