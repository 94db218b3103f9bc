//! `issuer`: the issuer of session tokens, and whether the servers ask for them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use asterism_deployment::ClusterFile;
use asterism_enrollment::EnrollmentMode;
use clap::Subcommand;

use super::DirectoryArgument;
use crate::files::populate_directory;
use crate::setup::issuer::{
    IssuerOptions, create_issuer, parse_mode, parse_token_count, set_enrollment_mode,
    sign_issuer_keys,
};
use crate::setup::{PortAllocator, RandomnessService, layout, save_cluster_file};
use crate::terminal::{format_list, print_line};

#[derive(Subcommand)]
pub enum Arguments {
    /// Add an issuer to a cluster directory. The servers ignore its tokens until `set-mode`.
    Init {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// First of at most 100 ports on its host.
        #[arg(long, value_name = "P", default_value_t = 7400)]
        base_port: u16,
        #[command(flatten)]
        options: IssuerOptions,
    },
    /// Set how the relays and randomness replicas of the directory treat tokens.
    SetMode {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// Without a token, a request is charged to its address (counted) or refused (required).
        #[arg(value_parser = parse_mode())]
        mode: EnrollmentMode,
        /// The issuer's token-key.json [default: that of the directory]
        #[arg(long = "key", value_name = "FILE")]
        key_path: Option<PathBuf>,
    },
    /// Sign the issuer's keys again, after a change of token-key.json or to change the quota.
    Sign {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// The tokens that one enrollment gets in each epoch [default: unchanged]
        #[arg(long = "tokens-per-epoch", value_name = "N", value_parser = parse_token_count())]
        token_count: Option<u16>,
    },
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Init {
            cluster,
            base_port,
            options,
        } => add_issuer(&cluster.directory, base_port, &options),
        Arguments::SetMode {
            cluster,
            mode,
            key_path,
        } => set_mode(&cluster.directory, mode, key_path.as_deref()),
        Arguments::Sign {
            cluster,
            token_count,
        } => sign_issuer_keys(&cluster.directory, token_count),
    }
}

fn add_issuer(directory: &Path, base_port: u16, options: &IssuerOptions) -> Result<()> {
    let mut file = ClusterFile::load(directory)?;
    let epochs = (file.epochs)
        .context("cluster.json has no epochs; run `asterism randomness import randomness.json`")?;
    let endpoint =
        PortAllocator::for_directory(directory, base_port, file.ca_certificate.is_some())?
            .allocate_bindable_endpoint(options.issuer_host.as_ref())?;
    let service_path = directory.join(layout::RANDOMNESS_SERVICE_FILE);
    let service = (service_path
        .exists()
        .then(|| RandomnessService::load(&service_path)))
    .transpose()?;
    let named_schedules = service
        .map(|service| service.named_schedules)
        .unwrap_or_default();
    populate_directory(directory, |staging| {
        create_issuer(
            directory,
            staging,
            &endpoint,
            (epochs, &named_schedules),
            options,
        )
    })?;
    file.issuer_url = Some(endpoint.format_url());
    file.issuer_ca_certificate = file.ca_certificate.clone();
    save_cluster_file(directory, &file)?;
    print_line(format_args!(
        "Created {}. Copy it to its host, and run there: asterism serve --config config.toml\n\
         Then run `asterism issuer set-mode counted`, and ship the output of `asterism client-config`.",
        directory.join(layout::ISSUER_DIRECTORY).display()
    ))
}

fn set_mode(directory: &Path, mode: EnrollmentMode, key_path: Option<&Path>) -> Result<()> {
    let directories = [
        layout::list_node_directories(directory)?,
        layout::list_relay_directories(directory)?,
        layout::list_replica_directories(directory)?,
    ];
    ensure!(
        directories.iter().any(|list| !list.is_empty()),
        "{} has no node-N, relay-N or randomness-N directory",
        directory.display()
    );
    let changed_directories = set_enrollment_mode(directory, mode, key_path)?;
    let names = changed_directories
        .iter()
        .filter_map(|path| Some(path.file_name()?.display()));
    match changed_directories.is_empty() {
        true => print_line("No config.toml has changed.")?,
        false => print_line(format_args!(
            "Updated {}. Copy config.toml and any {} to their machines, and restart them one at a time.",
            format_list(names),
            layout::TOKEN_KEY_FILE
        ))?,
    }
    if directories.iter().any(Vec::is_empty) {
        eprintln!("The other operators must run this command in their directories too.");
    }
    Ok(())
}
