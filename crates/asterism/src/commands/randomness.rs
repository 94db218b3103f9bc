//! `randomness`: the commands of the randomness service's operator.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use asterism_deployment::ClusterFile;
use asterism_protocol::{Epoch, Schedule, ScheduleId};
use asterism_randomness::{AdminClient, Clock, RateLimitConfig, Seeding, SystemClock};
use clap::{Args, Subcommand, value_parser};

use super::DirectoryArgument;
use super::relay::{AddArguments, FileArguments, UrlArguments};
use crate::config::Config;
use crate::files::{Transaction, populate_directory};
use crate::operator_client::OperatorClient;
use crate::setup::{
    Host, Party, PortAllocator, RandomnessService, ScheduleOptions, add_replica,
    create_randomness_service, layout, remove_replica,
};
use crate::terminal::print_line;

const RESTART_STEP: &str =
    "Then copy config.toml to the other replicas, and restart them one at a time.";

#[derive(Subcommand)]
pub enum Arguments {
    /// Create a randomness service without a cluster, for a separate operator.
    Init(InitArguments),
    /// For the cluster's operator: record the replicas and CAs of a new randomness.json.
    Import(FileArguments),
    /// Make clients ship with URLs whose DNS names the replicas share, so that added replicas get traffic.
    SetPublicUrls(UrlArguments),
    /// Add a replica with the settings of an existing one.
    Add(AddArguments),
    /// Remove a replica from its peers' configurations and from randomness.json.
    Remove {
        #[command(flatten)]
        service: DirectoryArgument,
        /// The replica, such as 3 or randomness-3.
        #[arg(value_name = "REPLICA", value_parser = |text: &str| text.trim_start_matches("randomness-").parse::<usize>())]
        number: usize,
    },
    /// Show the state of every replica.
    Status(ReplicaArgument),
    /// Confirm a replica's clock after a long downtime. This destroys the keys of earlier epochs.
    ConfirmEpoch {
        #[command(flatten)]
        replica: ReplicaArgument,
        /// The current epoch of the default schedule.
        epoch: u32,
    },
    /// Derive the keys of future epochs from a new seed.
    Reseed {
        #[command(flatten)]
        replica: ReplicaArgument,
        /// The first epoch of the new seed, which reseeds only its schedule [default: the next epoch of each]
        #[arg(long, value_name = "EPOCH")]
        first_epoch: Option<u32>,
        /// Reseed although one replica is unreachable. That replica must be stopped.
        #[arg(long)]
        force: bool,
    },
}

#[derive(Args)]
pub struct InitArguments {
    #[command(flatten)]
    service: DirectoryArgument,
    /// Replicas on this machine.
    #[arg(long = "nodes", value_name = "N", default_value_t = 2, conflicts_with = "hosts", value_parser = value_parser!(u16).range(1..=1000))]
    replica_count: u16,
    /// One host for each replica, instead of --nodes.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    hosts: Vec<Host>,
    /// First of at most 100 ports on each host.
    #[arg(long, value_name = "P", default_value_t = 7500)]
    base_port: u16,
    /// Use HTTPS on loopback too. Every other address always has it.
    #[arg(long)]
    tls: bool,
    #[command(flatten)]
    schedule: ScheduleOptions,
}

#[derive(Args)]
pub struct ReplicaArgument {
    /// The config.toml of a replica on this machine.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl ReplicaArgument {
    /// Returns a client for each schedule, the default one first.
    fn create_clients(&self) -> Result<Vec<(Schedule, AdminClient)>> {
        let config = Config::load(&self.config)?.randomness;
        let config = config
            .with_context(|| format!("{} has no [randomness] section", self.config.display()))?;
        let schedules = config.schedules().iter();
        schedules
            .map(|schedule| Ok((schedule, AdminClient::with_schedule(&config, schedule)?)))
            .collect()
    }
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let directory = match &arguments {
        Arguments::Import(FileArguments { target: party, .. })
        | Arguments::SetPublicUrls(UrlArguments { service: party, .. })
        | Arguments::Add(AddArguments { service: party, .. })
        | Arguments::Remove { service: party, .. } => &party.directory,
        // `init` has a transaction of its own, and the others change no file.
        Arguments::Init(_)
        | Arguments::Status(_)
        | Arguments::ConfirmEpoch { .. }
        | Arguments::Reseed { .. } => return run_subcommand(arguments).await,
    };
    let transaction = Transaction::begin(directory)?;
    run_subcommand(arguments).await?;
    transaction.commit()
}

