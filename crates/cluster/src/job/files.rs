//! Reads, writes and verifies the immutable files of checkpoints and results, and verifies the logs.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use asterism_protocol::Epoch;
use asterism_shard::{ResultFile, ShardId, ShardQuery, ShardResponse};
use asterism_storage::{BlockReader, BlockWriter, Disk, FileId, FileSet, Result, StorageError};
use aws_lc_rs::digest;
use bytes::Bytes;

use crate::checkpoint::Checkpoint;
use crate::ids::{LogId, RaftGroupId, ReplicaId};
use crate::inventory;
use crate::layout;
use crate::log::verify_segment_part;
use crate::metadata::ResultId;
use crate::stored::WithPath;
use crate::tuning::MIB;

/// One step of the scrub runs per tick, so this permits 20 MiB/s.
const SCRUB_STEP_BYTES: u64 = MIB;

/// What an immutable file belongs to.
#[derive(Clone, Copy)]
pub(crate) enum FileOwner {
    Replica(RaftGroupId, ReplicaId),
    Result(ResultId),
}

/// Durably moves the finished `file` to its path in the results directory.
pub(super) fn publish_result_file(
    disk: &dyn Disk,
    file: &BlockReader,
    epoch: Epoch,
    shard: ShardId,
) -> Result<ResultId> {
    let mut hasher = digest::Context::new(&digest::SHA256);
    let mut chunk = Vec::new();
    for offset in (0..file.size_bytes()).step_by(MIB as usize) {
        chunk.clear();
        file.read_into_vec(offset, MIB.min(file.size_bytes() - offset), &mut chunk)?;
        hasher.update(&chunk);
    }
    let digest = hasher
        .finish()
        .as_ref()
        .try_into()
        .expect("SHA-256 has 32 bytes");
    let result = ResultId {
        epoch,
        shard,
        digest,
    };
    let directory = layout::get_results_directory(epoch);
    disk.create_directory(&directory).with_path(&directory)?;
    disk.rename(file.path(), &layout::get_result_path(&result))
        .with_path(&directory)?;
    disk.sync_directory(&directory).with_path(&directory)?;
    Ok(result)
}

pub(super) fn query_result(
    disk: &dyn Disk,
    result: ResultId,
    open_file: Option<Arc<ResultFile>>,
    query: &ShardQuery,
) -> Result<(ShardResponse, Arc<ResultFile>)> {
    let file = match open_file {
        Some(file) => file,
        None => {
            let reader = BlockReader::open(disk, &layout::get_result_path(&result))?;
            Arc::new(ResultFile::open(reader)?)
        }
    };
    Ok((file.execute_query(query)?, file))
}

/// Keeps the files of an upload readable while later checkpoints replace them.
#[derive(Clone)]
pub(crate) enum UploadFiles {
    /// For a result, and for the metadata, whose erasure must not wait for an upload.
    Open(Vec<BlockReader>),
    /// For a shard, which may have more files than the process can open.
    Pinned(FileSet, Arc<[FileId]>),
}

impl UploadFiles {
    pub(super) fn release_files(self) {
        if let Self::Pinned(file_set, ids) = self
            && let Err(error) = file_set.unpin_files(&ids)
        {
            tracing::warn!(%error, "cannot remove a file of an uploaded snapshot");
        }
    }
}

/// The files of an upload.
pub(crate) struct OpenedFiles {
    pub files: UploadFiles,
    pub file_sizes: Vec<u64>,
    /// Present if the files are a snapshot.
    pub checkpoint: Option<Checkpoint>,
}

fn read_required_manifest(disk: &dyn Disk, replica_directory: &Path) -> Result<Checkpoint> {
    Checkpoint::read_manifest(disk, replica_directory)?
        .ok_or_else(|| StorageError::corrupt(replica_directory, "the manifest is missing"))
}

/// Pins the files in `file_set`, if there is one, and otherwise keeps them open.
pub(super) fn open_snapshot(
    disk: &dyn Disk,
    replica_directory: &Path,
    file_set: Option<FileSet>,
) -> Result<OpenedFiles> {
    let checkpoint = read_required_manifest(disk, replica_directory)?;
    let paths = checkpoint.get_file_paths(replica_directory);
    let files = paths.iter().map(|path| BlockReader::open(disk, path));
    let file_sizes = (files.clone().map(|file| Ok(file?.size_bytes()))).collect::<Result<_>>()?;
    let files = match file_set {
        Some(file_set) => {
            file_set.pin_files(&checkpoint.files);
            UploadFiles::Pinned(file_set, checkpoint.files.as_slice().into())
        }
        None => UploadFiles::Open(files.collect::<Result<_>>()?),
    };
    Ok(OpenedFiles {
        files,
        file_sizes,
        checkpoint: Some(checkpoint),
    })
}

pub(super) fn open_result(disk: &dyn Disk, result: ResultId) -> Result<OpenedFiles> {
    let file = BlockReader::open(disk, &layout::get_result_path(&result))?;
    Ok(OpenedFiles {
        file_sizes: vec![file.size_bytes()],
        files: UploadFiles::Open(vec![file]),
        checkpoint: None,
    })
}

