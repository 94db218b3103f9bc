//! `benchmark`: a verified workload on a fresh cluster, and what it cost the servers.

mod arguments;
mod cluster;
mod events;
mod log_usage;
mod measurements;
mod network_usage;
mod platform;
mod regions;
mod results;
mod servers;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow};
use asterism_deployment::ClusterFile;
use asterism_simulator::{DeliveryPath, Progress, SimulationRun, wait_until_drained};

use super::simulate::{prepare_workload, require_exact, send_workload, verify_workload};
use crate::local_cluster::wait_until_healthy;
use crate::operator_client::OperatorClient;
use crate::process::wait_for_termination;
use crate::terminal::{create_spinner, print_json, print_line};
pub use arguments::Arguments;
use network_usage::read_loopback_payload_bytes;
use results::Results;
use servers::Servers;

/// The measurement starts this long before a fixed time of the first session.
const START_LEAD_TIME: Duration = Duration::from_millis(200);
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(300);
/// Below the default `max_delay`, a repeated upload waits for up to this multiple of it.
const REPEAT_DELAY_FACTOR: u32 = 20;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub async fn run_command(mut arguments: Arguments) -> Result<()> {
    arguments.resolve_options();
    arguments.validate()?;
    if arguments.has_regions() {
        regions::restart_in_namespace()?;
    }
    let termination = wait_for_termination()?;
    let directory = tempfile::Builder::new()
        .prefix("asterism-benchmark-")
        .disable_cleanup(arguments.keep_directory)
        .tempdir_in(&arguments.parent_directory)
        .context("cannot create a directory in --parent-directory")?;
    eprintln!("Starting a cluster in {}.", directory.path().display());
    if platform::is_memory_backed(directory.path()) {
        eprintln!("warning: fsync does nothing on tmpfs; --parent-directory selects a disk");
    }
    let mut cluster = cluster::create_cluster(directory.path(), &arguments)?;
    // Queries use the first URL that responds, and must not wait for the failed node's timeouts.
    let node_count = cluster.operator_urls.len();
    cluster
        .operator_urls
        .rotate_left(arguments.fault_node % node_count);
    let servers = Servers::start(directory.path(), &arguments)?;
    let results = tokio::select! {
        biased;
        () = termination => Err(anyhow!("interrupted")),
        error = servers.monitor_processes() => Err(error),
        results = run_benchmark(directory.path(), &cluster, &servers, &arguments) => results,
    };
    servers.stop_processes().await;
    let results = results?;
    if arguments.json {
        print_json(&results)?;
    } else {
        print_line(&results)?;
    }
    require_exact(&results.verification)
}

async fn run_benchmark<'a>(
    directory: &Path,
    cluster: &ClusterFile,
    servers: &Servers,
    arguments: &'a Arguments,
) -> Result<Results<'a>> {
    wait_until_healthy(cluster).await?;
    if arguments.simulation.get_path() == DeliveryPath::Mixing {
        cluster::wait_for_forwarding(directory, cluster).await?;
    }
    let sessions = prepare_workload(cluster, &arguments.simulation).await?;
    events::inject_initial_fault(servers, arguments).await?;
    if let Some(sessions) = &sessions {
        let start_time = sessions.get_start_time().unwrap_or(UNIX_EPOCH);
        tokio::time::sleep(
            start_time
                .duration_since(SystemTime::now())
                .unwrap_or_default()
                .saturating_sub(START_LEAD_TIME),
        )
        .await;
        // The servers were idle during the preparation, whose length depends on the machine.
        servers.reset_cpu_time()?;
    }
    let take_traffic = || Some(servers.network.as_ref()?.router.take_traffic());
    take_traffic();
    let start_network_bytes = read_loopback_payload_bytes();
    let progress = Arc::new(Progress::default());
    let (run, fault_time_s, close) = tokio::try_join!(
        send_workload(cluster, &arguments.simulation, sessions, progress.clone()),
        events::run_fault(servers, arguments, &progress),
        events::observe_close(cluster, arguments),
    )?;
    if close.is_some() && run.get_epochs().len() < 2 {
        eprintln!("warning: the rollover was outside the run; change --rollover-after-s");
    }
    wait_until_drained(cluster, &run).await?;
    wait_for_spools(directory, arguments).await?;
    wait_for_followers(cluster).await?;
    let mut usage = servers.measure_usage()?;
    let traffic = take_traffic();
    let network_bytes = match &traffic {
        Some(traffic) => Some(traffic.sum_bytes()),
        None => (read_loopback_payload_bytes().zip(start_network_bytes))
            .map(|(end_bytes, start_bytes)| end_bytes.saturating_sub(start_bytes)),
    };
    let verification = verify_workload(cluster, &run).await?;
    if verification.repeated_export_count > 0 {
        // The pipeline had not drained after all. Counting the exports too is the safe error.
        usage = servers.measure_usage()?;
    }
    let mut results = Results {
        arguments,
        simulation: run.summary.clone(),
        verification,
        usage,
        network_bytes,
        traffic,
        report_log: log_usage::measure_report_log(directory),
        fault_time_s,
        close,
        idle_core_percentages: None,
        restart_s: None,
        rebuild: None,
        evaluations_per_cpu_s: None,
        cost: None,
        reports_per_cpu_s: None,
    };
    if results.verification.is_exact() {
        add_measurements(directory, cluster, servers, &run, &mut results).await?;
    }
    results.compute_cost();
    Ok(results)
}

