//! The objects that wait on this node's disk while the store is down, and their upload.
//! An object that the disk does not take waits in memory. Only the process that has opened a gap
//! closes it, so that needs no other rule.
//! Each stream's objects are uploaded in order, and several streams at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use asterism_protocol::Epoch;
use asterism_report_log::{ObjectId, StreamId, UnsealedObject};

use super::selection::MAX_STREAM_COUNT;
use super::store_client::{LogCall, RETRY_DELAY_MS, StoreClient};
use crate::context::{Context, Signal};
use crate::disk_monitor::DiskMonitor;
use crate::job::{BacklogFiles, BacklogOutcome, BacklogTask, Task};
use crate::metadata::Metadata;
use crate::resource_budget::MemoryUse;
use crate::tuning::MIB;

/// A file uses whole blocks.
const BLOCK_SIZE_BYTES: u64 = 4096;

#[derive(Default)]
pub(super) struct Backlog {
    /// The streams that have an object here.
    streams: BTreeMap<(Epoch, StreamId), StreamBacklog>,
    /// The epochs whose directory may exist.
    epochs: BTreeSet<Epoch>,
    /// The streams whose first object is being read or uploaded.
    uploads: BTreeSet<(Epoch, StreamId)>,
    /// The objects that are being saved.
    saves: BTreeMap<ObjectId, Arc<UnsealedObject>>,
    /// The objects of `streams` that have no file.
    resident_objects: BTreeMap<ObjectId, Arc<UnsealedObject>>,
    is_removing_epoch: bool,
    retry_ms: u64,
}

#[derive(Default)]
struct StreamBacklog {
    /// The disk space of each object, by its sequence.
    objects: BTreeMap<u64, u64>,
    size_bytes: u64,
}

/// What has happened to an object, for its stream.
pub(super) enum BacklogEvent {
    Saved { id: ObjectId, has_succeeded: bool },
    Damaged(ObjectId),
}

impl Backlog {
    pub fn new(files: BacklogFiles) -> Self {
        let mut backlog = Self {
            epochs: files.epochs,
            ..Self::default()
        };
        for (id, size_bytes) in files.objects {
            backlog.insert_object(id, size_bytes);
        }
        backlog
    }

    pub fn size_bytes(&self) -> u64 {
        self.streams.values().map(|stream| stream.size_bytes).sum()
    }

    pub fn get_stream_bytes(&self, epoch: Epoch, stream: StreamId) -> u64 {
        (self.streams.get(&(epoch, stream))).map_or(0, |stream| stream.size_bytes)
    }

    pub fn epochs(&self) -> &BTreeSet<Epoch> {
        &self.epochs
    }

    pub fn has_objects(&self, epoch: Epoch) -> bool {
        self.streams.keys().any(|&(other, _)| other == epoch)
    }

    pub fn has_space(&self, context: &Context, disk: &DiskMonitor) -> bool {
        self.has_disk_space(context, disk) || self.has_memory_space(context)
    }

    /// The backlog never takes the space whose lack would make the cluster refuse reports.
    fn has_disk_space(&self, context: &Context, disk: &DiskMonitor) -> bool {
        self.size_bytes() < context.config.report_log_backlog_mib.saturating_mul(MIB)
            && disk.get_local_scarcity().is_none()
    }

    fn has_memory_space(&self, context: &Context) -> bool {
        let sizes = (self.resident_objects.values()).map(|object| object.get_reports_bytes());
        (sizes.sum::<usize>() as u64)
            < context
                .budget
                .get_memory_limit_bytes(MemoryUse::UnsavedObjects)
    }

    /// Requires [`Self::has_space`]. Returns false if a [`BacklogEvent::Saved`] follows.
    pub fn add_object(
        &mut self,
        context: &mut Context,
        disk: &DiskMonitor,
        object: Arc<UnsealedObject>,
    ) -> bool {
        self.epochs.insert(object.header.id.epoch);
        let is_resident = !self.has_disk_space(context, disk);
        if is_resident {
            self.insert_resident_object(object);
        } else {
            self.saves.insert(object.header.id, object.clone());
            context.start_job(Task::Backlog(BacklogTask::Save(object)));
        }
        is_resident
    }

    fn insert_resident_object(&mut self, object: Arc<UnsealedObject>) {
        self.insert_object(object.header.id, object.get_reports_bytes() as u64);
        self.resident_objects.insert(object.header.id, object);
    }

