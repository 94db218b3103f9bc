//! `submit`: sends the rows of a CSV file as the reports of separate clients.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use asterism_client::{BulkSubmitter, ClientConfig, FileStore, HttpTransport, Measurement};
use asterism_protocol::Metric;
use asterism_simulator::ClusterFile;
use clap::Args;
use csv::StringRecord;

use super::DirectoryArgument;
use crate::input::{CsvFile, parse_delimiter};
use crate::operator_client::OperatorClient;
use crate::setup::layout;
use crate::terminal::{create_progress_bar, create_spinner, format_list, print_line};

const CLIENT_ID_COLUMN: &str = "client_id";
/// A spreadsheet's summary row would otherwise count as a client.
const SUMMARY_LABELS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "sum"];
/// Bounds the sealed reports that are in memory at once.
const CHUNK_SIZE_BYTES: usize = 64 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    /// Name of a registered metric.
    #[arg(long, value_name = "NAME")]
    metric: String,
    /// CSV file with the column client_id and one column per attribute.
    file: PathBuf,
    /// Field delimiter [default: detected among comma, semicolon, tab and |]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// Validate the file and print its rows as they would be sent.
    #[arg(long)]
    dry_run: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let directory = &arguments.cluster.directory;
    let client = OperatorClient::load(directory)?;
    let metric = client.find_metric(&arguments.metric).await?;
    // A report cannot be withdrawn, so the whole file is validated before the first is sent.
    let rows = Rows::read_file(&arguments.file, arguments.delimiter, &metric)?;
    if arguments.dry_run {
        return (0..rows.len()).try_for_each(|index| {
            print_line(serde_json::Value::from_iter(rows.get_fields(index)))
        });
    }
    let mut submitter = create_submitter(directory, &client, &metric).await?;
    let delivered_count = submitter.begin_import(rows.fields.iter().chain([metric.name()]));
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
    print_line(format_args!(
        "{remaining_count} reports of {} were acknowledged in epoch {}.",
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
    let transport = HttpTransport::from(
        file.create_client_builder()?
            .timeout(REQUEST_TIMEOUT)
            .build()?,
    );
    let mut config = ClientConfig::new(
        file.collector_urls,
        file.randomness_urls,
        settings.schedule,
        vec![metric.clone()],
    );
    config.minimum_threshold = settings.minimum_threshold;
    let store = FileStore::open(directory.join(layout::SUBMIT_DIRECTORY))?;
    Ok(BulkSubmitter::connect(config, Arc::new(transport), store).await?)
}

/// Validated rows in one buffer. Each row is a client ID followed by one value per attribute.
struct Rows {
    fields: StringRecord,
    column_count: usize,
}

impl Rows {
    fn read_file(path: &Path, delimiter: Option<u8>, metric: &Metric) -> Result<Self> {
        let mut columns = vec![CLIENT_ID_COLUMN];
        columns.extend(
            metric
                .attributes()
                .iter()
                .map(|attribute| attribute.name.as_str()),
        );
        let mut csv = CsvFile::open(path, &columns, delimiter)?;
        let indexes = columns
            .iter()
            .map(|name| csv.find_column(name))
            .collect::<Result<Vec<_>>>()?;
        let mut rows = Self {
            fields: StringRecord::new(),
            column_count: columns.len(),
        };
        let spinner = create_spinner("{human_pos} rows validated");
        let mut has_warned = false;
        while let Some(record) = csv.read_record()? {
            let values: Vec<_> = indexes[1..].iter().map(|&index| &record[index]).collect();
            let is_padded = values.iter().any(|value| value.trim() != *value);
            let result = rows.push_row(record[indexes[0]].trim(), &values, metric);
            result.with_context(|| csv.format_location())?;
            if is_padded && !std::mem::replace(&mut has_warned, true) {
                let location = csv.format_location();
                spinner.suspend(|| {
                    eprintln!(
                        "warning: {location}: spaces around a value count as part of the value"
                    )
                });
            }
            spinner.inc(1);
        }
        ensure!(
            rows.len() > 0,
            "{} has no row below its header",
            path.display()
        );
        Ok(rows)
    }

    fn push_row(&mut self, client_id: &str, values: &[&str], metric: &Metric) -> Result<()> {
        ensure!(!client_id.is_empty(), "{CLIENT_ID_COLUMN} is empty");
        ensure!(
            !SUMMARY_LABELS
                .iter()
                .any(|label| label.eq_ignore_ascii_case(client_id)),
            "{CLIENT_ID_COLUMN} is {client_id:?}; delete this summary row, or rename the client"
        );
        metric.validate_values(values)?;
        self.fields.push_field(client_id);
        self.fields.extend(values);
        Ok(())
    }

    fn len(&self) -> usize {
        self.fields.len() / self.column_count
    }

    fn get_fields(&self, row_index: usize) -> impl Iterator<Item = &str> {
        (0..self.column_count).map(move |index| &self.fields[row_index * self.column_count + index])
    }

    fn get_measurement(&self, row_index: usize) -> Measurement {
        let mut fields = self.get_fields(row_index).map(str::to_owned);
        Measurement {
            client_id: fields.next().expect("a row starts with its client ID"),
            values: fields.collect(),
        }
    }
}
