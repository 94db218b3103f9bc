//! A running cluster, observed only through its documented HTTP interface.

use std::collections::BTreeMap;
use std::fs::File;
use std::process::Stdio;

use asterism_deployment::{ClusterFile, ListenerKind};
use asterism_protocol::CollectorConfigDocument;
use asterism_simulator::{WorkloadKind, get_reference_metrics};
use serde_json::Value;
use tokio::process::Child;
use tokio::time::timeout;

use super::{METRIC_NAME, TIMEOUT, TestDirectory, send_signal, wait_until_equal};

/// The clients and reports of each row, by its values joined with slashes.
pub type Rows = BTreeMap<String, (u64, u64)>;

/// Returns the rows of `path` and of each of its prefixes, all with the same counts.
pub fn build_rows(path: &str, client_count: u64, report_count: u64) -> Rows {
    let prefixes = path
        .match_indices('/')
        .map(|(index, _)| &path[..index])
        .chain([path]);
    prefixes
        .map(|prefix| (prefix.to_owned(), (client_count, report_count)))
        .collect()
}

/// Three nodes, two randomness replicas and three relays, unless a test changes that.
pub struct TestCluster {
    processes: BTreeMap<String, Child>,
    pub directory: TestDirectory,
}

impl TestCluster {
    pub const NODE_NAMES: [&str; 3] = ["node-1", "node-2", "node-3"];

    pub fn new(directory: TestDirectory) -> Self {
        Self {
            processes: BTreeMap::new(),
            directory,
        }
    }

    /// Runs `init` with `options`, starts every process, and waits until all are healthy.
    pub async fn start(options: &str) -> Self {
        Self::start_in_directory(TestDirectory::new(), options).await
    }

    /// Like [`Self::start`], with the metrics that `simulate` reports.
    pub async fn start_with_reference_metrics(options: &str) -> Self {
        Self::start_with_workload(WorkloadKind::Girasol, options).await
    }

    /// Like [`Self::start_with_reference_metrics`], and also registers those of `workload`.
    pub async fn start_with_workload(workload: WorkloadKind, options: &str) -> Self {
        let (directory, mut metrics) = (TestDirectory::new(), get_reference_metrics());
        if !metrics.contains(&workload.get_metrics()[0]) {
            metrics.extend(workload.get_metrics());
        }
        let metrics = toml::to_string(&BTreeMap::from([("metric", metrics)])).unwrap();
        directory.write_file("metrics.toml", &metrics);
        Self::start_in_directory(directory, options).await
    }

    /// Like [`Self::start`], and also registers the metric in the TOML text `definition`.
    pub async fn start_with_metric(options: &str, definition: &str) -> Self {
        let directory = TestDirectory::new();
        directory.write_file(
            "metrics.toml",
            &(directory.read_file("metrics.toml") + definition),
        );
        Self::start_in_directory(directory, options).await
    }

    async fn start_in_directory(directory: TestDirectory, options: &str) -> Self {
        let mut cluster = Self::new(directory);
        cluster.directory.initialize_cluster(options).await;
        cluster.start_missing_processes().await;
        cluster
    }

    /// Starts each configured process that is not running, and waits until all are healthy.
    pub async fn start_missing_processes(&mut self) {
        for entry in self.directory.get_path("").read_dir().unwrap().flatten() {
            let name = entry.file_name().into_string().unwrap();
            if entry.path().join("config.toml").exists() && !self.processes.contains_key(&name) {
                self.start_process(&name);
            }
        }
        self.wait_until_healthy().await;
    }

    pub fn start_process(&mut self, name: &str) {
        let log_path = self.directory.get_path(name).join("serve.log");
        let log = File::options()
            .create(true)
            .append(true)
            .open(log_path)
            .unwrap();
        let line = format!("serve --config {name}/config.toml --stop-on-stdin-close");
        let child = self
            .directory
            .build_command(&line)
            .stdin(Stdio::piped())
            .stderr(log)
            .spawn();
        self.processes.insert(name.to_owned(), child.unwrap());
    }

    pub fn get_process_id(&self, name: &str) -> u32 {
        self.processes[name].id().unwrap()
    }

    #[cfg(target_os = "linux")]
    pub fn read_process_file(&self, process_name: &str, file_name: &str) -> String {
        let process_id = self.get_process_id(process_name);
        std::fs::read_to_string(format!("/proc/{process_id}/{file_name}")).unwrap()
    }

    /// Sends SIGKILL to all of `names` at once.
    pub async fn kill_processes(&mut self, names: &[&str]) {
        for name in names {
            self.processes.get_mut(*name).unwrap().start_kill().unwrap();
        }
        for name in names {
            self.processes.remove(*name).unwrap().wait().await.unwrap();
        }
    }

    /// Sends SIGTERM, and checks that the process exits successfully.
    pub async fn terminate_process(&mut self, name: &str) {
        let mut child = self.processes.remove(name).unwrap();
        let _open_stdin = child.stdin.take();
        send_signal(child.id().unwrap(), "TERM");
        let status = timeout(TIMEOUT, child.wait()).await.unwrap().unwrap();
        assert!(status.success(), "{name}: {status}");
    }

    pub async fn terminate_all_processes(&mut self) {
        for name in Vec::from_iter(self.processes.keys().rev().cloned()) {
            self.terminate_process(&name).await;
        }
    }

    pub async fn wait_for_cause(&self, code: &str, is_expected: bool) {
        let has_cause = async || {
            let causes = self.get_field("/v1/status", "/health/causes").await;
            Some((causes.as_array()?.iter()).any(|cause| cause["code"] == code))
        };
        wait_until_equal(code, has_cause, Some(is_expected)).await;
    }

