//! `submit`: sends the rows of a CSV file as the reports of separate clients.

mod notations;
mod rows;
mod transport;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use asterism_client::{BulkSubmitter, ClientConfig, ClientError, UnconfirmedAction};
use asterism_cluster_api::ClusterStatus;
use asterism_deployment::ClusterFile;
use asterism_protocol::{Epoch, Metric, ScheduleId};
use asterism_query::documents::EpochDocument;
use clap::{Args, ValueEnum};

use self::notations::IdNotations;
use self::rows::Rows;
use self::transport::ClusterTransport;
use super::DirectoryArgument;
use crate::input::parse_delimiter;
use crate::operator_client::OperatorClient;
use crate::setup::SubmitStore;
use crate::terminal::{create_progress_bar, format_list, print_line};

/// Bounds the sealed reports that are in memory at once.
const CHUNK_SIZE_BYTES: usize = 64 << 20;
/// Covers a cluster that is still starting, like the retries of the reports.
const RETRY_PERIOD: Duration = Duration::from_secs(60);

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
    /// What to do with rows of an interrupted run whose epoch closed before their outcome was known.
    #[arg(long, value_name = "ACTION")]
    unconfirmed: Option<UnconfirmedArgument>,
    /// Erase the clients' secrets and unsent reports. Submission resumes in the next epoch.
    #[arg(long, conflicts_with_all = ["metric", "file", "delimiter", "dry_run", "unconfirmed"])]
    erase: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum UnconfirmedArgument {
    /// Send them in the current epoch. Some may then count in both epochs.
    Resend,
    /// Continue after them. Some may then count in no epoch.
    Skip,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let directory = &arguments.cluster.directory;
    let client = OperatorClient::load_with_retry_period(directory, RETRY_PERIOD)?;
    let Some((metric_name, path)) = arguments.metric.zip(arguments.file) else {
        for id in (0..).map_while(|number: u8| ScheduleId::try_from(number).ok()) {
            let store = SubmitStore::new(directory, id);
            if id.is_default() || store.has_store_or_marker()? {
                BulkSubmitter::erase_store(store.open()?)?;
                IdNotations::erase_files(&store.store_path)?;
            }
        }
        return print_line("The clients' secrets and unsent reports were erased.");
    };
    let metric = client.find_metric(&metric_name).await?;
    let epoch = find_current_epoch(&client.get_status().await?, &metric)?;
    let store_path = SubmitStore::new(directory, epoch.schedule_id()).store_path;
    let mut notations = IdNotations::load(&store_path, &metric, epoch)?;
    // A report cannot be withdrawn, so the whole file is validated before the first is sent.
    let rows = Rows::read_file(&path, arguments.delimiter, &metric, &mut notations)?;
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
        eprintln!("Reports of an interrupted run were refused: {error}");
    }
    let mut sent_count = submitter.begin_import(rows.iterate_fields().chain([metric.name()]));
    let migrated_count = submitter.get_migrated_import_count();
    if sent_count == 0 && migrated_count > 0 {
        ensure!(
            matches!(arguments.unconfirmed, Some(UnconfirmedArgument::Resend)),
            "an earlier release was interrupted after {migrated_count} rows, which may have counted, and \
             no such import matches this file. If it read other files, submit those first. If it read \
             this one, or one that you have since corrected, its first rows may count twice. \
             `--unconfirmed resend` sends the whole file, and ends this check for all files"
        );
        submitter.dismiss_migrated_import();
    }
    let unconfirmed_count = match submitter.confirm_reports(metric.name()).await {
        Err(ClientError::Unconfirmed(indexes)) if let Some(action) = arguments.unconfirmed => {
            sent_count = submitter.resolve_unconfirmed(match action {
                UnconfirmedArgument::Resend => UnconfirmedAction::Resend,
                UnconfirmedArgument::Skip => UnconfirmedAction::Skip,
            });
            sent_count - indexes.start
        }
        result => result.map(|()| 0).map_err(describe_failure)?,
    };
    if unconfirmed_count > 0 {
        print_line(format_args!(
            "{unconfirmed_count} unconfirmed rows were skipped."
        ))?;
    }
    if sent_count > unconfirmed_count {
        // The store does not count the rows that were left out or skipped.
        print_line(format_args!(
            "An interrupted run with this file has handled the first {} rows.",
            sent_count - unconfirmed_count
        ))?;
    }
    if sent_count < rows.len() {
        notations.save()?;
        let result = send_rows(&mut submitter, &metric, &rows, sent_count).await;
        match result.as_ref().map_err(anyhow::Error::downcast_ref) {
            Err(Some(ClientError::ImportEpochEnded(epoch)))
                if matches!(arguments.unconfirmed, Some(UnconfirmedArgument::Skip)) =>
            {
                print_line(format_args!(
                    "The remaining rows were skipped, because their epoch {epoch} has ended."
                ))?
            }
            _ => result?,
        }
    }
    // After any failure the command is repeated, so the import ends last, and its end cannot fail it.
    if let Err(error) = submitter.finish_import() {
        tracing::warn!(%error, "the next run with this file may send nothing");
    }
    Ok(())
}

