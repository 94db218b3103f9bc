//! Creation of a new service.

use std::path::{Path, PathBuf};

use asterism_protocol::EpochSchedule;
use asterism_storage::{OsDisk, StorageError};

use crate::admin::ReplicaSecret;
use crate::replica::{STATE_FILE_NAME, StoredState, create_seed_marker};
use crate::{Clock, RandomnessError, Result, SystemClock};

/// Where one replica keeps its secrets.
#[derive(Clone, Debug)]
pub struct ReplicaPaths {
    /// Holds the key state. It must never be backed up, because a copy yields all later keys.
    pub data_directory: PathBuf,
    /// Holds the secret that authenticates replicas. It must survive the loss of `data_directory`.
    pub secret_path: PathBuf,
}

/// When the first seed of a service is generated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seeding {
    /// By [`initialize_replicas`]. Only for directories that are used where they are created,
    /// because an unused copy of the seed yields every later key.
    AtInitialization,
    /// By the first replica, once it has reached all others and none of them has a seed.
    AtFirstStart,
}

/// Writes one new replica secret for all `replicas`, and the initial content of their data
/// directories.
pub fn initialize_replicas(
    replicas: &[ReplicaPaths],
    schedule: &EpochSchedule,
    seeding: Seeding,
) -> Result<()> {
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
    let state = (seeding == Seeding::AtInitialization)
        .then(|| StoredState::generate(*schedule, SystemClock.read_time().wall_ms));
    for (index, replica) in replicas.iter().enumerate() {
        let disk = open_disk(&replica.data_directory)?;
        match &state {
            Some(state) => state.save(&disk)?,
            None if index == 0 => create_seed_marker(&disk)?,
            None => {}
        }
        secret.save(&replica.secret_path)?;
    }
    Ok(())
}

/// Returns whether `data_directory` has a state file, intact or not.
pub fn has_key_state(data_directory: &Path) -> std::io::Result<bool> {
    data_directory.join(STATE_FILE_NAME).try_exists()
}

pub(crate) fn open_disk(directory: &Path) -> Result<OsDisk, StorageError> {
    OsDisk::new(directory).map_err(|error| StorageError::io(directory, error))
}
