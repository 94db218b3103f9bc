//! Publishes a large result on a running cluster, and times `values` and `export` on it.
//!
//! ```text
//! cargo run --release -p asterism-query --example large_results -- DIRECTORY [--epoch EPOCH]
//! ```
//!
//! The cluster needs a `minimum_threshold` of 2, so that two reports publish a row. A hash replaces
//! the randomness service, which the cluster cannot detect. Row counts are checked.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use asterism_protocol::{
    Attribute, ClientSecret, Epoch, Header, LayerSecrets, Metric, Slot, Tag, append_to_batch,
    build_oprf_input, decode_statuses, seal_report,
};
use asterism_query::documents::{EpochDocument, MetricList, ValuesPage};
use aws_lc_rs::digest::{SHA512, digest};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::file::reader::{FileReader, SerializedFileReader};
use reqwest::{Client, Method, RequestBuilder};
use serde::Deserialize;

const ATTRIBUTE_NAMES: [&str; 6] = ["site", "page", "locale", "platform", "channel", "version"];
const THRESHOLD: usize = 2;
/// Half of the pages belong to one site, and the other half to this many.
const SMALL_SITE_COUNT: usize = 1000;
const BATCH_PAGE_COUNT: usize = 500;

#[derive(Parser)]
struct Arguments {
    /// The directory that `asterism init` wrote.
    directory: PathBuf,
    /// Times the rows that an earlier run published in this epoch.
    #[arg(long)]
    epoch: Option<u32>,
    /// A multiple of 2,000. Each page has five rows.
    #[arg(long, default_value_t = 2_000_000)]
    page_count: usize,
}

#[derive(Deserialize)]
struct Cluster {
    collector_urls: Vec<String>,
    operator_urls: Vec<String>,
    operator_token: String,
    #[serde(skip)]
    client: Client,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments {
        directory,
        epoch,
        page_count,
    } = Arguments::parse();
    let cluster: Cluster = serde_json::from_slice(&std::fs::read(directory.join("cluster.json"))?)?;
    let row_count = 1 + SMALL_SITE_COUNT + page_count * (ATTRIBUTE_NAMES.len() - 1);
    let epoch = match epoch {
        Some(epoch) => Epoch::new(epoch),
        None => publish_rows(&cluster, page_count, row_count).await?,
    };
    println!(
        "epoch {epoch} is {:?}, {row_count} rows",
        cluster.get_epoch(epoch).await?.summary.state
    );
    let path = format!("epochs/{epoch}/metrics/large_results");
    let large_count = page_count / 2;
    for (route, request_count, expected_count) in [
        (
            "values?prefix=site-{}",
            1000,
            large_count / SMALL_SITE_COUNT,
        ),
        ("values?prefix=large", 200, large_count),
        (
            "values?prefix=large&limit=10000&cursor={cursor}",
            100,
            large_count,
        ),
        ("values?prefix=large&search=PAGE-{}77", 100, large_count),
        ("breakdown?attribute=version", 5, 11),
        ("breakdown?attribute=version&filter=locale=locale-3", 5, 1),
        (
            "breakdown?attribute=locale&filter=platform=platform-3&filter=channel=channel-3&filter=version=version-3",
            5,
            1,
        ),
    ] {
        time_values(&cluster, &path, route, request_count, expected_count).await?;
    }
    for format in ["jsonl", "csv", "parquet"] {
        time_export(&cluster, &path, format, row_count).await?;
    }
    Ok(())
}

async fn time_values(
    cluster: &Cluster,
    path: &str,
    route: &str,
    request_count: usize,
    expected_count: usize,
) -> Result<()> {
    let (mut durations, mut cursor) = (Vec::new(), String::new());
    for index in 0..request_count {
        let start = Instant::now();
        let path = format!("{path}/{route}")
            .replace("{}", &index.to_string())
            .replace("{cursor}", &cursor);
        let page: ValuesPage = cluster.send_get(&path).await?.json().await?;
        durations.push(start.elapsed());
        cursor = page.next_cursor.unwrap_or_default();
        let value_count = page.value_count as usize;
        ensure!(
            value_count == expected_count,
            "{path} has {value_count} values, expected {expected_count}"
        );
    }
    let first = durations[0];
    durations.sort();
    let (median, p99) = (
        durations[request_count / 2],
        durations[request_count * 99 / 100],
    );
    println!(
        "{route}: {expected_count} values, first {first:.1?}, median {median:.1?}, p99 {p99:.1?}"
    );
    Ok(())
}

