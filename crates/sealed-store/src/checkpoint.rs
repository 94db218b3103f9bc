//! The state that a checkpoint returns: the format version, then [`Checkpoint`], in postcard.

use std::collections::BTreeSet;
use std::path::Path;

use asterism_storage::{Result, StorageError};
use serde::{Deserialize, Serialize};

use crate::group_key::PARTITION_COUNT;
use crate::run::RunDescriptor;

/// Covers the state and the run files that it lists.
const FORMAT_VERSION: u32 = 1;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    /// In ascending sequence.
    pub runs: Vec<RunDescriptor>,
    /// The estimated number of groups, by partition.
    pub group_counts: Vec<u32>,
}

impl Checkpoint {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(FORMAT_VERSION, self)).expect("integers and vectors always serialize")
    }

    /// Decodes `state`. Errors name `directory`.
    pub fn decode(state: &[u8], directory: &Path) -> Result<Self> {
        let create_error = || StorageError::corrupt(directory, "invalid sealed store checkpoint");
        let (version, body) = postcard::take_from_bytes(state).map_err(|_| create_error())?;
        if version != FORMAT_VERSION {
            return Err(StorageError::UnsupportedVersion {
                path: directory.into(),
                version,
            });
        }
        postcard::from_bytes(body)
            .ok()
            .filter(Self::is_valid)
            .ok_or_else(create_error)
    }

    fn is_valid(&self) -> bool {
        let file_ids: BTreeSet<_> = self.runs.iter().map(|run| run.file_id).collect();
        file_ids.len() == self.runs.len()
            && self.group_counts.len() <= PARTITION_COUNT
            && self.runs.is_sorted_by_key(|run| run.sequence)
            && self
                .runs
                .iter()
                .all(|run| run.range.is_valid() && run.sequence.max(run.garbage_bytes) < 1 << 60)
    }
}
