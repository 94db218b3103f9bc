//! The root file of a checkpoint: `u32le(version) || postcard(root)`, from version 2 on
//! `|| postcard(uncounted reports)`, from version 3 on `|| postcard(retry queue)`, from version 4
//! on `|| postcard(work of the retries by metric)`, and from version 6 on `|| postcard(sealed sizes)
//! || postcard(search queue)`, and in an epoch with a report log `|| postcard(pending secrets)`.
//!
//! It holds the small state in full, and references the immutable files of the large components.

use asterism_protocol::Epoch;
use asterism_storage::{BlockReader, FileId, FileSet, FormatVersion, Result, StorageError};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ShardIdentity;
use crate::rows::RowCheckpoint;
use crate::shard::ShardState;
use crate::tally::RetryQueue;

/// The version of every file but a root, or a result file with metric counters.
const FORMAT_VERSION: u32 = 1;
const METRIC_COUNTERS_VERSION: u32 = 2;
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

pub(crate) fn write_root(
    files: &FileSet,
    root: &CheckpointRoot<&ShardState>,
    identity: &ShardIdentity,
) -> Result<FileId> {
    let state = root.state;
    let content = match &state.retries {
        Some(
            retries @ RetryQueue {
                metric_work_us: Some(work_us),
                ..
            },
        ) => postcard::to_stdvec(&(root, &state.uncounted_reports, retries, work_us)),
        Some(retries) => postcard::to_stdvec(&(root, &state.uncounted_reports, retries)),
        None if identity.has_metric_counters() => {
            postcard::to_stdvec(&(root, &state.uncounted_reports))
        }
        None => postcard::to_stdvec(root),
    };
    let content = content.and_then(|content| match identity.has_sealed_sizes() {
        true => postcard::to_extend(&state.sealed_sizes_bytes, content),
        false => Ok(content),
    });
    let content = content.and_then(|content| match &state.searches {
        Some(searches) => postcard::to_extend(searches, content),
        None => Ok(content),
    });
    let content = content.and_then(|content| match identity.has_pending_secrets() {
        true => postcard::to_extend(&state.pending_secrets, content),
        false => Ok(content),
    });
    let content = content.expect("the state serializes into a vector without error");
    write_file(files, identity.version.0.into(), &content)
}

pub(crate) fn read_root(
    files: &FileSet,
    id: FileId,
    identity: &ShardIdentity,
) -> Result<CheckpointRoot<ShardState>> {
    let mut content = Vec::new();
    let reader = files.open_file(id)?;
    let version = read_version(&reader, FormatVersion::CURRENT.0.into())?;
    read_content(&reader, &mut content)?;
    let path = FileSet::get_path(files.directory(), id);
    let mut root = decode_root(&content, identity).map_err(|error| {
        StorageError::corrupt(&path, format!("undecodable checkpoint: {error}"))
    })?;
    if root.epoch != identity.epoch
        || version != u32::from(identity.version.0)
        || !root.state.channels.matches_identity(identity)
        || root.state.withheld_layers.len() != usize::from(identity.shard_count)
    {
        return Err(StorageError::corrupt(
            path,
            format!("the checkpoint is not of {identity:?}"),
        ));
    }
    root.state.channels.restore_outboxes();
    (root.state.uncounted_reports).set_metric_count(root.state.metrics.len());
    (root.state.sealed_sizes_bytes).resize(root.state.metrics.len(), 0);
    Ok(root)
}

fn decode_root(
    content: &[u8],
    identity: &ShardIdentity,
) -> postcard::Result<CheckpointRoot<ShardState>> {
    let (mut root, mut unread): (CheckpointRoot<ShardState>, _) =
        postcard::take_from_bytes(content)?;
    if identity.has_metric_counters() {
        (root.state.uncounted_reports, unread) = postcard::take_from_bytes(unread)?;
    }
    if identity.has_retry_queue() {
        let mut retries: RetryQueue;
        (retries, unread) = postcard::take_from_bytes(unread)?;
        if identity.has_fair_retries() {
            let work_us;
            (work_us, unread) = postcard::take_from_bytes(unread)?;
            retries.metric_work_us = Some(work_us);
        }
        retries.restore_order();
        root.state.retries = Some(retries);
    }
    if identity.has_sealed_sizes() {
        (root.state.sealed_sizes_bytes, unread) = postcard::take_from_bytes(unread)?;
    }
    if identity.has_deep_searches() {
        let searches;
        (searches, unread) = postcard::take_from_bytes(unread)?;
        root.state.searches = Some(searches);
    }
    if identity.has_pending_secrets() {
        root.state.pending_secrets = postcard::from_bytes(unread)?;
    }
    Ok(root)
}

/// Writes and fsyncs a file of a checkpoint.
pub(crate) fn write_versioned_file(files: &FileSet, content: &[u8]) -> Result<FileId> {
    write_file(files, FORMAT_VERSION, content)
}

/// Appends the content of a file from [`write_versioned_file`] to `output`.
pub(crate) fn read_versioned_file(files: &FileSet, id: FileId, output: &mut Vec<u8>) -> Result<()> {
    let reader = files.open_file(id)?;
    read_version(&reader, FORMAT_VERSION)?;
    read_content(&reader, output)
}

/// Returns the version of a result file.
pub(crate) fn select_version(has_metric_counters: bool) -> u32 {
    match has_metric_counters {
        true => METRIC_COUNTERS_VERSION,
        false => FORMAT_VERSION,
    }
}

/// Returns whether a result file has metric counters. Fails for an unknown version.
pub(crate) fn detect_metric_counters(reader: &BlockReader) -> Result<bool> {
    Ok(read_version(reader, METRIC_COUNTERS_VERSION)? == METRIC_COUNTERS_VERSION)
}

fn write_file(files: &FileSet, version: u32, content: &[u8]) -> Result<FileId> {
    let (id, mut writer) = files.create_file()?;
    writer.append(&version.to_le_bytes())?;
    writer.append(content)?;
    writer.finish()?;
    Ok(id)
}

fn read_content(reader: &BlockReader, output: &mut Vec<u8>) -> Result<()> {
    let size_bytes = reader.size_bytes() - VERSION_SIZE_BYTES;
    reader.read_into_vec(VERSION_SIZE_BYTES, size_bytes, output)
}

/// Fails unless the file starts with `u32le(version)` of at most `max_version`.
fn read_version(reader: &BlockReader, max_version: u32) -> Result<u32> {
    let mut bytes = [0; VERSION_SIZE_BYTES as usize];
    reader.read_at(0, &mut bytes)?;
    match u32::from_le_bytes(bytes) {
        version if (FORMAT_VERSION..=max_version).contains(&version) => Ok(version),
        version => Err(StorageError::UnsupportedVersion {
            path: reader.path().into(),
            version,
        }),
    }
}
