//! The configuration that a collector signs, and that a relay passes to every client.
//!
//! The signature keeps a relay from giving one client keys of its own. The relay in turn keeps a
//! collector from doing so, because it serves one cached document to all clients.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use asterism_protocol::{Epoch, EpochSchedule, MetricId, PublicKeyBytes, Slot};
use ed25519_dalek::{Signature, Signer};
use serde::{Deserialize, Serialize};

use crate::EnvelopeKey;
use crate::reader::take_array;

/// The largest number of signatures on a configuration. There are several during a key rotation.
pub const MAX_SIGNATURE_COUNT: usize = 4;

const VERSION: u8 = 1;
const SIGNATURE_CONTEXT: &[u8] = b"asterism-v1 configuration";
/// Precedes the retired IDs, if there are any.
const ID_SEPARATOR: [u8; 8] = [0; 8];

/// What a client needs to report in one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochConfiguration {
    /// The cluster's epoch parameters. A client compares them with its own.
    pub schedule: EpochSchedule,
    /// The current epoch.
    pub epoch: Epoch,
    /// The current slot. Reports use it, so that they do not disclose the error of a client's clock.
    pub slot: Slot,
    /// Grows with each registered metric, and with each recovery of the cluster's metadata.
    pub revision: u32,
    /// The key of the randomness service in `epoch`.
    pub randomness_key: PublicKeyBytes,
    /// The key to which the reports of `epoch` are encrypted.
    pub envelope_key: EnvelopeKey,
    /// The metrics that the cluster accepts until `epoch` closes.
    pub metric_ids: BTreeSet<MetricId>,
    /// The metrics that the cluster no longer collects.
    pub retired_metric_ids: BTreeSet<MetricId>,
}

impl EpochConfiguration {
    /// Returns the document, with one signature for each of `keys`.
    ///
    /// # Panics
    ///
    /// If `keys` is empty or has more than [`MAX_SIGNATURE_COUNT`] entries.
    pub fn sign(&self, keys: &[SigningKey]) -> Vec<u8> {
        assert!((1..=MAX_SIGNATURE_COUNT).contains(&keys.len()));
        let content = self.encode_content();
        let message = [SIGNATURE_CONTEXT, &content].concat();
        let mut document = vec![VERSION, keys.len() as u8];
        for key in keys {
            document.extend(key.0.sign(&message).to_bytes());
        }
        document.extend(content);
        document
    }

    /// Parses `document` if one of its signatures is by `key`.
    pub fn verify(document: &[u8], key: &VerificationKey) -> Result<Self, ConfigurationError> {
        let (signatures, content) = split_document(document)?;
        let message = [SIGNATURE_CONTEXT, content].concat();
        let is_valid = |bytes| {
            let signature = Signature::from_bytes(bytes);
            key.0.verify_strict(&message, &signature).is_ok()
        };
        if !signatures.iter().any(is_valid) {
            return Err(ConfigurationError::Signature);
        }
        Self::decode_content(content).ok_or(ConfigurationError::Malformed)
    }

    /// Parses a `document` that came from a collector over an authenticated connection.
    pub fn parse_unverified(document: &[u8]) -> Result<Self, ConfigurationError> {
        Self::decode_content(split_document(document)?.1).ok_or(ConfigurationError::Malformed)
    }

    fn encode_content(&self) -> Vec<u8> {
        let schedule = self.schedule;
        let mut content = Vec::new();
        for seconds in [
            schedule.origin_s,
            schedule.length_s,
            schedule.grace_period_s,
        ] {
            content.extend(seconds.to_be_bytes());
        }
        content.extend(self.epoch.number().to_be_bytes());
        content.extend(self.slot.0.to_be_bytes());
        content.extend(self.revision.to_be_bytes());
        content.extend(self.randomness_key.0);
        content.extend(self.envelope_key.0);
        content.extend(self.metric_ids.iter().flat_map(|id| id.0));
        if !self.retired_metric_ids.is_empty() {
            content.extend(ID_SEPARATOR);
            content.extend(self.retired_metric_ids.iter().flat_map(|id| id.0));
        }
        content
    }

    fn decode_content(mut content: &[u8]) -> Option<Self> {
        let bytes = &mut content;
        Some(Self {
            schedule: EpochSchedule {
                origin_s: u64::from_be_bytes(take_array(bytes)?),
                length_s: u64::from_be_bytes(take_array(bytes)?),
                grace_period_s: u64::from_be_bytes(take_array(bytes)?),
            },
            epoch: Epoch::new(u32::from_be_bytes(take_array(bytes)?)),
            slot: Slot(u16::from_be_bytes(take_array(bytes)?)),
            revision: u32::from_be_bytes(take_array(bytes)?),
            randomness_key: PublicKeyBytes(take_array(bytes)?),
            envelope_key: EnvelopeKey(take_array(bytes)?),
            metric_ids: take_ids(bytes)?,
            retired_metric_ids: take_ids(bytes).filter(|_| bytes.is_empty())?,
        })
    }
}

/// Removes IDs from `bytes` through the next separator, or to the end.
fn take_ids(bytes: &mut &[u8]) -> Option<BTreeSet<MetricId>> {
    let mut ids = BTreeSet::new();
    while !bytes.is_empty() {
        match take_array(bytes)? {
            ID_SEPARATOR => break,
            id => ids.insert(MetricId(id)),
        };
    }
    Some(ids)
}

/// Returns the signatures and the content.
fn split_document(mut document: &[u8]) -> Result<(&[[u8; 64]], &[u8]), ConfigurationError> {
    let [version, count] = take_array(&mut document).ok_or(ConfigurationError::Malformed)?;
    if version != VERSION {
        return Err(ConfigurationError::Version(version));
    }
    let (signatures, content) = document
        .split_at_checked(usize::from(count) * Signature::BYTE_SIZE)
        .filter(|_| usize::from(count) <= MAX_SIGNATURE_COUNT)
        .ok_or(ConfigurationError::Malformed)?;
    Ok((signatures.as_chunks().0, content))
}

/// A collector's secret Ed25519 key.
#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    /// Derives the key from 32 secret random bytes (RFC 8032).
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(seed))
    }

    /// Returns the public key.
    pub fn to_verification_key(&self) -> VerificationKey {
        VerificationKey(self.0.verifying_key())
    }
}

/// The public Ed25519 key that ships in a client. Its text form is 64 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct VerificationKey(ed25519_dalek::VerifyingKey);

impl FromStr for VerificationKey {
    type Err = ConfigurationError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = hex::FromHex::from_hex(text.trim()).ok();
        bytes
            .and_then(|bytes| ed25519_dalek::VerifyingKey::from_bytes(&bytes).ok())
            .filter(|key| !key.is_weak())
            .map(Self)
            .ok_or(ConfigurationError::VerificationKey)
    }
}

impl TryFrom<String> for VerificationKey {
    type Error = ConfigurationError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for VerificationKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0.as_bytes()))
    }
}

impl From<VerificationKey> for String {
    fn from(key: VerificationKey) -> Self {
        key.to_string()
    }
}

/// Why a configuration or its key is unusable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigurationError {
    /// The document is of another protocol version.
    #[error("configuration version is {0}, expected {VERSION}")]
    Version(u8),
    /// The document is truncated, or has too many signatures.
    #[error("configuration has an invalid length or signature count")]
    Malformed,
    /// The document was altered, or belongs to another cluster.
    #[error("configuration has no valid signature by the verification key")]
    Signature,
    /// The text of a verification key is invalid.
    #[error("verification key is invalid, expected an Ed25519 public key as 64 hexadecimal digits")]
    VerificationKey,
}
