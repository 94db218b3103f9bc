//! Makes groups of uploads durable on this relay and on one successor.

use std::cmp::Reverse;
use std::io;

use asterism_envelope::DiskVersion;
use bytes::Bytes;
use rand::RngExt;

use super::ReplicationCall;
use super::mixer::Mixer;
use crate::data::journal::{JournalEncoder, append_journal};
use crate::data::{FileId, FilePrefix, Pool, ReplicationOutput};
use crate::message::{CommitNotice, Operation};
use crate::state::context::Context;
use crate::state::disk_health::SLOW_WRITE_MS;
use crate::state::files::FileState;
use crate::window::Window;
use crate::{PreparedUpload, UploadFailure};

pub(super) const COMMIT_TIMEOUT_MS: i64 = 5000;

/// A journal that this process writes. Its file is locked until [`Self::close`].
pub(super) struct Journal {
    /// It also covers the uploads of a failed commit, but `confirmed_batches` does not.
    prefix: FilePrefix,
    confirmed_batches: Vec<Bytes>,
    encoder: JournalEncoder,
    /// The pages of each commit, for a successor that has to catch up.
    parts: Vec<Bytes>,
    successors: Vec<Successor>,
    commit: Option<Commit>,
    local_write: WriteState,
    end_ms: i64,
    /// This relay's disk before the first commit.
    disk: DiskVersion,
}

struct Commit {
    uploads: Vec<PreparedUpload>,
    start_ms: i64,
}

struct Successor {
    peer_index: usize,
    /// As known before the first commit.
    disk: DiskVersion,
    confirmed_part_count: usize,
    /// The number of parts that it has after `write`.
    sent_part_count: usize,
    write: WriteState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteState {
    Running,
    Succeeded,
    Failed,
}

impl Journal {
    pub fn new(context: &mut Context, pool: Pool) -> Self {
        let (settings, now_ms) = (&context.settings, context.now_ms());
        let is_deferred = !context.sources.are_sufficient(settings, pool.epoch);
        let window = Window::new(settings, now_ms, pool.is_repeat, is_deferred);
        let (id, header) = context.create_header(pool, window);
        let encoder = JournalEncoder::new(&header, &context.rng.random());
        context.add_own_file(id, header, FileState::Open);
        let create_successor = |&peer_index| Successor {
            peer_index,
            disk: get_peer_disk(context, peer_index),
            confirmed_part_count: 0,
            sent_part_count: 0,
            write: WriteState::Succeeded,
        };
        Self {
            prefix: FilePrefix {
                id,
                envelope_count: 0,
            },
            confirmed_batches: Vec::new(),
            encoder,
            parts: Vec::new(),
            successors: context
                .peers
                .successors()
                .iter()
                .map(create_successor)
                .collect(),
            commit: None,
            local_write: WriteState::Succeeded,
            end_ms: now_ms + context.settings.get_journal_lifetime_ms(),
            disk: DiskVersion {
                version: context.durable_disk_version,
                ..context.record.disk
            },
        }
    }

    pub fn id(&self) -> FileId {
        self.prefix.id
    }

    pub fn is_idle(&self) -> bool {
        self.commit.is_none() && self.local_write != WriteState::Running
    }

    pub fn get_timeout_ms(&self) -> i64 {
        (self.commit.as_ref()).map_or(self.end_ms, |commit| commit.start_ms + SLOW_WRITE_MS)
    }

    pub fn start_commit(&mut self, context: &mut Context, uploads: Vec<PreparedUpload>) {
        let offset = self.encoder.size_bytes();
        self.prefix.envelope_count += uploads
            .iter()
            .map(|upload| upload.envelope_count)
            .sum::<u32>();
        let batches = uploads.iter().map(|upload| &upload.batch);
        let pages = self.encoder.encode_commit(self.prefix, batches);
        self.parts.push(pages.clone());
        self.commit = Some(Commit {
            uploads,
            start_ms: context.now_ms(),
        });
        self.local_write = WriteState::Running;
        let prefix = self.prefix;
        context.run_timed_job(move |disk| {
            let result = append_journal(disk, prefix.id, offset, &[pages]);
            ReplicationOutput::JournalAppended { prefix, result }
        });
        self.send_to_next_successor(context);
    }

    pub fn handle_local_write(&mut self, context: &mut Context, result: io::Result<()>) {
        // A save must not record the new size with the previous number of envelopes.
        context.files.set_size(self.id(), self.encoder.size_bytes());
        self.local_write = match result {
            Ok(()) => {
                context.files[self.prefix.id].envelope_count = self.prefix.envelope_count;
                WriteState::Succeeded
            }
            Err(error) => {
                context.disk.record_error(&error, context.now_ms());
                WriteState::Failed
            }
        };
    }

    pub fn handle_peer_write(&mut self, peer_index: usize, is_stored: bool) {
        for successor in &mut self.successors {
            if successor.peer_index == peer_index && is_stored {
                successor.write = WriteState::Succeeded;
                successor.confirmed_part_count = successor.sent_part_count;
            } else if successor.peer_index == peer_index {
                successor.write = WriteState::Failed;
            }
        }
    }

