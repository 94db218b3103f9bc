//! Makes groups of uploads durable on this relay and on one successor.
//!
//! A commit starts without waiting for the successor's answer to the previous one. Commits end in their
//! order, and the first failure ends all later ones and the journal, so the confirmed ones are a prefix.
//!
//! A commit is written here only after a successor has stored it. So no disk has an upload that a successor
//! has refused, or of which only its writer knows. Every stored commit is delivered, even if it has failed,
//! because the [lookup](crate::lookup) relies on that for the upload's retry.

use std::collections::VecDeque;
use std::io;

use rand::RngExt;

use super::confirmations::Confirmations;
use super::links::Links;
use super::mixer::Mixer;
use super::successors::{AppendCall, Part, Successors};
use crate::data::journal::{JournalEncoder, append_journal};
use crate::data::{Batches, FileId, FilePrefix, Pool, ReplicationOutput};
use crate::message::CommitUploads;
use crate::state::context::Context;
use crate::state::files::FileState;
use crate::state::receipts::truncate_receipt;
use crate::window::Window;
use crate::{PreparedUpload, UploadFailure};

pub(crate) const COMMIT_TIMEOUT_MS: i64 = 5000;
/// A commit takes no upload beyond this size, which a connection sends in one round trip.
pub(super) const COMMIT_SIZE_BYTES: usize = 1 << 20;

/// A journal that this process writes. Its file is locked until [`Self::close`].
pub(super) struct Journal {
    /// Like `batches`, it also covers the uploads of failed commits.
    prefix: FilePrefix,
    batches: Batches,
    encoder: JournalEncoder,
    /// One for each commit, for a successor that has to catch up.
    parts: Vec<Part>,
    /// The commits of the last `parts`, which have not ended.
    commits: VecDeque<Commit>,
    successors: Successors,
    /// The number of leading parts that are durable here.
    written_part_count: usize,
    /// The same after the last write has succeeded.
    writing_part_count: usize,
    /// That of the last write.
    local_write: WriteState,
    has_failed_commit: bool,
    /// Its successor is slow or silent, and the pool's later commits go to the other one.
    is_bypassed: bool,
    end_ms: i64,
    pub confirmations: Confirmations,
}

pub(super) struct Commit {
    pub uploads: Vec<PreparedUpload>,
    /// When the first of `uploads` arrived.
    pub arrival_ms: i64,
    start_ms: i64,
    /// When a successor had stored it.
    copied_ms: Option<i64>,
    pub size_bytes: usize,
    /// The size of all commits of the pool that had not ended at its start, its own included.
    pub flight_bytes: usize,
    /// From this age on, its link counts as slow.
    slow_age_ms: i64,
    /// After this time without any confirmation, no further commit goes to its successor.
    overdue_age_ms: i64,
    /// After this time without any confirmation, it goes to the other successor too.
    pub stall_timeout_ms: i64,
    /// Whether its successor takes a further commit before it has answered.
    allows_next_commit: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteState {
    Running,
    Succeeded,
    Failed,
}

impl Commit {
    /// Returns how long the slower of its two writes has taken, the successor's with its transfer.
    pub fn measure_duration_ms(&self, now_ms: i64) -> i64 {
        let copied_ms = self.copied_ms.unwrap_or(now_ms);
        (copied_ms - self.start_ms).max(now_ms - copied_ms)
    }
}

impl Journal {
    pub fn new(context: &mut Context, pool: Pool) -> Self {
        let (settings, now_ms) = (&context.settings, context.now_ms());
        let is_deferred = !context.sources.are_sufficient(settings, pool.epoch);
        let window = Window::new(settings, now_ms, pool.is_repeat, is_deferred);
        let (id, header) = context.create_header(pool, window);
        let encoder = JournalEncoder::new(&header, &context.rng.random());
        context.add_own_file(id, header, FileState::Open);
        Self {
            prefix: FilePrefix {
                id,
                envelope_count: 0,
            },
            batches: Batches::default(),
            encoder,
            parts: Vec::new(),
            commits: VecDeque::new(),
            successors: Successors::new(context),
            written_part_count: 0,
            writing_part_count: 0,
            local_write: WriteState::Succeeded,
            has_failed_commit: false,
            is_bypassed: false,
            end_ms: now_ms + context.settings.get_journal_lifetime_ms(),
            confirmations: Confirmations::default(),
        }
    }

