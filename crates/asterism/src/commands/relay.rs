//! `relay`: the commands of the relay operator, and those with which the cluster's operator answers.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use asterism_cluster_api::CauseCode;
use asterism_deployment::{ClusterFile, get_response_status};
use asterism_relay::{MixingConfig, RelayConfig, RelayError};
use clap::{Args, Subcommand, value_parser};
use reqwest::{Method, RequestBuilder, StatusCode};

use super::DirectoryArgument;
use crate::files::{Transaction, create_private_directory, populate_directory, write_json_file};
use crate::operator_client::OperatorClient;
use crate::setup::{
    Gateways, Host, PortAllocator, RelayService, allocate_added_endpoint, disable_forwarding,
    enable_forwarding, initialize_forwarding, layout, print_copy_instruction,
};
use crate::terminal::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Subcommand)]
pub enum Arguments {
    /// For the cluster's operator: write gateways.json, which the relay operator needs.
    Export(DirectoryArgument),
    /// For the cluster's operator: record the relays of the relay operator's relays.json.
    Import(FileArguments),
    /// Create mixing relays, for a separate operator or in an existing cluster directory.
    Init(InitArguments),
    /// Apply a new gateways.json: the collectors, their CA and the relay token.
    Update {
        #[command(flatten)]
        file: FileArguments,
        /// Apply a file that shares no collector, CA or token with the relays' present one.
        #[arg(long)]
        force: bool,
    },
    /// Make clients ship with URLs whose DNS names the relays share, so that added relays get traffic.
    SetPublicUrls {
        #[command(flatten)]
        arguments: UrlArguments,
        /// Further URLs, whose names lead to another region than the client's. A client tries one of
        /// them second.
        #[arg(long = "fallback", value_name = "URL", num_args = 1.., value_delimiter = ',')]
        fallback_urls: Vec<String>,
    },
    /// Add a relay with the settings of an existing one.
    Add {
        #[command(flatten)]
        server: AddArguments,
        /// Its failure domain. Required if the other relays have one.
        #[arg(long)]
        zone: Option<String>,
    },
    /// Give the relays failure domains, so that an upload's two copies are in different ones.
    SetZones {
        #[command(flatten)]
        service: DirectoryArgument,
        /// Three or more, in the order of the relays' numbers. A shorter list repeats.
        #[arg(value_name = "ZONE", required = true, value_delimiter = ',')]
        zones: Vec<String>,
    },
    /// Remove a relay from the cluster once it has emptied its spool, and from relays.json.
    Remove {
        #[command(flatten)]
        relay: NameArguments,
        #[command(flatten)]
        options: RemovalOptions,
    },
    /// For the cluster's operator: let a relay join under the name of a removed one.
    Readmit(NameArguments),
    /// Let the relays forward evaluations. Only for an operator who also runs the randomness service.
    EnableForwarding {
        #[command(flatten)]
        service: DirectoryArgument,
        /// The directory of the randomness service [default: D]
        #[arg(long, value_name = "DIRECTORY")]
        randomness_directory: Option<PathBuf>,
    },
    /// Make clients send their evaluations to the randomness service themselves.
    DisableForwarding(DirectoryArgument),
}

#[derive(Args, Clone, Copy)]
pub struct RemovalOptions {
    /// Do not wait for the relay, because its disk is lost or erased.
    #[arg(long)]
    force: bool,
    /// Let the cluster keep fewer than two running relays, which stops all uploads.
    #[arg(long)]
    allow_single_relay: bool,
}

#[derive(Args)]
pub struct AddArguments {
    #[command(flatten)]
    pub service: DirectoryArgument,
    /// The new server's machine. Required unless the others are on loopback.
    #[arg(long)]
    pub host: Option<Host>,
}

#[derive(Args)]
pub struct NameArguments {
    #[command(flatten)]
    target: DirectoryArgument,
    /// The relay, such as 3 or relay-3.
    #[arg(value_name = "RELAY", value_parser = parse_relay_name)]
    name: String,
}

