//! Reads the files of an earlier process, and those whose last read has failed.
//!
//! A spool may hold the uploads of a whole outage, so the start waits only for the segments that it has
//! a reason to doubt. A *scrub* reads the others in the background, and a delivery or a transfer finds
//! their damage as it does at any other time.

use std::collections::BTreeSet;

use super::context::Context;
use super::files::{File, FileState, Files};
use crate::data::directory::{LoadedFile, reload_file};
use crate::data::mix::verify_journal;
use crate::data::segment::read_segment;
use crate::data::{FileId, FileRange, Output, ReadError};

/// The scrub reads this much per poll interval, which leaves the disk to the uploads.
const SCRUB_STEP_BYTES: u64 = 32 << 20;
/// What the scrub counts for opening a file.
const FILE_COST_BYTES: u64 = 128 << 10;

pub(super) struct Verifier {
    /// The next to read is the last.
    unverified_files: Vec<FileId>,
    /// The segments of earlier processes that the scrub has yet to read.
    unscrubbed_files: BTreeSet<FileId>,
    is_verifying: bool,
}

impl Verifier {
    pub fn new(files: &Files) -> Self {
        let segments = files.iter().filter(|(_, file)| is_complete_segment(file));
        Self {
            unverified_files: Vec::new(),
            unscrubbed_files: segments.map(|(id, _)| id).collect(),
            is_verifying: false,
        }
    }

    pub fn plan_verifications(&mut self, context: &mut Context) {
        if self.is_verifying {
            return;
        }
        let files = &context.files;
        (self.unscrubbed_files).retain(|&id| files.get(id).is_some_and(is_complete_segment));
        let mut size_bytes = 0;
        let scrub_ids = self.unscrubbed_files.iter().copied().take_while(|&id| {
            let has_budget = size_bytes < SCRUB_STEP_BYTES;
            size_bytes += files[id].size_bytes + FILE_COST_BYTES;
            has_budget
        });
        let doubted_files = (files.iter())
            .filter(|(_, file)| needs_verification(file) && context.now_ms() >= file.retry_ms);
        self.unverified_files = scrub_ids.chain(doubted_files.map(|(id, _)| id)).collect();
        self.verify_next_file(context);
    }

    fn verify_next_file(&mut self, context: &mut Context) {
        while !self.is_verifying
            && let Some(id) = self.unverified_files.pop()
        {
            let is_readable = |file: &File| needs_verification(file) || is_complete_segment(file);
            if context.files.try_lock_file(id, is_readable) {
                self.is_verifying = true;
                let file = &context.files[id];
                if file.lacks_header {
                    return context.run_job(move |disk| Output::FileReloaded {
                        id,
                        result: reload_file(disk, id),
                    });
                }
                let (is_segment, indexes) = (file.is_segment, 0..file.envelope_count);
                context.run_job(move |disk| Output::SegmentVerified {
                    id,
                    result: match is_segment {
                        true => read_segment(disk, id).map(drop),
                        false => verify_journal(disk, FileRange { id, indexes }),
                    },
                });
            }
        }
    }

    /// Gives a file its header. It stays unreadable until the next verification has read its blocks.
    pub fn handle_reload(
        &mut self,
        context: &mut Context,
        id: FileId,
        result: Result<LoadedFile, ReadError>,
    ) {
        (context.files[id].is_locked, self.is_verifying) = (false, false);
        let File {
            state,
            save_number,
            envelope_count,
            stored_ms,
            ..
        } = context.files[id];
        match result {
            // A version does not count the commits that follow it.
            Ok(loaded) if loaded.envelope_count >= envelope_count => {
                context.files.remove_file(id, context.now_ms());
                let file = context.add_file(id, loaded.header, state);
                (file.save_number, file.stored_ms) = (save_number, stored_ms);
                (file.envelope_count, file.trimmed_count) =
                    (loaded.envelope_count, loaded.trimmed_count);
                file.released_count = file.released_count.max(loaded.trimmed_count);
                // Another segment may have replaced them meanwhile.
                file.inputs.clear();
                context.files.set_size(id, loaded.size_bytes);
            }
            Ok(_) => context.handle_read_error(id, &ReadError::Damaged),
            Err(error) => context.handle_read_error(id, &error),
        }
        self.verify_next_file(context);
    }

    pub fn handle_verification(
        &mut self,
        context: &mut Context,
        id: FileId,
        result: Result<(), ReadError>,
    ) {
        (context.files[id].is_locked, self.is_verifying) = (false, false);
        match result {
            Ok(()) => {
                self.unscrubbed_files.remove(&id);
                let (now_ms, file) = (context.now_ms(), &mut context.files[id]);
                if file.is_unreadable() {
                    // The other copy may have become readable too since the last poll.
                    for index in file.replicas.clone() {
                        file.set_view(index, None, now_ms);
                    }
                }
                context.files.complete_segment(id, now_ms)
            }
            Err(error) => context.handle_read_error(id, &error),
        }
        self.verify_next_file(context);
    }
}

fn needs_verification(file: &File) -> bool {
    file.state == FileState::Unverified || file.is_unreadable()
}

fn is_complete_segment(file: &File) -> bool {
    file.is_segment && file.state == FileState::Complete
}
