//! Floods of random shares and of huge rows, beside honest values.
//!
//! The ignored tests have the full sizes, and print the figures of `journal/retry-queue.md` and
//! `journal/row-spill.md`. Run one at a time, with `--release` or with `ASTERISM_BINARY`.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use asterism_protocol::{ClientSecret, Epoch, LayerSecrets, Metric, Tag, seal_report};
use serde_json::{Value, json};

use crate::harness::{
    METRIC_NAME, RawSender, Route, TestCluster, TestDirectory, build_random_report, create_header,
    list_files, wait_until_equal,
};

const RANDOM_BATCH_SIZE: usize = 250;
const WIDE_DEPTH: usize = 16;
const WIDE_VALUE_BYTES: usize = 1980;
const ROWS_PER_BATCH: usize = 6;

#[tokio::test(flavor = "multi_thread")]
async fn values_appear_beside_groups_of_random_shares() {
    for route in [Route::Direct, Route::Relays] {
        let flood = Flood::start(route, "").await;
        flood.fill_groups(25).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_beyond_the_memory_budget_survive_a_restart_and_a_snapshot() {
    for route in [Route::Direct, Route::Relays] {
        let mut flood = Flood::start(route, "--set cluster.memory_budget_mib=4").await;
        flood.publish_wide_rows(240).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_continuous_random_shares() {
    let mut flood = Flood::start(Route::Relays, "").await;
    flood.set_route(Route::Direct).await;
    flood.fill_groups(14_000).await;
    for route in [Route::Direct, Route::Relays] {
        flood.set_route(route).await;
        let build_batch = flood.create_random_batch_builder(14_000);
        let send_shares = async {
            let mut interval = tokio::time::interval(Duration::from_secs(1) / 12);
            for index in 0..12 * 28 {
                interval.tick().await;
                flood.sender.send_reports(&build_batch(index)).await;
            }
        };
        flood
            .run_phase("3,000 shares per second", send_shares)
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_one_more_random_share() {
    let mut flood = Flood::start(Route::Relays, "").await;
    flood.set_route(Route::Direct).await;
    // Short reports keep the three nodes within 15 GB of disk.
    flood.flooded_metric = flood.cluster.get_collector_config().await.metrics.remove(2);
    flood.fill_groups(60_000).await;
    flood
        .run_phase("first retries", flood.wait_for_retries())
        .await;
    flood.run_phase("idle", flood.wait_for_retries()).await;
    for route in [Route::Direct, Route::Relays] {
        flood.set_route(route).await;
        let send_shares = async {
            flood.send_random_shares(60_000, 1).await;
            flood.wait_for_retries().await;
        };
        flood.run_phase("one more share", send_shares).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_direct_wide_rows() {
    measure_wide_rows(Route::Direct).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_relayed_wide_rows() {
    measure_wide_rows(Route::Relays).await;
}

async fn measure_wide_rows(route: Route) {
    let options = "--set cluster.memory_budget_mib=256 --epoch-length 300s --grace-period 10s";
    let mut flood = Flood::start(route, options).await;
    flood.publish_wide_rows(66_000).await;
    let wait_for_deletion = async {
        for name in TestCluster::NODE_NAMES {
            let path = flood.cluster.directory.get_path(name).join("data/epochs/0");
            while !list_files(&path).is_empty() {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        }
    };
    flood.measure_phase("close", wait_for_deletion).await;
    flood
        .measure_phase("closed reads", flood.check_wide_rows(66_000))
        .await;
}

struct Flood {
    cluster: TestCluster,
    sender: Arc<RawSender>,
    metric: Metric,
    /// The metric of the random shares.
    flooded_metric: Metric,
    wide_metric: Metric,
}

impl Flood {
    async fn start(route: Route, options: &str) -> Self {
        let mut directory = TestDirectory::new();
        if let Some(binary) = std::env::var_os("ASTERISM_BINARY") {
            directory.binary = binary.into();
        }
        let attributes = (0..WIDE_DEPTH)
            .map(|index| format!("{{ name = 'a{index}', max_bytes = {WIDE_VALUE_BYTES} }},"));
        let metrics = format!(
            "{}[[metric]]\nname = 'wide'\nthreshold = 2\nattributes = [{}]\n\
             [[metric]]\nname = 'narrow'\nattributes = [{{ name = 'a', max_bytes = 1 }}]",
            directory.read_file("metrics.toml"),
            String::from_iter(attributes)
        );
        directory.write_file("metrics.toml", &metrics);
        let relay_count = if route == Route::Relays { 3 } else { 0 };
        directory
            .initialize_cluster(&format!(
                "--minimum-threshold 2 --relays {relay_count} {options}"
            ))
            .await;
        let mut cluster = TestCluster::new(directory);
        cluster.start_missing_processes().await;
        let metrics = cluster.get_collector_config().await.metrics;
        let [metric, wide_metric, _]: [Metric; 3] = metrics.try_into().unwrap();
        Self {
            sender: RawSender::new(&cluster, route).await,
            cluster,
            flooded_metric: metric.clone(),
            metric,
            wide_metric,
        }
    }

    async fn set_route(&mut self, route: Route) {
        println!("route: {route:?}");
        self.sender = RawSender::new(&self.cluster, route).await;
    }

    async fn fill_groups(&self, group_count: usize) {
        self.run_phase("fill", self.send_random_shares(group_count, 540))
            .await;
    }

    /// Adds `share_count` shares to each group, and waits until they are stored.
    async fn send_random_shares(&self, group_count: usize, share_count: usize) {
        let report_count = group_count * share_count;
        let expected_count = self.read_count("/reports/accepted").await + report_count;
        let build_batch = self.create_random_batch_builder(group_count);
        self.sender
            .send_batches(report_count / RANDOM_BATCH_SIZE, build_batch)
            .await;
        self.wait_for_count("/reports/accepted", expected_count)
            .await;
    }

    fn create_random_batch_builder(
        &self,
        group_count: usize,
    ) -> impl Fn(usize) -> Vec<Vec<u8>> + Clone + use<> {
        let metric = self.flooded_metric.clone();
        move |batch_index| {
            let indexes = (batch_index * RANDOM_BATCH_SIZE..).take(RANDOM_BATCH_SIZE);
            let tags = indexes.map(|index| Tag(((1 + index % group_count) as u128).to_le_bytes()));
            tags.map(|tag| build_random_report(&metric, Epoch::new(0), tag))
                .collect()
        }
    }

    /// Waits until the honest values alone explain the rate of failed recoveries.
    async fn wait_for_retries(&self) {
        loop {
            let initial_count = self.count_failed_recoveries().await;
            tokio::time::sleep(Duration::from_secs(10)).await;
            if self.count_failed_recoveries().await < initial_count + 100 {
                return;
            }
        }
    }

    async fn publish_wide_rows(&mut self, row_count: usize) {
        let metric = self.wide_metric.clone();
        let build_batch = move |batch_index| {
            let numbers = (batch_index * ROWS_PER_BATCH..).take(ROWS_PER_BATCH);
            // The factor is prime, so this permutes the rows.
            let rows = numbers.map(|number| build_wide_values(number * 7919 % row_count));
            rows.flat_map(|values| seal_reports(&metric, &values, 2))
                .collect()
        };
        let send_rows = async {
            self.sender
                .send_batches(row_count / ROWS_PER_BATCH, build_batch)
                .await;
            self.wait_for_count("/reports/counted", 2 * row_count).await;
            self.wait_for_count("/row_count", row_count).await;
        };
        self.run_phase("publish", send_rows).await;
        self.run_phase("reads", self.check_wide_rows(row_count))
            .await;

        self.cluster.kill_processes(&TestCluster::NODE_NAMES).await;
        std::fs::remove_dir_all(self.cluster.directory.get_path("node-3/data")).unwrap();
        self.cluster.start_missing_processes().await;
        let read_and_rebuild = async {
            self.check_wide_rows(row_count).await;
            self.cluster
                .wait_for_field("/v1/status", "/epochs/0/tolerated_failure_count", 1)
                .await;
        };
        self.run_phase("restart and snapshot", read_and_rebuild)
            .await;
    }

    /// Compares the export of the deepest rows with the input, and reads them in the other ways.
    async fn check_wide_rows(&self, row_count: usize) {
        let (file, client) = (self.cluster.load_file(), self.cluster.create_http_client());
        let send_request = async |path: &str| {
            let url = format!("{}/v1/epochs/0/metrics/wide/{path}", file.operator_urls[0]);
            let response = client
                .get(url)
                .bearer_auth(&file.operator_token)
                .send()
                .await;
            response.unwrap().error_for_status()
        };
        let count_matching_rows = async || {
            let mut response = send_request("export?format=jsonl&depth=16").await.ok()?;
            let (mut unread, mut match_count) = (Vec::new(), 0);
            while let Some(chunk) = response.chunk().await.ok()? {
                unread.extend_from_slice(&chunk);
                while let Some(end) = memchr::memchr(b'\n', &unread) {
                    let row: Value = serde_json::from_slice(&unread[..end]).unwrap();
                    let expected = json!([build_wide_values(match_count), 2, 2]);
                    match_count += usize::from(
                        json!([row["values"], row["clients"], row["reports"]]) == expected,
                    );
                    unread.drain(..=end);
                }
            }
            Some(match_count)
        };
        wait_until_equal("matching rows", count_matching_rows, Some(row_count)).await;
        for path in ["export?format=parquet", "breakdown?attribute=a15"] {
            let mut response = send_request(path).await.unwrap();
            while response.chunk().await.unwrap().is_some() {}
        }
    }

    /// Runs `flood` while honest values are sent. Every second one has three invalid shares.
    async fn run_phase(&self, name: &str, flood: impl Future<Output = ()>) {
        let is_finished = Cell::new(false);
        let send_values = async {
            let (mut refusal_count, mut lags) = (0, [Vec::new(), Vec::new()]);
            loop {
                // The last values follow the whole flood.
                let is_last = is_finished.get();
                for (lags, invalid_count) in lags.iter_mut().zip([0, 3]) {
                    let start = Instant::now();
                    refusal_count += self.publish_value(invalid_count).await;
                    lags.push(start.elapsed());
                    tokio::time::sleep_until((start + Duration::from_millis(500)).into()).await;
                }
                if is_last {
                    break;
                }
            }
            let summaries = lags.map(|mut lags| {
                lags.sort();
                format!(
                    "{} values, median {:.2?}, maximum {:.2?}",
                    lags.len(),
                    lags[lags.len() / 2],
                    lags[lags.len() - 1]
                )
            });
            println!(
                "  {refusal_count} refusals; {}",
                summaries.join("; with invalid shares: ")
            );
        };
        tokio::join!(send_values, async {
            self.measure_phase(name, flood).await;
            is_finished.set(true);
        });
    }

    /// Sends a new value, waits until it is published, and returns the number of refusals.
    async fn publish_value(&self, invalid_count: usize) -> usize {
        let values = [rand::random::<u64>().to_string(), "a".into(), "b".into()];
        let tag = derive_layers(&self.metric, &values)[0].tag();
        let mut reports = Vec::from_iter(
            (0..invalid_count).map(|_| build_random_report(&self.metric, Epoch::new(0), tag)),
        );
        reports.extend(seal_reports(&self.metric, &values, 50 + invalid_count));
        let refusal_count = self.sender.send_reports(&reports).await;
        let path = format!(
            "/v1/epochs/0/metrics/{METRIC_NAME}/values?prefix={}&prefix=a",
            values[0]
        );
        self.cluster
            .wait_for_field(&path, "/values/0/clients", 50 + invalid_count)
            .await;
        refusal_count
    }

    async fn measure_phase(&self, name: &str, phase: impl Future<Output = ()>) {
        let (start, initial_usages) = (Instant::now(), self.read_usages());
        phase.await;
        print!("{name}: {:.1?}", start.elapsed());
        for ((cpu_ms, peak_mib), (initial_ms, _)) in
            self.read_usages().into_iter().zip(initial_usages)
        {
            print!(
                "; {} ms of CPU, peak RSS {peak_mib} MiB",
                cpu_ms - initial_ms
            );
        }
        println!(
            "; {} failed recoveries",
            self.count_failed_recoveries().await
        );
    }

    /// Returns the CPU time in milliseconds and the peak RSS in MiB of each node.
    fn read_usages(&self) -> [(u64, u64); 3] {
        let parse_field = |text: &str, index| -> u64 {
            text.split_whitespace().nth(index).unwrap().parse().unwrap()
        };
        TestCluster::NODE_NAMES.map(|name| {
            let [stat, status] =
                ["stat", "status"].map(|file_name| self.cluster.read_process_file(name, file_name));
            let peak_kib = parse_field(status.split_once("VmHWM:").unwrap().1, 0);
            (
                10 * (parse_field(&stat, 13) + parse_field(&stat, 14)),
                peak_kib >> 10,
            )
        })
    }

    async fn count_failed_recoveries(&self) -> usize {
        let url = format!("{}/metrics", self.cluster.load_file().operator_urls[0]);
        let response = self
            .cluster
            .create_http_client()
            .get(url)
            .bearer_auth(self.cluster.load_file().operator_token)
            .send()
            .await;
        let text = response.unwrap().text().await.unwrap();
        let mut lines = text
            .lines()
            .filter(|line| line.starts_with(r#"asterism_epoch_failed_recoveries{epoch="0"}"#));
        lines
            .next()
            .map_or(0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
    }

    async fn read_count(&self, pointer: &str) -> usize {
        let count = self.cluster.get_field("/v1/epochs/0", pointer).await;
        count.as_u64().unwrap_or(0) as usize
    }

    /// Waits until the count at `pointer` reaches `min_count`, for as long as it grows.
    async fn wait_for_count(&self, pointer: &str, min_count: usize) {
        while let count = self.read_count(pointer).await
            && count < min_count
        {
            let has_grown = async || self.read_count(pointer).await > count;
            wait_until_equal(&format!("growth of {pointer}"), has_grown, true).await;
        }
    }
}

fn build_wide_values(number: usize) -> Vec<String> {
    let mut values = vec!["v".repeat(WIDE_VALUE_BYTES); WIDE_DEPTH];
    values[WIDE_DEPTH - 1].replace_range(WIDE_VALUE_BYTES - 8.., &format!("{number:08}"));
    values
}

/// Returns the reports of `client_count` new clients.
fn seal_reports(metric: &Metric, values: &[String], client_count: usize) -> Vec<Vec<u8>> {
    let layers = derive_layers(metric, values);
    let seal_one = |_| {
        let (secret, mut report) = (ClientSecret::new(&rand::random()), Vec::new());
        let shares = layers
            .iter()
            .map(|layer| (layer, layer.compute_share(&secret)));
        seal_report(&create_header(metric, Epoch::new(0)), shares, &mut report);
        report
    };
    (0..client_count).map(seal_one).collect()
}

/// The randomness is constant. Tags still differ, because they commit to the values.
fn derive_layers(metric: &Metric, values: &[String]) -> Vec<LayerSecrets> {
    let mut parent_tag = Tag::ROOT;
    let derive_layer = |(index, value): (_, &String)| {
        let layer = LayerSecrets::derive(
            metric,
            Epoch::new(0),
            index,
            parent_tag,
            value,
            &[index as u8; 64],
        )
        .unwrap();
        parent_tag = layer.tag();
        layer
    };
    values.iter().enumerate().map(derive_layer).collect()
}