#[derive(Args)]
pub struct FileArguments {
    #[command(flatten)]
    pub target: DirectoryArgument,
    /// The file that the other operator has sent.
    #[arg(value_name = "FILE")]
    pub path: PathBuf,
}

#[derive(Args)]
pub struct UrlArguments {
    #[command(flatten)]
    pub service: DirectoryArgument,
    /// At least two, because browsers fail over only between URLs. Each relay needs one of its own.
    #[arg(value_name = "URL", required = true, value_delimiter = ',')]
    pub urls: Vec<String>,
}

#[derive(Args)]
pub struct InitArguments {
    #[command(flatten)]
    service: DirectoryArgument,
    /// The file of `relay export`. Required unless D is the cluster's directory.
    #[arg(long = "gateways", value_name = "FILE")]
    gateways_path: Option<PathBuf>,
    /// Relays on this machine.
    #[arg(long = "relays", value_name = "N", default_value_t = 3, conflicts_with = "hosts", value_parser = value_parser!(u16).range(2..=64))]
    relay_count: u16,
    /// One host for each relay, instead of --relays.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    hosts: Vec<Host>,
    /// Failure domains of the relays, in their order: three or more. A shorter list repeats.
    #[arg(long, value_name = "ZONE,...", value_delimiter = ',')]
    zones: Vec<String>,
    /// First of at most 100 ports on each host.
    #[arg(long, value_name = "P", default_value_t = 7600)]
    base_port: u16,
    /// Use HTTPS on loopback too. Every other address always has it.
    #[arg(long)]
    tls: bool,
    /// The longest time that an envelope waits. A shorter one mixes fewer clients.
    #[arg(long, alias = "round", value_name = "DURATION", default_value = "8m", value_parser = crate::input::parse_duration)]
    max_delay: Duration,
    /// With uploads from fewer networks, envelopes wait for more.
    #[arg(long, value_name = "N", default_value_t = MixingConfig::default().min_sources, value_parser = value_parser!(u32).range(1..=1_000_000))]
    min_sources: u32,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let party = match &arguments {
        Arguments::Export(party)
        | Arguments::DisableForwarding(party)
        | Arguments::SetZones { service: party, .. }
        | Arguments::EnableForwarding { service: party, .. } => party,
        Arguments::Import(file) | Arguments::Update { file, .. } => &file.target,
        Arguments::SetPublicUrls { arguments, .. } => &arguments.service,
        Arguments::Add { server, .. } => &server.service,
        // These begin a transaction once they change files.
        Arguments::Init(_) | Arguments::Remove { .. } | Arguments::Readmit(_) => {
            return run_subcommand(arguments).await;
        }
    };
    let transaction = Transaction::begin(&party.directory)?;
    run_subcommand(arguments).await?;
    transaction.commit()
}

async fn run_subcommand(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Export(cluster) => export_gateways(&cluster.directory),
        Arguments::Import(FileArguments { target, path }) => {
            RelayService::load_received(&path)?.import(&target.directory)
        }
        Arguments::Init(arguments) => create_relays(&arguments),
        Arguments::Update { file, force } => {
            let directory = &file.target.directory;
            RelayService::load_own(directory)?;
            let gateways = Gateways::load(&file.path)?;
            ensure!(
                force || gateways.matches_relays(directory)?,
                "{} appears to be of another cluster: it has none of the collectors, the CA or the \
                 token that the relays use now. If all three have changed, add --force",
                file.path.display()
            );
            gateways.update_relays(directory)
        }
        Arguments::SetPublicUrls {
            arguments: UrlArguments { service, urls },
            fallback_urls,
        } => {
            let directory = &service.directory;
            let mut service = RelayService::load_own(directory)?;
            service.set_public_urls(directory, urls, &fallback_urls)?;
            service.publish(directory)
        }
        Arguments::Add { server, zone } => add_relay(
            &server.service.directory,
            server.host.as_ref(),
            zone.as_deref(),
        ),
        Arguments::SetZones { service, zones } => set_zones(&service.directory, &zones),
        Arguments::Remove { relay, options } => {
            remove_relay(&relay.target.directory, &relay.name, options).await
        }
        Arguments::Readmit(NameArguments { target, name }) => {
            let client = OperatorClient::load(&target.directory)?;
            let path = format!("/v1/relays/{name}");
            (client.send_request(Method::PUT, &path, |request| request)).await?;
            print_line(format_args!("{name} may join again."))
        }
        Arguments::EnableForwarding {
            service,
            randomness_directory,
        } => {
            let directory = &service.directory;
            RelayService::load_own(directory)?;
            enable_forwarding(
                directory,
                randomness_directory.as_ref().unwrap_or(directory),
            )?;
            print_copy_instruction(layout::FORWARDING_FILE);
            Ok(())
        }
        Arguments::DisableForwarding(service) => {
            RelayService::load_own(&service.directory)?;
            disable_forwarding(&service.directory)?;
            print_line("Deleted each forwarding.json. Delete its copies on other machines.")
        }
    }
}

