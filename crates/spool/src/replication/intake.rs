//! Admits uploads, groups them into commits, and answers them.

use std::collections::{BTreeMap, VecDeque};

use asterism_envelope::Receipt;
use asterism_protocol::Epoch;

use super::flight_window::FlightWindow;
use super::journal::{COMMIT_TIMEOUT_MS, Commit, Journal};
use super::links::{COMMIT_ROUND_TRIP_COUNT, Links};
use super::mixer::Mixer;
use super::shedding::LoadShedder;
use crate::data::{FileId, Pool};
use crate::state::context::Context;
use crate::{Action, Now, PreparedUpload, Refusal, UploadFailure};

const MIN_COMMIT_INTERVAL_MS: i64 = 15;
/// Once [`COMMIT_UPLOAD_COUNT`] uploads wait.
const BUSY_COMMIT_INTERVAL_MS: i64 = 25;
const MAX_COMMIT_INTERVAL_MS: i64 = 50;
/// A commit costs two fsyncs and a request, which this many uploads should share.
const COMMIT_UPLOAD_COUNT: i64 = 20;
/// Limit on the uploads of a pool that wait for a commit. At 100,000 envelopes/s it lasts 0.6 s.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const MAX_WRITE_BYTES: usize = 8 << 20;
/// A queue of this age takes no upload, even if those of all relays are as old.
const MAX_QUEUE_AGE_MS: i64 = 2000;
/// The commits in flight are what the link carries in this time, so that none times out.
const FLIGHT_TARGET_MS: i64 = COMMIT_TIMEOUT_MS / 4;
const MIN_FLIGHT_BYTES: usize = 64 << 10;
const MAX_FLIGHT_BYTES: usize = 96 << 20;

pub(super) struct Intake {
    writers: BTreeMap<Pool, Writer>,
    requests: Requests,
    window: FlightWindow,
    shedder: LoadShedder,
}

#[derive(Default)]
struct Writer {
    /// With the time of their arrival.
    queue: VecDeque<(PreparedUpload, i64)>,
    queued_bytes: usize,
    /// Only the last takes commits. The others wait for the end of theirs.
    journals: Vec<Journal>,
    last_commit_ms: Option<i64>,
    /// The number of uploads that shared the last write.
    last_upload_count: usize,
}

#[derive(Default)]
struct Requests {
    stored_envelope_total: u64,
    /// The IDs of the requests for each unanswered upload.
    waiters: BTreeMap<Receipt, Vec<u64>>,
}

impl Default for Intake {
    fn default() -> Self {
        Self {
            writers: BTreeMap::new(),
            requests: Requests::default(),
            window: FlightWindow::new(MAX_WRITE_BYTES, MIN_FLIGHT_BYTES..=MAX_FLIGHT_BYTES),
            shedder: LoadShedder::default(),
        }
    }
}

impl Intake {
    pub fn get_stored_envelope_total(&self) -> u64 {
        self.requests.stored_envelope_total
    }

    pub fn check_admission(
        &self,
        context: &Context,
        epoch: Epoch,
        now: Now,
    ) -> Result<(), Refusal> {
        context.check_admission(epoch, now)?;
        let now_ms = now.monotonic_ms as i64;
        let mut oldest_uploads = self
            .writers
            .values()
            .filter_map(|writer| writer.queue.front());
        let is_too_old =
            oldest_uploads.any(|(_, arrival_ms)| now_ms - arrival_ms >= MAX_QUEUE_AGE_MS);
        if is_too_old {
            return Err(Refusal::Overloaded);
        }
        match self.shedder.is_refusing(now_ms) {
            true => Err(Refusal::SlowerThanNeighbors),
            false => Ok(()),
        }
    }

    pub fn is_storing(&self, receipt: Receipt) -> bool {
        self.requests.waiters.contains_key(&receipt)
    }

