//! The report log on real stores: its content, an outage, and what a close leaves.

use std::fs;
use std::os::unix::fs::symlink;
use std::sync::Arc;
use std::time::Duration;

use asterism_protocol::{HEADER_SIZE_BYTES, TAG_SIZE_BYTES};
use asterism_report_log::{ReportLogConfig, Store, StoreRequest, StoreResponse};
use asterism_s3::testing::{create_bucket, enable_versioning, start_seaweedfs};

use crate::harness::{
    Fleet, TestCluster, TestDirectory, build_rows, list_files, send_signal, wait_until_equal,
};

const SHORT_EPOCHS: &str = "--epoch-length 30s --grace-period 2s";
const PATTERN_SIZE_BYTES: usize = 16;

/// Returns the keys and contents of the objects below `prefix`.
async fn read_objects(store: &dyn Store, prefix: &str) -> Vec<(String, Vec<u8>)> {
    let request = StoreRequest::List {
        prefix: prefix.into(),
        start_after: None,
        max_count: usize::MAX,
    };
    let Ok(StoreResponse::Entries(entries)) = store.execute_request(request).await else {
        panic!("cannot list {prefix}");
    };
    let mut objects = Vec::new();
    for key in entries.into_iter().map(|entry| entry.key) {
        let request = StoreRequest::Read { key: key.clone() };
        if let StoreResponse::Object(Some(content)) = store.execute_request(request).await.unwrap()
        {
            objects.push((key, content.into()));
        }
    }
    objects
}

fn contains_pattern(content: &[u8], pattern: &[u8]) -> bool {
    memchr::memmem::find(content, pattern).is_some()
}

/// Starts a cluster whose log is behind the symbolic link `link`, so that a test can unmount it.
async fn start_with_directory(options: &str) -> (TestCluster, Arc<dyn Store>, impl Fn(bool)) {
    let directory = TestDirectory::new();
    let (path, link) = (directory.get_path("store"), directory.get_path("link"));
    fs::create_dir(&path).unwrap();
    let config = ReportLogConfig {
        directory: Some(path.clone()),
        s3: None,
    };
    let set_reachable = move |is_reachable| match is_reachable {
        true => symlink(&path, &link).unwrap(),
        false => fs::remove_file(&link).unwrap(),
    };
    set_reachable(true);
    (directory.initialize_cluster(&format!("--report-log link {options}"))).await;
    let mut cluster = TestCluster::new(directory);
    cluster.start_missing_processes().await;
    (cluster, config.open_store().unwrap(), set_reachable)
}

/// Logs reports before and across an outage, and searches everything after the close.
async fn check_close(cluster: &TestCluster, store: &dyn Store, set_reachable: impl Fn(bool)) {
    let fleet = Fleet::new(cluster).await;
    fleet.report_once("rare/a/b", 49).await;
    let report = &fleet.list_reports()[0].bytes;
    let share = &report[HEADER_SIZE_BYTES + TAG_SIZE_BYTES..][..PATTERN_SIZE_BYTES];
    let objects = read_objects(store, "epochs/0").await;
    let streams = objects.iter().filter(|(key, _)| key.contains("/log/"));
    let logged_bytes: usize = streams.map(|(_, content)| content.len()).sum();
    assert!(
        logged_bytes > 49 * report.len(),
        "{logged_bytes} bytes are logged"
    );
    assert!(objects.iter().any(|(key, _)| key.contains("key")));
    assert!(
        !objects
            .iter()
            .any(|(_, content)| contains_pattern(content, share))
    );

    set_reachable(false);
    let end_outage = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_eq!(fleet.count_reports(), 49);
        set_reachable(true);
    };
    tokio::join!(fleet.report_once("common/a/b", 50), end_outage);

    // The end of each object is ciphertext.
    let objects = read_objects(store, "epochs/0").await;
    let contents = objects.iter().map(|(_, content)| content);
    let ends = contents.filter_map(|content| content.rchunks_exact(PATTERN_SIZE_BYTES).nth(1));
    let patterns = Vec::from_iter(ends.chain([share]));
    let deletion = cluster.find_epoch_pointer(0, "deletion").await;
    cluster
        .wait_for_field("/v1/status", &deletion, "confirmed")
        .await;
    assert_eq!(read_objects(store, "epochs/0").await, []);
    let mut remaining = Vec::new();
    for prefix in ["epochs", "facts", "results", "closes"] {
        remaining.extend(read_objects(store, prefix).await);
    }
    for path in list_files(&cluster.directory.get_path("")) {
        remaining.extend(fs::read(&path).map(|content| (path.display().to_string(), content)));
    }
    for (name, content) in remaining {
        let is_found = patterns
            .iter()
            .any(|pattern| contains_pattern(&content, pattern));
        assert!(
            !is_found,
            "{name} has a share, a ciphertext or a key of the epoch"
        );
    }
    cluster
        .wait_for_rows(0, &build_rows("common/a/b", 50, 50))
        .await;
}

