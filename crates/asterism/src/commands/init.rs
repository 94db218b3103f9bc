//! `init`: creates a cluster directory.

use anyhow::Result;
use clap::Args;

use super::DirectoryArgument;
use crate::setup::{ClusterOptions, LogLocation, create_cluster};
use crate::terminal::print_line;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    #[command(flatten)]
    options: ClusterOptions,
}

pub async fn run_command(Arguments { cluster, options }: Arguments) -> Result<()> {
    if options.report_log_url.is_some() {
        options.parse_log_location()?.check_store(true).await?;
    }
    let file = create_cluster(&cluster.directory, &options)?;
    let directory = cluster.directory.display();
    let start_step = if options.hosts.is_empty() {
        format!("Start it with: asterism up --directory {directory}")
    } else {
        let log_step = match options.parse_log_location()? {
            LogLocation::Directory(path) => format!(
                "Mount one shared directory at {} on every node.\n",
                path.display()
            ),
            _ => String::new(),
        };
        log_step
            + "Move each process's data/ to its host with a copy of the other files in its directory,\n\
         and run there: asterism serve --config config.toml"
    };
    let client_step = if file.relay_urls.is_empty() {
        format!(
            "Clients report privately through mixing relays, which another party runs. To add them:\n  \
             1. Run `asterism relay export --directory {directory}`, and send gateways.json to that party.\n  \
             2. It runs `asterism relay init --gateways gateways.json --hosts ...`, and returns relays.json.\n  \
             3. Run `asterism relay import relays.json --directory {directory}`."
        )
    } else {
        format!("Then print what clients ship with: asterism client-config --directory {directory}")
    };
    print_line(format_args!(
        "Created a cluster in {directory} (nodes: {}, randomness replicas: {}, relays: {}).\n{start_step}\n{client_step}",
        file.operator_urls.len(),
        file.randomness_urls.len(),
        file.relay_urls.len()
    ))
}
