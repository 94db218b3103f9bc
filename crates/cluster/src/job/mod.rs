//! Blocking work, as data. After the start of a node, only [`execute_job`] has its disk.

mod backlog;
mod deletion;
mod files;
mod worker;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use asterism_shard::{ResultFile, ShardQuery, ShardResponse};
use asterism_storage::{Disk, FileSet, Result, StorageError};
pub(crate) use backlog::{BacklogFiles, BacklogOutcome, BacklogTask};
use bytes::Bytes;
pub(crate) use deletion::{DeletionProgress, DeletionStep};
pub(crate) use files::{
    DownloadFiles, FileOwner, FileRange, OpenedFiles, ScrubStep, ScrubTarget, UploadFiles,
};
use raft::GetEntriesContext;
pub(crate) use worker::{
    Read, ReadQuery, Worker, WorkerInput, WorkerOutput, WorkerSource, write_initial_metadata,
};

use crate::checkpoint::Checkpoint;
use crate::erasing_disk::{ErasingDisk, erase_obsolete_files};
use crate::ids::{DiskId, LogId, RaftGroupId, ReplicaId};
use crate::layout;
use crate::log::{LogWrite, StoredEntry};
use crate::message::Caller;
use crate::metadata::ResultId;
use crate::metadata_copy::CopyWrite;
use crate::node_state::NodeState;
use crate::reserve_disk::{ReserveBlocks, ReserveDisk};
use crate::spare_inodes;

const QUERY_QUEUE_COUNT: u16 = 8;

/// Blocking work that the driver runs away from the node's thread.
pub struct Job {
    /// The queue to run it on.
    pub queue: JobQueue,
    id: u64,
    task: Task,
    reserve_blocks: Arc<ReserveBlocks>,
}

/// The result of a [`Job`], for [`crate::Event::JobResult`].
pub struct JobResult {
    pub(crate) job_id: u64,
    pub(crate) outcome: Outcome,
}

/// Jobs of one queue must run one at a time, in order. Queues are independent of each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobQueue {
    /// Appends to a log.
    Log(LogId),
    /// Runs a replica's state machine.
    Replica(RaftGroupId),
    /// Saves the node state.
    State,
    /// Measures the free space.
    DiskSpace,
    /// Resizes the reserve file and the spare inodes.
    Reserve,
    /// Reads and writes files in transfer.
    Transfer,
    /// Queries result files, on one of a few queues.
    Results(u8),
    /// Deletes files.
    Deletion,
    /// Verifies files.
    Scrub,
    /// Writes, reads and deletes the objects that wait for the report log's store.
    Backlog,
}

pub(crate) enum Task {
    WriteLog(LogId, DiskId, Box<LogWrite>),
    SaveState(Box<NodeState>, Option<CopyWrite>),
    Backlog(BacklogTask),
    MeasureSpace,
    ResizeReserve {
        size_bytes: u64,
    },
    ResizeSpareInodes {
        max_count: u64,
        may_create: bool,
    },
    ReadManifest(RaftGroupId, DiskId, ReplicaId),
    RunWorker(RaftGroupId, ReplicaId, WorkerSource, Box<WorkerInput>),
    /// Freeing a large state machine would stall the node's thread.
    DropWorker(RaftGroupId, Box<Worker>),
    FetchEntries(EntryFetch, Vec<StoredEntry>),
    /// Uses the open file, if there is one.
    QueryResult(Caller, ResultId, Option<Arc<ResultFile>>, ShardQuery),
    RemoveResult {
        result: ResultId,
        is_closed: bool,
    },
    OpenSnapshot(Caller, RaftGroupId, ReplicaId, PathBuf, Option<FileSet>),
    OpenResult(Caller, ResultId),
    ReadChunk(Caller, FileOwner, FileRange),
    /// Frees the blocks of the files that only this upload has kept, which may take long.
    CloseFiles(UploadFiles),
    WriteChunk(u64, Box<DownloadFiles>, Bytes),
    PublishDownload(u64, ResultId, Box<DownloadFiles>),
    RemoveDownload(u64, Box<DownloadFiles>),
    ListDirectories(Vec<PathBuf>),
    DeletePart(DeletionStep),
    EraseObsoleteFiles,
    VerifyPart(ScrubStep),
    /// Repeats a read of these offsets.
    ProbeRead(RaftGroupId, ReplicaId, PathBuf, Range<u64>),
    /// Does nothing, but after every job that the replica has started.
    AwaitCheckpoint(RaftGroupId, ScrubStep, StorageError),
}

