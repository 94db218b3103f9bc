//! `recover`: continues the groups that have lost their majority from the report log and their
//! surviving replicas.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use asterism_cluster_api::{CauseCode, ClusterStatus, NodeId, UNREAD_LOG_REJECTION};
use asterism_deployment::get_response_status;
use clap::Args;
use reqwest::{Method, StatusCode};

use super::DirectoryArgument;
use super::node::{disable_node_config, has_other_collector, parse_node_id};
use crate::operator_client::OperatorClient;
use crate::setup::recovery_key::{read_former_keys, read_recovery_key};
use crate::setup::remove_node_urls;
use crate::terminal::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A relay polls each second, so one that reports this long after a change has read that change.
const RELAY_SYNC_DELAY: Duration = Duration::from_secs(2);
const RELAY_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    /// A node that is down and will never return, such as 3 or node-3. It is removed. Repeatable.
    #[arg(long = "lost-node", value_name = "NODE", value_parser = parse_node_id)]
    lost_nodes: Vec<NodeId>,
    /// Confirm that the erased, damaged and lost disks cannot be restored.
    #[arg(long)]
    yes: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    ensure!(
        arguments.yes,
        "a recovery permanently gives up every report that only the erased, damaged and lost disks held and the report log lacks; if none of them can be restored, add --yes"
    );
    let client = OperatorClient::load(&arguments.cluster.directory)?;
    // A node of an earlier release would recover by its own rules, although others are upgraded.
    client.prefer_upgraded_node().await?;
    let mut request = serde_json::json!({ "lost_nodes": arguments.lost_nodes });
    if let Some(key) = read_recovery_key(&arguments.cluster.directory)? {
        request["recovery_key"] = serde_json::to_value(key)?;
    }
    if let Err(error) = send_recovery(&client, &request).await {
        retry_with_former_keys(&client, &arguments.cluster.directory, request, error).await?;
    }
    print_line(
        "The metadata and every shard now have a majority. `asterism status` shows the progress of any rebuild.",
    )?;
    let status = wait_for_relays(&client).await?;
    let members = Vec::from_iter(status.nodes.iter().map(|node| &node.member));
    remove_node_urls(
        &arguments.cluster.directory,
        &arguments.lost_nodes,
        &members,
    )?;
    for &id in &arguments.lost_nodes {
        // `node add` copies the configuration of a collector.
        if has_other_collector(&arguments.cluster.directory, id)? {
            disable_node_config(&arguments.cluster.directory, id)?;
        }
    }
    for entry in status.epochs.iter().filter(|entry| entry.is_incomplete) {
        print_line(format_args!(
            "Epoch {} is incomplete: its counts are lower bounds.",
            entry.epoch
        ))?;
    }
    let causes = status.health.causes.iter();
    for cause in causes.filter(|cause| cause.has_code(CauseCode::EpochStopped)) {
        print_line(format_args!("{} {}", cause.message, cause.remedy))?;
    }
    Ok(())
}

/// Until a node has started with a new recovery key, only the replaced one opens the log.
/// Returns `error`, that of the current key, if no other succeeds.
async fn retry_with_former_keys(
    client: &OperatorClient,
    directory: &Path,
    mut request: serde_json::Value,
    error: anyhow::Error,
) -> Result<()> {
    if get_response_status(&error) == Some(StatusCode::UNPROCESSABLE_ENTITY) {
        for key in read_former_keys(directory)? {
            request["recovery_key"] = serde_json::to_value(key)?;
            if send_recovery(client, &request).await.is_ok() {
                return print_line("A former recovery key has opened the report log.");
            }
        }
    }
    Err(error)
}

/// Asks each node in turn while the cause of the refusal may be that node's own access to the log.
async fn send_recovery(client: &OperatorClient, request: &serde_json::Value) -> Result<()> {
    let mut first_error = None;
    for _ in 0..client.node_count() {
        match client.send_json(Method::POST, "/v1/recover", request).await {
            Err(error) if format!("{error:#}").contains(UNREAD_LOG_REJECTION) => {
                first_error.get_or_insert(error);
                client.prefer_next_node();
            }
            result => return result,
        }
    }
    Err(first_error.expect("a client has at least one node"))
}

/// Returns the status once the relays know the recovered cluster's keys. Until then, they confirm
/// uploads for an envelope key that the recovery may have lost.
async fn wait_for_relays(client: &OperatorClient) -> Result<ClusterStatus> {
    let (start_time, mut ready_time) = (Instant::now(), None);
    loop {
        let status = client.get_status().await?;
        // A collector that is not ready records a relay's report, but answers it with 503.
        let is_ready = (status.epochs.iter())
            .any(|entry| status.current_epoch.precedes(entry.epoch.next()))
            && status.health.find_cause(CauseCode::NoCollector).is_none();
        ready_time = is_ready.then(|| ready_time.unwrap_or_else(Instant::now));
        let max_age = ready_time.and_then(|time| time.elapsed().checked_sub(RELAY_SYNC_DELAY));
        let outdated_relays = (status.relays.iter()).filter(|relay| {
            !relay.is_up || Some(Duration::from_millis(relay.last_seen_age_ms)) > max_age
        });
        let names = Vec::from_iter(outdated_relays.map(|relay| relay.report.name.as_str()));
        if names.is_empty() || start_time.elapsed() > RELAY_TIMEOUT {
            for name in names {
                eprintln!(
                    "Relay {name} has not reached the recovered cluster, so it may confirm uploads that cannot count."
                );
            }
            return Ok(status);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
