//! The secret keys, which all derive from one seed. Whoever can verify a token can also create one.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::OnceLock;

use asterism_lanes::get_backend;
use asterism_oprf::{OprfError, PROOF_SIZE_BYTES, ServerKey};
use asterism_protocol::{Epoch, EpochSchedule};
use asterism_token::{IssuerKey, KEY_COUNT, Token, TokenInputs, encode_vector};
use aws_lc_rs::{constant_time, hmac};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::EnrollmentError;
use crate::ledger::Claim;

/// Covers a session that started in the previous epoch, and the offset between two servers' clocks.
const EPOCH_TOLERANCE_MS: u64 = 900_000;

/// `token-key.json`: the secret that the issuer shares with the relays and the replicas.
#[derive(Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
#[serde(deny_unknown_fields)]
pub struct TokenKeyFile {
    /// Random.
    #[serde(with = "hex")]
    pub seed: [u8; 32],
    /// The cluster's default schedule.
    #[zeroize(skip)]
    pub epochs: EpochSchedule,
}

/// The keys of a [`TokenKeyFile`].
pub struct TokenKeys {
    file: TokenKeyFile,
    server_keys: Vec<OnceLock<ServerKey>>,
    claim_key: hmac::Key,
}

/// Separates the keys of the claims.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Issuance = 1,
    Evaluation = 2,
    Upload = 3,
}

impl TokenKeys {
    /// Derives each key at its first use.
    pub fn new(file: TokenKeyFile) -> Self {
        Self {
            claim_key: hmac::Key::new(hmac::HMAC_SHA256, &file.seed),
            server_keys: Vec::from_iter((0..KEY_COUNT).map(|_| OnceLock::new())),
            file,
        }
    }

    /// Reads a [`TokenKeyFile`].
    pub fn load(path: &Path) -> Result<Self, EnrollmentError> {
        let file: TokenKeyFile = crate::read_json_file(path)?;
        if file.epochs.length_s == 0 {
            let cause = "epochs.length_s is 0, expected at least 1";
            return Err(EnrollmentError::File(path.into(), cause.into()));
        }
        Ok(Self::new(file))
    }

    /// The schedule of the tokens' epochs.
    pub fn epochs(&self) -> EpochSchedule {
        self.file.epochs
    }

    /// Returns the public key with `index`, for batches of `token_count`.
    pub fn get_issuer_key(&self, index: u8, token_count: u16) -> IssuerKey {
        IssuerKey {
            index,
            token_count,
            public_key: *self.get_server_key(index).public_key().as_bytes(),
        }
    }

    /// Returns the `AmortizedBatchTokenResponse` to the blinded `elements`.
    pub fn evaluate_batch(&self, index: u8, elements: &[u8]) -> Result<Vec<u8>, OprfError> {
        let key = self.get_server_key(index);
        let response = key.evaluate_batch_with(&get_backend(), elements, &mut rand::rng())?;
        let (elements, proof) = response.split_at(response.len() - PROOF_SIZE_BYTES);
        Ok([&encode_vector(elements), proof].concat())
    }

    /// Returns the authenticator that the token of `epoch` with the nonce of `token` has.
    pub fn compute_authenticator(&self, epoch: Epoch, token: &Token) -> Option<[u8; 16]> {
        let key = self.get_server_key(token.key_index);
        let input = TokenInputs::new(epoch, key.public_key().as_bytes()).build_input(&token.nonce);
        key.evaluate_input(&input).ok()?.first_chunk().copied()
    }

    /// Returns the epochs whose tokens are accepted at `unix_ms`. There are at most three.
    pub(crate) fn get_valid_epochs(&self, unix_ms: u64) -> RangeInclusive<Epoch> {
        let epochs = self.file.epochs;
        let tolerance_ms = EPOCH_TOLERANCE_MS.min(epochs.length_s.saturating_mul(1000));
        epochs.epoch_at(unix_ms.saturating_sub(tolerance_ms))
            ..=epochs.epoch_at(unix_ms + tolerance_ms)
    }

    /// Both hashes are keyed, so that a client can neither search for two requests with one digest,
    /// nor select the relays that record its token.
    pub(crate) fn build_claim(
        &self,
        purpose: Purpose,
        epoch: Epoch,
        name: &[u8],
        request: &[u8],
    ) -> Claim {
        let hash_fields =
            |prefix: &[u8], content| hmac::sign(&self.claim_key, &[prefix, content].concat());
        let key = hash_fields(&[purpose as u8], name);
        let key = *key.as_ref().first_chunk::<8>().expect("a MAC has 32 bytes");
        let digest = hash_fields(&[&[0], &key[..]].concat(), request);
        Claim {
            epoch,
            key,
            digest: *digest.as_ref().first_chunk().expect("a MAC has 32 bytes"),
        }
    }

    fn get_server_key(&self, index: u8) -> &ServerKey {
        let info = || [b"asterism-v1 token key", &[index][..]].concat();
        self.server_keys[usize::from(index)]
            .get_or_init(|| ServerKey::derive(&self.file.seed, &info()))
    }
}

/// Compares in constant time.
pub(crate) fn has_authenticator(token: &Token, expected: &[u8; 16]) -> bool {
    constant_time::verify_slices_are_equal(&token.authenticator, expected).is_ok()
}
