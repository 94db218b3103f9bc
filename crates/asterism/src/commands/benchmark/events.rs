//! What happens to the cluster while the workload runs.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use asterism_cluster_api::EpochState;
use asterism_deployment::ClusterFile;
use asterism_protocol::Epoch;
use asterism_simulator::Progress;
use rustix::process::Signal;
use serde::Serialize;
use tokio::time::sleep;

use super::arguments::{Arguments, FaultKind};
use super::servers::{ServerKind, Servers};
use crate::operator_client::OperatorClient;

const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Lets the other nodes elect leaders, so that `--fault down` measures a steady state.
const FAILOVER_DELAY: Duration = Duration::from_secs(5);
const DELETION_TIMEOUT: Duration = Duration::from_secs(600);

/// Delays from the end of the grace period.
#[derive(Serialize)]
pub struct CloseTimes {
    pub final_after_s: f64,
    pub deleted_after_s: f64,
}

/// Injects the fault that precedes the workload, if there is one.
pub async fn inject_initial_fault(servers: &Servers, arguments: &Arguments) -> Result<()> {
    if arguments.fault == Some(FaultKind::Down) {
        for (server_kind, index) in arguments.list_failed_servers() {
            servers.kill_server(server_kind, index)?;
        }
        sleep(FAILOVER_DELAY).await;
    }
    Ok(())
}

/// Injects the fault during the workload, and ends any fault after its duration. Returns the
/// seconds from the first acknowledgement to the fault.
pub async fn run_fault(
    servers: &Servers,
    arguments: &Arguments,
    progress: &Progress,
) -> Result<Option<f64>> {
    let Some(kind) = arguments.fault else {
        return Ok(None);
    };
    let set_region_failure = |has_failed| {
        if let (Some(region), Some(network)) = (arguments.find_failed_region(), &servers.network) {
            network.router.set_region_failure(region, has_failed);
        }
    };
    wait_for_acknowledgements(progress, 1).await;
    let start_time = Instant::now();
    if kind != FaultKind::Down {
        wait_for_acknowledgements(progress, progress.get_total_count() / 2).await;
    }
    let fault_time_s = start_time.elapsed().as_secs_f64();
    set_region_failure(true);
    for (server_kind, index) in arguments.list_failed_servers() {
        match kind {
            FaultKind::Down => {}
            FaultKind::Kill | FaultKind::Region => servers.kill_server(server_kind, index)?,
            FaultKind::Freeze => servers.signal_server(server_kind, index, Signal::STOP)?,
        }
    }
    if let Some(duration_s) = arguments.fault_duration_s {
        sleep(Duration::from_secs(duration_s.into())).await;
        set_region_failure(false);
        for (server_kind, index) in arguments.list_failed_servers() {
            match kind {
                FaultKind::Down | FaultKind::Kill | FaultKind::Region => {
                    servers.start_stopped_servers()?
                }
                FaultKind::Freeze => servers.signal_server(server_kind, index, Signal::CONT)?,
            }
        }
    }
    Ok(Some(fault_time_s))
}

/// With a rollover, waits until every running node has deleted the first epoch.
pub async fn observe_close(
    cluster: &ClusterFile,
    arguments: &Arguments,
) -> Result<Option<CloseTimes>> {
    const FIRST_EPOCH: Epoch = Epoch::new(0);
    if arguments.rollover_after_s.is_none() {
        return Ok(None);
    }
    let client = OperatorClient::new(cluster.clone())?;
    let close_ms = client
        .get_status()
        .await?
        .settings
        .schedule
        .close_ms(FIRST_EPOCH);
    let close_time = Duration::from_millis(close_ms);
    sleep(close_time.saturating_sub(UNIX_EPOCH.elapsed()?)).await;
    let failed_node_count = (arguments.list_failed_servers().into_iter())
        .filter(|&(kind, _)| kind == ServerKind::Node)
        .count();
    let mut final_after_s = None;
    loop {
        let status = client.get_status().await?;
        let delay = UNIX_EPOCH.elapsed()?.saturating_sub(close_time);
        let epoch = status
            .epochs
            .iter()
            .find(|status| status.epoch == FIRST_EPOCH);
        if let Some(epoch) = epoch.filter(|epoch| epoch.state == EpochState::Closed) {
            let final_after_s = *final_after_s.get_or_insert(delay.as_secs_f64());
            if epoch.pending_deletions.len() <= failed_node_count {
                return Ok(Some(CloseTimes {
                    final_after_s,
                    deleted_after_s: delay.as_secs_f64(),
                }));
            }
        }
        ensure!(
            delay < DELETION_TIMEOUT,
            "epoch {FIRST_EPOCH} is not closed and deleted {DELETION_TIMEOUT:?} after its grace period"
        );
        sleep(STATUS_POLL_INTERVAL).await;
    }
}

/// Also returns if the run ends with fewer, because reports were dropped.
async fn wait_for_acknowledgements(progress: &Progress, report_count: u64) {
    while progress.get_acknowledged_count() < report_count && !progress.is_finished() {
        sleep(PROGRESS_POLL_INTERVAL).await;
    }
}
