//! Creation of a new service.

use std::path::{Path, PathBuf};

use asterism_protocol::EpochSchedule;
use asterism_storage::{OsDisk, StorageError};

use crate::admin::ReplicaSecret;
use crate::replica::{STATE_FILE_NAME, StoredState};
use crate::{Clock, RandomnessError, Result, SystemClock};

/// Where one replica keeps its secrets.
#[derive(Clone, Debug)]
pub struct ReplicaPaths {
    /// Holds the key state. It must never be backed up, because a copy yields all later keys.
    pub data_directory: PathBuf,
    /// Holds the secret that authenticates replicas. It must survive the loss of `data_directory`.
    pub secret_path: PathBuf,
}

/// Generates one seed and one replica secret, and writes both for each of `replicas`.
pub fn initialize_replicas(replicas: &[ReplicaPaths], schedule: &EpochSchedule) -> Result<()> {
    let mut paths = replicas.iter().flat_map(|replica| {
        [
            replica.data_directory.join(STATE_FILE_NAME),
            replica.secret_path.clone(),
        ]
    });
    if let Some(path) = paths.find(|path| path.exists()) {
        return Err(RandomnessError::AlreadyInitialized(path));
    }
    let secret = ReplicaSecret::generate();
    let state = StoredState::generate(schedule, SystemClock.read_time().wall_ms);
    for replica in replicas {
        state.save(&open_disk(&replica.data_directory)?)?;
        secret.save(&replica.secret_path)?;
    }
    Ok(())
}

pub(crate) fn open_disk(directory: &Path) -> Result<OsDisk, StorageError> {
    OsDisk::new(directory).map_err(|error| StorageError::io(directory, error))
}
