//! The blocking half of a replica: its state machine and files. It runs only inside jobs.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use asterism_shard::{ChannelBatch, Shard, ShardAudit, ShardIdentity, ShardProgress, ShardQuery};
use asterism_storage::{BlockWriter, Disk, FileId, FileSet, MemoryBudget, Result, StorageError};

use super::files::publish_result_file;
use crate::checkpoint::{Checkpoint, Phase};
use crate::inventory;
use crate::layout;
use crate::log::{EntryKind, StoredEntry};
use crate::message::{Caller, Response};
use crate::metadata::{Metadata, MetricPrefix, ResultId, ShardLoad};
use crate::recovery::RecoveryResponse;
use crate::stored::{WithPath, decode_replicated, encode_replicated};

pub(crate) struct Worker {
    directory: PathBuf,
    files: FileSet,
    machine: Machine,
    is_frozen: bool,
    has_results: bool,
    applied_index: u64,
    load: ShardLoad,
}

enum Machine {
    /// `None` until a joining replica has its first snapshot.
    Metadata(Option<Arc<Metadata>>),
    Shard(ShardIdentity, Box<Shard>),
}

pub(crate) struct Read {
    pub caller: Caller,
    pub query: ReadQuery,
}

pub(crate) enum ReadQuery {
    Shard(ShardQuery),
    /// The whole metadata, or the audit of a shard.
    State,
    /// The metadata without these definitions, or all of it if it has others.
    MetadataSuffix(MetricPrefix),
    Revision,
}

/// Where a job gets its worker.
pub(crate) enum WorkerSource {
    Open(Box<Worker>),
    Stored {
        directory: PathBuf,
        identity: Option<ShardIdentity>,
        checkpoint: Box<Checkpoint>,
        budget: MemoryBudget,
    },
}

impl WorkerSource {
    pub(super) fn run_worker(
        self,
        disk: &Arc<dyn Disk>,
        input: WorkerInput,
    ) -> Result<(Box<Worker>, Box<WorkerOutput>)> {
        let mut worker = match self {
            Self::Open(worker) => worker,
            Self::Stored {
                directory,
                identity,
                checkpoint,
                budget,
            } => Box::new(Worker::open(
                disk.clone(),
                &budget,
                directory,
                identity,
                &checkpoint,
            )?),
        };
        let output = worker.process_input(&**disk, input)?;
        Ok((worker, Box::new(output)))
    }
}

/// The input of one job, in the order of execution.
#[derive(Default)]
pub(crate) struct WorkerInput {
    /// Replaces the state of the metadata group.
    pub metadata: Option<Arc<Metadata>>,
    /// A checkpoint of the current state, without its files.
    pub checkpoint: Option<Checkpoint>,
    pub first_index: u64,
    pub entries: Vec<StoredEntry>,
    pub reads: Vec<Read>,
    /// False while the disk is nearly full.
    pub may_run_maintenance: bool,
    pub needs_audit: bool,
}

#[derive(Default)]
pub(crate) struct WorkerOutput {
    pub checkpoint: Option<Checkpoint>,
    /// The outcomes of metadata changes, by index.
    pub outcomes: Vec<(u64, Response)>,
    pub responses: Vec<(Caller, Response)>,
    pub batches: Vec<ChannelBatch>,
    pub progress: ShardProgress,
    pub max_reveal_bytes: u64,
    pub unsaved_bytes: u64,
    pub load: ShardLoad,
    pub metadata: Option<Arc<Metadata>>,
    pub result: Option<ResultId>,
    pub needs_maintenance: bool,
    pub audit: Option<ShardAudit>,
}

/// Creates the state of an initial voter of the metadata group in `directory`.
pub(crate) fn write_initial_metadata(
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    metadata: Metadata,
) -> Result<()> {
    let checkpoint = Checkpoint::new_initial(&metadata.placement.replicas);
    let mut worker = Worker::open(
        disk.clone(),
        &MemoryBudget::new(0),
        directory,
        None,
        &checkpoint,
    )?;
    worker.machine = Machine::Metadata(Some(Arc::new(metadata)));
    worker.write_checkpoint(&*disk, checkpoint).map(drop)
}

