//! The issuer's keys, as the cluster signs them. An issuer that could give one client a key of its
//! own would recognize that client's tokens.

use asterism_envelope::{SigningKey, VerificationKey};
use asterism_protocol::{Epoch, append_to_batch, parse_batch};
use serde::{Deserialize, Serialize};

use crate::{MAX_TOKEN_COUNT, TokenError};

/// The epochs use this many keys in turn. With one key, a client could have each epoch's tokens
/// issued for one later epoch, and spend them all there.
pub const KEY_COUNT: usize = 256;

const SIGNATURE_CONTEXT: &[u8] = b"asterism-v1 issuer key";
const CONTENT_SIZE_BYTES: usize = 35;

/// Returns which of the [`KEY_COUNT`] keys the tokens of `epoch` have.
pub fn get_key_index(epoch: Epoch) -> u8 {
    epoch.number() as u8
}

/// One public key of the issuer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuerKey {
    /// See [`get_key_index`].
    pub index: u8,
    /// The size of a batch, which is the quota of one enrollment in an epoch.
    pub token_count: u16,
    /// A ristretto255 element.
    pub public_key: [u8; 32],
}

impl IssuerKey {
    /// Returns the document, with one signature for each of `keys`.
    pub fn sign(&self, keys: &[SigningKey]) -> Vec<u8> {
        let count = self.token_count.to_be_bytes();
        let mut document = [&[self.index][..], &count, &self.public_key].concat();
        let message = [SIGNATURE_CONTEXT, &document].concat();
        document.extend(keys.iter().flat_map(|key| key.sign_message(&message)));
        document
    }

    /// Parses `document` if one of its signatures is by `key`.
    pub fn verify(document: &[u8], key: &VerificationKey) -> Result<Self, TokenError> {
        let parsed = Self::parse_unverified(document)?;
        let (content, signatures) = document.split_at(CONTENT_SIZE_BYTES);
        let message = [SIGNATURE_CONTEXT, content].concat();
        let mut signatures = signatures.as_chunks().0.iter();
        (signatures.any(|signature| key.verify_message(&message, signature)))
            .then_some(parsed)
            .ok_or(TokenError::Signature)
    }

    /// Parses a `document` from a trusted source.
    pub fn parse_unverified(document: &[u8]) -> Result<Self, TokenError> {
        let key = (document.first_chunk::<CONTENT_SIZE_BYTES>()).map(
            |&[index, high, low, public_key @ ..]| Self {
                index,
                token_count: u16::from_be_bytes([high, low]),
                public_key,
            },
        );
        key.filter(|key| (1..=MAX_TOKEN_COUNT).contains(&key.token_count))
            .ok_or(TokenError::Malformed("issuer's key"))
    }
}

/// The issuer's answer to a request for its configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IssuerAnnouncement<'a> {
    /// The current epoch of the default schedule.
    pub epoch: Epoch,
    /// The time until its end.
    pub remaining_s: u32,
    /// The signed [`IssuerKey`] of that epoch, and that of the next.
    pub documents: [&'a [u8]; 2],
}

impl<'a> IssuerAnnouncement<'a> {
    /// Returns the response body.
    pub fn encode(&self) -> Vec<u8> {
        let mut body = [self.epoch.number(), self.remaining_s]
            .map(u32::to_be_bytes)
            .concat();
        (self.documents.iter()).for_each(|document| append_to_batch(&mut body, document));
        body
    }

    /// Splits a response body. It verifies nothing.
    pub fn parse(body: &'a [u8]) -> Result<Self, TokenError> {
        let parse_fields = || {
            let (epoch, rest) = body.split_first_chunk()?;
            let (remaining_s, rest) = rest.split_first_chunk()?;
            let mut documents = parse_batch(rest).ok()?;
            Some(Self {
                epoch: Epoch::new(u32::from_be_bytes(*epoch)),
                remaining_s: u32::from_be_bytes(*remaining_s),
                documents: [documents.next()?, documents.next()?],
            })
        };
        parse_fields().ok_or(TokenError::Malformed("issuer's configuration"))
    }
}
