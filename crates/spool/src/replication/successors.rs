//! Sends the commits of one journal to the successors, and tracks what each has stored.

use std::cmp::Reverse;

use bytes::Bytes;

use super::ReplicationCall;
use super::journal::COMMIT_SIZE_BYTES;
use super::links::Links;
use crate::data::FilePrefix;
use crate::message::{CommitUploads, Operation};
use crate::state::context::Context;
use crate::state::shared_commits;

/// How often a failed request is sent to the same successor again.
const MAX_REPEAT_COUNT: u32 = 2;

/// The pages of one commit.
pub(super) struct Part {
    pub pages: Bytes,
    pub offset: u64,
    /// What the journal holds after it.
    pub prefix: FilePrefix,
    pub uploads: CommitUploads,
}

/// Identifies a request that appends to a successor's copy.
#[derive(Clone, Copy)]
pub(crate) struct AppendCall {
    pub(super) prefix: FilePrefix,
    /// The number of parts that the successor has after it.
    part_count: usize,
    /// The value of [`Successor::failure_count`] when it was sent.
    failure_count: u32,
}

pub(super) struct Successors(Vec<Successor>);

/// The counts are those of leading parts.
struct Successor {
    peer_index: usize,
    confirmed_count: usize,
    /// The parts that are confirmed or in flight. A failure resets it to `confirmed_count`.
    sent_count: usize,
    /// The highest value of `sent_count`.
    offered_count: usize,
    /// The requests that were in flight together count once.
    failure_count: u32,
    /// The value of `failure_count` at `progress_ms`.
    earlier_failure_count: u32,
    /// When it last confirmed further parts.
    progress_ms: i64,
}

impl Successors {
    pub fn new(context: &Context) -> Self {
        let create_successor = |&peer_index| Successor {
            peer_index,
            confirmed_count: 0,
            sent_count: 0,
            offered_count: 0,
            failure_count: 0,
            earlier_failure_count: 0,
            progress_ms: i64::MIN,
        };
        Self(
            context
                .peers
                .successors()
                .iter()
                .map(create_successor)
                .collect(),
        )
    }

    pub fn are_current(&self, context: &Context) -> bool {
        (self.0.iter().map(|successor| &successor.peer_index)).eq(context.peers.successors())
    }

    pub fn has_copy(&self, part_index: usize) -> bool {
        self.count_copied_parts() > part_index
    }

    pub fn count_copied_parts(&self) -> usize {
        let counts = self.0.iter().map(|successor| successor.confirmed_count);
        counts.max().unwrap_or(0)
    }

    /// Returns the peer indexes of the successors that have confirmed the part.
    pub fn iterate_holders(&self, part_index: usize) -> impl Iterator<Item = usize> {
        let holders = (self.0.iter()).filter(move |each| each.confirmed_count > part_index);
        holders.map(|successor| successor.peer_index)
    }

    /// Returns the peer index of each successor, with the number of parts that it has or is about to receive.
    pub fn iterate_sent_counts(&self) -> impl Iterator<Item = (usize, usize)> {
        (self.0.iter()).map(|successor| (successor.peer_index, successor.sent_count))
    }

    /// Returns the peer indexes of the successors to which the part is on its way.
    pub fn iterate_receivers(&self, part_index: usize) -> impl Iterator<Item = usize> {
        let receivers = (self.0.iter()).filter(move |successor| successor.sent_count > part_index);
        receivers.map(|successor| successor.peer_index)
    }

    /// Returns the peer indexes of the successors that may hold more than they have confirmed.
    pub fn iterate_uncertain_peers(&self) -> impl Iterator<Item = usize> {
        let successors =
            (self.0.iter()).filter(|successor| successor.offered_count > successor.confirmed_count);
        successors.map(|successor| successor.peer_index)
    }

    /// Returns when a successor last confirmed further parts.
    pub fn get_progress_ms(&self) -> i64 {
        let times_ms = self.0.iter().map(|successor| successor.progress_ms);
        times_ms.fold(i64::MIN, i64::max)
    }

