//! `init`: creates a cluster directory.

use anyhow::Result;
use clap::Args;

use super::DirectoryArgument;
use crate::setup::{ClusterOptions, create_cluster};
use crate::terminal::print_line;

/// Each epoch in its grace period has its own Raft groups, so their number should stay small.
const MAX_USUAL_GRACE_EPOCH_COUNT: u64 = 16;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    #[command(flatten)]
    options: ClusterOptions,
}

pub fn run_command(Arguments { cluster, options }: Arguments) -> Result<()> {
    let file = create_cluster(&cluster.directory, &options)?;
    let grace_epoch_count = options.schedule.grace_period_s / options.schedule.length_s;
    if grace_epoch_count > MAX_USUAL_GRACE_EPOCH_COUNT {
        eprintln!(
            "warning: --grace-period spans {grace_epoch_count} epochs, which all stay open and \
             use CPU and memory; for a cluster that runs that long, choose a shorter one"
        );
    }
    let directory = cluster.directory.display();
    let next_step = if options.hosts.is_empty() {
        format!("Start it with: asterism up --directory {directory}")
    } else {
        "Move each process's data/ to its host with a copy of the other files in its directory,\n\
         and run there: asterism serve --config config.toml"
            .to_owned()
    };
    print_line(format_args!(
        "Created a cluster in {directory} (nodes: {}, randomness replicas: {}).\n{next_step}",
        file.operator_urls.len(),
        file.randomness_urls.len()
    ))
}
