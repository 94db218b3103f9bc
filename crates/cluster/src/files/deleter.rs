//! Deletes closed epochs and former replicas, in steps that do not stall the logs' fsyncs.

use std::collections::{BTreeSet, VecDeque};
use std::path::PathBuf;

use asterism_cluster_api::EpochState;
use asterism_protocol::Epoch;
use asterism_storage::Result;

use super::key_eraser::KeyEraser;
use crate::context::{Context, Signal};
use crate::disk_monitor::DiskMonitor;
use crate::ids::{LogId, RaftGroupId};
use crate::job::{DeletionProgress, DeletionStep, Task};
use crate::layout;
use crate::metadata::Metadata;
use crate::metadata_sync::MetadataSync;
use crate::peers::PeerTable;
use crate::replica::{Replica, ReplicaSet};
use crate::state_file::StateFile;
use crate::tuning::MIB;

const UNTHROTTLED_STEP_BYTES: u64 = 64 * MIB;
const IDLE_DELAY_MS: u64 = 1000;
const RETRY_DELAY_MS: u64 = 1000;
/// With less free space, the writes of an erasure could fail and suspend the metadata replica.
const MIN_ERASURE_SPACE_BYTES: u64 = MIB;

pub(crate) struct Deleter {
    stored_epochs: BTreeSet<Epoch>,
    queue: VecDeque<Deletion>,
    is_running: bool,
    /// The logs whose unused directories are deleted or in `queue`.
    swept_logs: BTreeSet<LogId>,
    /// The log whose directories a job is listing, unless that listing is outdated.
    sweeping_log: Option<LogId>,
    /// True while the files of former replicas may leave no space for their replacements.
    is_space_scarce: bool,
    key_eraser: KeyEraser,
    /// The sum of the logs' end positions, and when it last changed.
    last_log_write: (u64, u64),
}

struct Deletion {
    directory: PathBuf,
    /// Set if `directory` is the root of this epoch.
    epoch: Option<Epoch>,
    /// Jobs with a lower ID may still write into `directory`.
    first_safe_job_id: u64,
    /// Set by the first step.
    step_bytes: Option<u64>,
    /// After a failure, the other deletions run until this time.
    retry_ms: u64,
}

impl Deleter {
    pub fn new(stored_epochs: BTreeSet<Epoch>) -> Self {
        Self {
            stored_epochs,
            queue: VecDeque::new(),
            is_running: false,
            swept_logs: BTreeSet::new(),
            sweeping_log: None,
            is_space_scarce: false,
            key_eraser: KeyEraser::default(),
            last_log_write: (0, 0),
        }
    }

    /// The epochs whose directory may exist.
    pub fn stored_epochs(&self) -> &BTreeSet<Epoch> {
        &self.stored_epochs
    }

    /// Returns whether any file may have sealed data or a secret of `epoch`.
    pub fn may_store_epoch(&self, state: &StateFile, epoch: Epoch) -> bool {
        self.stored_epochs.contains(&epoch)
            || self.key_eraser.may_store_key(&state.current, epoch)
            || state.metadata_copy.may_store_key(epoch)
    }

    /// Returns the epochs that delay this node's confirmation of a deletion, or its removal.
    pub fn list_stored_epochs(&self, state: &StateFile, sync: &MetadataSync) -> BTreeSet<Epoch> {
        let mut epochs = self.stored_epochs.clone();
        for (&epoch, record) in sync.metadata().iter().flat_map(|metadata| &metadata.epochs) {
            if record.state != EpochState::Closed && self.may_store_epoch(state, epoch) {
                epochs.insert(epoch);
            }
        }
        let deletions =
            (sync.metadata().into_iter()).flat_map(|metadata| metadata.iterate_pending_deletions());
        let own_epochs =
            deletions.filter_map(|(epoch, node)| (node == state.current.node_id).then_some(epoch));
        epochs.extend(own_epochs.filter(|&epoch| self.may_store_epoch(state, epoch)));
        epochs
    }

    /// Must precede the first write into the directory of `group`.
    pub fn record_group(&mut self, group: RaftGroupId) {
        self.stored_epochs.extend(group.epoch());
    }