    pub fn load_file(&self) -> ClusterFile {
        ClusterFile::load(&self.directory.get_path("")).unwrap()
    }

    pub fn list_urls(&self) -> Vec<String> {
        let file = self.load_file();
        ListenerKind::ALL.map(|kind| file.get_urls(kind)).concat()
    }

    /// Returns a client that trusts the CAs of all parties.
    pub fn create_http_client(&self) -> reqwest::Client {
        let file = self.load_file();
        let bundles = [
            file.ca_certificate,
            file.randomness_ca_certificate,
            file.relay_ca_certificate,
        ];
        let pem: String = bundles.into_iter().flatten().collect();
        reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only(reqwest::Certificate::from_pem_bundle(pem.as_bytes()).unwrap())
            .timeout(TIMEOUT)
            .build()
            .unwrap()
    }

    /// Returns the status of a GET request, or `None` without a response.
    pub async fn get_status_code(&self, url: &str, token: &str) -> Option<u16> {
        let response = self
            .create_http_client()
            .get(url)
            .bearer_auth(token)
            .send()
            .await;
        Some(response.ok()?.status().as_u16())
    }

    pub async fn wait_until_healthy(&self) {
        for url in self.list_urls() {
            let url = format!("{url}/healthz");
            wait_until_equal(
                &url,
                async || self.get_status_code(&url, "").await,
                Some(200),
            )
            .await;
        }
    }

    pub async fn get_collector_config(&self) -> CollectorConfigDocument {
        let url = format!("{}/v1/config", self.load_file().collector_urls[0]);
        self.create_http_client()
            .get(url)
            .send()
            .await
            .unwrap()
            .json()
            .await
            .unwrap()
    }

    /// Sends `report` until its status is not 503, and returns that status.
    pub async fn post_report(&self, collector_url: &str, report: &[u8]) -> u16 {
        let mut status = 0;
        let send_report = async || {
            let request = self
                .create_http_client()
                .post(format!("{collector_url}/v1/reports"));
            status = request
                .body(report.to_vec())
                .send()
                .await
                .unwrap()
                .status()
                .as_u16();
            status != 503
        };
        wait_until_equal("availability of the collector", send_report, true).await;
        status
    }

    /// Waits until the JSON `pointer` in the document at `path` is `expected` on the first node.
    pub async fn wait_for_field(&self, path: &str, pointer: &str, expected: impl Into<Value>) {
        wait_until_equal(
            &format!("{pointer} of {path}"),
            async || self.get_field(path, pointer).await,
            expected.into(),
        )
        .await;
    }

    /// Returns null if the field or the document is unavailable.
    pub async fn get_field(&self, path: &str, pointer: &str) -> Value {
        let body = self
            .read_operator(&self.load_file().operator_urls[0], path)
            .await;
        let document: Value = body
            .map(|body| serde_json::from_str(&body).unwrap())
            .unwrap_or_default();
        document.pointer(pointer).cloned().unwrap_or_default()
    }

    /// Returns the pointer to `field` of `epoch` in the status. A cluster that starts slowly has no epoch 0.
    pub async fn find_epoch_pointer(&self, epoch: u32, field: &str) -> String {
        let mut index = None;
        let is_listed = async || {
            let entries = self.get_field("/v1/status", "/epochs").await;
            let mut entries = entries.as_array().into_iter().flatten();
            index = entries.position(|entry| entry["epoch"] == epoch);
            index.is_some()
        };
        wait_until_equal("presence of the epoch in the status", is_listed, true).await;
        format!("/epochs/{}/{field}", index.unwrap())
    }

    /// Waits until every node exports exactly `expected`.
    pub async fn wait_for_rows(&self, epoch: u32, expected: &Rows) {
        for url in self.load_file().operator_urls {
            wait_until_equal(
                &format!("export of {url}"),
                async || self.export_rows(&url, epoch).await,
                Some(expected.clone()),
            )
            .await;
        }
    }

    pub async fn export_rows(&self, url: &str, epoch: u32) -> Option<Rows> {
        let path = format!("/v1/epochs/{epoch}/metrics/{METRIC_NAME}/export?format=jsonl");
        let parse_row = |line| {
            let row: Value = serde_json::from_str(line).unwrap();
            let values: Vec<String> = serde_json::from_value(row["values"].clone()).unwrap();
            (
                values.join("/"),
                (
                    row["clients"].as_u64().unwrap(),
                    row["reports"].as_u64().unwrap(),
                ),
            )
        };
        let body = self.read_operator(url, &path).await?;
        Some(body.lines().map(parse_row).collect())
    }

    pub async fn read_operator(&self, url: &str, path: &str) -> Option<String> {
        let request = self.create_http_client().get(format!("{url}{path}"));
        let response = request
            .bearer_auth(self.load_file().operator_token)
            .send()
            .await
            .ok()?;
        response.error_for_status().ok()?.text().await.ok()
    }

    /// Waits until just after the start of an epoch, so that a test has all of it, and returns it.
    pub async fn wait_for_new_epoch(&self) -> u32 {
        let schedule = self.get_collector_config().await.schedule();
        let epoch = schedule.epoch_at(super::read_unix_ms() + schedule.length_s * 1000 - 500);
        let start_ms = schedule.start_ms(epoch) + 500;
        wait_until_equal(
            "start of the epoch",
            async || super::read_unix_ms() >= start_ms,
            true,
        )
        .await;
        epoch.number()
    }
}
