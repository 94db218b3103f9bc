//! The paths in a node's data directory.
//!
//! ```text
//! node-state                                 identity, replica list and tombstone
//! stop-record                                the last start that has ended in order
//! anchor                                     empty; its inode tells the directory from a copy
//! reserve                                    released when the disk is full
//! spare-inodes/INDEX                         empty; removed when the volume has no free inodes
//! relay-versions                             the collector's, as a witness of the relays' disks
//! archive-location                           the archive's directory, which the operator listener writes
//! metadata/DISK/…                            as below
//! metadata-copy/SEQUENCE                     the last adopted metadata, for a recovery
//! obsolete/NAME                              removed files of the metadata, until they are overwritten
//! epochs/EPOCH/closed                        stands for a tombstone that is not saved yet
//! epochs/EPOCH/DISK/log/POSITION             log segments
//! epochs/EPOCH/DISK/SHARD-REPLICA/manifest   the current checkpoint
//! epochs/EPOCH/DISK/SHARD-REPLICA/files/SET  its immutable files
//! backlog/EPOCH/STREAM-SEQUENCE              encrypted objects that wait for the report log's store
//! results/EPOCH/SHARD-SHA256                 published rows of a finished shard
//! ```
//!
//! Everything sealed is below `epochs/EPOCH` or `backlog/EPOCH`, so removing those deletes it.

use std::path::{Path, PathBuf};

use asterism_protocol::Epoch;
use asterism_report_log::{ObjectId, StreamId};
use asterism_shard::ShardId;
use asterism_storage::FileSet;

use crate::ids::{DiskId, LogId, RaftGroupId, ReplicaId};
use crate::log::SYNC_MARKER_FILE;
use crate::metadata::ResultId;

pub(crate) const NODE_STATE_FILE: &str = "node-state";
pub(crate) const ANCHOR_FILE: &str = "anchor";
pub(crate) const STOP_RECORD_FILE: &str = "stop-record";
pub(crate) const RESERVE_FILE: &str = "reserve";
pub(crate) const SPARE_INODES_DIRECTORY: &str = "spare-inodes";
pub(crate) const RELAY_VERSIONS_FILE: &str = "relay-versions";
pub(crate) const EPOCHS_DIRECTORY: &str = "epochs";
pub(crate) const RESULTS_DIRECTORY: &str = "results";
pub(crate) const BACKLOG_DIRECTORY: &str = "backlog";
pub(crate) const METADATA_COPY_DIRECTORY: &str = "metadata-copy";
pub(crate) const OBSOLETE_DIRECTORY: &str = "obsolete";
/// Holds result files during their download.
pub(crate) const DOWNLOADS_DIRECTORY: &str = "downloads";
pub(crate) const DOWNLOAD_FILE: &str = "result";

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum EntryType {
    File,
    Directory,
}

/// Returns what a node stores at `path`, or `None` if it never creates that path.
pub(crate) fn get_entry_type(path: &Path) -> Option<EntryType> {
    use EntryType::{Directory, File};
    let is_epoch = |name: &str| {
        name.parse::<u32>()
            .is_ok_and(|epoch| epoch.to_string() == name)
    };
    let names = path.iter().map(|name| name.to_str());
    match &names.collect::<Option<Vec<_>>>()?[..] {
        [STOP_RECORD_FILE | "stop-record.tmp"] => Some(File),
        [NODE_STATE_FILE | "node-state.tmp" | ANCHOR_FILE | RESERVE_FILE] => Some(File),
        [RELAY_VERSIONS_FILE | "relay-versions.tmp"] => Some(File),
        ["archive-location"] => Some(File),
        ["metadata" | EPOCHS_DIRECTORY | RESULTS_DIRECTORY | DOWNLOADS_DIRECTORY] => {
            Some(Directory)
        }
        [BACKLOG_DIRECTORY] => Some(Directory),
        [BACKLOG_DIRECTORY, epoch] => is_epoch(epoch).then_some(Directory),
        [BACKLOG_DIRECTORY, _, name] => {
            let name = name.strip_suffix(".tmp").unwrap_or(name);
            parse_backlog_path(&path.with_file_name(name)).map(|_| File)
        }
        [DOWNLOADS_DIRECTORY, DOWNLOAD_FILE] => Some(File),
        [OBSOLETE_DIRECTORY | METADATA_COPY_DIRECTORY | SPARE_INODES_DIRECTORY] => Some(Directory),
        [METADATA_COPY_DIRECTORY, name] => {
            parse_hex_name(name.strip_suffix(".tmp").unwrap_or(name)).map(|_| File)
        }
        [OBSOLETE_DIRECTORY | SPARE_INODES_DIRECTORY, name] => parse_hex_name(name).map(|_| File),
        [EPOCHS_DIRECTORY | RESULTS_DIRECTORY, epoch, ..] if !is_epoch(epoch) => None,
        [EPOCHS_DIRECTORY | RESULTS_DIRECTORY, _] => Some(Directory),
        [RESULTS_DIRECTORY, ..] => parse_result_path(path).map(|_| File),
        [EPOCHS_DIRECTORY, _, "closed"] => Some(File),
        ["metadata", disk, names @ ..] | [EPOCHS_DIRECTORY, _, disk, names @ ..] => {
            parse_hex_name(disk).and(get_type_in_disk_directory(names))
        }
        _ => None,
    }
}

