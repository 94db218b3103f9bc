//! The manifest of a replica's durable state. It is replaced atomically, so the applied index
//! and the state always agree.

use std::path::{Path, PathBuf};

use asterism_cluster_api::NodeId;
use asterism_storage::{Disk, FileId, FileSet, FormatVersion, Result, StorageError};
use raft::eraftpb::ConfState;
use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::ids::ReplicaId;
use crate::layout;
use crate::log::LogTail;
use crate::stored::{read_value, write_value};

const MANIFEST_VERSION: u32 = 3;
/// The file version of release 0.4.0-dev, whose `history` has no lengths of streams.
const V5_MANIFEST_VERSION: u32 = 2;
/// The file version through release 0.3.1, which has no `history`.
const V4_MANIFEST_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Phase {
    #[default]
    Open,
    IntakeClosed,
    Frozen,
}

/// The part of a group's state that changes when an entry commits.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct GroupState {
    pub voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
    pub phase: Phase,
}

impl GroupState {
    pub fn to_configuration(&self) -> ConfState {
        let convert = |ids: &[ReplicaId]| ids.iter().map(|id| id.0).collect::<Vec<_>>();
        ConfState::from((convert(&self.voters), convert(&self.learners)))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub index: u64,
    pub term: u64,
    pub state: GroupState,
    /// Names the directory of `files`. Each snapshot gets a new one.
    pub file_set: u64,
    pub root: Option<FileId>,
    pub files: Vec<FileId>,
    #[serde(default, with = "asterism_storage::since_v5")]
    pub history: Box<History>,
}

impl Checkpoint {
    /// Returns the state before any entry. A replica that joins later has no `voters` and stays at
    /// index 0, below every log, so it always starts with a snapshot.
    pub fn new_initial(voters: &[NodeId]) -> Self {
        let index = u64::from(!voters.is_empty());
        let voters = voters.iter().copied().map(ReplicaId::new_initial).collect();
        Self {
            index,
            term: index,
            state: GroupState {
                voters,
                ..GroupState::default()
            },
            ..Self::default()
        }
    }

    pub fn get_tail(&self) -> LogTail {
        LogTail {
            term: self.term,
            index: self.index,
        }
    }

    pub fn read_manifest(disk: &dyn Disk, replica_directory: &Path) -> Result<Option<Self>> {
        let path = layout::get_manifest_path(replica_directory);
        let mut result = read_value(disk, &path, MANIFEST_VERSION);
        for (file_version, version) in [
            (V5_MANIFEST_VERSION, FormatVersion::V5),
            (V4_MANIFEST_VERSION, FormatVersion::V4),
        ] {
            if matches!(result, Err(StorageError::UnsupportedVersion { .. })) {
                result = version.run_codec(|| read_value(disk, &path, file_version));
            }
        }
        result
    }

    pub fn write_manifest(&self, disk: &dyn Disk, replica_directory: &Path) -> Result<()> {
        write_value(
            disk,
            &layout::get_manifest_path(replica_directory),
            MANIFEST_VERSION,
            self,
        )
    }

    /// Returns the total size of the files. One that cannot be opened counts as empty.
    pub fn estimate_size_bytes(&self, disk: &dyn Disk, replica_directory: &Path) -> u64 {
        let paths = self.get_file_paths(replica_directory);
        (paths
            .iter()
            .flat_map(|path| disk.open_file(path)?.get_size()))
        .sum()
    }

    pub fn get_file_paths(&self, replica_directory: &Path) -> Vec<PathBuf> {
        let directory = layout::get_file_set_directory(replica_directory, self.file_set);
        self.files
            .iter()
            .map(|&file| FileSet::get_path(&directory, file))
            .collect()
    }
}
