//! The configuration that a collector signs, and that a relay passes to every client.
//!
//! The signature keeps a relay from giving one client keys of its own. The relay in turn keeps a
//! collector from doing so, because it serves one cached document to all clients.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use asterism_protocol::{Epoch, MetricId, PublicKeyBytes, Schedule, Slot};
use ed25519_dalek::{Signature, Signer};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::EnvelopeKey;
use crate::reader::take_array;

/// The largest number of signatures on a configuration. There are several during a key rotation.
pub const MAX_SIGNATURE_COUNT: usize = 4;

const VERSION: u8 = 1;
const SIGNATURE_CONTEXT: &[u8] = b"asterism-v1 configuration";
const SUMMARY_SIGNATURE_CONTEXT: &[u8] = b"asterism-v2 configuration";
/// The content before the metric list.
const FIXED_CONTENT_SIZE_BYTES: usize = 98;
/// Precedes the retired IDs, if there are any.
const ID_SEPARATOR: [u8; 8] = [0; 8];

/// What a client needs to report in one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochConfiguration {
    /// The schedule of `epoch`. A client compares it with its own.
    pub schedule: Schedule,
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
    /// The metrics that the cluster accepts until their current epoch closes. Only the default
    /// schedule's document lists metrics, and it lists those of all schedules.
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
    pub fn sign_without_summary(&self, keys: &[SigningKey]) -> Vec<u8> {
        self.sign_messages(keys, &[false])
    }

    /// Like [`Self::sign_without_summary`], followed by each key's signature of the [`ListSummary`] if there is room.
    /// A client ignores the signatures that do not verify, so those of release 0.3 accept the result.
    pub fn sign(&self, keys: &[SigningKey]) -> Vec<u8> {
        match self.schedule.id.is_default() && 2 * keys.len() <= MAX_SIGNATURE_COUNT {
            true => self.sign_messages(keys, &[false, true]),
            false => self.sign_without_summary(keys),
        }
    }

    /// Parses `document` if one of its signatures is by `key`.
    pub fn verify(document: &[u8], key: &VerificationKey) -> Result<Self, ConfigurationError> {
        let parts = SignedParts::parse(document)?;
        parts.verify_signatures(key, None)?;
        parts.decode_content()
    }

    /// Parses a `document` that came from a collector over an authenticated connection.
    pub fn parse_unverified(document: &[u8]) -> Result<Self, ConfigurationError> {
        SignedParts::parse(document)?.decode_content()
    }

    /// Signs once for each of `summary_flags`, which says whether the summary replaces the list.
    fn sign_messages(&self, keys: &[SigningKey], summary_flags: &[bool]) -> Vec<u8> {
        assert!((1..=MAX_SIGNATURE_COUNT).contains(&keys.len()));
        let content = self.encode_content();
        let (fixed_content, list) = content.split_at(FIXED_CONTENT_SIZE_BYTES);
        let mut parts = SignedParts {
            signatures: &[],
            fixed_content,
            list,
        };
        let mut signatures = Vec::new();
        for has_summary in summary_flags {
            let message = parts.build_message(has_summary.then(|| ListSummary::compute(list)));
            signatures.extend(keys.iter().map(|key| key.0.sign(&message).to_bytes()));
        }
        parts.signatures = &signatures;
        [&parts.encode_head(), list].concat()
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

    fn decode_content(mut fixed_content: &[u8], mut list: &[u8]) -> Option<Self> {
        let bytes = &mut fixed_content;
        let mut take_seconds = || take_array(bytes).map(u64::from_be_bytes);
        let (origin_s, length_s, grace_period_s) =
            (take_seconds()?, take_seconds()?, take_seconds()?);
        let epoch = Epoch::new(u32::from_be_bytes(take_array(bytes)?));
        Some(Self {
            schedule: Schedule {
                id: epoch.schedule_id(),
                origin_s,
                length_s,
                grace_period_s,
            },
            epoch,
            slot: Slot(u16::from_be_bytes(take_array(bytes)?)),
            revision: u32::from_be_bytes(take_array(bytes)?),
            randomness_key: PublicKeyBytes(take_array(bytes)?),
            envelope_key: EnvelopeKey(take_array(bytes)?),
            metric_ids: take_ids(&mut list)?,
            retired_metric_ids: take_ids(&mut list).filter(|_| list.is_empty())?,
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

/// Stands for the metric list in a signature, and in the response that starts a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListSummary {
    /// The SHA-256 hash of the encoded list.
    pub digest: [u8; 32],
    /// The number of retired metrics. With the revision, it orders the lists of one epoch.
    pub retired_count: u32,
}

impl ListSummary {
    pub(crate) fn compute(list: &[u8]) -> Self {
        let ids = list.as_chunks().0.iter();
        Self {
            digest: Sha256::digest(list).into(),
            retired_count: ids.skip_while(|&&id| id != ID_SEPARATOR).skip(1).count() as u32,
        }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        [&self.digest[..], &self.retired_count.to_be_bytes()].concat()
    }

    pub(crate) fn decode(mut bytes: &[u8]) -> Option<Self> {
        Some(Self {
            digest: take_array(&mut bytes)?,
            retired_count: u32::from_be_bytes(bytes.try_into().ok()?),
        })
    }
}

/// The fields of a document. Its *head* is the document without `list`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SignedParts<'a> {
    pub signatures: &'a [[u8; Signature::BYTE_SIZE]],
    pub fixed_content: &'a [u8],
    pub list: &'a [u8],
}

impl<'a> SignedParts<'a> {
    pub fn parse(mut document: &'a [u8]) -> Result<Self, ConfigurationError> {
        let [version, count] = take_array(&mut document).ok_or(ConfigurationError::Malformed)?;
        if version != VERSION {
            return Err(ConfigurationError::Version(version));
        }
        let signatures = (document.split_off(..usize::from(count) * Signature::BYTE_SIZE))
            .filter(|_| usize::from(count) <= MAX_SIGNATURE_COUNT);
        let (signatures, fixed_content) = signatures
            .zip(document.split_off(..FIXED_CONTENT_SIZE_BYTES))
            .ok_or(ConfigurationError::Malformed)?;
        Ok(Self {
            signatures: signatures.as_chunks().0,
            fixed_content,
            list: document,
        })
    }

    /// Keeps the second half of the signatures, where [`EpochConfiguration::sign`] puts
    /// those of the summary.
    pub fn select_summary_signatures(self) -> Self {
        Self {
            signatures: &self.signatures[self.signatures.len() / 2..],
            ..self
        }
    }

    pub fn encode_head(&self) -> Vec<u8> {
        let prefix = [VERSION, self.signatures.len() as u8];
        [&prefix, self.signatures.as_flattened(), self.fixed_content].concat()
    }

    /// Checks that `key` has signed the content, in which `summary` replaces the list if it is given.
    pub fn verify_signatures(
        &self,
        key: &VerificationKey,
        summary: Option<ListSummary>,
    ) -> Result<(), ConfigurationError> {
        let message = self.build_message(summary);
        let is_valid =
            |bytes| (key.0.verify_strict(&message, &Signature::from_bytes(bytes))).is_ok();
        (self.signatures.iter().any(is_valid))
            .then_some(())
            .ok_or(ConfigurationError::Signature)
    }

    pub fn decode_content(&self) -> Result<EpochConfiguration, ConfigurationError> {
        EpochConfiguration::decode_content(self.fixed_content, self.list)
            .ok_or(ConfigurationError::Malformed)
    }

    fn build_message(&self, summary: Option<ListSummary>) -> Vec<u8> {
        match summary {
            Some(summary) => [
                SUMMARY_SIGNATURE_CONTEXT,
                self.fixed_content,
                &summary.encode(),
            ]
            .concat(),
            None => [SIGNATURE_CONTEXT, self.fixed_content, self.list].concat(),
        }
    }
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
