//! `schedule`: lists the schedules, and adds one to a running deployment.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use asterism_deployment::{ClusterFile, ListenerKind, Replicas};
use asterism_protocol::{KeysDocument, NamedSchedule, Schedule, Schedules};
use clap::Subcommand;
use reqwest::Method;

use super::DirectoryArgument;
use crate::files::run_transaction;
use crate::operator_client::OperatorClient;
use crate::setup::{ScheduleArgument, SubmitStore, add_service_schedule, layout};
use crate::terminal::{format_table, print_line};

const KEYS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Subcommand)]
pub enum Arguments {
    /// Show the schedules and their current epochs.
    List(DirectoryArgument),
    /// Add a schedule: first in the randomness service's directory, and once its replicas have
    /// restarted, in the cluster's. If both are in one directory, run the command twice.
    Add {
        #[command(flatten)]
        target: DirectoryArgument,
        /// Such as daily=1d or monthly=month/48h. GRACE defaults to that of the default schedule.
        #[arg(value_name = "NAME=LENGTH[/GRACE]")]
        schedule: ScheduleArgument,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::List(cluster) => print_schedules(&cluster.directory).await,
        Arguments::Add { target, schedule } => {
            let directory = &target.directory;
            let has_service = !layout::list_replica_directories(directory)?.is_empty();
            if has_service
                && run_transaction(directory, || add_service_schedule(directory, &schedule))?
            {
                return print_line(
                    "Added the schedule to each randomness-N/config.toml. Copy them, and restart the replicas one at a time.\n\
                     Then repeat this command in the cluster's directory, which adds the schedule to the cluster.",
                );
            }
            add_cluster_schedule(directory, &schedule).await
        }
    }
}

async fn add_cluster_schedule(directory: &Path, argument: &ScheduleArgument) -> Result<()> {
    let client = OperatorClient::load(directory)?;
    let status = client.get_status().await?;
    let schedule = argument.to_schedule(status.settings.schedules())?;
    check_service(directory, &schedule).await?;
    if status.settings.schedules().check_addition(&schedule)? {
        SubmitStore::new(directory, schedule.id).create()?;
    }
    client
        .send_json(Method::POST, "/v1/schedules", &schedule)
        .await?;
    print_line(format_args!(
        "The cluster has the schedule. A metric selects it with schedule = {:?}.",
        schedule.name
    ))
}

/// A schedule cannot be removed, and without keys it would stop the clients that ship with it.
async fn check_service(directory: &Path, schedule: &NamedSchedule) -> Result<()> {
    let replicas = Replicas::new(
        &ClusterFile::load(directory)?,
        ListenerKind::Randomness,
        KEYS_TIMEOUT,
    )?;
    let keys: KeysDocument = serde_json::from_slice(&replicas.fetch_document("/v1/keys").await?)?;
    let is_served = |keys: &KeysDocument| {
        // The time has whole seconds, and is read after the epoch.
        let time_ms = keys.unix_time_s.unwrap_or(0).saturating_mul(1000);
        let [first, last] = [time_ms.saturating_sub(1000), time_ms.saturating_add(1000)]
            .map(|ms| Schedule::from(schedule).epoch_at(ms));
        (first..=last).contains(&keys.current_epoch)
    };
    ensure!(
        keys.named_schedules.iter().any(is_served),
        "the randomness service does not serve schedule {:?} with id {}; its operator must run the same `asterism schedule add`, and restart every replica",
        schedule.name,
        schedule.id
    );
    Ok(())
}

async fn print_schedules(directory: &Path) -> Result<()> {
    let status = OperatorClient::load(directory)?.get_status().await?;
    let schedules = status.settings.schedules();
    let format_duration =
        |seconds| humantime::format_duration(Duration::from_secs(seconds)).to_string();
    let rows = schedules.iter().map(|schedule| {
        let epoch = status.get_current_epochs().get(schedule.id);
        [
            (schedules
                .get_name(schedule.id)
                .unwrap_or(Schedules::DEFAULT_NAME))
            .to_owned(),
            match schedule.is_monthly() {
                true => "month".to_owned(),
                false => format_duration(schedule.length_s),
            },
            format_duration(schedule.grace_period_s),
            schedule.format_period(epoch),
            epoch.to_string(),
        ]
    });
    print_line(format_table(
        [
            "schedule",
            "length",
            "grace period",
            "current period",
            "epoch",
        ],
        rows,
    ))
}
