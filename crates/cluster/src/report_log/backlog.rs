//! The objects that wait on this node's disk while the store is down, and their upload in order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use asterism_protocol::Epoch;
use asterism_report_log::{ObjectId, StreamId, UnsealedObject};

use super::store_client::{LogCall, RETRY_DELAY_MS, StoreClient};
use crate::context::{Context, Signal};
use crate::disk_monitor::DiskMonitor;
use crate::job::{BacklogFiles, BacklogOutcome, BacklogTask, Task};
use crate::metadata::Metadata;
use crate::tuning::MIB;

/// A file uses whole blocks.
const BLOCK_SIZE_BYTES: u64 = 4096;

#[derive(Default)]
pub(super) struct Backlog {
    /// The disk space of each object.
    objects: BTreeMap<ObjectId, u64>,
    size_bytes: u64,
    /// The epochs whose directory may exist.
    epochs: BTreeSet<Epoch>,
    /// True while an object is read or uploaded, or a directory is removed.
    is_busy: bool,
    retry_ms: u64,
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
        self.size_bytes
    }

    pub fn epochs(&self) -> &BTreeSet<Epoch> {
        &self.epochs
    }

    pub fn has_objects(&self, epoch: Epoch) -> bool {
        let first = ObjectId {
            epoch,
            stream: StreamId(0),
            sequence: 0,
        };
        (self.objects.range(first..).next()).is_some_and(|(id, _)| id.epoch == epoch)
    }

    /// The backlog never takes the space whose lack would make the cluster refuse reports.
    pub fn has_space(&self, context: &Context, disk: &DiskMonitor) -> bool {
        self.size_bytes < context.config.report_log_backlog_mib.saturating_mul(MIB)
            && disk.get_local_scarcity().is_none()
    }

    pub fn save_object(&mut self, context: &mut Context, object: Arc<UnsealedObject>) {
        self.epochs.insert(object.header.id.epoch);
        context.start_job(Task::Backlog(BacklogTask::Save(object)));
    }

    /// Starts the next removal or upload. Their queue orders a removal after each save.
    pub fn poll_backlog(&mut self, context: &mut Context, metadata: &Metadata) {
        if self.is_busy || context.now_ms() < self.retry_ms {
            return;
        }
        let mut epochs = self.epochs.iter().copied();
        let task = match epochs.find(|&epoch| metadata.is_closed(epoch)) {
            Some(epoch) => Some(BacklogTask::RemoveEpoch(epoch)),
            None if context.has_report_log => {
                self.objects.keys().next().copied().map(BacklogTask::Read)
            }
            None => None,
        };
        if let Some(task) = task {
            self.is_busy = true;
            context.start_job(Task::Backlog(task));
        }
    }

    pub fn finish_upload(&mut self, context: &mut Context, id: ObjectId, has_succeeded: bool) {
        self.finish_step(context, has_succeeded);
        if has_succeeded {
            self.remove_object(context, id);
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
                let has_succeeded = result.is_ok();
                match result {
                    Ok(size_bytes) => self.insert_object(id, size_bytes),
                    Err(error) => context.send_signal(Signal::IoFailed(error)),
                }
                return Some(BacklogEvent::Saved { id, has_succeeded });
            }
            BacklogOutcome::Read(id, Ok(object)) => {
                store.create_object(context, LogCall::Upload(id, object.len()), || object);
            }
            BacklogOutcome::Read(id, Err(error)) if error.is_corrupt() => {
                tracing::error!(%error, "an object of the report log is lost before its upload");
                self.finish_step(context, true);
                self.remove_object(context, id);
                return Some(BacklogEvent::Damaged(id));
            }
            BacklogOutcome::EpochRemoved(epoch, Ok(())) => {
                self.finish_step(context, true);
                self.epochs.remove(&epoch);
                self.objects.retain(|id, _| id.epoch != epoch);
                self.size_bytes = self.objects.values().sum();
            }
            BacklogOutcome::Read(_, Err(error)) | BacklogOutcome::EpochRemoved(_, Err(error)) => {
                self.finish_step(context, false);
                context.send_signal(Signal::IoFailed(error));
            }
            BacklogOutcome::Removed => {}
        }
        None
    }

    fn finish_step(&mut self, context: &Context, has_succeeded: bool) {
        self.is_busy = false;
        self.retry_ms = context.now_ms() + u64::from(!has_succeeded) * RETRY_DELAY_MS;
    }

    fn insert_object(&mut self, id: ObjectId, size_bytes: u64) {
        let size_bytes = size_bytes.next_multiple_of(BLOCK_SIZE_BYTES);
        self.size_bytes += size_bytes;
        self.size_bytes -= self.objects.insert(id, size_bytes).unwrap_or(0);
    }

    fn remove_object(&mut self, context: &mut Context, id: ObjectId) {
        self.size_bytes -= self.objects.remove(&id).unwrap_or(0);
        context.start_job(Task::Backlog(BacklogTask::Remove(id)));
    }
}
