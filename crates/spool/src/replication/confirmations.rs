//! Holds the receipts of a journal's durable commits until the loss of both copies would show.
//!
//! That is when the witnesses have a version of each holder's disk that covers the commit. Each holder
//! reports its own versions, so the writer asks the successor to answer once they cover its copy. It asks
//! together with the commit, so that a long link adds no further round trip.

use std::collections::{BTreeMap, VecDeque};

use super::ReplicationCall;
use super::journal::Commit;
use super::links::Links;
use super::successors::{Part, Successors};
use crate::data::FileId;
use crate::data::receipts::ReceiptKind;
use crate::message::Operation;
use crate::state::context::Context;
use crate::state::shared_commits::record_fingerprints;
use crate::{PreparedUpload, UploadFailure};

/// If a successor needs this much longer than its link for its versions, the other one gets a copy too.
const STALL_MARGIN_MS: i64 = 300;
/// Two saves of a version on a slow disk, or a stall and a further copy, take less.
const WITNESS_WAIT_MS: i64 = 4000;
const RETRY_DELAY_MS: i64 = 100;

#[derive(Default)]
pub(super) struct Confirmations {
    /// The oldest first.
    queue: VecDeque<Confirmation>,
    /// By peer index.
    holders: BTreeMap<usize, Holder>,
}

struct Confirmation {
    uploads: Vec<PreparedUpload>,
    part_index: usize,
    stall_ms: i64,
    deadline_ms: i64,
}

/// The counts are those of leading parts.
#[derive(Default)]
struct Holder {
    witnessed_count: usize,
    /// The parts that are witnessed, or that a request in flight asks about.
    requested_count: usize,
    retry_ms: i64,
}

/// Identifies a request that waits for a successor's witnesses.
#[derive(Clone, Copy)]
pub(crate) struct WitnessCall {
    pub(super) id: FileId,
    part_count: usize,
}

impl Confirmations {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Adds a `commit` that has just become durable on two disks.
    pub fn add_commit(&mut self, commit: Commit, part_index: usize, now_ms: i64) {
        self.queue.push_back(Confirmation {
            part_index,
            stall_ms: now_ms + commit.stall_timeout_ms + STALL_MARGIN_MS,
            deadline_ms: now_ms + WITNESS_WAIT_MS,
            uploads: commit.uploads,
        });
    }

    /// Returns the times at which [`Self::poll_uploads`] may have work without an event.
    pub fn iterate_timeouts_ms(&self) -> impl Iterator<Item = i64> {
        let oldest = self.queue.front().into_iter();
        oldest.flat_map(|oldest| [oldest.stall_ms, oldest.deadline_ms])
    }

    /// Returns the uploads of the oldest commit and their outcome, once that is known. Those of a failure
    /// are delivered all the same.
    pub fn poll_uploads(
        &mut self,
        context: &mut Context,
        links: &Links,
        successors: &mut Successors,
        parts: &[Part],
    ) -> Option<(Vec<PreparedUpload>, Result<(), UploadFailure>)> {
        let (oldest, now_ms) = (self.queue.front()?, context.now_ms());
        let (index, prefix) = (oldest.part_index, parts[oldest.part_index].prefix);
        // A holder of an earlier release has no witnesses.
        let is_copy_witnessed = (self.holders.values()).any(|each| each.witnessed_count > index)
            || (successors.iterate_holders(index))
                .any(|peer_index| context.peers[peer_index].witness_status.is_none());
        let is_closed = context.record.get_epoch(prefix.id.epoch).is_closed;
        let result = if is_closed || now_ms >= oldest.deadline_ms {
            Err(UploadFailure::Unknown)
        } else if is_copy_witnessed {
            context.versions.covers_prefix(prefix).then_some(Ok(()))?
        } else {
            // A further copy does not help while the witnesses are down for this relay too.
            if now_ms >= oldest.stall_ms
                && context.versions.covers_prefix(prefix)
                && let Some(other) = successors.select_receiver(context, links, parts, index)
            {
                successors.send_parts(context, other, parts);
                self.send_requests(context, successors, parts);
            }
            return None;
        };
        if result.is_ok() {
            context.shared_commits.confirm_prefix(prefix);
            context.failed_offers.confirm_prefix(prefix);
        } else {
            // The confirmation of a later commit ends the wait for this one, whose uploads have no receipt.
            let fingerprints =
                Vec::from_iter(parts[index].uploads.uploads.iter().map(|upload| upload.0));
            record_fingerprints(
                context,
                ReceiptKind::Offered,
                prefix.id.epoch,
                &fingerprints,
            );
        }
        Some((self.queue.pop_front()?.uploads, result))
    }

    pub fn finish_call(
        &mut self,
        peer_index: usize,
        call: WitnessCall,
        is_witnessed: bool,
        now_ms: i64,
    ) {
        let holder = self.holders.entry(peer_index).or_default();
        if is_witnessed {
            holder.witnessed_count = holder.witnessed_count.max(call.part_count);
        } else if call.part_count == holder.requested_count {
            holder.requested_count = holder.witnessed_count;
            holder.retry_ms = now_ms + RETRY_DELAY_MS;
        }
    }

    /// Runs after parts may have been sent.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        successors: &Successors,
        parts: &[Part],
    ) {
        for (peer_index, part_count) in successors.iterate_sent_counts() {
            let holder = self.holders.entry(peer_index).or_default();
            if context.peers[peer_index].witness_status.is_some()
                && part_count > holder.requested_count
                && context.now_ms() >= holder.retry_ms
            {
                holder.requested_count = part_count;
                let prefix = parts[part_count - 1].prefix;
                let (id, operation) = (prefix.id, Operation::AwaitWitnesses(prefix));
                let purpose = ReplicationCall::Witness(WitnessCall { id, part_count });
                context.call_peer(peer_index, purpose, operation, &[]);
            }
        }
    }
}
