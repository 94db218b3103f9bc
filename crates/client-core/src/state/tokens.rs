//! The client's session tokens, and the times that keep their use apart from their issuance.

use std::collections::BTreeMap;

use asterism_protocol::Epoch;
use asterism_token::{PendingBatch, Token};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::State;

/// There is one unconfirmed upload per carrier, and the others are of ended sessions.
const MAX_UPLOAD_COUNT: usize = 8;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tokens {
    /// By epoch of the default schedule.
    pub batches: BTreeMap<Epoch, Batch>,
    /// The uploads without a receipt, the latest first. Their repeats have the same token.
    uploads: Vec<PaidUpload>,
    /// When to ask for the next epoch's batch.
    pub prefetch_ms: u64,
    /// When the latest token was taken.
    pub spend_ms: u64,
    /// No issuance starts before this time, which follows the latest use of a token.
    pub issuance_due_ms: u64,
    /// Only a flush takes a token before this time.
    pub spend_due_ms: u64,
    /// The tokens that were taken since the latest receipt.
    pub unconfirmed_count: u8,
}

/// The tokens of one epoch.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub public_key: [u8; 32],
    /// `None` once the issuer has answered it.
    pub request: Option<PendingBatch>,
    /// Those that no server has seen.
    pub tokens: Zeroizing<Vec<Token>>,
    /// Not even a flush takes one before this time.
    pub usable_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct PaidUpload {
    receipt: [u8; 32],
    token_epoch: Epoch,
    token: Token,
}

impl Tokens {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.uploads.is_empty()
    }

    pub fn expire_tokens(&mut self, current_epoch: Epoch) {
        self.batches.retain(|&epoch, _| epoch >= current_epoch);
        (self.uploads).retain(|upload| upload.token_epoch >= current_epoch);
    }

    pub fn find_upload_token(&self, receipt: [u8; 32]) -> Option<Token> {
        let upload = self.uploads.iter().find(|upload| upload.receipt == receipt);
        upload.map(|upload| upload.token)
    }

    pub fn insert_upload(&mut self, receipt: [u8; 32], token_epoch: Epoch, token: Token) {
        self.uploads.insert(
            0,
            PaidUpload {
                receipt,
                token_epoch,
                token,
            },
        );
        self.uploads.truncate(MAX_UPLOAD_COUNT);
    }

    pub fn remove_upload(&mut self, receipt: [u8; 32]) {
        self.uploads.retain(|upload| upload.receipt != receipt);
    }
}

impl State {
    /// Returns whether the next session can repeat an upload that already has its token.
    pub fn can_resume_paid_upload(&self) -> bool {
        !self.tokens.uploads.is_empty()
            && (self.iterate_partitions())
                .any(|own| own.epochs.keys().any(|&epoch| own.can_resume_upload(epoch)))
    }
}
