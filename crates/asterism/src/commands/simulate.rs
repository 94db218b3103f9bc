//! `simulate`: a simulated fleet against a running cluster.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use asterism_deployment::ClusterFile;
use asterism_protocol::Epoch;
use asterism_simulator::{
    DeliveryPath, Partition, PreparedSessions, Progress, SimulationOptions, SimulationRun,
    Verification, run_simulation, verify_run,
};
use clap::Args;
use serde_json::json;

use super::DirectoryArgument;
use crate::input::format_metrics;
use crate::terminal::{create_progress_bar, create_spinner, print_json, print_line};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// Without a terminal, progress is one line per interval.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    #[command(flatten)]
    options: SimulationOptions,
    /// Compare every published row and the epoch counters with a plaintext model, and fail on any
    /// difference.
    #[arg(long)]
    verify: bool,
    /// Send nothing, and verify an earlier run with the same --workload, --reports and --seed.
    #[arg(long, requires = "seed")]
    verify_only: bool,
    /// Send only the Ith of N ranges of clients (I from 0), and verify every Nth metric.
    #[arg(long, value_name = "I/N", requires = "seed")]
    partition: Option<Partition>,
    /// Seal every report in this epoch [default: follow the clock; with --partition, the epoch at
    /// the start]
    #[arg(long, value_name = "EPOCH")]
    epoch: Option<u32>,
    /// On a path through relays, start the first session at this time, after the preparation.
    #[arg(long = "start-at", value_name = "UNIX_TIME")]
    #[arg(value_parser = clap::value_parser!(u64).range(..=u64::from(u32::MAX)))]
    start_unix_s: Option<u64>,
    /// Send nothing, and print the workload's metrics as a file for `init --metrics` or `metrics apply`.
    #[arg(long)]
    print_metrics: bool,
    /// Print the summary as JSON.
    #[arg(long)]
    json: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let options = SimulationOptions {
        partition: arguments.partition.unwrap_or_default(),
        epoch: arguments.epoch.map(Epoch::new),
        start_unix_s: arguments.start_unix_s,
        skip_baseline: !arguments.verify,
        ..arguments.options
    };
    options.validate()?;
    if arguments.print_metrics {
        return print_line(format_metrics(options.get_metrics())?.trim_end());
    }
    let cluster = ClusterFile::load(&arguments.cluster.directory)?;
    let run = if arguments.verify_only {
        SimulationRun::from_sent_workload(&cluster, &options).await?
    } else {
        let sessions = prepare_workload(&cluster, &options).await?;
        send_workload(&cluster, &options, sessions, Arc::default()).await?
    };
    if !arguments.json && !arguments.verify_only {
        print_line(&run.summary)?;
    }
    let verification = if arguments.verify || arguments.verify_only {
        verify_workload(&cluster, &run).await.map(Some)
    } else {
        Ok(None)
    };
    if arguments.json {
        print_json(
            &json!({ "simulation": run.summary, "verification": verification.as_ref().ok() }),
        )?;
    } else if let Ok(Some(verification)) = &verification {
        print_line(verification)?;
    }
    verification?.as_ref().map_or(Ok(()), require_exact)
}

/// Returns `None` on the direct path, whose reports are sealed while it runs.
pub async fn prepare_workload(
    cluster: &ClusterFile,
    options: &SimulationOptions,
) -> Result<Option<PreparedSessions>> {
    if options.get_path() == DeliveryPath::Direct {
        return Ok(None);
    }
    eprintln!("Preparing the clients' requests.");
    let sessions = PreparedSessions::prepare(cluster, options).await?;
    if let Some(Ok(delay)) = sessions.get_start_time().map(|time| time.elapsed()) {
        ensure!(
            !options.has_rollover,
            "the preparation ended {delay:.1?} too late; raise --rollover-after-s"
        );
        eprintln!("warning: the preparation ended {delay:.1?} after the start time");
    }
    Ok(Some(sessions))
}

/// Runs a simulation and displays its progress.
pub async fn send_workload(
    cluster: &ClusterFile,
    options: &SimulationOptions,
    sessions: Option<PreparedSessions>,
    progress: Arc<Progress>,
) -> Result<SimulationRun> {
    eprintln!(
        "Sending the workload {} with seed {}.",
        options.workload, options.seed
    );
    let send = async {
        match sessions {
            Some(sessions) => sessions.send(progress.clone()).await,
            None => run_simulation(cluster, options, progress.clone()).await,
        }
    };
    tokio::select! {
        run = send => run,
        never = display_progress(&progress) => match never {},
    }
}

/// Verifies a run and displays a spinner.
pub async fn verify_workload(cluster: &ClusterFile, run: &SimulationRun) -> Result<Verification> {
    let _spinner = create_spinner("comparing the published rows with the model, {elapsed}");
    verify_run(cluster, run).await
}

pub fn require_exact(verification: &Verification) -> Result<()> {
    ensure!(
        verification.is_exact(),
        "the published counts differ from the plaintext model"
    );
    Ok(())
}

async fn display_progress(progress: &Progress) -> Infallible {
    let bar = create_progress_bar(0, "reports");
    let (mut log_time, mut logged_count) = (Instant::now(), 0);
    loop {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        let (count, total_count) = (
            progress.get_acknowledged_count(),
            progress.get_total_count(),
        );
        bar.set_length(total_count);
        bar.set_position(count);
        if bar.is_hidden() && log_time.elapsed() >= LOG_INTERVAL {
            let rate = (count - logged_count) as f64 / log_time.elapsed().as_secs_f64();
            eprintln!("{count} of {total_count} reports acknowledged, {rate:.0} per second");
            (log_time, logged_count) = (Instant::now(), count);
        }
    }
}