impl Worker {
    /// Makes `checkpoint` the durable state of `directory`, removes all else, and opens it.
    fn open(
        disk: Arc<dyn Disk>,
        budget: &MemoryBudget,
        directory: PathBuf,
        identity: Option<ShardIdentity>,
        checkpoint: &Checkpoint,
    ) -> Result<Self> {
        disk.create_directory(&directory).with_path(&directory)?;
        // Also after a restart: the manifest that was read may exist in the page cache only.
        checkpoint.write_manifest(&*disk, &directory)?;
        let file_directory = layout::get_file_set_directory(&directory, checkpoint.file_set);
        remove_siblings(
            &*disk,
            &layout::get_file_sets_directory(&directory),
            &file_directory,
        )?;
        let files = FileSet::open(disk.clone(), file_directory, &checkpoint.files)?;
        let machine = match identity {
            Some(identity) => Machine::Shard(
                identity,
                Box::new(Shard::open(
                    identity,
                    files.clone(),
                    budget,
                    checkpoint.root,
                )?),
            ),
            None => Machine::Metadata(
                checkpoint
                    .root
                    .map(|root| read_metadata(&files, root))
                    .transpose()?,
            ),
        };
        let is_frozen = checkpoint.state.phase == Phase::Frozen;
        let load = ShardLoad {
            stored_bytes: checkpoint.estimate_size_bytes(&*disk, &directory),
            ..ShardLoad::default()
        };
        Ok(Self {
            load,
            directory,
            files,
            machine,
            is_frozen,
            has_results: false,
            applied_index: checkpoint.index,
        })
    }

    /// Returns the files of a shard, or `None` for the metadata.
    pub fn get_shard_files(&self) -> Option<FileSet> {
        matches!(self.machine, Machine::Shard(..)).then(|| self.files.clone())
    }

    /// After an error the worker is unusable.
    fn process_input(&mut self, disk: &dyn Disk, input: WorkerInput) -> Result<WorkerOutput> {
        let mut output = WorkerOutput::default();
        if let Machine::Metadata(metadata) = &mut self.machine {
            *metadata = input.metadata.or(metadata.take());
        }
        if let Some(checkpoint) = input.checkpoint {
            // The checkpoint of a promotion is one index beyond the log.
            assert!(
                matches!(
                    checkpoint.index.checked_sub(self.applied_index),
                    Some(0 | 1)
                ),
                "checkpoint index is {}, expected the applied index {}",
                checkpoint.index,
                self.applied_index
            );
            output.checkpoint = Some(self.write_checkpoint(disk, checkpoint)?);
        }
        for (index, entry) in (input.first_index..).zip(&input.entries) {
            self.applied_index += 1;
            assert_eq!(
                index, self.applied_index,
                "each entry must be applied once, in order"
            );
            match entry.kind() {
                EntryKind::Intake => self.load.intake_bytes += entry.size_bytes(),
                _ => self.load.exchange_bytes += entry.size_bytes(),
            }
            match entry.kind() {
                EntryKind::Empty
                | EntryKind::Membership
                | EntryKind::History
                | EntryKind::StreamLength => {}
                EntryKind::Freeze => self.is_frozen = true,
                _ if self.is_frozen => {}
                _ => {
                    let outcome = self.apply_command(entry.read_data(disk)?)?;
                    output
                        .outcomes
                        .extend(outcome.map(|outcome| (index, outcome)));
                }
            }
        }
        for read in input.reads {
            output.responses.extend(
                self.execute_read(&read)?
                    .map(|response| (read.caller, response)),
            );
        }
        match &mut self.machine {
            Machine::Metadata(metadata) => output.metadata = metadata.clone(),
            Machine::Shard(identity, shard) => {
                output.batches = shard.take_new_batches();
                shard.limit_spare_buffers();
                let sizes = (output.batches.iter()).map(|batch| batch.payload.len() as u64);
                self.load.sent_bytes += sizes.sum::<u64>();
                (output.progress, output.load) = (shard.get_progress(), self.load);
                output.audit = input.needs_audit.then(|| shard.create_audit());
                let is_finished = output.progress.is_final || self.is_frozen;
                if is_finished && !std::mem::replace(&mut self.has_results, true) {
                    let mut writer = BlockWriter::create(disk, &self.directory.join("results"))?;
                    shard.write_results(&mut writer)?;
                    let file = writer.finish()?;
                    output.result = Some(publish_result_file(
                        disk,
                        &file,
                        identity.epoch,
                        identity.shard,
                    )?);
                }
                if self.has_results {
                    // The file needs no further disk space.
                    output.progress.max_result_bytes = 0;
                } else {
                    output.max_reveal_bytes = shard.get_max_reveal_bytes();
                    output.unsaved_bytes = shard.get_unsaved_bytes();
                }
                output.needs_maintenance =
                    !is_finished && input.may_run_maintenance && shard.run_maintenance()?;
            }
        }
        Ok(output)
    }