    /// Starts the next removal or uploads. Their queue orders a removal after each save.
    pub fn poll_backlog(
        &mut self,
        context: &mut Context,
        store: &mut StoreClient,
        metadata: &Metadata,
    ) {
        if self.is_removing_epoch || context.now_ms() < self.retry_ms {
            return;
        }
        let mut epochs = self.epochs.iter().copied();
        if let Some(epoch) = epochs.find(|&epoch| metadata.is_closed(epoch)) {
            if self.uploads.is_empty() {
                self.is_removing_epoch = true;
                context.start_job(Task::Backlog(BacklogTask::RemoveEpoch(epoch)));
            }
            return;
        }
        for (&(epoch, stream), backlog) in &self.streams {
            if context.has_report_log
                && self.uploads.len() < MAX_STREAM_COUNT
                && let Some(&sequence) = backlog.objects.keys().next()
                && self.uploads.insert((epoch, stream))
            {
                let id = ObjectId {
                    epoch,
                    stream,
                    sequence,
                };
                match self.resident_objects.get(&id).cloned() {
                    Some(object) => {
                        let call = LogCall::Upload(id, object.get_reports_bytes());
                        store.create_object(context, call, move || object.seal());
                    }
                    None => context.start_job(Task::Backlog(BacklogTask::Read(id))),
                }
            }
        }
    }

    /// `is_finished` says that the object is in the store or lost. Otherwise it is tried again.
    pub fn finish_upload(&mut self, context: &mut Context, id: ObjectId, is_finished: bool) {
        self.uploads.remove(&(id.epoch, id.stream));
        if is_finished {
            self.remove_object(context, id);
        } else {
            self.delay_retry(context);
        }
    }

    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        store: &mut StoreClient,
        outcome: BacklogOutcome,
    ) -> Option<BacklogEvent> {
        match outcome {
            BacklogOutcome::Saved(id, result) => {
                let object = self
                    .saves
                    .remove(&id)
                    .filter(|_| self.has_memory_space(context));
                let has_succeeded = result.is_ok() || object.is_some();
                match result {
                    Ok(size_bytes) => self.insert_object(id, size_bytes),
                    Err(error) => {
                        object
                            .into_iter()
                            .for_each(|object| self.insert_resident_object(object));
                        context.send_signal(Signal::IoFailed(error));
                    }
                }
                return Some(BacklogEvent::Saved { id, has_succeeded });
            }
            BacklogOutcome::Read(id, Ok(object)) => {
                store.create_object(context, LogCall::Upload(id, object.len()), || object);
            }
            BacklogOutcome::Read(id, Err(error)) if error.is_corrupt() => {
                tracing::error!(%error, "an object of the report log is lost before its upload");
                self.finish_upload(context, id, true);
                return Some(BacklogEvent::Damaged(id));
            }
            BacklogOutcome::Read(id, Err(error)) => {
                self.finish_upload(context, id, false);
                context.send_signal(Signal::IoFailed(error));
            }
            BacklogOutcome::EpochRemoved(epoch, Ok(())) => {
                self.is_removing_epoch = false;
                self.epochs.remove(&epoch);
                self.streams.retain(|&(other, _), _| other != epoch);
                self.resident_objects.retain(|id, _| id.epoch != epoch);
            }
            BacklogOutcome::EpochRemoved(_, Err(error)) => {
                self.is_removing_epoch = false;
                self.delay_retry(context);
                context.send_signal(Signal::IoFailed(error));
            }
            BacklogOutcome::Removed => {}
        }
        None
    }

    fn delay_retry(&mut self, context: &Context) {
        self.retry_ms = context.now_ms() + RETRY_DELAY_MS;
    }

    fn insert_object(&mut self, id: ObjectId, size_bytes: u64) {
        let size_bytes = size_bytes.next_multiple_of(BLOCK_SIZE_BYTES);
        let stream = self.streams.entry((id.epoch, id.stream)).or_default();
        stream.size_bytes += size_bytes;
        stream.size_bytes -= stream.objects.insert(id.sequence, size_bytes).unwrap_or(0);
    }

    fn remove_object(&mut self, context: &mut Context, id: ObjectId) {
        if let Some(stream) = self.streams.get_mut(&(id.epoch, id.stream)) {
            stream.size_bytes -= stream.objects.remove(&id.sequence).unwrap_or(0);
        }
        self.streams.retain(|_, stream| !stream.objects.is_empty());
        if self.resident_objects.remove(&id).is_none() {
            context.start_job(Task::Backlog(BacklogTask::Remove(id)));
        }
    }
}