fn export_gateways(directory: &Path) -> Result<()> {
    let path = directory.join(layout::GATEWAYS_FILE);
    write_json_file(&path, &Gateways::describe_cluster(directory)?)?;
    print_line(format_args!(
        "Wrote {}. It has the relay token, so send it privately.\n\
         The relay operator passes it to `asterism relay init --gateways`, or to `asterism relay update`.",
        path.display()
    ))
}

fn create_relays(arguments: &InitArguments) -> Result<()> {
    let directory = &arguments.service.directory;
    ensure!(
        u64::try_from(arguments.max_delay.as_millis())
            .is_ok_and(|delay_ms| MixingConfig::DELAY_RANGE_MS.contains(&delay_ms)),
        "--max-delay is {}, expected 100ms to 24h",
        humantime::format_duration(arguments.max_delay)
    );
    let endpoints = PortAllocator::for_directory(directory, arguments.base_port, arguments.tls)?
        .allocate_endpoints(&arguments.hosts, arguments.relay_count)?;
    let received = arguments
        .gateways_path
        .as_deref()
        .map(Gateways::load)
        .transpose()?;
    create_private_directory(directory)?;
    let transaction = Transaction::begin(directory)?;
    let gateways = match received {
        Some(gateways) => gateways,
        None => Gateways::describe_cluster(directory)
            .context("--gateways is required outside a cluster directory")?,
    };
    // A relay on loopback may be public through a reverse proxy, so it keeps its quota.
    let settings = RelayConfig {
        mixing: Some(MixingConfig {
            max_delay_ms: arguments.max_delay.as_millis() as u64,
            min_sources: arguments.min_sources,
            ..MixingConfig::default()
        }),
        ..RelayConfig::default()
    };
    let service = populate_directory(directory, |directory| {
        RelayService::create(directory, &endpoints, &arguments.zones, &gateways, settings)
    })?;
    initialize_forwarding(directory)?;
    print_line(format_args!(
        "Created {} relays in {}. Copy each relay-N to its host, and run there: asterism serve --config config.toml",
        endpoints.len(),
        directory.display()
    ))?;
    service.publish(directory)?;
    transaction.commit()
}

fn set_zones(directory: &Path, zones: &[String]) -> Result<()> {
    let mut service = RelayService::load_own(directory)?;
    service.set_zones(directory, zones)?;
    for relay in &service.relays {
        print_line(format_args!(
            "relay-{} is in zone {}.",
            relay.number, relay.zone
        ))?;
    }
    print_line("Copy each config.toml to its host, and restart one relay at a time.")?;
    service.publish(directory)
}

fn add_relay(directory: &Path, host: Option<&Host>, zone: Option<&str>) -> Result<()> {
    let mut service = RelayService::load_own(directory)?;
    let endpoints = Vec::from_iter(service.iterate_endpoints());
    let number = service.add_relay(
        directory,
        &allocate_added_endpoint(directory, &endpoints, host)?,
        zone,
    )?;
    print_line(format_args!(
        "Added relay-{number}. Copy it to its host and start it. The others need no restart."
    ))?;
    service.publish(directory)
}

