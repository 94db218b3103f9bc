//! Deletes closed epochs and former replicas, in steps that do not stall the logs' fsyncs.

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};

use asterism_protocol::Epoch;
use asterism_storage::{Disk, Result};

use super::Node;
use crate::context::JobQueue;
use crate::ids::LogId;
use crate::layout;
use crate::stored::WithPath;
use crate::tuning::MIB;

/// One step runs per tick, so this permits about 1 GiB/s.
const STEP_BYTES: u64 = 64 * MIB;
const RETRY_DELAY_MS: u64 = 1000;

pub(super) struct Deletions {
    /// The epochs whose directory may exist.
    pub stored_epochs: BTreeSet<Epoch>,
    queue: VecDeque<Deletion>,
    is_running: bool,
    needs_sweep: bool,
}

struct Deletion {
    directory: PathBuf,
    /// Set if `directory` is the root of this epoch.
    epoch: Option<Epoch>,
    /// Jobs with a lower ID may still write into `directory`.
    first_safe_job_id: u64,
}

impl Deletions {
    pub fn open(disk: &dyn Disk) -> Result<Self> {
        let directory = Path::new(layout::EPOCHS_DIRECTORY);
        let names = disk.list_directory(directory).with_path(directory)?;
        let stored_epochs = names
            .iter()
            .filter_map(|name| name.parse().ok())
            .map(Epoch)
            .collect();
        Ok(Self {
            stored_epochs,
            queue: VecDeque::new(),
            is_running: false,
            needs_sweep: true,
        })
    }

    /// Looks for directories of former replicas and disks, once the current ones have caught up.
    pub fn request_sweep(&mut self) {
        self.needs_sweep = true;
    }
}

impl Node {
    /// Returns false once this node confirms that it has no sealed data of `epoch`.
    pub fn may_store_epoch(&self, epoch: Epoch) -> bool {
        self.deletions.stored_epochs.contains(&epoch)
    }

    /// Returns the number of closed epochs whose sealed data is still on this disk.
    pub(super) fn count_pending_deletions(&self) -> usize {
        let epochs = self.deletions.stored_epochs.iter();
        epochs
            .filter(|&&epoch| self.state.current.tombstone.contains(epoch))
            .count()
    }

    pub(super) fn tick_deletions(&mut self) {
        if self.deletions.is_running {
            return;
        }
        if self.deletions.queue.is_empty() {
            self.plan_deletions();
        }
        let oldest_job_id = self
            .context
            .running_jobs
            .first()
            .copied()
            .unwrap_or(u64::MAX);
        let is_safe = |deletion: &&Deletion| oldest_job_id >= deletion.first_safe_job_id;
        let Some(deletion) = self.deletions.queue.front().filter(is_safe) else {
            return;
        };
        let directory = deletion.directory.clone();
        // A full disk cannot save the tombstone before the deletion has freed space. Until it is
        // saved, an empty file stands for it.
        let is_saved = |epoch| {
            self.state
                .saved
                .as_ref()
                .is_some_and(|saved| saved.tombstone.contains(epoch))
        };
        let marker = deletion
            .epoch
            .filter(|&epoch| !is_saved(epoch))
            .map(layout::get_closed_marker_path);
        self.deletions.is_running = true;
        let delete = move |disk: &dyn Disk| {
            delete_part(disk, &directory, marker.as_deref()).with_path(&directory)
        };
        self.context
            .spawn_job(JobQueue::Deletion, delete, |node, result| match result {
                Ok(is_complete) => {
                    node.deletions.is_running = false;
                    if let Some(Deletion {
                        epoch: Some(epoch), ..
                    }) = node.deletions.queue.pop_front_if(|_| is_complete)
                    {
                        tracing::info!(%epoch, "deleted the sealed data");
                        node.deletions.stored_epochs.remove(&epoch);
                    }
                }
                Err(error) => {
                    node.report_io_error(&error);
                    node.set_timer(RETRY_DELAY_MS, |node| node.deletions.is_running = false);
                }
            });
    }

    fn plan_deletions(&mut self) {
        let epochs = self
            .deletions
            .stored_epochs
            .iter()
            .filter(|&&epoch| self.state.current.tombstone.contains(epoch));
        let mut targets: Vec<_> = epochs
            .map(|&epoch| (layout::get_root_directory(LogId::Epoch(epoch)), Some(epoch)))
            .collect();
        let current = &self.state.current;
        // After a crash, the node must not expect a replica that it has deleted.
        if self.deletions.needs_sweep
            && let Some(saved) = &self.state.saved
            && self.sync.is_ready
            && (saved.disk_id, &saved.replicas) == (current.disk_id, &current.replicas)
            && self
                .replicas
                .values()
                .filter(|replica| replica.is_caught_up())
                .count()
                == current.replicas.len()
            && let Ok(directories) = self.list_former_directories()
        {
            self.deletions.needs_sweep = false;
            targets.extend(directories.into_iter().map(|directory| (directory, None)));
        }
        let first_safe_job_id = self.context.next_job_id;
        let deletions = targets.into_iter().map(|(directory, epoch)| Deletion {
            directory,
            epoch,
            first_safe_job_id,
        });
        self.deletions.queue.extend(deletions);
    }

    fn list_former_directories(&self) -> std::io::Result<Vec<PathBuf>> {
        let disk_id = self.state.current.disk_id;
        let mut used: BTreeSet<_> = self
            .replicas
            .values()
            .map(|replica| replica.directory.clone())
            .collect();
        let mut directories = Vec::new();
        for log in self
            .deletions
            .stored_epochs
            .iter()
            .copied()
            .map(LogId::Epoch)
            .chain([LogId::Metadata])
        {
            let disk_directory = layout::get_disk_directory(log, disk_id);
            used.extend([
                disk_directory.clone(),
                layout::get_log_directory(log, disk_id),
            ]);
            for parent in [layout::get_root_directory(log), disk_directory] {
                let names = self.context.disk.list_directory(&parent)?;
                directories.extend(names.iter().map(|name| parent.join(name)));
            }
        }
        directories.retain(|directory| !used.contains(directory));
        Ok(directories)
    }
}

/// Frees up to [`STEP_BYTES`] below `directory`, and returns whether it is gone. `marker` is
/// durably created first, and kept.
fn delete_part(disk: &dyn Disk, directory: &Path, marker: Option<&Path>) -> std::io::Result<bool> {
    let mut paths = disk.list_files(directory)?;
    paths.retain(|path| Some(path.as_path()) != marker);
    if let Some(marker) = marker.filter(|_| !paths.is_empty()) {
        disk.open_file(marker)
            .or_else(|_| disk.create_file(marker))?;
        disk.sync_directory(directory)?;
    }
    let mut remaining_bytes = STEP_BYTES;
    for path in paths {
        let file = disk.open_file(&path)?;
        let size_bytes = file.get_size()?;
        if size_bytes > remaining_bytes {
            file.set_size(size_bytes - remaining_bytes)?;
            return Ok(false);
        }
        disk.remove_file(&path)?;
        remaining_bytes -= size_bytes;
    }
    if marker.is_none() {
        disk.remove_directory(directory)?;
    }
    Ok(marker.is_none())
}
