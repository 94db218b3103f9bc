//! Lets the other relays deny an upload for one relay that cannot.
//!
//! A writer confirms an upload only after a successor has stored it, and names the upload to that
//! successor. So if no other relay has had a copy, the missing relay has not confirmed it. The relay that
//! then stores the retry *claims* it. If a copy still arrives, its writer is told to leave it out.
//!
//! All of this is in memory, so a relay speaks only for the time since its start.

use asterism_envelope::Receipt;
use asterism_protocol::Epoch;

use super::receipts::{Receipts, truncate_receipt};
use crate::Now;
use crate::data::receipts::Fingerprint;
use crate::data::record::Record;

pub(crate) struct CopiedUploads {
    copies: Receipts,
    /// A query names no epoch, so these are all under one, and only expire.
    claims: Receipts,
}

impl CopiedUploads {
    pub fn new(now: Now) -> Self {
        Self {
            copies: Receipts::start_empty(now),
            claims: Receipts::start_empty(now),
        }
    }

    /// Records the uploads of a peer's commit, and returns those that a relay has claimed.
    pub fn record_copies(
        &mut self,
        epoch: Epoch,
        fingerprints: Vec<Fingerprint>,
    ) -> Vec<Fingerprint> {
        let mut claimed_fingerprints = Vec::new();
        for fingerprint in fingerprints {
            self.copies.insert_in_memory(epoch, fingerprint);
            claimed_fingerprints.extend(
                self.claims
                    .has_fingerprint(fingerprint)
                    .then_some(fingerprint),
            );
        }
        claimed_fingerprints
    }

    /// Records a commit of an earlier release, which does not name its uploads.
    pub fn record_unnamed_copies(&mut self, now_ms: i64) {
        self.copies.record_gap(now_ms);
    }

    /// Claims an upload whose attempts were all after `time_ms`, unless a copy of it may have arrived.
    pub fn try_claim_upload(&mut self, receipt: Receipt, time_ms: i64, now_ms: i64) -> bool {
        let is_free =
            !self.copies.contains(receipt) && self.copies.can_deny(receipt, time_ms, now_ms);
        if is_free {
            (self.claims).insert_in_memory(Epoch::new(0), truncate_receipt(receipt));
        }
        is_free
    }

    pub fn expire_uploads(&mut self, record: &Record, now_ms: i64) {
        self.copies.expire_receipts(now_ms);
        self.claims.expire_receipts(now_ms);
        (self.copies)
            .remove_epochs(|epoch| record.epochs.get(&epoch).is_none_or(|each| each.is_closed));
    }
}
