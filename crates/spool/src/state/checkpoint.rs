//! Saves the record when it changes, and at least once per second. A save also tests a failing disk.

use std::io;

use super::context::Context;
use super::files::File;
use super::{polls, witnesses};
use crate::data::Output;
use crate::data::directory::sync_directory;
use crate::data::record::Record;
use crate::replication::notices;

const SAVE_INTERVAL_MS: i64 = 1000;

#[derive(Default)]
pub(super) struct Checkpoint {
    /// What a crash would leave. Reports to the cluster rest on it.
    pub saved_record: Record,
    is_saving: bool,
    /// The number of the last save that has started, and of the last that has succeeded.
    started_number: u64,
    saved_number: u64,
    started_ms: i64,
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

    /// Returns whether the next start might miss `file` if it were erased now.
    pub fn is_listed(&self, file: &File) -> bool {
        file.save_number >= Some(self.saved_number)
    }

    /// Returns 0 until the first save, because the loaded record may not be durable.
    pub fn get_checked_version(&self) -> u64 {
        match self.saved_number {
            0 => 0,
            _ => self.saved_record.checked_version,
        }
    }

    /// Returns whether the last save has failed. The next may need the space of the listed files.
    pub fn has_failed(&self) -> bool {
        !self.is_saving && self.saved_number < self.started_number
    }

    pub fn start_save(&mut self, context: &mut Context) {
        notices::record_erasures(context);
        let has_changed = context.record != self.saved_record
            || (context.files.iter())
                .any(|(_, file)| self.is_listed(file) != (file.count_pending() > 0));
        let now_ms = context.now_ms();
        let is_due = now_ms >= self.next_save_ms;
        let can_write = !self.is_saving && context.disk.is_retry_due(now_ms);
        let is_failing = context.disk.is_failing();
        if can_write && (is_due || has_changed || is_failing) {
            if is_due {
                self.next_save_ms = now_ms + SAVE_INTERVAL_MS;
                context.record.disk.version += u64::from(
                    polls::is_disk_checked(context) && !witnesses::awaits_collectors(context),
                );
                if context.lease.is_some() {
                    context.record.checked_version = context.record.disk.version;
                }
            }
            (self.is_saving, self.started_number) = (true, self.started_number + 1);
            self.started_ms = now_ms;
            let record = Box::new(context.record.clone());
            let progress = context.files.create_progress(self.started_number, now_ms);
            context.run_timed_job(move |disk| {
                // The record is not in the directory of the journals, which may be the only failure.
                let result = (is_failing.then(|| sync_directory(disk)).transpose())
                    .and_then(|_| record.save(disk, &progress));
                Output::RecordSaved(result.map(|()| record))
            });
        }
    }

    pub fn finish_save(&mut self, context: &mut Context, result: io::Result<Box<Record>>) {
        self.is_saving = false;
        match result {
            Ok(record) => {
                context.disk.record_success(self.started_ms);
                context.durable_disk_version = record.disk.version;
                if witnesses::may_publish_version(context, record.disk.version) {
                    context.saved_disk_version = record.disk.version;
                }
                (self.saved_number, self.saved_record) = (self.started_number, *record)
            }
            Err(error) => context.disk.record_error(&error, context.now_ms()),
        }
    }
}
