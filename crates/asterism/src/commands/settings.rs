//! `settings`: cluster-wide settings that can change after `init`.

use anyhow::{Context, Result, ensure};
use asterism_query::documents::{ReplicationFactorRequest, ShardCountRequest};
use clap::{ArgGroup, Args};
use reqwest::Method;
use serde_json::json;

use super::DirectoryArgument;
use crate::operator_client::OperatorClient;
use crate::terminal::print_line;

#[derive(Args)]
#[command(group = ArgGroup::new("setting").required(true).multiple(true))]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    /// Replicas per shard, 3, 5, 7 or 9.
    #[arg(long, value_name = "N", group = "setting")]
    replication_factor: Option<u8>,
    /// Shards of each epoch that is not prepared yet, or "auto".
    #[arg(long, value_name = "N", group = "setting", value_parser = parse_shard_count)]
    shard_count: Option<ShardCountRequest>,
    /// How long a close may wait for missing relays before `drain_timed_out` is raised. Initially 24h.
    #[arg(long, value_name = "DURATION", group = "setting", value_parser = crate::input::parse_duration)]
    drain_timeout: Option<std::time::Duration>,
}

/// Each option is a command of its own, so the failure of one does not hold back the others.
pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = OperatorClient::load(&arguments.cluster.directory)?;
    let mut changes = Vec::new();
    if let Some(replication_factor) = arguments.replication_factor {
        let request = json!(ReplicationFactorRequest { replication_factor });
        let message = format!("The replication factor is {replication_factor}.");
        changes.push(("replication-factor", request, message));
    }
    if let Some(request) = arguments.shard_count {
        let message = "The shard count applies to the epochs that `status` does not list yet.";
        changes.push(("shard-count", json!(request), message.into()));
    }
    if let Some(timeout) = arguments.drain_timeout {
        let timeout_s = timeout.as_secs();
        let message = format!("The drain timeout is {timeout_s} s.");
        changes.push((
            "drain-timeout",
            json!({ "drain_timeout_s": timeout_s }),
            message,
        ));
    }
    let mut failures = Vec::new();
    for (name, request, message) in changes {
        let path = format!("/v1/settings/{name}");
        match client.send_json(Method::PUT, &path, &request).await {
            Ok(()) => print_line(message)?,
            Err(error) => failures.push(format!("--{name}: {error:#}")),
        }
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

fn parse_shard_count(text: &str) -> Result<ShardCountRequest> {
    let shard_count = (text != "auto")
        .then(|| text.parse())
        .transpose()
        .context("expected a number or \"auto\"")?;
    Ok(ShardCountRequest { shard_count })
}