async fn send_rows(
    submitter: &mut BulkSubmitter,
    metric: &Metric,
    rows: &Rows,
    first_index: usize,
) -> Result<()> {
    let remaining_count = rows.len() - first_index;
    let bar = create_progress_bar(remaining_count as u64, "reports");
    let chunk_row_count = CHUNK_SIZE_BYTES / metric.report_size_bytes();
    let mut epochs = BTreeSet::new();
    for start_index in (first_index..rows.len()).step_by(chunk_row_count) {
        let indexes = (start_index..rows.len()).take(chunk_row_count);
        let chunk: Vec<_> = indexes.map(|index| rows.get_measurement(index)).collect();
        let result = submitter.submit(metric.name(), &chunk).await;
        epochs.insert(result.map_err(|error| {
            describe_failure(error).context(format!("the first {start_index} rows were handled"))
        })?);
        bar.inc(chunk.len() as u64);
    }
    drop(bar);
    let excluded_count = submitter.excluded_count();
    let omitted_count = excluded_count + rows.omitted_count;
    if omitted_count > 0 {
        let mode = metric.mode().as_str();
        print_line(format_args!(
            "{omitted_count} rows were left out, because the metric's mode is {mode}."
        ))?;
    }
    if metric.aggregate().is_some() {
        print_line(
            "The metric has an aggregate, so the rows count as totals of the previous period.",
        )?;
    }
    print_line(format_args!(
        "{} reports of {} were acknowledged in epoch {}.",
        remaining_count - excluded_count,
        metric.name(),
        format_list(epochs)
    ))
}

/// Adds the next step to the error of a submission.
fn describe_failure(error: ClientError) -> anyhow::Error {
    match error {
        ClientError::Unconfirmed(indexes) => anyhow!(
            "rows {} to {} of `--dry-run` were sent, but a collector refused some before their outcome was \
             known, as after the close of their epoch; any of them may count. Repeat the command \
             with `--unconfirmed resend`, which may count them twice, or `--unconfirmed skip`",
            indexes.start + 1,
            indexes.end
        ),
        ClientError::ImportEpochEnded(_) => anyhow!(error)
            .context("repeat the command with `--unconfirmed skip` to give up the remaining rows"),
        error => anyhow!(error).context("repeat the command to resume"),
    }
}

fn find_current_epoch(status: &ClusterStatus, metric: &Metric) -> Result<Epoch> {
    let schedule = status.settings.schedules().find(metric.schedule());
    let schedule = schedule
        .ok_or_else(|| anyhow!("the cluster lacks the schedule of metric {}", metric.name()))?;
    Ok(status.get_current_epochs().get(schedule.id))
}

async fn create_submitter(
    directory: &Path,
    client: &OperatorClient,
    metric: &Metric,
) -> Result<BulkSubmitter> {
    let status = client.get_status().await?;
    let epoch = find_current_epoch(&status, metric)?;
    let store = SubmitStore::new(directory, epoch.schedule_id());
    if !store.has_store_or_marker()? {
        let path = format!("/v1/epochs/{epoch}");
        let epoch: EpochDocument = client.get_json(&path, &[]).await?;
        if epoch.reports.accepted == 0 {
            store.create()?;
        }
    }
    let settings = status.settings;
    let file = ClusterFile::load(directory)?;
    let transport = ClusterTransport::new(&file)?;
    let mut config = ClientConfig::new(
        file.collector_urls,
        file.randomness_urls,
        settings.schedule,
        vec![metric.clone()],
    );
    config.minimum_threshold = settings.minimum_threshold;
    config.named_schedules = settings.named_schedules;
    Ok(BulkSubmitter::connect(config, Arc::new(transport), store.open()?).await?)
}
