//! `bootstrap`: copies the initial state of a node or randomness replica to its volume, at most once.
//!
//! An empty volume cannot tell a first start from a lost disk, so the source records which volume
//! it was given to. The volume forgets its ID after the copy, and nothing matches the record again.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use asterism_cluster::{NodeError, has_cluster_state};
use asterism_randomness::has_key_state;
use clap::Args;

use crate::config::Config;
use crate::files::{
    create_private_directory, lock_directory, read_file, write_private_bytes, write_private_file,
};
use crate::setup::tokens::generate_token;
use crate::terminal::print_line;

/// Holds the same random ID in the source and, until the copy is complete, in the data directory.
const CLAIM_FILE: &str = "bootstrap-claim";

#[derive(Args)]
pub struct Arguments {
    /// The process's config.toml, whose data_directory is on the volume.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The only copy of the data/ that `init` wrote for the process. It must be writable and persistent.
    #[arg(long = "from", value_name = "DIRECTORY")]
    source: PathBuf,
}

pub fn run_command(Arguments { config, source }: Arguments) -> Result<()> {
    let config = Config::load(&config)?;
    let has_state = |directory: &Path| match (&config.node, &config.randomness) {
        (Some(node), _) => Ok(has_cluster_state(directory, node.id)?),
        (_, Some(_)) => Ok(has_key_state(directory)?),
        _ => bail!("--config has neither [node] nor [randomness]; a relay needs no bootstrap"),
    };
    let target = &config.data_directory;
    create_private_directory(target)?;
    let _source_lock = lock_directory(&source)?;
    ensure!(
        !target.canonicalize()?.starts_with(source.canonicalize()?),
        "--from contains data_directory {}, expected a directory on another volume",
        target.display()
    );
    let target_handle = lock_directory(target)?;

    let [source_claim, target_claim] = [&source, target].map(|path| path.join(CLAIM_FILE));
    if !source_claim.try_exists()? {
        // A replica generates its seed on the volume, because a copy would yield every later key.
        ensure!(
            match config.node {
                Some(_) => has_state(&source)?,
                None => list_entries(&source)?
                    .iter()
                    .all(|path| is_empty_file(path)),
            },
            "--from {} is not the data/ of a first start",
            source.display()
        );
        let volume_id = generate_token();
        write_private_file(&target_claim, &volume_id)?;
        write_private_file(&source_claim, &volume_id)?;
    }
    let has_claim = target_claim.try_exists()?;
    // A node repairs a corrupt state from its peers, so that must not prevent its start.
    let has_target_state = has_state(target).or_else(|error| match error.downcast_ref() {
        Some(NodeError::Storage(cause))
            if cause.is_corrupt() || cause.get_unreadable_range().is_some() =>
        {
            Ok(true)
        }
        _ => Err(error),
    })?;
    let message = if has_target_state {
        "The data directory has its state already."
    } else if has_claim && read_file(&target_claim)? == read_file(&source_claim)? {
        copy_directory(&source, target)
            .with_context(|| format!("cannot copy --from to {}", target.display()))?;
        "The data directory is ready for the first start."
    } else {
        "The initial state was used before, so the process copies any missing state from its peers."
    };
    if has_claim {
        fs::remove_file(target_claim)?;
        target_handle.sync_all()?;
    }
    print_line(message)
}

fn is_empty_file(path: &Path) -> bool {
    (path.metadata()).is_ok_and(|metadata| metadata.is_file() && metadata.len() == 0)
}

/// Returns the subdirectories before the files, so that a node's state file completes a copy.
fn list_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = directory.read_dir()?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| !path.ends_with(CLAIM_FILE));
    paths.sort_by_key(|path| path.is_file());
    Ok(paths)
}

/// Replaces each file atomically and durably.
fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    for path in list_entries(source)? {
        let target_path = target.join(path.strip_prefix(source)?);
        if path.is_dir() {
            create_private_directory(&target_path)?;
            copy_directory(&path, &target_path)?;
            File::open(target)?.sync_all()?;
        } else {
            write_private_bytes(&target_path, &fs::read(&path)?)?;
        }
    }
    Ok(())
}
