//! The uploads that this relay has denied to a lookup, and of which it refuses a late copy.
//!
//! An earlier attempt can wait in a paused relay for any time, so a denial is durable, and lasts as long as
//! a receipt. Only the commit that follows the latest lookup passes it, by that lookup's ballot.
//! A new process also takes the ballots of its neighbors, because it may have missed their lookups.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use asterism_protocol::Epoch;

use super::context::Context;
use crate::data::Output;
use crate::data::receipts::{Fingerprint, HOUR_MS, ReceiptKind, ReceiptUpdate};
use crate::message::Ballot;

/// A commit follows its lookup within seconds. Without its ballot, a denial refuses every commit.
const BALLOT_LIFETIME_MS: i64 = 600_000;
const MAX_BALLOT_COUNT: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct Denials {
    ballots: BTreeMap<Fingerprint, Ballot>,
    by_time: VecDeque<(i64, Fingerprint, Ballot)>,
    /// The highest ballot that this relay has seen.
    last_ballot: Ballot,
    unsaved_fingerprints: BTreeMap<(ReceiptKind, Epoch), Vec<Fingerprint>>,
    /// The epochs of the running save, whose files it may still create.
    saving_epochs: BTreeSet<Epoch>,
}

impl Denials {
    /// Returns a ballot above all that this relay has seen. The clock orders it after the others, and a
    /// wrong one can only make a round fail. `relay_number` makes it unique.
    pub fn create_ballot(&mut self, unix_ms: u64, relay_number: u8) -> Ballot {
        let counter = ((self.last_ballot >> 8) + 1).max(unix_ms);
        self.last_ballot = counter.saturating_mul(256) | u64::from(relay_number);
        self.last_ballot
    }

    /// Returns false if `fingerprint` has a higher ballot.
    pub fn try_raise_ballot(
        &mut self,
        fingerprint: Fingerprint,
        ballot: Ballot,
        now_ms: i64,
    ) -> bool {
        self.last_ballot = self.last_ballot.max(ballot);
        if self.ballots.get(&fingerprint) > Some(&ballot) {
            return false;
        }
        self.ballots.insert(fingerprint, ballot);
        self.by_time.push_back((now_ms, fingerprint, ballot));
        true
    }

    pub fn list_ballots(&self) -> Vec<(Fingerprint, Ballot)> {
        Vec::from_iter(self.ballots.clone())
    }

    pub fn is_saving(&self, epoch: Epoch) -> bool {
        self.saving_epochs.contains(&epoch)
    }

    pub fn finish_save(&mut self) {
        self.saving_epochs.clear();
    }

    pub fn expire_ballots(&mut self, now_ms: i64) {
        while let Some(&(time_ms, fingerprint, ballot)) = self.by_time.front()
            && (now_ms - time_ms > BALLOT_LIFETIME_MS || self.by_time.len() > MAX_BALLOT_COUNT)
        {
            self.by_time.pop_front();
            if self.ballots.get(&fingerprint) == Some(&ballot) {
                self.ballots.remove(&fingerprint);
            }
        }
    }
}

/// Returns whether this relay has denied the upload to a lookup after that with `ballot`.
pub(crate) fn is_denied(context: &Context, fingerprint: Fingerprint, ballot: Ballot) -> bool {
    match context.denials.ballots.get(&fingerprint) {
        Some(&last_ballot) => ballot < last_ballot,
        None => (context.receipts).has_fingerprint(ReceiptKind::Denied, fingerprint),
    }
}

/// Adds a denial, which the next [`start_save`] makes durable.
pub(crate) fn record_denial(context: &mut Context, epoch: Epoch, fingerprint: Fingerprint) {
    let kind = ReceiptKind::Denied;
    if !context.receipts.has_fingerprint(kind, fingerprint) {
        context
            .receipts
            .insert_fingerprint(kind, epoch, fingerprint);
    }
    // An earlier save of it may have failed.
    let unsaved_fingerprints = &mut context.denials.unsaved_fingerprints;
    (unsaved_fingerprints.entry((kind, epoch)).or_default()).push(fingerprint);
}

/// Starts a job that ends with [`Output::DenialsSaved`]. Only one may run.
pub(crate) fn start_save(context: &mut Context) {
    let mut fingerprints = std::mem::take(&mut context.denials.unsaved_fingerprints);
    // No relay stores an upload of an epoch that has closed meanwhile.
    fingerprints.retain(|&(_, epoch), _| {
        context.receipts.stored_epochs.contains(&epoch)
            && !context.record.get_epoch(epoch).is_closed
            && !context.has_handed_over_files()
    });
    context.denials.saving_epochs = fingerprints.keys().map(|&(_, epoch)| epoch).collect();
    let update = ReceiptUpdate {
        hour: context.now.unix_ms / HOUR_MS,
        fingerprints,
        ..ReceiptUpdate::default()
    };
    context.run_job(move |disk| Output::DenialsSaved(update.append_fingerprints(disk)));
}
