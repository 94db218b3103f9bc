//! Finds out whether a successor has stored the commits for which this relay has given no receipt.
//!
//! Until then this relay cannot deny their uploads, which a lookup needs while that successor is missing.
//! The successor refuses all later appends to the journal, so its answer is final.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;

use super::context::{Context, Purpose};
use super::files::FileState;
use super::shared_commits::{has_copy, knows_copies_since, record_fingerprints};
use crate::data::receipts::{Fingerprint, ReceiptKind};
use crate::data::{FileId, FilePrefix};
use crate::message::{Operation, SharedCommit, decode_message, encode_message};
use crate::replication::COMMIT_TIMEOUT_MS;

/// An append is on its way only for seconds, in which far fewer journals fail.
const MAX_ABORTED_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct FailedOffers {
    offers: Vec<Offer>,
    /// The successors to which a request is in flight.
    asked_indexes: BTreeSet<usize>,
    /// The journals of peers that this relay takes no further append of.
    aborted_ids: VecDeque<FileId>,
}

struct Offer {
    peer_index: usize,
    commit: SharedCommit,
    sent_ms: i64,
}

/// Identifies a request about the first `offer_count` offers of the journal `id` to its receiver.
#[derive(Clone, Copy)]
pub(crate) struct AbortCall {
    id: FileId,
    offer_count: usize,
}

impl FailedOffers {
    pub fn add_offer(&mut self, peer_index: usize, commit: SharedCommit, sent_ms: i64) {
        self.offers.push(Offer {
            peer_index,
            commit,
            sent_ms,
        });
    }

    /// Forgets the commits up to `prefix`, which were only slow.
    pub fn confirm_prefix(&mut self, prefix: FilePrefix) {
        self.offers.retain(|offer| !offer.commit.is_within(prefix));
    }

    pub fn has_upload(&self, fingerprint: Fingerprint) -> bool {
        (self.offers.iter()).any(|offer| offer.commit.fingerprints.contains(&fingerprint))
    }

    /// Returns whether only the successor's log has commits that a next process of this relay needs.
    pub fn has_offers_to(&self, peer_index: usize) -> bool {
        self.offers
            .iter()
            .any(|offer| offer.peer_index == peer_index)
    }

    pub fn is_aborted(&self, id: FileId) -> bool {
        self.aborted_ids.contains(&id)
    }
}

/// Asks the successors that can answer. The uploads of one that never will count as stored.
pub(super) fn send_requests(context: &mut Context) {
    let (peers, now_ms) = (&context.peers, context.now_ms());
    let unanswerable = context.failed_offers.offers.extract_if(.., |offer| {
        !peers.neighbors().contains(&offer.peer_index)
            || peers[offer.peer_index].get_fingerprint_status().is_none()
    });
    for Offer { commit, .. } in Vec::from_iter(unanswerable) {
        record_offers(context, commit.prefix.id, &commit.fingerprints);
    }
    for peer_index in context.peers.neighbors().to_vec() {
        let (failed, peer) = (&context.failed_offers, &context.peers[peer_index]);
        let offers = (failed.offers.iter()).filter(|offer| offer.peer_index == peer_index);
        let has_ended = |offer: &&Offer| {
            (context.files.get(offer.commit.prefix.id))
                .is_none_or(|file| file.state != FileState::Open)
        };
        let Some(first) = offers.clone().find(has_ended) else {
            continue;
        };
        // A successor that has just started first recovers its own commits.
        let is_ready =
            (peer.get_fingerprint_status()).is_some_and(|status| status.coverage.is_some());
        if !peer.is_reachable() || !is_ready || failed.asked_indexes.contains(&peer_index) {
            continue;
        }
        let id = first.commit.prefix.id;
        let offers = offers.filter(|offer| offer.commit.prefix.id == id);
        let offer_count = offers.clone().count();
        let operation = Operation::AbortJournal {
            id,
            age_ms: (now_ms - first.sent_ms + COMMIT_TIMEOUT_MS) as u64,
            fingerprints: (offers.flat_map(|offer| offer.commit.fingerprints.clone())).collect(),
        };
        context.failed_offers.asked_indexes.insert(peer_index);
        let purpose = Purpose::Abort(AbortCall { id, offer_count });
        context.call_peer(peer_index, purpose, operation, &[]);
    }
}

/// Returns the answer to an [`Operation::AbortJournal`].
pub(super) fn abort_journal(
    context: &mut Context,
    id: FileId,
    age_ms: u64,
    mut fingerprints: Vec<Fingerprint>,
) -> Bytes {
    let (aborted_ids, now_ms) = (
        &mut context.failed_offers.aborted_ids,
        context.now.monotonic_ms as i64,
    );
    if aborted_ids.len() == MAX_ABORTED_COUNT {
        aborted_ids.pop_front();
    }
    aborted_ids.push_back(id);
    let time_ms = now_ms.saturating_sub_unsigned(age_ms);
    fingerprints.retain(|&fingerprint| {
        !knows_copies_since(context, time_ms)
            || !context.receipts.can_deny(fingerprint, time_ms, now_ms)
            || (context.receipts).has_fingerprint(ReceiptKind::Confirmed, fingerprint)
            || has_copy(context, fingerprint)
    });
    encode_message(&fingerprints)
}

pub(super) fn finish_call(
    context: &mut Context,
    peer_index: usize,
    AbortCall { id, offer_count }: AbortCall,
    response: Option<Bytes>,
) {
    let failed = &mut context.failed_offers;
    failed.asked_indexes.remove(&peer_index);
    if let Some(Ok((fingerprints, _))) = response.as_ref().map(decode_message::<Vec<Fingerprint>>) {
        let is_asked =
            |offer: &mut Offer| offer.peer_index == peer_index && offer.commit.prefix.id == id;
        (failed.offers.extract_if(.., is_asked).take(offer_count)).for_each(drop);
        record_offers(context, id, &fingerprints);
    }
}

fn record_offers(context: &mut Context, id: FileId, fingerprints: &[Fingerprint]) {
    record_fingerprints(context, ReceiptKind::Offered, id.epoch, fingerprints);
}