    pub fn handle_upload(&mut self, context: &mut Context, id: u64, upload: PreparedUpload) {
        let admission = self.check_admission(context, upload.pool.epoch, context.now);
        let (requests, writer) = (
            &mut self.requests,
            self.writers.entry(upload.pool).or_default(),
        );
        let result = if context.receipts.contains(upload.receipt) {
            Ok(upload.receipt)
        } else if let Some(waiters) = requests.waiters.get_mut(&upload.receipt) {
            return waiters.push(id);
        } else if let Err(refusal) = admission {
            Err(refusal.into())
        } else if writer.queued_bytes + upload.batch.len() > MAX_QUEUED_BYTES {
            Err(Refusal::Overloaded.into())
        } else {
            let (epoch, now_ms) = (upload.pool.epoch, context.now_ms());
            (context.sources).record_upload(&context.settings, epoch, upload.source, now_ms);
            writer.queued_bytes += upload.batch.len();
            requests.waiters.insert(upload.receipt, vec![id]);
            return writer.queue.push_back((upload, now_ms));
        };
        (context.actions).push_back(Action::AnswerUpload { id, result });
    }

    pub fn find_journal(&mut self, id: FileId) -> Option<&mut Journal> {
        let mut journals = (self.writers.values_mut()).flat_map(|writer| &mut writer.journals);
        journals.find(|journal| journal.id() == id)
    }

    /// Ends and starts the commits and journals that are due.
    pub fn advance_writers(&mut self, context: &mut Context, links: &mut Links, mixer: &mut Mixer) {
        let now_ms = context.now_ms();
        let latency_ms =
            COMMIT_ROUND_TRIP_COUNT * links.find_max_round_trip_ms(context.peers.successors());
        for (&pool, writer) in &mut self.writers {
            for journal in &mut writer.journals {
                while let Some((commit, result)) = journal.poll_commit(context, links) {
                    let duration_ms = commit.measure_duration_ms(now_ms);
                    // An early failure says nothing about the link.
                    if !journal.is_bypassed() && (result.is_ok() || duration_ms > FLIGHT_TARGET_MS)
                    {
                        (self.window).record_request(
                            commit.flight_bytes,
                            // Round trips must not shrink the window, which would fill the queue.
                            (duration_ms - latency_ms).max(duration_ms / 2),
                            FLIGHT_TARGET_MS,
                        );
                        (self.shedder).record_confirmation(now_ms - commit.arrival_ms, now_ms);
                    }
                    match result {
                        Ok(()) => journal.await_witnesses(commit, now_ms),
                        Err(_) => (self.requests).answer_uploads(context, commit.uploads, result),
                    }
                }
                while let Some((uploads, result)) = journal.poll_confirmation(context, links) {
                    (self.requests).answer_uploads(context, uploads, result);
                }
            }
            while let Some(index) =
                (writer.journals.iter()).position(|journal| journal.has_ended(context))
            {
                writer.journals.remove(index).close(context, mixer);
                mixer.start_mixes(context, links);
            }
            if writer
                .find_commit_ms()
                .is_none_or(|time_ms| time_ms > now_ms)
            {
                continue;
            }
            let admission = context.check_admission(pool.epoch, context.now);
            let refused_uploads = writer.take_uploads(|_, arrival_ms| {
                admission.is_err() || now_ms - arrival_ms >= COMMIT_TIMEOUT_MS
            });
            let refusal = admission.err().unwrap_or(Refusal::Overloaded);
            (self.requests).answer_uploads(context, refused_uploads, Err(refusal.into()));
            writer.start_commit(context, links, pool, self.window.limit_bytes());
        }
        (self.writers).retain(|_, writer| !writer.journals.is_empty() || !writer.queue.is_empty());
        (self.shedder).observe_queue(self.measure_queue_age_ms(now_ms), now_ms);
    }

    /// Returns the next time after `now_ms` at which [`Self::advance_writers`] has work.
    pub fn find_timeout_ms(&self, now_ms: i64) -> Option<i64> {
        let times_ms = self.writers.values().flat_map(|writer| {
            let journal_times_ms = writer.journals.iter().flat_map(|journal| {
                (journal.confirmations.iterate_timeouts_ms()).chain(journal.list_timeouts_ms())
            });
            journal_times_ms.chain(writer.find_commit_ms())
        });
        times_ms.filter(|&time_ms| time_ms > now_ms).min()
    }

