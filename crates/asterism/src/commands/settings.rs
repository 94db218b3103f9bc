//! `settings`: cluster-wide settings that can change after `init`.

use anyhow::{Context, Result};
use asterism_query::documents::{ReplicationFactorRequest, ShardCountRequest};
use clap::{ArgGroup, Args};
use reqwest::Method;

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

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = OperatorClient::load(&arguments.cluster.directory)?;
    if let Some(replication_factor) = arguments.replication_factor {
        let request = ReplicationFactorRequest { replication_factor };
        client
            .send_json(Method::PUT, "/v1/settings/replication-factor", &request)
            .await?;
        print_line(format_args!(
            "The replication factor is {replication_factor}."
        ))?;
    }
    if let Some(request) = arguments.shard_count {
        client
            .send_json(Method::PUT, "/v1/settings/shard-count", &request)
            .await?;
        print_line("The shard count applies to the epochs that `status` does not list yet.")?;
    }
    if let Some(timeout) = arguments.drain_timeout {
        let timeout_s = timeout.as_secs();
        let request = serde_json::json!({ "drain_timeout_s": timeout_s });
        client
            .send_json(Method::PUT, "/v1/settings/drain-timeout", &request)
            .await?;
        print_line(format_args!("The drain timeout is {timeout_s} s."))?;
    }
    Ok(())
}

fn parse_shard_count(text: &str) -> Result<ShardCountRequest> {
    let shard_count = (text != "auto")
        .then(|| text.parse())
        .transpose()
        .context("expected a number or \"auto\"")?;
    Ok(ShardCountRequest { shard_count })
}