async fn add_measurements(
    directory: &Path,
    cluster: &ClusterFile,
    servers: &Servers,
    run: &SimulationRun,
    results: &mut Results<'_>,
) -> Result<()> {
    let arguments = results.arguments;
    let spinner = create_spinner("taking further measurements, {elapsed}");
    if arguments.measure_randomness {
        results.evaluations_per_cpu_s =
            Some(measurements::measure_randomness(cluster, servers).await?);
    }
    if let Some(duration_s) = arguments.measure_idle_s {
        results.idle_core_percentages =
            Some(measurements::measure_idle_cpu(servers, duration_s).await?);
    }
    if arguments.measure_restart {
        results.restart_s = Some(measurements::measure_restart(cluster, servers).await?);
    }
    if arguments.measure_rebuild {
        let report_count = run.summary.options.report_count;
        results.rebuild =
            Some(measurements::measure_rebuild(directory, cluster, servers, report_count).await?);
    }
    if arguments.measure_restart || arguments.measure_rebuild {
        drop(spinner);
        results.verification = verify_workload(cluster, run).await?;
    }
    Ok(())
}

/// The relays may still deliver padding and duplicates, and that work belongs to the run.
async fn wait_for_spools(directory: &Path, arguments: &Arguments) -> Result<()> {
    let urls = cluster::list_spool_metrics_urls(directory, arguments)?;
    let client = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()?;
    let is_empty = async |url| {
        let metrics = client.get(url).send().await?.text().await?;
        let lines = ["pending", "copied"].map(|name| format!("asterism_relay_{name}_envelopes 0"));
        reqwest::Result::Ok(
            lines
                .iter()
                .all(|expected| metrics.lines().any(|line| line == expected)),
        )
    };
    let poll = async {
        for url in &urls {
            // A relay that was restarted may not listen yet.
            while !is_empty(url).await.unwrap_or(false) {
                tokio::time::sleep(BACKLOG_POLL_INTERVAL).await;
            }
        }
    };
    let timeout = BACKLOG_TIMEOUT
        + Duration::from_millis(arguments.max_delay_ms.into()) * REPEAT_DELAY_FACTOR;
    tokio::time::timeout(timeout, poll)
        .await
        .with_context(|| format!("a relay still has envelopes after {timeout:?}"))
}

/// A follower may apply its log late, and that work belongs to the run.
async fn wait_for_followers(cluster: &ClusterFile) -> Result<()> {
    let client = OperatorClient::new(cluster.clone())?;
    let poll = async {
        loop {
            let nodes = client.get_status().await?.nodes;
            if nodes
                .iter()
                .all(|node| !node.is_up || node.backlog_bytes == 0)
            {
                return Ok(());
            }
            tokio::time::sleep(BACKLOG_POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(BACKLOG_TIMEOUT, poll)
        .await
        .with_context(|| format!("a node still has a backlog after {BACKLOG_TIMEOUT:?}"))?
}
