//! Saves the record when it changes, and at least once per second. A save also tests a failing disk.

use std::io;

use super::context::Context;
use super::files::File;
use super::polls;
use crate::data::Output;
use crate::data::directory::sync_directory;
use crate::data::record::{Progress, Record};

const SAVE_INTERVAL_MS: i64 = 1000;

#[derive(Default)]
pub(super) struct Checkpoint {
    /// What a crash would leave. Reports to the cluster rest on it.
    pub saved_record: Record,
    /// The [`Progress::version`] of `saved_record`, and when its save started.
    pub saved_version: u64,
    pub saved_start_ms: i64,
    /// Whether this process has saved `saved_record`.
    is_durable: bool,
    is_saving: bool,
    /// The number of the last save that has started, and of the last that has succeeded.
    started_number: u64,
    saved_number: u64,
    started_ms: i64,
    started_version: u64,
    next_save_ms: i64,
}

impl Checkpoint {
    /// The record is derived from the disk alone, so the first report may rest on it, even if the start
    /// could not save it.
    pub fn new(context: &Context, is_durable: bool) -> Self {
        Self {
            saved_record: context.record.clone(),
            saved_version: context.versions.started_version,
            is_durable,
            ..Self::default()
        }
    }

    /// Returns whether the next start might miss `file` if it were erased now.
    pub fn is_listed(&self, file: &File) -> bool {
        file.save_number >= Some(self.saved_number)
    }

    /// Returns whether a version may list `file`, which then stays until a later record lacks it.
    pub fn list_in_version(&self, file: &mut File) -> bool {
        if file.count_pending() > 0 {
            file.save_number = Some(self.started_number);
        }
        file.save_number == Some(self.started_number)
    }

    /// Returns whether the next start would know the disk ID of `record`, and this process's start.
    pub fn has_saved_history(&self, record: &Record) -> bool {
        self.is_durable && self.saved_record.disk.disk_id == record.disk.disk_id
    }

    /// Returns whether the last save has failed. The next may need the space of the listed files.
    pub fn has_failed(&self) -> bool {
        !self.is_saving && self.saved_number < self.started_number
    }

    pub fn start_save(&mut self, context: &mut Context) {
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
                context.record.disk.version += u64::from(polls::is_disk_checked(context));
            }
            (self.is_saving, self.started_number) = (true, self.started_number + 1);
            (self.started_ms, self.started_version) = (now_ms, context.versions.started_version);
            let record = Box::new(context.record.clone());
            let progress = Progress {
                version: self.started_version,
                ..context.files.create_progress(self.started_number, now_ms)
            };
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
                context.saved_disk_version = record.disk.version;
                (self.saved_version, self.saved_start_ms) = (self.started_version, self.started_ms);
                self.is_durable = true;
                (self.saved_number, self.saved_record) = (self.started_number, *record)
            }
            Err(error) => context.disk.record_error(&error, context.now_ms()),
        }
    }
}
