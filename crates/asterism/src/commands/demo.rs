//! `demo`: one short epoch of a temporary cluster, from the first report to verified results.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use asterism_cluster_api::Deletion;
use asterism_deployment::ClusterFile;
use asterism_protocol::{Epoch, Metric};
use asterism_simulator::{
    DeliveryPath, Progress, SimulationOptions, SimulationRun, run_simulation, verify_run,
};
use clap::{Args, value_parser};
use reqwest::Method;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use super::epoch::print_totals;
use super::simulate::require_exact;
use crate::local_cluster::{LocalCluster, find_free_base_port};
use crate::operator_client::OperatorClient;
use crate::process::wait_for_termination;
use crate::setup::{ClusterOptions, ScheduleOptions, create_cluster};
use crate::terminal::{create_progress_bar, create_spinner, format_list, print_line};

/// The part of the epoch that is reserved for starting the cluster.
const STARTUP_ALLOWANCE_S: u64 = 6;
const GRACE_PERIOD_S: u64 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct Arguments {
    /// Number of reports. Each simulated client sends 175.
    #[arg(long = "reports", value_name = "N", default_value_t = 175_000, value_parser = value_parser!(u32).range(175..))]
    report_count: u32,
    /// Seconds over which the reports are spread.
    #[arg(long, value_name = "SECONDS", default_value_t = 25, value_parser = value_parser!(u32).range(1..=3600))]
    duration_s: u32,
    /// Keep the cluster and its dashboard running after the verification, until Ctrl-C.
    #[arg(long)]
    keep_running: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let termination = wait_for_termination()?;
    let directory = tempfile::TempDir::with_prefix("asterism-demo-")?;
    let options = ClusterOptions {
        base_port: find_free_base_port()?,
        schedule: ScheduleOptions {
            origin_s: UNIX_EPOCH.elapsed()?.as_secs(),
            length_s: u64::from(arguments.duration_s) + STARTUP_ALLOWANCE_S,
            grace_period_s: Some(GRACE_PERIOD_S),
            named_schedules: Vec::new(),
        },
        // The temporary directory may be on a file system that is smaller than the default reserve.
        assignments: vec!["cluster.disk_reserve_mib=64".to_owned()],
        ..ClusterOptions::default()
    };
    create_cluster(directory.path(), &options)?;
    let mut cluster = LocalCluster::start(directory.path())?;
    let mut termination = std::pin::pin!(termination);
    let result = tokio::select! {
        biased;
        () = &mut termination => Err(anyhow::anyhow!("interrupted before the verification")),
        result = run_epoch(&mut cluster, directory.path(), &arguments) => result,
    };
    if result.is_ok() && arguments.keep_running {
        eprintln!("\nThe dashboard stays available. Press Ctrl-C to stop.");
        termination.await;
    } else if result.is_ok() {
        eprintln!("\nAdd --keep-running to browse the dashboard afterwards.");
    }
    cluster.stop_processes().await;
    result
}

async fn run_epoch(
    cluster: &mut LocalCluster,
    directory: &Path,
    arguments: &Arguments,
) -> Result<()> {
    let names = format_list(cluster.processes().iter().map(|process| &process.name));
    print_line(format_args!("Starting {names} in {}", directory.display()))?;
    cluster.wait_until_healthy().await?;
    let file = ClusterFile::load(directory)?;
    print_line(format_args!(
        "Dashboard: {}/#token={}",
        file.operator_urls[0], file.operator_token
    ))?;

    let client = OperatorClient::new(file.clone())?;
    let run = send_reports(&file, &client, arguments).await?;
    print_line(format_args!("\n{}\n", run.summary))?;
    for epoch in run.get_epochs() {
        print_line(format_args!(
            "Waiting for epoch {epoch} to close, and for every node to delete its sealed data."
        ))?;
        let close_timeout = CLOSE_TIMEOUT + Duration::from_secs(arguments.duration_s.into());
        timeout(close_timeout, wait_until_deleted(&client, epoch))
            .await
            .with_context(|| format!("epoch {epoch} is not closed after {close_timeout:?}"))??;
        print_totals(&client, epoch).await?;
    }
    let verification = verify_run(&file, &run).await?;
    print_line(format_args!("\n{verification}"))?;
    require_exact(&verification)
}

/// Runs the simulation, and meanwhile prints each row of one metric when it is first published.
async fn send_reports(
    file: &ClusterFile,
    client: &OperatorClient,
    arguments: &Arguments,
) -> Result<SimulationRun> {
    let options = SimulationOptions {
        report_count: arguments.report_count.into(),
        rate: Some(f64::from(arguments.report_count) / f64::from(arguments.duration_s)),
        path: Some(DeliveryPath::Mixing),
        seed: rand::random::<u32>().into(),
        ..SimulationOptions::default()
    };
    let metric = options.workload.get_metrics()[0].clone();
    let attributes: Vec<_> = metric
        .attributes()
        .iter()
        .map(|attribute| attribute.name.as_str())
        .collect();
    print_line(format_args!(
        "\nSimulated browsers are sending {} sealed reports through the relays.\nA value of {} ({}) is decrypted once {} distinct clients have sent it:\n",
        options.report_count,
        metric.name(),
        attributes.join(" > "),
        metric.threshold()
    ))?;
    let progress = Arc::new(Progress::default());
    let bar = create_progress_bar(options.report_count, "reports");
    let print_new_rows = async {
        let (start, mut printed_rows) = (Instant::now(), HashSet::new());
        loop {
            sleep(POLL_INTERVAL).await;
            bar.set_position(progress.get_acknowledged_count());
            for Row { values, clients } in fetch_rows(client, &metric).await? {
                let (elapsed_s, path) = (start.elapsed().as_secs_f64(), values.join(" > "));
                if printed_rows.insert(values) {
                    bar.suspend(|| {
                        print_line(format_args!(
                            "{elapsed_s:6.1} s  revealed at {clients:3} clients  {path}"
                        ))
                    })?;
                }
            }
        }
    };
    tokio::select! {
        run = run_simulation(file, &options, progress.clone()) => run,
        error = print_new_rows => error,
    }
}

#[derive(Deserialize)]
struct Row {
    values: Vec<String>,
    clients: u64,
}

async fn fetch_rows(client: &OperatorClient, metric: &Metric) -> Result<Vec<Row>> {
    let path = format!(
        "/v1/epochs/current/metrics/{}/export?format=jsonl",
        metric.name()
    );
    let body = client
        .send_request(Method::GET, &path, |request| request)
        .await?
        .text()
        .await?;
    Ok(body
        .lines()
        .map(serde_json::from_str)
        .collect::<Result<_, _>>()?)
}

async fn wait_until_deleted(client: &OperatorClient, epoch: Epoch) -> Result<()> {
    let spinner = create_spinner("the grace period ends in {msg} s");
    loop {
        let status = client.get_status().await?;
        let entry = status.epochs.iter().find(|entry| entry.epoch == epoch);
        if entry.is_some_and(|entry| entry.deletion == Deletion::Confirmed) {
            return Ok(());
        }
        let remaining_ms = status
            .settings
            .schedule
            .close_ms(epoch)
            .saturating_sub(status.cluster_time_ms);
        spinner.set_message(remaining_ms.div_ceil(1000).to_string());
        sleep(POLL_INTERVAL).await;
    }
}