    /// Returns the uploads of the current commit and their outcome, once it has ended.
    pub fn poll_commit(
        &mut self,
        context: &mut Context,
    ) -> Option<(Vec<PreparedUpload>, Result<(), UploadFailure>)> {
        let elapsed_ms = context.now_ms() - self.commit.as_ref()?.start_ms;
        let is_copied = (self.successors.iter())
            .any(|successor| successor.confirmed_part_count == self.parts.len());
        let is_abandoned = self.local_write == WriteState::Failed
            || context.record.get_epoch(self.id().epoch).is_closed
            || context.files[self.id()].state != FileState::Open;
        let is_durable = is_copied && self.local_write == WriteState::Succeeded && !is_abandoned;
        if !is_durable && !is_abandoned && elapsed_ms < COMMIT_TIMEOUT_MS {
            if !is_copied && (elapsed_ms >= SLOW_WRITE_MS || !self.is_copying()) {
                self.send_to_next_successor(context);
            }
            if is_copied || self.is_copying() {
                return None;
            }
        }
        let uploads = self.commit.take()?.uploads;
        if is_durable {
            (self.confirmed_batches).extend(uploads.iter().map(|upload| upload.batch.clone()));
            self.queue_notices(context);
        } else {
            self.end_ms = context.now_ms();
        }
        Some((
            uploads,
            is_durable.then_some(()).ok_or(UploadFailure::Unknown),
        ))
    }

    pub fn has_ended(&self, context: &Context) -> bool {
        let successors = self
            .successors
            .iter()
            .map(|successor| &successor.peer_index);
        self.is_idle()
            && (context.now_ms() >= self.end_ms
                || self.encoder.size_bytes() >= context.settings.segment_size_bytes as u64
                || successors.ne(context.peers.successors()))
    }

    /// The mixer leaves out the uploads of a failed commit, because their clients send them again.
    pub fn close(self, context: &mut Context, mixer: &mut Mixer) {
        let now_ms = context.now_ms();
        let file = &mut context.files[self.prefix.id];
        file.is_locked = false;
        if file.state == FileState::Open {
            file.state = FileState::Complete;
        }
        for successor in self.successors {
            if successor.write != WriteState::Succeeded {
                file.set_view(successor.peer_index, None, now_ms);
            }
        }
        if self.confirmed_batches.is_empty() {
            context.files.release_prefix(self.prefix, now_ms);
        } else {
            mixer.cache_journal(self.prefix, self.confirmed_batches);
            mixer.start_mixes(context);
        }
    }

    /// Tells the successors without the last commit which disks have it.
    fn queue_notices(&self, context: &mut Context) {
        let has_commit =
            |successor: &&Successor| successor.confirmed_part_count == self.parts.len();
        let notice = self
            .successors
            .iter()
            .find(has_commit)
            .map(|holder| CommitNotice {
                prefix: self.prefix,
                disks: [self.disk, holder.disk],
            });
        for successor in self.successors.iter().filter(|other| !has_commit(other)) {
            let peer = &mut context.peers[successor.peer_index];
            peer.unsent_notice = notice.filter(|_| peer.is_reachable());
        }
    }

    fn is_copying(&self) -> bool {
        (self.successors.iter()).any(|successor| successor.write == WriteState::Running)
    }

    /// Sends the best successor that was not asked for this commit all that it lacks.
    fn send_to_next_successor(&mut self, context: &mut Context) {
        let prefix = self.prefix;
        let candidates = self.successors.iter_mut().filter(|successor| {
            successor.sent_part_count < self.parts.len()
                && successor.write != WriteState::Running
                && context.peers[successor.peer_index].accepts_new_files(prefix.id.epoch)
        });
        let Some(successor) = candidates.min_by_key(|successor| {
            let is_slow = context.peers[successor.peer_index].status.is_disk_slow;
            (Reverse(successor.confirmed_part_count), is_slow)
        }) else {
            return;
        };
        let (confirmed_parts, missing_parts) = self.parts.split_at(successor.confirmed_part_count);
        let offset = confirmed_parts.iter().map(|part| part.len() as u64).sum();
        (successor.sent_part_count, successor.write) = (self.parts.len(), WriteState::Running);
        let operation = Operation::AppendJournal { prefix, offset };
        context.call_peer(
            successor.peer_index,
            ReplicationCall::Append(prefix),
            operation,
            missing_parts,
        );
    }
}

/// Returns the peer's disk with its highest known version. A peer publishes 0 just after a restart.
fn get_peer_disk(context: &Context, peer_index: usize) -> DiskVersion {
    let peer = &context.peers[peer_index];
    let known_disk = context.record.peer_disks.get(&peer.name).copied();
    (known_disk.filter(|disk| disk.is_after(peer.status.disk))).unwrap_or(peer.status.disk)
}