/// The result of each [`Task`], with the values that identify the task.
pub(crate) enum Outcome {
    LogWritten(LogId, DiskId, Box<LogWrite>, Result<()>),
    StateSaved(Result<Box<NodeState>>),
    Backlog(BacklogOutcome),
    SpaceMeasured {
        available_bytes: Option<u64>,
        free_inode_count: Option<u64>,
    },
    ReserveResized(io::Result<u64>),
    SpareInodesResized(io::Result<u64>),
    ManifestRead(RaftGroupId, DiskId, ReplicaId, Result<Option<Checkpoint>>),
    WorkerRan(
        RaftGroupId,
        ReplicaId,
        Result<(Box<Worker>, Box<WorkerOutput>)>,
    ),
    /// The payloads are by log position.
    EntriesFetched(EntryFetch, Result<BTreeMap<u64, Bytes>>),
    ResultQueried(Caller, ResultId, Result<(ShardResponse, Arc<ResultFile>)>),
    FilesOpened(Caller, FileOwner, Result<OpenedFiles>),
    ChunkRead(Caller, FileOwner, Result<Option<Bytes>>),
    ChunkWritten(u64, Box<DownloadFiles>, Result<()>),
    DownloadPublished(u64, Result<ResultId>),
    /// Has the files if their removal failed.
    DownloadRemoved(u64, Option<Box<DownloadFiles>>),
    DirectoriesListed(io::Result<Vec<PathBuf>>),
    PartDeleted(Result<DeletionProgress>),
    ObsoleteFilesErased(Result<()>),
    /// Has the offset of the rest of the file, if any.
    PartVerified(ScrubStep, Result<Option<u64>>),
    CheckpointAwaited(ScrubStep, StorageError),
    ReadProbed {
        replica: (RaftGroupId, ReplicaId),
        is_unreadable: bool,
    },
    None,
}

/// A leader's read of old entries for a follower.
pub(crate) struct EntryFetch {
    pub group: RaftGroupId,
    pub id: ReplicaId,
    pub first_index: u64,
    pub token: GetEntriesContext,
}

impl Job {
    pub(crate) fn new(id: u64, task: Task, reserve_blocks: Arc<ReserveBlocks>) -> Self {
        let queue = match &task {
            Task::WriteLog(log, ..) => JobQueue::Log(*log),
            Task::SaveState(..) => JobQueue::State,
            Task::Backlog(_) => JobQueue::Backlog,
            Task::MeasureSpace => JobQueue::DiskSpace,
            // On the replica's queue, no checkpoint can remove a file of a snapshot before it is pinned.
            Task::ReadManifest(group, ..)
            | Task::RunWorker(group, ..)
            | Task::DropWorker(group, _)
            | Task::OpenSnapshot(_, group, ..)
            | Task::AwaitCheckpoint(group, ..) => JobQueue::Replica(*group),
            Task::QueryResult(_, result, ..) => {
                JobQueue::Results((result.shard.0 % QUERY_QUEUE_COUNT) as u8)
            }
            // The queue orders the removal of a result before a download of the same file.
            Task::RemoveResult { .. }
            | Task::FetchEntries(..)
            | Task::OpenResult(..)
            | Task::ReadChunk(..)
            | Task::WriteChunk(..)
            | Task::PublishDownload(..)
            | Task::RemoveDownload(..) => JobQueue::Transfer,
            Task::ResizeReserve { .. } | Task::ResizeSpareInodes { .. } => JobQueue::Reserve,
            Task::CloseFiles(_)
            | Task::ListDirectories(_)
            | Task::EraseObsoleteFiles
            | Task::DeletePart(_) => JobQueue::Deletion,
            Task::VerifyPart(_) | Task::ProbeRead(..) => JobQueue::Scrub,
        };
        Self {
            queue,
            id,
            task,
            reserve_blocks,
        }
    }
}

/// Runs `job` on the disk with which its node was opened. This blocks.
pub fn execute_job(job: Job, disk: &Arc<dyn Disk>) -> JobResult {
    let reserve_disk = Arc::new(ReserveDisk {
        inner: disk.clone(),
        blocks: job.reserve_blocks,
    });
    let disk: Arc<dyn Disk> = Arc::new(ErasingDisk(reserve_disk.clone()));
    let outcome = execute_task(job.task, &disk, &reserve_disk);
    if let Err(error) = reserve_disk.settle_blocks() {
        tracing::debug!(%error, "cannot resize the reserve file");
    }
    JobResult {
        job_id: job.id,
        outcome,
    }
}