    /// Adapts the age from which uploads are refused to the peers' latest answers.
    pub fn update_age_limit(&mut self, context: &Context, links: &Links) {
        self.shedder.update_limit(&context.peers, links);
    }

    /// Returns [`crate::message::PollExtension::confirmation_ms`].
    pub fn report_wait_ms(&self, now_ms: i64) -> Option<u32> {
        (self.shedder).report_wait_ms(self.measure_queue_age_ms(now_ms), now_ms)
    }

    /// Returns the age of the oldest unanswered upload that precedes a new one, or 0 without one.
    fn measure_queue_age_ms(&self, now_ms: i64) -> i64 {
        let arrival_times_ms = self.writers.values().filter_map(|writer| {
            let committed_ms = writer
                .iterate_commits()
                .next()
                .map(|commit| commit.arrival_ms);
            committed_ms.or(writer.queue.front().map(|&(_, arrival_ms)| arrival_ms))
        });
        now_ms - arrival_times_ms.fold(now_ms, i64::min)
    }
}

impl Writer {
    /// The interval grows with each waiting upload, so that a single client is not slowed down. Those of
    /// the last commit count too, or the first upload of a burst would be committed alone.
    fn find_commit_ms(&self) -> Option<i64> {
        let interval_ms = match self.queue.len() as i64 {
            0 => return None,
            COMMIT_UPLOAD_COUNT.. => BUSY_COMMIT_INTERVAL_MS,
            count => (count.max(self.last_upload_count as i64) * MIN_COMMIT_INTERVAL_MS)
                .min(MAX_COMMIT_INTERVAL_MS),
        };
        Some(
            self.last_commit_ms
                .map_or(0, |time_ms| time_ms + interval_ms),
        )
    }

    /// Returns the commits that have not ended and share the link of the next one, the oldest first.
    fn iterate_commits(&self) -> impl Iterator<Item = &Commit> {
        let journals = self.journals.iter();
        (journals.filter(|journal| !journal.is_bypassed())).flat_map(Journal::commits)
    }

    /// Commits the waiting uploads that fit in `window_bytes`, unless an earlier commit prevents it.
    fn start_commit(
        &mut self,
        context: &mut Context,
        links: &Links,
        pool: Pool,
        window_bytes: usize,
    ) {
        let (now_ms, Some(&(_, arrival_ms))) = (context.now_ms(), self.queue.front()) else {
            return;
        };
        let journals = self
            .journals
            .iter()
            .filter(|journal| !journal.is_bypassed());
        let commits = journals.flat_map(Journal::iterate_uncopied_commits);
        let earlier_bytes = commits.map(|commit| commit.size_bytes).sum();
        let free_bytes = window_bytes.saturating_sub(earlier_bytes);
        if (self.journals.iter()).any(|journal| journal.blocks_next_commit(context, links))
            || free_bytes < self.queued_bytes.min(window_bytes / 2)
        {
            return;
        }
        let mut size_bytes = 0;
        let uploads = self.take_uploads(|upload, _| {
            let is_first = size_bytes == 0;
            size_bytes += upload.batch.len();
            is_first || size_bytes <= free_bytes.min(MAX_WRITE_BYTES)
        });
        self.last_upload_count = uploads.len();
        let journal = self
            .journals
            .pop_if(|journal| journal.takes_commits(context));
        let mut journal = journal.unwrap_or_else(|| Journal::new(context, pool));
        journal.start_commits(context, links, uploads, arrival_ms, earlier_bytes);
        self.journals.push(journal);
        self.last_commit_ms = Some(now_ms);
    }

    /// Removes the leading uploads for which `is_taken` holds, given their arrival time.
    fn take_uploads(
        &mut self,
        mut is_taken: impl FnMut(&PreparedUpload, i64) -> bool,
    ) -> Vec<PreparedUpload> {
        let mut uploads = Vec::new();
        while let Some((upload, _)) =
            (self.queue).pop_front_if(|(upload, arrival_ms)| is_taken(upload, *arrival_ms))
        {
            self.queued_bytes -= upload.batch.len();
            uploads.push(upload);
        }
        uploads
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