    pub fn id(&self) -> FileId {
        self.prefix.id
    }

    pub fn commits(&self) -> &VecDeque<Commit> {
        &self.commits
    }

    /// Returns the commits that no successor has stored yet.
    pub fn iterate_uncopied_commits(&self) -> impl Iterator<Item = &Commit> {
        (self.commits.iter()).filter(|commit| commit.copied_ms.is_none())
    }

    /// Returns whether its commits say nothing about the link of the next ones.
    pub fn is_bypassed(&self) -> bool {
        self.is_bypassed
    }

    /// If an overdue commit fails, so do all later ones. A waiting upload can still be refused.
    pub fn blocks_next_commit(&self, context: &Context, links: &Links) -> bool {
        let now_ms = context.now_ms();
        let is_overdue = self
            .iterate_uncopied_commits()
            .next()
            .is_some_and(|commit| {
                now_ms - commit.start_ms.max(links.get_last_commit_end_ms())
                    >= commit.overdue_age_ms
            });
        let is_pipelined = self.commits.iter().all(|commit| commit.allows_next_commit);
        // The successor stores the next commits meanwhile, and would deliver them if this write hangs.
        let may_hang = self.is_writing()
            && self.parts.len() > self.writing_part_count
            && !context.disk.is_slow();
        may_hang || (!self.is_bypassed && (is_overdue || !is_pipelined))
    }

    fn is_writing(&self) -> bool {
        self.local_write == WriteState::Running
    }

    pub fn takes_commits(&self, context: &Context) -> bool {
        context.now_ms() < self.end_ms
            && self.local_write != WriteState::Failed
            && self.encoder.size_bytes() < context.settings.segment_size_bytes as u64
            && self.successors.are_current(context)
    }

    pub fn has_ended(&self, context: &Context) -> bool {
        self.commits.is_empty()
            && self.confirmations.is_empty()
            && !self.is_writing()
            && !self.takes_commits(context)
    }

    /// Returns the times at which [`Self::poll_commit`] or [`Self::has_ended`] may change without an event.
    pub fn list_timeouts_ms(&self) -> [i64; 2] {
        (self.commits.front()).map_or([self.end_ms; 2], |commit| {
            let progress_ms = commit.start_ms.max(self.successors.get_progress_ms());
            [
                commit.start_ms + commit.slow_age_ms,
                progress_ms + commit.stall_timeout_ms,
            ]
        })
    }

    /// Starts the commits of `uploads`. `earlier_bytes` is the size of the pool's commits that have not
    /// ended.
    pub fn start_commits(
        &mut self,
        context: &mut Context,
        links: &Links,
        uploads: Vec<PreparedUpload>,
        arrival_ms: i64,
        earlier_bytes: usize,
    ) {
        let offset = self.encoder.size_bytes();
        let mut successors =
            (context.peers.successors().iter()).map(|&index| &context.peers[index]);
        let may_split = successors.all(|peer| peer.extension.is_some() || !peer.is_reachable());
        let mut uploads = uploads.into_iter().peekable();
        while uploads.peek().is_some() {
            let (mut group, mut size_bytes) = (Vec::new(), 0);
            while let Some(upload) =
                uploads.next_if(|_| size_bytes < COMMIT_SIZE_BYTES || !may_split)
            {
                size_bytes += upload.batch.len();
                group.push(upload);
            }
            let flight_bytes = earlier_bytes + (self.encoder.size_bytes() - offset) as usize;
            self.add_commit(context, links, group, arrival_ms, flight_bytes);
        }
        (self.confirmations).send_requests(context, &self.successors, &self.parts);
    }