async fn run_subcommand(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Init(arguments) => create_service(&arguments),
        Arguments::Import(FileArguments { target, path }) => {
            import_service(&RandomnessService::load(&path)?, &target.directory).await
        }
        Arguments::SetPublicUrls(UrlArguments { service, urls }) => {
            let directory = &service.directory;
            let mut service = RandomnessService::load_own(directory)?;
            Party::Randomness.certify_urls(directory, &urls)?;
            service.public_urls = urls;
            service.publish(directory)
        }
        Arguments::Add(AddArguments { service, host }) => {
            let number = add_replica(&service.directory, host.as_ref())?;
            print_line(format_args!(
                "Added randomness-{number}. Copy it to its host and start it.\n{RESTART_STEP}"
            ))
        }
        Arguments::Remove { service, number } => {
            remove_replica(&service.directory, number)?;
            print_line(format_args!(
                "Removed randomness-{number}. Keep it running until `asterism randomness status` shows that \
                 another replica has the keys.\nThen stop it, and erase its disk, which yields all future keys.\n{RESTART_STEP}"
            ))
        }
        Arguments::Status(replica) => {
            // A peer that is down must not hide the later schedules.
            let mut result = Ok(());
            for (_, client) in replica.create_clients()? {
                result = result.and(print_statuses(&client).await);
            }
            result
        }
        Arguments::ConfirmEpoch { replica, epoch } => {
            // The default schedule's epoch confirms the clock, which all schedules share.
            for (schedule, client) in replica.create_clients()? {
                let epoch = match schedule.id {
                    ScheduleId::DEFAULT => Epoch::new(epoch),
                    _ => schedule.epoch_at(SystemClock.read_time().wall_ms),
                };
                print_line(client.confirm_epoch(epoch).await?)?;
            }
            Ok(())
        }
        Arguments::Reseed {
            replica,
            first_epoch,
            force,
        } => {
            let (first_epoch, mut clients) =
                (first_epoch.map(Epoch::new), replica.create_clients()?);
            clients.retain(|(schedule, _)| {
                first_epoch.is_none_or(|epoch| epoch.schedule_id() == schedule.id)
            });
            ensure!(
                !clients.is_empty(),
                "--first-epoch is of no schedule of the service"
            );
            for (_, client) in clients {
                let epoch = client.reseed(first_epoch, force).await?;
                print_line(format_args!("The new seed applies from epoch {epoch}."))?;
            }
            Ok(())
        }
    }
}

async fn import_service(service: &RandomnessService, directory: &Path) -> Result<()> {
    let known_schedule = ClusterFile::load(directory)?.epochs;
    if let Some(schedule) = &known_schedule {
        service.check_schedule(schedule)?;
    }
    match async { OperatorClient::load(directory)?.get_status().await }.await {
        Ok(status) => {
            service.check_schedule(&status.settings.schedule)?;
            service.check_named_schedules(&status.settings.named_schedules)?;
        }
        Err(error) if known_schedule.is_none() => {
            return Err(
                error.context("cluster.json has no epochs, so a node must tell the schedule")
            );
        }
        Err(_) => eprintln!(
            "No node answers, so the cluster's named schedules were not compared with the service's."
        ),
    }
    service.import(directory)
}

fn create_service(arguments: &InitArguments) -> Result<()> {
    let directory = &arguments.service.directory;
    let endpoints = PortAllocator::new(arguments.base_port, arguments.tls)?
        .allocate_endpoints(&arguments.hosts, arguments.replica_count)?;
    populate_directory(directory, |directory| {
        // A replica on loopback may be public through a reverse proxy.
        let rate_limit = RateLimitConfig::default();
        create_randomness_service(
            directory,
            &endpoints,
            &arguments.schedule,
            &rate_limit,
            Seeding::AtFirstStart,
        )
    })?;
    print_line(format_args!(
        "Created a randomness service. Send {} only to the cluster's operator,\nwho passes it to `asterism init --randomness-service`.",
        directory.join(layout::RANDOMNESS_SERVICE_FILE).display()
    ))
}

async fn print_statuses(client: &AdminClient) -> Result<()> {
    let statuses = client.get_statuses().await;
    for (url, status) in &statuses {
        match status {
            Ok(status) => print_line(format_args!("{url}: {status}"))?,
            Err(error) => print_line(format_args!("{url}: {error}"))?,
        }
    }
    let failure_count = statuses
        .iter()
        .filter(|(_, status)| status.is_err())
        .count();
    ensure!(
        failure_count == 0,
        "{failure_count} of {} replicas did not answer",
        statuses.len()
    );
    Ok(())
}