pub(crate) struct FileRange {
    pub files: UploadFiles,
    pub file_index: usize,
    pub offset: u64,
    pub size_bytes: u64,
}

impl FileRange {
    /// Verifies the bytes as it reads them. Returns `None` if a pinned file cannot be opened, since
    /// a reopen of its replica may have removed it. The next [`open_snapshot`] finds real damage.
    pub(super) fn read_chunk(&self) -> Result<Option<Bytes>> {
        let file = match &self.files {
            UploadFiles::Open(files) => Ok(files[self.file_index].clone()),
            UploadFiles::Pinned(file_set, ids) => file_set.open_file(ids[self.file_index]),
        };
        let Ok(file) = file else { return Ok(None) };
        let mut chunk = Vec::new();
        file.read_into_vec(self.offset, self.size_bytes, &mut chunk)?;
        Ok(Some(chunk.into()))
    }
}

/// The destination of a download.
pub(crate) struct DownloadFiles {
    directory: PathBuf,
    /// Each with its final size.
    paths: Vec<(PathBuf, u64)>,
    file_index: usize,
    writer: Option<BlockWriter>,
}

impl DownloadFiles {
    /// Returns `None` unless there is one size for each path.
    pub fn new(directory: PathBuf, paths: Vec<PathBuf>, sizes: Vec<u64>) -> Option<Self> {
        (paths.len() == sizes.len()).then(|| Self {
            directory,
            paths: paths.into_iter().zip(sizes).collect(),
            file_index: 0,
            writer: None,
        })
    }

    /// Returns the index of the file and the offset of the next chunk, unless all are complete.
    pub fn get_next_position(&self) -> Option<(usize, u64)> {
        let offset = self.writer.as_ref().map_or(0, BlockWriter::size_bytes);
        (self.file_index < self.paths.len()).then_some((self.file_index, offset))
    }

    pub(super) fn write_chunk(&mut self, disk: &dyn Disk, chunk: &[u8]) -> Result<()> {
        let (path, size_bytes) = &self.paths[self.file_index];
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None => {
                disk.create_directory(&self.directory)
                    .with_path(&self.directory)?;
                BlockWriter::create(disk, path)?
            }
        };
        writer.append(chunk)?;
        if writer.size_bytes() < *size_bytes {
            // Small fsyncs keep the log's fsyncs from waiting behind one large one.
            writer.sync()?;
            self.writer = Some(writer);
            return Ok(());
        }
        writer.finish()?;
        self.file_index += 1;
        if self.file_index == self.paths.len() {
            disk.sync_directory(&self.directory)
                .with_path(&self.directory)?;
        }
        Ok(())
    }

    /// Returns the ID by the content, which differs from `expected` if the source has diverged.
    pub(super) fn publish_result(&self, disk: &dyn Disk, expected: ResultId) -> Result<ResultId> {
        let file = BlockReader::open(disk, &self.paths[0].0)?;
        publish_result_file(disk, &file, expected.epoch, expected.shard)
    }

    pub(super) fn remove_directory(&self, disk: &dyn Disk) -> std::io::Result<()> {
        inventory::remove_directory(disk, &self.directory)
    }
}

/// Returns whether a read of the offsets `range`, as far as the file has them, fails with `EIO`.
pub(super) fn is_range_unreadable(disk: &dyn Disk, path: &Path, range: Range<u64>) -> bool {
    let result = disk.open_file(path).and_then(|file| {
        let size_bytes = range.end.min(file.get_size()?).saturating_sub(range.start);
        file.read_at(range.start, &mut vec![0; size_bytes as usize])
    });
    result.is_err_and(|error| {
        (StorageError::read(path, range, error).get_unreadable_range()).is_some()
    })
}

/// The rest of a file that the scrub verifies.
pub(crate) struct ScrubStep {
    pub target: ScrubTarget,
    pub path: PathBuf,
    pub offset: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum ScrubTarget {
    File(FileOwner),
    /// The path is the replica's directory.
    Manifest(RaftGroupId, ReplicaId),
    /// A segment of the log, with its durable size.
    Segment(LogId, u64),
}

impl ScrubStep {
    /// Verifies the bytes from `offset`, and returns the offset of the rest, if any.
    pub(super) fn verify_part(&self, disk: &dyn Disk) -> Result<Option<u64>> {
        match self.target {
            ScrubTarget::File(_) => self.verify_blocks(disk),
            ScrubTarget::Manifest(..) => read_required_manifest(disk, &self.path).map(|_| None),
            ScrubTarget::Segment(_, size_bytes) => {
                verify_segment_part(disk, &self.path, self.offset..size_bytes, SCRUB_STEP_BYTES)
            }
        }
    }

    fn verify_blocks(&self, disk: &dyn Disk) -> Result<Option<u64>> {
        let file = BlockReader::open(disk, &self.path)?;
        let end_offset = file.size_bytes().min(self.offset + SCRUB_STEP_BYTES);
        let size_bytes = end_offset.saturating_sub(self.offset);
        file.read_into_vec(self.offset, size_bytes, &mut Vec::new())?;
        Ok((end_offset < file.size_bytes()).then_some(end_offset))
    }
}
