//! The relay's permanent identity in the cluster.

use std::path::Path;

use asterism_storage::{Disk, read_atomic, write_atomic};

use crate::{MixingConfig, RelayError};

const FILE_NAME: &str = "name";
/// The configured name of the relay that uses the directory.
const OWNER_FILE_NAME: &str = "owner";
const FILE_VERSION: u32 = 1;

/// Returns the configured name, or else a random one that stays with `disk`. Release 0.2 did not
/// require a name, and allowed any characters in it.
pub(super) fn load_name(config: &MixingConfig, disk: &dyn Disk) -> Result<String, RelayError> {
    let Err(error) = MixingConfig::check_name(&config.name) else {
        check_owner(&config.name, disk)?;
        return Ok(config.name.clone());
    };
    let name = match read_atomic(disk, Path::new(FILE_NAME), FILE_VERSION)? {
        Some(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
        None => {
            let name = format!("relay-{:012x}", rand::random::<u64>() >> 16);
            write_atomic(disk, Path::new(FILE_NAME), FILE_VERSION, name.as_bytes())?;
            name
        }
    };
    tracing::warn!(name, "using a generated name, because {error}");
    Ok(name)
}

/// On another relay's directory, both relays would report a lost disk. The file is only a safeguard,
/// so a damaged one is replaced, and a full disk does not prevent the start.
fn check_owner(name: &str, disk: &dyn Disk) -> Result<(), RelayError> {
    let path = Path::new(OWNER_FILE_NAME);
    match read_atomic(disk, path, FILE_VERSION) {
        Ok(Some(owner)) if owner != name.as_bytes() => {
            return Err(RelayError::ForeignDirectory {
                owner: String::from_utf8_lossy(&owner).into_owned(),
                name: name.into(),
            });
        }
        Ok(Some(_)) => {}
        Ok(None) | Err(_) => {
            if let Err(error) = write_atomic(disk, path, FILE_VERSION, name.as_bytes()) {
                tracing::warn!(%error, "cannot record the owner of the data directory");
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use asterism_storage::OsDisk;

    use super::*;

    #[test]
    fn relay_refuses_the_data_directory_of_another() {
        let directory = tempfile::tempdir().unwrap();
        let disk = OsDisk::new(directory.path()).unwrap();
        let load = |name: &str| {
            let config = MixingConfig {
                name: name.into(),
                ..MixingConfig::default()
            };
            load_name(&config, &disk).map_err(|error| error.to_string())
        };
        assert!(load("").unwrap().starts_with("relay-"));
        assert_eq!(load("first").unwrap(), "first");
        let message = load("second").unwrap_err();
        assert!(message.contains(r#"belongs to relay "first""#), "{message}");
        assert_eq!(load("first").unwrap(), "first");
    }
}