/// Each party that has files in `directory` does its step.
async fn remove_relay(directory: &Path, name: &str, options: RemovalOptions) -> Result<()> {
    let has_cluster = directory.join(ClusterFile::FILE_NAME).exists();
    if has_cluster && layout::list_relay_directories(directory)?.is_empty() {
        return remove_member(directory, name, options).await;
    }
    let service = RelayService::load_own(directory)?;
    // A recovery can undo the cluster's step of an earlier removal.
    if has_cluster && service.find_number(name).is_none() {
        return remove_member(directory, name, options).await;
    }
    service.check_removal(name)?;
    match has_cluster {
        true => match remove_member(directory, name, options).await {
            Err(error) if has_never_joined(directory, name, &error).await? => print_line(
                format_args!("Removed {name}, which has never joined the cluster."),
            )?,
            result => result?,
        },
        false => print_line(format_args!(
            "Keep {name} running until the cluster's operator has completed `asterism relay remove {name}`."
        ))?,
    }
    let transaction = Transaction::begin(directory)?;
    // Other commands may have changed the file during the wait.
    let mut service = RelayService::load_own(directory)?;
    service.remove_relay(directory, service.check_removal(name)?)?;
    eprintln!(
        "Copy each remaining config.toml to relays on other machines. They need no restart.\n\
         Until a relay has its file, it counts {name} as down, so a further failure delays retried uploads."
    );
    service.publish(directory)?;
    transaction.commit()
}

/// Returns whether `error` is the cluster's refusal to remove a relay that it does not know.
async fn has_never_joined(directory: &Path, name: &str, error: &anyhow::Error) -> Result<bool> {
    let status_code = get_response_status(error);
    if !matches!(
        status_code,
        Some(StatusCode::NOT_FOUND | StatusCode::UNPROCESSABLE_ENTITY)
    ) {
        return Ok(false);
    }
    let status = OperatorClient::load(directory)?.get_status().await?;
    Ok((status.relays.iter()).all(|relay| relay.report.name != name))
}

async fn remove_member(directory: &Path, name: &str, options: RemovalOptions) -> Result<()> {
    let (client, path) = (
        OperatorClient::load(directory)?,
        format!("/v1/relays/{name}"),
    );
    // The cluster checks this too, but its message cannot name the option.
    if !options.force && !options.allow_single_relay {
        (client.get_status().await?.check_relay_removal(name))
            .map_err(|cause| anyhow!("{cause}; to stop the uploads, add --allow-single-relay"))?;
    }
    let parameters = [
        ("force", options.force),
        ("allow_single_relay", options.allow_single_relay),
    ];
    let add_query = |request: RequestBuilder| request.query(&parameters);
    (client.send_request(Method::DELETE, &path, add_query)).await?;
    eprintln!(
        "{name} takes no more uploads. Waiting until it has emptied its spool.\n\
         You can interrupt this command and repeat it later. If the disk is lost, add --force."
    );
    while (client.get_status().await?.relays.iter()).any(|relay| relay.report.name == name) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    if options.force {
        wait_for_second_copies(&client).await?;
    }
    print_line(format_args!("Removed {name}. Stop it, and erase its disk."))
}

/// Warns instead if a relay is down or only one remains, because the next step may be the remedy.
async fn wait_for_second_copies(client: &OperatorClient) -> Result<()> {
    loop {
        let status = client.get_status().await?;
        let Some(cause) = status.health.find_cause(CauseCode::RelaySingleCopy) else {
            return Ok(());
        };
        if status.relays.len() < 2 || !status.relays.iter().all(|relay| relay.is_up) {
            eprintln!(
                "{}. Erase no other relay's disk while `asterism status` reports {}.",
                cause.message, cause.code
            );
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn parse_relay_name(text: &str) -> Result<String, RelayError> {
    let name = text.parse::<usize>();
    let name = name.map_or_else(|_| text.into(), |number| format!("relay-{number}"));
    MixingConfig::check_name(&name).map(|()| name)
}
