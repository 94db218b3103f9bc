//! Stores the journals that peers send.
//!
//! A writer has many commits in flight, which arrive in any order and possibly twice. Each waits here
//! until the bytes before it are durable, and those that have arrived meanwhile share one write.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::copies::{Answer, create_conflict, finish_write};
use super::journal::COMMIT_TIMEOUT_MS;
use crate::data::journal::{append_journal, decrypt_commits};
use crate::data::{Batches, FileDecoder, FileId, FilePrefix, ReplicationOutput};
use crate::message::encode_message;
use crate::state::context::Context;
use crate::state::files::FileState;
use crate::{Action, Refusal};

/// Limit on the pages that wait, and on those whose plaintext is kept after their write.
const MAX_MEMORY_BYTES: usize = 128 << 20;

#[derive(Default)]
pub(super) struct IncomingJournals {
    journals: BTreeMap<FileId, IncomingJournal>,
}

#[derive(Default)]
struct IncomingJournal {
    /// The unanswered requests, by ascending offset.
    appends: Vec<Append>,
    /// `None` unless it covers all durable pages.
    plaintext: Option<Plaintext>,
    /// When the last request arrived.
    received_ms: i64,
}

/// With it, a segment is built without a read. Each commit is decrypted while it is in the processor's
/// caches, and its buffer is then free for the next.
struct Plaintext {
    decoder: Arc<FileDecoder>,
    batches: Arc<Batches>,
    /// The size of the encrypted pages.
    size_bytes: usize,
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
            let decoder = Arc::new(FileDecoder::open(&*pages)?);
            context.add_file(prefix.id, decoder.header.clone(), FileState::Open);
            self.journals.entry(prefix.id).or_default().plaintext = Some(Plaintext {
                decoder,
                batches: Arc::default(),
                size_bytes: 0,
            });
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

    /// Records the result of the write of `added_bytes`, after which the journal holds `prefix`.
    pub fn finish_append(
        &mut self,
        context: &mut Context,
        prefix: FilePrefix,
        added_bytes: usize,
        batches: Option<Batches>,
        result: io::Result<()>,
    ) {
        let plaintexts = (self.journals.values()).flat_map(|journal| &journal.plaintext);
        let cached_bytes: usize = plaintexts.map(|plaintext| plaintext.size_bytes).sum();
        let journal = self.journals.entry(prefix.id).or_default();
        let offset = context.files[prefix.id].size_bytes;
        if finish_write(context, prefix, offset + added_bytes as u64, result).is_ok()
            && let (Some(plaintext), Some(batches)) = (&mut journal.plaintext, batches)
            && plaintext.size_bytes as u64 == offset
            && cached_bytes < MAX_MEMORY_BYTES
        {
            Arc::make_mut(&mut plaintext.batches).append_batches(batches);
            plaintext.size_bytes += added_bytes;
        } else {
            journal.plaintext = None;
        }
        journal.advance_appends(context, prefix.id);
    }

    /// Returns all durable envelopes of the journal `id`, if they are in memory.
    pub fn get_batches(&self, id: FileId) -> Option<Arc<Batches>> {
        Some(self.journals.get(&id)?.plaintext.as_ref()?.batches.clone())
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
            let decoder = (self.plaintext.as_ref()).map(|plaintext| plaintext.decoder.clone());
            context.run_timed_job(move |disk| ReplicationOutput::JournalCopied {
                prefix,
                added_bytes: (end_offset - size_bytes) as usize,
                batches: decoder.and_then(|decoder| decrypt_commits(&decoder, size_bytes, &parts)),
                result: append_journal(disk, id, size_bytes, &parts),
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
