//! Uploads the objects that release 0.4.0-dev has left on this node's disk.
//!
//! That release acknowledged reports during an outage of the store, and saved their objects in a
//! backlog. Nothing adds to it now. Each stream's objects are uploaded in order, and several
//! streams at once.

use std::collections::{BTreeMap, BTreeSet};

use asterism_protocol::Epoch;
use asterism_report_log::{ObjectId, StreamId};

use super::epoch_writer::MAX_WRITE_COUNT;
use super::store_client::{LogCall, StoreClient};
use crate::context::{Context, Signal};
use crate::job::{BacklogFiles, BacklogOutcome, BacklogTask, Task};
use crate::metadata::Metadata;

/// The delay after a failure of the disk.
const RETRY_DELAY_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Backlog {
    /// The size of each object, by its stream and its sequence.
    streams: BTreeMap<(Epoch, StreamId), BTreeMap<u64, u64>>,
    /// The epochs whose directory may exist.
    epochs: BTreeSet<Epoch>,
    /// The streams whose first object is being read or uploaded.
    uploads: BTreeSet<(Epoch, StreamId)>,
    is_removing_epoch: bool,
    retry_ms: u64,
}

impl Backlog {
    pub fn new(files: BacklogFiles) -> Self {
        let mut backlog = Self {
            epochs: files.epochs,
            ..Self::default()
        };
        for (id, size_bytes) in files.objects {
            let objects = backlog.streams.entry((id.epoch, id.stream)).or_default();
            objects.insert(id.sequence, size_bytes);
        }
        backlog
    }

    pub fn size_bytes(&self) -> u64 {
        self.streams.values().flat_map(BTreeMap::values).sum()
    }

    pub fn epochs(&self) -> &BTreeSet<Epoch> {
        &self.epochs
    }

    /// Iterates over the epochs that have an object here. One may occur twice.
    pub fn iterate_unlogged_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.streams.keys().map(|&(epoch, _)| epoch)
    }

    /// Starts the next removal or uploads.
    pub fn poll_backlog(&mut self, context: &mut Context, metadata: &Metadata) {
        if self.is_removing_epoch || context.now_ms() < self.retry_ms {
            return;
        }
        let mut epochs = self.epochs.iter().copied();
        if let Some(epoch) = epochs.find(|&epoch| metadata.is_closed(epoch)) {
            self.is_removing_epoch = true;
            return context.start_job(Task::Backlog(BacklogTask::RemoveEpoch(epoch)));
        }
        for (&(epoch, stream), objects) in &self.streams {
            if context.has_report_log
                && self.uploads.len() < MAX_WRITE_COUNT
                && let Some(&sequence) = objects.keys().next()
                && self.uploads.insert((epoch, stream))
            {
                let id = ObjectId {
                    epoch,
                    stream,
                    sequence,
                };
                context.start_job(Task::Backlog(BacklogTask::Read(id)));
            }
        }
    }

    /// Deletes the file of an object that is in the store, or is damaged.
    pub fn finish_upload(&mut self, context: &mut Context, id: ObjectId) {
        if !self.uploads.remove(&(id.epoch, id.stream)) {
            return;
        }
        if let Some(objects) = self.streams.get_mut(&(id.epoch, id.stream)) {
            objects.remove(&id.sequence);
        }
        self.streams.retain(|_, objects| !objects.is_empty());
        context.start_job(Task::Backlog(BacklogTask::Remove(id)));
    }

    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        store: &mut StoreClient,
        outcome: BacklogOutcome,
    ) {
        let error = match outcome {
            BacklogOutcome::Read(id, Ok(object)) => {
                return store.create_object(context, LogCall::Upload(id, object.len()), || object);
            }
            BacklogOutcome::Read(id, Err(error)) if error.is_corrupt() => {
                tracing::error!(%error, "an object of the report log is lost before its upload");
                return self.finish_upload(context, id);
            }
            BacklogOutcome::Read(id, Err(error)) => {
                self.uploads.remove(&(id.epoch, id.stream));
                error
            }
            BacklogOutcome::EpochRemoved(epoch, Ok(())) => {
                self.is_removing_epoch = false;
                self.epochs.remove(&epoch);
                self.streams.retain(|&(other, _), _| other != epoch);
                return self.uploads.retain(|&(other, _)| other != epoch);
            }
            BacklogOutcome::EpochRemoved(_, Err(error)) => {
                self.is_removing_epoch = false;
                error
            }
            BacklogOutcome::Removed => return,
        };
        self.retry_ms = context.now_ms() + RETRY_DELAY_MS;
        context.send_signal(Signal::IoFailed(error));
    }
}