async fn time_export(
    cluster: &Cluster,
    path: &str,
    format: &str,
    expected_count: usize,
) -> Result<()> {
    let start = Instant::now();
    let mut response = cluster
        .send_get(&format!("{path}/export?format={format}"))
        .await?;
    let (mut size_bytes, mut line_count, mut parquet) = (0, 0, Vec::new());
    while let Some(chunk) = response.chunk().await? {
        size_bytes += chunk.len();
        match format {
            "parquet" => parquet.extend_from_slice(&chunk),
            _ => line_count += chunk.iter().filter(|&&byte| byte == b'\n').count(),
        }
    }
    let rate = expected_count as f64 / start.elapsed().as_secs_f64();
    let row_count = match format {
        "parquet" => {
            let reader = SerializedFileReader::new(bytes::Bytes::from(parquet))?;
            reader.metadata().file_metadata().num_rows() as usize
        }
        "csv" => line_count - 1,
        _ => line_count,
    };
    ensure!(
        row_count == expected_count,
        "{format} has {row_count} rows, expected {expected_count}"
    );
    println!(
        "export {format}: {rate:.0} rows/s, {} MiB",
        size_bytes >> 20
    );
    Ok(())
}

async fn publish_rows(cluster: &Cluster, page_count: usize, row_count: usize) -> Result<Epoch> {
    let attributes = ATTRIBUTE_NAMES.map(|name| Attribute::new(name, 16));
    let metric = Metric::new("large_results", THRESHOLD as u16, attributes.into())?;
    let metrics = MetricList {
        metrics: vec![metric.clone()],
        ..Default::default()
    };
    let response = cluster
        .build_request(Method::POST, "metrics")
        .json(&metrics)
        .send()
        .await?;
    ensure!(response.status().is_success(), "{}", response.text().await?);
    let epoch = cluster.get_epoch("current").await?.summary.epoch;
    println!("publishing {row_count} rows");
    let submit_batch = async |batch_index: usize| {
        let metric = metric.clone();
        let batch = tokio::task::spawn_blocking(move || seal_batch(&metric, epoch, batch_index));
        cluster
            .submit_batch(batch_index, batch.await??.into())
            .await
    };
    stream::iter(0..page_count / BATCH_PAGE_COUNT)
        .map(Ok)
        .try_for_each_concurrent(3, submit_batch)
        .await?;
    while cluster.get_epoch(epoch).await?.row_count < row_count as u64 {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Ok(epoch)
}

fn seal_batch(metric: &Metric, epoch: Epoch, batch_index: usize) -> Result<Vec<u8>> {
    let mut batch = Vec::new();
    for page_index in (batch_index * BATCH_PAGE_COUNT..).take(BATCH_PAGE_COUNT) {
        let site = match page_index % 2 {
            0 => "large".to_owned(),
            _ => format!("site-{}", page_index / 2 % SMALL_SITE_COUNT),
        };
        let mut values = vec![site, format!("page-{page_index}")];
        values.extend(
            ATTRIBUTE_NAMES[2..]
                .iter()
                .map(|name| format!("{name}-{}", page_index % 11)),
        );
        let mut layers: Vec<LayerSecrets> = Vec::new();
        for (index, value) in values.iter().enumerate() {
            let randomness = digest(
                &SHA512,
                &build_oprf_input(metric, epoch, &values[..=index])?,
            );
            let randomness = randomness.as_ref().try_into()?;
            let parent_tag = layers.last().map_or(Tag::ROOT, LayerSecrets::tag);
            layers.push(LayerSecrets::derive(
                metric, epoch, index, parent_tag, value, randomness,
            )?);
        }
        // Unequal counts keep the sort from finding its input already in order.
        let extra_count = layers[1].tag().0[0].trailing_zeros() as usize / 2;
        for _ in 0..THRESHOLD + extra_count {
            let secret = ClientSecret::new(&rand::random());
            let header = Header {
                metric_id: metric.id(),
                epoch,
                slot: Slot(0),
                nonce: rand::random(),
            };
            let mut report = Vec::new();
            seal_report(
                &header,
                layers
                    .iter()
                    .map(|layer| (layer, layer.compute_share(&secret))),
                &mut report,
            );
            append_to_batch(&mut batch, &report);
        }
    }
    Ok(batch)
}

impl Cluster {
    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}/v1/{path}", self.operator_urls[0]);
        self.client
            .request(method, url)
            .bearer_auth(&self.operator_token)
    }

    async fn send_get(&self, path: &str) -> Result<reqwest::Response> {
        let response = self.build_request(Method::GET, path).send().await?;
        ensure!(
            response.status().is_success(),
            "{path}: {}",
            response.text().await?
        );
        Ok(response)
    }

    async fn get_epoch(&self, epoch: impl std::fmt::Display) -> Result<EpochDocument> {
        Ok(self
            .send_get(&format!("epochs/{epoch}"))
            .await?
            .json()
            .await?)
    }

    /// Retries under backpressure, and until the collector knows the metric.
    async fn submit_batch(&self, batch_index: usize, batch: bytes::Bytes) -> Result<()> {
        let url = format!(
            "{}/v1/reports/batch",
            self.collector_urls[batch_index % self.collector_urls.len()]
        );
        for _ in 0..600 {
            let response = self.client.post(&url).body(batch.clone()).send().await?;
            if response.status().is_success() {
                let body = response.bytes().await?;
                if decode_statuses(&body, body.len() / 2)?
                    .iter()
                    .all(|status| status.code() == 204)
                {
                    return Ok(());
                }
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        anyhow::bail!("{url} refused a batch for two minutes")
    }
}
