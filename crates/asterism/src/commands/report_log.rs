//! `report-log set`: gives the nodes a report log, or a new store for it.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use asterism_cluster::read_recovery_public_key;
use asterism_envelope::EnvelopeKey;
use asterism_report_log::{ReportLogConfig, S3Config};
use clap::Subcommand;

use super::DirectoryArgument;
use crate::config::Config;
use crate::files::write_private_file;
use crate::input::read_toml;
use crate::setup::recovery_key::{install_recovery_key, read_recovery_key};
use crate::setup::{BucketOptions, LogLocation, finish_log_move, layout, set_config_section};
use crate::terminal::print_line;

#[derive(Subcommand)]
pub enum Arguments {
    /// Write the `report_log` section to every node's config.toml, and create the recovery key if there is none.
    ///
    /// If URL has a complete copy of the nodes' log, this deletes the log at its former location.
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
    let is_moved = is_replaced && !replace_lost;
    if is_moved {
        let mut new_config = location.to_operator_config();
        if new_config == ReportLogConfig::default() {
            new_config.directory = Some(directory.join(layout::REPORT_LOG_DIRECTORY));
        }
        let former_configs =
            (node_directories.iter().zip(&configs)).filter_map(|(path, config)| {
                let mut former =
                    (config.report_log.clone()).filter(|own| !is_same_store(own, &section))?;
                former.resolve_paths(path);
                Some(former)
            });
        move_log(former_configs.collect(), &new_config, &node_keys).await?;
    }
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
    if is_moved {
        return print_line(format_args!(
            "The former location no longer has the log. Back up the cluster directory again, copy \
             each node's {copied_files} to its machine, and start the nodes."
        ));
    }
    let last_step = match replace_lost {
        true => " Then run `asterism recover --yes`.",
        false => "",
    };
    print_line(format_args!(
        "Back up {}. Copy each node's {copied_files} to its machine, and restart the nodes one at a time.{last_step}",
        directory.join(layout::RECOVERY_KEY_FILE).display()
    ))
}

/// Fails unless `new_config` has a copy of the log, and otherwise deletes it from the former locations.
async fn move_log(
    mut former_configs: Vec<ReportLogConfig>,
    new_config: &ReportLogConfig,
    node_keys: &[EnvelopeKey],
) -> Result<()> {
    let new_store = new_config.open_store()?;
    let logged_key = read_recovery_public_key(&*new_store).await;
    ensure!(
        matches!(logged_key, Ok(Some(key)) if node_keys.contains(&key)),
        "the nodes have another report log, and a new one would lack their epochs; to move it, stop \
         the nodes, copy the objects, and repeat the command; if it is lost for good, add \
         --replace-lost"
    );
    former_configs.dedup_by(|own, other| own.s3.is_some() && is_same_store(own, other));
    for former in former_configs {
        (finish_log_move(&former, new_config).await).context("cannot move the report log")?;
    }
    Ok(())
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
