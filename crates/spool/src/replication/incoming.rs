//! Stores the journals that peers send.
//!
//! A writer has many commits in flight, which arrive in any order and possibly twice. Each waits here
//! until the bytes before it are durable, and those that have arrived meanwhile share one write.
//!
//! The start of that write decides whether the commit exists: it is refused if this relay has denied one of
//! its uploads to a later lookup, and otherwise its uploads are known to all later lookups.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::copies::{Answer, create_conflict, finish_write};
use super::journal::COMMIT_TIMEOUT_MS;
use crate::data::journal::{append_journal, decrypt_commits};
use crate::data::{Batches, FileDecoder, FileId, FilePrefix, ReplicationOutput};
use crate::message::{AppendedUploads, CommitUploads, encode_message};
use crate::state::context::Context;
use crate::state::files::FileState;
use crate::state::{denials, shared_commits};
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

pub(super) struct Append {
    /// `None` from release 0.4.0-dev and earlier.
    pub uploads: Option<AppendedUploads>,
    request_id: u64,
    sender_index: usize,
    prefix: FilePrefix,
    offset: u64,
    pages: Bytes,
    received_ms: i64,
}

impl IncomingJournals {
    /// Answers once the journal has the pages of `append` at their offset, and so holds its prefix.
    pub fn receive_commits(&mut self, context: &mut Context, append: Append) -> Answer {
        let (prefix, offset) = (append.prefix, append.offset);
        let appends = self.journals.values().flat_map(|journal| &journal.appends);
        if appends.map(|append| append.pages.len()).sum::<usize>() > MAX_MEMORY_BYTES {
            return Err(Refusal::Overloaded.into());
        }
        if offset == 0 && context.files.get(prefix.id).is_none() {
            let decoder = Arc::new(FileDecoder::open(&*append.pages)?);
            context.add_file(prefix.id, decoder.header.clone(), FileState::Open);
            self.journals.entry(prefix.id).or_default().plaintext = Some(Plaintext {
                decoder,
                batches: Arc::default(),
                size_bytes: 0,
            });
        }
        let journal = self.journals.entry(prefix.id).or_default();
        let index = (journal.appends).partition_point(|append| append.offset <= offset);
        journal.received_ms = append.received_ms;
        journal.appends.insert(index, append);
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
        let mut envelope_count = context.files[id].envelope_count;
        self.appends.retain(|append| {
            // After a lost response, the sender repeats pages that are stored.
            if !(append.offset..append.get_end_offset()).contains(&end_offset) {
                return true;
            }
            if !append.try_accept_uploads(context, envelope_count) {
                answer_append(context, append, false);
                return false;
            }
            parts.push(append.pages.slice((end_offset - append.offset) as usize..));
            (end_offset, last_prefix) = (append.get_end_offset(), Some(append.prefix));
            envelope_count = append.prefix.envelope_count;
            true
        });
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
    pub fn new(
        context: &Context,
        request_id: u64,
        sender_index: usize,
        prefix: FilePrefix,
        offset: u64,
        pages: Bytes,
    ) -> Self {
        Self {
            uploads: None,
            request_id,
            sender_index,
            prefix,
            offset,
            pages,
            received_ms: context.now_ms(),
        }
    }

    /// Records the uploads after the journal's first `stored_count` envelopes, unless it must refuse any.
    fn try_accept_uploads(&self, context: &mut Context, stored_count: u32) -> bool {
        let Some(uploads) = &self.uploads else {
            return shared_commits::try_accept_unnamed_uploads(context, self.sender_index);
        };
        let commits =
            (uploads.commits.iter()).filter(|commit| commit.envelope_count > stored_count);
        let is_denied = |commit: &CommitUploads| {
            !commit.is_unconditional
                && (commit.uploads.iter())
                    .any(|&(fingerprint, ballot)| denials::is_denied(context, fingerprint, ballot))
        };
        if (context.shared_commits).is_fenced(self.sender_index, uploads.process_ids)
            || (!uploads.commits.is_empty() && context.failed_offers.is_aborted(self.prefix.id))
            || commits.clone().any(is_denied)
        {
            return false;
        }
        for commit in commits {
            shared_commits::record_commit(
                context,
                self.sender_index,
                self.prefix.id,
                commit,
                false,
            );
        }
        true
    }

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