    /// Returns the stored epochs that are closed.
    pub fn iterate_pending_epochs(&self, state: &StateFile) -> impl Iterator<Item = Epoch> {
        let epochs = self.stored_epochs.iter().copied();
        epochs.filter(|&epoch| state.current.tombstone.contains(epoch))
    }

    /// Looks for directories of former replicas and disks, once the current ones have caught up.
    pub fn request_sweep(&mut self) {
        self.swept_logs.clear();
        self.sweeping_log = None;
    }

    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        state: &mut StateFile,
        sync: &MetadataSync,
        peers: &PeerTable,
        replicas: &mut ReplicaSet,
        disk: &DiskMonitor,
    ) {
        self.is_space_scarce = disk.get_local_scarcity().is_some();
        self.key_eraser.update_replica(&state.current);
        if let Some(metadata) = sync.metadata()
            && disk.available_bytes() >= MIN_ERASURE_SPACE_BYTES
        {
            self.key_eraser.poll_start(metadata, replicas);
        }
        if self.swept_logs.contains(&LogId::Metadata)
            && !(self.queue.iter()).any(|deletion| deletion.directory.starts_with("metadata"))
        {
            self.key_eraser.poll_completion(replicas);
        }
        self.key_eraser
            .poll_overwrite(context, &mut state.metadata_copy);
        if let Some(metadata) = sync.metadata() {
            self.update_erased_epochs(state, metadata);
        }
        let (now_ms, log_bytes) = (context.now_ms(), replicas.sum_log_sizes());
        if log_bytes != self.last_log_write.0 {
            self.last_log_write = (log_bytes, now_ms);
        }
        if self.is_running {
            return;
        }
        // A recovery or a fork of the metadata can reopen an epoch.
        let tombstone = &state.current.tombstone;
        self.queue
            .retain(|deletion| deletion.epoch.is_none_or(|epoch| tombstone.contains(epoch)));
        for epoch in self.iterate_pending_epochs(state).collect::<Vec<_>>() {
            let directory = layout::get_root_directory(LogId::Epoch(epoch));
            self.queue_deletion(context, directory, Some(epoch));
        }
        let Some(index) = (self.queue.iter()).position(|deletion| now_ms >= deletion.retry_ms)
        else {
            return self.start_sweep(context, state, sync, peers, replicas);
        };
        self.queue.rotate_left(index);
        let deletion = &self.queue[0];
        if !context.has_finished_jobs_before(deletion.first_safe_job_id) {
            return;
        }
        let directory = deletion.directory.clone();
        assert!(
            replicas
                .values()
                .all(|replica| !replica.directory.starts_with(&directory)),
            "{} is to be deleted, but holds a running replica",
            directory.display()
        );
        // A full disk cannot save the tombstone before the deletion has freed space. Until it is
        // saved, an empty file stands for it.
        let is_saved = |epoch| {
            state
                .saved()
                .is_some_and(|saved| saved.tombstone.contains(epoch))
        };
        let unsaved_epoch = deletion.epoch.filter(|&epoch| !is_saved(epoch));
        // Either the deletion can delay no report, or something waits for it.
        let is_deletion_unthrottled = now_ms >= self.last_log_write.1 + IDLE_DELAY_MS
            || !sync.is_ready()
            || disk.is_low()
            || self.iterate_pending_epochs(state).count() > usize::from(deletion.epoch.is_some());
        context.start_job(Task::DeletePart(DeletionStep {
            directory,
            marker: unsaved_epoch.map(layout::get_closed_marker_path),
            step_bytes: deletion.step_bytes,
            min_step_bytes: u64::from(is_deletion_unthrottled) * UNTHROTTLED_STEP_BYTES,
        }));
        self.is_running = true;
    }

    fn update_erased_epochs(&self, state: &mut StateFile, metadata: &Metadata) {
        let mut erased = metadata.get_tombstone();
        if let Some(earlier) = &state.current.erased_epochs {
            for &epoch in metadata
                .epochs
                .keys()
                .filter(|&&epoch| !earlier.contains(epoch))
            {
                if erased.contains(epoch) && self.may_store_epoch(state, epoch) {
                    erased.remove(epoch);
                }
            }
        }
        state.current.erased_epochs = Some(erased);
    }

    pub fn finish_step(&mut self, context: &mut Context, result: Result<DeletionProgress>) {
        self.is_running = false;
        let deletion = self
            .queue
            .front_mut()
            .expect("the queue is unchanged during a step");
        match result {
            Ok(progress) if progress.is_complete => {
                if let Some(epoch) = deletion.epoch {
                    tracing::info!(%epoch, "deleted the sealed data");
                    self.stored_epochs.remove(&epoch);
                }
                self.queue.pop_front();
            }
            Ok(progress) => deletion.step_bytes = Some(progress.step_bytes),
            Err(error) => {
                deletion.retry_ms = context.now_ms() + RETRY_DELAY_MS;
                context.send_signal(Signal::IoFailed(error));
            }
        }
    }

    pub fn finish_overwrite(
        &mut self,
        context: &mut Context,
        state: &mut StateFile,
        result: Result<()>,
    ) {
        self.key_eraser
            .finish_overwrite(context, &mut state.metadata_copy, result);
    }

    fn start_sweep(
        &mut self,
        context: &mut Context,
        state: &StateFile,
        sync: &MetadataSync,
        peers: &PeerTable,
        replicas: &ReplicaSet,
    ) {
        let epochs = self.stored_epochs.iter().copied();
        let live_epochs = epochs.filter(|&epoch| !state.current.tombstone.contains(epoch));
        self.sweeping_log = std::iter::once(LogId::Metadata)
            .chain(live_epochs.map(LogId::Epoch))
            .find(|&log| {
                !self.swept_logs.contains(&log)
                    && self.may_sweep(context, state, sync, peers, replicas, log)
            });
        if let Some(log) = self.sweeping_log {
            context.start_job(Task::ListDirectories(vec![
                layout::get_root_directory(log),
                layout::get_disk_directory(log, state.current.disk_id),
            ]));
            self.is_running = true;
        }
    }

    /// Queues the `listed` directories that nothing uses now.
    pub fn finish_sweep(
        &mut self,
        context: &Context,
        state: &StateFile,
        sync: &MetadataSync,
        peers: &PeerTable,
        replicas: &ReplicaSet,
        listed: std::io::Result<Vec<PathBuf>>,
    ) {
        self.is_running = false;
        let log = (self.sweeping_log.take())
            .filter(|&log| self.may_sweep(context, state, sync, peers, replicas, log));
        let Some((log, directories)) = log.zip(listed.ok()) else {
            return;
        };
        self.swept_logs.insert(log);
        let replicas = replicas.range(log.groups());
        let mut used: BTreeSet<_> = replicas
            .map(|(_, replica)| replica.directory.clone())
            .collect();
        used.insert(layout::get_disk_directory(log, state.current.disk_id));
        used.insert(layout::get_log_directory(log, state.current.disk_id));
        for directory in directories {
            if !used.contains(&directory) {
                self.queue_deletion(context, directory, None);
            }
        }
    }

    fn queue_deletion(&mut self, context: &Context, directory: PathBuf, epoch: Option<Epoch>) {
        if (self.queue.iter()).any(|deletion| deletion.directory == directory) {
            return;
        }
        self.queue.push_back(Deletion {
            directory,
            epoch,
            first_safe_job_id: context.next_job_id(),
            step_bytes: None,
            retry_ms: 0,
        });
    }

    /// Old files stay until their replacements have caught up, unless these need their space and the
    /// other replicas have a majority. After a crash, the node must not expect a replica that it has deleted.
    fn may_sweep(
        &self,
        context: &Context,
        state: &StateFile,
        sync: &MetadataSync,
        peers: &PeerTable,
        replicas: &ReplicaSet,
        log: LogId,
    ) -> bool {
        let is_replaced = |replica: &Replica| {
            replica.is_caught_up()
                || self.is_space_scarce
                    && peers.find_leader(replica.group, context.now_ms()).is_some()
        };
        let current = &state.current;
        // A member's new disk gets its replicas only once it is the current one.
        let has_all_replicas = sync.metadata().is_some_and(|metadata| {
            metadata.is_current_disk(current.node_id, current.disk_id)
                || sync.is_removed(current.node_id)
        });
        let mut groups = current.replicas.range(log.groups()).map(|(group, _)| group);
        has_all_replicas
            && groups.all(|group| replicas.get(group).is_some_and(is_replaced))
            && state.saved().is_some_and(|saved| {
                (saved.disk_id, &saved.replicas) == (current.disk_id, &current.replicas)
            })
    }
}
