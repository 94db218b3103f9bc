//! The files of the backlog that release 0.4.0-dev has left. Each has one encrypted object of the report log.

use std::collections::BTreeSet;
use std::path::Path;

use asterism_protocol::Epoch;
use asterism_report_log::ObjectId;
use asterism_storage::{Disk, Result, StorageError, read_atomic};
use bytes::Bytes;

use crate::inventory::{list_children, remove_directory};
use crate::layout::{
    BACKLOG_DIRECTORY, get_backlog_directory, get_backlog_path, parse_backlog_path,
};
use crate::stored::WithPath;

const FILE_VERSION: u32 = 1;

pub(crate) enum BacklogTask {
    Read(ObjectId),
    Remove(ObjectId),
    RemoveEpoch(Epoch),
}

pub(crate) enum BacklogOutcome {
    Read(ObjectId, Result<Bytes>),
    Removed,
    EpochRemoved(Epoch, Result<()>),
}

/// What an earlier process has left.
#[derive(Default)]
pub(crate) struct BacklogFiles {
    pub epochs: BTreeSet<Epoch>,
    /// Each object with its size.
    pub objects: Vec<(ObjectId, u64)>,
}

impl BacklogTask {
    pub fn execute_task(self, disk: &dyn Disk) -> BacklogOutcome {
        match self {
            Self::Read(id) => {
                let path = get_backlog_path(id);
                let object = read_atomic(disk, &path, FILE_VERSION).and_then(|object| {
                    object.ok_or_else(|| StorageError::corrupt(&path, "the file is missing"))
                });
                BacklogOutcome::Read(id, object.map(Bytes::from))
            }
            Self::Remove(id) => {
                // A file that stays is uploaded again after a restart, and ends with its epoch.
                if let Err(error) = disk.remove_file(&get_backlog_path(id)) {
                    tracing::warn!(%error, "cannot remove a file of the report log's backlog");
                }
                BacklogOutcome::Removed
            }
            Self::RemoveEpoch(epoch) => {
                let directory = get_backlog_directory(epoch);
                let result = remove_directory(disk, &directory).with_path(&directory);
                BacklogOutcome::EpochRemoved(epoch, result)
            }
        }
    }
}

impl BacklogFiles {
    pub fn read_directory(disk: &dyn Disk) -> Result<Self> {
        let (root, mut files) = (Path::new(BACKLOG_DIRECTORY), Self::default());
        for directory in list_children(disk, root).with_path(root)? {
            let epoch = directory
                .file_name()
                .and_then(|name| name.to_str()?.parse().ok());
            files.epochs.extend(epoch.map(Epoch::new));
            for path in list_children(disk, &directory).with_path(&directory)? {
                // The upload reports a file that cannot be read.
                let size_bytes = disk.open_file(&path).and_then(|file| file.get_size());
                let object = parse_backlog_path(&path).map(|id| (id, size_bytes.unwrap_or(1)));
                files.objects.extend(object);
            }
        }
        Ok(files)
    }
}