    /// Writes the parts that a successor has stored. Only the last write of a journal may be torn, so none
    /// starts before the previous one has succeeded.
    fn start_write(&mut self, context: &mut Context) {
        let parts = &self.parts[self.written_part_count..self.successors.count_copied_parts()];
        let (WriteState::Succeeded, Some(first), Some(last)) =
            (self.local_write, parts.first(), parts.last())
        else {
            return;
        };
        let (offset, prefix) = (first.offset, last.prefix);
        let parts = Vec::from_iter(parts.iter().map(|part| part.pages.clone()));
        self.writing_part_count += parts.len();
        self.local_write = WriteState::Running;
        context.run_timed_job(move |disk| {
            let result = append_journal(disk, prefix.id, offset, &parts);
            ReplicationOutput::JournalAppended { prefix, result }
        });
    }

    /// Encodes a commit, and sends it to a successor.
    fn add_commit(
        &mut self,
        context: &mut Context,
        links: &Links,
        uploads: Vec<PreparedUpload>,
        arrival_ms: i64,
        earlier_bytes: usize,
    ) {
        let offset = self.encoder.size_bytes();
        self.prefix.envelope_count += (uploads.iter())
            .map(|upload| upload.envelope_count)
            .sum::<u32>();
        let (prefix, batches) = (self.prefix, uploads.iter().map(|upload| &upload.batch));
        let pages = self.encoder.encode_commit(prefix, batches.clone());
        batches.for_each(|batch| self.batches.push_batch(batch.clone()));
        let size_bytes = pages.len();
        let fingerprints =
            (uploads.iter()).map(|upload| (truncate_receipt(upload.receipt), upload.ballot));
        self.parts.push(Part {
            pages,
            offset,
            prefix,
            uploads: CommitUploads {
                envelope_count: prefix.envelope_count,
                uploads: fingerprints.collect(),
                is_unconditional: context.files[prefix.id].is_repeat,
            },
        });
        let receiver = self.send_part(context, links, self.parts.len() - 1);
        self.commits.push_back(Commit {
            uploads,
            arrival_ms,
            start_ms: context.now_ms(),
            copied_ms: None,
            size_bytes,
            flight_bytes: earlier_bytes + size_bytes,
            slow_age_ms: receiver.map_or(0, |index| links.get_slow_age_ms(index)),
            overdue_age_ms: receiver.map_or(0, |index| links.get_overdue_age_ms(index)),
            stall_timeout_ms: receiver.map_or(0, |index| links.get_stall_timeout_ms(index)),
            allows_next_commit: receiver
                .is_some_and(|index| context.peers[index].extension.is_some()),
        });
    }

    pub fn handle_local_write(&mut self, context: &mut Context, result: io::Result<()>) {
        // A save must not record the new size with the previous number of envelopes.
        let part = &self.parts[self.writing_part_count - 1];
        (context.files).set_size(self.id(), part.offset + part.pages.len() as u64);
        context.files[self.prefix.id].is_fully_counted = result.is_ok();
        self.local_write = match result {
            Ok(()) => {
                context.files[self.prefix.id].envelope_count = part.prefix.envelope_count;
                self.written_part_count = self.writing_part_count;
                (context.versions).record_write(part.prefix, context.now_ms());
                WriteState::Succeeded
            }
            Err(error) => {
                context.disk.record_error(&error, context.now_ms());
                WriteState::Failed
            }
        };
    }

    pub fn handle_peer_write(
        &mut self,
        context: &mut Context,
        peer_index: usize,
        call: AppendCall,
        is_stored: bool,
    ) {
        let now_ms = context.now_ms();
        if (self.successors).finish_call(peer_index, call, is_stored, now_ms) {
            let ended_count = self.parts.len() - self.commits.len();
            let copied_count = self
                .successors
                .count_copied_parts()
                .saturating_sub(ended_count);
            for commit in self.commits.iter_mut().take(copied_count) {
                commit.copied_ms.get_or_insert(now_ms);
            }
            context.files[self.prefix.id].record_copy(
                peer_index,
                call.prefix.envelope_count,
                now_ms,
            );
        }
    }

