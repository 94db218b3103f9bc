//! The key to which the nodes wrap each epoch's key in the report log.

use std::path::Path;

use anyhow::Result;
use asterism_cluster_api::RecoveryKey;
use serde::{Deserialize, Serialize};

use super::config_file::set_config_value;
use super::layout;
use crate::files::{read_json_file, write_json_file};

const FORMER_KEY_PREFIX: &str = "former-recovery-key-";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RecoveryKeyFile {
    secret_key: RecoveryKey,
}

/// Returns `None` for a cluster directory without the file, as from release 0.3.1.
pub fn read_recovery_key(directory: &Path) -> Result<Option<RecoveryKey>> {
    let path = directory.join(layout::RECOVERY_KEY_FILE);
    if !path.try_exists()? {
        return Ok(None);
    }
    let file: RecoveryKeyFile = read_json_file(&path, layout::RECOVERY_KEY_FILE)?;
    Ok(Some(file.secret_key))
}

/// Returns the keys that `--replace-recovery-key` has replaced, unless the operator has deleted them.
pub fn read_former_keys(directory: &Path) -> Result<Vec<RecoveryKey>> {
    let mut keys = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(FORMER_KEY_PREFIX) && name.ends_with(".json") {
            keys.push(read_json_file::<RecoveryKeyFile>(&entry.path(), &name)?.secret_key);
        }
    }
    Ok(keys)
}

/// Creates the key if it is missing or `should_replace`, and gives each node its public key.
pub fn install_recovery_key(directory: &Path, should_replace: bool) -> Result<()> {
    let node_directories = layout::find_node_directories(directory)?;
    let secret_key = match read_recovery_key(directory)? {
        Some(key) if !should_replace => key,
        former_key => {
            former_key.map_or(Ok(()), |key| save_former_key(directory, key))?;
            let file = RecoveryKeyFile {
                secret_key: RecoveryKey(rand::random()),
            };
            write_json_file(&directory.join(layout::RECOVERY_KEY_FILE), &file)?;
            file.secret_key
        }
    };
    let public_key = hex::encode(secret_key.derive_public_key().0);
    for node_directory in node_directories {
        let value = public_key.as_str().into();
        set_config_value(&node_directory, "cluster.recovery_public_key", value)?;
    }
    Ok(())
}

/// Until a node has the new key, only `secret_key` opens the log.
fn save_former_key(directory: &Path, secret_key: RecoveryKey) -> Result<()> {
    let prefix = hex::encode(&secret_key.derive_public_key().0[..4]);
    let path = directory.join(format!("{FORMER_KEY_PREFIX}{prefix}.json"));
    write_json_file(&path, &RecoveryKeyFile { secret_key })
}
