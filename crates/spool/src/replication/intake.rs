//! Admits uploads, groups them into commits, and answers them.

use std::collections::BTreeMap;

use asterism_envelope::Receipt;

use super::journal::Journal;
use super::mixer::Mixer;
use crate::data::{FileId, Pool};
use crate::state::context::Context;
use crate::{Action, PreparedUpload, Refusal, UploadFailure};

const MIN_COMMIT_INTERVAL_MS: i64 = 15;
const MAX_COMMIT_INTERVAL_MS: i64 = 50;
/// A commit costs two fsyncs and a request, which this many uploads should share.
const COMMIT_UPLOAD_COUNT: i64 = 16;
/// Limit on the uploads of a pool that wait. They form one commit, so none waits for more than two.
const MAX_QUEUED_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Intake {
    writers: BTreeMap<Pool, Writer>,
    pub requests: Requests,
}

#[derive(Default)]
struct Writer {
    queue: Vec<PreparedUpload>,
    queued_bytes: usize,
    journal: Option<Journal>,
    last_commit_ms: Option<i64>,
}

#[derive(Default)]
pub(super) struct Requests {
    pub stored_envelope_total: u64,
    /// The IDs of the requests for each unanswered upload.
    waiters: BTreeMap<Receipt, Vec<u64>>,
}

impl Intake {
    pub fn handle_upload(&mut self, context: &mut Context, id: u64, upload: PreparedUpload) {
        let (requests, writer) = (
            &mut self.requests,
            self.writers.entry(upload.pool).or_default(),
        );
        let result = if context.receipts.contains(upload.receipt) {
            Ok(upload.receipt)
        } else if let Some(waiters) = requests.waiters.get_mut(&upload.receipt) {
            return waiters.push(id);
        } else if let Err(refusal) = context.check_admission(upload.pool.epoch, context.now) {
            Err(refusal.into())
        } else if writer.queued_bytes + upload.batch.len() > MAX_QUEUED_BYTES {
            Err(Refusal::Overloaded.into())
        } else {
            let (epoch, now_ms) = (upload.pool.epoch, context.now_ms());
            context
                .sources
                .record_upload(&context.settings, epoch, upload.source, now_ms);
            writer.queued_bytes += upload.batch.len();
            requests.waiters.insert(upload.receipt, vec![id]);
            return writer.queue.push(upload);
        };
        context
            .actions
            .push_back(Action::AnswerUpload { id, result });
    }

    pub fn find_journal(&mut self, id: FileId) -> Option<&mut Journal> {
        let mut journals = self
            .writers
            .values_mut()
            .flat_map(|writer| &mut writer.journal);
        journals.find(|journal| journal.id() == id)
    }

    /// Ends and starts the commits and journals that are due.
    pub fn advance_writers(&mut self, context: &mut Context, mixer: &mut Mixer) {
        self.writers.retain(|&pool, writer| {
            if let Some((uploads, result)) =
                (writer.journal.as_mut()).and_then(|journal| journal.poll_commit(context))
            {
                self.requests.answer_uploads(context, uploads, result);
            }
            if let Some(journal) = writer.journal.take_if(|journal| journal.has_ended(context)) {
                journal.close(context, mixer);
            }
            if writer
                .find_commit_ms()
                .is_some_and(|time_ms| time_ms <= context.now_ms())
            {
                match context.check_admission(pool.epoch, context.now) {
                    Ok(()) => writer.start_commit(context, pool),
                    Err(refusal) => self.requests.answer_uploads(
                        context,
                        writer.take_queue(),
                        Err(refusal.into()),
                    ),
                }
            }
            writer.journal.is_some() || !writer.queue.is_empty()
        });
    }

    /// Returns the next time after `now_ms` at which [`Self::advance_writers`] has work.
    pub fn find_timeout_ms(&self, now_ms: i64) -> Option<i64> {
        let times_ms = self.writers.values().flat_map(|writer| {
            let commit_ms = writer.find_commit_ms();
            writer
                .journal
                .iter()
                .map(Journal::get_timeout_ms)
                .chain(commit_ms)
        });
        times_ms.filter(|&time_ms| time_ms > now_ms).min()
    }
}

impl Writer {
    /// The interval grows with each waiting upload, so that a single client is not slowed down.
    fn find_commit_ms(&self) -> Option<i64> {
        let interval_ms = match self.queue.len() as i64 {
            0 => return None,
            COMMIT_UPLOAD_COUNT.. => MIN_COMMIT_INTERVAL_MS,
            count => (count * MIN_COMMIT_INTERVAL_MS).min(MAX_COMMIT_INTERVAL_MS),
        };
        Some(
            self.last_commit_ms
                .map_or(0, |time_ms| time_ms + interval_ms),
        )
    }

    fn start_commit(&mut self, context: &mut Context, pool: Pool) {
        if self.journal.as_ref().is_none_or(Journal::is_idle) {
            let uploads = self.take_queue();
            let journal = (self.journal).get_or_insert_with(|| Journal::new(context, pool));
            journal.start_commit(context, uploads);
            self.last_commit_ms = Some(context.now_ms());
        }
    }

    fn take_queue(&mut self) -> Vec<PreparedUpload> {
        self.queued_bytes = 0;
        std::mem::take(&mut self.queue)
    }
}

impl Requests {
    fn answer_uploads(
        &mut self,
        context: &mut Context,
        uploads: Vec<PreparedUpload>,
        result: Result<(), UploadFailure>,
    ) {
        for upload in uploads {
            if result.is_ok() {
                context.receipts.insert(upload.pool.epoch, upload.receipt);
                self.stored_envelope_total += u64::from(upload.envelope_count);
            }
            let result = result.map(|()| upload.receipt);
            let ids = self.waiters.remove(&upload.receipt).into_iter().flatten();
            context
                .actions
                .extend(ids.map(|id| Action::AnswerUpload { id, result }));
        }
    }
}
