//! `forwarding.json`: all that the randomness operator gives to relays that it runs itself.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use asterism_randomness::derive_forwarding_token;
use asterism_relay::ForwardingFile;

use super::replicas::ReplicaFiles;
use super::{RandomnessService, layout};
use crate::files::{remove_file, write_json_file};

/// Lets the relays of `directory` forward evaluations to the replicas of `service_directory`, with
/// the quota of the first replica.
pub fn enable_forwarding(directory: &Path, service_directory: &Path) -> Result<()> {
    let replica_directories = layout::list_replica_directories(service_directory)?;
    let replica_directory = replica_directories.first().with_context(|| {
        let directory = service_directory.display();
        format!("{directory} has no randomness-N directory, expected it in --randomness-directory")
    })?;
    let replica = ReplicaFiles::load(replica_directory.clone())?;
    let (config, service) = (
        replica.config,
        RandomnessService::load_own(service_directory)?,
    );
    let file = ForwardingFile {
        urls: service.urls,
        ca_certificate: service.ca_certificate,
        token: derive_forwarding_token(&replica.directory.join(config.secret_path))?.to_string(),
        evaluations_per_s: config.rate_limit.evaluations_per_s.try_into()?,
        burst_evaluations: config.rate_limit.burst_evaluations,
    };
    list_forwarding_paths(directory)?.try_for_each(|path| write_json_file(&path, &file))
}

pub fn disable_forwarding(directory: &Path) -> Result<()> {
    for path in list_forwarding_paths(directory)?.filter(|path| path.exists()) {
        remove_file(&path)?;
    }
    Ok(())
}

/// Enables forwarding for new relays if their operator has the replicas in the same `directory`.
pub fn initialize_forwarding(directory: &Path) -> Result<()> {
    match layout::list_replica_directories(directory)?.is_empty() {
        true => Ok(()),
        false => enable_forwarding(directory, directory),
    }
}

/// Passes a change of the replicas of `directory` on to its relays, if they forward.
pub fn update_forwarding(directory: &Path) -> Result<bool> {
    let is_enabled = list_forwarding_paths(directory)?.any(|path| path.exists());
    if is_enabled {
        enable_forwarding(directory, directory)?;
    }
    Ok(is_enabled)
}

fn list_forwarding_paths(directory: &Path) -> Result<impl Iterator<Item = PathBuf>> {
    let directories = layout::list_relay_directories(directory)?.into_iter();
    Ok(directories.map(|directory| directory.join(layout::FORWARDING_FILE)))
}
