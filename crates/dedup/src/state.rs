//! The checkpoint state: a format version followed by a [`State`], both in postcard encoding.

use std::collections::BTreeSet;
use std::path::Path;

use asterism_storage::{FileId, Result, StorageError};
use serde::{Deserialize, Serialize};

use crate::partition::PartitionId;

/// Covers the state, the derivation of keys and the layout of runs.
const FORMAT_VERSION: u32 = 1;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) runs: Vec<RunDescriptor>,
    pub(crate) shared_slots: BTreeSet<u8>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RunDescriptor {
    pub(crate) partition_id: PartitionId,
    pub(crate) file_id: FileId,
    pub(crate) key_count: usize,
}

impl State {
    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(FORMAT_VERSION, self)).expect("every collection has a known length")
    }

    /// Errors name `directory`, because the caller owns the file that contains `bytes`.
    pub(crate) fn decode(bytes: &[u8], directory: &Path) -> Result<Self> {
        let convert_error = |error| {
            StorageError::corrupt(directory, format!("invalid deduplication state: {error}"))
        };
        let (version, body) = postcard::take_from_bytes(bytes).map_err(convert_error)?;
        if version != FORMAT_VERSION {
            return Err(StorageError::UnsupportedVersion {
                path: directory.into(),
                version,
            });
        }
        postcard::from_bytes(body).map_err(convert_error)
    }
}
