//! `signing-key`: rotation of the key that signs the clients' configuration.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use asterism_deployment::ClusterFile;
use clap::Subcommand;

use super::DirectoryArgument;
use crate::files::run_transaction;
use crate::setup::layout;
use crate::setup::signing_keys::{add_signing_key, create_standby_key, remove_oldest_signing_key};
use crate::terminal::print_line;

#[derive(Subcommand)]
pub enum Arguments {
    /// Add a key that signs in addition to the earlier ones, and print its verification key.
    Rotate {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// Add the key in this file of `create-standby`, instead of a new one.
        #[arg(long, value_name = "FILE")]
        standby: Option<PathBuf>,
    },
    /// Create a key that clients ship with before it signs, so that it can replace a leaked one.
    CreateStandby {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// The new file for its secret. Keep it offline.
        file: PathBuf,
    },
    /// Remove the oldest key. Clients that ship with no later key can no longer report.
    Retire {
        #[command(flatten)]
        cluster: DirectoryArgument,
        /// Confirm that those clients stop.
        #[arg(long)]
        yes: bool,
    },
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let (Arguments::Rotate { cluster, .. }
    | Arguments::CreateStandby { cluster, .. }
    | Arguments::Retire { cluster, .. }) = &arguments;
    run_transaction(&cluster.directory, || change_keys(&arguments))
}

fn change_keys(arguments: &Arguments) -> Result<()> {
    match arguments {
        Arguments::CreateStandby { cluster, file } => {
            return print_line(create_standby_key(&cluster.directory, file)?);
        }
        Arguments::Rotate { cluster, standby } => {
            add_signing_key(&cluster.directory, standby.as_deref())?;
            let key = ClusterFile::load(&cluster.directory)?.verification_key;
            print_line(key.expect("a key was added"))?;
        }
        Arguments::Retire { cluster, yes } => {
            ensure!(
                *yes,
                "clients that ship with only the oldest key could no longer report; add --yes to retire it"
            );
            remove_oldest_signing_key(&cluster.directory)?;
        }
    }
    eprintln!(
        "Updated each node-N/{}. Copy it to nodes on other machines; they need no restart.\n\
         Relays serve the change within their max_delay after that.",
        layout::SIGNING_KEY_FILE
    );
    Ok(())
}