    /// Returns the answer for the proposer, if it waits for the apply.
    fn apply_command(&mut self, command: bytes::Bytes) -> Result<Option<Response>> {
        match &mut self.machine {
            Machine::Shard(_, shard) => shard.apply_command(command).map(|()| None),
            Machine::Metadata(None) => Err(StorageError::corrupt(
                &self.directory,
                "the metadata is missing",
            )),
            Machine::Metadata(Some(metadata)) => Ok(Some(
                match metadata.apply_changes(decode_replicated(&self.directory, &command)?) {
                    Ok(next) => {
                        *metadata = Arc::new(next);
                        Response::Committed
                    }
                    Err(reason) => Response::Rejected(reason),
                },
            )),
        }
    }

    fn execute_read(&mut self, read: &Read) -> Result<Option<Response>> {
        Ok(match (&mut self.machine, &read.query) {
            (Machine::Shard(_, shard), ReadQuery::Shard(query)) => {
                Some(Response::Shard(shard.execute_query(query)?))
            }
            (Machine::Metadata(metadata), ReadQuery::State) => {
                metadata.clone().map(Response::Metadata)
            }
            (Machine::Metadata(metadata), &ReadQuery::MetadataSuffix(prefix)) => {
                (metadata.as_ref()).map(|metadata| match metadata.omit_metrics(prefix) {
                    Some(suffix) => Response::MetadataSuffix(Box::new(suffix)),
                    None => Response::Metadata(metadata.clone()),
                })
            }
            (Machine::Metadata(metadata), ReadQuery::Revision) => {
                (metadata.as_ref()).map(|metadata| Response::Revision {
                    revision: metadata.get_revision(),
                    metadata_version: metadata.version,
                })
            }
            (Machine::Shard(_, shard), ReadQuery::State) => Some(Response::Recovery(Box::new(
                RecoveryResponse::Audit(shard.create_audit()),
            ))),
            (Machine::Metadata(_), ReadQuery::Shard(_))
            | (Machine::Shard(..), ReadQuery::Revision | ReadQuery::MetadataSuffix(_)) => None,
        })
    }

    fn write_checkpoint(
        &mut self,
        disk: &dyn Disk,
        mut checkpoint: Checkpoint,
    ) -> Result<Checkpoint> {
        let (root, files) = match &mut self.machine {
            Machine::Shard(_, shard) => shard.write_checkpoint()?,
            Machine::Metadata(metadata) => {
                let (root, mut writer) = self.files.create_file()?;
                let metadata = metadata
                    .as_ref()
                    .expect("a replica with entries has a state");
                writer.append(&encode_replicated(metadata.cluster_version, metadata))?;
                writer.finish()?;
                checkpoint
                    .files
                    .iter()
                    .try_for_each(|&file| self.files.retire_file(file))?;
                (root, vec![root])
            }
        };
        (checkpoint.root, checkpoint.files) = (Some(root), files);
        self.files.sync()?;
        checkpoint.write_manifest(disk, &self.directory)?;
        self.files.commit(&checkpoint.files)?;
        self.load.stored_bytes = checkpoint.estimate_size_bytes(disk, &self.directory);
        // A power loss must not bring back the secrets in the previous checkpoint.
        if let Machine::Metadata(_) = self.machine {
            self.files.sync()?;
        }
        Ok(checkpoint)
    }
}

fn read_metadata(files: &FileSet, root: FileId) -> Result<Arc<Metadata>> {
    let reader = files.open_file(root)?;
    let mut content = Vec::new();
    reader.read_into_vec(0, reader.size_bytes(), &mut content)?;
    decode_replicated(reader.path(), &content)
}

fn remove_siblings(disk: &dyn Disk, parent: &Path, kept: &Path) -> Result<()> {
    let paths = inventory::list_children(disk, parent).with_path(parent)?;
    (paths.iter().filter(|path| *path != kept))
        .try_for_each(|path| inventory::remove_directory(disk, path).with_path(path))
}