#[tokio::test]
async fn recovery_key_is_replaced_only_on_request() {
    let directory = TestDirectory::new();
    directory.initialize_cluster("--relays 0").await;
    let former_config = directory.read_file("node-1/config.toml");
    std::fs::remove_file(directory.get_path("recovery-key.json")).unwrap();
    (directory.assert_failure("report-log set", "--replace-recovery-key")).await;
    assert_eq!(directory.read_file("node-1/config.toml"), former_config);
    directory
        .run_command("report-log set --replace-recovery-key")
        .await;
    let config = directory.read_file("node-1/config.toml");
    assert_ne!(config, former_config);
    directory.run_command("report-log set").await;
    assert_eq!(directory.read_file("node-1/config.toml"), config);

    let former_key = directory.read_file("recovery-key.json");
    directory
        .run_command("report-log set --replace-recovery-key")
        .await;
    assert_ne!(directory.read_file("recovery-key.json"), former_key);
    let mut paths = list_files(&directory.get_path("")).into_iter();
    assert!(paths.any(|path| fs::read(path).unwrap() == former_key.as_bytes()));
}

#[tokio::test]
async fn close_leaves_no_share_ciphertext_or_key_in_a_directory() {
    let (cluster, store, set_reachable) = start_with_directory(SHORT_EPOCHS).await;
    check_close(&cluster, &*store, set_reachable).await;
}

#[tokio::test]
#[ignore = "needs SeaweedFS (weed) on PATH"]
async fn close_leaves_no_share_ciphertext_or_key_in_a_bucket() {
    let server_directory = tempfile::tempdir().unwrap();
    let (server, endpoint) = start_seaweedfs(server_directory.path());
    let mut s3 = create_bucket(server_directory.path(), &endpoint, "log").await;
    let versioned_s3 = create_bucket(server_directory.path(), &endpoint, "versioned").await;
    enable_versioning(&versioned_s3).await;
    let credentials_path = s3.credentials_path.display();
    let access = format!("--s3-endpoint {endpoint} --s3-credentials {credentials_path}");
    let options = format!("--report-log s3://log/eu {access}");
    let cluster = TestCluster::start(&format!("{SHORT_EPOCHS} {options}")).await;
    s3.prefix = "eu".into();
    let config = ReportLogConfig {
        directory: None,
        s3: Some(s3),
    };
    // A stopped server accepts connections, and never answers.
    let set_reachable = |is_reachable| {
        send_signal(
            server.id().unwrap(),
            if is_reachable { "CONT" } else { "STOP" },
        );
    };
    check_close(&cluster, &*config.open_store().unwrap(), set_reachable).await;

    let directory = &cluster.directory;
    directory.run_command("node add").await;
    let credentials = directory.read_file("node-4/report-log-credentials.toml");
    assert!(credentials.contains("test-secret"));
    let line = format!("init -d other {options}");
    directory.assert_failure(&line, "another cluster").await;
    let line = format!("init -d other --report-log s3://versioned {access}");
    directory.assert_failure(&line, "has versioning").await;
}

