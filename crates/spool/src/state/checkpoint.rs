//! Saves the record when it changes, and at least once per second.

use std::io;

use super::context::Context;
use super::files::FileState;
use crate::data::Output;
use crate::data::record::Record;

const SAVE_INTERVAL_MS: i64 = 1000;

#[derive(Default)]
pub(super) struct Checkpoint {
    /// What a crash would leave. Reports to the cluster rest on it.
    pub saved_record: Record,
    is_saving: bool,
    /// The highest `min_file_count` that a crash could leave.
    min_file_count: usize,
    next_save_ms: i64,
}

impl Checkpoint {
    /// `record` is derived from the disk alone, so the first report may rest on it.
    pub fn new(record: &Record) -> Self {
        Self {
            saved_record: record.clone(),
            ..Self::default()
        }
    }

    /// Returns how many files may be erased before the next start would miss them. With
    /// `usize::MAX`, the erasure starts with [`Record::invalidate_file_count`].
    pub fn count_erasable_files(&self, context: &Context) -> usize {
        // A full disk must not stop the erasures that free it.
        let failure = context.disk.find_failure(context.now_ms());
        let is_full = matches!(
            failure,
            Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
        );
        if is_full && !self.is_saving {
            return usize::MAX;
        }
        let files = context.files.iter().filter(|(_, file)| file.is_on_disk());
        files
            .count()
            .saturating_sub(self.min_file_count.max(context.record.min_file_count))
    }

    pub fn start_save(&mut self, context: &mut Context) {
        let files = context
            .files
            .iter()
            .filter(|(_, file)| file.is_on_disk() && file.state != FileState::Obsolete);
        let previous_count = std::mem::replace(&mut context.record.min_file_count, files.count());
        self.min_file_count = self
            .min_file_count
            .max(previous_count)
            .max(context.record.min_file_count);
        let now_ms = context.now_ms();
        let is_due = now_ms >= self.next_save_ms;
        let can_write = !self.is_saving && context.disk.find_failure(now_ms).is_none();
        if can_write && (is_due || context.record != self.saved_record) {
            if is_due {
                self.next_save_ms = now_ms + SAVE_INTERVAL_MS;
                context.record.disk.version += u64::from(super::polls::is_disk_checked(context));
            }
            self.is_saving = true;
            let record = Box::new(context.record.clone());
            let progress = context.files.create_progress();
            context.run_timed_job(move |disk| {
                Output::RecordSaved(record.save(disk, &progress).map(|()| record))
            });
        }
    }

    pub fn finish_save(&mut self, context: &mut Context, result: io::Result<Box<Record>>) {
        self.is_saving = false;
        match result {
            Ok(record) => {
                context.saved_disk_version = record.disk.version;
                (self.min_file_count, self.saved_record) = (record.min_file_count, *record)
            }
            Err(error) => context.disk.record_error(&error, context.now_ms()),
        }
    }
}
