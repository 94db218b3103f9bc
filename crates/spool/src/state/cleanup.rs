//! Frees the space of released envelopes and of closed epochs.

use std::io;

use asterism_envelope::RelayRole;

use super::checkpoint::Checkpoint;
use super::context::Context;
use super::files::{DiscardReason, File, FileState};
use crate::data::directory::{erase_spool_file, ignore_missing_directory, sync_directory};
use crate::data::record::Record;
use crate::data::segment::{BLOCK_SIZE_BYTES, trim_segment};
use crate::data::{FileId, FilePrefix, Output};

/// Limit on the files of one job, which stay locked until it ends.
const MAX_JOB_FILE_COUNT: usize = 16;
/// A segment is truncated about this many times, each at the cost of an fsync.
const TRIM_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct Cleanup {
    is_running: bool,
    next_measurement_ms: i64,
}

/// Schedules the erasure of the files that are released, or whose epoch the cluster has closed.
pub(super) fn discard_finished_files(context: &mut Context) {
    // Unless the cluster has recorded a loss by then, other files have all that a damaged one had.
    let is_restored = (context.record.membership.as_ref()).is_some_and(|membership| {
        membership.is_synchronized && membership.role != RelayRole::Joining
    });
    for (&epoch, record) in &mut context.record.epochs {
        let files = context.files.iterate_epoch(epoch).filter_map(|(id, file)| {
            let reason = match file.state {
                FileState::Obsolete => return None,
                _ if record.is_closed => DiscardReason::Closed(*record),
                _ if file.is_locked => return None,
                _ if file.count_pending() == 0 => DiscardReason::Released,
                FileState::Damaged if is_restored && !record.is_incomplete => {
                    DiscardReason::Damaged
                }
                _ => return None,
            };
            Some((id, reason))
        });
        for (id, reason) in Vec::from_iter(files) {
            let file = &context.files[id];
            record.has_unacknowledged_loss |= file.replicas.is_empty() && file.count_pending() > 0;
            context.files.discard_file(id, reason);
        }
    }
}

impl Cleanup {
    /// Saves receipts, erases and truncates files, and measures the free space, in one job at a time.
    pub fn start_job(&mut self, context: &mut Context, checkpoint: &Checkpoint) {
        if self.is_running {
            return;
        }
        let has_save_failed = checkpoint.has_failed();
        let (mut erasures, mut trims) = (Vec::new(), Vec::new());
        let files = (context.files.iter_mut()).filter(|(_, file)| {
            !file.is_locked
                && match file.state {
                    FileState::Obsolete => has_save_failed || !checkpoint.is_listed(file),
                    _ => is_trim_due(file),
                }
        });
        for (id, file) in files.take(MAX_JOB_FILE_COUNT) {
            (file.is_locked, file.trimmed_count) = (true, file.released_count);
            match file.state {
                FileState::Obsolete => erasures.push(id),
                _ => trims.push(FilePrefix {
                    id,
                    envelope_count: file.released_count,
                }),
            }
        }
        if erasures.is_empty() && trims.is_empty() && context.now_ms() < self.next_measurement_ms {
            return;
        }
        self.is_running = true;
        self.next_measurement_ms = context.now_ms() + context.settings.get_poll_interval_ms();
        // After the handover, no deletion of an epoch waits for this relay.
        let has_handed_over = context.has_handed_over_files();
        let is_closed = |epoch| {
            (has_handed_over || context.record.get_epoch(epoch).is_closed)
                && !context.denials.is_saving(epoch)
        };
        let update = context.receipts.take_update(context.now, is_closed);
        context.run_job(move |disk| {
            let are_receipts_saved = (update.append_fingerprints(disk))
                .inspect_err(|error| tracing::warn!(%error, "cannot save receipts"))
                .is_ok();
            let erased_epochs = (update.remove_files(disk))
                .inspect_err(|error| tracing::warn!(%error, "cannot remove receipts"))
                .map_or_else(|_| Default::default(), |()| update.closed_epochs);
            let erase_file = |&id| {
                let result = match has_save_failed {
                    true => Record::invalidate_file_list(disk),
                    false => Ok(()),
                };
                (
                    id,
                    result.and_then(|()| erase_spool_file(disk, id)).map(|()| 0),
                )
            };
            let mut sizes = Vec::from_iter(erasures.iter().map(erase_file));
            if !erasures.is_empty()
                && let Err(error) = ignore_missing_directory(sync_directory(disk))
            {
                sizes
                    .iter_mut()
                    .for_each(|(_, size)| *size = Err(error.kind().into()));
            }
            sizes.extend(
                trims
                    .into_iter()
                    .map(|prefix| (prefix.id, trim_segment(disk, prefix))),
            );
            Output::SpaceReclaimed {
                sizes,
                erased_epochs,
                are_receipts_saved,
                available_bytes: disk.get_available_bytes().unwrap_or(0),
            }
        });
    }

    /// `sizes` has the new size of each file of the job, which is 0 after an erasure.
    pub fn finish_job(
        &mut self,
        context: &mut Context,
        checkpoint: &Checkpoint,
        sizes: Vec<(FileId, io::Result<u64>)>,
    ) {
        self.is_running = false;
        let has_more =
            sizes.len() == MAX_JOB_FILE_COUNT && sizes.iter().any(|(_, size)| size.is_ok());
        for (id, size) in sizes {
            context.files[id].is_locked = false;
            match size {
                Ok(0) => context.files.remove_file(id, context.now_ms()),
                Ok(size_bytes) => context.files.set_size(id, size_bytes),
                Err(error) => {
                    tracing::warn!(file = %id, %error, "cannot erase or truncate a spool file")
                }
            }
        }
        if has_more {
            self.start_job(context, checkpoint);
        }
    }
}

fn is_trim_due(file: &File) -> bool {
    file.is_segment
        && file.state == FileState::Complete
        && file.size_bytes > 2 * u64::from(BLOCK_SIZE_BYTES)
        && file.released_count > file.trimmed_count + file.envelope_count / TRIM_COUNT
}
