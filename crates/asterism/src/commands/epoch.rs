//! `epoch`: totals, confirmation of the time, forced close and expiry of results.

use anyhow::{Result, bail, ensure};
use asterism_cluster_api::EpochState;
use asterism_deployment::get_response_status;
use asterism_protocol::{Epoch, ScheduleId, Schedules};
use asterism_query::documents::{
    ConfirmTimeRequest, EpochDocument, EpochList, EpochSelector, EpochSummary, ExpireRequest,
};
use clap::Subcommand;
use reqwest::{Method, StatusCode};

use super::DirectoryArgument;
use super::selection::resolve_epoch;
use crate::operator_client::OperatorClient;
use crate::terminal::{format_table, format_time, print_line};

#[derive(Subcommand)]
pub enum Arguments {
    /// Show the state and the report totals of an epoch.
    Show {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// The schedule of the epoch [default: the default schedule]
        #[arg(long, value_name = "NAME")]
        schedule: Option<String>,
        /// "current", "last-closed", a period such as 2027-01-10, 2027-W01 or 2027-01, or an epoch number.
        #[arg(default_value = "current")]
        epoch: EpochSelector,
    },
    /// Confirm the nodes' clocks after a step or a long outage, so that overdue epochs close now.
    ConfirmTime {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// Confirm that the cluster time in `status` is right.
        #[arg(long)]
        yes: bool,
    },
    /// Close a stuck epoch with the reports that its surviving replicas or result files have.
    ForceClose {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// An epoch that is draining or closing, or a closed one that has lost result files.
        epoch: u32,
        /// Confirm that the erased and damaged disks cannot be restored.
        #[arg(long)]
        yes: bool,
    },
    /// Delete the results of closed epochs.
    Expire {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// The last epoch whose results are deleted. The epochs of other schedules stay.
        #[arg(long, value_name = "EPOCH")]
        through: u32,
        /// Delete the results although a node that is down or failing may not have archived them,
        /// or although no node has an archive.
        #[arg(long)]
        allow_unarchived: bool,
        /// Confirm the deletion.
        #[arg(long)]
        yes: bool,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Show {
            cluster,
            schedule,
            epoch,
        } => {
            let client = OperatorClient::load(&cluster.directory)?;
            let name = (schedule.as_deref()).filter(|&name| name != Schedules::DEFAULT_NAME);
            let epoch = resolve_epoch(&client, epoch, name).await?;
            if let Some(schedule) = &schedule {
                let list = client.get_json("/v1/epochs", &[]).await?;
                check_schedule(&list, epoch, schedule)?;
            }
            print_totals(&client, epoch).await
        }
        Arguments::ConfirmTime { cluster, yes } => {
            let client = OperatorClient::load(&cluster.directory)?;
            let unix_ms = client.get_status().await?.cluster_time_ms;
            let time = format_time(unix_ms);
            ensure!(
                yes,
                "this permanently closes every epoch whose grace period ends by {time}; if that is the true time, add --yes"
            );
            client
                .send_json(
                    Method::POST,
                    "/v1/time/confirm",
                    &ConfirmTimeRequest { unix_ms },
                )
                .await?;
            print_line(format_args!("Confirmed the time {time}."))
        }
        Arguments::ForceClose {
            cluster,
            epoch,
            yes,
        } => {
            ensure!(
                yes,
                "a forced close permanently gives up the reports of epoch {epoch} that no node still has; add --yes to confirm"
            );
            let path = format!("/v1/epochs/{epoch}/force-close");
            OperatorClient::load(&cluster.directory)?
                .send_request(Method::POST, &path, |request| request)
                .await?;
            print_line(format_args!(
                "Epoch {epoch} closes with the reports that the nodes have."
            ))
        }
        Arguments::Expire {
            cluster,
            through,
            allow_unarchived,
            yes,
        } => {
            ensure!(
                yes,
                "this permanently deletes the results of every closed epoch through {through}; add --yes to confirm"
            );
            let request = ExpireRequest {
                through_epoch: Epoch::new(through),
                allow_unarchived,
            };
            expire_results(&OperatorClient::load(&cluster.directory)?, request).await?;
            let suffix = match allow_unarchived {
                true => {
                    " An archive may lack them: --allow-unarchived ignores its failures, which the nodes log."
                }
                false => "",
            };
            print_line(format_args!(
                "The results of the closed epochs through {through} have expired.{suffix}"
            ))
        }
    }
}

/// Asks each node in turn, because only some of them may have an archive.
async fn expire_results(client: &OperatorClient, request: ExpireRequest) -> Result<()> {
    let mut refusals = String::new();
    for _ in 0..client.node_count() {
        match client
            .send_json(Method::POST, "/v1/results/expire", &request)
            .await
        {
            Err(error) if get_response_status(&error) == Some(StatusCode::CONFLICT) => {
                refusals += &format!("\n  {}: {error}", client.preferred_url());
                client.prefer_next_node();
            }
            result => return result,
        }
    }
    ensure!(
        !request.allow_unarchived,
        "every node refused the expiry:{refusals}"
    );
    bail!(
        "an archive may lack the results. If `asterism status` lists archive_pending, repeat the command \
         once that has cleared; to delete them anyway, add --allow-unarchived:{refusals}"
    )
}

pub async fn print_totals(client: &OperatorClient, epoch: Epoch) -> Result<()> {
    let path = format!("/v1/epochs/{epoch}");
    let is_stale = |document: &EpochDocument| document.summary.is_stale;
    let EpochDocument {
        summary,
        reports,
        row_count,
        ..
    } = client.get_confirmed_json(&path, &[], is_stale).await?;
    let suffix = if summary.is_stale {
        ", unconfirmed"
    } else {
        ""
    };
    let row = [
        format_epoch(&summary),
        format_state(summary.state, summary.is_incomplete) + suffix,
        reports.accepted.to_string(),
        reports.counted.to_string(),
        reports.sealed.to_string(),
        reports.invalid.to_string(),
        reports.duplicate.to_string(),
        row_count.to_string(),
    ];
    print_line(format_table(
        [
            "epoch",
            "state",
            "accepted",
            "counted",
            "sealed",
            "invalid",
            "duplicate",
            "rows",
        ],
        [row],
    ))
}

pub fn format_state(state: EpochState, is_incomplete: bool) -> String {
    let suffix = if is_incomplete { ", incomplete" } else { "" };
    format!("{state:?}{suffix}").to_lowercase()
}

/// An epoch's number includes its schedule, which may contradict the name `schedule`.
fn check_schedule(list: &EpochList, epoch: Epoch, schedule: &str) -> Result<()> {
    let expected_id = match list.named_current_epochs.get(schedule) {
        Some(current_epoch) => current_epoch.schedule_id(),
        None if schedule == Schedules::DEFAULT_NAME => ScheduleId::DEFAULT,
        None => bail!("the cluster has no schedule {schedule:?}"),
    };
    ensure!(
        epoch.schedule_id() == expected_id,
        "epoch {epoch} is not of schedule {schedule:?}; omit --schedule, or select the epoch by its period"
    );
    Ok(())
}

/// Names an epoch in a table. The number of an epoch of a named schedule says nothing to a reader,
/// and that of an aggregate's epoch would suggest the wrong period.
pub fn format_epoch(summary: &EpochSummary) -> String {
    match (summary.schedule, summary.measured) {
        (None, None) => summary.epoch.to_string(),
        _ => summary.get_described_period().period.to_string(),
    }
}
