//! The keys with which collectors sign the configuration. The first is the newest.

use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use asterism_collector::{KeyEntry, KeyFile, generate_signing_key_file, read_verification_key};
use asterism_deployment::ClusterFile;
use asterism_envelope::{MAX_SIGNATURE_COUNT, VerificationKey};

use super::{layout, save_cluster_file};
use crate::files::{read_file, write_private_file};

/// Creates the first key in a directory of release 0.1, and returns whether it did.
pub fn ensure_signing_key(directory: &Path) -> Result<bool> {
    if ClusterFile::load(directory)?.verification_key.is_some() {
        return Ok(false);
    }
    // An interrupted run, or the operator, may have written one already.
    let path = layout::find_node_directories(directory)?[0].join(layout::SIGNING_KEY_FILE);
    let text = match path.exists() {
        true => read_file(&path)?,
        false => generate_signing_key_file().to_string(),
    };
    write_key_files(directory, &text).map(|()| true)
}

/// Writes a new key to `path`, and lists it for the clients.
pub fn create_standby_key(directory: &Path, path: &Path) -> Result<VerificationKey> {
    let mut file = ClusterFile::load(directory)?;
    ensure!(!path.exists(), "{} already exists", path.display());
    write_private_file(path, &generate_signing_key_file())?;
    let key = read_verification_key(path)?;
    file.standby_verification_keys.push(key);
    save_cluster_file(directory, &file).map(|()| key)
}

/// Adds a new key or that of `standby_path`, which signs in addition to the earlier ones.
pub fn add_signing_key(directory: &Path, standby_path: Option<&Path>) -> Result<()> {
    let text = match standby_path {
        Some(path) => {
            let keys = ClusterFile::load(directory)?.standby_verification_keys;
            ensure!(
                keys.contains(&read_verification_key(path)?),
                "the key in {} is not in standby_verification_keys of cluster.json: it is in use, or \
                 a later standby key has revoked it, or it belongs to another cluster",
                path.display()
            );
            read_file(path)?
        }
        None if ensure_signing_key(directory)? => return Ok(()),
        None => generate_signing_key_file().to_string(),
    };
    edit_keys(directory, |keys| {
        ensure!(
            keys.len() < MAX_SIGNATURE_COUNT,
            "there are {} signing keys, which is the limit; run `asterism signing-key retire` first",
            keys.len()
        );
        let mut entry = KeyFile::parse(&text)
            .map_err(anyhow::Error::msg)?
            .entries
            .remove(0);
        let is_unused = |id: &u8| keys.iter().all(|key| key.id != *id);
        entry.id = (1..).find(is_unused).expect("there are few keys");
        keys.insert(0, entry);
        Ok(())
    })
}

pub fn remove_oldest_signing_key(directory: &Path) -> Result<()> {
    edit_keys(directory, |keys| {
        ensure!(
            keys.len() > 1,
            "there is 1 signing key, expected at least 2; run `asterism signing-key rotate` first"
        );
        keys.pop();
        eprintln!(
            "Removed the oldest key, so {} of them still sign.",
            keys.len()
        );
        Ok(())
    })
}

fn edit_keys(directory: &Path, edit: impl FnOnce(&mut Vec<KeyEntry>) -> Result<()>) -> Result<()> {
    let path = layout::find_node_directories(directory)?[0].join(layout::SIGNING_KEY_FILE);
    let mut file = KeyFile::parse(&read_file(&path)?)
        .map_err(|reason| anyhow!("{} is not a valid key file: {reason}", path.display()))?;
    edit(&mut file.entries)?;
    write_key_files(directory, &file.to_text())
}

fn write_key_files(directory: &Path, text: &str) -> Result<()> {
    let mut file = ClusterFile::load(directory)?;
    for node_directory in layout::list_node_directories(directory)? {
        let path = node_directory.join(layout::SIGNING_KEY_FILE);
        write_private_file(&path, text)?;
        file.verification_key = Some(read_verification_key(&path)?);
    }
    let keys = &mut file.standby_verification_keys;
    if let Some(index) = keys
        .iter()
        .position(|&key| Some(key) == file.verification_key)
    {
        // A client that has seen this key refuses the standby keys before it.
        for key in keys.drain(..=index).take(index) {
            eprintln!("Removed the earlier standby key {key}, which clients now refuse.");
        }
    }
    save_cluster_file(directory, &file)
}
