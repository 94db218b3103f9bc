//! The root file of a checkpoint: `u32le(version) || postcard(root)`.
//!
//! It holds the small state in full, and references the immutable files of the large components.

use asterism_protocol::Epoch;
use asterism_storage::{BlockReader, FileId, FileSet, Result, StorageError};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ShardIdentity;
use crate::rows::RowCheckpoint;
use crate::shard::ShardState;

const FORMAT_VERSION: u32 = 1;
pub(crate) const VERSION_SIZE_BYTES: u64 = 4;

/// `State` is [`ShardState`] or a reference to it.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckpointRoot<State> {
    pub epoch: Epoch,
    pub state: State,
    pub dedup_index: Bytes,
    pub sealed_store: Bytes,
    pub rows: RowCheckpoint,
}

pub(crate) fn write_root(files: &FileSet, root: &CheckpointRoot<&ShardState>) -> Result<FileId> {
    let content =
        postcard::to_stdvec(root).expect("the state serializes into a vector without error");
    write_versioned_file(files, &content)
}

pub(crate) fn read_root(
    files: &FileSet,
    id: FileId,
    identity: &ShardIdentity,
) -> Result<CheckpointRoot<ShardState>> {
    let mut content = Vec::new();
    read_versioned_file(files, id, &mut content)?;
    let path = FileSet::get_path(files.directory(), id);
    let mut root: CheckpointRoot<ShardState> = postcard::from_bytes(&content).map_err(|error| {
        StorageError::corrupt(&path, format!("undecodable checkpoint: {error}"))
    })?;
    if root.epoch != identity.epoch
        || !root.state.channels.matches_identity(identity)
        || root.state.withheld_layers.len() != usize::from(identity.shard_count)
    {
        return Err(StorageError::corrupt(
            path,
            format!("the checkpoint is not of {identity:?}"),
        ));
    }
    root.state.channels.restore_outboxes();
    Ok(root)
}

/// Writes and fsyncs a file of a checkpoint.
pub(crate) fn write_versioned_file(files: &FileSet, content: &[u8]) -> Result<FileId> {
    let (id, mut writer) = files.create_file()?;
    writer.append(&FORMAT_VERSION.to_le_bytes())?;
    writer.append(content)?;
    writer.finish()?;
    Ok(id)
}

/// Appends the content of a file from [`write_versioned_file`] to `output`.
pub(crate) fn read_versioned_file(files: &FileSet, id: FileId, output: &mut Vec<u8>) -> Result<()> {
    let reader = files.open_file(id)?;
    check_version(&reader, FORMAT_VERSION)?;
    reader.read_into_vec(
        VERSION_SIZE_BYTES,
        reader.size_bytes() - VERSION_SIZE_BYTES,
        output,
    )
}

/// Fails unless the file starts with `u32le(expected_version)`.
pub(crate) fn check_version(reader: &BlockReader, expected_version: u32) -> Result<()> {
    let mut bytes = [0; VERSION_SIZE_BYTES as usize];
    reader.read_at(0, &mut bytes)?;
    match u32::from_le_bytes(bytes) {
        version if version == expected_version => Ok(()),
        version => Err(StorageError::UnsupportedVersion {
            path: reader.path().into(),
            version,
        }),
    }
}