    /// Returns the oldest commit and its outcome, once it has ended.
    pub fn poll_commit(
        &mut self,
        context: &mut Context,
        links: &mut Links,
    ) -> Option<(Commit, Result<(), UploadFailure>)> {
        let elapsed_ms = self.commits.front()?.measure_duration_ms(context.now_ms());
        let index = self.parts.len() - self.commits.len();
        let is_written = index < self.written_part_count;
        let is_abandoned = self.has_failed_commit
            || (!is_written && self.local_write == WriteState::Failed)
            || context.record.get_epoch(self.id().epoch).is_closed
            || context.files[self.id()].state != FileState::Open;
        let is_copied = self.successors.has_copy(index);
        let is_durable = is_written && !is_abandoned;
        if !is_abandoned {
            self.start_write(context);
        }
        if !is_durable
            && !is_abandoned
            && elapsed_ms < COMMIT_TIMEOUT_MS
            && (is_copied || self.advance_copy(context, links, index))
        {
            return None;
        }
        let commit = self.commits.pop_front()?;
        if is_durable {
            links.record_commit(elapsed_ms, context.now_ms());
        } else {
            (self.has_failed_commit, self.end_ms) = (true, context.now_ms());
        }
        Some((
            commit,
            is_durable.then_some(()).ok_or(UploadFailure::Unknown),
        ))
    }

    /// Takes the durable `commit` that [`Self::poll_commit`] has just returned.
    pub fn await_witnesses(&mut self, commit: Commit, now_ms: i64) {
        let part_index = self.parts.len() - self.commits.len() - 1;
        self.confirmations.add_commit(commit, part_index, now_ms);
    }

    /// See [`Confirmations::poll_uploads`].
    pub fn poll_confirmation(
        &mut self,
        context: &mut Context,
        links: &Links,
    ) -> Option<(Vec<PreparedUpload>, Result<(), UploadFailure>)> {
        (self.confirmations).send_requests(context, &self.successors, &self.parts);
        (self.confirmations).poll_uploads(context, links, &mut self.successors, &self.parts)
    }

    /// A successor that has stored more than this relay takes the rest over.
    pub fn close(mut self, context: &mut Context, mixer: &mut Mixer) {
        let now_ms = context.now_ms();
        let file = &mut context.files[self.prefix.id];
        file.is_locked = false;
        if file.state == FileState::Open {
            file.state = FileState::Complete;
        }
        for peer_index in self.successors.iterate_uncertain_peers() {
            file.set_view(peer_index, None, now_ms);
        }
        if let Some(&Part { prefix, .. }) = self.parts[..self.written_part_count].last() {
            self.batches
                .truncate_envelopes(prefix.envelope_count as usize);
            mixer.cache_journal(prefix, self.batches);
        }
    }

    /// Sends the oldest commit, whose part has `index`, to a further successor if it has failed or
    /// stalls. Returns whether it is on its way to any.
    fn advance_copy(&mut self, context: &mut Context, links: &mut Links, index: usize) -> bool {
        let Some(receiver) = self.successors.iterate_receivers(index).next() else {
            return self.send_part(context, links, index).is_some();
        };
        let (now_ms, [slow_ms, stall_ms]) = (context.now_ms(), self.list_timeouts_ms());
        if now_ms < slow_ms.min(stall_ms) {
            return true;
        }
        // After a second send, the first receiver may be the one that catches up.
        if !self.is_bypassed {
            links.mark_slow(receiver, now_ms);
        }
        if let Some(other) = (self.successors).select_receiver(context, links, &self.parts, index) {
            // It lacks the earlier commits too, which would add to the load of a link that is only slow.
            let is_stalled = now_ms >= stall_ms;
            if is_stalled {
                self.successors.send_parts(context, other, &self.parts);
            }
            if (is_stalled || !links.is_slow(other, now_ms))
                && !context.peers[other].status.is_disk_slow
            {
                (self.is_bypassed, self.end_ms) = (true, now_ms);
            }
        }
        true
    }

    /// Returns the peer index of the successor to which it has sent the parts from `index` on.
    fn send_part(&mut self, context: &mut Context, links: &Links, index: usize) -> Option<usize> {
        let receiver = (self.successors).select_receiver(context, links, &self.parts, index)?;
        self.successors.send_parts(context, receiver, &self.parts);
        Some(receiver)
    }
}