#[tokio::test]
async fn outage_raises_an_alert_and_delays_acknowledgements_until_the_store_returns() {
    let (cluster, store, set_reachable) = start_with_directory("").await;
    let fleet = Fleet::new(&cluster).await;
    set_reachable(false);
    let end_outage = async {
        cluster.wait_for_cause("report_log_failing", true).await;
        let url = &cluster.load_file().operator_urls[0];
        let read_outage = async || {
            let metrics = cluster.read_operator(url, "/metrics").await.unwrap();
            let mut lines = metrics.lines();
            let outage_s =
                lines.find_map(|line| line.strip_prefix("asterism_report_log_outage_seconds "));
            outage_s.unwrap().parse::<f64>().unwrap() > 0.0
        };
        wait_until_equal("the node measures the outage", read_outage, true).await;
        assert_eq!(fleet.count_reports(), 0);
        assert_eq!(read_objects(&*store, "epochs/0/log").await, []);
        set_reachable(true);
    };
    tokio::join!(fleet.report_once("a/b/c", 50), end_outage);
    cluster.wait_for_rows(0, &build_rows("a/b/c", 50, 50)).await;
    cluster.wait_for_cause("report_log_failing", false).await;
    assert_ne!(read_objects(&*store, "epochs/0/log").await, []);
}

#[tokio::test]
async fn cluster_without_a_log_raises_a_cause_until_it_is_set() {
    let mut cluster = TestCluster::new(TestDirectory::new());
    (cluster
        .directory
        .initialize_cluster("--epoch-length 8s --grace-period 2s"))
    .await;
    fs::remove_dir(cluster.directory.get_path("report-log")).unwrap();
    for name in TestCluster::NODE_NAMES {
        let path = format!("{name}/config.toml");
        let mut config: toml::Table = cluster.directory.read_file(&path).parse().unwrap();
        config.remove("report_log").unwrap();
        cluster.directory.write_file(&path, &config.to_string());
    }
    cluster.start_missing_processes().await;
    cluster.wait_for_cause("report_log_missing", true).await;

    cluster.directory.run_command("report-log set").await;
    (cluster
        .directory
        .assert_failure("report-log set elsewhere", "another report log"))
    .await;
    for name in TestCluster::NODE_NAMES {
        cluster.terminate_process(name).await;
        cluster.start_missing_processes().await;
    }
    cluster.wait_for_cause("report_log_missing", false).await;
    let fleet = Fleet::new(&cluster).await;
    let has_stream = async || {
        fleet.report_once("a/b/c", 1).await;
        let paths = list_files(&cluster.directory.get_path("report-log/epochs"));
        paths
            .iter()
            .any(|path| path.iter().any(|name| name == "log"))
    };
    wait_until_equal("a new epoch has a stream", has_stream, true).await;
}

#[tokio::test]
async fn directory_without_the_section_is_attached_only_to_the_log_of_its_recovery_key() {
    let mut cluster = TestCluster::new(TestDirectory::new());
    cluster.directory.initialize_cluster("").await;
    cluster.start_missing_processes().await;
    let snapshot_path = (cluster.directory).get_path("report-log/facts/00000000000000000001");
    let has_snapshot = async || snapshot_path.exists();
    wait_until_equal("the log has a snapshot", has_snapshot, true).await;
    let directory = &cluster.directory;
    for name in TestCluster::NODE_NAMES {
        let path = format!("{name}/config.toml");
        let mut config: toml::Table = directory.read_file(&path).parse().unwrap();
        config.remove("report_log").unwrap();
        (config["cluster"].as_table_mut().unwrap()).remove("recovery_public_key");
        directory.write_file(&path, &config.to_string());
    }
    let key_file = directory.read_file("recovery-key.json");
    fs::remove_file(directory.get_path("recovery-key.json")).unwrap();
    let command = format!(
        "report-log set {}",
        directory.get_path("report-log").display()
    );
    directory.assert_failure(&command, "another cluster").await;
    directory.write_file("recovery-key.json", &key_file);
    directory.run_command(&command).await;
}
