//! `report-log set`: gives the nodes a report log, or a new store for it.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use asterism_report_log::{ReportLogConfig, S3Config};
use clap::Subcommand;

use super::DirectoryArgument;
use crate::config::Config;
use crate::files::write_private_file;
use crate::input::read_toml;
use crate::setup::recovery_key::{install_recovery_key, read_recovery_key};
use crate::setup::{BucketOptions, LogLocation, layout, set_config_section};
use crate::terminal::print_line;

#[derive(Subcommand)]
pub enum Arguments {
    /// Write the `report_log` section to every node's config.toml, and create the recovery key if there is none.
    Set {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// s3://BUCKET/PREFIX, or a directory that every node mounts [default on one machine: D/report-log]
        url: Option<String>,
        #[command(flatten)]
        bucket: BucketOptions,
        /// Create a new recovery-key.json in place of one that is lost or leaked.
        #[arg(long)]
        replace_recovery_key: bool,
        /// Replace the nodes' store, which is lost for good, by an empty one. The open epochs then have a gap.
        #[arg(long)]
        replace_lost: bool,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments::Set {
        cluster,
        url,
        bucket,
        replace_recovery_key,
        replace_lost,
    } = arguments;
    let directory = &cluster.directory;
    let node_directories = layout::find_node_directories(directory)?;
    let configs = (node_directories.iter())
        .map(|node_directory| read_toml(&node_directory.join(layout::CONFIG_FILE)))
        .collect::<Result<Vec<Config>>>()?;
    let own_key = read_recovery_key(directory)?.map(|key| key.derive_public_key());
    let node_keys = Vec::from_iter(
        configs
            .iter()
            .filter_map(|config| config.cluster.as_ref()?.recovery_public_key),
    );
    ensure!(
        replace_recovery_key
            || node_keys.is_empty()
            || own_key.is_some_and(|key| node_keys.contains(&key)),
        "{} is missing, or is not the key of the nodes' cluster.recovery_public_key; copy the right one \
         there, or add --replace-recovery-key if it is lost or leaked",
        directory.join(layout::RECOVERY_KEY_FILE).display()
    );
    let is_local = configs.iter().flat_map(|config| &config.node).all(|node| {
        (node.listen_address.parse::<SocketAddr>()).is_ok_and(|address| address.ip().is_loopback())
    });
    let is_bucket = url.as_ref().is_some_and(|url| url.starts_with("s3://"));
    let first_bucket = configs.iter().find_map(get_bucket);
    // Nodes in different networks may reach one bucket through different endpoints.
    let parse_location = |former: Option<&S3Config>| {
        let options = bucket.with_defaults_from(former.or(first_bucket).filter(|_| is_bucket));
        LogLocation::parse_url(url.as_deref(), &options, is_local, "a URL")
    };
    let location = parse_location(None)?;
    let (section, credentials) = (location.to_config(), location.read_credentials()?);
    let mut former_sections = configs
        .iter()
        .flat_map(|config| &config.report_log)
        .peekable();
    let is_first_store = former_sections.peek().is_none();
    let is_replaced = !former_sections.all(|former| is_same_store(former, &section));
    // A directory from before the first `report-log set` may have been restored with the key.
    let is_own_store = match own_key.filter(|_| is_first_store) {
        Some(key) => location.has_log_of(key).await,
        None => false,
    };
    let must_be_unused = is_first_store && !is_own_store || is_replaced && replace_lost;
    location.check_store(must_be_unused).await?;
    ensure!(
        !is_replaced || replace_lost,
        "the nodes have another report log, and a new one would lack their epochs; to move it, stop \
         the nodes, copy the objects, and edit [report_log] in each config.toml; if it is lost for \
         good, add --replace-lost"
    );
    if is_local {
        location.create_directory(directory)?;
    }
    install_recovery_key(directory, replace_recovery_key)?;
    for (node_directory, config) in node_directories.iter().zip(&configs) {
        if let Some(credentials) = &credentials {
            let path = node_directory.join(layout::REPORT_LOG_CREDENTIALS_FILE);
            write_private_file(&path, credentials)?;
        }
        let section = parse_location(get_bucket(config))?.to_config();
        set_config_section(node_directory, "report_log", &section)?;
    }
    let copied_files = match credentials {
        Some(_) => format!("config.toml and {}", layout::REPORT_LOG_CREDENTIALS_FILE),
        None => layout::CONFIG_FILE.into(),
    };
    let last_step = match replace_lost {
        true => " Then run `asterism recover --yes`.",
        false => "",
    };
    print_line(format_args!(
        "Back up {}. Copy each node's {copied_files} to its machine, and restart the nodes one at a time.{last_step}",
        directory.join(layout::RECOVERY_KEY_FILE).display()
    ))
}

fn get_bucket(config: &Config) -> Option<&S3Config> {
    config.report_log.as_ref()?.s3.as_ref()
}

/// Another endpoint, region or file of credentials may still reach the same objects.
fn is_same_store(former: &ReportLogConfig, new: &ReportLogConfig) -> bool {
    let [former_path, new_path] = [former, new]
        .map(|config| (config.s3.as_ref()).map(|s3| (&s3.bucket, s3.prefix.trim_matches('/'))));
    former.directory == new.directory && former_path == new_path
}