fn execute_task(task: Task, shared_disk: &Arc<dyn Disk>, reserve_disk: &ReserveDisk) -> Outcome {
    let disk = &**shared_disk;
    match task {
        Task::WriteLog(log, disk_id, mut write) => {
            let result = write.execute(disk);
            Outcome::LogWritten(log, disk_id, write, result)
        }
        Task::SaveState(state, copy) => Outcome::StateSaved(
            (copy.map_or(Ok(()), |copy| copy.write_files(disk)))
                .and_then(|()| state.write_file(disk))
                .map(|()| state),
        ),
        Task::Backlog(task) => Outcome::Backlog(task.execute_task(disk)),
        Task::MeasureSpace => Outcome::SpaceMeasured {
            available_bytes: disk.get_available_bytes().ok(),
            free_inode_count: disk.get_free_inode_count().ok().flatten(),
        },
        Task::ResizeReserve { size_bytes } => {
            Outcome::ReserveResized(reserve_disk.set_held_size(size_bytes))
        }
        Task::ResizeSpareInodes {
            max_count,
            may_create,
        } => Outcome::SpareInodesResized(spare_inodes::resize_files(disk, max_count, may_create)),
        Task::ReadManifest(group, disk_id, id) => {
            let directory = layout::get_replica_directory(group, disk_id, id);
            Outcome::ManifestRead(
                group,
                disk_id,
                id,
                Checkpoint::read_manifest(disk, &directory),
            )
        }
        Task::RunWorker(group, id, source, input) => {
            Outcome::WorkerRan(group, id, source.run_worker(shared_disk, *input))
        }
        Task::DropWorker(_, worker) => {
            drop(worker);
            Outcome::None
        }
        Task::FetchEntries(fetch, entries) => {
            let read_entry = |entry: &StoredEntry| Ok((entry.position(), entry.read_data(disk)?));
            Outcome::EntriesFetched(fetch, entries.iter().map(read_entry).collect())
        }
        Task::QueryResult(caller, result, file, query) => Outcome::ResultQueried(
            caller,
            result,
            files::query_result(disk, result, file, &query),
        ),
        Task::RemoveResult { result, is_closed } => {
            if let Err(error) = deletion::remove_result(disk, result, is_closed) {
                tracing::warn!(%error, epoch = %result.epoch, "cannot remove a result file");
            }
            Outcome::None
        }
        Task::OpenSnapshot(caller, group, id, directory, file_set) => {
            let opened = files::open_snapshot(disk, &directory, file_set);
            Outcome::FilesOpened(caller, FileOwner::Replica(group, id), opened)
        }
        Task::OpenResult(caller, result) => Outcome::FilesOpened(
            caller,
            FileOwner::Result(result),
            files::open_result(disk, result),
        ),
        Task::ReadChunk(caller, owner, range) => {
            Outcome::ChunkRead(caller, owner, range.read_chunk())
        }
        Task::CloseFiles(files) => {
            files.release_files();
            Outcome::None
        }
        Task::WriteChunk(id, mut files, chunk) => {
            let result = files.write_chunk(disk, &chunk);
            Outcome::ChunkWritten(id, files, result)
        }
        Task::PublishDownload(id, result, files) => {
            Outcome::DownloadPublished(id, files.publish_result(disk, result))
        }
        Task::RemoveDownload(id, files) => {
            Outcome::DownloadRemoved(id, files.remove_directory(disk).is_err().then_some(files))
        }
        Task::ListDirectories(parents) => {
            Outcome::DirectoriesListed(deletion::list_children(disk, &parents))
        }
        Task::DeletePart(step) => Outcome::PartDeleted(step.execute(disk)),
        Task::EraseObsoleteFiles => Outcome::ObsoleteFilesErased(
            erase_obsolete_files(disk)
                .map_err(|error| StorageError::io(layout::OBSOLETE_DIRECTORY, error)),
        ),
        Task::VerifyPart(step) => {
            let result = step.verify_part(disk);
            Outcome::PartVerified(step, result)
        }
        Task::ProbeRead(group, id, path, range) => Outcome::ReadProbed {
            replica: (group, id),
            is_unreadable: files::is_range_unreadable(disk, &path, range),
        },
        Task::AwaitCheckpoint(_, step, error) => Outcome::CheckpointAwaited(step, error),
    }
}
