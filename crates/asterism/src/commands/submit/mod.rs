//! `submit`: sends the rows of a CSV file as the reports of separate clients.

mod rows;
mod transport;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use asterism_client::{BulkSubmitter, ClientConfig, FileStore};
use asterism_deployment::ClusterFile;
use asterism_protocol::Metric;
use clap::Args;

use self::rows::Rows;
use self::transport::ClusterTransport;
use super::DirectoryArgument;
use crate::input::parse_delimiter;
use crate::operator_client::OperatorClient;
use crate::setup::layout;
use crate::terminal::{create_progress_bar, format_list, print_line};

/// Bounds the sealed reports that are in memory at once.
const CHUNK_SIZE_BYTES: usize = 64 << 20;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    /// Name of a registered metric.
    #[arg(long, value_name = "NAME", required_unless_present = "erase")]
    metric: Option<String>,
    /// CSV file with the column client_id and one column per attribute.
    #[arg(required_unless_present = "erase")]
    file: Option<PathBuf>,
    /// Field delimiter [default: detected among comma, semicolon, tab and |]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// Validate the file and print its rows as they would be sent.
    #[arg(long)]
    dry_run: bool,
    /// Erase the clients' secrets and unsent reports. Submission resumes in the next epoch.
    #[arg(long, conflicts_with_all = ["metric", "file", "delimiter", "dry_run"])]
    erase: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let directory = &arguments.cluster.directory;
    let client = OperatorClient::load(directory)?;
    let Some((metric_name, path)) = arguments.metric.zip(arguments.file) else {
        BulkSubmitter::erase_store(open_store(directory)?)?;
        return print_line("The clients' secrets and unsent reports were erased.");
    };
    let metric = client.find_metric(&metric_name).await?;
    // A report cannot be withdrawn, so the whole file is validated before the first is sent.
    let rows = Rows::read_file(&path, arguments.delimiter, &metric)?;
    if arguments.dry_run {
        return (0..rows.len()).try_for_each(|index| {
            let measurement = rows.get_measurement(index);
            let values = metric.encode_values(&measurement.values)?;
            print_line(serde_json::Value::from_iter(
                [measurement.client_id].into_iter().chain(values),
            ))
        });
    }
    let mut submitter = create_submitter(directory, &client, &metric).await?;
    if let Some(error) = submitter.resumption_error() {
        eprintln!("Reports of an interrupted run were dropped: {error}");
    }
    let delivered_count = submitter.begin_import(rows.iterate_fields().chain([metric.name()]));
    if delivered_count > 0 {
        print_line(format_args!(
            "The {delivered_count} reports of an interrupted run with this file were acknowledged."
        ))?;
    }
    let remaining_count = rows.len() - delivered_count;
    if remaining_count == 0 {
        return Ok(submitter.finish_import()?);
    }
    let bar = create_progress_bar(remaining_count as u64, "reports");
    let chunk_row_count = CHUNK_SIZE_BYTES / metric.report_size_bytes();
    let mut epochs = BTreeSet::new();
    for start_index in (delivered_count..rows.len()).step_by(chunk_row_count) {
        let indexes = (start_index..rows.len()).take(chunk_row_count);
        let chunk: Vec<_> = indexes.map(|index| rows.get_measurement(index)).collect();
        let result = submitter.submit(metric.name(), &chunk).await;
        epochs.insert(result.with_context(|| {
            format!("the first {start_index} rows were acknowledged; repeat the command to resume")
        })?);
        bar.inc(chunk.len() as u64);
    }
    drop(bar);
    submitter.finish_import()?;
    let excluded_count = submitter.excluded_count();
    if excluded_count > 0 {
        let mode = metric.mode().as_str();
        print_line(format_args!(
            "{excluded_count} rows were left out, because the metric's mode is {mode}."
        ))?;
    }
    print_line(format_args!(
        "{} reports of {} were acknowledged in epoch {}.",
        remaining_count - excluded_count,
        metric.name(),
        format_list(epochs)
    ))
}

async fn create_submitter(
    directory: &Path,
    client: &OperatorClient,
    metric: &Metric,
) -> Result<BulkSubmitter> {
    let settings = client.get_status().await?.settings;
    let file = ClusterFile::load(directory)?;
    let transport = ClusterTransport::new(&file)?;
    let mut config = ClientConfig::new(
        file.collector_urls,
        file.randomness_urls,
        settings.schedule,
        vec![metric.clone()],
    );
    config.minimum_threshold = settings.minimum_threshold;
    let store = open_store(directory)?;
    Ok(BulkSubmitter::connect(config, Arc::new(transport), store).await?)
}

fn open_store(directory: &Path) -> Result<FileStore> {
    Ok(FileStore::open(directory.join(layout::SUBMIT_DIRECTORY))?)
}