    /// Returns whether the successor at `peer_index` has confirmed further parts.
    pub fn finish_call(
        &mut self,
        peer_index: usize,
        call: AppendCall,
        is_stored: bool,
        now_ms: i64,
    ) -> bool {
        let successor = self
            .0
            .iter_mut()
            .find(|successor| successor.peer_index == peer_index);
        let Some(successor) =
            successor.filter(|successor| call.part_count > successor.confirmed_count)
        else {
            return false;
        };
        if is_stored {
            (successor.confirmed_count, successor.progress_ms) = (call.part_count, now_ms);
            successor.earlier_failure_count = successor.failure_count;
            successor.sent_count = successor.sent_count.max(call.part_count);
        } else if call.failure_count == successor.failure_count {
            successor.failure_count += 1;
            successor.sent_count = successor.confirmed_count;
        }
        is_stored
    }

    /// Returns the peer index of the best successor to which `parts[part_index]` is not on its way.
    pub fn select_receiver(
        &self,
        context: &Context,
        links: &Links,
        parts: &[Part],
        part_index: usize,
    ) -> Option<usize> {
        let epoch = parts[part_index].prefix.id.epoch;
        let candidates = self.0.iter().filter(|successor| {
            let peer = &context.peers[successor.peer_index];
            // A reset connection must not fail all commits in flight, and the next one may be reset too.
            let may_repeat = successor.offered_count < parts.len()
                || successor.failure_count <= successor.earlier_failure_count + MAX_REPEAT_COUNT;
            // Release 0.3 refuses a request that arrives before the previous one is stored.
            let may_send =
                peer.extension.is_some() || successor.sent_count == successor.confirmed_count;
            successor.sent_count <= part_index
                && may_repeat
                && may_send
                && peer.accepts_new_files(epoch)
        });
        let successor = candidates.min_by_key(|successor| {
            let index = successor.peer_index;
            (
                !context.peers[index].is_witnessed(),
                successor.offered_count > successor.sent_count,
                Reverse((successor.confirmed_count, successor.sent_count)),
                context.peers[index].status.is_disk_slow,
                links.get_slow_until_ms(index, context.now_ms()),
            )
        });
        successor.map(|successor| successor.peer_index)
    }

    /// Sends the successor at `peer_index` all of `parts` that it neither has nor is about to receive.
    pub fn send_parts(&mut self, context: &mut Context, peer_index: usize, parts: &[Part]) {
        let copied_count = self.count_copied_parts();
        let successor = self
            .0
            .iter_mut()
            .find(|successor| successor.peer_index == peer_index);
        let successor = successor.expect("select_receiver has returned the index");
        // Release 0.3 takes one request at a time.
        let max_bytes = match context.peers[peer_index].extension {
            Some(_) => COMMIT_SIZE_BYTES as u64,
            None => u64::MAX,
        };
        for Part {
            prefix, uploads, ..
        } in &parts[successor.offered_count..]
        {
            shared_commits::record_commit(context, peer_index, prefix.id, uploads, true);
        }
        successor.offered_count = parts.len();
        while let Some(&Part { offset, .. }) = parts.get(successor.sent_count) {
            let missing_parts = parts[successor.sent_count..].iter();
            let request_parts = missing_parts.take_while(|part| part.offset - offset < max_bytes);
            let pages = Vec::from_iter(request_parts.map(|part| part.pages.clone()));
            let indexes = successor.sent_count..successor.sent_count + pages.len();
            successor.sent_count = indexes.end;
            let prefix = parts[successor.sent_count - 1].prefix;
            let call = AppendCall {
                prefix,
                part_count: successor.sent_count,
                failure_count: successor.failure_count,
            };
            let commits = indexes.map(|index| {
                let mut uploads = parts[index].uploads.clone();
                uploads.is_unconditional |= index < copied_count;
                uploads
            });
            let operation =
                match shared_commits::name_uploads(context, peer_index, commits.collect()) {
                    Some(uploads) => Operation::AppendCommits {
                        prefix,
                        offset,
                        uploads,
                    },
                    None => Operation::AppendJournal { prefix, offset },
                };
            context.call_peer(peer_index, ReplicationCall::Append(call), operation, &pages);
        }
    }
}
