//! Stores the journals that peers send.
//!
//! A writer has many commits in flight, which arrive in any order and possibly twice. Each waits here
//! until the bytes before it are durable, and those that have arrived meanwhile share one write.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;

use super::copies::{Answer, create_conflict, finish_write};
use super::journal::COMMIT_TIMEOUT_MS;
use crate::data::journal::append_journal;
use crate::data::{FileDecoder, FileId, FilePrefix, ReplicationOutput};
use crate::message::encode_message;
use crate::state::context::Context;
use crate::state::files::FileState;
use crate::{Action, Refusal};

/// Limit on the pages that wait, and on those that are kept after their write.
const MAX_MEMORY_BYTES: usize = 128 << 20;

#[derive(Default)]
pub(super) struct IncomingJournals {
    journals: BTreeMap<FileId, IncomingJournal>,
}

#[derive(Default)]
struct IncomingJournal {
    /// The unanswered requests, by ascending offset.
    appends: Vec<Append>,
    /// The durable pages from offset 0 on, so that its segment is built without a read. Empty if any is missing.
    stored_parts: Vec<Bytes>,
    stored_bytes: usize,
    /// When the last request arrived.
    received_ms: i64,
}

struct Append {
    request_id: u64,
    prefix: FilePrefix,
    offset: u64,
    pages: Bytes,
    received_ms: i64,
}

impl IncomingJournals {
    /// Answers once the journal has `pages` at `offset`, and so holds `prefix`.
    pub fn receive_commits(
        &mut self,
        context: &mut Context,
        request_id: u64,
        prefix: FilePrefix,
        offset: u64,
        pages: Bytes,
    ) -> Answer {
        let appends = self.journals.values().flat_map(|journal| &journal.appends);
        if appends.map(|append| append.pages.len()).sum::<usize>() > MAX_MEMORY_BYTES {
            return Err(Refusal::Overloaded.into());
        }
        if offset == 0 && context.files.get(prefix.id).is_none() {
            let header = FileDecoder::open(&*pages)?.header;
            context.add_file(prefix.id, header, FileState::Open);
        }
        let (journal, received_ms) = (
            self.journals.entry(prefix.id).or_default(),
            context.now_ms(),
        );
        let index = (journal.appends).partition_point(|append| append.offset <= offset);
        let append = Append {
            request_id,
            prefix,
            offset,
            pages,
            received_ms,
        };
        journal.appends.insert(index, append);
        journal.received_ms = received_ms;
        journal.advance_appends(context, prefix.id);
        Ok(None)
    }

    /// Records the result of the write of `parts`, after which the journal holds `prefix`.
    pub fn finish_append(
        &mut self,
        context: &mut Context,
        prefix: FilePrefix,
        parts: Vec<Bytes>,
        result: io::Result<()>,
    ) {
        let cached_bytes: usize = self
            .journals
            .values()
            .map(|journal| journal.stored_bytes)
            .sum();
        let journal = self.journals.entry(prefix.id).or_default();
        let offset = context.files[prefix.id].size_bytes;
        let added_bytes: usize = parts.iter().map(Bytes::len).sum();
        if finish_write(context, prefix, offset + added_bytes as u64, result).is_ok()
            && journal.stored_bytes as u64 == offset
            && cached_bytes < MAX_MEMORY_BYTES
        {
            journal.stored_parts.extend(parts);
            journal.stored_bytes += added_bytes;
        } else {
            (journal.stored_parts, journal.stored_bytes) = Default::default();
        }
        journal.advance_appends(context, prefix.id);
    }

    /// Returns all durable pages of the journal `id`, if they are in memory.
    pub fn get_pages(&self, id: FileId) -> Option<Vec<Bytes>> {
        let parts = &self.journals.get(&id)?.stored_parts;
        (!parts.is_empty()).then(|| parts.clone())
    }

    /// Refuses the requests whose sender has timed out, and forgets the journals that have ended.
    pub fn expire_journals(&mut self, context: &mut Context) {
        let oldest_ms = context.now_ms() - COMMIT_TIMEOUT_MS;
        self.journals.retain(|&id, journal| {
            for append in (journal.appends).extract_if(.., |append| append.received_ms <= oldest_ms)
            {
                answer_append(context, &append, false);
            }
            let is_open = (context.files.get(id)).is_some_and(|file| file.state == FileState::Open);
            !journal.appends.is_empty() || (is_open && journal.received_ms > oldest_ms)
        });
    }
}

impl IncomingJournal {
    /// Answers the requests whose outcome is known, and writes those that continue the file `id`.
    fn advance_appends(&mut self, context: &mut Context, id: FileId) {
        let (is_open, size_bytes, may_write) = match context.files.get(id) {
            Some(file) => (
                file.state == FileState::Open,
                file.size_bytes,
                !file.is_locked,
            ),
            // Unless the journal is released, its first commit may still arrive.
            None => (
                context.files.describe_file(id).released_count == 0,
                0,
                false,
            ),
        };
        let has_ended = |append: &mut Append| !is_open || append.get_end_offset() <= size_bytes;
        for append in self.appends.extract_if(.., has_ended) {
            answer_append(context, &append, is_open);
        }
        if !may_write {
            return;
        }
        let (mut parts, mut end_offset, mut last_prefix) = (Vec::new(), size_bytes, None);
        for append in &self.appends {
            // After a lost response, the sender repeats pages that are stored.
            if (append.offset..append.get_end_offset()).contains(&end_offset) {
                parts.push(append.pages.slice((end_offset - append.offset) as usize..));
                (end_offset, last_prefix) = (append.get_end_offset(), Some(append.prefix));
            }
        }
        if let Some(prefix) = last_prefix {
            context.files[id].is_locked = true;
            context.run_timed_job(move |disk| ReplicationOutput::JournalCopied {
                prefix,
                result: append_journal(disk, id, size_bytes, &parts),
                parts,
            });
        }
    }
}

impl Append {
    fn get_end_offset(&self) -> u64 {
        self.offset.saturating_add(self.pages.len() as u64)
    }
}

fn answer_append(context: &mut Context, append: &Append, is_stored: bool) {
    context.actions.push_back(Action::AnswerPeer {
        id: append.request_id,
        result: (is_stored.then(|| encode_message(&()))).ok_or_else(create_conflict),
    });
}