fn get_type_in_disk_directory(names: &[&str]) -> Option<EntryType> {
    use EntryType::{Directory, File};
    let [directory, names @ ..] = names else {
        return Some(Directory);
    };
    let prefix = match directory.rsplit_once('-') {
        Some((prefix, id)) => parse_hex_name(id).map(|_| prefix)?,
        None => (*directory == "log").then_some("log")?,
    };
    let is_log = matches!(prefix, "log" | "log.damaged");
    let shard = prefix
        .strip_prefix("shard-")
        .and_then(|shard| shard.parse::<u16>().ok());
    match (is_log, names) {
        (false, _) if prefix != "replica" && shard.is_none() => None,
        (_, []) | (false, ["files"]) => Some(Directory),
        (true, [SYNC_MARKER_FILE]) | (false, ["manifest" | "manifest.tmp" | "results"]) => {
            Some(File)
        }
        (true, [segment]) => parse_hex_name(segment).map(|_| File),
        (false, ["files", set]) => parse_hex_name(set).map(|_| Directory),
        (false, ["files", set, file]) => parse_hex_name(set)
            .and(FileSet::parse_name(file))
            .map(|_| File),
        _ => None,
    }
}

/// Returns whether the file at `path` is a log segment, a checkpoint or a copy of the metadata.
pub(crate) fn may_hold_key(path: &Path) -> bool {
    let name = path.file_name().and_then(|name| name.to_str());
    path.starts_with(METADATA_COPY_DIRECTORY)
        || path.starts_with("metadata")
            && name.is_some_and(|name| {
                parse_hex_name(name).is_some() || FileSet::parse_name(name).is_some()
            })
}

/// Parses the name of a disk, a file set or a log segment.
pub(crate) fn parse_hex_name(name: &str) -> Option<u64> {
    let number = u64::from_str_radix(name, 16).ok()?;
    (format!("{number:016x}") == name).then_some(number)
}

pub(crate) fn get_backlog_directory(epoch: Epoch) -> PathBuf {
    Path::new(BACKLOG_DIRECTORY).join(epoch.to_string())
}

pub(crate) fn get_backlog_path(id: ObjectId) -> PathBuf {
    get_backlog_directory(id.epoch).join(format!("{}-{:016x}", id.stream, id.sequence))
}

pub(crate) fn parse_backlog_path(path: &Path) -> Option<ObjectId> {
    let (stream, sequence) = path.file_name()?.to_str()?.split_once('-')?;
    let id = ObjectId {
        epoch: Epoch::new(path.parent()?.file_name()?.to_str()?.parse().ok()?),
        stream: StreamId(parse_hex_name(stream)?),
        sequence: parse_hex_name(sequence)?,
    };
    (get_backlog_path(id) == path).then_some(id)
}

pub(crate) fn get_spare_inode_path(index: u64) -> PathBuf {
    Path::new(SPARE_INODES_DIRECTORY).join(format!("{index:016x}"))
}

/// Returns the directory of everything that belongs to the groups of `log`.
pub(crate) fn get_root_directory(log: LogId) -> PathBuf {
    match log {
        LogId::Metadata => PathBuf::from("metadata"),
        LogId::Epoch(epoch) => Path::new(EPOCHS_DIRECTORY).join(epoch.to_string()),
    }
}

pub(crate) fn get_closed_marker_path(epoch: Epoch) -> PathBuf {
    get_root_directory(LogId::Epoch(epoch)).join("closed")
}

pub(crate) fn get_disk_directory(log: LogId, disk: DiskId) -> PathBuf {
    get_root_directory(log).join(format!("{:016x}", disk.0))
}

pub(crate) fn get_log_directory(log: LogId, disk: DiskId) -> PathBuf {
    get_disk_directory(log, disk).join("log")
}

pub(crate) fn get_replica_directory(
    group: RaftGroupId,
    disk: DiskId,
    replica: ReplicaId,
) -> PathBuf {
    let name = match group {
        RaftGroupId::Metadata => format!("replica-{:016x}", replica.0),
        RaftGroupId::Shard(_, shard) => format!("shard-{shard}-{:016x}", replica.0),
    };
    get_disk_directory(group.log_id(), disk).join(name)
}

pub(crate) fn get_manifest_path(replica_directory: &Path) -> PathBuf {
    replica_directory.join("manifest")
}

pub(crate) fn get_file_sets_directory(replica_directory: &Path) -> PathBuf {
    replica_directory.join("files")
}

pub(crate) fn get_file_set_directory(replica_directory: &Path, file_set: u64) -> PathBuf {
    get_file_sets_directory(replica_directory).join(format!("{file_set:016x}"))
}

pub(crate) fn get_results_directory(epoch: Epoch) -> PathBuf {
    Path::new(RESULTS_DIRECTORY).join(epoch.to_string())
}

pub(crate) fn get_result_path(result: &ResultId) -> PathBuf {
    let name = format!("shard-{}-{}", result.shard, hex::encode(result.digest));
    get_results_directory(result.epoch).join(name)
}

/// The inverse of [`get_result_path`].
pub(crate) fn parse_result_path(path: &Path) -> Option<ResultId> {
    let epoch = Epoch::new(path.parent()?.file_name()?.to_str()?.parse().ok()?);
    let (shard, digest) = path
        .file_name()?
        .to_str()?
        .strip_prefix("shard-")?
        .split_once('-')?;
    let result = ResultId {
        epoch,
        shard: ShardId(shard.parse().ok()?),
        digest: hex::FromHex::from_hex(digest).ok()?,
    };
    (get_result_path(&result) == path).then_some(result)
}
